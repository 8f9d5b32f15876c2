# A backup said done, and could not be restored

**Found by** a model that tested the operator's tools (operator).

**How it showed.** A flipped bit in one asset file outlasted later runs, which exited 0.

**Cause.** Only the background scrub mended it, and the command did not wait for that.

**Fix.** A run mends the asset files and every delta that it keeps, and ends with the check that `restore` makes.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_backup_mends_the_files_that_it_did_not_need_to_read`.
