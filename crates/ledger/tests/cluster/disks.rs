//! Restarts, and disks that are behind, empty, damaged, old or full.

use std::io::ErrorKind;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rootbook_client::submit::api::TicketQuery;
use rootbook_client::submit::{Batch, Outcome, Reason};
use rootbook_io::{Aftermath, DiskFault, DiskImage, Host, MemoryDisk};
use rootbook_protocol::{BatchId, BatchNumber, Encoded, PROVABLE_ROOTS};
use rootbook_rpc::{NodeStatus, Route, State, reply};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::books::{changes, traffic};
use crate::harness::{Cluster, eventually, key};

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
        while cluster.batch < next || cluster.peer(other).get(&path).bytes(1 << 20).await.is_ok() {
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

#[tokio::test(start_paused = true)]
async fn a_ledger_with_every_disk_rolled_back_halts_before_it_signs_a_fork() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(2).await;
    let old: Vec<_> = cluster.machines.iter().map(|machine| machine.disk.image()).collect();
    cluster.trade(2).await;
    cluster.kill_all();
    for (machine, image) in cluster.machines.iter_mut().zip(old) {
        machine.disk = machine.disk.restore(image);
    }
    cluster.start_all().await;

    let outcome = cluster.submit(BatchId(5), changes(&[])).await;
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
    for _restarted in [false, true] {
        let mut halted = 0;
        for node in cluster.nodes() {
            let status = cluster.until(node, "answering", |_| true).await.node;
            assert!(status.batch <= Some(BatchNumber(2)));
            halted += usize::from(status.state == State::Halted);
        }
        assert!(halted >= 2);
        cluster.kill_all();
        cluster.nodes().for_each(|node| cluster.boot(node));
    }
}

/// A relay speaks up twice a second, and the first batch after a start once got in before it.
#[tokio::test(start_paused = true)]
async fn a_rolled_back_ledger_asks_the_relays_before_it_takes_a_batch() {
    let mut cluster = Cluster::start(3).await;
    let old: Vec<_> = cluster.machines.iter().map(|machine| machine.disk.image()).collect();
    cluster.trade(2).await;
    relay_the_head(&cluster).await;
    cluster.kill_all();
    for (machine, image) in cluster.machines.iter_mut().zip(old) {
        machine.disk = machine.disk.restore(image);
    }
    cluster.nodes().for_each(|node| cluster.boot(node));

    let outcome =
        cluster.other_submitter().submit(Batch { id: 3, after: None, rows: changes(&[]) }).await;
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
    let mut halted = 0;
    for node in cluster.nodes() {
        let status = cluster.until(node, "answering", |_| true).await.node;
        assert_eq!(status.batch, Some(BatchNumber(0)));
        halted += usize::from(status.state == State::Halted);
    }
    assert!(halted >= 2);
}

/// Has the relay answer with the ledger's present head until the token is cancelled.
async fn relay_the_head(cluster: &Cluster) -> CancellationToken {
    let head = cluster.headers(cluster.leader().await).await.last().unwrap().encode();
    let (relay, stop) =
        (cluster.transport("relay").listen().await.unwrap(), CancellationToken::new());
    let answer = move |_, _| std::future::ready(Ok(reply::bytes(head.clone())));
    tokio::spawn(relay.serve(answer, stop.clone()));
    stop
}

/// It has a mark that a relay follows it, and the relay is gone.
async fn once_followed() -> Cluster {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(2).await;
    let relay = relay_the_head(&cluster).await;
    for node in cluster.nodes() {
        cluster.until(node, "aware of the relay", |status| status.relayed).await;
    }
    relay.cancel();
    cluster
}

/// It had been vouched for long ago, and once passed that on to the nodes that restarted.
#[tokio::test(start_paused = true)]
async fn a_node_that_was_left_behind_does_not_vouch_for_a_rolled_back_majority() {
    let mut cluster = once_followed().await;
    cluster.cut_off(2);
    let old = [0, 1].map(|node| cluster.machines[node].disk.image());
    cluster.trade(2).await;
    for (node, image) in old.into_iter().enumerate() {
        cluster.kill(node);
        cluster.machines[node].disk = cluster.machines[node].disk.restore(image);
    }
    // The node that stayed up is to lead, since nothing holds it back at the door.
    for node in [0, 1] {
        let consensus = &mut cluster.machines[node].settings.consensus;
        (consensus.election_min_ms, consensus.election_max_ms) = (2000, 2100);
        cluster.boot(node);
    }
    cluster.wires.heal();
    let outcome =
        cluster.other_submitter().submit(Batch { id: 9, after: None, rows: changes(&[]) }).await;
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
    assert_eq!(cluster.leader().await, 2);
}

