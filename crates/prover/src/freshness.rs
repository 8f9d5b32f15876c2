//! Whether an answer may be called fresh.
//!
//! A batch is published when a majority of ledger nodes has logged its seal, and any two majorities
//! share a node. So if a majority, asked after a request arrived, names no seal past some batch,
//! nothing later had been published when the request arrived. That needs no leader and no clock:
//! timers here only decide when to give up and say `stale`, which is always safe.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_wire::{Role, Transport};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::RoundSettings;

/// How many batches behind a fresh answer may be.
pub const ALLOWED_LAG: u64 = 2;

/// After this many failed rounds in a row, requests stop waiting to be told `stale`.
const FAILURES_BEFORE_GIVING_UP: u32 = 2;
/// A question outlives its round, so that a slow node keeps its connection.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(20);
const TIMER_TICK: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing past this batch was published when the request arrived, and the server now holds a
    /// batch within [`ALLOWED_LAG`] of it.
    Fresh {
        ledger_at_most: u64,
    },
    Stale,
}

impl Verdict {
    /// The verdict on a server whose newest batch is `held`.
    pub fn holding(self, held: u64) -> Self {
        match self {
            Self::Fresh { ledger_at_most }
                if ledger_at_most.saturating_sub(held) <= ALLOWED_LAG =>
            {
                self
            }
            _ => Self::Stale,
        }
    }
}

/// Where requests wait for the next round.
#[derive(Default)]
pub struct Freshness {
    queue: Mutex<Queue>,
    wanted: Notify,
}

#[derive(Default)]
struct Queue {
    waiting: Vec<oneshot::Sender<Verdict>>,
    /// Requests that wait through one of those.
    company: usize,
    failed_rounds: u32,
}

impl Freshness {
    /// The verdict of a round that begins after this call.
    pub async fn next_round(&self) -> Verdict {
        let (sender, verdict) = oneshot::channel();
        self.queue.lock().waiting.push(sender);
        self.wanted.notify_one();
        verdict.await.unwrap_or(Verdict::Stale)
    }

    /// Like [`Self::next_round`], but a server that is out of touch says so at once. Otherwise each
    /// answer would take a whole time-out for as long as the ledger is down.
    pub async fn verdict(&self) -> Verdict {
        if self.is_out_of_touch() { Verdict::Stale } else { self.next_round().await }
    }

    /// Notes that `others` will share the caller's next verdict. Only the pace depends on it.
    pub fn expect_company(&self, others: usize) {
        self.queue.lock().company += others;
    }

    pub fn is_out_of_touch(&self) -> bool {
        self.queue.lock().failed_rounds >= FAILURES_BEFORE_GIVING_UP
    }

    /// Holds rounds for ever, one at a time. `held` is the newest batch that the server can prove.
    pub async fn hold_rounds(
        &self,
        transport: Transport,
        mut held: watch::Receiver<Option<u64>>,
        settings: RoundSettings,
    ) -> ! {
        let timeout = Duration::from_millis(settings.timeout_ms);
        let mut poll = Poll::new(transport.clone());
        let mut due = Instant::now();
        loop {
            while !self.needs_round() {
                self.wanted.notified().await;
            }
            // A shorter wait would be overslept, so it is owed until there is a whole tick of it.
            if Instant::now() + TIMER_TICK < due {
                sleep_until(due).await;
            }
            // Whoever arrives after this line waits for the next round: answers to this one may be
            // older than their request.
            let (waiting, company) = {
                let mut queue = self.queue.lock();
                (take(&mut queue.waiting), take(&mut queue.company))
            };
            let servers = transport.roster().with_role(Role::Prover).count();
            let requests = (waiting.len() + company).try_into().unwrap_or(u32::MAX);
            due = (due + settings.period(servers, requests)).max(Instant::now());
            let verdict = poll.round(&mut held, timeout).await;
            self.record(verdict);
            waiting.into_iter().for_each(|request| _ = request.send(verdict));
        }
    }

    /// A server that is failing keeps asking unprompted, to learn at once when it is back.
    fn needs_round(&self) -> bool {
        let queue = self.queue.lock();
        !queue.waiting.is_empty() || queue.failed_rounds > 0
    }

    fn record(&self, verdict: Verdict) {
        let was_out_of_touch = self.is_out_of_touch();
        let mut queue = self.queue.lock();
        queue.failed_rounds =
            if verdict == Verdict::Stale { queue.failed_rounds.saturating_add(1) } else { 0 };
        drop(queue);
        match (was_out_of_touch, self.is_out_of_touch()) {
            (false, true) => tracing::warn!("stale: behind the ledger, or cut off from most of it"),
            (true, false) => tracing::info!("fresh again"),
            _ => {}
        }
    }
}

/// The questions to the ledger nodes, at most one to each at a time.
struct Poll {
    transport: Transport,
    round: u64,
    asked: BTreeSet<String>,
    answers: FuturesUnordered<BoxFuture<'static, Answer>>,
}

struct Answer {
    node: String,
    round: u64,
    seal: Option<u64>,
}

impl Poll {
    fn new(transport: Transport) -> Self {
        Self { transport, round: 0, asked: BTreeSet::new(), answers: FuturesUnordered::new() }
    }

    /// Ends as soon as any majority's seals are close enough to `held`. So a dead node costs
    /// nothing, nor does a deposed leader with seals that will never commit, and in a burst the
    /// round waits for the batches on their way.
    async fn round(
        &mut self,
        held: &mut watch::Receiver<Option<u64>>,
        timeout: Duration,
    ) -> Verdict {
        self.round += 1;
        let roster = self.transport.roster();
        let mut seals: BTreeMap<&str, Option<u64>> =
            roster.with_role(Role::Ledger).map(|node| (node.name.as_str(), None)).collect();
        let mut expired = std::pin::pin!(sleep(timeout));
        loop {
            if let Some(newest) = *held.borrow_and_update()
                && let Some(ledger_at_most) = majority_bound(&seals)
                && let fresh @ Verdict::Fresh { .. } =
                    (Verdict::Fresh { ledger_at_most }).holding(newest)
            {
                return fresh;
            }
            seals.iter().filter(|(_, seal)| seal.is_none()).for_each(|(node, _)| self.ask(node));
            tokio::select! {
                biased;
                Some(answer) = self.answers.next() => {
                    self.asked.remove(&answer.node);
                    if answer.round == self.round
                        && let Some(seal) = seals.get_mut(answer.node.as_str())
                    {
                        *seal = answer.seal;
                    }
                }
                Ok(()) = held.changed() => {}
                () = &mut expired => return Verdict::Stale,
            }
        }
    }

    fn ask(&mut self, node: &str) {
        if !self.asked.insert(node.into()) {
            return;
        }
        let question = self.transport.peer(node).get("/v1/seal").timeout(QUESTION_TIMEOUT);
        let (node, round) = (node.to_owned(), self.round);
        self.answers.push(Box::pin(async move {
            let bytes = question.bytes(size_of::<u64>()).await.ok();
            let seal = bytes.and_then(|bytes| bytes[..].try_into().ok()).map(u64::from_be_bytes);
            if seal.is_none() {
                sleep(PAUSE_AFTER_ERROR).await;
            }
            Answer { node, round, seal }
        }));
    }
}

/// The lowest batch that some majority has no seal beyond.
fn majority_bound(seals: &BTreeMap<&str, Option<u64>>) -> Option<u64> {
    let mut heard: Vec<u64> = seals.values().flatten().copied().collect();
    heard.sort_unstable();
    heard.get(seals.len() / 2).copied()
}

#[cfg(test)]
mod tests;
