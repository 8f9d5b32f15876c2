//! Ledger nodes asking each other how old a fence is. [`FenceAges`](crate::node::FenceAges) says why.

use std::time::Duration;

use futures::future::join_all;
use rootbook_raft::Term;
use rootbook_rpc::{Peer, Response, Role, Route, reply};
use tokio::time::timeout;

use crate::node::{FenceAge, Node};

/// An HTTP header on an answer, for [`FenceAge::is_first_hand`].
const FIRST_HAND_HEADER: &str = "rootbook-first-hand";
/// Beyond the time to dial it, a ticket waits no longer than this for a silent peer.
const MOST_PATIENCE: Duration = Duration::from_millis(500);

/// Has the leader of `term` date the fence at `index` as early as any node that answers can.
pub async fn consult_peers(node: &Node, index: u64, term: Term) {
    if node.fence_ages.was_raised_in(index, term) {
        return;
    }
    let ask = async |peer: Peer| {
        let call =
            peer.post_json(Route::FenceAge.path(), &index).repeatable().timeout(patience(node));
        let Ok(reply) = call.send().await else { return };
        let is_first_hand = reply.headers().contains_key(FIRST_HAND_HEADER);
        if let Ok(least) = reply.json().await {
            node.fence_ages.learn(index, FenceAge { least, is_first_hand });
        }
    };
    join_all(node.transport.peers(Role::Ledger).into_iter().map(ask)).await;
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
