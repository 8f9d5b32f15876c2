# `anchor found --lost` overlooks a hole in a snapshot or a large block

**Status:** fixed

**How it showed** With the newest run's snapshot damaged, the command said that nothing was lost. No batch could be rebuilt from the store, not even later ones, though the disks had every entry.

**Cause** It read only the small blocks after the last large one.

**Fix** It reads the snapshot that new batches rest on. The disks write that again, or start a run at a later one. Every delta on a disk is read back too.
Once it has said that the ledger may start, it reads the whole store, names each hole that is left, and fails.

**Missed at first** A lost manifest stopped the command, since the headers of its group could not be read. They now do without it, if its header is among the loose ones.

**Rejected** A gap for a damaged large block. That gives up 131,072 batches for one part, which a backup may have.

**Test** `a_lost_snapshot_is_replaced_from_the_disks`, `a_snapshot_that_is_lost_with_its_manifest_is_replaced_too` and `a_hole_in_a_large_block_is_named` in `crates/rootbook/tests/operations/lost_history.rs`.
