# With every server lost, a restore lacked batches and pins

**How it showed** A saved batch that no follower had got needed its file. A backup that was 1,720 batches old was refused, though every file survived. A pin for seven years was gone afterwards.

**Cause** Deltas and pins were only on the servers' disks, and a backup held one tree.

**Fix** [The store has them](../restore-from-the-store.md), and a backup copies it with its holds. Files are needed only for batches that were not stored yet.

**Test** `crates/rootbook/tests/operations/from_the_store.rs`: `a_batch_that_no_follower_got_outlives_the_ledgers_disks`, `an_old_backup_and_the_files_since_refill_a_lost_store` and `with_every_disk_lost_the_store_gives_back_the_ledger_its_holds_and_old_receipts`.
