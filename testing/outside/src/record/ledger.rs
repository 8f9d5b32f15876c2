//! A client of the ledger, as "Submitting with safe retries" in the manual lays down.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use http_body_util::{Channel, Either};
use hyper::{Request, http::request::Builder};
use rootbook_checker::record::{self, Answer, Event, Garbled, Hex, Question, Submit, Way};
use serde::Deserialize;
use serde_json::json;
use tokio::{
    sync::mpsc,
    time::{sleep_until, timeout},
};

use super::{
    batch::Batch,
    encoding::{self, Frames},
    files,
    http::{BINARY, Body, JSON, Reply, Server, whole},
    run::{Run, pause, wall_clock_ms},
};

pub const PATIENCE_MS: u64 = 30_000;
const SILENCE_MS: u64 = 20_000;
const SLOW_TICKETS: usize = 8;

#[derive(Clone)]
pub struct Ledger {
    run: Arc<Run>,
    newest_term: Arc<AtomicU64>,
    /// The newest saved batch that we were told of, and its header.
    seen: Arc<Mutex<(u64, String)>>,
}

/// A ticket, and who gave it when.
pub struct Leader {
    node: Arc<Server>,
    pub ticket: Ticket,
    asked: Instant,
    answered: Instant,
}

#[derive(Deserialize)]
pub struct Ticket {
    ticket: u64,
    pub term: u64,
    fenced_ms_ago: Option<u64>,
    fence_may_be_older: bool,
    held: Option<Held>,
}

#[derive(Deserialize)]
struct Held {
    submit: String,
    rows: u32,
}

impl Ledger {
    pub fn new(run: Arc<Run>) -> Self {
        Self { run, newest_term: Arc::default(), seen: Arc::default() }
    }

    pub async fn submit(&self, batch: &Batch, patience_ms: u64) -> Submit {
        let mut submit = batch.begin(&self.run);
        let attempts = self.attempt(batch, &mut submit);
        submit.answer =
            timeout(Duration::from_millis(patience_ms), attempts).await.unwrap_or(Answer::Unknown);
        submit.span.ended = self.run.now();
        self.run.tell(Event::Submit(submit.clone()));
        pause_if_rejected(&submit.answer, submit.span.ended - submit.span.began).await;
        submit
    }

    /// Sends the batch once, with a bit flipped in its rows or around them, where `draw` says.
    pub async fn garble(&self, batch: &Batch, is_in_rows: bool, draw: usize) {
        let id = batch.id;
        let sending = async {
            let leader = self.find_leader(id, 0).await;
            let Ticket { ticket, term, .. } = leader.ticket;
            let (path, mut parts) = match batch.way {
                Way::Whole | Way::Streamed => (
                    "/v1/batches",
                    Frames::cut(&self.run.books, batch).parts(batch, ticket, term, wall_clock_ms()),
                ),
                _ => ("/v1/submit", encoding::request(&self.run.books, batch, ticket, term).into()),
            };
            let mut bytes: Vec<_> =
                parts.iter_mut().skip(is_in_rows.into()).step_by(2).flatten().collect();
            let place = draw % bytes.len();
            *bytes[place] ^= 1;
            self.call_leader(&leader, id, post(path, BINARY), whole(parts.concat())).await
        };
        if let Ok(Some(Reply { status, body })) =
            timeout(Duration::from_millis(PATIENCE_MS), sending).await
        {
            let (at, body) = (self.run.now(), String::from_utf8_lossy(&body).into());
            self.run.tell(Event::Garbled(Garbled { id, at, is_in_rows, status, body }));
        }
    }

    pub async fn outcome(&self, id: u64) -> Answer {
        let began = self.run.now();
        let asking = async {
            loop {
                let leader = self.find_leader(id, 0).await;
                let body = whole(json!({ "id": id }).to_string());
                let reply = self.call_leader(&leader, id, post("/v1/outcome", JSON), body);
                match reply.await.as_ref().and_then(|reply| self.read_answer(reply)) {
                    Some(answer) => return answer,
                    None => pause(20).await,
                }
            }
        };
        let answer =
            timeout(Duration::from_millis(PATIENCE_MS), asking).await.unwrap_or(Answer::Unknown);
        let span = self.run.since(began);
        self.run.tell(Event::Question(Question {
            call: self.run.next_call(),
            id,
            about: None,
            span,
            answer: answer.clone(),
        }));
        pause_if_rejected(&answer, span.ended - began).await;
        answer
    }

