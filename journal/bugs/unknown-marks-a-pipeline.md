# One unknown outcome marks a pipeline while its submits overlap

**Status:** open

**Found by** a model that read the journal for open faults.

**How it showed:** In Rust, every submit that overlaps one whose outcome is unknown is unknown too, though the ledger is back. Sending the oldest of them again ends that.

**Cause:** A pipelined batch may be saved only if the one before it is, and nobody is sending that one any more.

**Why no fix:** Saving the later batch could skip the earlier one. Calling it rejected tells the caller to mend a sound batch. Asking `outcome` about the earlier id would end other writers' submits of it, and does not compare rows. What is left is to go on sending a batch after answering "unknown", with no bound on the rows that are kept; a caller who wants that has `with_patience`, `stream` and the spool.

**Test:** `sending_the_oldest_unknown_batch_again_begins_a_new_pipeline`, and the expected failure `known_issue_a_batch_behind_an_unknown_one_is_unknown_though_the_ledger_is_back`, in `crates/ledger/tests/cluster/pipelines.rs`.
