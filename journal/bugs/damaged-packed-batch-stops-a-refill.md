# A damaged batch that a block has too stops a refill

**Status:** open. No fix has been tried.

**Found by** a model that tested [the fix for a batch outside a block](damaged-batch-stops-a-refill.md).

**How it shows** An emptied store is refilled with `upgrade --node --ahead`. Before `anchor found --lost`, a bad bit hits the own object of a batch that a small block has, and that lies before the refill's first snapshot. Every repeat ends in `the store has no sound copy`, and the ledger stays down. Deleting that object and repeating both commands works.

**Cause** By reading, `crates/admin/src/upgrade/read_back.rs` skips packed batches, but `runs.rs` reads a batch's own object, and never its block.

**Test** `testing/known/operator/damaged-packed-batch-stops-a-refill.py`, expected to fail.
