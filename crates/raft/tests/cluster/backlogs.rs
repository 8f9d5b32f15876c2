//! Nodes that are slower than the load, and disks that a backlog has filled.

use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_io::{Aftermath, DiskFault};
use rootbook_raft::{Phase, Term};

use crate::harness::{Cluster, pause};

const STOPPED: u64 = u64::MAX;
/// About 30 entries.
const BACKLOG_BYTES: u64 = 12_000;
/// With a window of entries on their way, and files that are partly used.
const MOST_BYTES: u64 = 3 * BACKLOG_BYTES;

/// Gives the leader, and the two others.
async fn three_with_backlogs_of(bytes: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.settings.backlog_bytes = bytes;
    cluster.all().for_each(|node| cluster.kill(node));
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
    let leader = cluster.leader().await;
    let [slow, other] = cluster.after(leader);
    (cluster, [leader, slow, other])
}

/// Commits `count` numbers, while `purging` drop their logs. Gives the most that `watched` had on its disk.
async fn load(cluster: &mut Cluster, count: usize, purging: &[usize], watched: usize) -> u64 {
    let mut most = 0;
    for _ in 0..count / 5 {
        cluster.commit(5).await;
        for &node in purging {
            cluster.checkpoint_and_purge(node).await;
        }
        pause(20).await;
        most = most.max(cluster.nodes[watched].disk.used_bytes());
    }
    most
}

