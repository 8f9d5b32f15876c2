//! The archive's shared state, how it is opened, and what can be asked of it without the disk.

use std::io;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rootbook_io::{Counter, Disk, Host, Lane, Metrics, Turns, Workers};
use rootbook_protocol::{BatchNumber, Header, Published};
use tokio::sync::{Notify, watch};

use super::state::State;
use super::{FOLDER, WriteError};
use crate::{ArchiveSettings, Batch, RetentionClock};

/// Old batches share the disk's threads with the ledger's log, so only a few are read at once.
const COLD_READS: usize = 3;
/// [`Archive::hold`] is kept on disk, since a node prunes as soon as it starts, before it can ask anybody.
pub(super) const HOLD: &str = "archive.hold";

/// Cheap to clone. Nothing reaches the disk unless [`Self::run`] is running.
#[derive(Clone)]
pub struct Archive(pub(super) Arc<Shared>);

pub(super) struct Shared {
    /// The node's data folder, and the archive's part of it.
    pub(super) data: Arc<dyn Disk>,
    pub(super) disk: Arc<dyn Disk>,
    pub(super) workers: Arc<dyn Workers>,
    pub(super) settings: ArchiveSettings,
    pub(super) state: Mutex<State>,
    pub(super) clock: RetentionClock,
    /// Wakes readers when a batch appears, and appenders when the backlog shrinks.
    pub(super) changed: Notify,
    pub(super) to_write: Notify,
    pub(super) to_repair: Notify,
    pub(super) to_backfill: Notify,
    /// Held while headers are fetched, so that none is fetched twice.
    pub(super) repairing_headers: tokio::sync::Mutex<()>,
    pub(super) head: watch::Sender<Option<Arc<Published>>>,
    pub(super) durable: watch::Sender<Option<BatchNumber>>,
    pub(super) cold_reads: Turns,
    pub(super) meters: Meters,
    lent: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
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

impl Archive {
    /// Opens the archive, made if it is missing. No delta is pruned before [`Self::set_floor`].
    pub async fn open(host: &Host, settings: ArchiveSettings) -> io::Result<Self> {
        let data = host.disk.clone();
        let recover = move || {
            let disk = data.folder(FOLDER)?;
            let mut state = State::recover(&*disk)?;
            state.hold = read_hold(&*data);
            io::Result::Ok((disk, state))
        };
        let (disk, mut state) = host.workers.run(Lane::Disk, recover).await?;
        let head = state.head.as_ref().map(|head| head.published.clone());
        let header = head.as_ref().map(|head| head.header());
        let clock;
        (clock, state.awaits_time) = open_clock(host, settings.keep_ms, header).await;
        let meters = Meters::new(&host.metrics);
        meters.damaged.inc_by(state.suspects.len() as u64);
        Ok(Self(Arc::new(Shared {
            data: host.disk.clone(),
            disk,
            workers: host.workers.clone(),
            settings,
            state: Mutex::new(state),
            clock,
            changed: Notify::new(),
            to_write: Notify::new(),
            to_repair: Notify::new(),
            to_backfill: Notify::new(),
            repairing_headers: Default::default(),
            durable: watch::Sender::new(head.as_ref().map(|head| head.batch())),
            head: watch::Sender::new(head),
            cold_reads: Turns::new(host.workers.clone(), Lane::Disk, COLD_READS),
            meters,
            lent: OnceLock::new(),
        })))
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

    /// What the deltas after `batch` take, written or not. The cost grows with their number.
    pub fn bytes_after(&self, batch: BatchNumber) -> u64 {
        let state = self.0.state.lock();
        let written = state.stored.range((Excluded(batch), Unbounded)).map(|(_, &bytes)| bytes);
        let unwritten = state.unwritten.iter().filter(|it| it.number() > batch);
        written.chain(unwritten.map(Batch::bytes)).sum()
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

    /// The deltas leave as much free as they take. Files of so many `bytes` may lie in that part and
    /// cost them nothing, since those make way when the disk fills. Call it once, before [`Self::run`].
    pub fn lend_room(&self, bytes: impl Fn() -> u64 + Send + Sync + 'static) {
        assert!(self.0.lent.set(Box::new(bytes)).is_ok(), "the room is lent already");
    }

    pub(super) fn lent_bytes(&self) -> u64 {
        self.0.lent.get().map_or(0, |bytes| bytes())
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

/// The clock of an archive that opens with this head, and whether it awaits its peers' time.
///
/// Only genesis starts a clock. Any later header's time may have leapt, while the other feed
/// servers still keep what came before. So any other new clock runs from 1970, and nothing expires.
async fn open_clock(host: &Host, keep_ms: u64, head: Option<&Header>) -> (RetentionClock, bool) {
    let founded_ms = head.filter(|it| it.batch == BatchNumber::GENESIS).map(|it| it.time_ms);
    let clock =
        RetentionClock::new(host, "archive.clock", keep_ms).starting_at(founded_ms.unwrap_or(0));
    let has_time = head.is_some() && matches!(clock.is_new().await, Ok(false));
    (clock, founded_ms.is_none() && !has_time)
}

/// A hold that cannot be read holds everything, until its owner has asked again. Blocks.
fn read_hold(data: &dyn Disk) -> Option<Range<BatchNumber>> {
    let decode = |bytes: &[u8]| {
        let (start, end) = str::from_utf8(bytes).ok()?.strip_suffix('\n')?.split_once(' ')?;
        Some(start.parse().ok()?..end.parse().ok()?)
    };
    let hold = data.read(HOLD).transpose()?.ok().and_then(|bytes| decode(&bytes));
    Some(hold.unwrap_or(BatchNumber::GENESIS..BatchNumber::MAX)).filter(|hold| !hold.is_empty())
}
