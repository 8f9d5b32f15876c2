//! How long ago `outcome` fenced an id, by the ledger nodes' monotonic clocks.
//!
//! A fence stops a submit by its ticket. A submit that is still looking for the leader has no ticket
//! yet, so it compares its own age with the fence's. For that, a fence must be dated after `outcome`
//! was asked, or it would let such a submit through, and before it was answered, or it would end a
//! later one. The leader that raised the fence read it between the two. Any other node may have been
//! away and read it later, so it asks that leader, and takes the earliest date that any peer has.
//! Once all who know that leader's date have restarted, the age is only a bound, and the submit is
//! told so.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_raft::{LogId, Status, Term};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::rules::fences::MAX_FENCES;

pub struct FenceAges {
    /// By the index of a committed entry.
    sightings: Mutex<BTreeMap<u64, Sighting>>,
    /// Entries up to this were in the log before the process started.
    inherited: u64,
    status: watch::Receiver<Status>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FenceAge {
    /// May be too low, but never too high.
    pub least: Duration,
    /// Whether this is the date of the leader that raised the fence.
    pub is_first_hand: bool,
}

/// An entry, and so every one before it, existed at `time`.
struct Sighting {
    /// `None` if a peer told of it.
    term: Option<Term>,
    time: Instant,
    /// How old a peer knew it to be by then.
    age_then: Duration,
    is_first_hand: bool,
}

impl Sighting {
    fn age(&self) -> Duration {
        self.time.elapsed().saturating_add(self.age_then)
    }
}

impl FenceAges {
    pub fn new(inherited: u64, status: watch::Receiver<Status>) -> Self {
        Self { sightings: Mutex::default(), inherited, status }
    }

    /// `position` is a fence that has taken effect, or the end of a checkpoint that may hold some.
    pub fn note(&self, position: LogId, time: Instant) {
        let Status { term, leading, .. } = *self.status.borrow();
        let is_first_hand = leading && position.term == term && position.index > self.inherited;
        let (term, mut sightings) = (Some(position.term), self.sightings.lock());
        let sighting = Sighting { term, time, age_then: Duration::ZERO, is_first_hand };
        sightings.entry(position.index).or_insert(sighting);
        if sightings.len() > 2 * MAX_FENCES {
            sightings.pop_first();
        }
    }

    pub fn age(&self, index: u64) -> FenceAge {
        let sightings = self.sightings.lock();
        sightings.range(index..).next().map_or_else(FenceAge::default, |(&at, sighting)| FenceAge {
            least: sighting.age(),
            is_first_hand: at == index && sighting.is_first_hand,
        })
    }

    /// Whether the entry at `index` is of `term`, whose leader has then seen it from its start.
    pub fn was_raised_in(&self, index: u64, term: Term) -> bool {
        self.sightings.lock().get(&index).is_some_and(|sighting| sighting.term == Some(term))
    }

    /// Takes a peer's word, as far as it makes the fence older or its age surer.
    pub fn learn(&self, index: u64, told: FenceAge) {
        let own = self.age(index);
        if told.least > own.least || (told.is_first_hand && !own.is_first_hand) {
            let sighting = Sighting {
                term: None,
                time: Instant::now(),
                age_then: told.least.max(own.least),
                is_first_hand: told.is_first_hand || own.is_first_hand,
            };
            self.sightings.lock().insert(index, sighting);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_fence_whose_time_is_lost_never_looks_older_than_it_is() {
        let phase = rootbook_raft::Phase::DiskFull;
        let status = Status { phase, term: Term(1), leading: false, leader: None };
        let ages = FenceAges::new(0, watch::channel(status).1);
        let age = |index| ages.age(index).least;
        let note = |index| ages.note(LogId { term: Term(1), index }, Instant::now());
        note(10);
        tokio::time::advance(SECOND).await;
        assert_eq!((age(10), age(11)), (SECOND, Duration::ZERO));

        (100..100 + 2 * MAX_FENCES as u64).for_each(note);
        assert_eq!(age(10), Duration::ZERO);
        ages.learn(10, FenceAge { least: SECOND, is_first_hand: true });
        ages.learn(10, FenceAge::default());
        assert_eq!((age(10), age(100)), (SECOND, Duration::ZERO));
    }
}
