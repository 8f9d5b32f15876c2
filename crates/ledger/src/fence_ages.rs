//! How long ago `outcome` fenced each id, by this node's stopwatch.
//!
//! A ticket stops a submit that has reached the ledger. One that is still looking for the leader
//! has none, and can only tell that it was ended by comparing its own age with the fence's. Every
//! node keeps these, since any may lead next. An age may be too low, which only rejects a batch
//! that could have been saved, but never too high.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::fences::Fences;

const KEPT: usize = 256;

pub struct FenceAges(Mutex<Known>);

struct Known {
    /// Newest first.
    times: VecDeque<(u64, Instant)>,
    /// Every fence that took effect after this is in `times`.
    complete_since: Instant,
}

impl Default for FenceAges {
    fn default() -> Self {
        Self(Mutex::new(Known { times: VecDeque::new(), complete_since: Instant::now() }))
    }
}

impl FenceAges {
    pub fn note(&self, id: u64) {
        let mut known = self.0.lock();
        known.times.push_front((id, Instant::now()));
        if let Some((_, crowded_out)) = known.times.remove(KEPT) {
            known.complete_since = crowded_out;
        }
    }

    /// For when a checkpoint brings fences that this node did not see raised.
    pub fn forget(&self) {
        *self.0.lock() = Self::default().0.into_inner();
    }

    pub fn age(&self, id: u64, fences: &Fences) -> Option<Duration> {
        let known = self.0.lock();
        let noted = known.times.iter().find(|(fenced, _)| *fenced == id).map(|(_, time)| *time);
        noted.or(fences.stops(id, 0).then_some(known.complete_since)).map(|time| time.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_fence_whose_time_is_lost_never_looks_older_than_it_is() {
        let (ages, mut fences) = (FenceAges::default(), Fences::default());
        tokio::time::advance(SECOND).await;
        fences.raise(7, 10, None);
        ages.note(7);
        tokio::time::advance(SECOND).await;
        assert_eq!((ages.age(7, &fences), ages.age(8, &fences)), (Some(SECOND), None));

        (100..100 + KEPT as u64).for_each(|id| ages.note(id));
        assert_eq!(ages.age(7, &fences), Some(SECOND));
        ages.forget();
        assert_eq!(ages.age(7, &fences), Some(Duration::ZERO));
    }
}
