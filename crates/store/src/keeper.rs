//! The task that tends a store: it packs, counts time, raises the floor, sweeps and scrubs.
//!
//! All that it must know is in the store, and all that it writes is the same whoever writes it. So it
//! may be killed anywhere, and any number may run. Ranks only save them from doing the same work.

mod bookmark;
mod chore;
mod delays;
mod faulty;
mod helping;
mod jobs;
mod metering;
mod remaking;
mod reserving;
mod scrubbing;
mod sweeping;
mod ticking;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, select_all};
use parking_lot::Mutex;
use rootbook_io::{Counter, Gauge, Host};
use rootbook_protocol::BatchNumber;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use self::chore::Chore;
use self::delays::Delays;
pub use self::helping::Helper;
use self::metering::JobMetrics;
use crate::error::HistoryError;
use crate::history::{History, Kept};
use crate::names::{Layer, Name};
use crate::owner::Owner;
use crate::sharing::{Dealer, Haste, Made, Share, Way};

/// A look that finds nothing due asks the store nothing.
const LOOK: Duration = Duration::from_millis(250);
const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
/// A small block, a medium one, and a large one or a snapshot.
const JOBS_AT_ONCE: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeeperSettings {
    /// With 0 nothing is scrubbed.
    pub scrub_bytes_per_s: u64,
    /// Between two passes over the store.
    pub scrub_pause_ms: u64,
}

impl Default for KeeperSettings {
    fn default() -> Self {
        Self { scrub_bytes_per_s: 8 << 20, scrub_pause_ms: 3_600_000 }
    }
}

pub struct Keeper {
    host: Host,
    history: History,
    owner: Arc<dyn Owner>,
    settings: KeeperSettings,
    /// For small blocks, medium ones and snapshots: in that store, none up to this batch is missing.
    done: Mutex<[Option<(Kept, BatchNumber)>; Chore::LABELS.len()]>,
    delays: Delays,
    dealt: Arc<AtomicUsize>,
    jobs: JobMetrics,
    faults: Gauge,
    mended: Counter,
    removed: Counter,
}

/// A chore that is done in [jobs](jobs::Job).
struct Queue {
    chore: Chore,
    next_look: Instant,
    /// Where another keeper last left it, and when this one steps in.
    watched: Option<(BatchNumber, Instant)>,
}

struct ThroughOwner<F> {
    owner: Arc<dyn Owner>,
    haste: F,
}

#[async_trait]
impl<F: Fn() -> Haste + Send + Sync> Way for ThroughOwner<F> {
    fn nodes(&self) -> Option<(Vec<String>, BatchNumber)> {
        // The others' scrubs stay their own, and so check on the keeper nodes.
        if self.haste() == Haste::Scrubbing && self.owner.rank() > 0 {
            return None;
        }
        Some((self.owner.keeper_nodes(), self.owner.stored()?))
    }

    fn haste(&self) -> Haste {
        (self.haste)()
    }

    async fn ask(&self, node: &str, share: &Share) -> Result<Made, String> {
        self.owner.ask_keeper_node(node, share).await
    }
}

/// By the scrub's turn, the owner's copy of a batch may be gone. Every later batch rests on the others.
fn is_urgent(name: Name) -> bool {
    match name {
        Name::Manifest(layer) | Name::Part(layer, _) => matches!(layer, Layer::Snapshot(..)),
        _ => matches!(name, Name::Batch(_) | Name::Assets(_)),
    }
}

impl Keeper {
    pub fn new(
        host: &Host,
        history: History,
        owner: Arc<dyn Owner>,
        settings: KeeperSettings,
    ) -> Self {
        let metrics = &host.metrics;
        Self {
            host: host.clone(),
            history,
            owner,
            settings,
            done: Mutex::default(),
            delays: Delays::new(metrics),
            dealt: Arc::default(),
            jobs: JobMetrics::new(metrics),
            faults: metrics.gauge("store_faults", "Lost or damaged objects that cannot be mended"),
            mended: metrics.counter("store_mended", "Lost or damaged objects written again"),
            removed: metrics.counter("store_removed", "Objects removed as no longer kept"),
        }
    }

