# A dead worker blocks `split`, `unsplit` and `remove`

**Found by** a model that followed up other testers' leads (`leads`).

**How it showed.** All refused, with "ledger-1 does not say which pins it has", though that node computed nothing.

**Cause.** A head cannot list its pins without every worker.

**Fix.** A node that a dead worker holds up is not asked for its pins, though its other workers are. `ledger remove` then says to keep its data, as for a dead node.

**Test.** `crates/rootbook/tests/operations/can_stop.rs`, `a_ledger_node_that_has_lost_a_worker_can_be_spared`.

**Cost.** As with a dead node, nobody checks that the dead worker's pins have other copies.
