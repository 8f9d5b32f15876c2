# Relays and proof servers could not use a store that was put back

**Found by** a model that reviewed the move to the store, before its release.

**How it showed** A relay emptied no outbox, and every reader of the policy failed, until the store's editions had regained their number. That takes as long as the store went back.

**Cause** Each process remembers its newest edition and refused an older one. Only a ledger node's uploader forgot it.

**Fix** The call that finds the edition lost fails, and forgets it. The uploader counts the loss whichever task found it.

**Test** `crates/feed/tests/feed/old_cosignatures.rs`, `a_relay_goes_on_with_a_store_that_is_put_back_to_an_earlier_policy`.
