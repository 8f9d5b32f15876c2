//! One submit: its rows go to whoever leads, until there is an outcome.
//!
//! ```text
//! take the ticket ─────────────────────────────┐
//! wait for its turn ─▶ open ─▶ rows as they come ─▶ close ─▶ answer
//!        ▲                                                     │
//!        └── a later leader, "retry" or a broken call, at any step
//! ```

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::channel::oneshot;
use futures::future::pending;
use rootbook_protocol::BatchId;
use rootbook_rpc::{Body, CallError, Route, StatusCode};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::api::{Answer, CLOCK_HEADER, Explained, NEXT_TICKET_HEADER, ROUND_TRIPS_HEADER, Ticket};
use super::frames::{Close, Frame, Open, SubmitName};
use super::leader::{Leader, NO_ID};
use super::outbox::{Chunks, Next, Outbox};
use super::pipeline::{Place, Turn};
use super::request::After;
use super::settings::FULL_DISK_PAUSE;
use super::shared::Shared;
use super::ticket::take_ticket;
use super::{Outcome, Reason, SlowClock};

/// A leader stops naming a request that misses two, and waits on a silent one for 10 s.
const KEEP_ALIVE: Duration = Duration::from_secs(2);
/// An answer may trail a ticket that shows it by this share of `ticket_timeout`, as after a lost packet.
const ANSWER_LAG_DIVISOR: u32 = 4;
/// A call lasts as long as its batch is open, and its rows may take any time to arrive.
const NO_TIMEOUT: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

pub(super) struct Submit {
    pub shared: Arc<Shared>,
    pub id: BatchId,
    pub after: Option<BatchId>,
    pub name: SubmitName,
    pub outbox: Arc<Outbox>,
    pub chunks: Chunks,
    pub place: Place,
    /// Once this is cancelled, the submit ends with its patience.
    pub no_overtime: CancellationToken,
}

/// What to do after an attempt.
enum Step {
    Done(Outcome),
    /// With whoever leads after a pause.
    Again,
    /// The leader lacks rows that it was thought to hold.
    FromFirstRow,
    With(Leader),
}

impl Submit {
    /// `told` gets the outcome before the next submit of the pipeline can have its own.
    pub async fn run(mut self, began: RangeInclusive<Instant>, told: oneshot::Sender<Outcome>) {
        let (shared, outbox) = (self.shared.clone(), self.outbox.clone());
        let got_room_after = OnceLock::new();
        let progress = self.place.progress.clone();
        let turn_to_give_up = self.place.turn_to_give_up();
        let no_overtime = self.no_overtime.clone();
        let _ends_with_the_task = no_overtime.clone().drop_guard();
        let mut told = Some(told);
        let in_its_turn = async {
            self.place.wait_for_room().await;
            got_room_after.get_or_init(|| shared.pipeline.last_decided());
            self.decide(began).await
        };
        // Waiting for room in a pipeline that moves uses up no patience.
        let out_of_patience = async {
            outbox.closed.cancelled().await;
            let mut since = Instant::now();
            loop {
                sleep(shared.settings.patience.saturating_sub(since.elapsed())).await;
                let moved = got_room_after.get().copied();
                match moved.unwrap_or_else(|| shared.pipeline.last_decided()) {
                    Some(moved) if moved > since => since = moved,
                    _ => break,
                }
            }
            tokio::select! {
                biased;
                () = no_overtime.cancelled() => return,
                () = turn_to_give_up => {}
            }
            tell(&mut told, Outcome::Unknown { cause: shared.finder.trouble() });
            progress.send_modify(|it| it.is_in_overtime = true);
            no_overtime.cancelled().await;
        };
        let outcome = tokio::select! {
            biased;
            outcome = in_its_turn => shared.kept(outcome).await,
            () = out_of_patience => Outcome::Unknown { cause: shared.finder.trouble() },
        };
        shared.pipeline.note(&outcome);
        tell(&mut told, self.place.pass_on(outcome).await);
    }

