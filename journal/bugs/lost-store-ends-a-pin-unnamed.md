# After a lost store, `anchor found --lost` ends a pin without naming it

**Status:** fixed

**Found by** a model that tested the fixes to the anchor and the store.

**How it shows** No disk can rebuild a pinned batch. The command prints the gap but not the pin, though `data/promised` knows it.

**Cause** By reading, the refill founds a new policy, and `next_owed_to` in `crates/archive/src/history/promises.rs` silently skips a hold that this refuses.

**Fix** A refill [gives the store each disk's pins](refill-from-other-machines-drops-pins.md), and names those whose batches it lacks. So do a restore and a ledger node that give a store its pins again.

**A failed attempt** warned from a module whose warnings the command does not show.

**Test** `a_pin_that_ends_with_a_lost_store_is_named` in `crates/rootbook/tests/operations/lost_history.rs`.
