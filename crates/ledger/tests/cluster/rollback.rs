//! Most disks are old, or may be: whom a start awaits, and which headers halt a node.

use std::time::Duration;

use rootbook_client::submit::api::TicketQuery;
use rootbook_client::submit::{Batch, Outcome};
use rootbook_feed::calls::{Report, post_report};
use rootbook_io::{Host, MemoryDisk};
use rootbook_protocol::{BatchId, BatchNumber, Encoded, SignedHeader};
use rootbook_rpc::{Body, NodeStatus, Route, State, reply};
use rootbook_store::History;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::books::{changes, traffic};
use crate::harness::{Cluster, key};

#[tokio::test(start_paused = true)]
async fn a_ledger_with_every_disk_rolled_back_halts_before_it_signs_a_fork() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(2).await;
    let old: Vec<_> = cluster.machines.iter().map(|machine| machine.disk.image()).collect();
    let old_store = cluster.store.contents();
    cluster.trade(2).await;
    cluster.kill_all();
    for (machine, image) in cluster.machines.iter_mut().zip(old) {
        machine.disk = machine.disk.restore(image);
    }
    cluster.put_in_store(&old_store);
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
    let old_store = cluster.store.contents();
    cluster.trade(2).await;
    cluster.list_relay();
    relay_the_head(&cluster).await;
    cluster.kill_all();
    for (machine, image) in cluster.machines.iter_mut().zip(old) {
        machine.disk = machine.disk.restore(image);
    }
    cluster.put_in_store(&old_store);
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
pub async fn relay_the_head(cluster: &Cluster) -> CancellationToken {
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
    cluster.list_relay();
    let relay = relay_the_head(&cluster).await;
    for node in cluster.nodes() {
        cluster.until(node, "aware of the relay", |status| status.relayed).await;
    }
    relay.cancel();
    cluster
}

/// As on the disks of an earlier release. Otherwise only the operator speaks for an emptied relay.
fn forget_that_the_relay_was_a_witness(cluster: &Cluster) {
    for machine in &cluster.machines {
        let disk: &dyn rootbook_io::Disk = &machine.disk;
        for mark in disk.list().unwrap().iter().filter(|file| file.starts_with("witness-relay")) {
            disk.remove(mark).unwrap();
        }
        disk.sync().unwrap();
    }
}

/// It had been vouched for long ago, and once passed that on to the nodes that restarted.
#[tokio::test(start_paused = true)]
async fn a_node_that_was_left_behind_does_not_vouch_for_a_rolled_back_majority() {
    let mut cluster = once_followed().await;
    cluster.cut_off(2);
    let old = [0, 1].map(|node| cluster.machines[node].disk.image());
    let old_store = cluster.store.contents();
    cluster.trade(2).await;
    for (node, image) in old.into_iter().enumerate() {
        cluster.kill(node);
        cluster.machines[node].disk = cluster.machines[node].disk.restore(image);
    }
    cluster.put_in_store(&old_store);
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
    start_relay(&cluster);
    cluster.kill_all();
    forget_that_the_relay_was_a_witness(&cluster);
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
    start_relay(&cluster);
    cluster.kill_all();
    forget_that_the_relay_was_a_witness(&cluster);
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
    run_relay(&mut cluster);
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
    cluster.machines[0].keys.signing.push(key(2).into());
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

/// The leader holds a close that nobody else has. For all it knows, the others have given that batch
/// number to other rows before they went back to these disks.
#[tokio::test(start_paused = true)]
async fn a_leader_that_stayed_up_seals_no_old_close_on_the_word_of_restarted_peers() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(1).await;
    sleep(Duration::from_secs(2)).await;
    let stays = cluster.leader().await;
    let old = cluster.others(stays).into_iter().map(|it| (it, cluster.machines[it].disk.image()));
    let old = Vec::from_iter(old);
    let request = cluster.request(BatchId(2), changes(&traffic(BatchId(2)))).await;
    old.iter().for_each(|(node, _)| cluster.kill(*node));
    let call = cluster.peer(stays).post(Route::Submit.path(), Body::joined(request.encode()));
    let _never_answered = call.timeout(Duration::from_millis(50)).bytes(1 << 20).await;
    for (node, image) in old {
        cluster.machines[node].disk = cluster.machines[node].disk.restore(image);
        let consensus = &mut cluster.machines[node].settings.consensus;
        (consensus.election_min_ms, consensus.election_max_ms) = (2000, 2100);
        cluster.boot(node);
    }
    sleep(Duration::from_secs(20)).await;
    cluster.expect_all_level().await;
    cluster.trade(2).await;
}

