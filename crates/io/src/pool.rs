//! Threads that run jobs in order, and share out the turns of a loop.
//!
//! An open batch is a hundred short jobs with rests between them, so the cost of waking and of
//! going to sleep counts for more than that of a task. A thread here sleeps as soon as it finds no
//! work, and whoever brings work wakes as many as it needs, all at once. `journal/steps.md` compares
//! this with a work-stealing pool.

use std::any::Any;
use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::sync::thread::{self, Thread};
use crate::sync::{AtomicUsize, Instant, Mutex, MutexGuard};

pub type Job = Box<dyn FnOnce() + Send>;

/// How long a loop's caller keeps its core while others finish. Waking it again takes about as long.
const SPIN: Duration = Duration::from_micros(100);

/// When it is dropped, its threads finish the jobs that were started, and end.
pub struct Pool {
    queue: Arc<Mutex<Queue>>,
    threads: usize,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// These come before jobs, since each has a thread waiting for it.
    loops: Vec<Arc<Loop>>,
    /// The last to sleep is woken first, as its cache is the warmest.
    sleepers: Vec<Thread>,
    /// How many of them are still to be woken.
    wanted: usize,
    is_closed: bool,
}

impl Pool {
    /// Each thread first calls `settle` with its place among them.
    pub fn new(
        name: &str,
        threads: usize,
        settle: impl Fn(usize) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let pool = Self { queue: Arc::default(), threads };
        for place in 0..threads {
            let (queue, settle) = (pool.queue.clone(), settle.clone());
            thread::Builder::new().name(format!("{name}-{place}")).spawn(move || {
                settle(place);
                work(&queue);
            })?;
        }
        Ok(pool)
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Wakes up to `woken` threads, of which the first to run takes the job.
    pub fn spawn(&self, job: Job, woken: usize) {
        let mut queue = self.queue.lock();
        queue.jobs.push_back(job);
        wake(&mut queue, woken);
    }

    /// The caller takes turns too, so the loop ends even if no other thread is free. A task's panic
    /// goes on in the caller, once every task has ended.
    pub fn for_each(&self, count: usize, task: &Turn<'_>) {
        let helpers = count.min(self.threads).saturating_sub(1);
        if helpers == 0 {
            return (0..count).for_each(task);
        }
        // SAFETY: this changes only the pointer's lifetime. `Loop::take_turns` says why that is sound.
        let task =
            Task(unsafe { std::mem::transmute::<*const Turn<'_>, *const Turn<'static>>(task) });
        let (next, ended, panic) = Default::default();
        let own = Arc::new(Loop { task, count, next, ended, panic, caller: thread::current() });
        let mut queue = self.queue.lock();
        queue.loops.push(own.clone());
        wake(&mut queue, helpers);
        drop(queue);

        own.take_turns();
        self.queue.lock().loops.retain(|other| !Arc::ptr_eq(other, &own));
        let spin_until = Instant::now() + SPIN;
        while own.ended.load(Ordering::Acquire) < count {
            if Instant::now() < spin_until { std::hint::spin_loop() } else { thread::park() }
        }
        if let Some(panic) = own.panic.lock().take() {
            resume_unwind(panic);
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        wake(&mut queue, self.threads);
    }
}

/// Waking a thread takes tens of microseconds in a virtual machine, so each that wakes helps with
/// the rest.
fn wake(queue: &mut MutexGuard<'_, Queue>, more: usize) {
    queue.wanted += more;
    while queue.wanted > 0
        && let Some(sleeper) = queue.sleepers.pop()
    {
        queue.wanted -= 1;
        MutexGuard::unlocked(queue, || sleeper.unpark());
    }
    queue.wanted = 0;
}

fn work(queue: &Mutex<Queue>) {
    let (mut queue, own) = (queue.lock(), thread::current());
    loop {
        if let Some(unfinished) = queue.loops.iter().find(|it| it.has_turns()).cloned() {
            MutexGuard::unlocked(&mut queue, || unfinished.take_turns());
        } else if let Some(job) = queue.jobs.pop_front() {
            // Nobody is there to hear of a panic, and whoever awaits the job would wait in vain.
            let run =
                || catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(|_| std::process::abort());
            MutexGuard::unlocked(&mut queue, run);
        } else if queue.is_closed {
            return;
        } else {
            queue.sleepers.push(own.clone());
            MutexGuard::unlocked(&mut queue, thread::park);
            // A thread can also wake for no reason.
            queue.sleepers.retain(|sleeper| sleeper.id() != own.id());
            wake(&mut queue, 0);
        }
    }
}

type Turn<'a> = dyn Fn(usize) + Sync + 'a;

/// A closure that lives only as long as its call of [`Pool::for_each`].
struct Task(*const Turn<'static>);

// SAFETY: it stands for a shared reference to a closure that is `Sync`.
unsafe impl Send for Task {}
// SAFETY: as above.
unsafe impl Sync for Task {}

struct Loop {
    task: Task,
    count: usize,
    /// The first turn that nobody has taken.
    next: AtomicUsize,
    ended: AtomicUsize,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
    caller: Thread,
}

impl Loop {
    fn has_turns(&self) -> bool {
        self.next.load(Ordering::Relaxed) < self.count
    }

    fn take_turns(&self) {
        let mut taken = 0;
        while let turn = self.next.fetch_add(1, Ordering::Relaxed)
            && turn < self.count
        {
            // SAFETY: `for_each` neither returns nor unwinds until every turn is counted as ended,
            // and this one is not yet.
            let run = || unsafe { (*self.task.0)(turn) };
            if let Err(panic) = catch_unwind(AssertUnwindSafe(run)) {
                // Dropping a panic could panic again, past the count below.
                std::mem::forget(self.panic.lock().replace(panic));
            }
            taken += 1;
        }
        if taken > 0 && self.ended.fetch_add(taken, Ordering::Release) + taken == self.count {
            self.caller.unpark();
        }
    }
}
