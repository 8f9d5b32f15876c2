//! One node that is held up at the anchor never stops the rest, whoever comes to lead.

use std::time::Duration;

use rootbook_ledger::Past;
use rootbook_objects::{Faults, Reach, StoreErrorKind, slot_name};
use rootbook_rpc::Route;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{AnchorKind, Cluster};

const SECOND: Duration = Duration::from_secs(1);
/// More than peers tell of.
const MISSED_SLOTS: u64 = 150;

#[derive(Clone, Copy, Debug)]
enum Absence {
    Stopped,
    /// So it has been ready, and does not start again.
    CutOff,
}

/// Every log is kept whole, so Raft sends no checkpoint.
async fn with_bucket(voters: usize) -> Cluster {
    let mut cluster = Cluster::found(voters);
    cluster.found_anchor(AnchorKind::Bucket, Past::Nothing);
    let history = cluster.store.copy();
    for machine in &mut cluster.machines {
        machine.settings.log_kept_entries = 10_000;
        machine.history_apart = Some(history.handle());
    }
    cluster.start_all().await;
    cluster.trade(2).await;
    cluster
}

fn away() -> Faults {
    Faults { reach: Reach::Away(SECOND), ..Faults::default() }
}

fn slow(delay: Duration) -> Faults {
    Faults { delay, ..Faults::default() }
}

/// Gives a follower that has missed many slots, and meets `faults` on its way to them.
async fn hinder(cluster: &mut Cluster, absence: Absence, faults: Faults) -> usize {
    cluster.expect_all_level().await;
    let node = cluster.others(cluster.leader().await)[0];
    cluster.machines[node].store.set_faults(away());
    match absence {
        Absence::Stopped => cluster.kill(node),
        Absence::CutOff => cluster.cut_off(node),
    }
    sleep(3 * SECOND).await;
    cluster.trade(MISSED_SLOTS).await;
    cluster.machines[node].store.set_faults(faults);
    match absence {
        Absence::Stopped => cluster.boot(node),
        Absence::CutOff => cluster.wires.heal(),
    }
    sleep(3 * SECOND).await;
    node
}

async fn expect_root_within(cluster: &mut Cluster, seconds: u32) {
    timeout(seconds * SECOND, cluster.pipeline(1)).await.expect("roots have stopped");
}

async fn lose_leaders_beside(faults: Faults) {
    for absence in [Absence::Stopped, Absence::CutOff] {
        let mut cluster = with_bucket(5).await;
        hinder(&mut cluster, absence, faults.clone()).await;
        for _ in cluster.nodes() {
            let leader = cluster.leader().await;
            cluster.kill(leader);
            expect_root_within(&mut cluster, 5).await;
            cluster.boot(leader);
            cluster.expect_level(leader).await;
        }
        cluster.kill_all();
    }
}

#[tokio::test(start_paused = true)]
async fn no_election_stops_roots_for_a_node_that_cannot_reach_the_anchor() {
    lose_leaders_beside(away()).await;
}

#[tokio::test(start_paused = true)]
async fn no_election_stops_roots_for_a_node_that_is_still_reading_slots() {
    lose_leaders_beside(slow(5 * SECOND)).await;
}

#[tokio::test(start_paused = true)]
async fn no_leader_hands_over_to_a_hindered_node() {
    for absence in [Absence::Stopped, Absence::CutOff] {
        let mut cluster = with_bucket(3).await;
        let hindered = hinder(&mut cluster, absence, away()).await;
        for _ in cluster.others(hindered) {
            let leader = cluster.leader().await;
            let refuses_creates = Some(StoreErrorKind::Denied);
            cluster.machines[leader]
                .store
                .set_faults(Faults { refuses_creates, ..Faults::default() });
            for _ in 0..3 {
                expect_root_within(&mut cluster, 5).await;
            }
            assert_ne!(cluster.leader().await, leader);
            cluster.machines[leader].store.set_faults(Faults::default());
        }
        cluster.kill_all();
    }
}

