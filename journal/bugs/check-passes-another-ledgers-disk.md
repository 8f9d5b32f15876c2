# `check` passed another ledger's disk

**Found by** a model that tested the operator's tools (tools).

**How it showed.** It said "No damage" of a node with a trial's `data/`.

**Cause.** It never read the trust file.

**Fix.** It holds the newest headers in the archive, the accepted log and the pins against the ledger's id.

**Test.** `crates/rootbook/tests/operations/other_ledgers.rs`: `another_ledgers_disk_is_refused_by_nodes_and_by_check_and_restore`.
