# Another ledger's disk ruined the sound majority

**Found by** a model that tested the journal's reports (reports).

**How it showed.** One node started on a trial's volume. The sound nodes copied its longer log, and all three halted.

**Cause.** Nothing held the data's ledger id against `trust.json`, and Raft's messages carry none.

**Fix.** The node refuses such an archive before its log starts. `check` reports such a disk, and `restore` refuses it.

**Test.** `crates/rootbook/tests/operations/other_ledgers.rs`: `another_ledgers_disk_is_refused_by_nodes_and_by_check_and_restore`.
