//! How long ago `outcome` fenced an id, by the ledger nodes' monotonic clocks.
//!
//! A fence stops a submit by its ticket. A submit that is still looking for the leader has no ticket
//! yet, so it compares its own age with the fence's. For that, a fence must be dated after `outcome`
//! was asked, or it would let such a submit through, and before it was answered, or it would end a
//! later one. Each node that executed the fence read it between the two. One that was away read it
//! later, and so takes the earliest date that any peer has.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_raft::{LogId, Term};
use tokio::time::Instant;

use crate::rules::fences::MAX_FENCES;

/// By the index of a committed entry.
#[derive(Default)]
pub struct FenceAges(Mutex<BTreeMap<u64, Sighting>>);

/// An entry, and so every one before it, existed at `time`.
struct Sighting {
    /// `None` if a peer told of it.
    term: Option<Term>,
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
        let sighting = Sighting { term: Some(position.term), time, age_then: Duration::ZERO };
        sightings.entry(position.index).or_insert(sighting);
        if sightings.len() > 2 * MAX_FENCES {
            sightings.pop_first();
        }
    }

    /// May be too low, which only rejects a batch that could have been saved, but never too high.
    pub fn age(&self, index: u64) -> Duration {
        self.0.lock().range(index..).next().map_or(Duration::ZERO, |(_, sighting)| sighting.age())
    }

    /// Whether the entry at `index` is of `term`, whose leader has then seen it from its start.
    pub fn was_raised_in(&self, index: u64, term: Term) -> bool {
        self.0.lock().get(&index).is_some_and(|sighting| sighting.term == Some(term))
    }

    /// Takes a peer's word, if that makes the fence older.
    pub fn learn(&self, index: u64, age: Duration) {
        if age > self.age(index) {
            self.0
                .lock()
                .insert(index, Sighting { term: None, time: Instant::now(), age_then: age });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_fence_whose_time_is_lost_never_looks_older_than_it_is() {
        let ages = FenceAges::default();
        let note = |index| ages.note(LogId { term: Term(1), index }, Instant::now());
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