/// Such a node once took all that it was sent, until its disk was too full for it to reach a checkpoint.
#[tokio::test(start_paused = true)]
async fn a_slow_state_machine_keeps_a_bounded_log_and_becomes_level() {
    for delay_ms in [STOPPED, 50] {
        let (mut cluster, all @ [_, slow, _]) = three_with_backlogs_of(BACKLOG_BYTES).await;
        cluster.nodes[slow].machine_delay_ms.store(delay_ms, Relaxed);
        let most = load(&mut cluster, 600, &all, slow).await;
        assert!(most < MOST_BYTES, "it had {most} bytes");
        assert!(cluster.is_voting(slow));
        cluster.nodes[slow].machine_delay_ms.store(0, Relaxed);
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_leaves_most_of_a_small_disk_free() {
    let (mut cluster, [_, slow, _]) = three_with_backlogs_of(u64::MAX).await;
    cluster.nodes[slow].disk.set_capacity(Some(100_000));
    cluster.nodes[slow].machine_delay_ms.store(STOPPED, Relaxed);
    let most = load(&mut cluster, 400, &[], slow).await;
    assert!(most < 50_000, "it had {most} bytes");
    cluster.nodes[slow].disk.set_capacity(None);
    cluster.nodes[slow].machine_delay_ms.store(0, Relaxed);
    cluster.assert_nothing_lost().await;
}

/// The slow node may be waiting for something that the other can give only once it has committed.
#[tokio::test(start_paused = true)]
async fn a_new_leader_commits_with_a_node_whose_backlog_is_full() {
    let (mut cluster, [leader, slow, other]) = three_with_backlogs_of(BACKLOG_BYTES).await;
    cluster.nodes[slow].machine_delay_ms.store(STOPPED, Relaxed);
    load(&mut cluster, 100, &[], slow).await;
    let last = cluster.process(leader).log.last();
    assert!(cluster.process(slow).log.last() < last);
    cluster.kill(leader);
    let has_committed = || cluster.applied(other).id.is_some_and(|id| id.term > last.term);
    cluster.until("the next leader's first commit", has_committed).await;
}

#[tokio::test(start_paused = true)]
async fn a_stuck_state_machine_can_take_a_checkpoint_from_past_its_backlog() {
    let (mut cluster, [leader, slow, _]) = three_with_backlogs_of(BACKLOG_BYTES).await;
    cluster.nodes[slow].machine_delay_ms.store(STOPPED, Relaxed);
    load(&mut cluster, 100, &[], slow).await;
    let checkpoint = cluster.applied(leader).checkpoint().unwrap();
    cluster.process(leader).log.save_checkpoint(checkpoint.clone()).await.unwrap();
    let log = &cluster.process(slow).log;
    assert!(log.last() < checkpoint.applied);
    assert!(log.take_peers_checkpoint(|offered| *offered == checkpoint).await);
}

/// openraft purges nothing that a stream has yet to send, and a slow follower's stream never ended.
#[tokio::test(start_paused = true)]
async fn a_follower_that_is_slow_to_answer_does_not_fill_the_leaders_disk() {
    let (mut cluster, [leader, slow, other]) = three_with_backlogs_of(BACKLOG_BYTES).await;
    cluster.nodes[slow].disk_delay_ms.store(500, Relaxed);
    let most = load(&mut cluster, 600, &[leader, other], leader).await;
    assert!(most < MOST_BYTES, "it had {most} bytes");
    cluster.nodes[slow].disk_delay_ms.store(2, Relaxed);
    cluster.assert_nothing_lost().await;
}

/// The ledger's work for each entry grows with those that it holds, so this took quadratic time.
#[tokio::test(start_paused = true)]
async fn a_returning_node_is_not_given_its_whole_backlog_before_a_commit() {
    let (mut cluster, [_, away, _]) = three_with_backlogs_of(u64::MAX).await;
    cluster.kill(away);
    cluster.commit(1000).await;
    cluster.start(away).await;
    cluster.assert_nothing_lost().await;
    assert!(cluster.applied(away).most_pending <= 256, "{}", cluster.applied(away).most_pending);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_full_of_log_behind_the_checkpoint_frees_itself() {
    let (mut cluster, [_, full, _]) = three_with_backlogs_of(u64::MAX).await;
    cluster.commit(100).await;
    cluster.assert_nothing_lost().await;
    let checkpoint = cluster.applied(full).checkpoint().unwrap();
    cluster.process(full).log.save_checkpoint(checkpoint).await.unwrap();
    let disk = cluster.nodes[full].disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    cluster.commit(20).await;
    cluster.assert_nothing_lost().await;
    assert_eq!(cluster.applied(full).restores, 1, "it needed no peer's checkpoint");
}

/// Leaves a follower with a long backlog on a full disk, and the others with checkpoints past it.
async fn three_with_one_disk_full_of_backlog() -> (Cluster, [usize; 3]) {
    let (mut cluster, all @ [leader, full, other]) = three_with_backlogs_of(u64::MAX).await;
    cluster.nodes[full].machine_delay_ms.store(STOPPED, Relaxed);
    load(&mut cluster, 200, &[], full).await;
    for node in [leader, other] {
        let checkpoint = cluster.applied(node).checkpoint().unwrap();
        cluster.process(node).log.save_checkpoint(checkpoint).await.unwrap();
    }
    let disk = &cluster.nodes[full].disk;
    disk.set_capacity(Some(disk.used_bytes() + 1900));
    (cluster, all)
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_full_of_backlog_frees_itself_whether_or_not_entries_come() {
    for count in [0, 30] {
        let (mut cluster, [_, full, _]) = three_with_one_disk_full_of_backlog().await;
        (0..count).for_each(|_| _ = cluster.propose(cluster.current_leader().unwrap()));
        let has_room = || cluster.nodes[full].disk.used_bytes() < MOST_BYTES;
        cluster.until("room", has_room).await;
        cluster.nodes[full].machine_delay_ms.store(0, Relaxed);
        cluster.assert_nothing_lost().await;

        cluster.cut_power(full);
        cluster.start(full).await;
        cluster.assert_nothing_lost().await;
    }
}

/// What was committed on its word would otherwise be left on the leader's disk alone.
#[tokio::test(start_paused = true)]
async fn a_backlog_is_not_given_up_until_a_majority_of_the_others_has_it() {
    let (mut cluster, [_, full, other]) = three_with_one_disk_full_of_backlog().await;
    cluster.kill(other);
    let fault = DiskFault::Error(ErrorKind::StorageFull, Aftermath::Lost);
    cluster.nodes[full].disk.fail_after(0, fault);
    cluster.process(full).log.end_terms_before(Term(100));
    pause(30_000).await;
    assert_eq!(cluster.status(full).phase, Phase::DiskFull);
    assert!(cluster.nodes[full].disk.used_bytes() > MOST_BYTES);

    cluster.start(other).await;
    cluster.until("room", || cluster.nodes[full].disk.used_bytes() < MOST_BYTES).await;
    cluster.nodes[full].machine_delay_ms.store(0, Relaxed);
    cluster.assert_nothing_lost().await;
}

/// Without room to write the next file ahead, the log once stayed in one file, which no purge frees.
#[tokio::test(start_paused = true)]
async fn a_log_that_is_short_of_room_is_still_purged() {
    let (mut cluster, all @ [_, short, _]) = three_with_backlogs_of(u64::MAX).await;
    cluster.settings.reserve_bytes = 1 << 30;
    cluster.wipe(short);
    cluster.nodes[short].disk.set_capacity(Some(1 << 20));
    cluster.start(short).await;
    let most = load(&mut cluster, 300, &all, short).await;
    assert!(most < MOST_BYTES, "it had {most} bytes");
}
