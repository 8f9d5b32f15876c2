# `can-stop` agrees to stop the leader though the others are cut apart

**Found by** a model that tested changes of members (`members`).

**How it showed.** Both followers reached only the leader. Once it was stopped, no leader was elected.

**Cause.** It counted the nodes that were ready, and not whether they heard each other.

**Fix.** One of those that stay must be in touch, both ways, with a majority. Their backfill answers already say whom they do not hear.

**Test.** `crates/rootbook/tests/operations/can_stop.rs`, `ledger_nodes_that_do_not_reach_each_other_are_no_majority`.
