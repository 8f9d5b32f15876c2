//! Restarts, and disks that are behind, empty, damaged, old or full.

use std::io::ErrorKind;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rootbook_client::submit::api::Answer;
use rootbook_client::submit::{Batch, Outcome, Reason};
use rootbook_io::{Aftermath, DiskFault, DiskImage, MemoryDisk};
use rootbook_protocol::{BatchId, PROVABLE_ROOTS};
use rootbook_rpc::{State, StatusCode};
use tokio::time::sleep;

use crate::books::{changes, traffic};
use crate::harness::{Cluster, eventually};

#[tokio::test(start_paused = true)]
async fn a_power_cut_everywhere_resumes_at_the_last_root_with_the_whole_window() {
    let mut cluster = Cluster::found(3);
    for machine in &mut cluster.machines {
        machine.settings.replica = rootbook_replica::Settings::default();
    }
    cluster.start_all().await;
    cluster.trade(125).await;
    cluster.pipeline(5).await;
    cluster.kill_all();
    cluster.start_all().await;
    cluster.expect_all_level().await;
    let headers = cluster.headers(0).await;
    for node in cluster.nodes() {
        for signed in headers.iter().rev().take(PROVABLE_ROOTS as usize) {
            let pinned = cluster.holder(node, 0).pin(signed.header.batch).unwrap();
            assert_eq!(pinned.published().top_tree().root(), signed.header.post_root);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_log_keeps_what_no_archive_has_synced_and_then_takes_no_more() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(5).await;
    cluster.archives_are_stuck.store(true, Ordering::Relaxed);
    cluster.trade(cluster.machines[0].settings.max_unarchived + 1).await;
    let refused = cluster.submit(BatchId(cluster.id.0 + 1), changes(&[])).await;
    assert_eq!(refused, Outcome::Rejected(Reason::DiskFull));
    cluster.kill_all();
    cluster.archives_are_stuck.store(false, Ordering::Relaxed);
    cluster.start_all().await;
    cluster.expect_all_level().await;
    cluster.trade(2).await;
}

/// Saves batches until every other node has trimmed the deltas that `node` would need next.
pub async fn leave_far_behind(cluster: &mut Cluster, node: usize) {
    let next = cluster.batch + 1;
    for other in cluster.others(node) {
        let path = format!("/v1/batches/{next}");
        let peer = cluster.peer(other);
        let cached = || peer.get(&path).header("rootbook-cached-only", "1").bytes(1 << 20);
        while cluster.batch < next || cached().await.is_ok() {
            assert!(cluster.batch < 1000, "batch {next} is never pruned");
            cluster.trade(5).await;
        }
    }
}

/// Shows that `node` counts again, and knows the oldest ids: no majority can do without it.
async fn expect_back_in_service(cluster: &mut Cluster, node: usize) {
    cluster.expect_all_level().await;
    let absent = cluster.others(node)[0];
    cluster.kill(absent);
    assert!(matches!(
        cluster.submit(BatchId(1), changes(&traffic(BatchId(1)))).await,
        Outcome::Saved { batch: 1, .. }
    ));
    cluster.trade(2).await;
    cluster.boot(absent);
    cluster.expect_all_level().await;
    cluster.kill_all();
    cluster.start_all().await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_behind_the_trimmed_log_and_archive_restores_from_its_peers() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(3).await;
    cluster.cut_off(2);
    leave_far_behind(&mut cluster, 2).await;
    cluster.wires.heal();
    expect_back_in_service(&mut cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_is_filled_from_peers_under_load() {
    for has_trimmed in [false, true] {
        let mut cluster = Cluster::start(3).await;
        cluster.trade(1).await;
        cluster.kill(0);
        if has_trimmed {
            leave_far_behind(&mut cluster, 0).await;
        }
        cluster.machines[0].disk = cluster.machines[0].disk.restore(DiskImage::default());
        cluster.boot(0);
        cluster.trade(20).await;
        expect_back_in_service(&mut cluster, 0).await;
        cluster.kill_all();
    }
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_any_file_is_repaired() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(12).await;
    for turn in 0..cluster.machines[1].disk.files().len() {
        cluster.kill(1);
        let files = cluster.machines[1].disk.files();
        let (file, size) = &files[turn % files.len()];
        println!("damaging {file}");
        cluster.machines[1].disk.flip_bit(file, size * 4);
        cluster.boot(1);
        cluster.trade(1).await;
        cluster.expect_all_level().await;
    }
    expect_back_in_service(&mut cluster, 1).await;
}

/// One I/O error once left a node halted until somebody came to restart it.
#[tokio::test(start_paused = true)]
async fn a_failed_disk_call_never_halts_a_node() {
    let mut cluster = Cluster::start(3).await;
    for calls in 0..24 {
        let node = calls as usize % 3;
        cluster.machines[node]
            .disk
            .fail_after(calls, DiskFault::Error(ErrorKind::Other, Aftermath::Lost));
        cluster.trade(8).await;
        sleep(Duration::from_secs(1)).await;
        if cluster.has_exited(node) {
            cluster.kill(node);
            cluster.boot(node);
        }
        cluster.expect_all_level().await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_old_disk_loses_nothing() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(2).await;
    let old = cluster.machines[0].disk.image();
    cluster.cut_off(1);
    cluster.trade(3).await;
    cluster.kill_all();
    cluster.wires.heal();
    cluster.machines[0].disk = cluster.machines[0].disk.restore(old);
    // These two are a majority, and neither has the last three batches.
    cluster.boot(0);
    cluster.boot(1);
    assert!(matches!(cluster.other_submitter().outcome(BatchId(5)).await, Outcome::Unknown { .. }));
    cluster.boot(2);
    cluster.expect_all_level().await;
}

/// The checkpoint that it copied was durable at once, and the batches behind it only in memory.
#[tokio::test(start_paused = true)]
async fn an_emptied_node_is_not_ready_until_its_archive_has_synced_what_it_copied() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(30).await;
    cluster.kill(0);
    cluster.machines[0].disk = MemoryDisk::new();
    cluster.boot(0);
    cluster.until(0, "answering", |_| true).await;
    cluster.archives_are_stuck.store(true, Ordering::Relaxed);
    sleep(Duration::from_secs(20)).await;
    let status = cluster.status(0).await.unwrap();
    assert_eq!((status.node.state, status.archived), (State::Joining, None));
    cluster.archives_are_stuck.store(false, Ordering::Relaxed);
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn full_disks_refuse_clearly_and_recover() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(2).await;
    let lines = [traffic(BatchId(3)), vec![(1, "BTC", 1); 20_000]].concat();
    let (large, saved) = (changes(&lines), cluster.save(BatchId(3), &lines).await);
    for machine in &cluster.machines {
        machine.disk.set_capacity(Some(machine.disk.used_bytes() + (512 << 10)));
    }
    sleep(Duration::from_secs(2)).await;
    // A refusal at the door was once passed on as "rejected", even for an id that was saved.
    assert_eq!(cluster.submit(BatchId(3), large.clone()).await, saved);
    let other_rows = Outcome::Rejected(Reason::SavedWithOtherRows { batch: 2 });
    assert_eq!(cluster.submit(BatchId(2), large.clone()).await, other_rows);
    assert_eq!(cluster.submit(BatchId(4), large).await, Outcome::Rejected(Reason::DiskFull));
    assert_eq!(cluster.submitter.outcome(BatchId(4)).await, Outcome::Rejected(Reason::Fenced));
    cluster.machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    sleep(Duration::from_secs(2)).await;
    cluster.trade(3).await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_short_of_room_hands_over_and_nothing_is_refused() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.leader().await;
    let disk = &cluster.machines[leader].disk;
    disk.set_capacity(Some(disk.used_bytes() + (512 << 10)));
    sleep(Duration::from_secs(2)).await;
    let _ = cluster.save(BatchId(1), &vec![(1, "BTC", 1); 20_000]).await;
    assert_ne!(cluster.leader().await, leader);
}

/// A full leader answers a repeat without logging it, so the ledger never learns its digest. The
/// next batch named that digest, and was told that it followed a rejected one.
#[tokio::test(start_paused = true)]
async fn a_batch_is_saved_behind_a_repeat_that_a_full_leader_answered() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = [vec![(2, "BTC", 1)], vec![(1, "BTC", 1); 20_000]].concat();
    let saved = cluster.save(BatchId(1), &lines).await;
    let disk = &cluster.machines[cluster.leader().await].disk;
    disk.set_capacity(Some(disk.used_bytes() + (512 << 10)));
    sleep(Duration::from_secs(2)).await;

    lines.reverse();
    let repeat = cluster.submitter.submit(Batch { id: 1, after: None, rows: changes(&lines) });
    let next = cluster.submitter.submit(Batch { id: 2, after: Some(1), rows: changes(&lines) });
    assert_eq!(repeat.await, saved);
    assert_eq!(next.await, cluster.book(BatchId(2), &lines));
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_disk_fills_up_drops_out_and_comes_back() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(3).await;
    let full = cluster.others(cluster.leader().await)[0];
    cluster.machines[full].disk.set_capacity(Some(cluster.machines[full].disk.used_bytes()));
    cluster.trade(30).await;
    let says_so = async || {
        cluster
            .status(full)
            .await?
            .node
            .detail
            .filter(|detail| detail.contains("full") || detail.contains("storage"))
    };
    assert!(eventually(says_so).await.is_some());
    cluster.machines[full].disk.set_capacity(None);
    assert!(!cluster.has_exited(full));
    expect_back_in_service(&mut cluster, full).await;
}

/// The lead once went back and forth between the first two, until both had offered it just now.
#[tokio::test(start_paused = true)]
async fn the_lead_gets_past_two_nodes_of_five_that_are_short_of_room() {
    let mut cluster = Cluster::start(5).await;
    while cluster.leader().await > 1 {
        let leader = cluster.leader().await;
        cluster.kill(leader);
        cluster.leader().await;
        cluster.boot(leader);
        cluster.expect_all_level().await;
    }
    for machine in &cluster.machines[..2] {
        machine.disk.set_capacity(Some(machine.disk.used_bytes() + (512 << 10)));
    }
    let lines = vec![(1, "BTC", 1); 20_000];
    for _ in 0..3 {
        sleep(Duration::from_secs(1)).await;
        let request = cluster.request(BatchId(1), changes(&lines)).await;
        match cluster.deliver(&request).await {
            Ok(answer) => return assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}"),
            Err(error) => assert_eq!(error.status(), Some(StatusCode::SERVICE_UNAVAILABLE)),
        }
    }
    panic!("the lead never reached a node with room");
}
