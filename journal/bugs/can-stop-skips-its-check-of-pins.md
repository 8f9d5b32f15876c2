# `can-stop` skipped its check of pins in two cases

**Found by** a model that read the code.

**How it showed.** The only holder of a pin was called spare.

**Cause.** The check was left out when all other ledger nodes were of 0.3.0, which keep no pins, and for a head with a dead worker.

**Fix.** Nodes of 0.3.0 count as no copy. For such a head, the workers that are left are asked for their pins.

**Test.** `crates/admin/src/members/can_stop.rs`, `a_ledger_node_that_keeps_no_pins_can_be_spared_but_is_no_copy`, and `crates/rootbook/tests/operations/can_stop.rs`, `a_ledger_node_that_has_lost_a_worker_is_no_spare_while_another_has_the_only_pin`.

**Cost.** Nobody can check the pins of the dead worker itself.
