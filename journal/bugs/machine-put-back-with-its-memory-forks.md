# A machine that was put back with its memory voted without recovering

**Found by** a model that tested the core.

**How it showed** One node thawed from a snapshot, after its machine had restarted and acknowledged batch 2. With a node that had missed that batch, it signed batch 2 again.

**Cause** Recovery and the rollback check run once for each process.

**Fix** Pings carry each node's boot. A process stops once a peer has heard a later boot of its node, and its next start recovers. That needs no clock. It does not cover a machine that no peer in reach has heard restart since the snapshot: to itself and to them it is a process that was paused. Recovering after every pause would tell them apart only where a clock shows the gap, and would stop batches whenever one node is down and another stalls.

**Test** `crates/raft/tests/cluster/two_pasts.rs`: `a_process_stops_once_a_peer_has_heard_a_later_start_of_its_node`.
