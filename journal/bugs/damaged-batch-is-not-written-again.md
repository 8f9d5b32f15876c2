# A damaged batch in the store was not written again, though every cache had it

**How it showed** In the simulator, one bit flipped in a batch's object before its block was made. Packing stopped there, and that batch and all later ones could not be rebuilt. Once the caches had dropped it, the history would have had a hole for good.

**Cause** A ledger node reads each object back once, and afterwards only looks for its name. The keeper mended only from other objects.

**Fix** When packing or the scrub meets such an object, the ledger node writes it again from its own cache or a peer's.

**Test** The scenario `a_batch_that_no_block_has_is_mended_from_a_cache`.
