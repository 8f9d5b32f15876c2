# One bad bit in a pin's snapshot kept all that was later out of the backup

**Status:** fixed, but for a damaged snapshot under the newest batch

**Found by** a model that reproduced the project's admitted faults.

**How it showed** Each run exited 1. A restore found nothing after batch 20 of about 200, and no pin.

**Cause** A run into an existing backup returned before the editions, so that nothing would be swept.

**Fix** It notes the object as owed, and copies the rest with the editions. While a snapshot or block is owed, nothing is swept, and a restore also takes what the last swept edition kept. For a damaged snapshot under the newest batch, it takes the one that a ledger node wrote to make up for it, or makes the snapshot from its own batches. With neither it stops at once, since it could then rebuild no newest root.

**Test** `a_damaged_pin_keeps_nothing_else_from_the_backup` in `crates/archive/tests/history/holdings.rs`, and `a_backup_makes_the_floors_snapshot_itself_if_the_stores_is_damaged` in `crates/archive/tests/history/regaining.rs`.

**Test of what is left** `testing/known/operator/damaged-newest-snapshot-keeps-the-rest-from-the-backup.py`, expected to fail.
