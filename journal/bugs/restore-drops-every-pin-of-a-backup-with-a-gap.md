# After a lost store, `restore` took no older batch of a backup with a gap, and dropped their pins unnamed

**Status:** fixed

**Found by** a model that tested the operator's tools.

**How it showed** The caches reached into the backup's gap. `restore` exited 0, and a pinned batch was no longer kept.

**Cause** The backup's runs were to replace the store's, so none was taken if the store had a batch that they lacked.

**Fix** [A restore joins the runs of both](../what-a-backup-keeps.md#what-a-restore-takes), and names each pin that cannot come back.

**Test** `after_any_disasters_a_killed_and_repeated_restore_leaves_all_that_either_had` in `crates/archive/tests/history/regaining.rs`.
