# A split ledger on old disks never halted

**Found by** a model that tested the core.

**How it showed** The disks of all heads were put back, while workers and followers ran on. Every head stayed `joining`, and blamed its workers. Nothing was signed twice.

**Cause** A later header was examined only through a leader, and a head whose workers are ahead of it may not lead.

**Fix** With no leader, a node asks every ledger node for its newest seal. If all have recovered and none has that batch, it halts.

**Test** `crates/ledger/tests/cluster/mixed_disks.rs`: `heads_on_old_disks_halt_without_a_leader`.
