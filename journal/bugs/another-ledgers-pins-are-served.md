# Another ledger's pins were served

**Found by** a model that tested the journal's reports (reports).

**How it showed.** With a trial's `data/pins/`, a proof server proved old batches under the trial's roots.

**Cause.** A pin was loaded by its checksums alone.

**Fix.** `Pins::open` refuses a pin whose header names another ledger, so the node does not start.

**Test.** `crates/rootbook/tests/operations/other_ledgers.rs`: `another_ledgers_disk_is_refused_by_nodes_and_by_check_and_restore`.
