# A restore into a store that was put back left out a fresh backup's batches

**Status:** fixed

**Found by** a model that reproduced the project's admitted faults.

**How it showed** It warned that the store had gone on too long, and about 1,100 batches stayed in a gap.

**Cause** Nothing was taken back if the store had an early run that the backup lacked.

**Failed attempt** If the backup's first edition reached back as far, those batches have expired since. They then go again, with a warning, and each pin among them first gets a snapshot. Keeping them was set aside: only the first run may begin inside a large block, as the backup's does. It was undone, since it [deleted batches that should be kept](restore-deletes-the-stores-older-history.md). A fix must keep both.

**Fix** [A restore joins the runs of both](../what-a-backup-keeps.md#what-a-restore-takes). A run that is no longer the first gets its first blocks packed anew.

**Test** `a_store_that_was_put_back_to_before_the_floor_loses_no_batch_to_a_backup` in `crates/archive/tests/history/holdings.rs`.
