# An old pin's snapshot that the bucket will not give stops `restore BACKUP`

**Status:** fixed

**Found by** a model that tested the first fix for [damaged pins](restore-leaves-a-damaged-pin-in-the-store.md). It was a regression of that fix, and in no release.

**Trigger** The bucket answers 403 `InvalidObjectState` for a part of an old pin's snapshot, as S3 does for an archive class. A proxy before MinIO gave that answer.

**How it shows** `restore --drill` passes. `restore BACKUP` exits 1, and the ledger stays down.

**Cause** The restore had begun to read those snapshots, and took any failure but damage for fatal. The ledger needs none of them.

**Fix** That reading now comes after the restore is done. An object that the store refuses ends only the reading of its own pin or stretch, with a warning.

**Test** `pins_that_are_archived_or_beyond_mending_stop_neither_the_restore_nor_the_mending` in `crates/archive/tests/history/mending.rs`.
