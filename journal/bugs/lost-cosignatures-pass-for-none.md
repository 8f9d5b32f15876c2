# Cosignatures that could not be read passed for none

**Found by** a model that reviewed the move to the store, before its release.

**How it showed** With a pack lost, a relay answered that its batches had no cosignature. With a later batch's pack damaged, a statement was refused for having none.

**Cause** Packs are found by listing, which shows no loss. The search for a voucher kept only the first batch's doubt.

**Fix** A reader also takes the first two coverages after the batch. If one has a cosignature that is not found, too few is no verdict. The search keeps every doubt.

**Test** `crates/feed/tests/feed/old_cosignatures.rs`, `a_pack_that_is_lost_whole_is_not_taken_for_none`, and `crates/history/tests/past/vouching.rs`.

**Cost** Up to three more requests for a past batch's cosignatures, beside the others.
