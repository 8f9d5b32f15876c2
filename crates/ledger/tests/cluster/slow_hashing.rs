//! Compute jobs that take simulated time.

use std::time::Duration;

use rootbook_host::{Inline, Job, Lane, Workers};

pub struct SlowHashing(pub Duration);

impl Workers for SlowHashing {
    fn spawn(&self, lane: Lane, job: Job) {
        if lane != Lane::Compute || self.0.is_zero() {
            return job();
        }
        let pause = tokio::time::sleep(self.0);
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
