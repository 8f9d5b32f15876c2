# Small disks drop deltas of the last seven days

**Status:** open

**Found by** a model that listed the manual's promises.

**How it showed** With 400 MiB disks on the ledger node and the relay, a batch of a minute ago could not be rebuilt.

**Cause** An archive takes at most half of the free disk, and leaves 512 MiB. Past that, its oldest deltas go whatever their age.

**Why it stays** Deltas that do not fit can be kept only by stopping batches until the oldest expire, which takes days. No change was tried. Letting an archive pass half of the disk would put the loss off, but the log, compaction, pins and other archives share that room.

**Test** `testing/known/known-followers/small-disks-drop-the-last-week.py`, expected to fail.
