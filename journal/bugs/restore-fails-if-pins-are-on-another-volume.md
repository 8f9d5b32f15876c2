# A restore failed if a surviving disk's pins were on another volume

**Found by** a model that tested the operator's tools. It came with [the fix that leaves pins in place](killed-restore-drops-a-disks-pins.md).

**How it showed** `data/pins` was a link to another file system, and the backup was a node's folder with pins. Every run changed the keys, and then failed with "Invalid cross-device link".

**Cause** The draft's pins were renamed into the node's own, with no copy to fall back on.

**Fix** Across volumes, each file is copied under a name that marks it unfinished, synced and renamed. The draft now holds only what the folder adds, so the node's own pins are not copied to the volume of `data/` and back.

**Test** `crates/rootbook/tests/operations/across_restores.rs`: `a_restore_adds_to_pins_that_are_on_another_volume`.

**Cost** The added files pass through the volume of `data/`, which needs room for them.
