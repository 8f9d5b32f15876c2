//! One request's batch on its way into the leader's log: open, rows, close. Every format goes through
//! this.
//!
//! A request that is refused has no close in any log that could save it.

use std::future::pending;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{self, BoxFuture, Either};
use futures::{FutureExt, stream};
use rootbook_io::{Lane, reached};
use rootbook_protocol::{BatchId, Digest, Header};
use rootbook_raft::{LogId, Refused, Term};
use rootbook_rpc::{Body, BodyReader, Refusal, Response, StatusCode, reply};
use rootbook_submit::api::{Answer, Explained, NEXT_TICKET_HEADER};
use rootbook_submit::frames::{self, SubmitName};
use rootbook_submit::{ChunkTable, Flows, Kind, Note, Reason, RowsChunk};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use crate::leader::batch_rules;
use crate::leader::reading::Listed;
use crate::leader::term::{Leader, Proposed, busy, deposed, refusal};
use crate::node::Node;
use crate::node::timings::Stage;
use crate::rules::command::{Close, Open, Submit, Ticket};
use crate::rules::execute::repeat;
use crate::rules::result::CommandResult;
use crate::rules::sequencer::{Closing, Gap, Received};
use crate::storing::queue;

/// A request's permit to keep a batch in memory. Take it before reading any of its body.
pub struct Admission {
    node: Arc<Node>,
    leader: Arc<Leader>,
    arrived: Instant,
    _permit: OwnedSemaphorePermit,
}

pub struct Upload {
    admission: Admission,
    received: Received,
    /// With one, another request may carry on where this one ends.
    name: Option<Arc<Listed>>,
    /// The newest entry of rows, until it is in the log. Rows that come meanwhile make the next.
    proposed: Option<Proposed>,
    pub note: Option<Note>,
    pub flows: Flows,
}

impl Admission {
    pub fn take(node: &Arc<Node>) -> Result<Self, Refusal> {
        let _permit = node.admissions.clone().try_acquire_owned().map_err(|_| busy())?;
        let (leader, _) = node.require_leader()?;
        Ok(Self { node: node.clone(), leader, arrived: Instant::now(), _permit })
    }

    pub fn term(&self) -> Term {
        self.leader.term
    }

    pub fn max_rows(&self) -> Result<u32, Refusal> {
        Ok(self.node.view().ok_or_else(deposed)?.state.max_rows)
    }

    /// `term` is the one that the attempt was meant for.
    pub fn open(
        self,
        id: BatchId,
        kind: Kind,
        term: Term,
        name: Option<SubmitName>,
    ) -> Result<Upload, Refusal> {
        if term != self.term() {
            return Err(Refusal::unavailable("the attempt was meant for another term"));
        }
        let made_up =
            |number| SubmitName((u128::from(term.0) << 64 | u128::from(number)).to_be_bytes());
        let open = |number: u64| Open { id, kind, submit: name.unwrap_or(made_up(number)) };
        let received = self.leader.sequencer().begin(open);
        let name = name.map(|name| self.leader.reading.enter(name));
        Ok(Upload {
            admission: self,
            received,
            name,
            proposed: None,
            note: None,
            flows: Flows::default(),
        })
    }
}

impl Upload {
    /// Takes the next chunk. It is logged while [`Self::read`] waits, or by the close.
    /// A chunk that ends within the rows so far is ignored.
    pub fn push(&mut self, chunk: RowsChunk) -> Result<(), Refusal> {
        check_count(chunk.end_row(), self.admission.max_rows()?)?;
        let next_row = self.received.chunks.last().map_or(chunk.first_row, RowsChunk::end_row);
        if chunk.first_row == next_row {
            self.received.chunks.push(chunk);
        } else if chunk.end_row() > next_row {
            return Err(Refusal::bad_request("a chunk does not begin where the last one ended"));
        }
        Ok(())
    }

    /// The body's next bytes, or `None` at its end. Meanwhile it logs the rows so far.
    pub async fn read(&mut self, body: &mut BodyReader) -> Result<Option<Bytes>, Refusal> {
        let leader = self.admission.leader.clone();
        self.name.iter().for_each(|listed| listed.await_bytes());
        loop {
            if self.proposed.is_none() {
                let rows = self.received.chunks.last().map_or(0, RowsChunk::end_row);
                let may_open = leader.may_open(rows) && check_archive(&self.admission.node).is_ok();
                let mut sequencer = leader.sequencer();
                let record = sequencer.rows(&mut self.received, may_open).map_err(gap)?;
                self.proposed = record.map(|record| leader.propose(&sequencer, record));
            }
            tokio::select! {
                biased;
                () = leader.over.cancelled() => return Err(deposed()),
                logged = self.logged(), if self.proposed.is_some() => logged?,
                bytes = body.next() => {
                    self.name.iter().for_each(|listed| listed.hear_bytes());
                    return bytes;
                }
            }
        }
    }

