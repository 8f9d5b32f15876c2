# A killed restore dropped a surviving disk's pins

**Found by** a model that reviewed the fix for [a restore's pins](restore-drops-a-surviving-disks-pins.md).

**How it showed** `restore` was killed at each rename of its last step, and run again. At 11 of 31 points it exited 0 without the disk's pins. They were in `data.old-N`, among the old copies that the manual says to destroy.

**Cause** The pins were linked into a draft, the old data was set aside, and then the draft was moved in. The next run removes drafts, and reads only `data/`.

**Fix** `data/pins/` is never set aside. Pins from the backup are moved into it one file at a time.

**Test** `crates/rootbook/tests/operations/across_restores.rs`: `a_surviving_disks_pins_outlast_a_restore_that_is_killed_once_it_has_set_the_disk_aside`.

**Cost** `data.old-N` has no `pins/`.

**Left open** The same kill left the disk's older deltas and cosignatures behind, until [a later fix](killed-restore-drops-older-deltas.md).
