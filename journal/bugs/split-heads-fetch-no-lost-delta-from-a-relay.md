# Split ledger nodes that had all lost a delta never fetched it from a relay

**Found by** a model that tested other fixes, as a lead that it had no time to try.

**How it showed.** One delta was removed from all three heads, and the relay had it. After a restart the ledger never became ready.

**Cause.** The backfill, which alone reads relays, waited for the archive's floor. A head learns that from its workers once they are level, which took the lost delta.

**Fix.** The backfill begins as soon as the archive has a head.

**Test.** `crates/rootbook/tests/operations/lost_files.rs`, `heads_that_have_all_lost_a_delta_that_their_workers_need_get_it_from_a_relay`.

**Cost.** Until it has a floor, a node may copy deltas that it then prunes as too old.
