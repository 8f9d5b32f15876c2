//! Finds that a leader's link or processor is much slower than a follower's.
//!
//! A busy host delays some batches and spares others, while a slow machine delays them all. So a leader
//! that is slower at its best than a follower usually is gives way soon, and for a small gain. One that is
//! slower only at the median must be so for longer, and by more.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::until_a_root_is_out;
use crate::Work;
use crate::node::Node;
use crate::rpc::messages::{Cost, Report, Role};

/// A node is much slower if it takes this many times as long, and that costs a root [`LEAST_GAIN`].
const MARGIN: u32 = 2;
const LEAST_GAIN: Duration = Duration::from_millis(5);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// It must be so at every look for this long.
const PERSISTENCE: Duration = Duration::from_secs(10);
/// For a leader that is slow at its best. A streamed batch leaves only 2 or 3 ms of work for its close.
const LEAST_STEADY_GAIN: Duration = Duration::from_millis(2);
const STEADY_PERSISTENCE: Duration = Duration::from_secs(1);
/// Less work than this says more of the scheduler than of the machine.
const LEAST_TELLING_WORK: Duration = Duration::from_millis(2);

/// In its link or in its processor. What has not been measured on both sides shows nothing.
pub(super) fn is_much_slower(one: Cost, other: Cost) -> bool {
    let round_trips = one.round_trip.zip(other.round_trip);
    round_trips.is_some_and(|(one, other)| one > other * MARGIN + LEAST_GAIN)
        || one.work.zip(other.work).is_some_and(|(one, other)| {
            one.total > other.total * MARGIN && one.delay > other.delay + LEAST_GAIN
        })
}

fn is_slower_at_best(best: Option<Work>, other: Cost) -> bool {
    best.zip(other.work).is_some_and(|(best, usual)| {
        usual.total >= LEAST_TELLING_WORK
            && best.total > usual.total * MARGIN
            && best.delay > usual.delay + LEAST_STEADY_GAIN
    })
}

fn quicker_follower(node: &Node, own: Cost, is_slower: impl Fn(Cost) -> bool) -> Option<u64> {
    let is_quicker = |(_, Report { status, cost, .. }): &(u64, Report)| {
        (status.may_lead && status.role == Role::Follower && cost.round_trip.is_some())
            && (is_slower(*cost) && !is_much_slower(*cost, own))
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
        let best = node.costs.best_work_of_late();
        let steadily = quicker_follower(node, own, |other| is_slower_at_best(best, other));
        let id = steadily.or_else(|| quicker_follower(node, own, |it| is_much_slower(own, it)))?;
        let persistence = if steadily.is_some() { STEADY_PERSISTENCE } else { PERSISTENCE };
        node.status.borrow().leading.then_some((own, id, persistence))
    };
    let mut since = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        match look() {
            None => since = Instant::now(),
            Some((.., persistence)) if since.elapsed() >= persistence => {
                until_a_root_is_out(node).await;
                let Some((own, id, _)) = look() else { continue };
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
