//! The calls that an exchange makes.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use rootbook_io::{Clock, Entropy, SystemClock, SystemEntropy};
use rootbook_protocol::{BatchId, PublicKey, SignedHeader};
use rootbook_rpc::{CallError, Route, StatusCode, Transport};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::api::{Bounds, KeyChange, MaxRows, Position, StopNotice};
use super::attempts::Submit;
use super::frames::SubmitName;
use super::leader::{Leader, LeaderFinder, NO_ID};
use super::outbox::{Chunks, Outbox};
use super::shared::Shared;
use super::sleep::SleepWatch;
use super::{
    CloseTime, Dated, FenceKeeper, HeaderKeeper, Kind, OpenBatch, Outcome, Pending, SlowClock,
    SubmitterSettings,
};

/// Keeps a notice within what the ledger reads, however its characters are escaped.
const MOST_NOTICE_CHARS: usize = 600;

/// The exchange's way into the ledger. Clones share one pipeline.
#[derive(Clone)]
pub struct Submitter(Arc<Shared>);

impl Submitter {
    /// `transport` must have the role of the exchange.
    pub fn new(transport: Transport, settings: SubmitterSettings) -> Self {
        Self::with_clock(transport, settings, Arc::new(SystemClock))
    }

    /// `clock` dates each batch that comes with no close time.
    pub fn with_clock(
        transport: Transport,
        settings: SubmitterSettings,
        clock: Arc<dyn Clock>,
    ) -> Self {
        Self::with_sources(transport, settings, clock, Arc::new(SystemEntropy))
    }

    /// For a simulation, which must replay. `entropy` names each submit.
    pub fn with_sources(
        transport: Transport,
        settings: SubmitterSettings,
        clock: Arc<dyn Clock>,
        entropy: Arc<dyn Entropy>,
    ) -> Self {
        let finder = Arc::new(LeaderFinder::new(transport, settings));
        let (pipeline, watcher, restored_by) = Default::default();
        let sleep = SleepWatch::new(clock.clone());
        Self(Arc::new(Shared {
            finder,
            settings,
            clock,
            entropy,
            pipeline,
            sleep,
            watcher,
            restored_by,
            fence_keeper: Default::default(),
            overtime: Default::default(),
            clock_record: Default::default(),
        }))
    }

    /// Connects to the ledger now, so that the first batch need not.
    pub fn warm_up(&self) {
        self.watch_after(Duration::ZERO);
    }

    /// Starts to submit `batch` now, behind the batch of the previous call, without waiting for
    /// that to be saved.
    pub fn submit(&self, batch: impl Into<Dated>) -> Pending {
        // Read here: on a busy runtime, a whole `outcome` can pass before the task first runs.
        self.submit_since(self.0.sleep.now(), batch)
    }

    /// Like [`Self::submit`], for one that `began` before its rows were ready. An `outcome` since
    /// then has ended it.
    pub fn submit_since(&self, began: Instant, batch: impl Into<Dated>) -> Pending {
        let Dated { batch, closed_ms } = batch.into();
        self.start(
            began..=began,
            BatchId(batch.id),
            batch.after.map(BatchId),
            Outbox::holding(&batch.rows),
        )
        .close_ms(closed_ms)
    }

    /// Opens batch `id`, to be saved only if `after` is then the last saved id. Its rows go to the
    /// ledger as they are pushed. The batch before it need not be decided yet.
    pub fn open_batch(&self, id: BatchId, after: Option<BatchId>, kind: Kind) -> OpenBatch {
        self.open_batch_since(self.0.sleep.now(), id, after, kind)
    }

    /// Like [`Self::open_batch`], for one that `began` earlier. An `outcome` since then has ended it.
    pub fn open_batch_since(
        &self,
        began: Instant,
        id: BatchId,
        after: Option<BatchId>,
        kind: Kind,
    ) -> OpenBatch {
        self.open_batch_between(began..=began, id, after, kind)
    }

