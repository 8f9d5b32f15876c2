//! Disks that crawl or hang, and report no error.
//!
//! A leader's disk was throttled. Its followers went on committing until its own unsynced entries
//! filled the window. From then on it took no batch, and its heartbeats kept anyone else from
//! being elected.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::harness::Cluster;

const FOR_EVER: Duration = Duration::from_secs(1_000_000);
const INTERVAL: Duration = Duration::from_millis(500);
const LONGEST_GAP: Duration = Duration::from_millis(1500);

fn set_disk_time(cluster: &Cluster, node: usize, time: Duration) {
    *cluster.machines[node].disk_time.lock() = time;
}

/// Saves `count` batches at the usual interval, and gives the leader after each.
async fn trade_within(cluster: &mut Cluster, count: usize, limit: Duration) -> Vec<usize> {
    let mut leaders = Vec::new();
    for _ in 0..count {
        let closed = Instant::now();
        let saved = timeout(limit, cluster.pipeline(1)).await;
        saved.unwrap_or_else(|_| panic!("batch {} takes more than {limit:?}", cluster.batch));
        leaders.push(cluster.leader().await);
        sleep(INTERVAL.saturating_sub(closed.elapsed())).await;
    }
    leaders
}

#[tokio::test(start_paused = true)]
async fn roots_go_on_when_the_leaders_disk_crawls_or_hangs() {
    for (voters, disk_time) in [(3, Duration::from_secs(3)), (3, FOR_EVER), (5, FOR_EVER)] {
        let mut cluster = Cluster::start(voters).await;
        trade_within(&mut cluster, 3, LONGEST_GAP).await;
        let slow = cluster.leader().await;
        set_disk_time(&cluster, slow, disk_time);
        let leaders = trade_within(&mut cluster, 80, LONGEST_GAP).await;
        assert!(leaders.iter().all(|&leader| leader == leaders[0] && leader != slow));

        set_disk_time(&cluster, slow, Duration::ZERO);
        if disk_time == FOR_EVER {
            cluster.kill(slow);
            cluster.boot(slow);
        }
        cluster.expect_all_level().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_lead_goes_to_a_follower_whose_disk_is_quick() {
    for sick_follower in 0..4 {
        let mut cluster = Cluster::start(5).await;
        trade_within(&mut cluster, 3, LONGEST_GAP).await;
        let slow = cluster.leader().await;
        let sick = cluster.others(slow)[sick_follower];
        [slow, sick].into_iter().for_each(|node| set_disk_time(&cluster, node, FOR_EVER));
        let leaders = trade_within(&mut cluster, 10, LONGEST_GAP).await;
        assert!(!leaders.contains(&slow) && !leaders.contains(&sick));
    }
}

/// Followers that took longer than an election time-out to sync were no transfer targets, however long the
/// leader had waited, so no batch was ever saved.
#[tokio::test(start_paused = true)]
async fn a_hung_disk_gives_way_to_slow_ones() {
    for (voters, disk_time_ms) in [(3, 400), (3, 900), (5, 900), (3, 2500)] {
        let mut cluster = Cluster::start(voters).await;
        trade_within(&mut cluster, 3, LONGEST_GAP).await;
        let (hung, disk_time) = (cluster.leader().await, Duration::from_millis(disk_time_ms));
        cluster.nodes().for_each(|node| set_disk_time(&cluster, node, disk_time));
        set_disk_time(&cluster, hung, FOR_EVER);
        let leaders = trade_within(&mut cluster, 3, LONGEST_GAP + 9 * disk_time).await;
        assert!(leaders.iter().all(|&leader| leader == leaders[0] && leader != hung));
    }
}

/// Just after a batch the leader needs nothing from its disk, so it commits a few more first.
#[tokio::test(start_paused = true)]
async fn a_disk_that_hangs_in_a_run_of_batches_still_costs_the_lead() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(3).await;
    let hung = cluster.leader().await;
    set_disk_time(&cluster, hung, FOR_EVER);
    let leaders = trade_within(&mut cluster, 20, LONGEST_GAP).await;
    assert!(leaders[1..].iter().all(|&leader| leader == leaders[1] && leader != hung));
}

/// The time that followers leave a transfer target must end with its election.
#[tokio::test(start_paused = true)]
async fn a_target_that_dies_at_once_is_replaced_as_quickly_as_any_leader() {
    let mut cluster = Cluster::start(5).await;
    cluster.trade(3).await;
    cluster.nodes().for_each(|node| set_disk_time(&cluster, node, Duration::from_secs(2)));
    cluster.trade(1).await;
    cluster.nodes().for_each(|node| set_disk_time(&cluster, node, Duration::ZERO));
    sleep(Duration::from_secs(3)).await;

    let hung = cluster.leader().await;
    set_disk_time(&cluster, hung, FOR_EVER);
    let mut target = hung;
    while target == hung {
        target = trade_within(&mut cluster, 1, 10 * LONGEST_GAP).await[0];
    }
    cluster.kill(target);
    trade_within(&mut cluster, 1, LONGEST_GAP).await;
}

/// Also gives each node's switch, by which its archive gets stuck.
async fn with_archives_that_can_stick() -> (Cluster, Vec<Arc<AtomicBool>>) {
    let mut cluster = Cluster::found(3);
    let mut archives = Vec::new();
    for node in cluster.nodes() {
        cluster.archives_are_stuck = Arc::default();
        archives.push(cluster.archives_are_stuck.clone());
        cluster.boot(node);
    }
    cluster.trade(3).await;
    (cluster, archives)
}

/// Gives the leader, whose archive is stuck from now on.
async fn with_a_stuck_archive() -> (Cluster, usize) {
    let (cluster, archives) = with_archives_that_can_stick().await;
    let stuck = cluster.leader().await;
    archives[stuck].store(true, Ordering::Relaxed);
    (cluster, stuck)
}

/// A node that had just moved was given the lead, and took no batch until it had synced its backlog.
#[tokio::test(start_paused = true)]
async fn a_follower_whose_archive_is_past_the_limit_leaves_the_lead_to_another() {
    for follower in 0..2 {
        let (mut cluster, archives) = with_archives_that_can_stick().await;
        let leader = cluster.leader().await;
        let behind = cluster.others(leader)[follower];
        archives[behind].store(true, Ordering::Relaxed);
        let past_the_limit = cluster.machines[behind].settings.max_unarchived as usize + 16;
        trade_within(&mut cluster, past_the_limit, LONGEST_GAP).await;
        let term = cluster.status(leader).await.unwrap().term;
        cluster.kill(leader);
        assert!(!trade_within(&mut cluster, 3, LONGEST_GAP).await.contains(&behind));
        assert_eq!(cluster.status(behind).await.unwrap().term, term + 1, "it led in between");
    }
}

/// Its log is the quickest, so it would win every election that it stood in.
#[tokio::test(start_paused = true)]
async fn a_leader_with_a_stuck_archive_does_not_win_the_lead_back_from_slow_targets() {
    let (mut cluster, stuck) = with_a_stuck_archive().await;
    cluster.trade(14).await;
    for node in cluster.others(stuck) {
        set_disk_time(&cluster, node, Duration::from_millis(400));
    }
    let leaders = trade_within(&mut cluster, 12, Duration::from_secs(5)).await;
    assert!(
        leaders[8..].iter().all(|&leader| leader == leaders[8] && leader != stuck),
        "{leaders:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_leader_hands_over_before_its_archive_stops_it() {
    let (mut cluster, stuck) = with_a_stuck_archive().await;
    let short_of_the_limit = cluster.machines[stuck].settings.max_unarchived as usize / 2;
    let leaders = trade_within(&mut cluster, short_of_the_limit, INTERVAL).await;
    assert_ne!(leaders.last(), Some(&stuck));
}

/// Its log syncs as quickly as ever.
#[tokio::test(start_paused = true)]
async fn a_leader_whose_tree_hangs_on_a_page_hands_over() {
    let mut cluster = Cluster::found_split(&[0; 3]);
    cluster.start_all().await;
    trade_within(&mut cluster, 3, LONGEST_GAP).await;
    let hung = cluster.leader().await;
    *cluster.machines[hung].paging_time.lock() = FOR_EVER;
    let leaders = trade_within(&mut cluster, 4, LONGEST_GAP).await;
    assert_ne!(leaders.last(), Some(&hung));
}

#[tokio::test(start_paused = true)]
async fn the_lead_stays_when_every_disk_is_slow() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(3).await;
    let leader = cluster.leader().await;
    cluster.nodes().for_each(|node| set_disk_time(&cluster, node, Duration::from_millis(1200)));
    let mut leaders = trade_within(&mut cluster, 1, Duration::from_secs(30)).await;
    for round in 0..30 {
        for node in cluster.nodes() {
            let time_ms = [900, 1300, 1700][(node + round) % 3];
            set_disk_time(&cluster, node, Duration::from_millis(time_ms));
        }
        leaders.extend(trade_within(&mut cluster, 1, Duration::from_secs(30)).await);
    }
    assert_eq!(leaders, [leader; 31]);
}

#[tokio::test(start_paused = true)]
async fn the_lead_stays_when_no_majority_can_do_without_the_slow_disk() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(3).await;
    let leader = cluster.leader().await;
    cluster.kill(cluster.others(leader)[0]);
    set_disk_time(&cluster, leader, Duration::from_secs(2));
    assert_eq!(trade_within(&mut cluster, 5, Duration::from_secs(30)).await, [leader; 5]);
}
