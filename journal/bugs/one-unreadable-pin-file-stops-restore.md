# One unreadable pin file stopped `restore`, which named neither it nor a way on

**Found by** a model that reviewed the fix for [a restore's pins](restore-drops-a-surviving-disks-pins.md), which brought it.

**How it showed** For a slice that gave EIO, `restore` said that it could not write to the sound disk. For a front, it said only that it could not read the node's `data/`, so the evident step was to leave out the whole disk, with its log.

**Cause** Any failure of a copy was called a write, and the read of a front had no context.

**Fix** A failed copy names both files, and a failed read of a front or of the orders names its file. The refusal says that removing the file lets the restore go on without that part of the pin.

**Test** `crates/rootbook/tests/operations/across_restores.rs`: `a_restore_names_each_file_of_a_pin_that_it_cannot_read_and_goes_on_without_it`.

**Limits** An unreadable slice is still met only in the last step, after the keys have changed.
