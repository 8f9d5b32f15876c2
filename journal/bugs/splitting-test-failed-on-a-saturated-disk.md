# The test of splitting failed on a saturated disk

**Found by** one run of CI, with builds and fault scripts beside it.

**How it showed** `each_node_is_split_and_split_anew_under_load` failed with "the node comes back: Elapsed". That run kept no node's log. With each poll printed, five copies were run at once at a load average over 400, and four failed at that line. The nine that followed, as the load fell, passed in 56 to 288 s.

**Cause** In all four, the restarted head was ready and its workers were `stale`, 12 to 22 batches behind and still moving. A head lets its workers publish a batch only once its archive has synced it, since a worker cannot undo that. The heads' logs had waits of 7, 12, 12 and 16 s for that sync. So `status` was right, and nothing hung. The test waits for head and workers to be ready in one poll, which on such a disk happens only when the load ends, and its 200 batches took longer than the limit.

**Fix** The test runs last and alone, as the crash test does for the same reason. Its limits, timing and workload are the same. Work outside the suite can still saturate the disk.

**Not done** Counting a worker's staged batches in its status would hide a disk that really is too slow.

**Test** That test, in `crates/rootbook/tests/splitting.rs`.
