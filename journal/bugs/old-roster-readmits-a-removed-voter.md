# A leader with an old roster gives a removed node its vote back

**Found by** a model that followed up other testers' leads (`leads`).

**How it showed.** Only the leader had the roster of a removal when it stopped. The next admitted the removed machine again, and the ledger later had no leader.

**Cause.** A leader dropped the log's `Removed` mark once its own roster lacked the name.

**Fix.** The mark stays for good. No ledger node's name is ever given again, so nothing needs it gone.

**Test.** `crates/raft/tests/cluster/members.rs`, `a_leader_whose_roster_is_old_does_not_admit_a_removed_node_again`.

**Cost.** The leader keeps an idle link for each node that was ever removed.
