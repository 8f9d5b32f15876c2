//! Noticing that a live source is the wrong one to read.
//!
//! A relay that is cut off from the ledger looks just like one whose ledger is idle, so a follower
//! has to ask others. Their answers are signed heads, which also brings forks to light.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Weak;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rootbook_protocol::{BatchNumber, Evidence};
use rootbook_rpc::Peer;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::{FeedClient, Miss};

/// How many of the next best sources each probe asks.
const ASKED: usize = 2;
/// Probes in a row without gaining ground before a source that does send counts as too slow. A new
/// connection over a long round trip is slow at first, so moving any sooner would never settle.
const SLOW_PROBES: u32 = 10;
/// The same, for a connection that kept up and now sends less than it did then.
const SLOWED_PROBES: u32 = 2;
/// A source that lags again is shunned twice as long as the last time, up to this many times.
const MOST_DOUBLINGS: u32 = 4;
/// Probes in a row at which a source must have kept up before its past is forgotten.
const FORGETTING_PROBES: u32 = 20;

pub(super) struct Advice {
    pub(super) better: Peer,
    /// What is wrong with the present source. If nothing is, the better one is the follower's own.
    pub(super) lag: Option<Lag>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Activity {
    Receiving,
    /// A large slice is being hashed, or is queued behind the node's own replay.
    Checking,
    WaitingForConsumer,
}

/// What others can see of one stream, across its connections.
pub(super) struct StreamState {
    pub(super) progress: Mutex<Progress>,
    pub(super) advised: Notify,
    pub(super) connected: Notify,
    /// The [hedge](super::hedge), while there is one.
    pub(super) second: Mutex<Weak<StreamState>>,
    /// Until when it does not go back to its own source.
    pub(super) stays_until: Mutex<Option<Instant>>,
    /// The newest batch that this very stream has read to its end.
    finished: watch::Sender<BatchNumber>,
}

impl StreamState {
    pub(super) fn at(batch: BatchNumber) -> Self {
        let (progress, finished) = (Mutex::new(Progress::at(batch)), watch::Sender::new(batch));
        let (advised, connected, second, stays_until) = Default::default();
        Self { progress, advised, connected, second, stays_until, finished }
    }

    pub(super) fn source(&self) -> Option<String> {
        self.progress.lock().source.as_ref().map(|source| source.name().into())
    }

    /// Where batches are really coming from: its own source, unless the hedge is ahead.
    pub(super) fn supplier(&self) -> Option<String> {
        let second = self.second.lock().upgrade();
        let ahead = second.filter(|second| !self.has_finished(*second.finished.borrow()));
        ahead.and_then(|second| second.source()).or_else(|| self.source())
    }

    pub(super) fn finish(&self, batch: BatchNumber, bytes: u64) {
        let mut progress = self.progress.lock();
        (progress.finished, progress.last_batch_bytes) = (batch, bytes);
        self.finished.send_replace(batch);
    }

    pub(super) fn has_finished(&self, batch: BatchNumber) -> bool {
        *self.finished.borrow() >= batch
    }

    pub(super) async fn finished(&self, batch: BatchNumber) {
        let mut finished = self.finished.subscribe();
        finished.wait_for(|&now| now >= batch).await.expect("the state holds the sender");
    }
}

pub(super) struct Progress {
    pub(super) source: Option<Peer>,
    connections: u64,
    /// The newest batch that has arrived whole.
    pub(super) finished: BatchNumber,
    /// The newest batch that the source has shown or claimed.
    pub(super) announced: BatchNumber,
    /// The source's newest batch, when it last said.
    pub(super) head: BatchNumber,
    /// In slices, since the last probe.
    received_bytes: u64,
    pub(super) total_bytes: u64,
    pub(super) last_batch_bytes: u64,
    activity: Activity,
    /// For the consumer, since the last probe. Every batch is checked, so that is not remembered.
    has_waited: bool,
    /// Whether the consumer has left this connection unread for seconds.
    pub(super) has_idled: bool,
    pub(super) advice: Option<Advice>,
}

impl Progress {
    pub(super) fn at(finished: BatchNumber) -> Self {
        Self {
            source: None,
            connections: 0,
            finished,
            announced: BatchNumber::GENESIS,
            head: BatchNumber::GENESIS,
            received_bytes: 0,
            total_bytes: 0,
            last_batch_bytes: 0,
            activity: Activity::Receiving,
            has_waited: false,
            has_idled: false,
            advice: None,
        }
    }

