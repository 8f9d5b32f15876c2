# Two removals at once leave no relay

**Found by** a model that tested the operator's tools (`tools`).

**How it showed.** Two `relay remove` commands each counted on the other's relay, and the long archive was destroyed.

**Cause.** The folder was locked only after the check.

**Fix.** Removals and splits hold a lock of their own from the check to the end. It does not cover two copies of the folder.

**Test.** `crates/rootbook/tests/operations/can_stop.rs`, `two_removals_at_once_do_not_count_on_each_other`.
