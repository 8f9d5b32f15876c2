# A ledger node started with a wrong secret

**Found by** a model that tested the core's known issues (known-core).

**How it showed.** It was `ready`, counted for `can-stop`, and halted at the next batch.

**Cause.** The secret was held only against the file beside it.

**Fix.** That of [wrong-secret-on-most-nodes-misplaces-a-saved-batch](wrong-secret-on-most-nodes-misplaces-a-saved-batch.md).

**Test.** `crates/rootbook/tests/operations/other_ledgers.rs`: `a_ledger_node_refuses_another_ledgers_secret`.
