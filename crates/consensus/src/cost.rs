//! Moves the lead away from a node whose link or processor is much slower than another's.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::recent::RecentMax;
use crate::rpc::messages::{Cost, Role};

const BATCHES_KEPT: usize = 16;
/// A leader is much slower if it costs this many times another's, and [`LEAST_GAIN`] more.
const MARGIN: u32 = 2;
const LEAST_GAIN: Duration = Duration::from_millis(5);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// It must be so at every look for this long.
const PERSISTENCE: Duration = Duration::from_secs(10);
/// Leading may itself be what made a node slow. So it goes on reporting what it cost then, and the
/// lead comes back only from a node that is much slower again.
const MEMORY: Duration = Duration::from_secs(600);

pub struct Costs {
    work: Mutex<VecDeque<Duration>>,
    when_it_gave_way: Mutex<RecentMax>,
}

impl Costs {
    pub fn new() -> Self {
        Self { work: Mutex::default(), when_it_gave_way: RecentMax::new(MEMORY).into() }
    }

    pub fn note_work(&self, time: Duration) {
        let mut work = self.work.lock();
        work.push_front(time);
        work.truncate(BATCHES_KEPT);
    }

    fn median_work(&self) -> Option<Duration> {
        let mut work = Vec::from(self.work.lock().clone());
        work.sort();
        (work.len() == BATCHES_KEPT).then(|| work[BATCHES_KEPT / 2])
    }
}

impl Node {
    pub fn cost(&self) -> Cost {
        Cost {
            round_trip: self.links.majority_round_trip(),
            work: self.costs.median_work(),
            at_least: self.costs.when_it_gave_way.lock().get(),
        }
    }
}

/// The follower that would be much quicker, and what this node costs.
fn quicker_follower(node: &Node) -> Option<(u64, Duration)> {
    let (own, standing) = (node.cost(), *node.standing.borrow());
    let own_work = own.work.unwrap_or_default();
    let own_cost = own.round_trip.filter(|_| standing.role == Role::Leader)? + own_work;
    let costs = node.links.heard().into_iter().filter_map(|(id, report)| {
        let (theirs, Cost { round_trip, work, at_least }) = (report.standing, report.cost);
        let is_fit = theirs.may_lead && theirs.role == Role::Follower;
        // A processor that has not been timed is taken to be no quicker.
        is_fit.then_some(((round_trip? + work.unwrap_or(own_work)).max(at_least), id))
    });
    let (cost, id) = costs.min()?;
    (own_cost > cost * MARGIN + LEAST_GAIN).then_some((id, own_cost))
}

/// Ends, with the node to hand over to, once this one has led much slower than that for a while.
pub async fn until_much_slower(node: &Node, voters: &[String]) -> u64 {
    let mut since = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        match quicker_follower(node) {
            None => since = Instant::now(),
            Some((id, cost)) if since.elapsed() >= PERSISTENCE => {
                let (cost_ms, to) = (cost.as_millis(), &voters[id as usize]);
                tracing::warn!(cost_ms, to, "the leader's link or processor is slow: handing over");
                node.costs.when_it_gave_way.lock().note(cost);
                return id;
            }
            Some(_) => {}
        }
    }
}
