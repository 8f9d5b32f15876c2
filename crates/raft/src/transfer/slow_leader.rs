//! Finds that a leader's link or processor is much slower than a follower's.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::until_a_root_is_out;
use crate::node::Node;
use crate::rpc::messages::{Cost, Report, Role};

/// A node is much slower if it takes this many times as long, and that costs a root [`LEAST_GAIN`].
const MARGIN: u32 = 2;
const LEAST_GAIN: Duration = Duration::from_millis(5);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// It must be so at every look for this long.
const PERSISTENCE: Duration = Duration::from_secs(10);

/// In its link or in its processor. What has not been measured on both sides shows nothing.
pub(super) fn is_much_slower(one: Cost, other: Cost) -> bool {
    let round_trips = one.round_trip.zip(other.round_trip);
    round_trips.is_some_and(|(one, other)| one > other * MARGIN + LEAST_GAIN)
        || one.work.zip(other.work).is_some_and(|(one, other)| {
            one.total > other.total * MARGIN && one.delay > other.delay + LEAST_GAIN
        })
}

fn quicker_follower(node: &Node, own: Cost) -> Option<u64> {
    let is_quicker = |(_, Report { status, cost, .. }): &(u64, Report)| {
        (status.may_lead && status.role == Role::Follower && cost.round_trip.is_some())
            && (is_much_slower(own, *cost) && !is_much_slower(*cost, own))
    };
    let quicker = node.links.heard().into_iter().filter(is_quicker);
    let sum = |cost: Cost| {
        cost.round_trip.into_iter().chain(cost.work.map(|work| work.delay)).sum::<Duration>()
    };
    quicker.min_by_key(|(_, report)| sum(report.cost)).map(|(id, _)| id)
}

/// Ends just after a root, with the node to hand over to, once this one has led much slower than that
/// for a while.
pub async fn until_much_slower(node: &Node) -> u64 {
    let look = || {
        let own = node.costs.measured(&node.links);
        let id = quicker_follower(node, own).filter(|_| node.status.borrow().leading)?;
        Some((own, id))
    };
    let mut since = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        match look() {
            None => since = Instant::now(),
            Some(_) if since.elapsed() >= PERSISTENCE => {
                until_a_root_is_out(node).await;
                let Some((own, id)) = look() else { continue };
                let (round_trip, work) =
                    (own.round_trip.unwrap_or_default(), own.work.unwrap_or_default());
                let members = node.members();
                let to = members.named(id);
                tracing::warn!(?round_trip, ?work, to, "the leader is much slower: handing over");
                node.costs.remember(round_trip, work);
                return id;
            }
            Some(_) => {}
        }
    }
}
