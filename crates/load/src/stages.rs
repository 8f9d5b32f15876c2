//! Where a batch's time goes inside the ledger, as its nodes saw their latest batches.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rootbook_ledger::{Stage, Status};
use rootbook_wire::{Role, Transport};
use serde::Serialize;

use crate::tally::Times;

const TIMEOUT: Duration = Duration::from_secs(2);

/// The median time at which each stage was reached, in milliseconds from a node's first stage.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stages {
    leader: BTreeMap<Stage, f64>,
    followers: BTreeMap<Stage, f64>,
}

impl Stages {
    /// A node that does not answer is left out.
    pub async fn fetch(transport: &Transport) -> Self {
        let peers = transport.peers(Role::Ledger);
        let asking =
            peers.iter().map(|peer| peer.get("/v1/status").timeout(TIMEOUT).json::<Status>());
        let nodes: Vec<_> = futures::future::join_all(asking).await.into_iter().flatten().collect();
        let medians = |leader| {
            let mut times = BTreeMap::<_, Times>::new();
            let nodes = nodes.iter().filter(|status| status.node.leader == leader);
            for (&stage, &micros) in
                nodes.flat_map(|node| &node.timings).flat_map(|batch| &batch.stages_us)
            {
                times.entry(stage).or_default().record(Duration::from_micros(micros));
            }
            times
                .into_iter()
                .filter_map(|(stage, times)| Some((stage, times.percentile_ms(50.0)?)))
                .collect()
        };
        Self { leader: medians(true), followers: medians(false) }
    }
}

impl fmt::Display for Stages {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, stages) in [("Leader", &self.leader), ("Followers", &self.followers)] {
            let stages: Vec<_> =
                stages.iter().map(|(stage, ms)| format!("{stage:?} {ms:.1}")).collect();
            if !stages.is_empty() {
                writeln!(out, "{name:10}{} ms", stages.join(", ").to_lowercase())?;
            }
        }
        Ok(())
    }
}
