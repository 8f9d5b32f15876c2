# `auditor revoke --key` shut out the only key that could cosign some batches

**Status:** fixed

**Found by** a model that tested the operator's tools.

**How it showed** An auditor changed its key while its old node was behind. The new node joined at recent pieces, and the batches in between never got a receipt.

**Cause** `revoke` looked only at the newest batch. Revoking a lagging auditor after another had joined late had the same fault.

**Fix** `enrol` gives a further key or part of an auditor [`needed-from-batch-N`](needed-newcomer-skips-its-first-batches.md), where its others have left off. `revoke` also looks at the first batch that the auditor missed, and changes nothing if too few others have cosigned that or are yet to reach it. `--last-batch` gives those batches up.

**Test** `what_a_stopped_auditor_has_missed_falls_to_newcomers_and_holds_up_its_revocation` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** The new node replays what the old one missed.
