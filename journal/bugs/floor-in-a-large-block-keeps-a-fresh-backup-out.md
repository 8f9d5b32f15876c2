# A floor inside a large block kept a fresh backup out

**Found by** a model that tested the operator's tools.

**How it showed** Three minutes after the backup, `restore` said that the store had gone on too long. The random test of backups showed it too.

**Cause** The test for batches' own objects went by the run's origin, which stays behind in a block that is made.

**Fix** It goes by the floor. The deltas that the block still has below the floor then join the two runs.

**Test** `a_floor_inside_a_large_block_and_past_the_backups_end_keeps_no_batch_out` in `crates/archive/tests/history/holdings.rs`.
