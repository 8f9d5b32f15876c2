//! A client of the ledger, as "Submitting with safe retries" in `docs/ledger-api.md` lays down.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use hyper::{Request, body::Bytes};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{sync::mpsc, time::timeout};

use super::{
    Run,
    http::{BINARY, JSON, Reply},
    pause, wall_clock_ms,
};
use crate::{
    event::{Answer, Event, Garbled, Rows, Submit},
    spec::sha256,
};

pub const PATIENCE_MS: u64 = 30_000;
const ROWS_IN_A_CHUNK: usize = 512;

#[derive(Clone)]
pub struct Ledger {
    run: Arc<Run>,
    newest_term: Arc<AtomicU64>,
    /// The newest saved batch that we were told of, and its header.
    seen: Arc<Mutex<(u64, String)>>,
    /// Set for the length of one submit, so that each of its attempts gives the same time.
    closed_ms: Option<u64>,
}

#[derive(Clone)]
pub struct Batch {
    pub id: u64,
    pub after: u64,
    /// The ticket of a rejected submit of `after`, behind which this one is pipelined.
    pub behind: Option<u64>,
    pub is_faulty: bool,
    pub rows: Rows,
}

#[derive(Deserialize)]
struct Ticket {
    ticket: u64,
    term: u64,
    fenced_ms_ago: Option<u64>,
}

#[derive(Default)]
pub struct Effort {
    pub ticket: u64,
    term: u64,
    met_new_leader: bool,
    pub attempts: u32,
}

impl Ledger {
    pub fn new(run: Arc<Run>) -> Self {
        Self { run, newest_term: Arc::default(), seen: Arc::default(), closed_ms: None }
    }

    pub async fn submit(&self, batch: &Batch, patience_ms: u64) -> (Answer, Effort) {
        let began = self.run.now();
        let mut effort = Effort::default();
        let closed_ms = wall_clock_ms();
        let dated = Self { closed_ms: Some(closed_ms), ..self.clone() };
        let attempts = dated.attempt(batch, &mut effort);
        let answer =
            timeout(Duration::from_millis(patience_ms), attempts).await.unwrap_or(Answer::Unknown);
        let span = self.run.since(began);
        self.run.tell(Event::Submit(Submit {
            id: batch.id,
            after: batch.after,
            follows_rejected: batch.behind.is_some(),
            is_faulty: batch.is_faulty,
            rows: batch.rows.clone(),
            closed_ms,
            ticket: effort.ticket,
            term: effort.term,
            met_new_leader: effort.met_new_leader,
            attempts: effort.attempts,
            span,
            answer: answer.clone(),
        }));
        self.heed(&answer, span.ended - began).await;
        (answer, effort)
    }

    /// Sends the request once, with a bit flipped in its rows or before them, where `draw` says.
    pub async fn garble(&self, batch: &Batch, is_in_rows: bool, draw: usize) {
        let id = batch.id;
        let sending = async {
            let (leader, Ticket { ticket, term, .. }) = self.find_leader(id, 0).await;
            let mut parts = encode(batch, ticket, term);
            let part = &mut parts[usize::from(is_in_rows)];
            let place = draw % part.len();
            part[place] ^= 1;
            self.post_to_leader(leader, term, id, "/v1/submit", BINARY, parts.concat().into()).await
        };
        if let Ok(Some(Reply { status, body })) =
            timeout(Duration::from_millis(PATIENCE_MS), sending).await
        {
            self.run.tell(Event::Garbled(Garbled { id, is_in_rows, status, body: body.into() }));
        }
    }

    pub async fn outcome(&self, id: u64) -> Answer {
        let began = self.run.now();
        let asking = async {
            loop {
                let (leader, ticket) = self.find_leader(id, 0).await;
                let body = json!({ "id": id }).to_string().into();
                let reply = self.post_to_leader(leader, ticket.term, id, "/v1/outcome", JSON, body);
                match reply.await.as_ref().and_then(read_answer) {
                    Some(answer) => return answer,
                    None => pause(20).await,
                }
            }
        };
        let answer =
            timeout(Duration::from_millis(PATIENCE_MS), asking).await.unwrap_or(Answer::Unknown);
        let span = self.run.since(began);
        self.run.tell(Event::Outcome { id, span, answer: answer.clone() });
        self.heed(&answer, span.ended - began).await;
        answer
    }

    async fn heed(&self, answer: &Answer, took_us: u64) {
        match answer {
            Answer::Saved { batch, header, .. } => {
                self.run.newest_batch.fetch_max(*batch, Ordering::Relaxed);
                let mut seen = self.seen.lock().expect("no holder panics");
                if *batch > seen.0 {
                    *seen = (*batch, header.clone());
                }
            }
            Answer::Rejected { .. } => pause((took_us / 1000).clamp(5, 250)).await,
            Answer::Unknown => {}
        }
    }

