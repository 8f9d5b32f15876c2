# A dead node behind a gateway blocked a change of certificates

**Found by** a model that tested the operator's tools (`tools2`).

**How it showed.** `certificates use` said that it does not accept the next keys.

**Cause.** Whatever accepted a connection counted as a running node, and a gateway always accepts.

**Fix.** An address that for five seconds only hangs up before the end of the handshake counts as down. A running node shows its certificate first, whatever its keys.

**Test.** `crates/rootbook/tests/operations/gateway.rs`: `a_dead_node_behind_a_gateway_does_not_hold_up_a_change_of_keys`, and for the other side `a_node_with_its_old_key_behind_a_gateway_is_not_taken_for_dead`.

**Cost.** A gateway that holds the connection open in silence needed [a second fix](silent-gateway-blocks-a-key-change.md).