    /// Waits until the rows that were proposed are in the log. Cancel-safe.
    async fn logged(&mut self) -> Result<(), Refusal> {
        let Some(proposed) = &mut self.proposed else { return Ok(()) };
        let logged = proposed.await;
        self.proposed = None;
        match logged {
            Ok(_) => {}
            // The close tries again, and a repeat of a saved id needs no log at all.
            Err(Refused::DiskFull) => {
                reached!("ledger: a full disk refuses rows of an open batch");
                self.abort();
            }
            Err(refused) => return Err(refusal(refused)),
        }
        Ok(())
    }

    pub fn abort(&self) {
        self.admission.leader.log_if_any(|sequencer| sequencer.abort(self.received.open));
    }

    /// Returns once the close is in the log.
    pub async fn close(mut self, close: frames::Close) -> Result<Closed, Refusal> {
        let (received_at, leader) = (Instant::now(), self.admission.leader.clone());
        let node = self.admission.node.clone();
        let close = self.admit(close).await?;
        *leader.exchange_stop.lock() = None;
        if let Some(repeat) = self.repeat_of_no_rows(&close).await {
            return Ok(repeat);
        }
        batch_rules::log_before_a_batch(&node).await?;
        let (position, was_logged_earlier) = match self.log_close(close.clone()).await {
            Err(full) if full.status == StatusCode::INSUFFICIENT_STORAGE => {
                return self.refuse_for_room(close, full).await;
            }
            logged => logged?,
        };
        if was_logged_earlier {
            // Its rows were damaged, so they must all come again.
            let is_void = |result| result == Some(CommandResult::Void);
            if node.views.result_at(position).now_or_never().is_some_and(is_void) {
                return Err(gap(Gap));
            }
        } else {
            node.timings.reached_at(position, Stage::Arrived, self.admission.arrived);
            node.timings.reached_at(position, Stage::Received, received_at);
        }
        let id = self.received.open.id;
        let answer = async move {
            let result = leader.result(position).await;
            let shortfalls = node.shortfalls.take(position);
            let shortfalls = result.map_or(Vec::new(), |_| shortfalls);
            let answer = answer(&node, id, result).await;
            let breaches = match answer {
                Answer::Rejected { reason } => node.breaches.of((id, close.digest), reason),
                _ => Vec::new(),
            };
            Explained { answer, shortfalls, breaches }
        };
        Ok(Closed { answer: answer.boxed(), next_ticket: Some(position.index) })
    }

    async fn admit(&mut self, close: frames::Close) -> Result<Close, Refusal> {
        let frames::Close { ticket, rows, digest, closed_ms, after, after_rows } = close;
        let node = &self.admission.node;
        let ticket = Ticket(ticket);
        if ticket > node.view().ok_or_else(deposed)?.state.ticket {
            return Err(Refusal::bad_request("no such ticket has been issued"));
        }
        node.history.require_header_of(self.received.open.id).await?;
        let time_ms = node.clocks.batch_time_ms(closed_ms).await?;
        let close = Close {
            ticket,
            rows,
            digest: Digest(digest),
            time_ms,
            after,
            after_rows: after_rows.map(Digest),
            limits_id: true,
            note: self.note.take(),
            flows: self.flows.clone(),
        };
        Ok(node.view().ok_or_else(deposed)?.state.spared(self.received.open.id, close))
    }

    /// Gives the close's position, and whether an earlier attempt logged it.
    async fn log_close(&mut self, mut close: Close) -> Result<(LogId, bool), Refusal> {
        let leader = self.admission.leader.clone();
        check_archive(&self.admission.node)?;
        self.logged().await?;
        let (room, mut must_wait) = (leader.room().await?, false);
        let proposed = loop {
            if must_wait {
                close = leader.spared_in_pipeline(close).await?;
            }
            let mut sequencer = leader.sequencer();
            if !must_wait && leader.may_blame_the_one_before(&sequencer, &close) {
                must_wait = true;
                continue;
            }
            break match sequencer.close(&self.received, close.clone()) {
                Ok(Closing::Log(record)) => leader.propose(&sequencer, record),
                Ok(Closing::Logged(position)) => return Ok((position, true)),
                Err(Gap) if self.received.is_from_start() => {
                    return Err(Refusal::bad_request("the rows do not match the close's digest"));
                }
                Err(Gap) => return Err(gap(Gap)),
            };
        };
        Ok((leader.hold_room(room, proposed).await?, false))
    }

    /// No rows are the same rows in either kind, but a header's mark includes the kind. A repeat
    /// changes nothing, so this one is answered without the log, whose rules would tell them apart.
    async fn repeat_of_no_rows(&mut self, close: &Close) -> Option<Closed> {
        let (node, open) = (&self.admission.node, self.received.open);
        if close.rows > 0
            || close.note.is_some()
            || open.id > node.view()?.state.last_id
            || !(Submit { open, close: close.clone() })
                .is_completed_by(ChunkTable::default(), &self.received.chunks)
        {
            return None;
        }
        let saved = node.history.archive.header_by_id(open.id).await.ok()??;
        let kind = if open.kind == Kind::Changes { Kind::Balances } else { Kind::Changes };
        let repeat = self.compare(Open { kind, ..open }, saved.header).await;
        matches!(repeat, Answer::Saved { .. }).then(|| Closed::unlogged(repeat))
    }

