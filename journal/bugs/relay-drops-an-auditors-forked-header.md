# An auditor's other header for a batch never reached the ledger

**Found by** a model that tested the core's known issues.

**How it showed** An auditor came back with the first header of a batch that had been signed again. The ledger went on saving.

**Cause** A relay passes on only a header that is later than its own, and the ledger read reports only at its start.

**Fix** Each ledger node goes on surveying after its start, and examines every header in the auditors' reports.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `another_header_in_an_auditors_report_to_a_relay_halts_every_node`.

**Cost** Each second, a ledger node makes one or two small calls to each other server.
