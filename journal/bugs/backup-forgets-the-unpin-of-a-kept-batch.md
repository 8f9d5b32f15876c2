# A backup that runs after a mistaken `unpin` drops the pin

**Status:** fixed

**Found by** a model that tested [the fix for such pins](restore-leaves-out-a-pin-of-a-kept-batch.md).

**Trigger** The batch is still within the retention, and the hourly backup runs between the `unpin` and the restore.

**How it shows** No warning. `restore BACKUP` does not bring the pin back, and the batch later expires in the store and in the backup, with no `--drop-older`.

**Cause** `spare` in `crates/archive/src/copying/sparing.rs` noted an `unpin` only if the batch was gone with it.

**Fix** It notes each hold that the backup had and the store has cut short. The note counts whenever the store has no hold on that batch: each run warns, and a restore pins it again, with no end. When the batch expires, the backup keeps its run, since the store makes no snapshot of it.

**Cost** Every `unpin` that was meant needs one `backup --drop-older`, as that of an expired batch already did. Without it, the backup stops removing anything once that batch expires, and says so.

**Fixed later** [A pin that was replaced by a shorter one](restore-keeps-a-shortened-pin.md), and [one that came and went between two runs](backup-forgets-a-pin-that-ended-between-its-runs.md).

**Test** `the_unpin_of_a_kept_batch_outlasts_later_runs_only_if_it_was_meant` in `crates/archive/tests/history/holdings.rs`.
