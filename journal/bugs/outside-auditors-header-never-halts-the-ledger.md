# An outside auditor's later header did not halt the ledger

**Found by** a model that tested the clients and connectors.

**How it showed** The Python auditor came back to a ledger that had been rolled back, and reported header 30. The ledger signed batch 16 a second time.

**Cause** Only `rootbook-seen`, which the spec does not ask for, led to a halt after the start.

**Fix** Each ledger node goes on surveying after its start, and examines every header in the auditors' reports.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `another_header_in_an_auditors_report_to_a_relay_halts_every_node`.

**Cost** Each second, a ledger node makes one or two small calls to each other server.
