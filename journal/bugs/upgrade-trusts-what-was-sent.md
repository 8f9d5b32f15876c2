# `upgrade` cleared disks without reading what earlier runs had sent

**Found by** a model that tested the store.

**How it showed.** An object that was harmed after `--ahead`, or after a killed run, was not sent again. The pin or delta that it came from was then deleted.

**Cause.** A listed name counted as a stored object.

**Fix.** A run that clears a disk reads first. Each machine reads the deltas and cosignatures that it has, and the command that founds the store reads every block and snapshot. A later disk reads them itself. What is harmed is sent again, or else nothing is cleared. Reading only in the last `--ahead` would have kept the stop shorter, but leaves the same hole for as long as the operator waits.

**Test.** `commands/upgrade.rs`: the three with `read_back` in their names.
