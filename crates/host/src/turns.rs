//! Work that callers can ask for without limit, kept from crowding out the rest of its lane.

use std::sync::Arc;

use tokio::sync::Semaphore;

use crate::{Lane, Workers};

/// Lets a fixed number of jobs into a lane at once.
///
/// A lane's queue has no limit, and a job cannot be taken back from it. So callers wait here, where
/// one that hangs up leaves nothing behind, and a turn ends with its job and not with its caller.
pub struct Turns {
    workers: Arc<dyn Workers>,
    lane: Lane,
    free: Arc<Semaphore>,
}

impl Turns {
    pub fn new(workers: Arc<dyn Workers>, lane: Lane, at_once: usize) -> Self {
        Self { workers, lane, free: Arc::new(Semaphore::new(at_once)) }
    }

    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.free.clone().acquire_owned().await.expect("it is never closed");
        let in_turn = move || {
            let _turn = turn;
            job()
        };
        self.workers.run(self.lane, in_turn).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use parking_lot::Mutex;

    use super::*;
    use crate::Job;

    #[derive(Default)]
    struct Stalled(Mutex<Vec<Job>>);

    impl Workers for Stalled {
        fn spawn(&self, _lane: Lane, job: Job) {
            self.0.lock().push(job);
        }

        fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
            (0..count).for_each(task);
        }

        fn compute_threads(&self) -> usize {
            1
        }
    }

    /// A limit that was given back when its caller hung up once let users queue proofs without end.
    #[test]
    fn callers_that_hang_up_queue_no_more_than_the_limit() {
        let lane = Arc::new(Stalled::default());
        let turns = Turns::new(lane.clone(), Lane::Disk, 3);
        for _round in 0..2 {
            (0..100).for_each(|_| assert_eq!(turns.run(|| ()).now_or_never(), None));
            let queued = std::mem::take(&mut *lane.0.lock());
            assert_eq!(queued.len(), 3);
            queued.into_iter().for_each(|job| job());
        }
    }
}
