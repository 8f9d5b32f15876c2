# An auditor that was refilled by a lagging node vouched for old disks

**Found by** a model that tested the core's known issues.

**How it showed** An emptied auditor rejoined through a cut-off ledger node. The other two went back to old disks while the proof server, which held batch 2, was paused. Batch 2 was signed again.

**Cause** The auditor's header excused the silent proof server.

**Fix** Nobody speaks for a relay or proof server any more. Such an auditor still counts as heard, which matters only once every server has lost the header too.

**Test** `crates/ledger/src/rollback/rule/tests.rs`: `it_never_goes_on_without_a_relay_or_proof_server`.

**Cost** A dead relay or proof server stops batches after most ledger nodes restart, until it returns or is dismissed.