    /// A refusal, a body cut short and `retry` are all no answer.
    fn read_answer(&self, reply: &Reply) -> Option<Answer> {
        #[derive(Deserialize)]
        #[serde(tag = "outcome", rename_all = "snake_case")]
        enum Outcome {
            Saved { batch: u64, root: Hex, header: Hex },
            Rejected { reason: record::Reason },
        }
        Some(match serde_json::from_slice(&reply.body).ok()? {
            Outcome::Saved { batch, root, header } => {
                self.run.tell_header("the leader", self.run.now(), &header);
                self.run.newest_batch.fetch_max(batch, Ordering::Relaxed);
                let mut seen = self.seen.lock().expect("no holder panics");
                if batch > seen.0 {
                    *seen = (batch, hex::encode(&*header));
                }
                Answer::Saved { batch, root }
            }
            Outcome::Rejected { reason } => Answer::Rejected(reason),
        })
    }

    async fn attempt(&self, batch: &Batch, submit: &mut Submit) -> Answer {
        let began = Instant::now();
        let Some(mut leader) = self.take_ticket(began, submit).await else {
            return Answer::Unknown;
        };
        let frames = matches!(batch.way, Way::Whole | Way::Streamed)
            .then(|| Frames::cut(&self.run.books, batch));
        loop {
            submit.attempts.count += 1;
            let reply = match &frames {
                Some(frames) => self.send_frames(&leader, batch, frames, began, submit).await,
                None => self.send_in_one_piece(&leader, batch, submit).await,
            };
            if let Some(answer) = reply.as_ref().and_then(|reply| self.read_answer(reply)) {
                return answer;
            }
            if reply.as_ref().is_some_and(|reply| reply.status == 507) {
                // A task of its own, so that the question is recorded even if we hang up.
                let (ledger, id) = (self.clone(), batch.id);
                let asking = tokio::spawn(async move { ledger.outcome(id).await });
                if asking.await.is_ok_and(|answer| answer.is_rejected()) {
                    let code = "disk_full".into();
                    return Answer::Rejected(record::Reason { code, ..Default::default() });
                }
            }
            pause(20).await;
            leader = self.find_leader(batch.id, 0).await;
            // After `retry` or a 409, a batch begins again from row 0.
            if reply.is_some_and(|reply| matches!(reply.status, 200 | 409)) {
                leader.ticket.held = None;
            }
        }
    }

    /// Steps 2 and 3. Gives nothing if there is no telling whether the submit was ended.
    async fn take_ticket(&self, began: Instant, submit: &mut Submit) -> Option<Leader> {
        let ms = |at: Instant| (at - began).as_millis() as u64;
        let mut first = None;
        for _ in 0..SLOW_TICKETS {
            let leader = self.find_leader(submit.id, 0).await;
            let first = *first.get_or_insert(leader.ticket.ticket);
            submit.attempts.term = leader.ticket.term;
            submit.attempts.ticket = match leader.ticket.fenced_ms_ago {
                _ if submit.way == Way::BareFile => 0,
                None => first,
                Some(ago) if ago >= ms(leader.answered) => first,
                Some(ago) if ago > ms(leader.asked) + 4 => continue,
                Some(_) if leader.ticket.fence_may_be_older => {
                    submit.attempts.met_undated_fence = true;
                    return None;
                }
                Some(_) => 0,
            };
            return Some(leader);
        }
        None
    }

    async fn send_in_one_piece(
        &self,
        leader: &Leader,
        batch: &Batch,
        submit: &mut Submit,
    ) -> Option<Reply> {
        let (request, body) = if batch.way == Way::Request {
            let parts = encoding::request(
                &self.run.books,
                batch,
                submit.attempts.ticket,
                leader.ticket.term,
            );
            (post("/v1/submit", BINARY), parts.concat())
        } else {
            let ticket = (batch.way == Way::File).then_some(submit.attempts.ticket);
            // JSON Lines cannot say that a batch has no rows.
            let is_csv = batch.id.is_multiple_of(2) || batch.rows.rows.is_empty();
            let write = if is_csv { files::csv } else { files::json_lines };
            (put(batch, ticket), write(&self.run.books, &batch.rows).into())
        };
        submit.closed_at.get_or_insert(self.run.now());
        let request = request.header("rootbook-time", submit.latest_ms);
        self.call_leader(leader, batch.id, request, whole(body)).await
    }

