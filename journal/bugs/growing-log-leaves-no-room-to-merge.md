# The logs of a growing auditor left no room for their own merge

**Found by** a tester's script for [an older fault](own-history-fills-the-disk-and-stops-receipts.md), whose control failed too.

**How it showed** An open auditor with 24 MiB of disk grew from nothing to 10 MB of entries. Two slices had logs of 7 MB on segments of 0.6 MB, with 1.4 MB free. It stayed at batch 64, and no later batch got a receipt.

**Cause** The logs left room for three segments of the present size. A merge writes the next segment, which was four times as large. Only a merge frees a log, so nothing could go on.

**Fix** The room is counted from the slice's newest number of entries, if that takes more than its segment.

**Test** `crates/engine/tests/engine/leaves.rs`: `the_log_of_a_growing_slice_leaves_room_for_its_merge`.
