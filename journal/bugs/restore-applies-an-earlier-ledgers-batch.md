# A restore applied an earlier ledger's batch

**Found by** a model that tested the core's known issues (known-core).

**How it showed.** With a true `--last-saved-id` and a disk from before an earlier restore, it signed rejected rows and exited 0.

**Cause.** An id was taken for the batch.

**Fix.** A batch that only a log holds needs `--last-saved-root`, and the history must give that id that root.

**Test.** `crates/rootbook/tests/operations/across_restores.rs`: `rows_from_before_an_earlier_restore_do_not_pass_for_the_last_saved_id`.

**Cost.** One more argument. A wrong root shows only in the final round, after the keys have changed; the next run goes on from there. A voided seal with the very same rows has the same root and another time, and passes if nobody has the saved header.
