//! How slow this node would be as leader: its distance from a majority, and its time to compute.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;

use super::links::Links;
use super::recent::RecentMax;
use crate::Work;
use crate::rpc::messages::Cost;

const BATCHES_KEPT: usize = 16;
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

    /// Called when this node gives up the lead for being slow.
    pub fn remember(&self, round_trip: Duration, work: Work) {
        let [round_trips, totals] = &mut *self.remembered.lock();
        round_trips.note(round_trip);
        totals.note(work.total);
    }

    pub fn measured(&self, links: &Links) -> Cost {
        Cost { round_trip: links.majority_round_trip(), work: self.median_work() }
    }

    /// What this node tells the others.
    pub fn reported(&self, links: &Links) -> Cost {
        let (now, [round_trip, work]) = (self.measured(links), &*self.remembered.lock());
        Cost {
            round_trip: now.round_trip.map(|now| now.max(round_trip.get())),
            work: now.work.map(|now| Work { total: now.total.max(work.get()), ..now }),
        }
    }
}
