# A full bucket takes no shorter retention, so it never frees room

**Status:** open with versions or a lock, and otherwise fixed

**Found by** a model that tested the faults that the project had admitted.

**Trigger** Plain use, until MinIO's disk is full.

**How it shows** `retention --keep` exits 1 with 507, and nothing expires. The manual says to grow the bucket, or to delete objects by hand.

**Cause** Removing anything needs a new edition and a snapshot first, and only a folder has a reserve (`crates/objects/src/folder/reserve.rs`).

**Fix** The keeper holds room back as filler objects under `recent/reserve/` (`crates/archive/src/reserve.rs`): 1.5 MiB for editions and headers, and 56 bytes an entry for a snapshot. It does so in any bucket with an endpoint of its own. An operator's command, a tick near an expiry and a rise of the floor remove pieces when they are refused for room. A process that has found the store full puts every piece back before it uploads anything else.

Giving up room just before each write, as a folder does, would let other nodes' waiting uploads take it. A first version went by 507 alone, and failed on MinIO: the larger write of the headers never counted as refused for room. So in such a bucket any failed write may mean that it is full.

**What is left** A bucket that was full before this release has no reserve. With versions or a lock, removing a piece frees nothing. A quota that the server counts lazily was not tried.

**Cost** One more snapshot's room, written once at a tenth of the line's speed.

**Test** `crates/archive/tests/history/full_bucket.rs`.

**Test of what is left** `testing/known/operator/full-bucket-with-versions-frees-no-room.py`, expected to fail.
