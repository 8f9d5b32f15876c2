# A demand that was raised from no auditors was not recorded, since a7e2fc7d

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** Plain use. The desk and the auditor have the newest `trust.json`. The batch must be one that the newcomer did not cosign, or the receipt one that was saved before.

**How it shows** Once a ledger that was founded with `--auditors 0` enrols its first auditor with `--require 1`, the desk can prove, state and verify nothing from before, and `verify --auditor` refuses honest receipts.

**Cause** `note_earlier_terms`, crates/client/src/trust_files/terms.rs, records a term only as a group of an auditor that counted then. With none, nothing is recorded, and the store's copy is no longer read. The page reads the same record (not run).

**Fix** If the earlier file counted nobody, the first auditor carries a term of no batches, such as `counted-58-to-57-toward-0`. Its readers need no new rule.

**Test** `members_pass_the_batches_from_before_the_first_auditor` in `crates/rootbook/tests/commands/choosing_trust.rs`, and `clients/typescript/tests/page-first-auditor.test.ts` in Chromium.

**Cost** None.
