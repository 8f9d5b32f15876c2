# `restore BACKUP` does not undo the `unpin` of a batch that is still kept

**Status:** open

**Found by** a model that tested the fixes to backups and restores.

**How it shows** It exits 0 with no warning, the pin is not back, and the batch later expires.

**Cause** `holds_lost_early_to` counts only holds outside the store's runs, so `regain` in `crates/archive/src/copying/regaining.rs` wants nothing from the backup.

**Test** `testing/known/operator/restore-leaves-out-a-pin-of-a-kept-batch.py`, expected to fail.
