//! Work that callers can ask for without limit, kept from crowding out the rest of its lane.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;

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
        let (workers, lane, free) = (self.workers.clone(), self.lane, self.free.clone());
        let start = move |turn: OwnedSemaphorePermit| {
            workers.run(lane, move || {
                let _turn = turn;
                job()
            })
        };
        if let Ok(turn) = free.clone().try_acquire_owned() {
            return start(turn).await;
        }
        // A turn goes to the next in line even if nobody is polling it, as in a buffered stream
        // whose reader is busy. So a task does the waiting. Dropping the set ends it.
        let mut waiting = JoinSet::new();
        waiting
            .spawn(async { start(free.acquire_owned().await.expect("it is never closed")).await });
        match waiting.join_next().await.expect("it has a task") {
            Ok(done) => done,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_the_runtime_is_stopping) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
    #[tokio::test]
    async fn callers_that_hang_up_queue_no_more_than_the_limit() {
        let lane = Arc::new(Stalled::default());
        let turns = Turns::new(lane.clone(), Lane::Disk, 3);
        for _round in 0..2 {
            (0..100).for_each(|_| assert_eq!(turns.run(|| ()).now_or_never(), None));
            tokio::task::yield_now().await;
            let queued = std::mem::take(&mut *lane.0.lock());
            assert_eq!(queued.len(), 3);
            queued.into_iter().for_each(|job| job());
        }
    }

    /// Those that had to wait do so in tasks, which must end with their callers.
    #[tokio::test(start_paused = true)]
    async fn a_caller_that_hangs_up_while_it_waits_is_never_run() {
        let lane = Arc::new(Stalled::default());
        let turns = Turns::new(lane.clone(), Lane::Disk, 3);
        let mut callers = Vec::from_iter((0..100).map(|_| turns.run(|| ()).boxed()));
        callers.iter_mut().for_each(|caller| assert_eq!(caller.now_or_never(), None));
        tokio::time::sleep(Duration::from_millis(1)).await;
        drop(callers);
        let queued = std::mem::take(&mut *lane.0.lock());
        assert_eq!(queued.len(), 3);
        queued.into_iter().for_each(|job| job());
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert_eq!(lane.0.lock().len(), 0);
        assert_eq!(turns.free.available_permits(), 3);
    }

    /// As in a buffered stream whose reader is waiting for a turn of its own.
    #[tokio::test(start_paused = true)]
    async fn a_caller_that_is_no_longer_polled_keeps_no_turn() {
        let lane = Arc::new(Stalled::default());
        let turns = Turns::new(lane.clone(), Lane::Disk, 1);
        let mut callers = [1, 2, 3].map(|number| turns.run(move || number).boxed());
        callers.iter_mut().for_each(|caller| assert_eq!(caller.now_or_never(), None));
        for _turn in 0..3 {
            tokio::time::sleep(Duration::from_millis(1)).await;
            let job = lane.0.lock().pop().expect("the next job has its turn");
            job();
        }
        assert_eq!(futures::future::join_all(callers).await, [1, 2, 3]);
    }
}
