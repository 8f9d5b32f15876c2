# One crash just after a start stopped roots

**Found by** CI: `every_batch_applies_once_through_kills_of_the_leader_and_of_the_stream` saved nothing for 60 s after it killed a leader.

**How it showed.** Three ledger nodes start, one of them a little late. Two pass the rollback check and save a batch. If one of those dies
before the third has passed too, the third stays `joining`, and nothing is saved until the dead node returns. With the third node 1.2 s late,
4 of 12 runs on real processes stalled, and 0 of 24 at dcf91ee. The test alone passed 100 of 100 runs under load, so load does not show it.

**Cause.** The fix to `first-disks-await-no-follower` made a first start listen for a second, as a restart does. Each node counts that second
from its own start, asks its peers four times a second, and needed every one of them in its last round.

**Fix.** A node that passes remembers the boot ids of the ledger nodes that answered it, and gives them with its own answers. A node that finds
its present boot id there does not await those nodes again. It is no worse off than if it had passed in that round, since its disk cannot have
changed. A node that has restarted since has another id, and the list is in memory only. The rest of the rule still applies. Afterwards 0 of 36 runs stalled, 20 of them with the third node still `joining`.

**Test.** `crates/ledger/tests/cluster/failover.rs`, `a_node_that_its_peers_heard_goes_on_though_one_of_them_dies_before_it_has_passed`.
The test of `stream` now also waits until all three nodes are `ready`: a node whose log is still being recovered needs both peers, as `docs/guarantees.md` says.
