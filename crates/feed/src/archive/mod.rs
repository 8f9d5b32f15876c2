//! The archive: every signed header for ever, and the deltas for a while.
//!
//! An appended batch can be read at once, and is written behind. Batches may come in any order and
//! leave gaps, so a restart after an outage, a backfill and a repair are all just appends.

mod asset_file;
mod batch_file;
mod filling;
mod header_file;
mod held;
mod mend;
mod offline;
mod read;
mod retention;
mod state;
mod writer;

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_io::{Disk, Host, Lane, Turns, Workers};
use rootbook_protocol::{AssetList, BatchNumber, Published, SignedHeader};
use tokio::sync::{Notify, watch};

pub(crate) use batch_file::Wanted;
pub(crate) use held::Held;
pub(crate) use offline::check;
use state::State;

use crate::{ArchiveSettings, Batch, Damage, RetentionClock};

const FOLDER: &str = "archive";

/// Old batches share the disk's threads with the ledger's log, so only a few are read at once.
const COLD_READS: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("batch {0} is not here yet")]
    NotYet(BatchNumber),
    /// Pruned, or in a gap. A peer may have it.
    #[error("batch {0} is not kept here")]
    Gone(BatchNumber),
    /// [`Archive::mend`] has been told. Meanwhile, ask a peer.
    #[error(transparent)]
    Damaged(#[from] Damage),
    #[error("batch {batch} has no slice {slice} in that form")]
    NoSuchSlice { batch: BatchNumber, slice: usize },
}

/// After either, the node must stop.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    /// The header that was kept, then the one that was offered.
    #[error("the archive already has another header for batch {}", .0[0].header.batch)]
    Fork(Box<[SignedHeader; 2]>),
    #[error("the archive takes no more writes: {0}")]
    Stopped(String),
}

/// Cheap to clone. Nothing reaches the disk unless [`Self::run`] is running.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    workers: Arc<dyn Workers>,
    settings: ArchiveSettings,
    state: Mutex<State>,
    clock: RetentionClock,
    /// Wakes readers when a batch appears, and appenders when the backlog shrinks.
    changed: Notify,
    to_write: Notify,
    to_mend: Notify,
    to_backfill: Notify,
    /// Held while headers are fetched, so that none is fetched twice.
    repairing_headers: tokio::sync::Mutex<()>,
    head: watch::Sender<Option<Arc<Published>>>,
    durable: watch::Sender<Option<BatchNumber>>,
    cold_reads: Turns,
    mending: mend::Meters,
}

impl Archive {
    /// Durably starts the archive in a new node's data folder. Blocks.
    pub fn found(data: &dyn Disk, genesis: Published, assets: AssetList) -> io::Result<()> {
        let genesis = Batch::whole(Arc::new(genesis), Arc::new(assets), Vec::new());
        assert!(genesis.is_whole(), "only batch 0 has no delta");
        let headers = vec![genesis.published.signed];
        let group = writer::Group::new(vec![genesis], headers, &State::default());
        group.write(&*data.folder(FOLDER)?).map(drop).map_err(io::Error::other)
    }

    /// Opens the archive, made if it is missing. No delta is pruned before [`Self::set_floor`].
    pub async fn open(host: &Host, settings: ArchiveSettings) -> io::Result<Self> {
        let data = host.disk.clone();
        let recover = move || {
            let disk = data.folder(FOLDER)?;
            State::recover(&*disk).map(|state| (disk, state))
        };
        let (disk, state) = host.workers.run(Lane::Disk, recover).await?;
        let head = state.head.as_ref().map(|head| head.published.clone());
        let mending = mend::Meters::new(&host.metrics);
        mending.damaged.inc_by(state.suspects.len() as u64);
        Ok(Self(Arc::new(Shared {
            disk,
            workers: host.workers.clone(),
            settings,
            state: Mutex::new(state),
            clock: RetentionClock::new(host, "archive.clock", settings.keep_ms),
            changed: Notify::new(),
            to_write: Notify::new(),
            to_mend: Notify::new(),
            to_backfill: Notify::new(),
            repairing_headers: Default::default(),
            durable: watch::Sender::new(head.as_ref().map(|head| head.batch())),
            head: watch::Sender::new(head),
            cold_reads: Turns::new(host.workers.clone(), Lane::Disk, COLD_READS),
            mending,
        })))
    }

