# An auditor with leaves stops, though its disk has room to merge

**Status:** fixed

**Found by** a model that tested what the code suspects of itself.

**How it showed** A blind auditor with two and a half segments' room stopped after 11 batches, and stayed there.

**Cause** The disk refused the runs, which then filled their memory and stopped the batches. No merge was due until they reached a 64th of the segments, which was more.

**Fix** On a short disk, a merge is due once the runs have a quarter of their memory.

**Cost** More merges, and so more writes, while the disk stays that short.

**Test** `crates/engine/tests/engine/leaves.rs`: `a_disk_with_room_for_a_merge_and_no_log_still_takes_batches`.
