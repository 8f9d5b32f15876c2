//! Where a batch's time goes inside the ledger, as its nodes saw it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rootbook_ledger::{Stage, Status};
use rootbook_wire::{Role, Transport};
use serde::Serialize;

use crate::tally::Times;

const TIMEOUT: Duration = Duration::from_secs(2);
/// A node remembers its last 64 batches. Off the beat of the closes, so as to meet few of them.
const PERIOD: Duration = Duration::from_millis(2_730);

/// When each stage was reached, in milliseconds from a node's first stage.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stages {
    /// Medians.
    leader: BTreeMap<Stage, f64>,
    followers: BTreeMap<Stage, f64>,
    /// The one batch that took a leader longest.
    slowest: BTreeMap<Stage, f64>,
}

/// What the ledger nodes have said of the batches after some batch.
pub struct Survey {
    transport: Transport,
    after: u64,
    /// Microseconds, by batch and node.
    timings: BTreeMap<(u64, String), BTreeMap<Stage, u64>>,
}

impl Survey {
    pub fn new(transport: Transport, after: u64) -> Self {
        Self { transport, after, timings: BTreeMap::new() }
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
            for timed in status.timings.into_iter().filter(|timed| timed.batch > self.after) {
                self.timings.insert((timed.batch, status.node.name.clone()), timed.stages_us);
            }
        }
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
