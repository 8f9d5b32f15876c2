//! Sends batches in order, and keeps at each until its outcome is certain or patience runs out.

use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use rootbook_host::{Clock, SystemClock};
use rootbook_protocol::{Digest, PublicKey, SignedHeader};
use rootbook_wire::{Body, Call, CallError, Peer, StatusCode, Transport};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::api::{AFTER_ROWS_HEADER, OUTCOME_PATH, SIGNING_KEY_PATH, SUBMIT_PATH, TIME_HEADER};
use super::api::{Answer, KeyChange, OutcomeQuery};
use super::early::{EarlyUpload, Forecast};
use super::leader::{Finder, Leader};
use super::request::{After, Attempt, Request};
use super::{Batch, Dated, Outcome, Reason};

const FENCE_MARGIN: RangeInclusive<Duration> =
    Duration::from_millis(5)..=Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub struct SubmitterSettings {
    /// How long a call keeps trying before it answers [`Outcome::Unknown`].
    pub patience: Duration,
    /// How long a leader may be silent before the others are asked whether it still leads.
    pub suspicion: Duration,
    pub retry_pause: Duration,
    pub ticket_timeout: Duration,
    /// Bounds one attempt, from its first byte to its answer.
    pub attempt_timeout: Duration,
}

impl Default for SubmitterSettings {
    fn default() -> Self {
        Self {
            patience: Duration::from_secs(30),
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

struct Shared {
    finder: Finder,
    settings: SubmitterSettings,
    clock: Arc<dyn Clock>,
    newest: Mutex<Option<Running>>,
    forecast: Mutex<Option<Forecast>>,
    /// Fences from before this may be lost.
    restored_by: Mutex<Option<Instant>>,
}

/// A submit, as the one behind it in the pipeline sees it.
#[derive(Clone)]
struct Running {
    id: u64,
    rows: Digest,
    progress: watch::Receiver<Progress>,
    /// Alive as long as its [`Pending`].
    is_pending: Weak<()>,
}

/// The outcome of a submit. Dropping it stops the retries and leaves the outcome unknown.
///
/// While it lives, the next submit is saved only behind these very rows. That goes by the caller,
/// and not by whether an answer has come: a rejection that nobody has looked at must pass on too.
#[must_use]
pub struct Pending {
    task: AbortOnDropHandle<Outcome>,
    _is_pending: Arc<()>,
}

impl Future for Pending {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome> {
        let ended = Pin::new(&mut self.task).poll(context);
        ended.map(|it| it.unwrap_or_else(|error| Outcome::Unknown { cause: error.to_string() }))
    }
}

#[derive(Clone, Copy, Default)]
struct Progress {
    ticket: Option<u64>,
    /// The newest term whose leader has put it in the log.
    ordered_in: Option<u64>,
    ending: Ending,
}

/// The outcome of the first submit of a pipeline, up to this one, that was not saved.
#[derive(Clone, Copy, Default)]
enum Ending {
    AllSaved,
    Rejected,
    #[default]
    Unknown,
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
        let finder = Finder::new(transport, settings);
        let (newest, forecast, restored_by) = Default::default();
        Self(Arc::new(Shared { finder, settings, clock, newest, forecast, restored_by }))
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
        let closed_ms = closed_ms.unwrap_or_else(|| self.0.clock.unix_ms());
        let ((progress, watched), is_pending) = (watch::channel(Progress::default()), Arc::new(()));
        let previous = self.0.newest.lock().replace(Running {
            id: batch.id,
            rows: Digest(batch.rows.digest()),
            progress: watched,
            is_pending: Arc::downgrade(&is_pending),
        });
        let predecessor = previous.filter(|previous| {
            previous.is_pending.strong_count() > 0
                && batch.after.map_or(previous.id < batch.id, |after| after == previous.id)
        });
        let shared = self.0.clone();
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let mut submit = Submit { shared: &shared, batch, closed_ms, predecessor, progress };
            let outcome = shared.patiently(submit.run(began)).await;
            submit.pass_on(&outcome).await;
            outcome
        }));
        Pending { task, _is_pending: is_pending }
    }

    /// Says what became of `id`. Unless it is saved, this ends every submit of it that is under
    /// way, from any process, so "rejected" stays true until somebody submits it afresh.
    pub async fn outcome(&self, id: u64) -> Outcome {
        self.0.patiently(self.0.fence(id)).await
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
        let found = timeout(self.0.settings.patience, self.0.finder.find(0)).await;
        let leader = found.map_err(|_| CallError::TimedOut)?;
        leader.peer.post_json(SIGNING_KEY_PATH, &KeyChange { key }).send().await.map(drop)
    }
}