/// It asked them once, took their silence to mean that no follower had ever existed, and went on
/// with no witness.
#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_its_mark_does_not_take_slow_peers_for_unfollowed() {
    let mut cluster = once_followed().await;
    let newest = cluster.submitter.newest_header().unwrap();
    cluster.kill_all();
    rootbook_io::Disk::remove(&cluster.machines[0].disk, "relayed").unwrap();
    cluster.machines[0].settings.canvass_ms = 8;
    cluster.wires.delay_all(Duration::from_millis(5));
    cluster.nodes().for_each(|node| cluster.boot(node));
    cluster
        .until(0, "at the newest batch", |status| status.node.batch == Some(BatchNumber(2)))
        .await;
    sleep(Duration::from_secs(10)).await;
    assert!(!cluster.status(0).await.unwrap().witnessed);

    let call = cluster
        .peer(0)
        .post_json(Route::Ticket.path(), &TicketQuery { id: BatchId(3), term: None });
    let _may_not_lead = call.header("rootbook-seen", newest.to_string()).send().await;
    cluster.until(0, "vouched for", |status| status.witnessed).await;
}

#[tokio::test(start_paused = true)]
async fn a_header_that_is_shown_to_the_leader_alone_ends_the_wait_after_a_restart() {
    let mut cluster = once_followed().await;
    let newest = cluster.submitter.newest_header().unwrap();
    cluster.kill_all();
    cluster.start_all().await;
    sleep(Duration::from_secs(5)).await;
    let leader = cluster.leader().await;
    assert!(!cluster.status(leader).await.unwrap().witnessed);
    let call = cluster
        .peer(leader)
        .post_json(Route::Ticket.path(), &TicketQuery { id: BatchId(3), term: None });
    call.header("rootbook-seen", newest.to_string()).send().await.unwrap();
    for node in cluster.nodes() {
        cluster.until(node, "vouched for", |status| status.witnessed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_shows_another_header_for_a_batch_halts_the_node() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(3).await;
    let mut other = cluster.headers(0).await[2].header;
    other.post_root.0[0] ^= 1;
    let call = cluster.transport("auditor").peer("ledger-0").get("/v1/head");
    call.header("rootbook-seen", other.sign(&key(1)).to_string()).send().await.unwrap();
    cluster.until(0, "halted", |status| status.node.state == State::Halted).await;
}

/// The halted node's stream once went on with its heartbeats.
#[tokio::test(start_paused = true)]
async fn the_relay_of_a_halted_ledger_is_stale() {
    let mut cluster = Cluster::start(1).await;
    cluster.trade(3).await;
    let trust = tokio::sync::watch::channel(cluster.trust.clone().into()).1;
    let (host, transport) = (Host::inline(MemoryDisk::new()), cluster.transport("relay"));
    let shutdown = CancellationToken::new();
    tokio::spawn(rootbook_feed::relay::run(host, transport, trust, Default::default(), shutdown));
    let relay = cluster.transport("auditor").peer("relay");
    let state = async || relay.get("/v1/status").json::<NodeStatus>().await.unwrap().state;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(state().await, State::Ready);

    let mut other = cluster.headers(0).await[2].header;
    other.post_root.0[0] ^= 1;
    let call = cluster.transport("auditor").peer("ledger-0").get("/v1/head");
    call.header("rootbook-seen", other.sign(&key(1)).to_string()).send().await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(state().await, State::Stale);
}

#[tokio::test(start_paused = true)]
async fn the_thief_of_a_retired_key_cannot_halt_a_node() {
    let mut cluster = Cluster::found(1);
    cluster.machines[0].keys.signing.push(key(2));
    cluster.trust.ledger_keys[0].last_batch = Some(BatchNumber(1));
    cluster.start_all().await;
    cluster.submitter.change_signing_key(key(2).public()).await.unwrap();
    cluster.trade(3).await;
    let mut other = cluster.headers(0).await[1].header;
    other.post_root.0[0] ^= 1;
    let call = cluster.transport("auditor").peer("ledger-0").get("/v1/head");
    call.header("rootbook-seen", other.sign(&key(1)).to_string()).send().await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.status(0).await.unwrap().node.state, State::Ready);
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_is_merely_ahead_of_a_node_does_not_halt_it() {
    let mut cluster = Cluster::start(3).await;
    let slow = cluster.others(cluster.leader().await)[0];
    cluster.cut_off(slow);
    cluster.trade(2).await;
    let mut seen = *cluster.headers(cluster.leader().await).await.last().unwrap();
    let auditor = cluster.transport("auditor").peer(&cluster.machines[slow].name);
    let present =
        |seen: String| auditor.get("/v1/head").header("rootbook-seen", seen).bytes(1 << 20);
    cluster.wires.heal();
    present(seen.to_string()).await.unwrap();
    seen.header.batch += 5;
    present(seen.to_string()).await.unwrap();
    sleep(Duration::from_secs(5)).await;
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
