# A cluster folder that was copied during a restore later restored with the same tickets

**Found by** a model that tested the operator's tools.

**How it showed** The copy had `.restoring/keys`. After a second disaster, `restore` from that copy took itself for the first run, and a `PUT` that had been `fenced` was saved.

**Cause** A resumed run published an equal roster, which kept its edition, and the log begins at the edition.

**Fix** Each run of `restore` signs a new edition.

**Test** `crates/rootbook/tests/operations/across_restores.rs`: `a_cluster_folder_that_was_copied_during_a_restore_does_not_begin_the_same_log_again`.

**Not fixed** Such a run still gives out the keys in that folder, so it does not shut out the ledger that ran on them. Nothing that survives tells it from a true rerun. New keys in every run would outdate the roster that the operator has just copied to servers of 0.3.0, at each try. The manual now says to leave `.restoring/` out of copies.
