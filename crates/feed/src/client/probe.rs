//! Noticing that a live source is the wrong one to read.
//!
//! A relay that is cut off from the ledger looks just like one whose ledger is idle, so a follower
//! has to ask others. Their answers are signed heads, which also brings forks to light.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rootbook_protocol::Evidence;
use rootbook_wire::Peer;
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::{FeedClient, Miss};

/// How many of the next best sources each probe asks.
const ASKED: usize = 2;
/// Probes in a row without gaining ground before a source that does send counts as too slow. A new
/// connection over a long round trip is slow at first, so moving any sooner would never settle.
const SLOW_PROBES: u32 = 10;

pub(super) struct Progress {
    pub(super) source: Option<Peer>,
    connections: u64,
    /// The newest batch that has arrived whole.
    pub(super) finished: u64,
    /// The newest batch that the source has shown or claimed.
    pub(super) announced: u64,
    is_waiting: bool,
    has_waited: bool,
    /// Slices that have arrived are being hashed, or are queued behind the node's own replay.
    pub(super) is_checking: bool,
    pub(super) better: Option<Peer>,
}

impl Progress {
    pub(super) fn at(finished: u64) -> Self {
        Self {
            source: None,
            connections: 0,
            finished,
            announced: 0,
            is_waiting: false,
            has_waited: false,
            is_checking: false,
            better: None,
        }
    }

    pub(super) fn connect(&mut self, source: &Peer) {
        let connections = self.connections + 1;
        *self = Self { source: Some(source.clone()), connections, ..Self::at(self.finished) };
    }

    /// While we wait for the consumer, falling behind is not the source's fault.
    pub(super) fn note_waiting(&mut self, is_waiting: bool) {
        self.has_waited |= self.is_waiting || is_waiting;
        self.is_waiting = is_waiting;
    }
}

/// What the probes of one connection have found.
#[derive(Default)]
struct Record {
    connection: u64,
    /// The newest head elsewhere at the last probe, and how far behind it we were.
    elsewhere: u64,
    gap: u64,
    slow_probes: u32,
}

impl Record {
    /// Whether the source has kept us from a batch that others had a whole probe ago.
    fn finds_lag(&mut self, progress: &mut Progress, elsewhere: u64) -> bool {
        if self.connection != progress.connections {
            *self = Self { connection: progress.connections, ..Self::default() };
        }
        let has_waited = std::mem::replace(&mut progress.has_waited, progress.is_waiting);
        let is_late = progress.finished < self.elsewhere && !has_waited && !progress.is_checking;
        let gap = elsewhere.saturating_sub(progress.finished);
        self.slow_probes = if is_late && gap >= self.gap { self.slow_probes + 1 } else { 0 };
        (self.elsewhere, self.gap) = (elsewhere, gap);

        let has_nothing = progress.announced <= progress.finished;
        (is_late && has_nothing && self.slow_probes > 0) || self.slow_probes >= SLOW_PROBES
    }
}

/// Advises the reader when to move. Ends only on a fork.
pub(super) async fn run(
    client: &FeedClient,
    progress: &Mutex<Progress>,
    advised: &Notify,
) -> Evidence {
    let period = Duration::from_millis(client.0.settings.probe_ms.max(1));
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut record = Record::default();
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
        let better = if record.finds_lag(&mut progress, elsewhere) {
            client.shun(&current);
            tracing::info!(source = current.name(), "a source of the feed lags");
            heads.iter().find(|(_, head)| *head == elsewhere)
        } else {
            // Going home keeps the followers spread, and off the ledger nodes.
            let home = order.first().map(Peer::name);
            let is_ready = |head: u64| head >= reached && head + 1 >= elsewhere;
            heads.iter().find(|(source, head)| Some(source.name()) == home && is_ready(*head))
        };
        if let Some((source, _)) = better {
            progress.better = Some(source.clone());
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
) -> Result<Vec<(Peer, u64)>, Evidence> {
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
        for is_checking in [false, true] {
            let mut progress = Progress { announced: 6, is_checking, ..Progress::at(5) };
            let mut record = Record::default();
            let blamed = (10..30).any(|elsewhere| record.finds_lag(&mut progress, elsewhere));
            assert_eq!(blamed, !is_checking);
        }
    }
}
