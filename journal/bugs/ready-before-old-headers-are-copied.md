# A ledger node was ready before it had the old headers

**Found by** a model that tested the core.

**How it showed** With no relay, three disks were emptied in turn, each once all nodes were `ready`. No node had the header of batch 1 afterwards, so `outcome` of its id was unknown, and that question held up every later batch.

**Cause** Headers older than the copied checkpoint came in the background, and nothing waited for them.

**Fix** A ledger node says `joining` until it has synced them, or every peer has said that it lacks them too. At each start it looks for a copy that was cut short. It takes part meanwhile.

**Test** `crates/ledger/tests/cluster/mixed_disks.rs`: `a_node_is_not_ready_while_only_a_silent_peer_has_the_older_headers`.

**Cost** An emptied node is `ready` only once it has every header. A start reads one header in 4,096 first.
