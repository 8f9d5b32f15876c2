//! Where a batch's time goes inside the ledger, and what it costs in bytes, as its nodes saw it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use indicatif::DecimalBytes;
use rootbook_ledger::{Stage, Status};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Role, Transport};
use serde::Serialize;

use crate::tally::Times;

const TIMEOUT: Duration = Duration::from_secs(2);
/// A node remembers its last 64 batches. Off the beat of the closes, so as to meet few of them.
const PERIOD: Duration = Duration::from_millis(2_730);

/// When each stage was reached, in milliseconds from a node's first stage. A streamed batch
/// arrives a whole interval early, so its leader's stages are from when the close was received.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stages {
    /// Medians.
    leader: BTreeMap<Stage, f64>,
    followers: BTreeMap<Stage, f64>,
    /// The one batch that took a leader longest.
    slowest: BTreeMap<Stage, f64>,
}

/// All that ledger nodes sent to other members during a run, over its batches.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sent {
    /// By whichever node was leading.
    leader: u64,
    all_ledger_nodes: u64,
}

/// What the ledger nodes have said of the batches after some batch.
pub struct Survey {
    transport: Transport,
    after: BatchNumber,
    is_streamed: bool,
    /// Microseconds, by batch and node.
    timings: BTreeMap<(BatchNumber, String), BTreeMap<Stage, u64>>,
    /// Each node's count, when it last answered.
    counted_bytes: BTreeMap<String, u64>,
    sent: Sent,
}

impl Survey {
    pub fn new(transport: Transport, after: BatchNumber, is_streamed: bool) -> Self {
        let sent = Sent { leader: 0, all_ledger_nodes: 0 };
        Self {
            transport,
            after,
            is_streamed,
            timings: BTreeMap::new(),
            counted_bytes: BTreeMap::new(),
            sent,
        }
    }

    pub async fn keep_asking(&mut self) -> ! {
        loop {
            self.ask().await;
            tokio::time::sleep(PERIOD).await;
        }
    }

    /// A node that does not answer is left out.
    pub async fn ask(&mut self) {
        let peers = self.transport.peers(Role::Ledger);
        let asking =
            peers.iter().map(|peer| peer.get("/v1/status").timeout(TIMEOUT).json::<Status>());
        for status in futures::future::join_all(asking).await.into_iter().flatten() {
            if let Some(before) =
                self.counted_bytes.insert(status.node.name.clone(), status.sent_bytes)
            {
                // A restart sets the count back to nothing.
                let since = status.sent_bytes.checked_sub(before).unwrap_or(status.sent_bytes);
                self.sent.all_ledger_nodes += since;
                self.sent.leader += if status.node.leader { since } else { 0 };
            }
            for timed in status.timings.into_iter().filter(|timed| timed.batch > self.after) {
                let mut stages = timed.stages_us;
                if let Some(&close) = stages.get(&Stage::Received).filter(|_| self.is_streamed) {
                    stages.values_mut().for_each(|micros| *micros = micros.saturating_sub(close));
                }
                self.timings.insert((timed.batch, status.node.name.clone()), stages);
            }
        }
    }

    pub fn sent_a_batch(&self) -> Option<Sent> {
        let batches = self.timings.last_key_value()?.0.0 - self.after;
        let Sent { leader, all_ledger_nodes } = self.sent;
        Some(Sent { leader: leader / batches, all_ledger_nodes: all_ledger_nodes / batches })
    }

    pub fn stages(&self) -> Stages {
        let (led, followed): (Vec<_>, _) =
            self.timings.values().partition(|stages| stages.contains_key(&Stage::Arrived));
        let slowest = led.iter().max_by_key(|stages| stages.get(&Stage::Published));
        let slowest = medians(slowest.map_or(&[], std::slice::from_ref));
        Stages { leader: medians(&led), followers: medians(&followed), slowest }
    }
}

fn medians(batches: &[&BTreeMap<Stage, u64>]) -> BTreeMap<Stage, f64> {
    let mut times = BTreeMap::<_, Times>::new();
    for (&stage, &micros) in batches.iter().copied().flatten() {
        times.entry(stage).or_default().record(Duration::from_micros(micros));
    }
    let median = |(stage, times): (Stage, Times)| Some((stage, times.percentile_ms(50.0)?));
    times.into_iter().filter_map(median).collect()
}

impl fmt::Display for Stages {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { leader, followers, slowest } = self;
        for (name, stages) in [("Leader", leader), ("Followers", followers), ("Slowest", slowest)] {
            let stages: Vec<_> =
                stages.iter().map(|(stage, ms)| format!("{stage:?} {ms:.1}")).collect();
            if !stages.is_empty() {
                writeln!(out, "{name:10}{} ms", stages.join(", ").to_lowercase())?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Sent {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [leader, all] = [self.leader, self.all_ledger_nodes].map(DecimalBytes);
        writeln!(out, "Sent      {leader} a batch by the leader, {all} by all ledger nodes")
    }
}
