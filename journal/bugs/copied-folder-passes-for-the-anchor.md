# A folder anchor that was copied or put back passed for the real one

**Status:** open for a snapshot of the disk, and fixed for a copy of the files

**Found by** a model that read the code.

**How it showed** The cluster folder was put back from a copy, with every follower in it. Batch 4 was saved again with another root.

**Cause** A folder had no identity, so that moving it would do no harm.

**Fix** [Its files' births](../copied-anchors.md) are noted, and a start on other files waits for `dismiss anchor`.

**Cost** A ledger that has run needs that once after its folder is copied, or moved to another file system.

**Not covered** A snapshot of the disk, files that are written over in place, and a copy from before the anchor's first start under this release. `testing/known/admitted/disk-snapshot-passes-for-a-folder-anchor.py` is expected to fail.

**Test** `a_cluster_folder_that_is_put_back_from_a_copy_waits_for_the_operators_word` in `crates/rootbook/tests/operations/stale_anchors.rs`.
