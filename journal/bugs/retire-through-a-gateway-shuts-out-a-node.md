# `certificates retire` shuts out a node behind a gateway

**Found by** a model that tested the known issues of followers and keys (`known-followers`).

**How it showed.** It called a running node down, and retired the key that it was using.

**Cause.** The checks dialled the roster's addresses, and not those of `addresses.toml`.

**Fix.** They dial as every other call does.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `a_node_behind_a_gateway_is_not_taken_for_down_when_its_key_is_retired`.
