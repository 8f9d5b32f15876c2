//! Which followers get a burst of entries first.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootbook_raft::Settings;
use tokio::time::Instant;

use crate::harness::{Cluster, pause};
use crate::machine::{LARGE, command};

const MS: Duration = Duration::from_millis(1);

/// Gives the leader, and then its followers from the nearest to the farthest.
async fn five_at_rising_distances() -> (Cluster, usize, [usize; 4]) {
    let mut cluster = Cluster::new(5, 0).await;
    cluster.settings = Settings { reserve_bytes: 0, ..Settings::default() };
    cluster.all().for_each(|node| cluster.kill(node));
    cluster.start_all().await;
    let leader = cluster.leader().await;
    let followers = cluster.after(leader);
    for (follower, round_trip_ms) in followers.into_iter().zip([2, 2, 4, 4]) {
        cluster.switch.set_round_trip(leader, follower, round_trip_ms * MS);
    }
    // Until the shorter round trips of the start are forgotten.
    pause(1000).await;
    cluster.assert_nothing_lost().await;
    assert_eq!(cluster.leader().await, leader);
    (cluster, leader, followers)
}

/// Proposes the number, and gives the bytes that each follower has been sent 15 ms later.
async fn bytes_sent_soon(
    cluster: &Cluster,
    leader: usize,
    followers: [usize; 4],
    number: u64,
) -> [usize; 4] {
    let delivered = || followers.map(|node| cluster.switch.entry_bytes_delivered_to(node));
    let before = delivered();
    drop(cluster.process(leader).log.propose(cluster.status(leader).term, command(number)));
    pause(15).await;
    std::array::from_fn(|at| delivered()[at] - before[at])
}

#[tokio::test(start_paused = true)]
async fn a_burst_goes_to_the_nearest_majority_first_and_a_small_entry_to_all() {
    let (cluster, leader, followers) = five_at_rising_distances().await;
    followers.iter().for_each(|&node| cluster.nodes[node].disk_delay_ms.store(50, Relaxed));
    let small = bytes_sent_soon(&cluster, leader, followers, 101).await;
    assert!(small.iter().all(|bytes| *bytes > 0), "{small:?}");
    pause(1000).await;

    let burst = bytes_sent_soon(&cluster, leader, followers, LARGE).await;
    assert_eq!(burst.map(|bytes| bytes > 0), [true, true, false, false]);
    let has_it = |node| cluster.applied(node).numbers.contains(&LARGE);
    cluster.until("every node to have the burst", || cluster.all().all(has_it)).await;
}

#[tokio::test(start_paused = true)]
async fn followers_that_stop_as_they_get_a_burst_hold_it_up_only_briefly() {
    let mut took = Vec::new();
    for stopped in [2..4, 0..2] {
        let (cluster, leader, followers) = five_at_rising_distances().await;
        followers[stopped].iter().for_each(|&node| cluster.isolate(node));
        let began = Instant::now();
        drop(cluster.process(leader).log.propose(cluster.status(leader).term, command(LARGE)));
        cluster.until("a commit", || cluster.applied(leader).numbers.contains(&LARGE)).await;
        took.push(began.elapsed());
    }
    assert!(took[1] < took[0] + 30 * MS, "{took:?}");
}
