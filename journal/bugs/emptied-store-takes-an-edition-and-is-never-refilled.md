# A store that is emptied under a write of its policy cannot be refilled

**Status:** fixed

**Found by** a model that tested the faults that the project had admitted.

**Trigger** The history is emptied while an edition is on its way. Keepers write editions unasked, but the window is one request.

**How it shows** The store has a policy and no snapshot. `anchor found --lost` exits 1 with "the store lacks kept/snapshots/000000/000/000/manifest", and no later batch can be proved from the store.

**Cause** `refill` (`crates/admin/src/upgrade/refill.rs`) takes any policy for a founded history. The filling then needs the manifest of the run's base.

**Fix** A policy with no first edition, no lasting snapshot and no large block is a leftover (`crates/archive/src/history/leftover.rs`). The store is then filled like an empty one. The new policy follows the leftover, keeps its retention and those pins that can be kept, and also stands in for the lost editions.

**What is left** If a snapshot has been written since, as by a ledger node that ran on for a minute or a refill that was killed, the ledger goes on from that, and the lost one is reported as a hole.

**Test** `crates/rootbook/tests/operations/lost_history.rs`: `an_edition_that_lands_in_an_emptied_store_does_not_keep_it_from_being_filled`.
