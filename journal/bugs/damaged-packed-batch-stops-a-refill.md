# A damaged batch that a block has too stops a refill

**Status:** open. One fix has been tried.

**Found by** a model that tested [the fix for a batch outside a block](damaged-batch-stops-a-refill.md).

**How it shows** An emptied store is refilled with `upgrade --node --ahead`. Before `anchor found --lost`, a bad bit hits the own object of a batch that a small block has, and that lies before the refill's first snapshot. Every repeat ends in `the store has no sound copy`, and the ledger stays down. Deleting that object and repeating both commands works.

**Cause** By reading, the reading back skips packed batches, and the first snapshot is made from each batch's own object, and never from its block.

**Tried** `runs.rs` now mends such an object from its small block when it meets the damage. `a_refill_mends_a_batch_from_its_block` in `crates/store/tests/history/scrubbing.rs` shows that step alone. The script still ends in the same error, so either another reader meets the object first, or the mending fails there and its own error is hidden.

**Test** `testing/known/operator/damaged-packed-batch-stops-a-refill.py`, expected to fail.
