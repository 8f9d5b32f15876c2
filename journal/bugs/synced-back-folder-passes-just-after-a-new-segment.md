# A folder anchor that is synced back just after a new segment passes for the real one

**Status:** open

**Found by** a model that tested the fixes to the anchor and the store.

**How it shows** The folder is put back as `rsync` does it, by copying only the files that differ. In the 20,000 slots after a segment begins, which is a fifth of the time, the start does not wait, and a batch is signed twice.

**Cause** [The check of births](../copied-anchors.md) then includes the unchanged earlier segment, and takes the files for copies only if all of their births are new.

**Test** `testing/known/services/synced-back-folder-passes-just-after-a-new-segment.py`, expected to fail.
