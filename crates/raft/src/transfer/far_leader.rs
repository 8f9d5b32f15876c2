//! Finds that roots would come sooner if a follower led, because of where it is.
//!
//! Every distance is measured, so nobody has to say where a machine is.

use std::time::Duration;

use futures::future::join_all;
use rootbook_io::reached;
use tokio::time::sleep;

use super::slow_leader::is_much_slower;
use super::until_a_root_is_out;
use crate::MemberState;
use crate::health::SubmitterRoundTrips;
use crate::members::id_of;
use crate::node::Node;
use crate::rpc::ask;
use crate::rpc::messages::{HowFar, Readiness, Role};

/// The close and its results, and then the seal.
const ROUNDS_TO_A_MAJORITY: u32 = 2;
/// With one from the submitter, and one to the anchor.
const ROUNDS: u32 = ROUNDS_TO_A_MAJORITY + 2;
/// A move must save both this and a [`LEAST_SHARE`]th of the way.
const LEAST_GAIN: Duration = Duration::from_millis(5);
const LEAST_SHARE: u32 = 10;
/// Nodes that are nearer to each other are in one place. A leader's links are the busiest, so under load any
/// such neighbour would seem better placed.
const LEAST_APART: Duration = Duration::from_millis(3);
const LOOK_EVERY: Duration = Duration::from_millis(530);
/// Some follower must be nearer at this many looks in a row.
const LOOKS: u32 = 10;

/// What a root would spend on its way to a majority and to the anchor, if this node led.
fn onward(node: &Node) -> Option<Duration> {
    let anchor = (*node.distances.anchor.lock())?;
    Some(ROUNDS_TO_A_MAJORITY * node.links.majority_round_trip()? + anchor)
}

/// The answer to [`HowFar`].
pub async fn offer(node: &Node) -> Option<Duration> {
    let is_fit = node.readiness() == Readiness::Ready
        && node.accepts_lead()
        && !node.distances.is_resting(node.name())
        && node.settings.reluctance().is_zero()
        && node.disk_waits.longest_of_late() < node.settings.slow_disk() / 2
        && node.log.room().await > node.settings.window_bytes;
    onward(node).filter(|_| is_fit)
}

#[derive(Clone, Copy)]
struct Way {
    /// `None` if the submitter has not measured it.
    from_submitter: Option<Duration>,
    onward: Duration,
}

/// What each root would gain at the least, if that is worth a move. The two nodes are `apart`.
fn gain(own: Way, other: Way, apart: Duration) -> Option<Duration> {
    // At worst the submitter is beside this node.
    let worst = (Duration::ZERO, apart);
    let (to_own, to_other) = own.from_submitter.zip(other.from_submitter).unwrap_or(worst);
    let whole = to_own.saturating_add(own.onward);
    let gain = whole.checked_sub(to_other.saturating_add(other.onward))?;
    // No round trip can shorten by more than the nodes are apart, so any more is a busy machine's noise.
    let gain = gain.min(ROUNDS * apart);
    (apart >= LEAST_APART && gain >= LEAST_GAIN.max(whole / LEAST_SHARE)).then_some(gain)
}

/// The follower that would gain the most, with that gain.
async fn nearest(node: &Node, submitter: &SubmitterRoundTrips) -> Option<(Duration, u64)> {
    let way = |name: &str, onward| Way { from_submitter: submitter.get(name).copied(), onward };
    let own = way(node.name(), onward(node)?);
    let own_cost = node.costs.measured(&node.links);
    let heard = node.links.heard();
    let members = node.members();
    let voters = members
        .iter()
        .filter(|&(name, state)| state == MemberState::Voter && !node.distances.is_resting(name));
    let gains = voters.map(async |(name, _)| {
        let id = id_of(name);
        // One that is much slower would hand the lead straight back.
        heard.get(&id).filter(|report| {
            report.status.role == Role::Follower && !is_much_slower(report.cost, own_cost)
        })?;
        let onward =
            ask(&node.transport.peer(name), HowFar, node.links.patience()).await.ok()??;
        Some((gain(own, way(name, onward), node.links.distance_to(id)?)?, id))
    });
    join_all(gains).await.into_iter().flatten().max()
}

/// Ends, with the node to hand over to, just after a root.
pub async fn until_another_is_nearer(node: &Node) -> u64 {
    let leads = || node.status.borrow().leading;
    let mut looks = 0;
    loop {
        sleep(LOOK_EVERY).await;
        let nearest = match node.distances.submitter().filter(|_| leads()) {
            Some(submitter) => nearest(node, &submitter).await,
            None => None,
        };
        looks = if nearest.is_some() { looks + 1 } else { 0 };
        let Some((gain, id)) = nearest.filter(|_| looks >= LOOKS) else { continue };
        until_a_root_is_out(node).await;
        if leads() && node.links.heard().get(&id).is_some_and(|report| report.status.may_lead) {
            let members = node.members();
            let to = members.named(id);
            tracing::info!(?gain, to, "roots would come sooner from another node: handing over");
            reached!("lead: it moves to a nearer node");
            return id;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gain_ms(own: (Option<u64>, u64), other: (Option<u64>, u64), apart: u64) -> Option<u128> {
        let ms = Duration::from_millis;
        let way = |(from, onward): (Option<u64>, u64)| Way {
            from_submitter: from.map(ms),
            onward: ms(onward),
        };
        gain(way(own), way(other), ms(apart)).map(|gain| gain.as_millis())
    }

    #[test]
    fn the_whole_way_counts_and_a_small_gain_does_not() {
        assert_eq!(gain_ms((Some(12), 36), (Some(0), 36), 12), Some(12));
        assert_eq!(gain_ms((Some(0), 80), (Some(20), 36), 20), Some(24));
        assert_eq!(gain_ms((Some(0), 40), (Some(20), 24), 20), None);
        assert_eq!(gain_ms((Some(4), 1), (Some(0), 1), 4), None);
        assert_eq!(gain_ms((Some(100), 100), (Some(100), 85), 4), None);
    }

    #[test]
    fn the_lead_never_moves_to_a_neighbour() {
        assert_eq!(gain_ms((Some(3), 50), (Some(0), 36), 1), None);
        assert_eq!(gain_ms((Some(9), 30), (Some(2), 12), 2), None);
    }

    #[test]
    fn an_unmeasured_submitter_gets_a_move_only_if_that_gains_wherever_it_is() {
        assert_eq!(gain_ms((None, 40), (None, 24), 20), None);
        assert_eq!(gain_ms((Some(50), 40), (None, 24), 20), None);
        assert_eq!(gain_ms((None, 72), (None, 36), 20), Some(16));
    }
}
