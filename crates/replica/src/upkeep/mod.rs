//! Driving the store's compaction and scrubbing, on threads that no batch uses.

mod caching;
mod memory;
mod schedule;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_engine::{
    Backlog, Compacted, Compactor, Error, Log, Merger, Room, Saver, Scrubber, Unlogged,
};
use rootbook_io::{Counter, Disk, Gauge, Host, Lane, Metrics, Workers};
use rootbook_protocol::{AssetList, BatchNumber};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::memory::MemoryWatch;
use self::schedule::Schedule;
use crate::handle::Handle;
use crate::totals::StoredRecord;
use crate::{Reader, Settings};

/// How often a writer that waits for the logs looks again.
const LOGS_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Upkeep<R>(Arc<Shared<R>>);

struct Shared<R> {
    disk: Arc<dyn Disk>,
    workers: Arc<dyn Workers>,
    reader: Reader<R>,
    pause: Duration,
    stagger: u64,
    compacts_by_time: AtomicBool,
    records_to_scrub: usize,
    scrubs: Counter,
    metrics: Metrics,
    cycle_changes: Gauge,
    waiting_bytes: Gauge,
    /// Follows the writer and not the readers' view, so that a long replay is compacted as it goes.
    slices: Mutex<Vec<Handle<R>>>,
    /// The longest list yet, which reads every slice.
    assets: Mutex<Arc<AssetList>>,
    /// Held through each step.
    jobs: Arc<tokio::sync::Mutex<Jobs<R>>>,
    saving: Arc<tokio::sync::Mutex<Saving>>,
    /// Held while the logs are relieved.
    relieving: Arc<tokio::sync::Mutex<()>>,
    /// Whether a node with leaves is [near the end of its memory](MemoryWatch::is_tight).
    is_tight: AtomicBool,
}

#[derive(Default)]
struct Saving {
    saver: Saver,
    is_disk_failing: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Effort {
    /// A little between two batches.
    Even,
    /// Whole slices side by side, without a pause.
    KeepingUp,
    /// The same on every thread of upkeep, and as entitled to the cores as batches are.
    CatchingUp,
}

struct Jobs<R> {
    compactor: Compactor<R>,
    merger: Merger,
    scrubber: Scrubber,
    memory: MemoryWatch,
    has_asked_for_memory: bool,
}

impl<R: StoredRecord> Upkeep<R> {
    pub fn new(host: &Host, reader: Reader<R>, settings: &Settings) -> Self {
        let pause_ms = settings.upkeep_ms.max(1);
        let records = settings.scrub_records_per_s.saturating_mul(pause_ms).div_ceil(1000);
        let jobs = Jobs {
            compactor: Compactor::default(),
            merger: Merger::default(),
            scrubber: Scrubber::default(),
            memory: MemoryWatch::default(),
            has_asked_for_memory: false,
        };
        Self(Arc::new(Shared {
            disk: host.disk.clone(),
            workers: host.workers.clone(),
            scrubs: host.metrics.counter("tree_scrubs", "Finished passes over the whole tree"),
            metrics: host.metrics.clone(),
            cycle_changes: (host.metrics)
                .gauge("tree_cycle_changes", "Every segment is rewritten once in so many changes"),
            waiting_bytes: (host.metrics)
                .gauge("tree_waiting_bytes", "Changes in memory that compaction could take"),
            reader,
            pause: settings.upkeep_pause(),
            stagger: host.entropy.next_u64(),
            compacts_by_time: AtomicBool::new(false),
            records_to_scrub: records as usize,
            slices: Mutex::default(),
            assets: Mutex::default(),
            jobs: Arc::new(jobs.into()),
            saving: Arc::default(),
            relieving: Arc::default(),
            is_tight: AtomicBool::new(false),
        }))
    }

    /// For a node that must not skip a batch, and relies on others to keep the deltas since its
    /// segments, which they do only for a time.
    pub fn compact_by_time(&self) {
        self.0.compacts_by_time.store(true, Relaxed);
    }

