# A hold in a gap stopped expiry for good

**Found by** a model that tested the store.

**How it showed.** After `anchor found --lost` had committed a gap over a pinned batch, `pins` still listed it, and the floor could never pass it.

**Cause.** The floor waits for a snapshot of each hold, and nothing could make that one.

**Fix.** A hold in a gap that has no snapshot is released, with a warning, by the command that commits the gap or else by the keeper. One that has a snapshot stays, and is now scrubbed and backed up like a hold below the floor. A restore brings a backup's holds back.

**Test.** `operations/lost_history.rs`: `a_hole_that_no_disk_can_fill_becomes_a_gap_until_a_backup_fills_it`.
