# A restored node that first ran an earlier release was refused after its upgrade

**Found by** a model that tested the fixes to backup and restore.

**How it showed.** Today's `restore` wrote the folders, and the ledger machines still ran an earlier release. After their upgrade, however much later, each node refused its sound disk as a mix of old and new, and told the operator to empty it.

**Cause.** The fix of [restore-copied-over-old-disk-halts-all](restore-copied-over-old-disk-halts-all.md) left a mark that only today's node removed. No release had this bug.

**Fix.** The mark is a draft in the archive, which a node of any release removes as it starts.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_restored_node_that_first_ran_an_earlier_release_can_be_upgraded`.