    /// Like [`Self::open_batch_since`], for one that `began` at some such time. After an `outcome`
    /// within that time, it is not sent, and its outcome is unknown.
    pub fn open_batch_between(
        &self,
        began: RangeInclusive<Instant>,
        id: BatchId,
        after: Option<BatchId>,
        kind: Kind,
    ) -> OpenBatch {
        self.start(began, id, after, Outbox::new(kind))
    }

    fn start(
        &self,
        began: RangeInclusive<Instant>,
        id: BatchId,
        after: Option<BatchId>,
        outbox: Outbox,
    ) -> OpenBatch {
        let (shared, outbox) = (self.0.clone(), Arc::new(outbox));
        // The watcher connects to every node. It starts late, to spare a program that soon exits.
        self.watch_after(shared.settings.suspicion);
        let halves = [(); 2].map(|()| shared.entropy.next_u64().to_be_bytes());
        let name = SubmitName(std::array::from_fn(|at| halves.as_flattened()[at]));
        let (place, untaken, sending) = shared.pipeline.join(id, after, outbox.closed.clone());
        let chunks = Chunks::new(outbox.clone(), shared.settings.linger);
        let no_overtime = shared.overtime.allow(id);
        let submit =
            Submit { shared, id, after, name, outbox: outbox.clone(), chunks, place, no_overtime };
        let (tell, told) = oneshot::channel();
        sending.spawn(submit.run(began, tell));
        let pending = Pending { sending: Some(sending), told, ready: None, untaken: Some(untaken) };
        OpenBatch { outbox, clock: self.0.clock.clone(), pending }
    }

