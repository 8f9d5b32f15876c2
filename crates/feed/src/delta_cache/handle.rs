//! The archive's shared state, how it is opened, and what can be asked of it without the disk.

use std::io;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_io::{Counter, Disk, Host, Lane, Metrics, Turns, Workers};
use rootbook_protocol::{BatchNumber, Published, SignedHeader};
use rootbook_store::History;
use tokio::sync::{Notify, Semaphore, watch};

use super::state::State;
use super::stored::StoreReader;
use super::{FOLDER, WriteError};
use crate::{Batch, DeltaCacheSettings};

/// Old batches share the disk's threads with the ledger's log, so only a few are read at once.
const COLD_READS: usize = 3;
/// Batches being fetched from ledger nodes at once, which bounds the load that readers put on them.
const PEER_FETCHES: usize = 4;

/// Cheap to clone. Nothing reaches the disk unless [`Self::run`] is running.
#[derive(Clone)]
pub struct DeltaCache(pub(super) Arc<Shared>);

pub(super) struct Shared {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) workers: Arc<dyn Workers>,
    pub(super) settings: DeltaCacheSettings,
    pub(super) state: Mutex<State>,
    pub(super) store: Option<Arc<StoreReader>>,
    pub(super) peer_turns: Semaphore,
    /// Wakes readers when a batch appears, and appenders when the backlog shrinks.
    pub(super) changed: Notify,
    pub(super) to_write: Notify,
    pub(super) to_repair: Notify,
    pub(super) head: watch::Sender<Option<Arc<Published>>>,
    pub(super) durable: watch::Sender<Option<BatchNumber>>,
    pub(super) cold_reads: Turns,
    pub(super) meters: Meters,
}

pub(super) struct Meters {
    pub(super) damaged: Counter,
    pub(super) repaired: Counter,
    pub(super) scrubs: Counter,
}

impl Meters {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            damaged: metrics.counter("archive_damaged_batches", "Batches that failed a read"),
            repaired: metrics.counter("archive_repaired_batches", "Batches fetched again"),
            scrubs: metrics.counter("archive_scrubs", "Finished passes over the whole archive"),
        }
    }
}

impl DeltaCache {
    /// Opens the archive, made if it is missing. No delta is pruned before [`Self::set_floor`].
    pub async fn open_over(
        host: &Host,
        settings: DeltaCacheSettings,
        history: History,
    ) -> io::Result<Self> {
        let store = StoreReader::new(host, history, settings.unpack_bytes);
        Self::start(host, settings, Some(store)).await
    }

    /// The same with no store behind it, for a tool that reads or fills a data folder.
    pub async fn open(host: &Host, settings: DeltaCacheSettings) -> io::Result<Self> {
        Self::start(host, settings, None).await
    }

    async fn start(
        host: &Host,
        settings: DeltaCacheSettings,
        store: Option<Arc<StoreReader>>,
    ) -> io::Result<Self> {
        let data = host.disk.clone();
        let recover = move || {
            let disk = data.folder(FOLDER)?;
            State::recover(&*disk).map(|state| (disk, state))
        };
        let (disk, state) = host.workers.run(Lane::Disk, recover).await?;
        let head = state.head.as_ref().map(|head| head.published.clone());
        let meters = Meters::new(&host.metrics);
        meters.damaged.inc_by(state.suspects.len() as u64);
        Ok(Self(Arc::new(Shared {
            disk,
            workers: host.workers.clone(),
            settings,
            state: Mutex::new(state),
            store,
            peer_turns: Semaphore::new(PEER_FETCHES),
            changed: Notify::new(),
            to_write: Notify::new(),
            to_repair: Notify::new(),
            durable: watch::Sender::new(head.as_ref().map(|head| head.batch())),
            head: watch::Sender::new(head),
            cold_reads: Turns::new(host.workers.clone(), Lane::Disk, COLD_READS),
            meters,
        })))
    }

    pub fn settings(&self) -> &DeltaCacheSettings {
        &self.0.settings
    }

    pub(crate) fn workers(&self) -> &Arc<dyn Workers> {
        &self.0.workers
    }

    pub fn history(&self) -> Option<&History> {
        self.0.store.as_ref().map(|store| &store.history)
    }

    /// Whether the batch is behind the head, and neither in memory nor in a file.
    pub(crate) fn lacks(&self, batch: BatchNumber) -> bool {
        let state = self.0.state.lock();
        let is_here = state.held.contains_key(&batch) || state.stored.contains_key(&batch);
        !is_here && Some(batch) < state.newest()
    }

