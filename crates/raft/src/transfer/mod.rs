//! Leadership transfer: a leader that stops, leaves, is slow or is far away hands over to a follower, the *target*.

pub mod far_leader;
pub mod slow_disk;
pub mod slow_leader;

use std::cmp::Reverse;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::MemberState;
use crate::adapter::{Metrics, Raft};
use crate::members::id_of;
use crate::node::Node;
use crate::rpc::ask;
use crate::rpc::messages::{MayLead, VoterStatus};

/// Offers the lead to the willing follower that has the most. False if this node still leads.
pub async fn hand_over(node: &Node, raft: &Raft) -> bool {
    let metrics = raft.metrics().borrow_watched().clone();
    let (Some(progress), members) = (metrics.replication, node.members()) else { return true };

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
    let Some(target) = willing.await.into_iter().flatten().next() else { return false };
    pass_to(node, raft, target).await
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
