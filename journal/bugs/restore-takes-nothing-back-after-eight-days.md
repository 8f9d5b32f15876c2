# `restore` could not take older batches into a store that had gone on for eight days

**Status:** fixed

**Found by** a model, which put it among the known issues.

**How it showed** It named them, and they stayed in the backup.

**Cause** Every block after the backup's end was to be made again, from own objects that were gone.

**Fix** [A restore joins the runs of both](../what-a-backup-keeps.md#what-a-restore-takes). Only the large block at each seam is made again, from deltas that the old blocks give back.

**Test** `a_store_that_has_dropped_its_batches_own_objects_takes_older_ones_back_all_the_same` in `crates/archive/tests/history/copying.rs`, and `a_gap_between_merged_blocks_is_filled_however_the_restore_is_killed` in `crates/archive/tests/history/regaining.rs`.

**Cost** If the store has merged past a seam, the ledger stays down while that block is packed. That was not timed at full load.
