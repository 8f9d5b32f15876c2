# Two archives on one disk stopped the ledger

**Found by** a model that reviewed the fix for [a briefly full disk](briefly-full-disk-erases-the-archive.md), which brought it.

**How it showed** A ledger node and a relay shared 1,300 MiB. After 99 s of plain use, batches were rejected because the disk was full.

**Cause** Each archive took the other's deltas for files that might soon go, and grew toward half of the room of ten minutes before.

**Fix** While the room that is really there is short, the deltas take no more than when they last fitted (`State::overgrown_bytes`). So an archive never makes a shortage worse.

**Test** `crates/feed/tests/feed/disks.rs`: `two_archives_on_one_disk_leave_it_room` and `a_disk_that_others_nearly_fill_for_minutes_costs_only_as_much_as_is_written`. The second replaces a case which asked that an archive grow on a disk with 1 MiB free.

**Cost** A brief shortage costs as many bytes of the oldest deltas as are written during it.

**Limits** The node's own log, tree and pins still count as others' files. If they grow by more than the archive leaves free within ten minutes, the node waits out the rest of that time.
