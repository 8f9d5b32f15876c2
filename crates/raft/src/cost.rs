//! Moves the lead away from a node whose link or processor is much slower than another's.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Work;
use crate::node::Node;
use crate::recent::RecentMax;
use crate::rpc::messages::{Cost, Report, Role};

const BATCHES_KEPT: usize = 16;
/// A node is much slower if it takes this many times as long, and that costs a root [`LEAST_GAIN`].
const MARGIN: u32 = 2;
const LEAST_GAIN: Duration = Duration::from_millis(5);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// It must be so at every look for this long.
const PERSISTENCE: Duration = Duration::from_secs(10);
/// Leading may itself be what made a node slow. So it goes on reporting what it cost then, and the
/// lead comes back only from a node that is much slower again.
const MEMORY: Duration = Duration::from_secs(600);

pub struct Costs {
    work: Mutex<VecDeque<Work>>,
    /// The round trip and the total work when this node gave way.
    remembered: Mutex<[RecentMax; 2]>,
}

impl Costs {
    pub fn new() -> Self {
        Self { work: Mutex::default(), remembered: [MEMORY; 2].map(RecentMax::new).into() }
    }

    pub fn note_work(&self, newest: Work) {
        let mut work = self.work.lock();
        work.push_front(newest);
        work.truncate(BATCHES_KEPT);
    }

    fn median_work(&self) -> Option<Work> {
        let work = self.work.lock();
        let median = |part: fn(&Work) -> Duration| {
            let mut times = Vec::from_iter(work.iter().map(part));
            *times.select_nth_unstable(BATCHES_KEPT / 2).1
        };
        (work.len() == BATCHES_KEPT)
            .then(|| Work { total: median(|it| it.total), delay: median(|it| it.delay) })
    }
}

fn measured(node: &Node) -> Cost {
    Cost { round_trip: node.links.majority_round_trip(), work: node.costs.median_work() }
}

/// What this node tells the others.
pub fn reported(node: &Node) -> Cost {
    let (now, [round_trip, work]) = (measured(node), &*node.costs.remembered.lock());
    Cost {
        round_trip: now.round_trip.map(|now| now.max(round_trip.get())),
        work: now.work.map(|now| Work { total: now.total.max(work.get()), ..now }),
    }
}

/// In link or in processor. What has not been measured on both sides shows nothing.
fn is_much_slower(one: Cost, other: Cost) -> bool {
    let round_trips = one.round_trip.zip(other.round_trip);
    round_trips.is_some_and(|(one, other)| one > other * MARGIN + LEAST_GAIN)
        || one.work.zip(other.work).is_some_and(|(one, other)| {
            one.total > other.total * MARGIN && one.delay > other.delay + LEAST_GAIN
        })
}

fn quicker_follower(node: &Node, own: Cost) -> Option<u64> {
    let is_quicker = |(_, Report { standing, cost, .. }): &(u64, Report)| {
        (standing.may_lead && standing.role == Role::Follower && cost.round_trip.is_some())
            && (is_much_slower(own, *cost) && !is_much_slower(*cost, own))
    };
    let quicker = node.links.heard().into_iter().filter(is_quicker);
    let sum = |cost: Cost| {
        cost.round_trip.into_iter().chain(cost.work.map(|work| work.delay)).sum::<Duration>()
    };
    quicker.min_by_key(|(_, report)| sum(report.cost)).map(|(id, _)| id)
}

/// Ends, with the node to hand over to, once this one has led much slower than that for a while.
pub async fn until_much_slower(node: &Node) -> u64 {
    let mut since = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        let own = measured(node);
        match quicker_follower(node, own).filter(|_| node.status.borrow().leading) {
            None => since = Instant::now(),
            Some(id) if since.elapsed() >= PERSISTENCE => {
                let (round_trip, work) =
                    (own.round_trip.unwrap_or_default(), own.work.unwrap_or_default());
                let members = node.members();
                let to = members.named(id);
                tracing::warn!(?round_trip, ?work, to, "the leader is much slower: handing over");
                let mut remembered = node.costs.remembered.lock();
                remembered[0].note(round_trip);
                remembered[1].note(work.total);
                return id;
            }
            Some(_) => {}
        }
    }
}
