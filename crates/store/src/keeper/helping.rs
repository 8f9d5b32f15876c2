//! A keeper node's work: the [shares](crate::sharing) that a ledger node deals it. It keeps no state.

use std::sync::Arc;

use rootbook_io::{Counter, Host, Labelled};
use rootbook_objects::Objects;
use rootbook_protocol::{Encoded, Header};
use tokio::sync::Semaphore;

use super::metering::JobMetrics;
use super::scrubbing::at_scrubs_pace;
use super::{JOBS_AT_ONCE, KeeperSettings};
use crate::crew::Crew;
use crate::error::{HistoryError, require};
use crate::history::{History, Kept};
use crate::names::{Layer, Name};
use crate::pacing::Pace;
use crate::prefix::Prefix;
use crate::sharing::{DEEPEST_SHARE, Haste, Made, Share, Work};
use crate::spans::Level;
use crate::store::HistoryStore;

/// Those of a keeper, and its scrub.
const QUEUES: usize = JOBS_AT_ONCE as usize + 1;

pub struct Helper {
    host: Host,
    history: History,
    scrubbed: Arc<dyn Objects>,
    scrubs: bool,
    pace: Pace,
    memory_bytes: u64,
    /// Each takes one share at a time, so no long one holds up a small block.
    queues: [Semaphore; QUEUES],
    jobs: JobMetrics,
    shares: Labelled<Counter>,
}

impl Share {
    /// Its queue, and its label in metrics.
    fn kind(&self) -> (usize, &'static str) {
        match self.work {
            _ if self.haste == Haste::Scrubbing => (3, "scrub"),
            Work::Pack(span, _) | Work::CheckBlock(span) => match span.level {
                Level::Small => (0, "small_blocks"),
                Level::Medium => (1, "medium_blocks"),
                Level::Large => (2, "large_blocks"),
            },
            Work::Snapshot(..) | Work::CheckSnapshot(_) => (2, "snapshots"),
            Work::CheckBatch => (3, "scrub"),
        }
    }
}

fn expect(holds: bool) -> Result<(), HistoryError> {
    require(holds, || "the share that was asked for".into())
}

impl Helper {
    pub fn new(host: &Host, history: History, settings: KeeperSettings, memory_bytes: u64) -> Self {
        let shares = "Shares of a job in the store that this node has done";
        Self {
            host: host.clone(),
            scrubbed: at_scrubs_pace(&history, settings.scrub_bytes_per_s, || 0),
            scrubs: settings.scrub_bytes_per_s > 0,
            pace: Pace::Gentle,
            history,
            memory_bytes,
            queues: [(); QUEUES].map(|()| Semaphore::new(1)),
            jobs: JobMetrics::new(&host.metrics),
            shares: host.metrics.counters("keeper_shares", shares, ["chore"]),
        }
    }

    /// For a store that no root waits for.
    pub fn away_from_the_anchor(self) -> Self {
        Self { pace: Pace::Apart, ..self }
    }

    pub async fn work_on(&self, share: &Share) -> Result<Made, HistoryError> {
        if share.haste == Haste::Scrubbing && !self.scrubs {
            return Err(HistoryError::Unheard("its `scrub_bytes_per_s` is 0".into()));
        }
        let (queue, label) = share.kind();
        let _turn = self.queues[queue].acquire().await;
        let kept = match self.history.last_known() {
            Some(kept) => kept,
            None => self.history.current().await?,
        };
        // This does not wait for a store that is away, so that another node gets the share.
        let newest = Name::Batch(share.stored);
        if !kept.store.has(newest).await? {
            return Err(HistoryError::Missing(newest));
        }
        let made = self.store_for(&kept, share.haste, label).work_on(share).await?;
        self.shares.of([label]).inc();
        Ok(made)
    }

    fn store_for(&self, kept: &Kept, haste: Haste, label: &str) -> HistoryStore {
        let (objects, pace) = match haste {
            Haste::Scrubbing => (self.scrubbed.clone(), Pace::Brisk),
            Haste::InTime | Haste::Behind => (self.history.patient().objects().clone(), self.pace),
        };
        let crew = Crew {
            workers: self.host.workers.clone(),
            memory_bytes: self.memory_bytes / QUEUES as u64,
            meters: self.jobs.of(label),
            is_behind: Arc::new(move || haste == Haste::Behind),
        };
        kept.store.for_job(objects, pace, crew)
    }
}

impl HistoryStore {
    async fn work_on(&self, share: &Share) -> Result<Made, HistoryError> {
        let header = Header::decode(&share.header).ok();
        let header = &header.ok_or_else(|| HistoryError::Mismatch("the share's header".into()))?;
        expect(header.ledger == self.ledger && header.slicing == self.slicing)?;
        expect(
            share.depth <= DEEPEST_SHARE.min(self.slicing.bits())
                && share.number >> share.depth == 0,
        )?;
        let prefix = Prefix::new(share.depth, share.number);
        let mut made = Made::default();
        match share.work {
            Work::Pack(span, shape) => {
                expect(span.is_well_formed() && span.last == header.batch)?;
                expect(shape.is_well_formed() && share.depth <= shape.part_depth)?;
                made.copies = self.pack_share(prefix, span, shape, header).await?;
            }
            Work::Snapshot(run, life) => {
                expect(run.contains(header.batch) && run.origin <= run.base)?;
                made = self.derive_share(prefix, run, life, header).await?;
            }
            Work::CheckBlock(span) => {
                expect(span.is_well_formed() && span.last == header.batch)?;
                let manifest = self.manifest(Layer::of(span)).await?;
                self.check_block_under(prefix, span, header, manifest).await?;
            }
            Work::CheckSnapshot(life) => {
                let manifest = self.manifest(Layer::Snapshot(life, header.batch)).await?;
                expect(share.depth <= manifest.shape.part_depth)?;
                made.cells = self.hash_snapshot_under(prefix, life, header, &manifest).await?;
            }
            Work::CheckBatch => self.check_batch(header).await?,
        }
        Ok(made)
    }
}