    async fn compare(&mut self, open: Open, saved: Header) -> Answer {
        let (node, chunks) = (&self.admission.node, self.received.chunks.clone());
        let (workers, secret) = (node.host.workers.clone(), node.keys.secret);
        let compare = move || repeat(&*workers, &secret, open, &chunks, &saved);
        answer(node, open.id, Some(node.host.workers.run(Lane::Compute, compare).await)).await
    }

    /// A saved id sent again changes nothing, so it can be answered when the log has no room. Only the
    /// log compares notes.
    async fn refuse_for_room(&mut self, close: Close, full: Refusal) -> Result<Closed, Refusal> {
        self.abort();
        let (node, open) = (&self.admission.node, self.received.open);
        let saved = node.history.archive.header_by_id(open.id).await.ok().flatten();
        let Some(saved) = saved.filter(|_| close.note.is_none()) else {
            let is_offered = node.leadership.offer_to_others().await;
            return Err(if is_offered { Refusal::unavailable(full.message) } else { full });
        };
        if !(Submit { open, close }).is_completed_by(ChunkTable::default(), &self.received.chunks) {
            return Err(gap(Gap));
        }
        Ok(Closed::unlogged(self.compare(open, saved.header).await))
    }
}

pub struct Closed {
    /// Ready once the batch is decided.
    pub answer: BoxFuture<'static, Explained>,
    /// `None` for a repeat that needed no entry in the log.
    next_ticket: Option<u64>,
}

impl Closed {
    fn unlogged(answer: Answer) -> Self {
        let answer = Explained { answer, shortfalls: Vec::new(), breaches: Vec::new() };
        Self { answer: future::ready(answer).boxed(), next_ticket: None }
    }

    /// Sends the status line now, which lets the client send the next batch, and the answer once there
    /// is one. `body` is read to its end, so that the connection lasts.
    pub fn respond(self, body: BodyReader) -> Response {
        let answer = async move {
            let rest = body.discard().then(|()| pending::<Explained>());
            let (Either::Left((answer, _)) | Either::Right((answer, _))) =
                future::select(rest.boxed(), self.answer).await;
            Ok(serde_json::to_vec(&answer)?.into())
        };
        let mut response = reply::typed(reply::JSON, Body::stream(stream::once(answer)));
        if let Some(ticket) = self.next_ticket {
            response.headers_mut().insert(NEXT_TICKET_HEADER, ticket.into());
        }
        response
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if self.name.is_none() {
            self.abort();
        }
        self.admission.leader.sequencer().end(&self.received);
    }
}

pub fn check_count(rows: u32, limit: u32) -> Result<(), Refusal> {
    let too_many = || Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, Reason::TooManyRows { limit });
    (rows <= limit).then_some(()).ok_or_else(too_many)
}

/// The log is trimmed only behind the archive, so a stuck archive must stop new batches. So must
/// a store that has been stuck for long.
fn check_archive(node: &Node) -> Result<(), Refusal> {
    queue::require_room(node)?;
    let archive = &node.history.archive;
    let unarchived = node.history.unarchived(node.view().ok_or_else(deposed)?.state.batch);
    if unarchived <= node.settings.max_unarchived && !archive.is_full() {
        return Ok(());
    }
    Err(archive
        .trouble()
        .map_or_else(busy, |trouble| Refusal::new(StatusCode::INSUFFICIENT_STORAGE, trouble)))
}

fn gap(Gap: Gap) -> Refusal {
    reached!("ledger: a request skips rows that the log lacks");
    Refusal::new(
        StatusCode::CONFLICT,
        "the leader lacks this batch's earlier rows: send it from row 0",
    )
}

/// What the exchange is told. With no `result`, as when the term ended first, it must ask again.
pub async fn answer(node: &Node, id: BatchId, result: Option<CommandResult>) -> Answer {
    match result {
        Some(CommandResult::Publish { batch, .. } | CommandResult::AlreadySaved { batch }) => {
            node.history.archive.header(batch).await.map_or(Answer::Retry, |signed| Answer::Saved {
                batch,
                root: signed.header.post_root,
                header: Box::new(signed),
            })
        }
        Some(CommandResult::Reject { rejection, .. }) => {
            Answer::Rejected { reason: rejection.told() }
        }
        Some(CommandResult::Fence { reason, .. } | CommandResult::Stopped { reason }) => {
            let earlier = node.view().and_then(|view| view.state.fences.rejection(id));
            let repeated = earlier.filter(|earlier| earlier.reason == reason);
            Answer::Rejected { reason: repeated.map_or(reason, |earlier| earlier.told()) }
        }
        Some(
            CommandResult::ChangeKey { .. }
            | CommandResult::MaxRows { .. }
            | CommandResult::Rules
            | CommandResult::Approved
            | CommandResult::Void,
        )
        | None => Answer::Retry,
    }
}
