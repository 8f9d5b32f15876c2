# The statements of an auditor that an earlier release revoked do not verify

**Status:** open

**Found by** a model, which listed it among the known issues.

**How it shows** Release `2124f31e` revokes an open auditor, and the ledger is upgraded. Its totals fail under the published folder, as they did under that release.

**Why no program can fix it** Take two ledgers. In one the auditor retired, and in the other its key leaked. Up to `2124f31e` both operators ran the same `auditor revoke`, which wrote the same bytes. So did `--stolen` in `19374bec`. Believing such a key would let its thief state any totals for the batches up to its end.

**The way on** Only the operator knows, and can give that key the group `retired-not-stolen` by hand. That did nothing for the published folder, which lacked a file that ends with the key. Any change now writes that file.

**Test** `testing/known/admitted/statement-of-an-auditor-that-an-earlier-release-revoked.py`, expected to fail, and right with `--by-hand`. `a_key_that_an_earlier_release_revoked_can_be_marked_by_hand_as_never_stolen` in `crates/rootbook/tests/commands/lasting_evidence.rs`.
