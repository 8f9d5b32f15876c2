# A paused submitter blocked every `spool add`

**Found by** a model that tested earlier reports (`reports`).

**How it showed:** Paused as it moved a batch, it made `spool add` hang without a word.

**Cause:** Every `add` waited for the folder's lock, with no limit.

**Fix:** A new batch takes no lock. A repeat or a replacement waits 10 s, and then fails with the cause. The submitter warns and tries again.

**Test:** `a_submitter_that_is_paused_as_it_moves_a_batch_holds_up_no_writer_for_good` in `crates/rootbook/tests/commands/spool_faults.rs`.
