# `can-stop` and `ledger remove` never agreed over long links

**Found by** a model that tested ledger nodes and followers (`core2`).

**How it showed.** With round trips of 340 ms they said that no ledger node answers, whatever the timeout.

**Cause.** Each try had one second to learn the newest batch, which takes three or four round trips on a new connection.

**Fix.** It has five, like every other caller.

**Test.** `crates/rootbook/tests/operations/gateway.rs`, `a_node_can_be_spared_when_the_ledger_nodes_are_far_away`.

**Cost.** While the ledger is down, a refusal takes four seconds longer.
