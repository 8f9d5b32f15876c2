//! How soon a lost leader is replaced, and that a good one is not. Time is paused, so the bounds
//! are exact.

use std::time::Duration;

use rootbook_raft::Work;
use tokio::time::Instant;

use crate::harness::{Cluster, for_each_seed, name, pause};
use crate::machine::{LARGE, command};

const MS: Duration = Duration::from_millis(1);

/// A leader whose followers all have its entries, and have had time to measure their links.
async fn settled(cluster: &mut Cluster) -> usize {
    cluster.assert_nothing_lost().await;
    pause(6000).await;
    cluster.leader().await
}

/// From the fault until another leader has committed a command, which must take only one term.
async fn failover(cluster: &mut Cluster, fault: impl FnOnce(&mut Cluster, usize)) -> Duration {
    let old = settled(cluster).await;
    let term = cluster.status(old).term;
    // The fault finds the followers with logs of different lengths.
    for _ in 0..cluster.dice.usize(..8) {
        cluster.propose(old);
        pause(1).await;
    }
    fault(cluster, old);
    let began = Instant::now();
    cluster.until("another leader", || cluster.current_leader().is_some_and(|it| it != old)).await;
    cluster.commit(1).await;
    let took = began.elapsed();
    assert_eq!(cluster.status(cluster.leader().await).term, term + 1);
    cluster.switch.heal();
    cluster.start_all().await;
    took
}

fn cut_off(cluster: &mut Cluster, node: usize) {
    cluster.isolate(node);
}

#[test]
fn a_killed_leader_is_replaced_in_a_few_round_trips_and_a_silent_one_after_a_time_out() {
    for_each_seed(async |mut cluster| {
        let killed = failover(&mut cluster, Cluster::kill).await;
        let silent = failover(&mut cluster, cut_off).await;
        println!("{killed:?} {silent:?}");
        assert!(killed <= 30 * MS && silent <= 170 * MS, "{killed:?}, {silent:?}");
    });
}

