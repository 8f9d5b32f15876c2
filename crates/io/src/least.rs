//! The least of the latest few times.

use std::collections::VecDeque;
use std::time::Duration;

const ENOUGH: usize = 4;

/// How far away something is. A stall lengthens some round trips, and says nothing of that.
#[derive(Clone, Debug)]
pub struct LeastTime {
    times: VecDeque<Duration>,
    kept: usize,
}

impl Default for LeastTime {
    fn default() -> Self {
        Self::keeping(ENOUGH)
    }
}

impl LeastTime {
    pub fn keeping(kept: usize) -> Self {
        Self { times: VecDeque::new(), kept: kept.max(ENOUGH) }
    }

    pub fn note(&mut self, time: Duration) {
        self.times.push_front(time);
        self.times.truncate(self.kept);
    }

    pub fn so_far(&self) -> Option<Duration> {
        self.times.iter().min().copied()
    }

    /// `None` until there are enough times to act on.
    pub fn settled(&self) -> Option<Duration> {
        self.so_far().filter(|_| self.times.len() >= ENOUGH)
    }
}
