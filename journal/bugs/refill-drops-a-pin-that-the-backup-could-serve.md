# A refill dropped a pin whose batch a backup then brought back

**Status:** fixed

**Found by** a model that tested the operator's tools.

**How it showed** An old batch was pinned after the last backup, and the store was lost. With the ledger's disks on other machines, `anchor found --lost` and `restore` brought the batch back with no pin.

**Cause** The refill could not pin a batch that it lacked, and then removed the disks' notes. `restore` reads pins only from disks at hand.

**Fix** A refill leaves each such pin in the store, under `upgrade/lost-pins/`, as it does one that it ends in a new gap. `restore` pins those whose batches are back, and removes their notes.

**Left** A store that is locked keeps the note, so a later restore pins that batch again after an `unpin`. A running ledger node that finds such a pin only warns.

**Test** `a_pin_that_ended_with_a_lost_store_returns_once_with_its_batch` in `crates/rootbook/tests/operations/lost_history.rs`.