    /// Adds a [whole](Batch::whole) batch, which the caller has computed or checked.
    ///
    /// A new batch waits for nothing unless the backlog is full. One that is already here changes
    /// nothing.
    pub async fn append(&self, batch: Batch) -> Result<(), WriteError> {
        assert!(batch.is_whole(), "an archive takes every slice, in the open form");
        let (number, signed) = (batch.number(), batch.published.signed);
        if let Ok(kept) = self.header(number).await {
            same_header(&kept, &signed)?;
        }
        self.until(|state| {
            if let Some(cause) = &state.stopped {
                return Some(Err(WriteError::Stopped(cause.clone())));
            }
            let backlog = state.backlog_bytes;
            (backlog == 0 || backlog < self.0.settings.backlog_bytes).then(|| {
                state.hold(&batch, &self.0.workers)?;
                if state.newest().is_some_and(|newest| newest + 1 < number) {
                    self.0.to_backfill.notify_one();
                }
                if state.enqueue(&batch) {
                    self.0.head.send_replace(Some(batch.published.clone()));
                }
                Ok(())
            })
        })
        .await?;
        self.0.changed.notify_waiters();
        self.0.to_write.notify_one();
        if self.0.state.lock().needs_mending() {
            self.0.to_mend.notify_one();
        }
        Ok(())
    }

    /// Shows streams the slices that have arrived of a batch that is appended later.
    pub(crate) fn preview(&self, partial: &Batch) -> Result<(), WriteError> {
        self.0.state.lock().hold(partial, &self.0.workers)?;
        self.0.changed.notify_waiters();
        Ok(())
    }

    /// The newest batch, durable or not.
    pub fn head(&self) -> Option<Arc<Published>> {
        self.0.head.borrow().clone()
    }

    pub fn watch_head(&self) -> watch::Receiver<Option<Arc<Published>>> {
        self.0.head.subscribe()
    }

    /// The newest batch that a power cut cannot take, nor any that was appended before it.
    pub fn durable(&self) -> watch::Receiver<Option<BatchNumber>> {
        self.0.durable.subscribe()
    }

    /// The oldest batch that is kept. There may be gaps after it.
    pub fn oldest(&self) -> Option<BatchNumber> {
        self.0.state.lock().oldest()
    }

    /// Keeps this batch and all later ones whatever the settings say, and has [`Self::mend`] fetch
    /// any that are missing. `BatchNumber::MAX` leaves it all to the settings.
    pub fn set_floor(&self, batch: BatchNumber) {
        if self.0.state.lock().floor.replace(batch) != Some(batch) {
            self.0.changed.notify_waiters();
            self.0.to_write.notify_one();
            self.0.to_mend.notify_one();
        }
    }

    /// Whether the backlog is full, so that [`Self::append`] would wait.
    pub fn is_full(&self) -> bool {
        self.0.state.lock().backlog_bytes >= self.0.settings.backlog_bytes.max(1)
    }

    /// Why the latest write failed, such as a full disk, until one succeeds. Or why the next will.
    pub fn trouble(&self) -> Option<String> {
        self.want_of_inodes().or_else(|| self.0.state.lock().trouble.clone())
    }

    /// Says so if the disk can take no more files, which to their writers looks like a full disk.
    pub fn want_of_inodes(&self) -> Option<String> {
        self.0.state.lock().is_out_of_inodes.then(|| "its disk has run out of inodes".into())
    }

    /// Waits until every batch appended so far is durable, those that fill gaps too.
    pub async fn flush(&self) -> Result<(), WriteError> {
        let wanted = self.0.state.lock().enqueued;
        self.until(|state| match &state.stopped {
            _ if state.enqueued - state.unwritten.len() as u64 >= wanted => Some(Ok(())),
            stopped => stopped.clone().map(|cause| Err(WriteError::Stopped(cause))),
        })
        .await
    }

    /// Waits until a stream has something to send for this batch, or an error to give.
    pub(crate) async fn reached(&self, batch: BatchNumber) {
        let is_reached =
            |state: &State| state.held.contains_key(&batch) || state.newest() >= Some(batch);
        self.until(|state| is_reached(state).then_some(())).await;
    }

    async fn until<T>(&self, mut ready: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.0.changed.notified();
            if let Some(result) = ready(&mut self.0.state.lock()) {
                return result;
            }
            changed.await;
        }
    }

    fn on_disk<T, F>(&self, lane: Lane, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&dyn Disk) -> T + Send + 'static,
    {
        let disk = self.0.disk.clone();
        self.0.workers.run(lane, move || job(&*disk))
    }
}

fn same_header(kept: &SignedHeader, offered: &SignedHeader) -> Result<(), WriteError> {
    if kept.header == offered.header {
        return Ok(());
    }
    Err(WriteError::Fork(Box::new([*kept, *offered])))
}
