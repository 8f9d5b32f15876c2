# A batch that MinIO could not read was never written again

**Found by** a model that tested the core.

**How it showed** After one flipped bit in a batch that was not yet packed, packing stopped, and later past proofs, backups and drills failed. Every ledger node had the delta.

**Cause** MinIO reports such damage as an error. That error named no object, so the scrub blamed the fronts, and the keeper asked its owner for nothing.

**Fix** The error names its object.

**Test** `an_unreadable_batch_that_is_not_packed_is_the_object_that_is_named` in `crates/archive/tests/history/unreadable.rs`, seen to fail without the fix.
