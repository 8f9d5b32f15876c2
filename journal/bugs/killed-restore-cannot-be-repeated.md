# A killed restore could not be repeated

**Found by** a model that tested the operator's tools (operator).

**How it showed.** After a kill while `.restoring` was deleted, every run failed with "no source could supply it".

**Cause.** The half-deleted copy was reused.

**Fix.** No run reads another's unfinished copy. A folder is renamed, and that is synced, before it is deleted, so a power cut does not bring it back either.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_run_trusts_no_copy_that_a_killed_one_has_left`.
