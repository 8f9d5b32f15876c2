# A restore kept a disk's damaged slice of a pin, and passed over a sound one

**Found by** a model that tested the operator's tools.

**How it showed** The proof servers' disks were lost. A surviving ledger disk had one bad bit in an ordered pin, and the backup was another node's folder with a sound copy. `restore` exited 0, and the pin then had no whole copy.

**Cause** Files were chosen by name alone, the node's own first.

**Fix** If both have pins, the node's own are checked as `check` does. A file that fails is replaced by the folder's, unless that fails too.

**Test** `crates/rootbook/tests/operations/across_restores.rs`: `a_restore_keeps_whichever_copy_of_a_pins_file_is_sound`.

**Cost** In that case `restore` reads all of one node's pins, and the folder's too if it finds damage.
