//! How slow the anchor has lately been, which says how long a look at it is worth waiting for.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_rpc::newest::LookAllowance;

const TIMES_KEPT: usize = 8;

/// Only reads that succeeded count, so an anchor that dies is no slower for it.
#[derive(Default)]
pub struct Slowness {
    /// Newest first.
    read_times: Mutex<VecDeque<Duration>>,
}

impl Slowness {
    pub fn note_read(&self, took: Duration) {
        let mut times = self.read_times.lock();
        times.push_front(took);
        times.truncate(TIMES_KEPT);
    }

    pub fn slowest_read(&self) -> Duration {
        self.read_times.lock().iter().copied().max().unwrap_or_default()
    }

    pub fn allowance(&self) -> LookAllowance {
        LookAllowance::for_reads_of(self.slowest_read())
    }
}