    async fn decide(&mut self, began: RangeInclusive<Instant>) -> Outcome {
        let (shared, id, progress) = (self.shared.clone(), self.id, self.place.progress.clone());
        let outbox = self.outbox.clone();
        let unknown = |cause: &str| Outcome::Unknown { cause: cause.into() };
        // Runs beside the attempts, and ends only if the submit can have no ticket.
        let taking_ticket = async {
            if shared.was_restored_since(*began.end()) {
                return unknown(
                    "a restore may have come meanwhile: the exchange was opened since, or its key was \
                     replaced, or its roster.toml is older than its key",
                );
            }
            let Some(Ticket { ticket, last_id, now_ms, .. }) =
                take_ticket(&shared, id, &began).await
            else {
                return unknown(
                    "it was not sent, since `outcome` may have been asked after it began",
                );
            };
            progress.send_modify(|it| (it.ticket, it.last_id) = (Some(ticket), last_id));
            let (was_slow, compared_at) = (shared.compare_clock(now_ms).is_some(), Instant::now());
            // It may fall back while the batch is open, which shows with no further call.
            let has_fallen_back = |then_ms: u64| {
                let ledger_ms = then_ms.saturating_add(compared_at.elapsed().as_millis() as u64);
                SlowClock::between(ledger_ms, shared.clock.unix_ms()).is_some()
            };
            // A saved id keeps the time that it has.
            if last_id < Some(id)
                && !outbox.close_time().await.is_stated()
                && (was_slow || now_ms.is_some_and(has_fallen_back))
                && let Err(slow) = shared.await_agreeing_clocks().await
            {
                return unknown(&format!("it was not sent, since {slow}"));
            }
            outbox.dated.cancel();
            pending().await
        };
        tokio::select! {
            biased;
            outcome = taking_ticket => outcome,
            outcome = self.keep_trying() => outcome,
        }
    }

    async fn keep_trying(&mut self) -> Outcome {
        let shared = self.shared.clone();
        // The rows need no ticket, so they set out for the last leader while that is asked for one.
        let mut leader = tokio::select! {
            biased;
            leader = shared.finder.known_after(None) => leader,
            // The ticket came, but the leader that gave it has been forgotten since.
            _ticket = self.place.ticket() => shared.finder.find(NO_ID).await,
            never = self.chunks.pack_ahead() => match never {},
        };
        let mut check_every = shared.settings.ticket_timeout;
        loop {
            match self.try_with(&leader, &mut check_every).await {
                Step::Done(outcome) => return outcome,
                Step::Again => leader = self.next_leader(&leader).await,
                Step::FromFirstRow if leader.ticket.held.take().is_some() => {}
                Step::FromFirstRow => leader = self.next_leader(&leader).await,
                Step::With(successor) => leader = successor,
            }
        }
    }

    async fn next_leader(&self, last: &Leader) -> Leader {
        let Shared { finder, settings, .. } = &*self.shared;
        let after_pause = async {
            sleep(settings.retry_pause).await;
            finder.find(NO_ID).await
        };
        tokio::select! {
            biased;
            successor = finder.known_after(Some(last.term())) => successor,
            leader = after_pause => leader,
        }
    }

    async fn try_with(&mut self, leader: &Leader, check_every: &mut Duration) -> Step {
        let (shared, outbox, limit) =
            (self.shared.clone(), self.outbox.clone(), leader.ticket.max_rows);
        if outbox.count() > limit {
            return self.refuse_as_too_large(limit).await;
        }
        let turn = tokio::select! {
            biased;
            turn = self.place.wait_for_turn(leader.term()) => turn,
            never = self.chunks.pack_ahead() => match never {},
        };
        // Whether the next batch of the pipeline may be sent once this one's close is logged.
        let releases_next = match turn {
            Turn::Now => true,
            Turn::WithLaterLeader => return Step::Again,
            Turn::BehindRejected { id: after } => match self.fence().await {
                // A saved id can only be a repeat, and its rows are still to be compared.
                Outcome::Saved { .. } => false,
                too_low @ Outcome::Rejected(Reason::IdTooLow { .. }) => return Step::Done(too_low),
                _ => {
                    return Step::Done(Outcome::Rejected(Reason::AfterRejected { after: after.0 }));
                }
            },
            Turn::BehindUnknown => {
                let cause = "an earlier batch in the pipeline has no outcome".into();
                return Step::Done(Outcome::Unknown { cause });
            }
        };
        let (id, name, progress) = (self.id, self.name, self.place.progress.clone());
        let has_status = AtomicBool::new(false);
        let next_ticket = OnceLock::new();
        // A leader reads a request until it gives the status line, and answers as it decides the close.
        // A rejection saves no id, so only the ticket shows that.
        let is_lost = |last_id: Option<BatchId>, ticket: u64| {
            let is_repeat = leader.ticket.last_id.max(progress.borrow().last_id) >= Some(id);
            let is_decided =
                last_id >= Some(id) || next_ticket.get().is_some_and(|it| ticket >= *it);
            !has_status.load(Relaxed) || (!is_repeat && is_decided)
        };
        let overdue = async {
            outbox.closed.cancelled().await;
            until_overdue(&shared, leader, name, *check_every, is_lost).await;
            // It may only have been slow, so the next one gets longer.
            *check_every = (2 * *check_every).min(shared.settings.attempt_timeout);
        };
        let answer = tokio::select! {
            biased;
            answer = self.send(leader, releases_next, &has_status, &next_ticket) => answer,
            successor = shared.finder.successor(leader, outbox.closed.cancelled()) => return Step::With(successor),
            () = overdue => Err(CallError::TimedOut),
        };
        match answer.as_ref().err().and_then(CallError::status) {
            Some(StatusCode::CONFLICT) => Step::FromFirstRow,
            Some(StatusCode::INSUFFICIENT_STORAGE) if shared.settings.waits_for_room => {
                let _undecided = shared.outcome_in(leader, answer);
                sleep(FULL_DISK_PAUSE).await;
                Step::Again
            }
            Some(StatusCode::INSUFFICIENT_STORAGE) => self.refuse(Reason::DiskFull).await,
            _ => shared.outcome_in(leader, answer).map_or(Step::Again, Step::Done),
        }
    }

