# Two low disks of five passed the lead between them

**Found by** a model that tested the commit path.

**How it showed** The lead went from `ledger-1` to `ledger-2` and back, and then every batch got 507.

**Cause** A hand-over broke ties by the lowest name.

**Fix** Ties go to the next name after the leader's, so the lead goes round.

**Test** `crates/ledger/tests/cluster/disks.rs`: `the_lead_gets_past_two_nodes_of_five_that_are_short_of_room`.
