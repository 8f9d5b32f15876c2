//! How long ago `outcome` fenced an id, by the ledger nodes' stopwatches.
//!
//! A ticket stops a submit that has reached the ledger. One that is still looking for the leader
//! has none, and can only tell that it was ended by comparing its own age with the fence's. So a
//! fence must be dated after the question, or it would let such a submit through, and before the
//! answer, or it would end a later one. Each node that executed it read it between the two. One that
//! was away read it later, and so takes the earliest date that any peer has.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rootbook_raft::LogId;
use rootbook_rpc::{Peer, Role};
use tokio::time::{Instant, timeout};

use crate::fences::MAX_FENCES;
use crate::node::Node;

/// Gives another ledger node [`tell`].
pub const FENCE_AGE_PATH: &str = "/v1/fence-age";
/// Beyond the time to dial it, a ticket waits no longer than this for a silent peer.
const MOST_PATIENCE: Duration = Duration::from_millis(500);

/// By the index of a committed entry.
#[derive(Default)]
pub struct FenceAges(Mutex<BTreeMap<u64, Sighting>>);

/// An entry, and so every one before it, existed at `time`.
struct Sighting {
    term: u64,
    time: Instant,
    /// How old a peer knew it to be by then.
    age_then: Duration,
}

impl Sighting {
    fn age(&self) -> Duration {
        self.time.elapsed().saturating_add(self.age_then)
    }
}

impl FenceAges {
    /// `position` is a fence that has taken effect, or the end of a checkpoint that may hold some.
    pub fn note(&self, position: LogId, time: Instant) {
        let mut sightings = self.0.lock();
        let sighting = Sighting { term: position.term, time, age_then: Duration::ZERO };
        sightings.entry(position.index).or_insert(sighting);
        if sightings.len() > 2 * MAX_FENCES {
            sightings.pop_first();
        }
    }

    /// May be too low, which only rejects a batch that could have been saved, but never too high.
    pub fn age(&self, index: u64) -> Duration {
        self.0.lock().range(index..).next().map_or(Duration::ZERO, |(_, sighting)| sighting.age())
    }

    fn learn(&self, index: u64, age: Duration) {
        if age > self.age(index) {
            self.0.lock().insert(index, Sighting { term: 0, time: Instant::now(), age_then: age });
        }
    }
}

/// Has the leader of `term` date the fence at `index` as early as any node that answers can.
pub async fn consult_peers(node: &Node, index: u64, term: u64) {
    if node.fence_ages.0.lock().get(&index).is_some_and(|sighting| sighting.term == term) {
        return;
    }
    let ask = async |peer: Peer| {
        let call = peer.post_json(FENCE_AGE_PATH, &index).repeatable().timeout(patience(node));
        if let Ok(age) = call.json().await {
            node.fence_ages.learn(index, age);
        }
    };
    join_all(node.transport.peers(Role::Ledger).into_iter().map(ask)).await;
}

/// The age of the fence at `index`, which this node may be just about to see committed.
pub async fn tell(node: &Node, index: u64) -> Duration {
    let applied = node.view_when(|view| view.applied.index >= index);
    let _may_be_far_behind = timeout(patience(node) / 2, applied).await;
    node.fence_ages.age(index)
}

fn patience(node: &Node) -> Duration {
    Duration::from_millis(node.settings.consensus.election_max_ms).min(MOST_PATIENCE)
        + 3 * node.log.round_trip()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_fence_whose_time_is_lost_never_looks_older_than_it_is() {
        let ages = FenceAges::default();
        let note = |index| ages.note(LogId { term: 1, index }, Instant::now());
        note(10);
        tokio::time::advance(SECOND).await;
        assert_eq!((ages.age(10), ages.age(11)), (SECOND, Duration::ZERO));

        (100..100 + 2 * MAX_FENCES as u64).for_each(note);
        assert_eq!(ages.age(10), Duration::ZERO);
        ages.learn(10, SECOND);
        ages.learn(10, Duration::ZERO);
        assert_eq!((ages.age(10), ages.age(100)), (SECOND, Duration::ZERO));
    }
}
