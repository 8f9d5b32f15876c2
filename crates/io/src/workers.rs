//! Where hashing and blocking calls run, away from the threads that serve sockets.
//!
//! A simulation runs all jobs on one thread, so a job never waits for another job or a channel.

use std::io;
use std::num::NonZero;
use std::sync::OnceLock;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::own_thread::{Endless, on_own_thread};
use crate::pool::{Job, Pool};
use crate::scheduling;

/// Each lane has threads of its own, so work in one never queues behind another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Hashing that a root is waiting for.
    Compute,
    /// Reads, writes and syncs that somebody is waiting for.
    Disk,
    /// Small reads for users, of which a disk takes many at once. No flood of them holds up a sync.
    Reads,
    /// Snapshots, checks and the like, at low priority.
    Background,
    /// Compaction and scrubbing, at low priority.
    Upkeep,
    /// Compaction that is behind. At low priority it would get next to nothing of busy cores.
    UrgentUpkeep,
    /// Work on the history in the store, at low priority. No flood of it holds up a snapshot.
    History,
    /// A keeper's blocks and snapshots, at low priority.
    Packing,
    /// The same when they are behind: ahead of other background work, and still after a root.
    OverduePacking,
}

pub trait Workers: Send + Sync {
    /// Starts a job. Jobs may run in any order.
    fn spawn(&self, lane: Lane, job: Job);
    /// Calls `task` with each of `0..count` on this thread and the compute threads, and returns when
    /// all are done. Each call beyond the first may wake a thread, so give each enough to do.
    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync));
    fn compute_threads(&self) -> usize;

    /// As [`Self::for_each`], but on the threads of `lane`.
    fn for_each_in(&self, lane: Lane, count: usize, task: &(dyn Fn(usize) + Sync)) {
        if lane == Lane::Compute { self.for_each(count, task) } else { (0..count).for_each(task) }
    }

    /// Of each lane of upkeep. With half the cores, they compact changes faster than the rest make them.
    fn upkeep_threads(&self) -> usize {
        self.compute_threads().div_ceil(2)
    }

    /// For an endless task that computes for long between its waits. Where there are threads, it
    /// gets one of its own, at low priority. Dropping the result ends it, after the step under way.
    fn apart(&self, _name: &'static str, task: Endless) -> Endless {
        task
    }
}

impl dyn Workers {
    /// Starts a job now. It runs to its end even if the returned future is dropped.
    pub fn run<T, F>(&self, lane: Lane, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn(lane, Box::new(move || drop(sender.send(job()))));
        async move { receiver.await.expect("a started job runs to its end") }
    }

    /// Maps `items` on the compute threads, keeping their order.
    pub fn map<I: Send, T: Send>(
        &self,
        items: impl IntoIterator<Item = I>,
        task: impl Fn(I) -> T + Sync,
    ) -> Vec<T> {
        self.map_in(Lane::Compute, items, task)
    }

    pub fn map_in<I: Send, T: Send>(
        &self,
        lane: Lane,
        items: impl IntoIterator<Item = I>,
        task: impl Fn(I) -> T + Sync,
    ) -> Vec<T> {
        let slots: Vec<_> = items.into_iter().map(|item| Mutex::new((Some(item), None))).collect();
        self.for_each_in(lane, slots.len(), &|index| {
            let mut slot = slots[index].lock();
            slot.1 = slot.0.take().map(&task);
        });
        slots.into_iter().map(|slot| slot.into_inner().1.expect("every index was run")).collect()
    }

    /// Calls `task` on up to `threads` threads, which draw from `items` until none is left.
    pub fn share_out<I, T: Send>(
        &self,
        threads: usize,
        items: impl Iterator<Item = I> + Send,
        task: impl Fn(&mut dyn Iterator<Item = I>) -> T + Sync,
    ) -> Vec<T> {
        let (items, threads) = (Mutex::new(items.fuse()), threads.clamp(1, self.compute_threads()));
        self.map(0..threads, |_| task(&mut std::iter::from_fn(|| items.lock().next())))
    }
}

/// Real threads.
pub struct Threads {
    compute: Pool,
    disk: Pool,
    /// Started when first needed, which on most nodes is never.
    reads: OnceLock<Option<Pool>>,
    background: Pool,
    upkeep: Pool,
    urgent_upkeep: Pool,
    history: Pool,
    /// These two are started when first needed too.
    packing: OnceLock<Option<Pool>>,
    overdue_packing: OnceLock<Option<Pool>>,
}

const DISK_THREADS: usize = 8;
/// Of [`Lane::Reads`]. A disk that takes 1 ms then gives 64,000 reads a second.
pub const READ_THREADS: usize = 64;

impl Threads {
    /// With `compute_threads` 0, there is one for each core.
    pub fn new(compute_threads: usize) -> io::Result<Self> {
        let count = match compute_threads {
            0 => std::thread::available_parallelism().map_or(1, NonZero::get),
            count => count,
        };
        Ok(Self {
            compute: Pool::new("compute", count, move |n| scheduling::settle_to_compute(n, count))?,
            disk: Pool::new("disk", DISK_THREADS, |_| scheduling::take_short_turns())?,
            reads: OnceLock::new(),
            background: Pool::new("background", (count / 2).max(2), |_| scheduling::give_way())?,
            upkeep: Pool::new("upkeep", count.div_ceil(2), |_| scheduling::give_way())?,
            urgent_upkeep: Pool::new("urgent", count.div_ceil(2), |_| {
                scheduling::take_usual_turns()
            })?,
            history: Pool::new("history", (count / 2).max(2), |_| scheduling::give_way())?,
            packing: OnceLock::new(),
            overdue_packing: OnceLock::new(),
        })
    }

    fn pool<'a>(&'a self, lane: Lane) -> &'a Pool {
        let lazy = |pool: &'a OnceLock<Option<Pool>>, name, threads, settle: fn()| {
            let started = pool.get_or_init(|| Pool::new(name, threads, move |_| settle()).ok());
            started.as_ref().unwrap_or(&self.background)
        };
        let packers = self.history.threads();
        match lane {
            Lane::Compute => &self.compute,
            Lane::Disk => &self.disk,
            Lane::Reads => lazy(&self.reads, "reads", READ_THREADS, scheduling::take_short_turns),
            Lane::Background => &self.background,
            Lane::Upkeep => &self.upkeep,
            Lane::UrgentUpkeep => &self.urgent_upkeep,
            Lane::History => &self.history,
            Lane::Packing => lazy(&self.packing, "packing", packers, scheduling::give_way),
            Lane::OverduePacking => {
                lazy(&self.overdue_packing, "overdue", packers, scheduling::give_way_to_roots_alone)
            }
        }
    }
}

impl Workers for Threads {
    fn spawn(&self, lane: Lane, job: Job) {
        // A thread that keeps to one core may find it taken for milliseconds. Two seldom do.
        self.pool(lane).spawn(job, if lane == Lane::Compute { 2 } else { 1 });
    }

    fn for_each_in(&self, lane: Lane, count: usize, task: &(dyn Fn(usize) + Sync)) {
        self.pool(lane).for_each(count, task);
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        self.compute.for_each(count, task);
    }

    fn compute_threads(&self) -> usize {
        self.compute.threads()
    }

    fn apart(&self, name: &'static str, task: Endless) -> Endless {
        Box::pin(on_own_thread(name, task))
    }
}

/// Runs every job at once, on the caller's thread.
pub struct Inline;

impl Workers for Inline {
    fn spawn(&self, _lane: Lane, job: Job) {
        job();
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(task);
    }

    fn compute_threads(&self) -> usize {
        1
    }
}