/// The others are slow to campaign, so at first nobody else would lead.
#[tokio::test(start_paused = true)]
async fn a_hindered_node_that_wins_after_the_others_restart_gives_the_lead_away() {
    let mut cluster = with_bucket(3).await;
    let hindered = hinder(&mut cluster, Absence::Stopped, away()).await;
    for node in cluster.others(hindered) {
        cluster.kill(node);
        let consensus = &mut cluster.machines[node].settings.consensus;
        (consensus.election_min_ms, consensus.election_max_ms) = (10_000, 10_001);
    }
    cluster.others(hindered).into_iter().for_each(|node| cluster.boot(node));
    for node in cluster.others(hindered) {
        cluster.until(node, "vouched for", |status| status.witnessed).await;
    }
    expect_root_within(&mut cluster, 5).await;
}

#[tokio::test(start_paused = true)]
async fn the_lead_stays_where_it_is_while_the_anchor_is_away_for_all() {
    let mut cluster = with_bucket(3).await;
    let term = cluster.status(0).await.unwrap().term;
    cluster.store.set_store_faults(away());
    let saved = tokio::spawn(cluster.pipeline(1));
    sleep(15 * SECOND).await;
    cluster.store.set_store_faults(Faults::default());
    saved.await.unwrap();
    assert_eq!(cluster.status(0).await.unwrap().term, term);
}

#[tokio::test(start_paused = true)]
async fn the_lead_stays_where_it_is_while_the_anchor_holds_up_a_write_now_and_then() {
    let mut cluster = with_bucket(3).await;
    let term = cluster.status(0).await.unwrap().term;
    let leader = cluster.leader().await;
    for create_delay in [SECOND, Duration::ZERO].repeat(3) {
        cluster.machines[leader].store.set_faults(Faults { create_delay, ..Faults::default() });
        cluster.pipeline(1).await;
    }
    assert_eq!(cluster.status(0).await.unwrap().term, term);
}

/// A follower's read then shows the slot before the leader has finished with it.
#[tokio::test(start_paused = true)]
async fn the_lead_stays_where_it_is_while_a_slow_anchor_syncs_the_leaders_slots() {
    for delay in [SECOND / 2, SECOND] {
        let mut cluster = with_bucket(3).await;
        let term = cluster.status(0).await.unwrap().term;
        cluster.store.set_store_faults(Faults { wants_syncs: true, ..slow(delay) });
        for _ in 0..10 {
            cluster.pipeline(1).await;
        }
        assert_eq!(cluster.status(0).await.unwrap().term, term, "{delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_next_slot_is_gone_takes_a_peers_checkpoint() {
    let mut cluster = with_bucket(3).await;
    let hindered = hinder(&mut cluster, Absence::Stopped, away()).await;
    (4..40).for_each(|slot| cluster.store.lose(&slot_name(slot)));
    cluster.machines[hindered].store.set_faults(Faults::default());
    cluster.expect_all_level().await;
    cluster.kill(cluster.others(hindered)[0]);
    expect_root_within(&mut cluster, 5).await;
}

#[tokio::test(start_paused = true)]
async fn a_near_leader_that_crashes_rests_before_it_is_drawn_back() {
    let mut cluster = with_bucket(3).await;
    cluster.wires.delay_all(Duration::from_millis(4));
    let near = cluster.leader().await;
    for node in cluster.others(near) {
        cluster.machines[node].store.set_faults(slow(Duration::from_millis(40)));
    }
    cluster.kill(near);
    let crashed_at = Instant::now();
    cluster.trade(1).await;
    cluster.boot(near);
    while cluster.leader().await != near {
        assert!(crashed_at.elapsed() < 60 * SECOND, "it is never drawn back");
        cluster.trade(1).await;
        sleep(SECOND / 2).await;
    }
    assert!(crashed_at.elapsed() >= 30 * SECOND, "{:?}", crashed_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_may_not_write_to_the_anchor_says_that_it_is_no_standby() {
    let cluster = with_bucket(3).await;
    let [reader, writer] = cluster.others(cluster.leader().await)[..] else { unreachable!() };
    let refuses_creates = Some(StoreErrorKind::Denied);
    cluster.machines[reader].store.set_faults(Faults { refuses_creates, ..Faults::default() });
    let contents = cluster.store.contents();
    for (node, has_trouble) in [(reader, true), (writer, false)] {
        let answer: Value = cluster.peer(node).get(Route::Standby.path()).json().await.unwrap();
        assert_eq!(answer["anchor_trouble"].is_string(), has_trouble, "{answer}");
    }
    assert_eq!(cluster.store.contents(), contents);
}