    /// Sends each chunk when it is due, from the first that the leader lacks.
    async fn send_frames(
        &self,
        leader: &Leader,
        batch: &Batch,
        frames: &Frames,
        began: Instant,
        submit: &mut Submit,
    ) -> Option<Reply> {
        let Ticket { term, ref held, .. } = leader.ticket;
        let held = held.as_ref().filter(|held| held.submit == hex::encode(frames.submit));
        let held_rows = held.map_or(0, |held| held.rows);
        if held_rows > 0 {
            submit.attempts.resumed_in = Some(term);
        }
        let count = frames.chunks.len() as u32;
        let (mut sender, body) = Channel::new(2);
        let writing = async {
            sender.send_data(frames.open(batch, term).into()).await.ok()?;
            for (place, chunk) in (1..).zip(&frames.chunks) {
                if batch.is_interrupted && submit.attempts.count == 1 && place > count.div_ceil(2) {
                    return Some(());
                }
                if chunk.first_row >= held_rows {
                    if batch.open_ms > 0 {
                        let due = Duration::from_millis(batch.open_ms) * place / count;
                        sleep_until((began + due).into()).await;
                    }
                    sender.send_data([&*chunk.head, &chunk.rows].concat().into()).await.ok()?;
                }
            }
            submit.closed_at.get_or_insert(self.run.now());
            let close = frames.close(batch, submit.attempts.ticket, submit.latest_ms);
            sender.send_data(close.into()).await.ok()?;
            drop(sender);
            None
        };
        let request = post("/v1/batches", BINARY);
        tokio::select! {
            reply = self.call_leader(leader, batch.id, request, Either::Right(body)) => reply,
            Some(()) = writing => None,
        }
    }

    /// Gives up when a later leader appears, since a paused one closes no connection.
    pub async fn call_leader(
        &self,
        leader: &Leader,
        id: u64,
        request: Builder,
        body: Body,
    ) -> Option<Reply> {
        let successor = async {
            pause(150).await;
            self.find_leader(id, leader.ticket.term + 1).await
        };
        tokio::select! {
            reply = self.call(&leader.node, request, body, SILENCE_MS) => reply.ok(),
            _ = successor => None,
        }
    }

    /// Asks every node for a ticket, round after round, until one of at least this term comes.
    pub async fn find_leader(&self, id: u64, least_term: u64) -> Leader {
        let (found, mut leaders) = mpsc::unbounded_channel();
        loop {
            let term = self.newest_term.load(Ordering::Relaxed);
            for node in self.run.members().ledgers.clone() {
                let (ledger, found) = (self.clone(), found.clone());
                tokio::spawn(async move {
                    let body = json!({ "id": id, "term": (term > 0).then_some(term) }).to_string();
                    let asked = Instant::now();
                    let reply = ledger.call(&node, post("/v1/ticket", JSON), whole(body), 2000);
                    let ticket: Ticket = serde_json::from_slice(&reply.await.ok()?.body).ok()?;
                    let newest = ledger.newest_term.fetch_max(ticket.term, Ordering::Relaxed);
                    (ticket.term >= newest.max(least_term)).then(|| {
                        found.send(Leader { node, ticket, asked, answered: Instant::now() }).ok()
                    })
                });
            }
            if let Ok(Some(leader)) = timeout(Duration::from_millis(100), leaders.recv()).await {
                return leader;
            }
        }
    }

    async fn call(
        &self,
        node: &Server,
        mut request: Builder,
        body: Body,
        limit_ms: u64,
    ) -> Result<Reply> {
        if let (1.., header) = &*self.seen.lock().expect("no holder panics") {
            request = request.header("rootbook-seen", header);
        }
        node.call(request, body, limit_ms).await
    }
}

pub fn post(path: &str, content_type: &str) -> Builder {
    Request::post(path).header("content-type", content_type)
}

pub fn put(batch: &Batch, ticket: Option<u64>) -> Builder {
    let Batch { id, after, rows, .. } = batch;
    let ticket = ticket.map(|ticket| format!("&ticket={ticket}")).unwrap_or_default();
    Request::put(format!("/v1/batches/{id}?after={after}&rows={}{ticket}", rows.rows.len()))
}

async fn pause_if_rejected(answer: &Answer, took_us: u64) {
    if answer.is_rejected() {
        pause((took_us / 1000).clamp(5, 250)).await;
    }
}
