//! The operator, who runs commands by the runbook while the faults go on.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rootbook_wire::Role;
use tokio::time::{sleep, timeout};

use crate::machine::now;
use crate::process::Process;
use crate::world::World;

/// It is started again if it fails, or is killed at a named point. The last checks wait for its end.
pub async fn run(world: &World, shell: &Process) -> Result<()> {
    let _may_not_finish =
        timeout(world.shape.storm.saturating_sub(now()), change_signing_key(world, shell)).await;
    world.nodes().iter().for_each(|node| node.start());
    Ok(())
}

async fn change_signing_key(world: &World, shell: &Process) -> Result<()> {
    let mut random = shell.machine.random();
    if random.random_bool(0.4) {
        return Ok(());
    }
    let cluster = shell.cluster()?;
    // Before the nodes' first start, or else they must be restarted for it.
    if random.random_bool(0.3) {
        sleep(world.shape.storm.mul_f64(random.random_range(0.0..0.3))).await;
    }
    cluster.add_signing_key()?;
    for node in world.nodes().iter().filter(|node| node.role == Role::Ledger) {
        node.stop().await;
        node.start();
    }
    sleep(world.shape.storm.mul_f64(random.random_range(0.0..0.7))).await;
    while cluster.use_signing_key().await.is_err() {
        sleep(Duration::from_millis(300)).await;
    }
    loop {
        sleep(Duration::from_millis(random.random_range(300..3000))).await;
        if cluster.retire_signing_keys(false).await.is_ok() {
            return Ok(());
        }
    }
}
