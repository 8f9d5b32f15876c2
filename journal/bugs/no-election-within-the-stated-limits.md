# No leader was elected near the stated limits

**Found by** a model that tested with a record of clients' requests.

**How it showed** With syncs of 2.8 s and round trips of 300 ms, no election was ever won.

**Cause** A vote had 3 s for the voter's sync and the round trip together, and each new term needs a new sync.

**Fix** A voter that still answers pings gets three times as long.

**Test** `crates/raft/tests/cluster/failover.rs`: `a_leader_is_elected_at_the_longest_round_trips_and_syncs_together`.

**Failed attempts** Adding only the round trips took three elections, since a sync may be under way. Three times as long for everybody kept votes alive across partitions, which an existing test rules out.
