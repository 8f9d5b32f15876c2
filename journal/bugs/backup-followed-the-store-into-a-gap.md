# A backup followed the store into a gap

**Found by** a model that reviewed restores from the store.

**How it showed** Once `anchor found --lost` had recorded a gap, the next `backup` succeeded, and the copy no longer kept those batches either.

**Cause** A pass compared only the copy's newest header and edition with the source. The gap was a later edition of the same chain.

**Fix** A pass writes nothing if the source lacks a batch above its own floor that the copy has. `restore` with that backup closes the gap.

**Test** `crates/rootbook/tests/operations/lost_history.rs`, `a_hole_that_no_disk_can_fill_becomes_a_gap_until_a_backup_fills_it`.
