# A backup forgets a pin that came and went between two of its runs

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Trigger** `pin` and a mistaken `unpin` both fall between two runs, and the retention still keeps the batch at the second.

**How it showed** No warning. The batch later expired in the store and in the backup, with no `--drop-older`.

**Cause** Of the editions between two runs, `spare` in `crates/archive/src/copying/sparing.rs` noted an `unpin` only if the batch was gone with it.

**Fix** It notes every hold that any of those editions cut short, unless the store has pinned the batch again for as long. A batch that the backup does not have yet is noted once the run has copied it, so that no note names a batch that the backup lacks.

**Cost** Such an `unpin` that was meant needs one `backup --drop-older`, as every other does.

**Left** A run that must copy the editions before the batches, as past a gap, and is killed between the two, does not note a batch that it had yet to copy.

**Test** `a_kept_batch_that_was_pinned_and_unpinned_between_two_runs_comes_back` in `crates/archive/tests/history/holdings.rs`.
