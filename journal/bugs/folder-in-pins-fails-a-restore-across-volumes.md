# A folder among the backup's pins failed a restore across volumes

**Found by** a model that reviewed the fix for [pins on another volume](restore-fails-if-pins-are-on-another-volume.md).

**How it showed** The backup's `pins/` had been a volume's root, and held `lost+found`. The surviving disk's pins were on another volume. Each `restore` changed the keys, and then failed.

**Cause** Every name in `pins/` was taken for a file.

**Fix** Folders there are left out.

**Test** `crates/rootbook/tests/operations/across_restores.rs`: `a_restore_adds_to_pins_that_are_on_another_volume`.

**Cost** None.
