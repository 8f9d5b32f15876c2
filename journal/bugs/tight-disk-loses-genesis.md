# A tight disk lost genesis

**Found by** a model that tested the followers' known issues.

**How it showed** The ledger gave up the only copy of batch 0, of 10 kB.

**Cause** Its segments went whenever free space was low.

**Fix** They go only once other nodes list every slice in a pin.

**Test** `crates/rootbook/tests/commands/past/bases.rs`, `the_last_copy_of_genesis_stays_on_a_disk_that_is_nearly_full`.

**Cost** A disk that fills before genesis is pinned anywhere refuses batches until the operator makes room.
