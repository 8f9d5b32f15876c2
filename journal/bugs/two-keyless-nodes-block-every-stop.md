# `can-stop` refused every ledger node once two lacked the signing key

**Found by** a model that tested the fixes to the operator's tools, as a lead.

**How it showed.** Two of three nodes were `stale`, and said to copy the keys and restart them. `can-stop` refused each, since the other was not ready.

**Cause.** [A node without the key](moved-ledger-nodes-lose-the-signing-key.md) never counted as a spare, though it votes and computes.

**Fix.** For stopping such a node, others that lack only the key count, as long as one that has it is ready. A node now names the missing key only if nothing else is amiss.

**Test.** `crates/rootbook/tests/operations/leaked_keys.rs`, `two_ledger_nodes_that_lack_the_key_in_force_can_be_stopped_in_turn_but_not_the_third`.
