# A daily pin that found no room was lost

**Found by** a model that tested the followers' known issues.

**How it showed** Once there was room, the deltas that led to it had expired.

**Cause** The archive pruned by age whatever pins had yet to be written.

**Fix** Ledger nodes hold the deltas from the nearest base to any listed pin that has no whole copy. The hold is on disk, so it outlasts a restart.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `a_pin_that_waits_for_room_keeps_its_deltas_past_their_retention`.

**Cost** Each ledger node asks for the catalogs once more every five seconds. The limits on the archive's size still apply, and relays hold nothing.
