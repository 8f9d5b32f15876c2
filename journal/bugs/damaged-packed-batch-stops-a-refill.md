# A damaged batch that a block has too stops a refill

**Found by** a model that tested [the fix for a batch outside a block](damaged-batch-stops-a-refill.md).

**How it shows** An emptied store is refilled with `upgrade --node --ahead`. Before `anchor found --lost`, a bad bit hits the own object of a batch that a small block has, and that lies before the refill's first snapshot. Every repeat ends in `the store has no sound copy`, and the ledger stays down. Deleting that object and repeating both commands works.

**Cause** The reading back skips packed batches, but the first snapshot is made from each batch's own object, and never from its block.

**Fix** The refill mends such an object from its small block when it meets the damage, and reads it again.

**Test** `a_refill_mends_a_batch_from_its_block` in `crates/store/tests/history/scrubbing.rs`.