    /// False once the owner's floor is known to be past the batch.
    pub(crate) fn may_need(&self, batch: BatchNumber) -> bool {
        self.0.state.lock().floor <= Some(batch)
    }

    /// The newest batch, durable or not.
    pub fn head(&self) -> Option<Arc<Published>> {
        self.0.head.borrow().clone()
    }

    /// If every batch was damaged at the start, the header that was filed for the newest.
    pub(crate) fn header_of_damaged(&self) -> Option<SignedHeader> {
        self.0.state.lock().header_of_damaged
    }

    pub fn watch_head(&self) -> watch::Receiver<Option<Arc<Published>>> {
        self.0.head.subscribe()
    }

    /// The newest batch that a power cut cannot take, nor any that was appended before it.
    pub fn durable(&self) -> watch::Receiver<Option<BatchNumber>> {
        self.0.durable.subscribe()
    }

    /// The oldest batch in the cache. There may be gaps after it.
    pub fn oldest(&self) -> Option<BatchNumber> {
        self.0.state.lock().oldest()
    }

    /// The batches in the cache that have failed no read, in rising order.
    pub fn delta_ranges(&self) -> Vec<Range<BatchNumber>> {
        let state = self.0.state.lock();
        let is_sound = |batch: &_| !state.suspects.contains(batch);
        let written = state.stored.keys().copied().filter(is_sound);
        let mut batches = Vec::from_iter(written.chain(state.unwritten.iter().map(Batch::number)));
        drop(state);
        batches.sort();
        let runs = batches.chunk_by(|one, next| *next - *one <= 1);
        runs.map(|run| run[0]..run[run.len() - 1] + 1).collect()
    }

    /// What the deltas after `batch` take, written or not. The cost grows with their number.
    pub fn bytes_after(&self, batch: BatchNumber) -> u64 {
        let state = self.0.state.lock();
        let written = state.stored.range((Excluded(batch), Unbounded)).map(|(_, &bytes)| bytes);
        let unwritten = state.unwritten.iter().filter(|it| it.number() > batch);
        written.chain(unwritten.map(Batch::bytes)).sum()
    }

    /// What the files of these `batches` take. The cost grows with their number.
    pub fn bytes_in(&self, batches: Range<BatchNumber>) -> u64 {
        self.0.state.lock().bytes_in(batches)
    }

    /// How much more the disk could take, once the backlog is written and all is dropped that may be.
    pub fn room_bytes(&self) -> u64 {
        let state = self.0.state.lock();
        let droppable = state.bytes_in(BatchNumber::GENESIS..state.floor.unwrap_or_default());
        let free = state.free_bytes.unwrap_or(u64::MAX);
        free.saturating_add(droppable).saturating_sub(state.backlog_bytes)
    }

    /// Keeps this batch and all later ones whatever the settings say, and has [`Self::mend`] fetch
    /// any that are missing. `BatchNumber::MAX` leaves it all to the settings.
    pub fn set_floor(&self, batch: BatchNumber) {
        if self.0.state.lock().floor.replace(batch) != Some(batch) {
            self.0.changed.notify_waiters();
            self.0.to_write.notify_one();
            self.0.to_repair.notify_one();
        }
    }

    /// Has [`Self::mend`] fetch every delta from `batch` on that the floor keeps, however many they are.
    pub fn set_queue_start(&self, batch: Option<BatchNumber>) {
        if std::mem::replace(&mut self.0.state.lock().queue_start, batch) != batch {
            self.0.to_repair.notify_one();
        }
    }

    /// While the store fails, [`Self::uncopied`] waits for no delta but these, which peers have.
    pub fn set_on_offer(&self, deltas: Option<Vec<Range<BatchNumber>>>) {
        self.0.state.lock().on_offer = deltas;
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

    pub(super) async fn until<T>(&self, mut ready: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.0.changed.notified();
            if let Some(result) = ready(&mut self.0.state.lock()) {
                return result;
            }
            changed.await;
        }
    }

    pub(super) fn on_disk<T, F>(
        &self,
        lane: Lane,
        job: F,
    ) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&dyn Disk) -> T + Send + 'static,
    {
        let disk = self.0.disk.clone();
        self.0.workers.run(lane, move || job(&*disk))
    }
}