    /// Once this returns, no step touches any other slice, so its segment may be replaced.
    pub async fn maintain_only(&self, slices: Vec<Handle<R>>) {
        let had_slices = !std::mem::replace(&mut *self.0.slices.lock(), slices).is_empty();
        if had_slices {
            drop(self.0.jobs.lock().await);
            drop(self.0.saving.lock().await);
            drop(self.0.relieving.lock().await);
        }
    }

    /// Returns once the runs that wait for the logs, and `staged_bytes` more, are within their memory.
    /// That holds a writer to the disk's pace. With little memory left they get half as much, and are
    /// appended at once. Safe to cancel.
    pub async fn room_for_runs(&self, staged_bytes: u64) {
        loop {
            let logs = self.0.sound_logs();
            let unlogged = Unlogged::of(&logs, staged_bytes);
            let (most_unhurried, most) = match self.0.is_tight.load(Relaxed) {
                true => (Unlogged::None, Unlogged::Small),
                false => (Unlogged::Small, Unlogged::Large),
            };
            // A step appends too, but only between its merges, which take a second each.
            if Unlogged::of(&logs, 0) > most_unhurried
                && let Ok(alone) = self.0.relieving.clone().try_lock_owned()
            {
                let relieve = move || {
                    Merger::relieve(&logs);
                    drop(alone);
                };
                self.0.workers.spawn(Lane::Disk, Box::new(relieve));
            }
            if unlogged <= most {
                return;
            }
            sleep(LOGS_PAUSE).await;
        }
    }

    /// Called before any slice publishes a batch that names them.
    pub fn learn_assets(&self, assets: &Arc<AssetList>) {
        let mut known = self.0.assets.lock();
        if assets.count() > known.count() {
            *known = assets.clone();
        }
    }

    pub async fn run(
        self,
        compaction_limit: Option<watch::Receiver<BatchNumber>>,
        shutdown: CancellationToken,
    ) {
        let caching = self.keep_caches(compaction_limit.clone(), &shutdown);
        let forever = async {
            let mut schedule =
                Schedule::new(self.0.pause, self.0.reader.subscribe(), self.0.stagger);
            let mut may_rest = true;
            let mut last = Instant::now();
            loop {
                if may_rest {
                    schedule.next().await;
                }
                let limit =
                    compaction_limit.as_ref().map_or(BatchNumber::MAX, |limit| *limit.borrow());
                let (shared, mut jobs) = (self.0.clone(), self.0.jobs.clone().lock_owned().await);
                if shared.compacts_by_time.load(Relaxed) {
                    jobs.compactor.age(std::mem::replace(&mut last, Instant::now()).elapsed());
                }
                let is_urgent = shared.reader.compaction().is_urgent.load(Relaxed)
                    || Compactor::is_behind(&shared.sound_slices(), limit)
                    || jobs.merger.is_behind(&shared.sound_logs());
                let (effort, lane) = if is_urgent {
                    (Effort::CatchingUp, Lane::UrgentUpkeep)
                } else {
                    (if may_rest { Effort::Even } else { Effort::KeepingUp }, Lane::Upkeep)
                };
                let now = Instant::now();
                let step = move || {
                    let may_rest = shared.step(&mut jobs, limit, effort, lane);
                    shared.fit_cycle(&mut jobs.memory, limit, now);
                    may_rest
                };
                may_rest = self.0.workers.run(lane, step).await;
            }
        };
        tokio::join!(biased; shutdown.run_until_cancelled(forever), caching);
    }
}

impl<R: StoredRecord> Shared<R> {
    /// Compacting a damaged slice could turn a passing fault in memory into one on disk.
    fn sound<T: Clone>(&self, part: impl Fn(&Handle<R>) -> Option<&T>) -> Vec<T> {
        let damaged = self.reader.damaged_slices();
        let slices = self.slices.lock();
        let sound = slices.iter().filter(|slice| !damaged.contains(&slice.slice()));
        sound.filter_map(part).cloned().collect()
    }

    fn sound_slices(&self) -> Vec<rootbook_engine::Reader<R>> {
        self.sound(Handle::records)
    }

    fn sound_logs(&self) -> Vec<Log<R>> {
        self.sound(Handle::log)
    }

