# A close from before most nodes restarted was sealed if it was logged late

**Found by** a model that read the code of the commit path.

**How it showed** In a test of the crate, a request took its ticket, most nodes restarted on snapshots, and the leader, which had stayed up, then read the request and sealed it. Those nodes may have given its batch number to other rows. A follower that got such a close late, and then led, had the same gap.

**Cause** A node doubted only what was in its log when it heard of a restart.

**Fix** A node that passes the rollback check by witnesses notes the term of each peer that was vouched for at its first answer. Nodes that it vouches for inherit that term, and all name it ahead of their results. Every command of that term is cancelled, and its leader steps down. A request quotes its term, so none outlives it. This replaces the boot ids in the stream of results.

**Test** `crates/ledger/tests/cluster/mixed_disks.rs`: `a_request_from_before_most_nodes_restarted_is_not_sealed_however_late_it_is_read`, with three nodes and five. The follower's case is tested on the machine alone, in `rules/machine/tests.rs`.

**Cost** If the leader outlasts a restart of most nodes, the next batch waits for an election and is sent again. Nodes that restart one at a time cost none.
