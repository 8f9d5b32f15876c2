//! Ledger nodes asking each other how old a fence is. [`FenceAges`](crate::node::FenceAges) says why.

use std::time::Duration;

use futures::future::join_all;
use rootbook_raft::Term;
use rootbook_rpc::{Peer, Role, Route};
use tokio::time::timeout;

use crate::node::Node;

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
        if let Ok(age) = call.json().await {
            node.fence_ages.learn(index, age);
        }
    };
    join_all(node.transport.peers(Role::Ledger).into_iter().map(ask)).await;
}

/// The age of the fence at `index`, which this node may be just about to see committed.
pub async fn tell(node: &Node, index: u64) -> Duration {
    let applied = node.views.when(|view| view.applied.index >= index);
    let _may_be_far_behind = timeout(patience(node) / 2, applied).await;
    node.fence_ages.age(index)
}

fn patience(node: &Node) -> Duration {
    Duration::from_millis(node.settings.consensus.election_max_ms).min(MOST_PATIENCE)
        + 3 * node.log.round_trip()
}
