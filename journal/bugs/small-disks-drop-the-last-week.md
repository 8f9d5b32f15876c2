# Small disks drop deltas of the last seven days

**Status:** fixed

**Found by** a model that listed the manual's promises.

**How it showed** With 400 MiB disks on the ledger node and the relay, a batch of a minute ago could not be rebuilt.

**Cause** An archive takes at most half of the free disk, and leaves 512 MiB. Past that, its oldest deltas go whatever their age, with a warning in the log. A disk that is [full only briefly](briefly-full-disk-erases-the-archive.md) costs none, unless it [lacks inodes](brief-want-of-inodes-loses-history.md).

**Why it stayed** Deltas that do not fit can be kept only by stopping batches until the oldest expire, which takes days. Letting an archive pass half of the disk would put the loss off, but the log, compaction, pins and other archives share that room.

**Failed attempt** The archive was made to drop no delta younger than `keep_ms`, except for `keep_bytes`. The script passed. But a full disk then stays full:

- A relay with a disk of 8 MiB, and a backlog of 1 MiB, stopped at batch 37 of 60, and so did its auditor. Without the change both stay level.
- A ledger node that ran out of inodes no longer rejoined (`a_node_that_starts_with_no_inode_left_makes_room_and_rejoins`).

So one small disk would stop receipts for days, to keep deltas that other servers may well have. It was taken out again. A sound fix must drop a young delta only once other servers have promised to keep it, and otherwise refuse batches. No such promise exists.

**Test** `testing/known/known-followers/small-disks-drop-the-last-week.py` at `2124f31e`.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): a cache drops only what is stored.
