# Emptied disks vouched for an old backup

**Found by** a model that reviewed restores from the store.

**How it showed** With the store, every disk and `seen` lost, `restore` went back to an old backup's batch without asking for `--absent`. The next batch would have had a second header.

**Cause** On a stopped machine an empty disk is not awaited, because the store is taken to be current. That also passed for an anchor that had just been founded in place of a lost one.

**Fix** Empty disks are awaited until such an anchor has had a batch.

**Test** `crates/rootbook/tests/operations/from_the_store.rs`, `emptied_disks_do_not_vouch_for_a_backup_when_the_store_is_lost_too`.