    /// A new connection reads on from the batch `finished`.
    pub(super) fn connect(&mut self, source: &Peer, finished: BatchNumber) {
        let Self { total_bytes, last_batch_bytes, .. } = *self;
        let (source, connections) = (Some(source.clone()), self.connections + 1);
        *self = Self { source, connections, total_bytes, last_batch_bytes, ..Self::at(finished) };
    }

    pub(super) fn receive(&mut self, bytes: usize) {
        self.received_bytes += bytes as u64;
        self.total_bytes += bytes as u64;
    }

    pub(super) fn begin(&mut self, activity: Activity) {
        self.has_waited |= activity == Activity::WaitingForConsumer;
        self.activity = activity;
    }

    /// For the consumer, or for the streams of earlier slices.
    pub(super) fn is_waiting(&self) -> bool {
        self.activity == Activity::WaitingForConsumer
    }

    /// Whether falling behind since the last call may be our own fault, and not the source's.
    fn take_own_delay(&mut self) -> bool {
        let is_waiting = self.is_waiting();
        mem::replace(&mut self.has_waited, is_waiting) || self.activity == Activity::Checking
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lag {
    /// It has nothing to send, or has never sent quickly enough.
    Behind,
    /// It used to keep up. Only a connection that did can earn this, so a follower that drops half
    /// a batch for it still gets somewhere.
    Slowed,
    /// Another has this batch, on which it has not begun.
    Outrun(BatchNumber),
}

/// What the probes of one connection have found.
#[derive(Default)]
struct ProbeHistory {
    connection: u64,
    /// The newest head elsewhere at the last probe, and how far behind it we were.
    elsewhere: Option<BatchNumber>,
    gap: u64,
    /// A running mean of what arrived between probes while the source kept up.
    usual_bytes: u64,
    level_probes: u32,
    slow_probes: u32,
    slowed_probes: u32,
}

impl ProbeHistory {
    /// Whether the source has kept us from a batch that others had a whole probe ago.
    fn find_lag(
        &mut self,
        progress: &mut Progress,
        elsewhere: BatchNumber,
        has_lagged: bool,
    ) -> Option<Lag> {
        if self.connection != progress.connections {
            // Back at a source that has lagged, we expect what the one that we left was giving.
            let usual_bytes =
                if has_lagged && self.level_probes > 0 { self.usual_bytes } else { 0 };
            *self = Self { connection: progress.connections, usual_bytes, ..Self::default() };
        }
        let in_a_row = |count: u32, holds: bool| if holds { count.saturating_add(1) } else { 0 };
        let bytes = mem::take(&mut progress.received_bytes);
        let is_own_delay = progress.take_own_delay();
        let is_level = self.elsewhere.is_some_and(|head| progress.finished >= head);
        let is_late = self.elsewhere.is_some() && !is_level && !is_own_delay;
        let gap = elsewhere.saturating_since(progress.finished);
        self.level_probes = in_a_row(self.level_probes, is_level);
        self.slow_probes = in_a_row(self.slow_probes, is_late && gap >= self.gap);
        // A very large batch makes any source late, but its bytes do not come more slowly.
        self.slowed_probes = in_a_row(self.slowed_probes, is_late && bytes < self.usual_bytes);
        if is_level {
            self.usual_bytes = (3 * self.usual_bytes + bytes) / 4;
        }
        (self.elsewhere, self.gap) = (Some(elsewhere), gap);

        if self.slowed_probes >= SLOWED_PROBES {
            return Some(Lag::Slowed);
        }
        let has_nothing = progress.announced.max(progress.head) <= progress.finished;
        let patience = if has_nothing { 1 } else { SLOW_PROBES };
        (self.slow_probes >= patience).then_some(Lag::Behind)
    }
}

/// Advises the reader when to move, which `is_one_of_many` if others read the rest of the slices. Ends
/// only on a fork.
pub(super) async fn run(
    client: &FeedClient,
    StreamState { progress, advised, stays_until, .. }: &StreamState,
    is_one_of_many: bool,
) -> Evidence {
    let period = Duration::from_millis(client.0.settings.probe_ms.max(1));
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut history = ProbeHistory::default();
    // How many connections to each source have lagged, and the last of them.
    let mut lags = BTreeMap::<String, (u32, u64)>::new();
    loop {
        ticks.tick().await;
        let (Some(current), reached) = ({
            let progress = progress.lock();
            (progress.source.clone(), progress.finished)
        }) else {
            continue;
        };
        let order = client.order();
        // Sources hear what we have seen when they are probed, and an only source never is.
        let announced = progress.lock().announced;
        if order.len() == 1
            && client.newest_seen().is_some_and(|seen| seen.header.batch > announced)
            && let Err(Miss::Ledger(evidence)) = client.head_of(&current).await
        {
            return evidence;
        }
        let heads = match ask_heads(client, &order, &current, 2 * period).await {
            Ok(heads) => heads,
            Err(evidence) => return evidence,
        };
        let Some(elsewhere) = heads.iter().map(|(_, head)| *head).max() else { continue };

        let mut progress = progress.lock();
        if progress.source.as_ref().map(Peer::name) != Some(current.name()) {
            continue;
        }
        let lag = history.find_lag(&mut progress, elsewhere, lags.contains_key(current.name()));
        if history.level_probes == FORGETTING_PROBES {
            lags.remove(current.name());
        }
        let better = if lag.is_some() {
            let (times, connection) = lags.entry(current.name().into()).or_default();
            *times += u32::from(mem::replace(connection, history.connection) != history.connection);
            client.shun_for(&current, 1 << times.saturating_sub(1).min(MOST_DOUBLINGS));
            tracing::info!(source = current.name(), "a source of the feed lags");
            heads.iter().find(|(_, head)| *head == elsewhere)
        } else if *stays_until.lock() > Some(Instant::now()) {
            None
        } else if is_one_of_many && history.level_probes < FORGETTING_PROBES {
            // Each shun changes whose source is its own. All the streams would follow, and send their
            // bytes twice over links that are full.
            None
        } else {
            // Going back to its own source keeps the followers spread, and off the ledger nodes.
            let home = order.first().map(Peer::name);
            let is_ready = |head: BatchNumber| head >= reached && head + 1 >= elsewhere;
            heads.iter().find(|(source, head)| Some(source.name()) == home && is_ready(*head))
        };
        if let Some((source, _)) = better {
            progress.advice = Some(Advice { better: source.clone(), lag });
            advised.notify_one();
        }
    }
}

/// Asks the next best sources, and one of the last tier, since all the relays may lag together.
async fn ask_heads(
    client: &FeedClient,
    order: &[Peer],
    current: &Peer,
    patience: Duration,
) -> Result<Vec<(Peer, BatchNumber)>, Evidence> {
    let last_tier = client.tiers().pop().unwrap_or_default();
    let in_last_tier = |source: &&Peer| last_tier.iter().any(|name| name == source.name());
    let mut others = order.iter().filter(|source| source.name() != current.name());
    let mut asked: Vec<_> = others.by_ref().take(ASKED).collect();
    if !asked.iter().any(in_last_tier) {
        asked.extend(others.find(in_last_tier));
    }
    let answers = join_all(asked.iter().map(|source| timeout(patience, client.head_of(source))));
    let mut heads = Vec::new();
    for (source, answer) in asked.iter().zip(answers.await) {
        match answer {
            Ok(Ok(head)) => heads.push(((*source).clone(), head.batch())),
            Ok(Err(Miss::Ledger(evidence))) => return Err(evidence),
            Ok(Err(Miss::Source(_))) | Err(_) => _ = client.shun(source),
        }
    }
    Ok(heads)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_is_not_blamed_while_our_own_threads_hold_up_its_slices() {
        for activity in [Activity::Receiving, Activity::Checking, Activity::WaitingForConsumer] {
            let mut progress =
                Progress { announced: BatchNumber(6), ..Progress::at(BatchNumber(5)) };
            progress.begin(activity);
            let mut history = ProbeHistory::default();
            let blamed = (10..30)
                .any(|head| history.find_lag(&mut progress, BatchNumber(head), false).is_some());
            assert_eq!(blamed, activity == Activity::Receiving);
        }
    }

    /// The probe at which a source is blamed that sends this much and finishes no batch.
    fn blamed_at(level_probes: u64, bytes: u64) -> (u64, Lag) {
        let mut history = ProbeHistory::default();
        let mut probe = |finished, elsewhere, received_bytes| {
            let mut progress =
                Progress { announced: BatchNumber(99), received_bytes, ..Progress::at(finished) };
            history.find_lag(&mut progress, elsewhere, false)
        };
        assert!(
            (1..=level_probes)
                .all(|batch| probe(BatchNumber(batch), BatchNumber(batch), 1000).is_none())
        );
        (1..)
            .find_map(|at| {
                Some((at, probe(BatchNumber(level_probes), BatchNumber(level_probes + at), bytes)?))
            })
            .unwrap()
    }

    #[test]
    fn only_a_source_that_kept_up_and_now_sends_less_is_left_in_a_hurry() {
        assert_eq!(blamed_at(10, 300), (3, Lag::Slowed));
        assert_eq!(blamed_at(0, 300), (11, Lag::Behind), "a new connection");
        assert_eq!(blamed_at(10, 20_000), (11, Lag::Behind), "a very large batch");
    }
}
