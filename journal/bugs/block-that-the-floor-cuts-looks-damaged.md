# A large block that the floor cuts looks damaged

**Found by** the test of racing keepers, when one more read shifted its faults. It was in no release.

**How it showed** The scrub reported a fault in a sound store. By the code, `check --store` and a first backup would have failed too. Proofs were right.

**Cause** The floor may rise into a large block, which then stays whole. The fronts below the floor were swept, but a block is checked against all of its fronts.

**Fix** Fronts stay, and are copied, for as long as their large block.

**Test** `a_large_block_that_the_floor_cuts_is_still_checked_and_copied`.
