# A thin pool that ran out for seconds erased the archive

**Found by** a model that tested power cuts and disk faults.

**How it showed** Every feed server deleted nearly all its deltas, on a file system that was 94% free.

**Cause** Each write that found no space pruned the backlog's size, and tried again at once.

**Fix** It prunes only as much as the disk says that it lacks, and otherwise waits.

**Test** `crates/feed/tests/feed/disks.rs`, `a_write_that_finds_no_space_on_a_roomy_disk_costs_no_delta`.
