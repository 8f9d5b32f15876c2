//! Most disks are swapped under a node that runs on, and that knows of commits which they lack.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootbook_io::DiskImage;
use rootbook_raft::Phase;
use rootbook_rpc::Route;

use crate::harness::{Cluster, name, pause};

fn images(cluster: &Cluster) -> Vec<DiskImage> {
    cluster.nodes.iter().map(|node| node.disk.image()).collect()
}

/// What was committed until now no longer binds anybody.
async fn put_back(cluster: &mut Cluster, nodes: &[usize], images: &[DiskImage]) {
    nodes.iter().for_each(|&node| cluster.roll_back(node, images[node].clone()));
    cluster.history.lock().clear();
    cluster.start_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_the_leader_only_heard_of_commits_nothing() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let (leader, old) = (cluster.leader().await, images(&cluster));
    let [behind, other] = cluster.after(leader);
    // Until the leader has heard how far this follower has come.
    pause(100).await;
    cluster.kill(behind);
    cluster.nodes[behind].refuses_streams.store(true, Relaxed);
    cluster.start(behind).await;
    cluster.until("it to vote", || cluster.is_voting(behind)).await;
    cluster.commit(10).await;
    pause(200).await;
    assert_eq!(cluster.applied(behind).numbers, [1]);

    put_back(&mut cluster, &[leader, other], &old).await;
    cluster.nodes[behind].refuses_streams.store(false, Relaxed);
    for node in [leader, other] {
        cluster.until("a restore", || cluster.applied(node).restores > 0).await;
        cluster.process(node).log.set_may_lead(false);
    }
    assert_eq!(cluster.leader().await, behind);
    cluster.assert_nothing_lost().await;
}

/// A cluster in its second past, and the disks of the first, whose terms are later.
async fn with_two_pasts() -> (Cluster, Vec<DiskImage>) {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let common = images(&cluster);
    for _ in 0..3 {
        cluster.commit(10).await;
        let leader = cluster.leader().await;
        cluster.kill(leader);
        cluster.start(leader).await;
    }
    cluster.assert_nothing_lost().await;
    let first_past = images(&cluster);
    put_back(&mut cluster, &[0, 1, 2], &common).await;
    cluster.assert_nothing_lost().await;
    (cluster, first_past)
}

#[tokio::test(start_paused = true)]
async fn a_follower_stops_rather_than_splice_another_past_onto_its_commits() {
    let (mut cluster, first_past) = with_two_pasts().await;
    let leader = cluster.leader().await;
    let [spared, other] = cluster.after(leader);
    let applied = cluster.applied(spared).numbers;
    put_back(&mut cluster, &[leader, other], &first_past).await;
    let has_stopped = || matches!(cluster.status(spared).phase, Phase::Halted { .. });
    cluster.until("it to stop", has_stopped).await;
    let phase = cluster.status(spared).phase;
    assert!(format!("{phase:?}").contains("which was committed"), "{phase:?}");
    assert_eq!(cluster.applied(spared).numbers, applied);

    cluster.kill(spared);
    cluster.start(spared).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_has_heard_no_commit_stops_rather_than_undo_two_changes_of_members() {
    let (mut cluster, first_past) = with_two_pasts().await;
    let added = cluster.add_voter().await;
    cluster.remove(added).await;
    cluster.assert_nothing_lost().await;
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start_all().await;
    cluster.until("it to vote", || cluster.is_voting(0)).await;
    cluster.process(0).log.set_may_lead(false);
    assert_eq!(cluster.applied(0).numbers, [0; 0]);

    put_back(&mut cluster, &[1, 2], &first_past).await;
    cluster.until("it to stop", || matches!(cluster.status(0).phase, Phase::Halted { .. })).await;
    let phase = cluster.status(0).phase;
    assert!(format!("{phase:?}").contains("which was committed"), "{phase:?}");

    cluster.kill(0);
    cluster.start(0).await;
    cluster.assert_nothing_lost().await;
}

/// To a peer, a machine that is put back with its memory is an earlier boot calling after a later.
#[tokio::test(start_paused = true)]
async fn a_process_stops_once_a_peer_has_heard_a_later_start_of_its_node() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let [thawed, peer] = cluster.after(cluster.leader().await);
    let as_later_start = Route::RaftStream.with(&[&"ping"]) + "?boot=1";
    let peer = cluster.process(thawed).transport.peer(&name(peer));
    peer.upgrade(&as_later_start, Duration::from_secs(1)).await.unwrap();
    let has_stopped = || matches!(cluster.status(thawed).phase, Phase::Halted { .. });
    cluster.until("it to stop", has_stopped).await;

    cluster.kill(thawed);
    cluster.start(thawed).await;
    cluster.assert_nothing_lost().await;
}
