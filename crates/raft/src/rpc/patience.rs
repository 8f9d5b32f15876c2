//! How long a voter gets to answer a message of entries.
//!
//! Socket buffers hide how fast bytes move, so a thin link shows only as time-outs. Each doubles the
//! time for the next try, which starts again from the first byte.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// At first, a message gets one more `stall` for each this many bytes.
const USUAL_BYTES_PER_STALL: u64 = 2 << 20;
/// And at most for each this many, so that a connection that has died is still given up.
const LEAST_BYTES_PER_STALL: u64 = 64 << 10;
const MOST_DOUBLINGS: u32 = 6;

#[derive(Default)]
pub struct Patience {
    doublings: AtomicU32,
}

impl Patience {
    pub fn allowed(&self, stall: Duration, bytes: u64) -> Duration {
        let stalls = (1 + bytes / USUAL_BYTES_PER_STALL) << self.doublings.load(Relaxed);
        stall * stalls.min(2 + bytes / LEAST_BYTES_PER_STALL) as u32
    }

    pub fn note_time_out(&self) {
        self.doublings.store((self.doublings.load(Relaxed) + 1).min(MOST_DOUBLINGS), Relaxed);
    }

    /// A small message is quick on any link, so it says nothing.
    pub fn note_answer(&self, bytes: u64, took: Duration, allowed: Duration) {
        if bytes >= USUAL_BYTES_PER_STALL / 2 && took < allowed / 4 {
            self.doublings.store(self.doublings.load(Relaxed).saturating_sub(1), Relaxed);
        }
    }
}
