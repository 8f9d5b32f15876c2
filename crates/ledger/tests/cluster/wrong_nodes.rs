//! One machine's flipped bit is never published.

use rootbook_client::submit::Outcome;
use rootbook_wire::State;

use crate::books::{Line, asset, changes, tag};
use crate::harness::Cluster;

async fn expect_halted(cluster: &Cluster, node: usize, at_batch: u64) {
    let status = cluster.until(node, "halted", |status| status.node.state == State::Halted).await;
    assert!(status.node.detail.unwrap().contains("disagrees with the majority"));
    assert_eq!(status.node.batch, Some(at_batch));
}

/// A certificate log once signed a flipped bit into its history, and had to be retired.
#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_the_leaders_tree_is_never_published() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(1).await;
    let leader = cluster.leader().await;
    // Damage a node that the batch uses as a sibling and does not rehash.
    let paths = (0..200).map(|account| (account, tag(account, &asset("BTC")).path()));
    let damaged = tag(0, &asset("BTC")).path();
    let neighbours: Vec<Line> = paths
        .filter(|(_, path)| path.shared_bits(&damaged) == 2)
        .map(|(account, _)| (account, "BTC", 1))
        .collect();
    cluster.reader(leader).flip_bit(&damaged, 1, 9);
    let _ = cluster.save(2, &neighbours).await;
    expect_halted(&cluster, leader, 1).await;

    let _ = cluster.save(3, &neighbours).await;
    cluster.kill(leader);
    cluster.boot(leader);
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_disagrees_halts_and_the_rest_carry_on() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(2);
    cluster.machines[2].keys.secret.0[0] ^= 1;
    cluster.trade(1).await;
    cluster.boot(2);
    cluster.trade(3).await;
    expect_halted(&cluster, 2, 0).await;
    cluster.expect_level(0).await;
}

#[tokio::test(start_paused = true)]
async fn two_nodes_that_differ_publish_nothing_until_a_third_decides() {
    let mut cluster = Cluster::found(3);
    cluster.machines[0].keys.secret.0[0] ^= 1;
    cluster.start_all().await;
    cluster.expect_all_level().await;
    cluster.cut_off(2);
    // The wrong node looks at another path, and sees an overdraft.
    let lines = [(1, "BTC", -1)];
    assert!(matches!(cluster.submit(1, changes(&lines)).await, Outcome::Unknown { .. }));
    assert_eq!(cluster.status(1).await.unwrap().node.batch, Some(0));
    cluster.wires.heal();
    let _ = cluster.save(1, &lines).await;
    expect_halted(&cluster, 0, 0).await;
}
