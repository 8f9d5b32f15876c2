//! The calls that an exchange makes.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Clock, Entropy, SystemClock, SystemEntropy};
use rootbook_protocol::{BatchId, PublicKey, SignedHeader};
use rootbook_rpc::{CallError, Transport};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::api::{Answer, KeyChange, OUTCOME_PATH, OutcomeQuery, SIGNING_KEY_PATH};
use super::attempts::Submit;
use super::frames::SubmitName;
use super::leader::{Finder, Leader, NO_ID};
use super::outbox::{Chunks, Outbox};
use super::pipeline::Pipeline;
use super::ticket::FENCE_MARGIN;
use super::{Dated, Kind, OpenBatch, Outcome, Pending};

#[derive(Clone, Copy, Debug)]
pub struct SubmitterSettings {
    /// How long after a batch's close, or a call's start, the answer is [`Outcome::Unknown`].
    pub patience: Duration,
    /// The longest that a row of an open batch waits for others to travel with.
    pub linger: Duration,
    /// How long a leader may be silent, besides a few round trips, before every node is asked
    /// whether it still leads.
    pub suspicion: Duration,
    pub retry_pause: Duration,
    /// How long a call for a ticket may go unanswered before another is made.
    pub ticket_timeout: Duration,
    /// Bounds one attempt, from the batch's close to its answer.
    pub attempt_timeout: Duration,
}

impl Default for SubmitterSettings {
    fn default() -> Self {
        Self {
            patience: Duration::from_secs(30),
            linger: Duration::from_millis(2),
            suspicion: Duration::from_millis(150),
            retry_pause: Duration::from_millis(15),
            ticket_timeout: Duration::from_secs(2),
            attempt_timeout: Duration::from_secs(20),
        }
    }
}

/// The exchange's way into the ledger. Clones share one pipeline.
#[derive(Clone)]
pub struct Submitter(Arc<Shared>);

