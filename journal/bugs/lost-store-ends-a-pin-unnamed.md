# After a lost store, `anchor found --lost` ends a pin without naming it

**Status:** open

**Found by** a model that tested the fixes to the anchor and the store.

**How it shows** No disk can rebuild a pinned batch. The command prints the gap but not the pin, though `data/promised` knows it.

**Cause** By reading, the refill founds a new policy, and `next_owed_to` in `crates/archive/src/history/promises.rs` silently skips a hold that this refuses.

**Test** `testing/known/services/lost-store-ends-a-pin-unnamed.py`, expected to fail.