    fn fit_cycle(&self, memory: &mut MemoryWatch, limit: BatchNumber, now: Instant) {
        let (slices, compaction) = (self.sound_slices(), self.reader.compaction());
        let has_leaves = !self.sound_logs().is_empty();
        let mut is_making_room = false;
        if let Some(mut backlog) = Backlog::of(&slices, limit) {
            // Leaves take nearly all of the memory, and cannot give any back.
            let process = self.metrics.heap().process().filter(|_| !has_leaves);
            let outlook = process.and_then(|process| memory.look(process, &backlog, now));
            let memory_bytes = outlook.as_ref().and_then(|it| it.room_bytes);
            let delta_bytes = *compaction.delta_room_bytes.lock();
            backlog.fit(&slices, Room { memory_bytes, delta_bytes });
            *compaction.ceiling_bytes.lock() = outlook.as_ref().map(|it| it.ceiling_bytes);
            is_making_room = outlook.is_some_and(|it| it.is_overfull)
                && backlog.is_behind()
                && !compaction.is_failing();
            self.cycle_changes.set(backlog.cycle() as f64);
            self.waiting_bytes.set(backlog.ready_bytes as f64);
        }
        compaction.is_making_room.send_replace(is_making_room);
        let process = self.metrics.heap().process().filter(|_| has_leaves);
        self.is_tight.store(process.is_some_and(|it| memory.is_tight(it, now)), Relaxed);
    }

    /// Returns whether a segment was finished.
    fn report(&self, outcome: Result<Compacted, (usize, Error)>) -> bool {
        let has_compacted = outcome.as_ref().is_ok_and(|compacted| compacted.segments > 0);
        let is_failing = &self.reader.compaction().is_failing;
        match outcome {
            Ok(_) => _ = is_failing.fetch_and(!has_compacted, Relaxed),
            Err((slice, Error::Io(error))) => {
                if !is_failing.swap(true, Relaxed) {
                    tracing::warn!(slice, %error, "cannot compact: changes pile up in memory");
                }
            }
            Err((slice, error)) => self.reader.found_damage(slice, &error),
        }
        has_compacted
    }

    /// Returns whether the next step may wait for its time.
    fn step(
        &self,
        jobs: &mut Jobs<R>,
        compaction_limit: BatchNumber,
        effort: Effort,
        lane: Lane,
    ) -> bool {
        let slices = self.sound_slices();
        if let Some(needed_mib) = slices.first().and_then(rootbook_engine::Reader::needed_mib)
            && !std::mem::replace(&mut jobs.has_asked_for_memory, true)
        {
            tracing::warn!(
                needed_mib,
                "a whole window of the largest batches would not fit in memory, so its oldest roots may be slow to prove"
            );
        }

        let compacted = match effort {
            Effort::CatchingUp => {
                jobs.compactor.catch_up(&slices, compaction_limit, &*self.workers)
            }
            Effort::KeepingUp => jobs.compactor.keep_up(&slices, compaction_limit, &*self.workers),
            Effort::Even => jobs.compactor.step(&slices, compaction_limit),
        };
        let logs = self.sound_logs();
        let merged = jobs.merger.step(&logs, &*self.workers, lane);
        self.reader.set_out_of_room(jobs.compactor.is_stuck() || jobs.merger.is_stuck());
        let has_compacted = self.report(compacted);
        let has_merged = self.report(merged);

        let assets = self.assets.lock().clone();
        match jobs.scrubber.step(&slices, &assets, self.records_to_scrub) {
            Ok(()) => {}
            // A batch with a new asset was published in the middle of the step.
            Err((_, Error::UnknownAsset { .. })) if assets.count() < self.assets.lock().count() => {
            }
            Err((slice, error)) => self.reader.found_damage(slice, &error),
        }
        if let Err((slice, error)) = jobs.merger.scrub(&logs, self.records_to_scrub) {
            self.reader.found_damage(slice, &error);
        }
        let rounds = if logs.is_empty() { jobs.scrubber.rounds() } else { jobs.merger.scrubs() };
        self.scrubs.inc_by(rounds.saturating_sub(self.scrubs.get()));
        let is_compacting = effort == Effort::CatchingUp || jobs.compactor.is_in_arrears();
        !(has_compacted && is_compacting || has_merged && jobs.merger.is_in_arrears())
    }
}
