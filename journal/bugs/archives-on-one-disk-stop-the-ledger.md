# Two archives on one disk stop the ledger

**Status:** fixed

**Found by** a model that reviewed the fix for [a briefly full disk](briefly-full-disk-erases-the-archive.md), which brought it.

**How it showed** A ledger node and a relay shared 1,300 MiB. After 99 s of plain use, batches were rejected because the disk was full, in one run for 555 s.

**Cause** Each archive takes the other's deltas for files that may soon go, and grows toward half of the room of ten minutes before. It takes a disk that holds little more than ten minutes of deltas for each, which is 3 GB at full load.

**Failed attempt** While the disk was short, each archive erased as much as it wrote (d7245a50). The script passed, but [six seconds of another file then lost history](brief-shortage-with-one-batch-loses-history.md). It was taken out again.

**Why it stayed** An archive sees only the free space. There another archive looks just like a file that grows as fast and is then removed, so any rule that erases in time for the one erases for the other. A stop that ends by itself is the lesser harm. A sound fix needs the archives of one disk to tell each other what they hold.

**Test** `testing/known/review-replica/archives-on-one-disk-stop-the-ledger.py` at `2124f31e`. `two_archives_that_fill_one_disk_slowly_leave_it_room`, in `crates/feed/tests/feed/disks.rs`, shows what does hold. It is the attempt's test, with a batch every five minutes in place of every two seconds.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): a cache shrinks at once, which loses nothing. A store on the same disk still fills it.
