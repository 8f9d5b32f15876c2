# A split ledger node was ready without the deltas that its workers restart from

**Found by** a model that tested the core.

**How it showed** Each head's disk was emptied in turn, once all were `ready`. After a crash no worker could build its tree, and no batch was saved again.

**Cause** A head fetches only its checkpoint's batch before it takes part. Older deltas came later, and nothing waited for them.

**Fix** A ledger node says `joining` until its archive has synced every delta since the oldest segment, unless its peers say that one is gone. It takes part meanwhile.

**Test** `crates/ledger/tests/cluster/mixed_disks.rs`: `an_emptied_head_is_not_ready_until_it_has_the_deltas_that_its_workers_restart_from`.

**Cost** An emptied head is `ready` later. If every head loses those deltas all the same, none fetches them from a relay, and it takes a `restore`.
