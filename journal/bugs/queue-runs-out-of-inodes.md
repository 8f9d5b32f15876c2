# With the store away, roots stop at 2% of `max_unstored_bytes` for want of inodes

**Status:** fixed

**Found by** a model that tested the faults that the project had admitted.

**Trigger** The store is away, batches are small, and the disk has an inode for each 512 KiB. It has ten times the room that the manual asks for.

**How it shows** Roots stop after 1,800 batches, with 2 MB of 100 MB queued. At ext4's usual 16 KiB, a disk of the advised size would stop at under a tenth.

**Cause** The cache has a file for each delta, and `why_full` (`crates/ledger/src/storing/queue.rs`) then refuses.

**Fix** With under 1,024 inodes free and nothing to drop, the cache moves each 64 deltas that must stay into one `.batches` file (`crates/feed/src/archive/bundle.rs`). Nothing changes on other disks. Hard links to one file would have needed no new name, but tmpfs counts each as an inode.

**What is left** A queue still needs an inode for each 64 batches.

**Cost** Those deltas are written twice. Earlier releases do not read bundles.

**Test** `crates/ledger/tests/cluster/short_disks.rs`: `a_queue_has_more_batches_than_its_disk_has_inodes`.
