//! Leaders that die or are cut off, and nodes that come back.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootbook_client::submit::Outcome;
use rootbook_protocol::{BatchId, BatchNumber};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::books::{changes, traffic};
use crate::harness::Cluster;

#[tokio::test(start_paused = true)]
async fn a_pipeline_rides_through_the_leaders_death_at_any_step() {
    let mut cluster = Cluster::start(3).await;
    for steps in (0..240).step_by(6) {
        let leader = cluster.leader().await;
        let saved = cluster.pipeline(6);
        for _ in 0..steps {
            yield_now().await;
        }
        cluster.kill(leader);
        saved.await;
        cluster.boot(leader);
        cluster.expect_all_level().await;
    }
}

/// A root once differed when a batch was built on a parent that had not reached the disk.
#[tokio::test(start_paused = true)]
async fn batches_built_on_unsealed_parents_give_the_same_headers() {
    let mut one_at_a_time = Cluster::start(3).await;
    one_at_a_time.trade(12).await;

    let mut pipelined = Cluster::start(3).await;
    let leader = pipelined.leader().await;
    pipelined.others(leader).into_iter().for_each(|follower| pipelined.cut_off(follower));
    let saved = pipelined.pipeline(12);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(pipelined.status(leader).await.unwrap().node.batch, Some(BatchNumber(0)));
    pipelined.wires.heal();
    saved.await;
    pipelined.expect_all_level().await;
    assert_eq!(pipelined.headers(leader).await, one_at_a_time.headers(0).await);
}

/// Certificate logs have signed contradictory heads when two servers each thought that they led.
#[tokio::test(start_paused = true)]
async fn a_cut_off_leader_signs_nothing_and_drops_what_it_computed() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(2).await;
    let old = cluster.leader().await;
    let doomed = cluster.request(BatchId(3), changes(&[(1, "GONE", 1)])).await;
    cluster.others(old).into_iter().for_each(|follower| cluster.cut_off(follower));
    let unanswered = tokio::time::timeout(Duration::from_millis(50), cluster.deliver(&doomed));
    assert!(unanswered.await.is_err());

    // It has computed a batch 3 of its own. The others never hear of that, and seal another.
    cluster.wires.heal();
    cluster.cut_off(old);
    cluster.trade(2).await;
    let newest = cluster.holder(old, 0).newest().unwrap().published().batch();
    assert_eq!(newest, 2);
    cluster.wires.heal();
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_leader_is_left_behind_and_rejoins() {
    let mut cluster = Cluster::start(5).await;
    for steps in (0..120).step_by(10) {
        let leader = cluster.leader().await;
        let saved = cluster.pipeline(5);
        for _ in 0..steps {
            yield_now().await;
        }
        cluster.cut_off(leader);
        saved.await;
        cluster.wires.heal();
        cluster.expect_all_level().await;
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_majority_the_outcome_is_unknown_and_nothing_is_published() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.leader().await;
    cluster.others(leader).into_iter().for_each(|follower| cluster.kill(follower));
    let outcome = cluster.submit(BatchId(1), changes(&traffic(BatchId(1)))).await;
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
    assert_eq!(cluster.status(leader).await.unwrap().node.batch, Some(BatchNumber(0)));
    cluster.others(leader).into_iter().for_each(|follower| cluster.boot(follower));
    assert!(matches!(cluster.submitter.outcome(BatchId(1)).await, Outcome::Rejected(_)));
    cluster.trade(1).await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn random_faults_under_load_lose_and_repeat_nothing() {
    for seed in 0..8 {
        println!("seed {seed}");
        let (mut cluster, mut random) = (Cluster::start(3).await, SmallRng::seed_from_u64(seed));
        for _ in 0..12 {
            let saved = cluster.pipeline(random.random_range(1..12));
            for _ in 0..random.random_range(0..300) {
                yield_now().await;
            }
            let victims: Vec<_> = cluster.nodes().filter(|_| random.random_bool(0.5)).collect();
            let by_power_cut = random.random_bool(0.6);
            for &node in &victims {
                if by_power_cut { cluster.kill(node) } else { cluster.cut_off(node) }
            }
            sleep(Duration::from_millis(random.random_range(0..1500))).await;
            cluster.wires.heal();
            victims.iter().filter(|_| by_power_cut).for_each(|&node| cluster.boot(node));
            saved.await;
        }
        cluster.expect_all_level().await;
        cluster.kill_all();
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_its_peers_heard_goes_on_though_one_of_them_dies_before_it_has_passed() {
    let mut cluster = Cluster::found(3);
    cluster.machines[2].settings.canvass_ms = 8000;
    cluster.nodes().for_each(|node| cluster.boot(node));
    for node in [0, 1] {
        cluster.until(node, "vouched for", |status| status.witnessed).await;
    }
    cluster.trade(1).await;
    assert!(!cluster.status(2).await.unwrap().witnessed);
    cluster.kill(0);
    sleep(Duration::from_secs(10)).await;
    assert!(cluster.status(2).await.unwrap().witnessed);
    cluster.trade(1).await;
}
