//! Ledger nodes asking each other how old a fence is. [`FenceAges`](crate::node::FenceAges) says why.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use rootbook_raft::Term;
use rootbook_rpc::{Peer, Response, Role, Route, reply};
use tokio::time::timeout;

use crate::node::{FenceAge, Node};
use crate::rules::command::Ticket;
use crate::rules::result::CommandResult;

/// An HTTP header on an answer, for [`FenceAge::is_first_hand`].
const FIRST_HAND_HEADER: &str = "rootbook-first-hand";
/// Beyond the time to dial it, a ticket waits no longer than this for a silent peer.
const MOST_PATIENCE: Duration = Duration::from_millis(500);

/// Has the leader of `term` date the fence at `index` as early as any node that answers can.
pub async fn consult_peers(node: &Node, index: u64, term: Term) {
    if node.fence_ages.was_raised_in(index, term) {
        return;
    }
    let peers = node.transport.peers(Role::Ledger);
    join_all(peers.iter().map(|peer| ask(node, peer, index))).await;
}

/// Has a follower ask the leader about each new fence, so that its date outlasts that leader.
pub async fn copy_dates(node: &Node) -> Infallible {
    let mut seen = Ticket(0);
    loop {
        let newest = node.views.when(|view| view.state.ticket > seen).await.state.ticket;
        let leader = node.log.status().borrow().leader.clone();
        if let Some(leader) = leader.filter(|leader| leader != node.transport.name()) {
            let (leader, applied) = (node.transport.peer(&leader), node.views.newest_applied());
            let fences =
                applied.iter().filter(|it| matches!(it.result, CommandResult::Fence { .. }));
            let new = fences.map(|it| it.position.index).filter(|index| *index > seen.0);
            for index in Vec::from_iter(new) {
                ask(node, &leader, index).await;
            }
        }
        seen = newest;
    }
}

async fn ask(node: &Node, peer: &Peer, index: u64) {
    let call = peer.post_json(Route::FenceAge.path(), &index).repeatable().timeout(patience(node));
    let Ok(reply) = call.send().await else { return };
    let is_first_hand = reply.headers().contains_key(FIRST_HAND_HEADER);
    if let Ok(least) = reply.json().await {
        node.fence_ages.learn(index, FenceAge { least, is_first_hand });
    }
}

/// The age of the fence at `index`, which this node may be just about to see committed.
pub async fn tell(node: &Node, index: u64) -> Response {
    let applied = node.views.when(|view| view.applied.index >= index);
    let _may_be_far_behind = timeout(patience(node) / 2, applied).await;
    let age = node.fence_ages.age(index);
    let mut response = reply::json(&age.least);
    if age.is_first_hand {
        response.headers_mut().insert(FIRST_HAND_HEADER, 1.into());
    }
    response
}

fn patience(node: &Node) -> Duration {
    Duration::from_millis(node.settings.consensus.election_max_ms).min(MOST_PATIENCE)
        + 3 * node.log.round_trip()
}
