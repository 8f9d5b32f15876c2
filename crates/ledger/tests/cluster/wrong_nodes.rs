//! One machine's flipped bit is never published.

use std::time::Duration;

use rootbook_client::submit::Outcome;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_rpc::State;
use tokio::time::sleep;

use crate::books::{Line, asset, changes, tag};
use crate::harness::{Cluster, slicing};

pub async fn expect_halted(cluster: &Cluster, node: usize, at_batch: BatchNumber) {
    let status = cluster.until(node, "halted", |status| status.node.state == State::Halted).await;
    assert!(status.node.detail.unwrap().contains("disagrees with the majority"));
    assert_eq!(status.node.batch, Some(at_batch));
}

/// Flips a bit of a hash in memory, and gives a batch that needs that hash and does not redo it.
pub fn damage(cluster: &Cluster, node: usize) -> Vec<Line> {
    let path = |account| tag(account, &asset("BTC")).path();
    cluster.holder(node, slicing().slice_of(&path(0))).flip_bit(&path(0), 1, 9);
    let neighbours = (0..200).filter(|&account| path(account).shared_bits(&path(0)) == 2);
    neighbours.map(|account| (account, "BTC", 1)).collect()
}

/// A certificate log once signed a flipped bit into its history, and had to be retired.
#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_the_leaders_tree_is_never_published() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(1).await;
    let leader = cluster.leader().await;
    let neighbours = damage(&cluster, leader);
    let _ = cluster.save(BatchId(2), &neighbours).await;
    expect_halted(&cluster, leader, BatchNumber(1)).await;

    let _ = cluster.save(BatchId(3), &neighbours).await;
    cluster.kill(leader);
    cluster.boot(leader);
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn the_scrub_repairs_a_flipped_bit_before_a_batch_meets_it() {
    let mut cluster = Cluster::found(3);
    for machine in &mut cluster.machines {
        machine.settings.replica.scrub_records_per_s = 10_000;
    }
    cluster.start_all().await;
    cluster.trade(1).await;
    let neighbours = damage(&cluster, cluster.leader().await);
    sleep(Duration::from_secs(2)).await;
    let _ = cluster.save(BatchId(2), &neighbours).await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_disagrees_halts_and_the_rest_carry_on() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(1).await;
    cluster.expect_all_level().await;
    let leader = cluster.leader().await;
    let follower = cluster.others(leader)[0];
    let neighbours = damage(&cluster, follower);
    for id in 2..5 {
        let _ = cluster.save(BatchId(id), &neighbours).await;
    }
    expect_halted(&cluster, follower, BatchNumber(1)).await;
    cluster.expect_level(leader).await;
}

#[tokio::test(start_paused = true)]
async fn two_nodes_that_differ_publish_nothing_until_a_third_decides() {
    let mut cluster = Cluster::found(3);
    cluster.start_all().await;
    cluster.expect_all_level().await;
    cluster.cut_off(2);
    let lines = damage(&cluster, 0);
    assert!(matches!(cluster.submit(BatchId(1), changes(&lines)).await, Outcome::Unknown { .. }));
    assert_eq!(cluster.status(1).await.unwrap().node.batch, Some(BatchNumber(0)));
    cluster.wires.heal();
    let _ = cluster.save(BatchId(1), &lines).await;
    expect_halted(&cluster, 0, BatchNumber(0)).await;
}