    /// `limit` may be from an old ticket, and have been raised since.
    async fn refuse_as_too_large(&self, limit: u32) -> Step {
        let if_raised = async || {
            let leader = self.shared.finder.find(NO_ID).await;
            (leader.ticket.max_rows > limit).then_some(Step::With(leader))
        };
        self.outbox.closed.cancelled().await;
        if let Some(again) = if_raised().await {
            return again;
        }
        match self.refuse(Reason::TooManyRows { limit }).await {
            // Another writer may just have saved these very rows, under a higher limit.
            other @ Step::Done(Outcome::Rejected(Reason::SavedWithOtherRows { .. })) => {
                if_raised().await.unwrap_or(other)
            }
            refused => refused,
        }
    }

    /// Only the log can say "rejected": the id may be saved, or about to be by an earlier submit.
    async fn refuse(&self, reason: Reason) -> Step {
        match (self.fence().await, reason) {
            // Saved since the leader looked. Next time it compares the rows.
            (Outcome::Saved { .. }, Reason::DiskFull) => Step::Again,
            (Outcome::Saved { batch, .. }, _) => {
                Step::Done(Outcome::Rejected(Reason::SavedWithOtherRows { batch }))
            }
            _ => Step::Done(Outcome::Rejected(reason)),
        }
    }

    /// A fence ends every submit of this id, from any process. So it waits until the caller has
    /// closed the batch: one that is still open may yet be abandoned, and must then end nothing.
    /// Nor may one in overtime, whose caller may have sent the batch again.
    async fn fence(&self) -> Outcome {
        self.outbox.closed.cancelled().await;
        self.no_overtime.cancel();
        if self.place.progress.borrow().is_in_overtime {
            return pending().await;
        }
        self.shared.fence(self.id).await
    }

    /// The status line comes once the close is in the log, and the body once it is decided.
    async fn send(
        &mut self,
        leader: &Leader,
        releases_next: bool,
        has_status: &AtomicBool,
        next_ticket: &OnceLock<u64>,
    ) -> Result<Answer, CallError> {
        let (frames, queued) = unbounded();
        let call =
            leader.peer.post(Route::SubmitFrames.path(), Body::stream(queued)).timeout(NO_TIMEOUT);
        let call =
            call.header(ROUND_TRIPS_HEADER, self.shared.finder.round_trips.read().to_string());
        let call = call.header(CLOCK_HEADER, self.shared.clock.unix_ms());
        // This leader's disk may have been put back since it gave the ticket, so it must see our
        // newest header.
        let Some(call) = self.shared.finder.showing_header(call) else { return Ok(Answer::Retry) };
        let reply = tokio::select! {
            biased;
            _too_many_rows = self.write(leader, Writer(frames)) => return Ok(Answer::Retry),
            reply = call.send() => reply?,
        };
        has_status.store(true, Relaxed);
        let announced = reply.headers().get(NEXT_TICKET_HEADER);
        if let Some(ticket) = announced.and_then(|it| it.to_str().ok()?.parse().ok()) {
            next_ticket.get_or_init(|| ticket);
        }
        if let Some(keeper) = self.shared.finder.keeper.get() {
            keeper.clone().expect_header();
        }
        // Without this header the close is in no log, as when a full leader answers a repeat.
        if releases_next && reply.headers().contains_key(NEXT_TICKET_HEADER) {
            self.place.progress.send_modify(|progress| progress.logged_in = Some(leader.term()));
        }
        let Explained { answer, shortfalls, breaches } = reply.json().await?;
        self.outbox.breaches.set(breaches);
        self.outbox.shortfalls.set(shortfalls);
        Ok(answer)
    }

