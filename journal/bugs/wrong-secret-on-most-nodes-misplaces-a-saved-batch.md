# A wrong secret on most nodes misplaced a saved batch

**Found by** a model that tested the core's known issues (known-core).

**How it showed.** Two of three ledger nodes restarted with another ledger's `secret` and `secret-check`. A credit was saved and cosigned, and went to an entry that is nobody's.

**Cause.** The secret was held only against the file beside it.

**Fix.** Before a node gives any result, its secret must open the signed totals of its tree. A head checks the blinder in its newest delta. Otherwise it exits. New folders also have `secret-ledger`, which ties the secret to the ledger's id.

**Test.** `crates/rootbook/tests/operations/other_ledgers.rs`: `a_ledger_node_refuses_another_ledgers_secret`, `a_head_refuses_another_ledgers_secret`.

**Cost.** A head reads one slice of a delta whenever it gathers its workers. A head at batch 0 has no delta, so only `secret-ledger` guards it, and folders of earlier releases lack that.
