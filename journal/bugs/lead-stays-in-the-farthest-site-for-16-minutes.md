# Once the distances have grown, the lead stays in the farthest site for 16 minutes

**Status:** fixed

**Found by** a model that tested the system's edges. A run at full size had shown it, with no cause.

**How it showed** With sites 12, 20 and 30 ms apart, and the leader in the farthest, the lead moved after 990 s.

**Cause** A link's distance was the least of its last 4,096 pings. That is 80 s of a follower's pings, but a leader pings a twelfth as often.

**Fix** It is the least of the last 40 to 80 s.

**Test** `crates/raft/tests/cluster/failover.rs`: `the_lead_moves_nearer_to_the_submitter_soon_after_the_distances_have_grown`.
