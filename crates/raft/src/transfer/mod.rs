//! Leadership transfer: a leader that stops, leaves, is slow, hindered or far away hands over to a follower, the *target*.

pub mod far_leader;
pub mod slow_disk;
pub mod slow_leader;

use std::cmp::Reverse;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use crate::MemberState;
use crate::adapter::{Metrics, Raft};
use crate::members::id_of;
use crate::node::Node;
use crate::rpc::ask;
use crate::rpc::messages::{MayLead, VoterStatus};

/// How long a [hindered](crate::Consensus::set_hindered) node leaves an election to the others, and at
/// the least keeps a lead that it has.
pub const HINDERED_WAIT: Duration = Duration::from_millis(700);
/// If no root comes within this, any moment is as good as another.
const WAIT_FOR_A_ROOT: Duration = Duration::from_secs(2);

/// A hand-over then has the most time before the next close.
async fn until_a_root_is_out(node: &Node) {
    let _may_be_idle = timeout(WAIT_FOR_A_ROOT, node.distances.root_published.notified()).await;
}

/// Offers the lead to the willing follower that has the most. False if this node still leads.
pub async fn hand_over(node: &Node, raft: &Raft) -> bool {
    if raft.metrics().borrow_watched().replication.is_none() {
        return true;
    }
    let Some(target) = willing_follower(node, raft).await else { return false };
    pass_to(node, raft, target).await
}

/// Ends, with the target, once this node has led for a while though it is hindered, and another is
/// willing. So the lead stays where it is while all are hindered.
pub async fn until_another_is_unhindered(node: &Node, raft: &Raft) -> u64 {
    let leads_hindered = || node.status.borrow().leading && node.controls.borrow().is_hindered;
    loop {
        let has_lasted = leads_hindered();
        sleep(HINDERED_WAIT).await;
        if has_lasted
            && leads_hindered()
            && let Some(target) = willing_follower(node, raft).await
            && leads_hindered()
        {
            tracing::warn!(
                to = node.members().named(target),
                "the leader is hindered: handing over"
            );
            return target;
        }
    }
}

async fn willing_follower(node: &Node, raft: &Raft) -> Option<u64> {
    let progress = raft.metrics().borrow_watched().replication.clone()?;
    let members = node.members();
    let targets = members.iter().filter(|&(name, state)| state.votes() && name != node.name());
    let mut targets = Vec::from_iter(
        targets.map(|(name, state)| (state == MemberState::Leaving, id_of(name), name)),
    );
    // Ties go to the next name after this node's, so that a lead which is passed on reaches everybody.
    targets.sort_by_key(|&(is_leaving, id, name)| {
        (is_leaving, Reverse(progress.get(&id).copied()), name < node.name())
    });
    let willing = join_all(targets.iter().map(async |&(_, id, name)| {
        let peer = node.transport.peer(name);
        ask(&peer, MayLead, node.links.patience() / 2).await.unwrap_or(false).then_some(id)
    }));
    willing.await.into_iter().flatten().next()
}

/// Leaves the lead to a majority of other voters, that are quicker than this node.
pub async fn give_way(node: &Node, raft: &Raft, target: u64) {
    // Raft itself will say so only once the slow disk holds the target's term.
    node.publish(|status| (status.leading, status.leader) = (false, None));
    let two_syncs = 2 * slow_disk::patience(node);
    if !pass_to(node, raft, target).await {
        // The target may be slow too. While it is elected, this node must neither encourage a rival nor,
        // if only its archive or tree is stuck, win the lead back.
        node.set_voter_status(VoterStatus::default());
        let _may_have_died = raft.shutdown().await;
        sleep(two_syncs).await;
    }
}

/// This node stays until the target has won, because the target may need its vote.
async fn pass_to(node: &Node, raft: &Raft, target: u64) -> bool {
    let succeeded = |now: &Metrics| now.current_leader.is_some_and(|leader| leader != now.id);
    raft.trigger().transfer_leader(target).await.is_ok()
        && raft.wait(Some(node.links.patience())).metrics(succeeded, "hand-over").await.is_ok()
}
