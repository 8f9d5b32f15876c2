# `restore BACKUP` right after a mistaken `unpin` exits 0 and does not bring the batch back, unless a backup ran in between

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Trigger** A slip (`unpin` of a batch past the retention), and the manual's remedy before the next hourly backup has run.

**How it shows** `restore BACKUP` right after a mistaken `unpin` exits 0 in silence, and does not bring back the batch that the backup holds.

**Cause** `Copier::regain` (`crates/archive/src/copying/regaining.rs`) returns early with "It lacks only what it has let go" when the store once had the backup's edition. Only an `unpinned/` note, which a *later* backup run writes, makes the two policies differ. `holds_lost_early_to` is not asked here.

**The right result** The backup's holds whose time is not up, and whose batches the store lacks, come back whether or not a backup ran after the `unpin`.

**Fix** A restore asks whether the store lacks a held batch whose time is not up. That came with [one description of a backup](../what-a-backup-keeps.md#one-description), and the script was right at `7a53e275` though it was still listed.

**Test** `a_restore_right_after_an_unpin_brings_the_batch_back` in `crates/archive/tests/history/regaining.rs`. It was written after the fix.
