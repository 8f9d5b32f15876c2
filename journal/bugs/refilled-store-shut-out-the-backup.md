# A refilled store shut out the backup

**Found by** a model that reviewed restores from the store.

**How it showed** After `anchor found --lost` with surviving disks, `restore` with a backup succeeded without its holds, retention and older batches.

**Cause** The disks had founded another chain of editions, and no command could lower a floor or close a gap.

**Fix** `restore` copies what only the backup has, and then adds one edition that keeps both.

**Test** `crates/rootbook/tests/operations/lost_history.rs`, `a_backup_gives_its_holds_and_older_batches_to_a_store_that_the_disks_have_refilled`.
