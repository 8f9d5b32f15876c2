# A machine that was put back with its memory voted without recovering

**Status:** fixed in part. [The rest is open](machine-put-back-unnoticed-forks.md).

**Found by** a model that tested the core.

**How it showed** One node thawed from a snapshot, after its machine had restarted and acknowledged batch 2. With a node that had missed that batch, it signed batch 2 again.

**Cause** Recovery and the rollback check run once for each process.

**Fix** Pings carry each node's boot. A process stops once a peer has heard a later boot of its node, and its next start recovers. That needs no clock.

**Test** `crates/raft/tests/cluster/two_pasts.rs`: `a_process_stops_once_a_peer_has_heard_a_later_start_of_its_node`.
