# Each killed restore left a copy of the books in every node's folder

**Found by** a model that tested the fixes to backup and restore.

**How it showed.** After 30 kills and reruns, one ledger node's folder held eleven drafts. They take the room that a rerun needs, and are copied out with the folder.

**Cause.** Only a command that needs an empty folder removed drafts.

**Fix.** `restore`, which holds the cluster folder's lock, removes them before it writes its own.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_run_removes_the_drafts_that_a_killed_one_has_left`.
