# With a slow MinIO, the lead keeps changing

**Status:** fixed. It was never released.

**Found by** a model that tested [the fix for MinIO's power cuts](minios-power-cut-stops-roots-for-good.md), which caused it.

**How it showed** With each request taking 1 s, the lead changed five times in 40 s, and a batch took 7.3 s.

**Cause** A leader hands over if a peer gets a slot first. A claim on MinIO now takes three round trips, so a follower's read could show the leader's own slot before the claim had ended.

**Fix** A leader whose own write made the slot has not been overtaken. Also, a handle does not ask again to sync a slot that has counted, which cost keys without the right two round trips for every read.

**Test** `the_lead_stays_where_it_is_while_a_slow_anchor_syncs_the_leaders_slots` in `crates/ledger/tests/cluster/hindered.rs`.
