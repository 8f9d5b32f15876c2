//! Jobs that take simulated time.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Inline, Job, Lane, Workers};

/// How long each of a machine's disk jobs takes, if it starts now.
pub type DiskTime = Arc<Mutex<Duration>>;

pub struct SlowWorkers {
    pub hashing_time: Duration,
    /// What each compute job waits beyond that for the pages of the tree.
    pub paging_time: DiskTime,
    pub disk_time: DiskTime,
}

impl Workers for SlowWorkers {
    fn spawn(&self, lane: Lane, job: Job) {
        let time = match lane {
            Lane::Compute => self.hashing_time + *self.paging_time.lock(),
            _ => *self.disk_time.lock(),
        };
        if time.is_zero() {
            return job();
        }
        let pause = tokio::time::sleep(time);
        tokio::spawn(async move {
            pause.await;
            job();
        });
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        Inline.for_each(count, task);
    }

    fn compute_threads(&self) -> usize {
        1
    }
}
