# A pack of cosignatures that MinIO could not read was never collected again

**Found by** a model that tested the core.

**How it showed** After one flipped bit, those batches had no receipt in the store, though their auditor ran.

**Cause** Feed servers took an unreadable pack for a silent store.

**Fix** Its cosignatures count as absent, so they are asked for and packed again. Nothing is removed. Silence over another pack of the group still outranks it.

**Test** `an_unreadable_pack_is_collected_again_and_keeps_no_later_cosignature_out` in `crates/feed/tests/feed/old_cosignatures.rs`, seen to fail without the fix.
