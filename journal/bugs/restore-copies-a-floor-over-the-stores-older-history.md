# After a mistaken retention, `restore BACKUP` copies the backup's raised floor over a put-back store's older batches, with no warning

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** A slip, a put-back of the store to undo it, and a restore with a backup begun after the slip (here every server's disk is lost, and the anchor is in etcd).

**How it shows** `restore BACKUP` into a store that was put back to before a mistaken retention silently raises its floor again, and the only copy of those batches is given up under a seven-year retention.

**Cause** Crates/admin/src/backup/chain.rs (`store`): the store's editions are a prefix of the backup's, so `copy_what_is_sound` copies the later ones with their `RaiseFloor`. Nothing compares the store's own runs with them, so they are "no longer kept". 19374bec removes the files at once. 8ab62d1e had not yet swept them 15 s after the start.

**The right result** Keep the store's earlier run, or refuse and name the batches that would go.

**Fix** The backup's editions are copied only if they let go of nothing that the store is meant to keep. Otherwise the restore only reads by them. [A restore joins the runs of both](../what-a-backup-keeps.md#what-a-restore-takes), under an edition of the store's own. The first attempt missed that a restore also copies each object that it has read, which included those editions. Only the script showed that.

**Test** `a_store_that_was_put_back_to_undo_a_retention_keeps_its_batches_in_a_restore` in `crates/rootbook/tests/operations/backups_in_use.rs`, and `a_store_that_ends_before_the_backups_floor_keeps_its_batches_and_gets_the_backups` in `crates/archive/tests/history/regaining.rs`.

**Cost** That backup cannot be continued, and a shorter retention or an `unpin` that was meant must be repeated.
