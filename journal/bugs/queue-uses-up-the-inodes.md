# The store's queue used up a disk's inodes

**Found by** reading the code.

**How it showed** With the store away and small batches, the queue grew until the log too could make no file. A full disk has batches rejected.

**Cause** The queue was limited only in bytes, and each batch is a file.

**Fix** The queue also counts as full once the disk has under 256 inodes left. Batches then wait, and the status names the inodes.
Roots still stop at that point: at two batches a second, a million inodes last almost six days. Packing the queue would need a second format of the cache.

**Test** `crates/ledger/tests/cluster/storing.rs`, `a_queue_leaves_inodes_for_the_log_and_holds_batches_back_without_rejecting_them`.