impl Shared {
    async fn patiently(&self, work: impl Future<Output = Outcome>) -> Outcome {
        let outcome = timeout(self.settings.patience, work).await;
        outcome.unwrap_or_else(|_| Outcome::Unknown { cause: self.finder.trouble() })
    }

    async fn fence(&self, id: u64) -> Outcome {
        loop {
            let leader = self.finder.find(id).await;
            let (asked_at, call) =
                (Instant::now(), leader.peer.post_json(OUTCOME_PATH, &OutcomeQuery { id }));
            let answer = call.timeout(self.settings.attempt_timeout).json();
            if let Some(outcome) = self.settle(&leader, id, answer).await {
                if let Outcome::Rejected(_) = outcome {
                    // So that a submit which starts as we return is plainly younger than the fence.
                    sleep(asked_at.elapsed().clamp(*FENCE_MARGIN.start(), *FENCE_MARGIN.end()))
                        .await;
                }
                return outcome;
            }
        }
    }

    /// The outcome that `answer` gives, or `None` once it is time to try again.
    async fn settle(
        &self,
        leader: &Leader,
        id: u64,
        answer: impl Future<Output = Result<Answer, CallError>>,
    ) -> Option<Outcome> {
        let answer = tokio::select! {
            biased;
            answer = answer => answer,
            _ = self.finder.successor(leader, id) => return None,
        };
        match answer {
            Ok(Answer::Saved { batch, root, header }) => {
                self.finder.note_saved(*header);
                return Some(Outcome::Saved { batch, root });
            }
            Ok(Answer::Rejected { reason }) => return Some(Outcome::Rejected(reason)),
            Ok(Answer::Retry) => {}
            Err(error) => self.finder.note_trouble(&leader.peer, &error),
        }
        sleep(self.settings.retry_pause).await;
        None
    }
}

struct Submit<'a> {
    shared: &'a Shared,
    batch: Batch,
    closed_ms: u64,
    predecessor: Option<Running>,
    progress: watch::Sender<Progress>,
}

