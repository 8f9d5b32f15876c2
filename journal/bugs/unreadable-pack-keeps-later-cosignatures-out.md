# An unreadable pack kept later cosignatures out of the store

**Found by** a model that tested the core.

**How it showed** After one flipped bit in MinIO in the newest pack, the rest of its group of 64 batches never got one.

**Cause** Packing reads the group first, and took the failure for a silent store.

**Fix** That of [the pack itself](unreadable-pack-is-never-collected-again.md).

**Test** `an_unreadable_pack_is_collected_again_and_keeps_no_later_cosignature_out` in `crates/feed/tests/feed/old_cosignatures.rs`, seen to fail without the fix.
