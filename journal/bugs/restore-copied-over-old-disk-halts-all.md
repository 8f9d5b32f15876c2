# A restored folder that was copied over an old disk halted every node

**Found by** a model that tested the operator's tools (operator).

**How it showed.** The old log's files stayed beside the new checkpoint, were replicated, and all three nodes halted.

**Cause.** Log files name no log, so any old one chained on.

**Fix.** `restore` leaves `data/archive/unstarted.draft`. While it is there, a node refuses log files or a `contradiction`. Its first start removes it.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_restored_folder_that_was_copied_over_an_old_one_is_refused`.
