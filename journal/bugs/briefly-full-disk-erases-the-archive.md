# A disk that something else filled for seconds erased the archive

**Found by** a model that tested the product. It was listed with [small disks](small-disks-drop-the-last-week.md).

**How it showed** A feed server erased its old deltas and cosignatures within seconds, and logged nothing.

**Cause** The archive pruned by what was free at that moment, whoever had taken the rest.

**Fix** It prunes by the most room that others have left it in the last ten minutes (`RecentRoom` in `crates/feed/src/archive/space.rs`). Its own writes still count at once, so a disk that history fills keeps going. An archive that finds deltas at its start erases none for want of bytes in its first ten minutes. Erasing a delta before its time for want of room is logged, at most once a minute.

**Failed attempts** At first the archive's own headers counted as others' files, and it passed half of a tiny disk. It also took the log's last inodes, so while those are short it now erases one delta for each that it writes. The same rule for bytes [lost history](brief-shortage-with-one-batch-loses-history.md), and was taken out.

**Designs that were dropped** Never making way for others would stop a node for good as its tree, pins and log grow.

**Test** `crates/feed/tests/feed/disks.rs`: `a_disk_that_others_fill_for_minutes_costs_no_delta` and `deltas_make_way_once_the_disk_has_stayed_full_even_after_a_restart`.

**Cost** A disk that others fill now stays full for ten minutes. So long, a relay may stall and a ledger node may refuse batches, where each would have erased history and gone on.

**Limits** After ten minutes the deltas go as before. A new archive on a disk which is short already erases at once. [A want of inodes](brief-want-of-inodes-loses-history.md) is not waited out, and [two archives can fill one disk](archives-on-one-disk-stop-the-ledger.md).
