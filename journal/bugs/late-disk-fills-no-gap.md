# `upgrade` cannot take a late disk's batches into the gap that its absence left

**Status:** fixed

**Found by** a model that tested the faults that the project had admitted.

**Trigger** `upgrade --without` the only relay with a long history, whose disk then returns.

**How it shows** "the store does not keep batches 1 to 885. Mend that, or go on without it". No command mends it, and the relay cannot start until `--accept-loss` gives them up.

**Cause** `crates/admin/src/upgrade/fill.rs` only extends the newest run.

**Fix** `upgrade` first sends a late disk's deltas into the gaps, and writes a snapshot wherever they do not carry on a run. The code that joins a backup's runs with the store's then makes them count, in one edition (`History::take_in`). A history of its own in a scratch folder, as first proposed, would have needed room for the whole disk.

**Cost** The ledger nodes must be stopped meanwhile, since they would sweep those objects, or pack again the blocks at a gap's edge. It says so. With `--node` and no ledger node's folder there is no secret, so a new run can only begin at a batch whose delta the disk has. What that leaves out is named, as before.

**Test** `a_late_disk_fills_the_gaps_that_its_absence_left_once_the_ledger_is_stopped` in `crates/rootbook/tests/commands/upgrade.rs`.