pub(super) struct Shared {
    pub finder: Arc<Finder>,
    pub settings: SubmitterSettings,
    clock: Arc<dyn Clock>,
    entropy: Arc<dyn Entropy>,
    pipeline: Pipeline,
    /// Runs [`Finder::watch`]. Started by the first batch, since making a submitter needs no runtime.
    watcher: OnceLock<AbortOnDropHandle<()>>,
    /// Fences from before this may be lost.
    restored_by: Mutex<Option<Instant>>,
}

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
        let finder = Arc::new(Finder::new(transport, settings));
        let (pipeline, watcher, restored_by) = Default::default();
        Self(Arc::new(Shared { finder, settings, clock, entropy, pipeline, watcher, restored_by }))
    }

    /// Connects to the ledger now, so that the first batch need not.
    pub fn warm_up(&self) {
        self.watch_after(Duration::ZERO);
    }

    /// Starts to submit `batch` now, behind the batch of the previous call, without waiting for
    /// that to be saved.
    pub fn submit(&self, batch: impl Into<Dated>) -> Pending {
        // Read here: on a busy runtime, a whole `outcome` can pass before the task first runs.
        self.submit_since(Instant::now(), batch)
    }

    /// Like [`Self::submit`], for one that `began` before its rows were ready. An `outcome` since
    /// then has ended it.
    pub fn submit_since(&self, began: Instant, batch: impl Into<Dated>) -> Pending {
        let Dated { batch, closed_ms } = batch.into();
        self.start(began, batch.id, batch.after, Outbox::holding(&batch.rows)).close_ms(closed_ms)
    }

    /// Opens batch `id`, to be saved only if `after` is then the last saved id. Its rows go to the
    /// ledger as they are pushed. The batch before it need not be decided yet.
    pub fn open_batch(&self, id: BatchId, after: Option<BatchId>, kind: Kind) -> OpenBatch {
        self.open_batch_since(Instant::now(), id, after, kind)
    }

    /// Like [`Self::open_batch`], for one that `began` earlier. An `outcome` since then has ended it.
    pub fn open_batch_since(
        &self,
        began: Instant,
        id: BatchId,
        after: Option<BatchId>,
        kind: Kind,
    ) -> OpenBatch {
        self.start(began, id, after, Outbox::new(kind))
    }

    fn start(
        &self,
        began: Instant,
        id: BatchId,
        after: Option<BatchId>,
        outbox: Outbox,
    ) -> OpenBatch {
        let (shared, outbox) = (self.0.clone(), Arc::new(outbox));
        // A command that is soon done is spared the handshakes.
        self.watch_after(shared.settings.suspicion);
        let halves = [(); 2].map(|()| shared.entropy.next_u64().to_be_bytes());
        let name = SubmitName(std::array::from_fn(|at| halves.as_flattened()[at]));
        let (place, _untaken) = shared.pipeline.join(id, after, outbox.closed.clone());
        let chunks = Chunks::new(outbox.clone(), shared.settings.linger);
        let submit = Submit { shared, id, after, name, outbox: outbox.clone(), chunks, place };
        let task = AbortOnDropHandle::new(tokio::spawn(submit.run(began)));
        OpenBatch { outbox, clock: self.0.clock.clone(), pending: Pending { task, _untaken } }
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
        let outcome = timeout(self.0.settings.patience, self.0.fence(id)).await;
        outcome.unwrap_or_else(|_| Outcome::Unknown { cause: self.trouble() })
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

    /// Says that the ledger may have been restored, which loses its fences. A later
    /// [`Self::submit_since`] that began before now is not sent, and its outcome is unknown.
    pub fn note_restore(&self) {
        *self.0.restored_by.lock() = Some(Instant::now());
    }

    /// Has the next header hand over to `key`, whose private half every ledger node must already
    /// hold. It is safe to call again after an error.
    pub async fn change_signing_key(&self, key: PublicKey) -> Result<(), CallError> {
        let found = timeout(self.0.settings.patience, self.0.finder.find(NO_ID)).await;
        let leader = found.map_err(|_| CallError::TimedOut)?;
        leader.peer.post_json(SIGNING_KEY_PATH, &KeyChange { key }).send().await.map(drop)
    }
}

impl Shared {
    pub fn was_restored_since(&self, began: Instant) -> bool {
        Some(began) < *self.restored_by.lock()
    }

    /// Asks `outcome` until there is an answer.
    pub async fn fence(&self, id: BatchId) -> Outcome {
        loop {
            let leader = self.finder.find(NO_ID).await;
            let (asked_at, call) =
                (Instant::now(), leader.peer.post_json(OUTCOME_PATH, &OutcomeQuery { id }));
            let answer = tokio::select! {
                biased;
                answer = call.timeout(self.settings.attempt_timeout).json() => answer,
                _ = self.finder.successor(&leader, async {}) => continue,
            };
            match self.outcome_in(&leader, answer) {
                Some(rejected @ Outcome::Rejected(_)) => {
                    // So that a submit which starts as we return is plainly younger than the fence.
                    sleep(asked_at.elapsed().clamp(*FENCE_MARGIN.start(), *FENCE_MARGIN.end()))
                        .await;
                    return rejected;
                }
                Some(outcome) => return outcome,
                None => sleep(self.settings.retry_pause).await,
            }
        }
    }

    /// `None` if the attempt decided nothing.
    pub fn outcome_in(
        &self,
        leader: &Leader,
        answer: Result<Answer, CallError>,
    ) -> Option<Outcome> {
        match answer.inspect_err(|error| self.finder.note_trouble(&leader.peer, error)).ok()? {
            Answer::Saved { batch, root, header } => {
                self.finder.note_saved(*header);
                Some(Outcome::Saved { batch, root })
            }
            Answer::Rejected { reason } => Some(Outcome::Rejected(reason)),
            Answer::Retry => None,
        }
    }
}
