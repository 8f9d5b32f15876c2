//! One seed's run, from genesis to the check.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::check::check;
use crate::clients::STORM;
use crate::cluster::{CLIENTS, Cluster};
use crate::faults::Faults;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub faults: u64,
    pub batches: u64,
    pub proofs: u64,
    pub chunks_tagged_early: u64,
    pub fingerprint: u64,
}

pub fn run(seed: u64, ranges: bool) -> Result<Tally> {
    let mut random = SmallRng::seed_from_u64(seed);
    let cluster = Arc::new(Cluster::found(&mut random, ranges)?);
    tracing::warn!("{:?}", cluster.shape);
    let mut sim = turmoil::Builder::new()
        .rng_seed(random.random())
        .simulation_duration(Duration::from_secs(3600))
        .tick_duration(Duration::from_millis(2))
        .max_message_latency(Duration::from_millis([2, 10, 40][random.random_range(0..3)]))
        .tcp_capacity(4096)
        .enable_random_order()
        .build();
    cluster.start(&mut sim);
    let clients = cluster.clients(random.random())?;
    sim.client(
        CLIENTS,
        async move { Ok(clients.run().await.map_err(|error| format!("{error:#}"))?) },
    );

    let mut faults = Faults::new(&cluster, random);
    let ended = loop {
        let may_start = sim.elapsed() < STORM;
        faults.step(&mut sim, may_start);
        match sim.step() {
            Ok(false) => {}
            ended => break ended,
        }
    };
    // The nodes are never stopped, so there is nothing to learn from tearing them down.
    std::mem::forget(sim);
    let record = cluster.record.lock();
    ended.map_err(|error| anyhow!("{error}; {}", record.violations.join("; ")))?;
    check(&record, &cluster.genesis, cluster.shape.window)?;
    let (batches, proofs) = (record.head(), record.proofs.len() as u64);
    let chunks_tagged_early =
        cluster.nodes.iter().map(|node| node.machine.counted("chunks_tagged_early")).sum();
    Ok(Tally {
        faults: faults.count,
        batches,
        proofs,
        chunks_tagged_early,
        fingerprint: record.fingerprint(),
    })
}