/// The old disks had logged a later term before they halted, so the third's log once outranked both.
#[tokio::test(start_paused = true)]
async fn two_newer_disks_go_on_while_the_third_node_is_still_halted_on_an_old_one() {
    let mut cluster = Cluster::start(3).await;
    let images = |cluster: &Cluster| [0, 1, 2].map(|node| cluster.machines[node].disk.image());
    cluster.trade(2).await;
    let old = images(&cluster);
    let old_store = cluster.store.contents();
    cluster.trade(2).await;
    cluster.kill_all();
    let newer = images(&cluster);
    let newer_store = cluster.store.contents();
    for (machine, image) in cluster.machines.iter_mut().zip(old) {
        machine.disk = machine.disk.restore(image);
    }
    cluster.put_in_store(&old_store);
    cluster.start_all().await;
    assert!(matches!(cluster.submitter.outcome(BatchId(4)).await, Outcome::Unknown { .. }));
    cluster.until(2, "halted", |status| status.node.state == State::Halted).await;

    cluster.put_in_store(&newer_store);
    for (node, image) in newer.into_iter().enumerate().take(2) {
        cluster.kill(node);
        cluster.machines[node].disk = cluster.machines[node].disk.restore(image);
        cluster.boot(node);
    }
    cluster.trade(1).await;
}

fn report_of(header: Option<SignedHeader>, batch: BatchNumber) -> Report {
    Report {
        version: None,
        state: State::Ready,
        batch: Some(batch),
        root: None,
        header,
        detail: None,
        is_unconfirmed: None,
    }
}

