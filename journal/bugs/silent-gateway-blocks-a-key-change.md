# A silent gateway blocked a change of certificates

**Found by** a model that fixed [the gateway that hangs up](dead-node-behind-a-gateway-blocks-a-key-change.md), as what that fix left.

**How it showed.** A gateway took each call for a dead relay, and said nothing. `certificates use` said that the relay does not accept the next keys, so a leaked key could not be retired.

**Cause.** Only a hang-up counted as a node that is down.

**Fix.** An address that for five seconds ends no handshake counts as down too, and is named as not checked.

**Test.** `crates/rootbook/tests/operations/gateway.rs`, `a_silent_gateway_does_not_hold_up_a_change_of_keys`.

**Cost.** A paused node is now treated as one that is down: if it still has its old key, `retire` shuts it out until its files are copied and it is restarted. Without `--authority`, it exits 1 after the copy, and blames "`move` or `restore`". Most ledger nodes must still answer.
