# A restore dropped a surviving archive

**Found by** a model that tested the operator's tools (tools).

**How it showed.** In a cluster with no relay, batches that were on the surviving disk could no longer be rebuilt afterwards.

**Cause.** The new nodes got only the deltas that the segments need, and the rest was set aside with the old disk.

**Fix.** A node keeps its old disk's earlier deltas, as links, and its cosignatures. The others copy them from it.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_surviving_disks_older_deltas_and_cosignatures_outlast_a_restore`.

**Cost.** A ledger disk's pins were still set aside, until [a later fix](restore-drops-a-surviving-disks-pins.md).
