# A brief shortage of disk with a batch in it lost history

**Found by** a model that reviewed the fixes for full disks. It began with d7245a50, the attempt at [two archives on one disk](archives-on-one-disk-stop-the-ledger.md).

**How it showed** Another file left a ledger node and a relay 400 MiB free for 6 s, and two batches of one row were saved. Both erased deltas 0 to 2, and 239 of 302 batches could no longer be rebuilt.

**Cause** While the disk was short, the archive erased as many bytes as it wrote. But the oldest delta that goes takes with it every batch up to the next pin. The commit had also cut the case that showed this from its test.

**Fix** The rule is taken out, and the case is back as it was. A restart on a short disk had the same flaw, since the archive took it that only the deltas which it found had fitted. It now erases none for want of bytes in its first ten minutes (`RecentRoom::after_a_restart`).

**Test** `crates/feed/tests/feed/disks.rs`: `a_disk_that_others_fill_for_minutes_costs_no_delta` and `a_restart_on_a_disk_that_others_nearly_fill_costs_no_delta`.

**Cost** Two archives can again fill a small disk, and stop batches for up to ten minutes. So can one archive after a restart, if less is free than it writes in ten minutes: `testing/known/review-replica/restart-on-a-small-disk-stops-batches.py` at `2124f31e`, by a model that reviewed this fix.

**Limits** An archive that starts with no delta goes by the room that it finds, or it would fill a small disk at once. [A want of inodes](brief-want-of-inodes-loses-history.md) still costs deltas.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): a cache shrinks at once, which loses nothing.
