# The status page said that nothing was saved while batches were

**Found by** a model that tested the pages in Chromium.

**How it showed:** After id 1132 was rejected by mistake, it said "Nothing is saved since" while ids 133 to 137 were saved.

**Cause:** `first_rejected_after` compared only ids.

**Fix:** A save marks the standing fences as passed. Only the status reads the mark, so logs replay as before.

**Test:** `crates/ledger/src/rules/fences.rs`, `a_rejection_is_shown_only_until_a_batch_is_saved_even_with_a_lower_id`.

**Cost:** Each save visits the standing fences, at most 1,024.
