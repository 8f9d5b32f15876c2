# `restore BACKUP` leaves a pin damaged though the backup holds its batch

**Status:** open

**Found by** a model that tested [the fix before it](restore-leaves-a-damaged-pin-in-the-store.md).

**How it shows** The backup is from before the pinned batch expired. The snapshot that the pin got since is damaged or lost. `restore` exits 0, and warns that the backup cannot mend it. `rebuild` of the pin then fails.

**Cause** `mend_old_bases` in `crates/archive/src/copying/regaining.rs` only copies the same object. The backup has the batch in a run.

**Test** `testing/known/operator/restore-leaves-a-damaged-pin-that-the-backup-can-rebuild.py`, expected to fail.