impl Submit<'_> {
    async fn run(&mut self, began: Instant) -> Outcome {
        let (shared, id) = (self.shared, self.batch.id);
        if Some(began) < *shared.restored_by.lock() {
            let cause = "the exchange's key was replaced meanwhile, as by a restore".into();
            return Outcome::Unknown { cause };
        }
        // In this order, so that the small call does not queue behind the large one.
        let (mut leader, mut early) =
            join(shared.finder.find(id), async { self.start_early() }).await;
        // Ticket 0 is older than every fence.
        let ticket =
            if self.was_overtaken(&leader, began).await { 0 } else { leader.ticket.ticket };
        self.progress.send_modify(|progress| progress.ticket = Some(ticket));
        let limit = leader.ticket.max_rows;
        // Only the log can say "rejected": the id may be saved, or about to be by an earlier submit.
        if self.batch.rows.count() > limit {
            return Outcome::Rejected(match shared.fence(id).await {
                Outcome::Saved { batch, .. } => Reason::SavedWithOtherRows { batch },
                _ => Reason::TooManyRows { limit },
            });
        }
        loop {
            let attempt = Attempt { ticket, term: leader.ticket.term };
            let (after, may_be_followed) = match self.wait_for_turn(attempt).await {
                Turn::Now(after) => (after, true),
                // A saved id can only be a repeat, and its rows are still to be compared.
                Turn::BehindRejected(after) => match shared.fence(id).await {
                    Outcome::Saved { .. } => (Some(after), false),
                    too_low @ Outcome::Rejected(Reason::IdTooLow { .. }) => return too_low,
                    _ => return Outcome::Rejected(Reason::AfterRejected { after: after.id }),
                },
                Turn::BehindUnknown => {
                    let cause = "an earlier batch in the pipeline has no outcome".into();
                    return Outcome::Unknown { cause };
                }
                Turn::WithNewerLeader => {
                    leader = shared.finder.search(id, attempt.term + 1).await;
                    continue;
                }
            };
            let request = Request { id, attempt, after, rows: self.batch.rows.clone() };
            let answer = self.send(&leader, request, early.take(), may_be_followed);
            match shared.settle(&leader, id, answer).await {
                Some(full @ Outcome::Rejected(Reason::DiskFull)) => match shared.fence(id).await {
                    // Saved since the leader looked. Next time it compares the rows.
                    Outcome::Saved { .. } => sleep(shared.settings.retry_pause).await,
                    _ => return full,
                },
                Some(outcome) => return outcome,
                None => {}
            }
            leader = shared.finder.find(id).await;
        }
    }

    async fn pass_on(&mut self, outcome: &Outcome) {
        let mut before = Ending::AllSaved;
        if let Some(Running { progress, .. }) = &mut self.predecessor {
            while progress.changed().await.is_ok() {}
            before = progress.borrow().ending;
        }
        let ending = match (before, outcome) {
            (_, Outcome::Rejected(_)) => Ending::Rejected,
            (Ending::AllSaved, Outcome::Unknown { .. }) => Ending::Unknown,
            _ => before,
        };
        self.progress.send_modify(|progress| progress.ending = ending);
    }

    /// Behind a predecessor the ticket cannot be foretold, and its round trip delays nothing.
    fn start_early(&self) -> Option<EarlyUpload> {
        let forecast = self.shared.forecast.lock().take();
        let Forecast { peer, attempt } = forecast.filter(|_| self.predecessor.is_none())?;
        let Batch { id, after, ref rows } = self.batch;
        let after = after.map(|id| After { id, ticket: attempt.ticket });
        let request = Request { id, attempt, after, rows: rows.clone() };
        Some(EarlyUpload::start(&peer, &request, |body| self.call(&peer, body)))
    }

    /// Whether `outcome` may have said "rejected" for this id after `began`.
    ///
    /// To the ledger, a submit that had no ticket yet is one that started later. Only the two
    /// sides' stopwatches tell them apart, and a doubt rejects a batch that could be saved.
    async fn was_overtaken(&self, leader: &Leader, began: Instant) -> bool {
        let is_clear = |leader: &Leader| {
            leader
                .ticket
                .fenced_ms_ago
                .is_none_or(|ago| Duration::from_millis(ago) >= began.elapsed())
        };
        // The age was read at some point of a call that may have been slow. Another may clear it.
        !is_clear(leader) && !is_clear(&self.shared.finder.find(self.batch.id).await)
    }

    /// Waits until the predecessor is in this leader's log, or has ended. The ledger passes on only
    /// the rejections that are in its log, so any other is passed on here.
    async fn wait_for_turn(&mut self, attempt: Attempt) -> Turn {
        let Some(Running { id, progress, .. }) = &mut self.predecessor else {
            return Turn::Now(self.batch.after.map(|id| After { id, ticket: attempt.ticket }));
        };
        let ended = progress.wait_for(|seen| seen.ordered_in >= Some(attempt.term)).await.is_err();
        let Progress { ticket, ordered_in, ending } = *progress.borrow();
        let after = After { id: *id, ticket: ticket.unwrap_or(attempt.ticket) };
        match ending {
            _ if ordered_in > Some(attempt.term) && !ended => Turn::WithNewerLeader,
            _ if ordered_in >= Some(attempt.term) => Turn::Now(Some(after)),
            Ending::AllSaved => Turn::Now(Some(after)),
            Ending::Rejected => Turn::BehindRejected(after),
            Ending::Unknown => Turn::BehindUnknown,
        }
    }

    fn call(&self, leader: &Peer, body: Body) -> Call {
        let mut call =
            leader.post(SUBMIT_PATH, body).header(TIME_HEADER, self.closed_ms.to_string());
        if let Some(predecessor) = &self.predecessor {
            call = call.header(AFTER_ROWS_HEADER, predecessor.rows.to_string());
        }
        call.timeout(self.shared.settings.attempt_timeout)
    }

    async fn send(
        &self,
        Leader { peer, .. }: &Leader,
        request: Request,
        early: Option<EarlyUpload>,
        may_be_followed: bool,
    ) -> Result<Answer, CallError> {
        // The status line comes once the request is in the log, and the body once it is decided.
        let sent = match early.and_then(|early| early.finish(peer, &request)) {
            Some(finishing) => finishing.await,
            None => self.call(peer, Body::joined(request.encode())).send().await,
        };
        match sent {
            Ok(reply) => {
                let term = request.attempt.term;
                let forecast = Forecast::read(peer, term, &reply);
                // With none, it is in no log: a leader whose disk is full answers repeats so.
                if forecast.is_some() && may_be_followed {
                    self.progress.send_modify(|progress| progress.ordered_in = Some(term));
                }
                let answer = reply.json().await?;
                *self.shared.forecast.lock() = forecast.filter(|_| answer != Answer::Retry);
                Ok(answer)
            }
            Err(error) if error.status() == Some(StatusCode::INSUFFICIENT_STORAGE) => {
                Ok(Answer::Rejected { reason: Reason::DiskFull })
            }
            Err(error) => Err(error),
        }
    }
}

enum Turn {
    Now(Option<After>),
    WithNewerLeader,
    BehindRejected(After),
    BehindUnknown,
}
