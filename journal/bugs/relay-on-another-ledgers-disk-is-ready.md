# A relay on another ledger's disk was ready

**Found by** a model that tested the journal's reports (reports).

**How it showed.** `status` gave the other ledger's root and id, and called the sound nodes stale.

**Cause.** The relay never held its archive against `trust.json`.

**Fix.** It refuses to start.

**Test.** `crates/rootbook/tests/operations/other_ledgers.rs`: `another_ledgers_disk_is_refused_by_nodes_and_by_check_and_restore`.