/// An auditor that is written from the spec shows its header nowhere else.
#[tokio::test(start_paused = true)]
async fn another_header_in_an_auditors_report_to_a_relay_halts_every_node() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(3).await;
    run_relay(&mut cluster);
    sleep(Duration::from_secs(5)).await;
    let mut other = cluster.headers(0).await[2].header;
    other.post_root.0[0] ^= 1;
    let report = report_of(Some(other.sign(&key(1))), other.batch);
    post_report(&cluster.transport("auditor").peer("relay"), &report).await.unwrap();
    for node in cluster.nodes() {
        cluster.until(node, "halted", |status| status.node.state == State::Halted).await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_revoked_auditor_once_reported_holds_up_no_start() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(3).await;
    run_relay(&mut cluster);
    sleep(Duration::from_secs(2)).await;
    let mut made_up = cluster.headers(0).await[2].header;
    (made_up.batch, made_up.key_id) = (BatchNumber(1000), key(9).public().id());
    let report = report_of(Some(made_up.sign(&key(9))), made_up.batch);
    post_report(&cluster.transport("auditor").peer("relay"), &report).await.unwrap();
    cluster.unlist("auditor");
    cluster.kill_all();
    cluster.start_all().await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_relay_whose_first_answer_takes_three_long_round_trips_is_heard() {
    let mut cluster = once_followed().await;
    let head = cluster.headers(0).await.last().unwrap().encode();
    let answer = move |_, _| {
        let head = head.clone();
        async move {
            sleep(Duration::from_millis(1200)).await;
            Ok(reply::bytes(head))
        }
    };
    let relay = cluster.transport("relay").listen().await.unwrap();
    tokio::spawn(relay.serve(answer, CancellationToken::new()));
    cluster.kill_all();
    cluster.start_all().await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn disks_that_know_of_no_follower_await_the_relay_all_the_same() {
    let mut cluster = Cluster::found(3);
    cluster.list_relay();
    cluster.start_all().await;
    sleep(Duration::from_secs(10)).await;
    for node in cluster.nodes() {
        let status = cluster.status(node).await.unwrap();
        assert!(!status.witnessed && status.awaited.keys().eq(["relay"]));
    }
    start_relay(&cluster);
    cluster.trade(1).await;
}

/// Every disk has a mark that a relay follows it, and is from before two batches. The relay is empty.
async fn put_back_to_before_the_first_batch() -> Cluster {
    let mut cluster = Cluster::found_split(&[0; 3]);
    cluster.start_all().await;
    cluster.list_relay();
    let relay = relay_the_head(&cluster).await;
    for node in cluster.nodes() {
        cluster.until(node, "aware of the relay", |status| status.relayed).await;
    }
    let old: Vec<_> = cluster.machines.iter().map(|machine| machine.disk.image()).collect();
    let old_store = cluster.store.contents();
    cluster.trade(2).await;
    relay.cancel();
    cluster.kill_all();
    for (machine, image) in cluster.machines.iter_mut().zip(old) {
        machine.disk = machine.disk.restore(image);
    }
    cluster.put_in_store(&old_store);
    sleep(Duration::from_secs(1)).await;
    start_relay(&cluster);
    cluster.start_all().await;
    cluster
}

fn restart_empty(cluster: &mut Cluster, node: usize) {
    cluster.kill(node);
    cluster.machines[node].disk = MemoryDisk::new();
    cluster.boot(node);
}

async fn expect_all_to_await_the_relay(cluster: &Cluster) {
    sleep(Duration::from_secs(10)).await;
    for node in cluster.nodes() {
        let status = cluster.status(node).await.unwrap();
        assert!(!status.witnessed, "node {node}");
        assert!(status.awaited.contains_key("relay"), "{:?}", status.awaited);
    }
}

/// They took it for a first start, passed the check, and were the majority that vouched for it.
#[tokio::test(start_paused = true)]
async fn empty_disks_do_not_vouch_for_one_that_went_back_to_before_the_first_batch() {
    let mut cluster = put_back_to_before_the_first_batch().await;
    restart_empty(&mut cluster, 1);
    sleep(Duration::from_secs(10)).await;
    restart_empty(&mut cluster, 2);
    expect_all_to_await_the_relay(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn old_disks_that_are_all_emptied_in_turn_still_await_their_witnesses() {
    let mut cluster = put_back_to_before_the_first_batch().await;
    for node in cluster.nodes() {
        restart_empty(&mut cluster, node);
        sleep(Duration::from_secs(10)).await;
    }
    expect_all_to_await_the_relay(&cluster).await;
}

/// The other disks may be emptied at any moment after it has a log.
#[tokio::test(start_paused = true)]
async fn an_emptied_disk_gets_no_log_until_it_has_saved_the_marks() {
    let mut cluster = put_back_to_before_the_first_batch().await;
    // Its first questions go unanswered, and it asks again long after its log could have recovered.
    cluster.machines[0].settings.canvass_ms = 60_000;
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    restart_empty(&mut cluster, 0);
    sleep(Duration::from_secs(1)).await;
    [1, 2].into_iter().for_each(|node| cluster.boot(node));
    let status = cluster.until(0, "refilled", |status| status.node.batch.is_some()).await;
    assert!(status.relayed);
}

#[tokio::test(start_paused = true)]
async fn a_mark_that_one_old_disk_alone_has_outlasts_that_disk() {
    let mut cluster = put_back_to_before_the_first_batch().await;
    for node in [1, 2] {
        cluster.kill(node);
        rootbook_io::Disk::remove(&cluster.machines[node].disk, "relayed").unwrap();
        cluster.boot(node);
    }
    sleep(Duration::from_secs(10)).await;
    restart_empty(&mut cluster, 0);
    expect_all_to_await_the_relay(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn halted_disks_that_are_all_emptied_in_turn_stay_halted() {
    let mut cluster = put_back_to_before_the_first_batch().await;
    let later = cluster.submitter.newest_header().unwrap();
    let call = cluster.transport("auditor").peer("ledger-0").get("/v1/head");
    let _refused = call.header("rootbook-seen", later.to_string()).send().await;
    for emptied in [None, Some(0), Some(1), Some(2)] {
        emptied.into_iter().for_each(|node| restart_empty(&mut cluster, node));
        for node in cluster.nodes() {
            cluster.until(node, "halted", |status| status.node.state == State::Halted).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_a_power_cut_would_leave_empty_does_not_count_as_following() {
    let (mut cluster, disk) = (Cluster::found(3), MemoryDisk::new());
    cluster.list_relay();
    start_relay_on(&cluster, disk.clone());
    sleep(Duration::from_secs(1)).await;
    disk.set_capacity(Some(0));
    cluster.start_all().await;
    sleep(Duration::from_secs(10)).await;
    assert!(!cluster.status(0).await.unwrap().relayed);
    disk.set_capacity(None);
    cluster.until(0, "aware of the relay", |status| status.relayed).await;
}

fn run_relay(cluster: &mut Cluster) {
    cluster.list_relay();
    start_relay(cluster);
}

/// With an empty disk.
fn start_relay(cluster: &Cluster) {
    start_relay_on(cluster, MemoryDisk::new());
}

fn start_relay_on(cluster: &Cluster, disk: MemoryDisk) {
    let trust = tokio::sync::watch::channel(cluster.trust.clone().into()).1;
    let (host, transport) = (Host::inline(disk), cluster.transport("relay"));
    let shutdown = CancellationToken::new();
    let history = History::new(cluster.store.objects(), cluster.trust.ledger);
    tokio::spawn(rootbook_feed::relay::run(
        host,
        transport,
        history,
        trust,
        Default::default(),
        shutdown,
    ));
}
