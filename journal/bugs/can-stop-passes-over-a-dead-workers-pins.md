# `can-stop` passed over a dead worker's pins

**Found by** a model that tested other fixes, as a lead that it had no time to try.

**How it showed.** A worker that was down had the only copy of its part of a pin, and `can-stop` did not refuse its ledger node for it.

**Cause.** Only the workers that answered were compared with the other nodes.

**Fix.** A dead worker is taken to have its slices of every pin that any node lists or has an order for.

**Test.** `crates/rootbook/tests/operations/can_stop.rs`, `a_ledger_node_is_no_spare_while_its_dead_worker_may_have_the_only_pin`.

**Cost.** While a pin is lost everywhere, or is still being written, such a node is refused. To remove it all the same, stop it first.