    fn watch_after(&self, delay: Duration) {
        self.0.watcher.get_or_init(|| {
            let finder = self.0.finder.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                sleep(delay).await;
                finder.watch().await;
            }))
        });
    }

    /// Says what became of `id`. Unless it is saved, this ends every submit of it that is under
    /// way, from any process, so "rejected" stays true until somebody submits it afresh.
    pub async fn outcome(&self, id: BatchId) -> Outcome {
        self.0.overtime.end_from(id);
        let outcome = timeout(self.0.settings.patience, self.0.fence(id)).await;
        self.0.kept(outcome.unwrap_or_else(|_| Outcome::Unknown { cause: self.trouble() })).await
    }

    /// The last saved id, unless no leader says in time.
    pub async fn last_id(&self) -> Option<BatchId> {
        self.leader().await.ok()?.ticket.last_id
    }

    /// The last saved id and the newest note, as of some moment after the call began.
    pub async fn last_note(&self) -> Result<Position, CallError> {
        let Shared { finder, settings, .. } = &*self.0;
        let ask = async {
            loop {
                let leader = finder.find(NO_ID).await;
                let call = leader.peer.get(Route::LastNote.path());
                match call.timeout(settings.ticket_timeout).json().await {
                    // A node of an earlier release has no such route.
                    Err(error) if error.status() != Some(StatusCode::NOT_FOUND) => {
                        finder.note_trouble(&leader.peer, &error);
                    }
                    answer => return answer,
                }
                sleep(settings.retry_pause).await;
            }
        };
        timeout(settings.patience, ask).await.map_err(|_| CallError::TimedOut)?
    }

    /// The most rows that the ledger takes in a batch, unless no leader says in time.
    pub async fn max_rows(&self) -> Option<u32> {
        Some(self.leader().await.ok()?.ticket.max_rows)
    }

    /// The same, and whether there are limits.
    pub async fn bounds(&self) -> Option<Bounds> {
        let ticket = self.leader().await.ok()?.ticket;
        Some(Bounds { max_rows: ticket.max_rows, has_limits: ticket.has_limits })
    }

    /// Has the ledger take at least that many rows in a batch, and gives its limit. It is safe to call
    /// again after an error.
    pub async fn raise_max_rows(&self, max_rows: u32) -> Result<u32, CallError> {
        let call =
            self.leader().await?.peer.post_json(Route::MaxRows.path(), &MaxRows { max_rows });
        Ok(call.repeatable().json::<MaxRows>().await?.max_rows)
    }

    async fn leader(&self) -> Result<Leader, CallError> {
        let found = timeout(self.0.settings.patience, self.0.finder.find(NO_ID)).await;
        found.map_err(|_| CallError::TimedOut)
    }

    /// Has the leader's status say why no batch comes, until the next is closed. `None` takes that
    /// back. Nothing else depends on it, so it gives up soon, and in silence.
    pub async fn report_stop(&self, reason: Option<&str>) {
        let reason = reason.map(|text| text.chars().take(MOST_NOTICE_CHARS).collect());
        let report = async {
            let leader = self.0.finder.find(NO_ID).await;
            // A stopped submitter takes no other ticket, and batches go on closing meanwhile.
            self.0.compare_clock(leader.ticket.now_ms);
            leader.peer.post_json(Route::Stopped.path(), &StopNotice { reason }).send().await
        };
        let _may_go_untold = timeout(self.0.settings.ticket_timeout, report).await;
    }

    /// A reading of this machine's clock that is not ahead of the ledger's, by which marked times
    /// are corrected. It asks the ledger, briefly, only if it has none.
    pub async fn checked_time(&self) -> Option<CloseTime> {
        let agreed = || self.0.clock_record.lock().agreed();
        if agreed().is_none()
            && let Ok(leader) =
                timeout(self.0.settings.ticket_timeout, self.0.finder.find(NO_ID)).await
        {
            self.0.compare_clock(leader.ticket.now_ms);
        }
        agreed()
    }

    /// Whether this machine's clock was slow when it was last compared with the ledger's.
    pub fn slow_clock(&self) -> Option<SlowClock> {
        self.0.clock_record.lock().slow_clock()
    }

    /// The newest header that the ledger has answered with. Keep it across restarts and give it to
    /// [`Self::remember`], so that a ledger whose disks were rolled back halts and signs no fork.
    pub fn newest_header(&self) -> Option<SignedHeader> {
        self.0.finder.newest_header()
    }

    /// The newest reason why a call failed, for a caller who is still waiting.
    pub fn trouble(&self) -> String {
        self.0.finder.trouble()
    }

    /// Shows `saved` to the ledger with every call, until it answers with a newer header.
    pub fn remember(&self, saved: SignedHeader) {
        self.0.finder.note_saved(saved);
    }

    /// Has every call show the header that `keeper` holds, and every "saved" wait for it to hold
    /// that batch's. Only the first keeper counts.
    pub fn keep_headers_in(&self, keeper: Arc<dyn HeaderKeeper>) {
        self.0.finder.keeper.get_or_init(|| keeper);
    }

    /// Has each fence that this raises noted in `keeper`. Only the first keeper counts.
    pub fn keep_fences_in(&self, keeper: Arc<dyn FenceKeeper>) {
        self.0.fence_keeper.get_or_init(|| keeper);
    }

    /// Notes each fence that anybody raises on `id`, and never ends. A submit that begins after a
    /// note is known to be later than its fence, even once the ledger has restarted.
    pub async fn keep_noting_fences(&self, id: BatchId) {
        const PERIOD: Duration = Duration::from_millis(500);
        loop {
            sleep(PERIOD).await;
            self.0.note_fence(id).await;
        }
    }

    /// Says that the ledger may have been restored, which loses its fences. A later
    /// [`Self::submit_since`] that began before now is not sent, and its outcome is unknown.
    pub fn note_restore(&self) {
        *self.0.restored_by.lock() = Some(Instant::now());
    }

    /// Has the next header hand over to `key`, whose private half every ledger node must already
    /// hold. It is safe to call again after an error.
    pub async fn change_signing_key(&self, key: PublicKey) -> Result<(), CallError> {
        let leader = self.leader().await?;
        leader.peer.post_json(Route::SigningKey.path(), &KeyChange { key }).send().await.map(drop)
    }
}