/// At 340 ms nothing was committed, and at 300 ms a failover took 18 s.
#[tokio::test(start_paused = true)]
async fn voters_far_apart_start_commit_and_fail_over() {
    for (voters, round_trip_ms) in [(3, 60), (3, 340), (3, 400), (5, 400)] {
        let mut cluster = Cluster::new(voters, 0).await;
        let round_trip = round_trip_ms * MS;
        cluster.all().for_each(|node| cluster.stop_and_move_away(node, round_trip));
        cluster.start_all().await;

        let killed = failover(&mut cluster, Cluster::kill).await;
        let silent = failover(&mut cluster, cut_off).await;
        println!("{round_trip:?}: {killed:?} {silent:?}");
        // Two of the round trips are spent only on a follower that lacks the last entries.
        assert!(killed <= 6 * round_trip + 50 * MS, "{killed:?} at {round_trip:?}");
        assert!(silent <= 8 * round_trip + 100 * MS, "{silent:?} at {round_trip:?}");

        let leader = settled(&mut cluster).await;
        let (before, [follower]) = (cluster.status(leader), cluster.after(leader));
        cluster.process(follower).log.barrier().await.unwrap();
        cluster.wipe(follower);
        cluster.start(follower).await;
        cluster.assert_nothing_lost().await;
        assert_eq!(cluster.status(leader), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_entries_on_a_long_link_takes_one_round_trip_each() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.settings = Default::default();
    cluster.settings.reserve_bytes = 0;
    cluster.all().for_each(|node| cluster.stop_and_move_away(node, 400 * MS));
    cluster.start_all().await;
    let leader = settled(&mut cluster).await;
    for _ in 0..300 {
        cluster.propose(leader);
        pause(5).await;
    }
    let began = Instant::now();
    cluster.commit(1).await;
    assert!(began.elapsed() <= 415 * MS, "{:?}", began.elapsed());
}

#[test]
fn links_to_a_minority_may_break_without_an_election() {
    for_each_seed(async |mut cluster| {
        let leader = settled(&mut cluster).await;
        let before = cluster.status(leader);
        for &follower in &cluster.after::<2>(leader)[..cluster.nodes.len() / 2] {
            match cluster.dice.bool() {
                true => cluster.switch.cut(leader, follower),
                false => cluster.switch.cut(follower, leader),
            }
        }
        pause(4000).await;
        cluster.commit(3).await;
        cluster.switch.heal();
        settled(&mut cluster).await;
        assert_eq!(cluster.status(leader), before);
    });
}

async fn stall_the_leader(cluster: &Cluster, ms: u64) {
    cluster.isolate(cluster.leader().await);
    pause(ms).await;
    cluster.switch.heal();
    pause(3000).await;
}

#[tokio::test(start_paused = true)]
async fn short_stalls_cost_no_election_and_long_ones_at_most_one_for_each_voter() {
    let mut cluster = Cluster::new(3, 0).await;
    let first = settled(&mut cluster).await;
    let term = cluster.status(first).term;
    for ms in [100, 140, 140] {
        stall_the_leader(&cluster, ms).await;
    }
    assert_eq!(cluster.status(first).term, term);
    for _ in 0..20 {
        stall_the_leader(&cluster, 280).await;
    }
    assert_eq!(cluster.status(first).term, term + 3);
}

#[tokio::test(start_paused = true)]
async fn stalls_of_single_links_hardly_delay_a_failover() {
    let mut cluster = Cluster::new(3, 0).await;
    let leader = settled(&mut cluster).await;
    for follower in cluster.after::<2>(leader) {
        cluster.switch.cut(leader, follower);
        pause(300).await;
        cluster.switch.heal();
        pause(300).await;
    }
    let silent = failover(&mut cluster, cut_off).await;
    assert!(silent <= 210 * MS, "{silent:?}");
}

/// All timers fire late and at once, as when a virtual machine is moved.
#[tokio::test(start_paused = true)]
async fn a_stall_of_the_followers_own_clocks_is_not_blamed_on_the_leader() {
    let mut cluster = Cluster::new(3, 0).await;
    let leader = settled(&mut cluster).await;
    let before = cluster.status(leader);
    for _ in 0..20 {
        tokio::time::advance(2000 * MS).await;
        pause(201).await;
    }
    assert_eq!(cluster.status(leader), before);
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_long_link_gives_way_once() {
    let mut cluster = Cluster::new(3, 0).await;
    let far = settled(&mut cluster).await;
    let term = cluster.status(far).term;
    cluster.all().for_each(|other| cluster.switch.set_round_trip(far, other, 30 * MS));
    pause(9000).await;
    assert_eq!(cluster.leader().await, far);
    pause(60_000).await;
    let near = cluster.leader().await;
    assert_ne!(near, far);
    assert_eq!(cluster.status(near).term, term + 1);
}

/// The old distance once lasted for 4,096 of the leader's own pings, which took 16 minutes.
#[tokio::test(start_paused = true)]
async fn the_lead_moves_nearer_to_the_submitter_soon_after_the_distances_have_grown() {
    let mut cluster = Cluster::new(3, 0).await;
    let far = settled(&mut cluster).await;
    let [near, other] = cluster.after(far);
    for (one, other) in [(far, near), (far, other), (near, other)] {
        cluster.switch.set_round_trip(one, other, 20 * MS);
    }
    let round_trips = [(far, 20), (near, 0), (other, 20)].map(|(at, ms)| (name(at), ms * MS));
    for _ in 0..200 {
        cluster.process(far).log.note_submit(round_trips.clone().into());
        cluster.process(far).log.note_root();
        pause(500).await;
    }
    assert_eq!(cluster.leader().await, near);
}

#[tokio::test(start_paused = true)]
async fn the_lead_leaves_a_slow_processor_and_comes_to_rest_if_leading_is_what_is_slow() {
    let mut cluster = Cluster::new(3, 0).await;
    let first = settled(&mut cluster).await;
    let term = cluster.status(first).term;
    let work = async |seconds, leader_ms: u32, is_awaited: bool| {
        for _ in 0..2 * seconds {
            for (node, process) in cluster.processes() {
                let ms = if cluster.status(node).leading { leader_ms } else { 10 };
                process.log.note_work(Work {
                    total: ms * MS,
                    delay: if is_awaited { ms * MS } else { MS },
                });
            }
            pause(500).await;
        }
        cluster.status(cluster.leader().await).term.0 - term.0
    };
    assert_eq!(work(30, 20, true).await, 0);
    assert_eq!(work(30, 50, false).await, 0);
    assert_eq!(work(120, 50, true).await, 2);
}

/// A vote once had 3 s for the voter's sync and the round trip together.
#[tokio::test(start_paused = true)]
async fn a_leader_is_elected_at_the_longest_round_trips_and_syncs_together() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.all().for_each(|node| cluster.stop_and_move_away(node, 400 * MS));
    cluster.start_all().await;
    let old = settled(&mut cluster).await;
    cluster.set_every_disk_delay(3000);
    cluster.kill(old);
    cluster.commit(1).await;
}

/// Each try once had the same 3 s, and began again at the first byte.
#[tokio::test(start_paused = true)]
async fn an_entry_that_takes_many_seconds_to_send_is_committed() {
    let mut cluster = Cluster::new(3, 0).await;
    let leader = settled(&mut cluster).await;
    cluster.switch.set_time_per_kb(10 * MS);
    cluster.process(leader).log.propose(cluster.status(leader).term, command(LARGE)).await.unwrap();
    cluster.until("its commit", || cluster.applied(leader).numbers.contains(&LARGE)).await;
}
