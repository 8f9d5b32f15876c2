# The old machine of a moved node counted in recovery if no server had told it

**Found by** a model that fixed changes of members, as what was left of [an earlier bug](moved-machine-lets-an-old-disk-vote.md).

**How it showed** In tests of the crate, a node voted on an old roster although a peer that it had polled held a later one. Among five, a new machine voted although two of the four others had never answered it.

**Cause** Recovery believed whichever machine its own roster named. Nor did the shortcut make sure that most voters knew the new machine's key, so those who did not could make a majority with the old one.

**Fix** Each round of the poll takes up any later roster of those who answer. The shortcut counts only once most of the other voters have answered the node itself. So a new machine votes only when a majority's rosters shut the old one out. A proof server names its roster's edition when it asks for a seal, and a node with a later one has a leader confirm its log first. So the old machine and a node that is behind cannot call an old root fresh.

**Test** `crates/raft/tests/cluster/recovery.rs`: `a_node_takes_up_a_peers_later_roster_before_it_votes` and `a_new_machine_among_five_votes_only_once_most_voters_answer_it`. `crates/ledger/tests/cluster/mixed_disks.rs`: `a_node_has_its_log_confirmed_for_a_caller_whose_roster_is_older`.

**Cost** One more call to each peer in each round of a recovery, and two more round trips in the shortcut.
