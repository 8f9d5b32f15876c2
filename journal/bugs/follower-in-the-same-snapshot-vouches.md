# A follower from the same snapshot spoke for a silent relay

**Found by** a model that tested the core's known issues.

**How it showed** A site went back to a snapshot while an off-site relay with the later batch was paused. That batch was signed again.

**Cause** One witness that was level with the old disks excused every silent server.

**Fix** The rollback check awaits every relay and proof server. A level witness excuses only auditors.

**Test** `crates/rootbook/tests/operations/rollback.rs`: `followers_from_the_same_snapshot_do_not_speak_for_a_silent_proof_server`.

**Cost** A dead relay or proof server stops batches after most ledger nodes restart, until it returns or is dismissed.
