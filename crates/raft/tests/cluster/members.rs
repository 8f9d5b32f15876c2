//! Changes of members, with old disks and under the mixed faults.

use rootbook_raft::MemberState;
use tokio::time::{Duration, timeout};

use crate::harness::{Cluster, name, pause};

impl Cluster {
    pub fn state_of(&self, seen_by: usize, node: usize) -> Option<MemberState> {
        self.process(seen_by).log.members().borrow().state_of(&name(node))
    }

    pub async fn add_voter(&mut self) -> usize {
        let node = self.list_new_node();
        self.start(node).await;
        let votes = || {
            self.current_leader()
                .is_some_and(|at| self.state_of(at, node) == Some(MemberState::Voter))
        };
        self.until("a new voter", votes).await;
        self.commit(1).await;
        node
    }

    /// One try of what `ledger remove` does. Says whether the node is off the roster.
    pub async fn try_to_remove(&mut self, node: usize) -> bool {
        let Some(leader) = self.current_leader() else { return false };
        let asked =
            timeout(Duration::from_secs(1), self.process(leader).log.remove(&name(node))).await;
        let is_out = matches!(asked, Ok(Ok(true)));
        if is_out {
            self.unlist(node);
        }
        is_out
    }

    pub async fn remove(&mut self, node: usize) {
        for _ in 0..200 {
            if self.try_to_remove(node).await {
                return;
            }
            pause(50).await;
        }
        panic!("node {node} is still a member");
    }
}

#[tokio::test(start_paused = true)]
async fn three_become_five_and_then_three_others_with_no_election_but_hand_overs() {
    let mut cluster = Cluster::new(3, 1).await;
    cluster.commit(5).await;
    let first = cluster.leader().await;
    let term = cluster.status(first).term;
    cluster.add_voter().await;
    cluster.checkpoint_and_purge(first).await;
    cluster.add_voter().await;
    assert_eq!(cluster.status(first).term, term);

    let second = (first + 1) % 3;
    cluster.kill(second);
    cluster.remove(second).await;
    cluster.remove(first).await;
    let leader = cluster.leader().await;
    assert_eq!(cluster.status(leader).term, term + 1);
    cluster.commit(5).await;
    assert_eq!(
        [first, second].map(|it| cluster.state_of(leader, it)),
        [Some(MemberState::Removed); 2]
    );
    // Three are left, so two are a majority.
    cluster.kill(leader);
    cluster.assert_nothing_lost().await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_roster_is_old_does_not_admit_a_removed_node_again() {
    let mut cluster = Cluster::new(3, 1).await;
    cluster.add_voter().await;
    let leader = cluster.leader().await;
    let gone = (leader + 1) % 3;
    cluster.kill(gone);
    cluster.remove(gone).await;
    pause(1000).await;

    cluster.nodes[gone].is_listed = true;
    cluster.spread_roster();
    cluster.start(gone).await;
    pause(5000).await;
    assert_eq!(cluster.state_of(leader, gone), Some(MemberState::Removed));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_listed_and_never_runs_holds_up_no_recovery() {
    let mut cluster = Cluster::new(3, 1).await;
    let unborn = cluster.list_new_node();
    cluster.commit(5).await;
    pause(1000).await;
    for node in 0..3 {
        cluster.cut_power(node);
    }
    for node in 0..3 {
        cluster.start(node).await;
    }
    cluster.commit(1).await;
    cluster.remove(unborn).await;
    cluster.assert_nothing_lost().await;
}

/// Its disk names two peers that are gone, and neither of the two that there are.
#[tokio::test(start_paused = true)]
async fn a_disk_from_before_every_other_member_rejoins() {
    let mut cluster = Cluster::new(3, 1).await;
    cluster.commit(5).await;
    let old = cluster.nodes[0].disk.image();
    for leaving in [1, 2] {
        cluster.add_voter().await;
        cluster.remove(leaving).await;
    }
    cluster.commit(5).await;
    cluster.roll_back(0, old);
    cluster.start(0).await;
    cluster.assert_nothing_lost().await;
}

/// The founders that its disk names are a majority by that disk, and lack the last commits.
#[tokio::test(start_paused = true)]
async fn an_old_disk_waits_for_members_that_it_never_heard_of() {
    let mut cluster = Cluster::new(3, 1).await;
    cluster.commit(1).await;
    let old = cluster.nodes[0].disk.image();
    let newcomers = [cluster.add_voter().await, cluster.add_voter().await];
    [1, 2].into_iter().for_each(|node| cluster.isolate(node));
    cluster.commit(5).await;

    cluster.roll_back(0, old);
    newcomers.into_iter().for_each(|node| cluster.kill(node));
    cluster.switch.heal();
    cluster.start(0).await;
    pause(10_000).await;
    assert!(!cluster.is_voting(0) && cluster.current_leader().is_none());
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_keeps_its_vote_while_the_others_need_it() {
    let mut cluster = Cluster::new(3, 1).await;
    let leader = cluster.leader().await;
    let [down, leaving] = cluster.after(leader);
    cluster.kill(down);
    for _ in 0..20 {
        assert!(!cluster.try_to_remove(leaving).await);
        cluster.commit(1).await;
        pause(200).await;
    }
    cluster.start(down).await;
    cluster.remove(leaving).await;
    cluster.remove(down).await;
    assert!(cluster.process(leader).log.remove(&name(leader)).await.is_err());
    cluster.add_voter().await;
    cluster.assert_nothing_lost().await;
}

/// A recovery copies the newest log, in which the entry that admits it may never be committed.
#[tokio::test(start_paused = true)]
async fn a_newcomer_whose_seat_was_lost_with_its_leader_is_admitted_again() {
    let mut cluster = Cluster::new(5, 1).await;
    cluster.commit(1).await;
    let old = cluster.leader().await;
    let others: [usize; 4] = cluster.after(old);
    let new = cluster.list_new_node();
    cluster.start(new).await;
    others.into_iter().for_each(|node| cluster.switch.cut(old, node));
    cluster.until("its recovery to end", || cluster.is_voting(new)).await;
    assert_eq!(cluster.state_of(new, new), Some(MemberState::Learner));
    cluster.kill(old);
    assert!(others.iter().all(|&node| cluster.state_of(node, new).is_none()));
    cluster
        .until("its vote", || cluster.state_of(others[0], new) == Some(MemberState::Voter))
        .await;
}
