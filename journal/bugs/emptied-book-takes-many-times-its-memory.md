# Deleting nearly every entry took a node to four times its memory

**Found by** a model that tested the storage engine.

**How it showed** A million entries at `memory_mib = 300` took 152 MiB, and 1,240 MiB once they were deleted.

**Cause** A resize chose the tree's depth by the newest count alone, and then loaded the old, full segment into that tree. Every cell overflowed into the trie, which the budget does not count.

**Fix** The tree stays deep enough for the largest version since the segment's to leave its cells half empty. It shrinks further once compaction has passed those versions. No root depends on the depth.

**Test** `crates/store/tests/engine/resizing.rs`, `an_emptied_slice_keeps_a_tree_that_fits_its_uncompacted_versions`.

**Cost** Until then, each step of an emptied slice reads the counts of some hundreds of versions.

**Failed attempts** Sizing for a quarter of that version also held back the shrinking of slices that were nowhere near overflowing.
