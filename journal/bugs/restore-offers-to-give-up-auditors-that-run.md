# With no relay up, `restore` offered to give up auditors that ran

**Found by** a model that took a ledger live by the manual, and then lost every machine.

**How it showed** The list for `--absent` had every outside auditor, though all were running, and were the only witnesses left.

**Cause** An auditor answers only through a relay, and the advice did not say so.

**Fix** If an auditor is awaited and no relay is up, the refusal first says to start one, and to give up no auditor before that.

**Test** `copied_last_batches_are_not_passed_over_when_the_anchor_is_lost_too` in `crates/rootbook/tests/operations/from_trees.rs`.