    async fn attempt(&self, batch: &Batch, effort: &mut Effort) -> Answer {
        let began = Instant::now();
        let known_term = self.newest_term.load(Ordering::Relaxed);
        let may_be_ended = |ticket: &Ticket| {
            ticket.fenced_ms_ago.is_some_and(|ms| u128::from(ms) < began.elapsed().as_millis())
        };
        let (mut leader, mut ticket) = self.find_leader(batch.id, 0).await;
        if may_be_ended(&ticket) {
            (leader, ticket) = self.find_leader(batch.id, 0).await;
        }
        effort.term = ticket.term;
        effort.met_new_leader = ticket.term > known_term;
        effort.ticket = if may_be_ended(&ticket) { 0 } else { ticket.ticket };
        loop {
            effort.attempts += 1;
            let body = encode(batch, effort.ticket, ticket.term).concat().into();
            let reply = self
                .post_to_leader(leader, ticket.term, batch.id, "/v1/submit", BINARY, body)
                .await;
            if let Some(answer) = reply.as_ref().and_then(read_answer) {
                return answer;
            }
            if reply.is_some_and(|reply| reply.status == 507) {
                // A task of its own, so that the question is recorded even if we hang up.
                let (ledger, id) = (self.clone(), batch.id);
                let asking = tokio::spawn(async move { ledger.outcome(id).await });
                if matches!(asking.await, Ok(Answer::Rejected { .. })) {
                    return Answer::Rejected { code: "disk_full".into(), row: None };
                }
            }
            pause(20).await;
            (leader, ticket) = self.find_leader(batch.id, 0).await;
        }
    }

    /// Gives up when a later leader appears, since a paused one closes no connection.
    async fn post_to_leader(
        &self,
        leader: usize,
        term: u64,
        id: u64,
        path: &str,
        content_type: &str,
        body: Bytes,
    ) -> Option<Reply> {
        let successor = async {
            pause(150).await;
            self.find_leader(id, term + 1).await
        };
        tokio::select! {
            reply = self.post(leader, path, content_type, body, 20_000) => reply.ok(),
            _ = successor => None,
        }
    }

    /// Asks every node for a ticket, round after round, until one of at least this term comes.
    async fn find_leader(&self, id: u64, least_term: u64) -> (usize, Ticket) {
        let (found, mut tickets) = mpsc::unbounded_channel();
        loop {
            let term = self.newest_term.load(Ordering::Relaxed);
            for node in 0..self.run.ledger_count {
                let (ledger, found) = (self.clone(), found.clone());
                tokio::spawn(async move {
                    let body = json!({ "id": id, "term": (term > 0).then_some(term) }).to_string();
                    let reply =
                        ledger.post(node, "/v1/ticket", JSON, body.into(), 2000).await.ok()?;
                    let ticket: Ticket = serde_json::from_slice(&reply.body).ok()?;
                    let newest = ledger.newest_term.fetch_max(ticket.term, Ordering::Relaxed);
                    (ticket.term >= newest.max(least_term)).then(|| found.send((node, ticket)))
                });
            }
            if let Ok(Some(leader)) = timeout(Duration::from_millis(100), tickets.recv()).await {
                return leader;
            }
        }
    }

    async fn post(
        &self,
        node: usize,
        path: &str,
        content_type: &str,
        body: Bytes,
        limit_ms: u64,
    ) -> Result<Reply> {
        let mut request = Request::post(path).header("content-type", content_type);
        if let Some(closed_ms) = self.closed_ms {
            request = request.header("rootbook-time", closed_ms);
        }
        if let (1.., header) = &*self.seen.lock().expect("no holder panics") {
            request = request.header("rootbook-seen", header);
        }
        self.run.hubs[node].call(request, body, limit_ms).await
    }
}

/// A refusal, a body cut short and `retry` are all no answer.
fn read_answer(reply: &Reply) -> Option<Answer> {
    let json: Value = serde_json::from_slice(&reply.body).ok()?;
    let text = |value: &Value| value.as_str().map(str::to_owned);
    match json["outcome"].as_str()? {
        "saved" => Some(Answer::Saved {
            batch: json["batch"].as_u64()?,
            root: text(&json["root"])?,
            header: text(&json["header"])?,
        }),
        "rejected" => Some(Answer::Rejected {
            code: text(&json["reason"]["code"])?,
            row: json["reason"]["row"].as_u64(),
        }),
        _ => None,
    }
}

/// Gives the head and the table, and then the chunks.
fn encode(batch: &Batch, ticket: u64, term: u64) -> [Vec<u8>; 2] {
    let Rows { are_balances, rows } = &batch.rows;
    let mut table = vec![if *are_balances { 2 } else { 1 }];
    table.extend((rows.len() as u32).to_be_bytes());
    let mut chunks = Vec::new();
    for chunk in rows.chunks(ROWS_IN_A_CHUNK) {
        let start = chunks.len();
        for (entry, amount) in chunk {
            for text in [entry.account(), entry.asset()] {
                chunks.push(text.len() as u8);
                chunks.extend(text.as_bytes());
            }
            let size = amount.unsigned_abs();
            let digits = &size.to_be_bytes()[size.leading_zeros() as usize / 8..];
            chunks.push(digits.len() as u8 | if *amount < 0 { 0x80 } else { 0 });
            chunks.extend(digits);
        }
        table.extend(((chunks.len() - start) as u32).to_be_bytes());
        table.extend(sha256(&[&chunks[start..]]));
    }
    let mut request = b"RBRQ\x01".to_vec();
    request.extend([batch.id, ticket, term].map(u64::to_be_bytes).concat());
    request.push(1);
    request.extend([batch.after, batch.behind.unwrap_or(ticket)].map(u64::to_be_bytes).concat());
    request.extend(sha256(&[&table]));
    request.extend(crc32fast::hash(&request).to_be_bytes());
    [[request, table].concat(), chunks]
}
