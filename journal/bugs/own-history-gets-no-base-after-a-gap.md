# An auditor's own history got no base after a gap

**Found by** a model that ran the process tests with each node's start delayed at random.

**How it showed.** `an_outage_longer_than_the_feed_keeps…` and `lost_deltas_are_fetched_again…` failed now and then. The auditor logged "cannot write a pinned batch" for ever, and could rebuild no batch after the gap until the next daily pin.

**Cause.** The recorder orders a pin where a run of deltas begins, and the keeper took the live segments for it only at its next look, up to 250 ms later. By then a slice could be folded past that batch. The ledger's pieces move on too, and no earlier pin leads across the gap. The order still counted as a base, so no other was given. A restart before the pin was written had the same effect.

**Fix.** The segments are held from the moment that the batch is chosen. A pin that no base leads to does not count, so the newest batch is then pinned.

**Test.** `crates/rootbook/tests/commands/past/own_history.rs`: `a_base_that_can_no_longer_be_written_is_replaced_by_the_newest_batch`. Holding the segments has no test that always fails without it.

**Cost.** After a restart in that window, the batches between the lost base and the new one cannot be rebuilt from the auditor's folder. `pins --offline` shows that.
