//! How soon a majority has a leader that commits. Time is paused, so the bounds are exact.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use crate::harness::{Cluster, for_each_seed, pause};

const QUICK_MS: u64 = 2;
const SLOW_MS: u64 = 1000;
/// From the end of the last fault, whatever came before it.
const HEALING: Duration = Duration::from_secs(1);

async fn assert_commits_within(cluster: &mut Cluster, limit: Duration) {
    let began = Instant::now();
    cluster.commit(1).await;
    assert!(began.elapsed() <= limit, "it took {:?}", began.elapsed());
}

/// Returns once the jobs that began on a slow disk have ended.
async fn mend_disks(cluster: &Cluster) {
    cluster.set_every_disk_delay(QUICK_MS);
    pause(SLOW_MS).await;
}

async fn lose_the_leader_on_slow_disks(cluster: &mut Cluster) {
    cluster.commit(3).await;
    cluster.set_every_disk_delay(SLOW_MS);
    let old = cluster.leader().await;
    cluster.kill(old);
}

/// Among five voters the loser of an election deposed the winner, term after term, because its
/// timer had run out during its own sync.
#[test]
fn an_election_on_slow_disks_takes_only_a_few_syncs() {
    for_each_seed(async |mut cluster| {
        lose_the_leader_on_slow_disks(&mut cluster).await;
        assert_commits_within(&mut cluster, Duration::from_millis(15 * SLOW_MS)).await;
    });
}

/// The wait after a split vote was a multiple of the slowest recent sync, and went on after the
/// disks had recovered.
#[test]
fn disks_that_were_slow_do_not_delay_an_election() {
    for_each_seed(async |mut cluster| {
        lose_the_leader_on_slow_disks(&mut cluster).await;
        // Each election that begins is cut off, so the terms go by without a leader.
        let term =
            |cluster: &Cluster| cluster.processes().map(|(at, _)| cluster.status(at).term).max();
        for _ in 0..6 {
            cluster.switch.heal();
            let before = term(&cluster);
            cluster.until("another term", || term(&cluster) > before).await;
            cluster.all().for_each(|node| cluster.isolate(node));
            pause(cluster.settings.stall_ms + 100).await;
        }
        cluster.switch.heal();
        let before = term(&cluster);
        cluster.until("another term", || term(&cluster) > before).await;
        mend_disks(&cluster).await;
        assert_commits_within(&mut cluster, HEALING).await;
    });
}

#[test]
fn a_leader_commits_soon_after_splits_and_slow_disks_end() {
    for_each_seed(async |mut cluster| {
        for _ in 0..6 {
            let leader = cluster.current_leader().filter(|_| cluster.dice.bool());
            let node = leader.unwrap_or(cluster.dice.usize(cluster.all()));
            let delay_ms = cluster.dice.u64(..=SLOW_MS);
            match cluster.dice.u8(..6) {
                0 => cluster.nodes[node].disk_delay_ms.store(delay_ms, Relaxed),
                1 => cluster.set_every_disk_delay(delay_ms),
                2 => cluster.isolate(node),
                _ => split(&mut cluster, node),
            }
            for _ in 0..cluster.dice.usize(..30) {
                if let Some(leader) = cluster.current_leader() {
                    cluster.propose(leader);
                }
                pause(100).await;
            }
        }
        mend_disks(&cluster).await;
        cluster.switch.heal();
        assert_commits_within(&mut cluster, HEALING).await;
    });
}

/// Puts `node`, and perhaps one other, on one side.
fn split(cluster: &mut Cluster, node: usize) {
    cluster.switch.heal();
    let side = [node, cluster.dice.usize(cluster.all())];
    for outside in cluster.all().filter(|other| !side.contains(other)) {
        for inside in side {
            cluster.switch.cut(inside, outside);
            cluster.switch.cut(outside, inside);
        }
    }
}