    /// Writes a request's body. Ends only if the batch passes the ledger's limit.
    async fn write(&mut self, leader: &Leader, body: Writer) {
        let (id, term, kind, submit) = (self.id, leader.term(), self.outbox.kind, self.name);
        body.put(Frame::Open(Open { id, term, kind, submit }));
        let mut index = self.chunks.index_after(self.rows_held_by(leader));
        let (rows, digest, close_time) = loop {
            match timeout(KEEP_ALIVE, self.chunks.get(index)).await {
                Ok(Next::Chunk(chunk)) if chunk.end_row() > leader.ticket.max_rows => return,
                Ok(Next::Chunk(chunk)) => {
                    body.put(Frame::Rows(chunk));
                    index += 1;
                }
                Ok(Next::Close { rows, digest, close_time }) => break (rows, digest, close_time),
                Err(_quiet) => body.put(Frame::KeepAlive),
            }
        };
        self.place.progress.send_modify(|progress| progress.digest = Some(digest));
        let ticket = self.place.ticket().await;
        self.outbox.dated.cancelled().await;
        let last_id = self.place.progress.borrow().last_id;
        let (after, after_rows) = match (self.place.before(), self.after) {
            // A full leader answers a repeat without logging it, and so may not have its digest.
            (Some((id, its)), _) if its.are_all_saved() => (Some(After::saved(id)), None),
            (Some((id, its)), _) => {
                (Some(After { id, ticket: its.ticket.unwrap_or(ticket) }), its.digest)
            }
            (None, Some(id)) if Some(id) == last_id => (Some(After::saved(id)), None),
            (None, after) => (after.map(|id| After { id, ticket }), None),
        };
        let closed_ms = Some(self.shared.clock_record.lock().date(close_time));
        if let Some(note) = self.outbox.note() {
            body.put(Frame::Note(note));
        }
        if let Some(flows) = Some(self.outbox.flows()).filter(|flows| !flows.is_empty()) {
            body.put(Frame::Flows(flows));
        }
        body.put(Frame::Close(Close { ticket, rows, digest, closed_ms, after, after_rows }));
        drop(body);
        pending().await
    }

    /// How many rows to skip. A guess that is too high gets a 409, and all are then sent again.
    fn rows_held_by(&self, leader: &Leader) -> u32 {
        match leader.ticket.held {
            Some(held) if held.submit == self.name => held.rows,
            // Our close was logged once, and the leader holds some other batch. That is most likely
            // the one pipelined behind ours, so send the close alone.
            Some(_) if self.place.progress.borrow().logged_in.is_some() => u32::MAX,
            _ => 0,
        }
    }
}

/// Only the first outcome is told.
fn tell(told: &mut Option<oneshot::Sender<Outcome>>, outcome: Outcome) {
    let _nobody_waits = told.take().map(|told| told.send(outcome));
}

/// Ends once a closed batch's request or answer seems lost, but not while `leader` is reading it.
async fn until_overdue(
    shared: &Shared,
    leader: &Leader,
    name: SubmitName,
    check_every: Duration,
    is_lost: impl Fn(Option<BatchId>, u64) -> bool,
) {
    let mut read_at = Instant::now();
    loop {
        sleep(check_every).await;
        let Ticket { term, reading, last_id, ticket, .. } = shared.finder.find(NO_ID).await.ticket;
        if term != leader.term() {
            return;
        } else if reading.contains(&name) {
            read_at = Instant::now();
        } else if read_at.elapsed() >= shared.settings.attempt_timeout {
            return;
        } else if is_lost(last_id, ticket) {
            // A ticket waits for the same slot as the answer, and may pass it on the way. Sending the
            // batch again would take another slot from an anchor that is slow already.
            sleep(shared.settings.ticket_timeout / ANSWER_LAG_DIVISOR).await;
            if is_lost(last_id, ticket) {
                return;
            }
        }
    }
}

/// The body of a request, which ends when this is dropped.
struct Writer(UnboundedSender<std::io::Result<bytes::Bytes>>);

impl Writer {
    fn put(&self, frame: Frame) {
        let _the_reply_says_why = self.0.unbounded_send(Ok(frame.encode()));
    }
}
