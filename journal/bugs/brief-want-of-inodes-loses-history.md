# A brief want of inodes loses history

**Status:** fixed

**Found by** a model that fixed [the same loss for bytes](brief-shortage-with-one-batch-loses-history.md).

**How it showed** Other files left a ledger node and a relay 100 inodes for 6 s, and four batches were saved. The oldest deltas went, and with them every batch up to the next pin.

**Cause** While fewer inodes are free than there are deltas, the archive erases one delta for each that it writes (`RecentRoom::free`). At a start it makes way at once.

**Failed attempt** Inodes were given the ten minutes that bytes have. The deltas then took 98 of the last 100, and `the_archive_leaves_inodes_for_the_log` failed. It was taken out again.

**Why it stayed** The log has a reserve of bytes, and none of inodes. A ledger node that runs out cannot write its log, and needs inodes to start again. A sound fix gives the log and the start such a reserve first.

**Test** `testing/known/review-replica/brief-want-of-inodes-loses-history.py` at `2124f31e`.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): a cache drops only what is stored.