    /// Runs until it is dropped.
    pub async fn run(self) -> Infallible {
        use Chore::{Floor, LargeBlocks, MediumBlocks, SmallBlocks, Snapshots};
        let keeper = Arc::new(self);
        let apart = |task: fn(&Self) -> BoxFuture<'_, Infallible>| {
            let own = keeper.clone();
            keeper.host.workers.apart("keeper", async move { task(&own).await }.boxed())
        };
        let tasks = [
            apart(|it| it.work_on(&[SmallBlocks]).boxed()),
            apart(|it| it.work_on(&[MediumBlocks]).boxed()),
            // These take turns, since a rise of the floor may rename the large block in the making.
            apart(|it| it.work_on(&[Floor, LargeBlocks, Snapshots]).boxed()),
            apart(|it| it.scrub().boxed()),
            apart(|it| it.sweep().boxed()),
            apart(|it| it.hold_room_back().boxed()),
            keeper.keep_time().boxed(),
        ];
        select_all(tasks).await.0
    }

    /// Makes every block, snapshot and group of headers that is due. It removes nothing.
    pub async fn catch_up(&self) -> Result<(), HistoryError> {
        use Chore::{LargeBlocks, MediumBlocks, SmallBlocks, Snapshots};
        let mut kept = self.history.current().await?;
        let stored = self.owner.stored_or_last(&kept).await?;
        for chore in [SmallBlocks, MediumBlocks, LargeBlocks, Snapshots] {
            while let Some(job) = self.next_job(&kept, stored, chore).await? {
                self.carry_out(&kept, job).await?;
                kept = self.history.last_known().unwrap_or(kept);
            }
        }
        Ok(())
    }

    async fn work_on(&self, chores: &[Chore]) -> Infallible {
        let queue = |&chore| Queue { chore, next_look: Instant::now(), watched: None };
        let mut queues: Vec<_> = chores.iter().map(queue).collect();
        loop {
            let mut has_worked = false;
            for queue in &mut queues {
                let start = Instant::now();
                if start < queue.next_look {
                    continue;
                }
                match self.attend(queue).await {
                    Ok(worked) => has_worked |= worked,
                    Err(failure) => {
                        if let Some(name) = failure.object().filter(|&name| is_urgent(name)) {
                            self.owner.fetch_again(name).await;
                        }
                        let pause = self.pause_after(queue.chore, &failure);
                        queue.next_look = Instant::now() + pause + start.elapsed();
                    }
                }
            }
            if has_worked { tokio::task::yield_now().await } else { sleep(LOOK).await }
        }
    }

    /// Does the queue's next job if it is this keeper's turn, and says whether it did.
    async fn attend(&self, queue: &mut Queue) -> Result<bool, HistoryError> {
        let Some((kept, stored)) = self.history.last_known().zip(self.owner.stored()) else {
            return Ok(false);
        };
        let Some(job) = self.next_job(&kept, stored, queue.chore).await? else {
            queue.watched = None;
            self.delays.clear(queue.chore);
            return Ok(false);
        };
        self.delays.note_job(queue.chore, job.last_batch());
        let now = Instant::now();
        let rank = self.owner.rank();
        if rank > 0 {
            let turn = match queue.watched {
                Some((from, turn)) if from == job.from || turn <= now => turn,
                _ => now + self.patience(&kept, job).await? * rank,
            };
            queue.watched = Some((job.from, turn));
            if now < turn {
                queue.next_look = now + ((turn - now) / 4).clamp(SECOND, MINUTE);
                return Ok(false);
            }
        }
        self.carry_out(&kept, job).await?;
        self.delays.clear(queue.chore);
        if queue.chore == Chore::Floor {
            // However short the keep, a large ledger's snapshots take a third of the time at most.
            queue.next_look = Instant::now() + 2 * now.elapsed();
        }
        Ok(true)
    }

    fn dealer(&self, haste: impl Fn() -> Haste + Send + Sync + 'static) -> Arc<Dealer> {
        let way = Box::new(ThroughOwner { owner: self.owner.clone(), haste });
        Arc::new(Dealer { way, dealt: self.dealt.clone() })
    }

    fn pause_after(&self, chore: Chore, failure: &HistoryError) -> Duration {
        let label = Chore::LABELS[chore as usize];
        tracing::warn!(chore = label, "tending the store failed, and is tried again: {failure}");
        (self.delays.note_failure(chore) / 4).clamp(SECOND, MINUTE)
    }
}
