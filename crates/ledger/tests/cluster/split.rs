//! Nodes whose trees are with workers. `WORKERS=2` runs the other tests on such nodes too.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rootbook_client::submit::{Kind, Outcome, Reason, Shortfall};
use rootbook_io::DiskImage;
use rootbook_protocol::{Amount, BatchId, BatchNumber};
use rootbook_rpc::{Method, NodeStatus, State, StatusCode};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::books::{Line, asset, changes, rows, tag, traffic};
use crate::disks::leave_far_behind;
use crate::harness::{Cluster, eventually, slicing};
use crate::wrong_nodes::{damage, expect_halted};

/// A root that takes longer is late.
const INTERVAL: Duration = Duration::from_millis(500);
const MOMENT: Duration = Duration::from_millis(50);

async fn start(workers: &[usize]) -> Cluster {
    let mut cluster = Cluster::found_split(workers);
    cluster.start_all().await;
    cluster.trade(1).await;
    cluster.expect_all_level().await;
    cluster
}

async fn trade_on_time(cluster: &mut Cluster, count: u64) {
    for _ in 0..count {
        let began = Instant::now();
        cluster.trade(1).await;
        assert!(began.elapsed() < INTERVAL, "batch {} took {:?}", cluster.batch, began.elapsed());
    }
}

/// Shows that `node` computes again: for two batches, no majority can do without it.
async fn expect_results_from(cluster: &mut Cluster, node: usize) {
    cluster.expect_all_level().await;
    cluster.others(node)[..cluster.machines.len() / 2].iter().for_each(|&it| cluster.cut_off(it));
    cluster.trade(2).await;
    cluster.wires.heal();
    cluster.expect_all_level().await;
}

fn put_back(cluster: &mut Cluster, node: usize, worker: usize, image: DiskImage) {
    let disk = &mut cluster.machines[node].workers[worker].disk;
    *disk = disk.restore(image);
}

fn account_in(slice: usize) -> u64 {
    (0..).find(|&it| slicing().slice_of(&tag(it, &asset("BTC")).path()) == slice).unwrap()
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Wipe,
    OldDisk,
}

async fn strike_at_each_step(fault: Fault, on_leader: bool) {
    let mut cluster = start(&[2, 4, 2]).await;
    let genesis = |node: usize| cluster.machines[node].workers[1].disk.image();
    let old_disks = [0, 1, 2].map(genesis);
    // Time passes in a batch's steps, so that a fault can fall between any two.
    cluster.wires.delay_all(Duration::from_millis(1));
    for wait_ms in 0..24 {
        let leader = cluster.leader().await;
        let node = if on_leader { leader } else { cluster.others(leader)[wait_ms % 2] };
        let (began, saved) = (Instant::now(), cluster.pipeline(1));
        sleep(Duration::from_millis(wait_ms as u64)).await;
        for _ in 0..wait_ms % 5 {
            yield_now().await;
        }
        match fault {
            Fault::Pause => cluster.wires.cut_off(&cluster.machines[node].workers[1].name),
            _ => cluster.kill_worker(node, 1),
        }
        saved.await;
        assert!(began.elapsed() < INTERVAL, "after {wait_ms} ms: {:?}", began.elapsed());
        trade_on_time(&mut cluster, 3).await;

        // Its head goes on, and says what it lacks.
        let (batch, name) = (Some(cluster.batch), &cluster.machines[node].workers[1].name);
        let status = cluster.until(node, "following", |it| it.node.batch == batch).await;
        assert_eq!((status.node.state, status.node.leader), (State::Joining, false));
        assert!(status.node.detail.unwrap().contains(name) && status.workers[name].is_some());

        match fault {
            Fault::Kill | Fault::Pause => {}
            Fault::Wipe => put_back(&mut cluster, node, 1, DiskImage::default()),
            Fault::OldDisk => put_back(&mut cluster, node, 1, old_disks[node].clone()),
        }
        match fault {
            Fault::Pause => cluster.wires.heal(),
            _ => cluster.boot_worker(node, 1),
        }
        trade_on_time(&mut cluster, 3).await;
        expect_results_from(&mut cluster, node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_root_is_late_when_a_worker_of_the_leader_fails_at_any_step() {
    for fault in [Fault::Kill, Fault::Pause, Fault::Wipe, Fault::OldDisk] {
        strike_at_each_step(fault, true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_root_is_late_when_a_worker_of_a_follower_fails_at_any_step() {
    for fault in [Fault::Kill, Fault::Pause, Fault::Wipe, Fault::OldDisk] {
        strike_at_each_step(fault, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn five_nodes_go_on_without_a_worker_on_each_of_two_and_stop_without_a_third() {
    let mut cluster = start(&[2; 5]).await;
    let leader = cluster.leader().await;
    let others = cluster.others(leader);
    cluster.kill_worker(leader, 0);
    cluster.kill_worker(others[0], 1);
    trade_on_time(&mut cluster, 5).await;

    cluster.kill_worker(others[1], 1);
    let (before, saved) = (Some(cluster.batch), cluster.pipeline(1));
    sleep(Duration::from_secs(2)).await;
    for node in cluster.nodes() {
        assert_eq!(cluster.status(node).await.unwrap().node.batch, before);
    }
    cluster.boot_worker(leader, 0);
    saved.await;
}

#[tokio::test(start_paused = true)]
async fn a_rejection_gives_the_shortfall_of_every_entry_whether_or_not_the_leader_is_split() {
    for workers in [0, 4] {
        let cluster = start(&[workers]).await;
        let mut batch = cluster.submitter.open_batch(BatchId(9), None, Kind::Changes);
        let mut lines = Vec::from_iter((900_000..900_040).map(|account| (account, "BTC", 5)));
        lines.extend((0..40).map(|n| (900_000 + n, "BTC", -5 - i128::from(n))));
        changes(&lines).read().unwrap().into_iter().for_each(|row| batch.push(row).unwrap());
        let shortfalls = batch.shortfalls();
        assert_eq!(batch.close().await, Outcome::Rejected(Reason::Overdraft { row: 41 }));
        let expected = (1..40).map(|n| Shortfall { row: 40 + n, amount: Amount(n.into()).into() });
        assert_eq!(shortfalls.take(), Vec::from_iter(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn the_lowest_bad_row_counts_whichever_worker_has_it_and_no_slice_keeps_its_share() {
    let mut cluster = start(&[4, 2, 1]).await;
    let accounts = [0, 1, 2, 3].map(account_in);
    for (first, second) in [(0, 3), (3, 0), (2, 1)] {
        let mut lines = Vec::from_iter(accounts.map(|account| (account, "NEW", 5)));
        lines.extend([first, second].map(|slice| (accounts[slice], "BTC", -101)));
        let refused = cluster.submit(BatchId(cluster.id.0 + 1), changes(&lines)).await;
        assert_eq!(refused, Outcome::Rejected(Reason::Overdraft { row: 4 }));
        cluster.trade(1).await;
    }
    let twice = [3, 0, 0, 3].map(|slice| (accounts[slice], "BTC", 1));
    let refused = cluster.submit(BatchId(cluster.id.0 + 1), rows(Kind::Balances, &twice)).await;
    assert_eq!(refused, Outcome::Rejected(Reason::Duplicate { row: 2, first_row: 1 }));
    expect_results_from(&mut cluster, 0).await;
}

/// The workers outlive a crash of every head, which loses the batches that only the logs had synced.
#[tokio::test(start_paused = true)]
async fn heads_that_lose_their_newest_batches_compute_them_again_with_the_same_workers() {
    let mut cluster = start(&[2, 2, 2]).await;
    cluster.trade(5).await;
    cluster.archives_are_stuck.store(true, Ordering::Relaxed);
    cluster.trade(10).await;
    cluster.nodes().for_each(|node| cluster.kill_head(node));
    cluster.archives_are_stuck.store(false, Ordering::Relaxed);
    cluster.nodes().for_each(|node| cluster.boot_head(node));
    expect_results_from(&mut cluster, 0).await;
}

#[tokio::test(start_paused = true)]
async fn every_head_restarts_at_any_step_with_its_workers_ahead_of_its_checkpoint() {
    let mut cluster = Cluster::found_split(&[2, 3, 0]);
    cluster.machines.iter_mut().for_each(|machine| machine.settings.checkpoint_ms = 300);
    cluster.start_all().await;
    cluster.wires.delay_all(Duration::from_millis(1));
    for wait_ms in 0..24 {
        cluster.trade(3).await;
        let saved = cluster.pipeline(2);
        sleep(Duration::from_millis(wait_ms)).await;
        cluster.nodes().for_each(|node| cluster.kill_head(node));
        cluster.nodes().for_each(|node| cluster.boot_head(node));
        saved.await;
        cluster.expect_all_level().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_head_with_an_old_or_empty_disk_catches_up_with_workers_that_are_ahead_or_behind() {
    for (is_empty, are_ahead) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = start(&[2, 2, 2]).await;
        let image = if is_empty { DiskImage::default() } else { cluster.machines[0].disk.image() };
        if !are_ahead {
            cluster.kill_head(0);
        }
        leave_far_behind(&mut cluster, 0).await;
        if are_ahead {
            cluster.kill_head(0);
        }
        cluster.machines[0].disk = cluster.machines[0].disk.restore(image);
        cluster.boot_head(0);
        trade_on_time(&mut cluster, 5).await;
        expect_results_from(&mut cluster, 0).await;
        cluster.kill_all();
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_worker_takes_pieces_from_other_workers_and_not_their_heads() {
    let mut cluster = start(&[2, 2, 2]).await;
    let many = (10_000..30_000).map(|account| (account, "BTC", 1));
    let many = Vec::from_iter(many.chain(traffic(BatchId(2))));
    cluster.kill_worker(0, 0);
    let _ = cluster.save(BatchId(2), &many).await;
    cluster.trade(60).await;
    sleep(MOMENT).await;
    put_back(&mut cluster, 0, 0, DiskImage::default());

    let names = Vec::from_iter(cluster.machines.iter().map(|machine| machine.name.clone()));
    let worker = cluster.machines[0].workers[0].name.clone();
    names.iter().chain([&worker]).for_each(|name| _ = cluster.wires.take_traffic(name));
    cluster.boot_worker(0, 0);
    cluster.expect_level(0).await;
    let pieces = cluster.wires.take_traffic(&worker).bytes;
    assert!(pieces > 400_000, "{pieces}");
    for name in &names {
        assert!(cluster.wires.take_traffic(name).bytes < pieces / 10);
    }
    expect_results_from(&mut cluster, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_head_passes_on_the_pieces_that_a_whole_node_would_give() {
    let cluster = start(&[4, 0, 2]).await;
    for (form, slice) in [("open", 0), ("open", 3), ("blind", 2)] {
        let path = format!("/v1/pieces/{form}/{slice}");
        let piece = async |node: usize| {
            let head = cluster.transport("auditor").peer(&cluster.machines[node].name);
            head.get(&path).bytes(1 << 20).await.unwrap()
        };
        assert!(piece(1).await.len() > 1000);
        assert_eq!([piece(0).await, piece(2).await], [piece(1).await, piece(1).await]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_takes_orders_from_its_own_head_alone_and_shows_an_auditor_nothing() {
    let cluster = start(&[1, 1, 1]).await;
    let worker = &cluster.machines[0].workers[0].name;
    let refusal = async |caller: &str, callee: &str, path: &str| {
        cluster.transport(caller).peer(callee).get(path).send().await.err()?.status()
    };
    for (caller, callee, path) in [
        ("ledger-1", &**worker, "/v1/work?slices=0-3"),
        ("exchange", worker, "/v1/work?slices=0-3"),
        ("auditor", worker, "/v1/pieces/open/0"),
        ("auditor", "ledger-0", "/v1/blinders/0/0"),
        (worker, "ledger-0", "/v1/results"),
    ] {
        assert_eq!(refusal(caller, callee, path).await, Some(StatusCode::FORBIDDEN), "{path}");
    }
    let unpublished = refusal(worker, "ledger-0", "/v1/blinders/2/0").await;
    assert_eq!(unpublished, Some(StatusCode::NOT_FOUND));
}

/// Wiped auditors once joined a rolled-back ledger through its workers' pieces, and were then taken
/// for witnesses that nothing later had been signed.
#[tokio::test(start_paused = true)]
async fn a_worker_gives_a_relay_no_piece_until_its_head_is_vouched_for() {
    let mut cluster = start(&[1, 1, 1]).await;
    cluster.list_relay();
    let _relay = crate::rollback::relay_the_head(&cluster).await;
    let worker = cluster.machines[0].workers[0].name.clone();
    let piece = async |cluster: &Cluster, caller: &str, form: &str| {
        let call = cluster.transport(caller).peer(&worker).get(&format!("/v1/pieces/{form}/0"));
        call.bytes(1 << 20).await.is_ok()
    };
    cluster.nodes().for_each(|node| cluster.kill_head(node));
    assert!(!piece(&cluster, "relay", "blind").await);
    cluster.boot_head(0);
    sleep(Duration::from_secs(2)).await;
    for form in ["open", "blind"] {
        assert!(!piece(&cluster, "relay", form).await);
        assert!(piece(&cluster, "ledger-1", form).await);
    }
    [1, 2].into_iter().for_each(|node| cluster.boot_head(node));
    cluster.expect_all_level().await;
    assert!(piece(&cluster, "relay", "open").await);
}

#[tokio::test(start_paused = true)]
async fn a_running_ledger_is_split_split_further_and_made_whole_one_node_at_a_time() {
    let mut cluster = start(&[0; 5]).await;
    for workers in [2, 4, 3, 0] {
        for node in cluster.nodes() {
            cluster.kill(node);
            cluster.split(node, workers);
            trade_on_time(&mut cluster, 2).await;
            cluster.boot(node);
            trade_on_time(&mut cluster, 5).await;
            cluster.expect_all_level().await;
        }
        expect_results_from(&mut cluster, 0).await;
    }
}

/// With three nodes, every root once needed both others for as long as the copy took.
#[tokio::test(start_paused = true)]
async fn new_workers_get_level_while_their_node_still_computes_by_itself() {
    for voters in [1, 3] {
        let mut cluster = start(&vec![0; voters]).await;
        cluster.split(0, 2);
        (0..2).for_each(|worker| cluster.boot_worker(0, worker));
        let names = [0, 1].map(|worker| cluster.machines[0].workers[worker].name.clone());
        for _ in 0..2 {
            expect_results_from(&mut cluster, 0).await;
            for name in &names {
                let worker = cluster.transport("exchange").peer(name);
                let is_level = async || {
                    let status: NodeStatus = worker.get("/v1/status").json().await.ok()?;
                    let says_so = status.detail?.starts_with("level, and waiting for ledger-0");
                    (says_so && status.batch == Some(cluster.batch)).then_some(())
                };
                assert!(eventually(is_level).await.is_some());
            }
        }
        cluster.kill_head(0);
        cluster.boot_head(0);
        expect_results_from(&mut cluster, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_computes_wrongly_halts_its_node_until_that_is_restarted() {
    let mut cluster = start(&[2, 2, 2]).await;
    sleep(MOMENT).await;
    let leader = cluster.leader().await;
    let neighbours = damage(&cluster, leader);
    let _ = cluster.save(BatchId(2), &neighbours).await;
    expect_halted(&cluster, leader, BatchNumber(1)).await;

    sleep(MOMENT).await;
    cluster.kill_head(leader);
    cluster.boot_head(leader);
    cluster.expect_all_level().await;
    cluster.cut_off(cluster.others(leader)[0]);
    let _ = cluster.save(BatchId(3), &neighbours).await;
}

/// As when its folder is put back to before a change of workers, and it then fetches the roster.
#[tokio::test(start_paused = true)]
async fn a_head_whose_workers_leave_the_roster_exits_to_be_started_on_the_new_ones() {
    let mut cluster = start(&[2, 2, 2]).await;
    (0..2).for_each(|worker| cluster.kill_worker(0, worker));
    cluster.split(0, 1);
    assert!(eventually(async || cluster.has_exited(0).then_some(())).await.is_some());
    cluster.kill_head(0);
    cluster.boot(0);
    expect_results_from(&mut cluster, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_any_file_of_a_worker_is_repaired() {
    let mut cluster = start(&[2, 2, 2]).await;
    cluster.trade(12).await;
    for turn in 0..cluster.machines[1].workers[0].disk.files().len() {
        cluster.kill_worker(1, 0);
        let disk = &cluster.machines[1].workers[0].disk;
        let files = disk.files();
        let (file, size) = &files[turn % files.len()];
        disk.flip_bit(file, size * 4);
        cluster.boot_worker(1, 0);
        trade_on_time(&mut cluster, 1).await;
        expect_results_from(&mut cluster, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_worker_holds_up_no_root_and_is_waited_for_when_no_majority_can_do_without_it() {
    let mut cluster = start(&[2, 2, 2]).await;
    let slow = cluster.leader().await;
    cluster.kill_worker(slow, 0);
    cluster.machines[slow].workers[0].hashing_time = Duration::from_millis(700);
    cluster.boot_worker(slow, 0);
    cluster.expect_all_level().await;
    trade_on_time(&mut cluster, 10).await;
    expect_results_from(&mut cluster, slow).await;
}

/// Its workers are always a batch behind its head, unless the head waits for them.
#[tokio::test(start_paused = true)]
async fn a_worker_gets_level_under_a_load_that_never_pauses() {
    let mut cluster = Cluster::found_split(&[2, 2, 2]);
    cluster.hashing_time = Duration::from_millis(5);
    cluster.start_all().await;
    cluster.wires.delay_all(Duration::from_millis(1));
    let node = cluster.others(cluster.leader().await)[0];
    cluster.kill_worker(node, 0);
    cluster.trade(3).await;
    cluster.boot_worker(node, 0);
    let last = cluster.pipeline(200);
    let is_ready = |it: &rootbook_ledger::Status| it.node.state == State::Ready;
    let level_at = cluster.until(node, "ready", is_ready).await.node.batch.unwrap();
    assert!(level_at < cluster.batch - 50, "{level_at}");
    last.await;
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_holds_another_history_halts_and_a_restart_mends_it() {
    let mut other = start(&[1]).await;
    let lines: &[Line] = &[(1, "BTC", 1)];
    let _ = other.save(BatchId(2), lines).await;
    let mut cluster = Cluster::found_split(&[1]);
    cluster.start_all().await;
    let _ = cluster.save(BatchId(1), &traffic(BatchId(1))).await;
    sleep(MOMENT).await;
    let _ = cluster.save(BatchId(2), &traffic(BatchId(2))).await;
    sleep(MOMENT).await;

    // As after a restore that went back: the head has another batch 2 than its worker has published.
    cluster.kill_head(0);
    other.kill_head(0);
    cluster.machines[0].disk = other.machines[0].disk.clone();
    cluster.put_in_store(&other.store.contents());
    (cluster.books, cluster.submitter) = (other.books.clone(), cluster.other_submitter());
    cluster.boot_head(0);
    let worker = cluster.transport("exchange").peer(&cluster.machines[0].workers[0].name);
    let has_halted = async || {
        let status: NodeStatus = worker.get("/v1/status").json().await.ok()?;
        (status.state == State::Halted).then_some(())
    };
    assert!(eventually(has_halted).await.is_some());
    cluster
        .until(0, "saying so", |it| it.node.detail.as_ref().is_some_and(|it| it.contains("halted")))
        .await;
    cluster.kill_worker(0, 0);
    cluster.boot_worker(0, 0);
    cluster.expect_level(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_worker_with_a_full_disk_waits_once_its_memory_is_full_too_and_goes_on_with_room() {
    let mut cluster = start(&[1, 1, 1]).await;
    let node = cluster.others(cluster.leader().await)[0];
    cluster.machines[node].settings.replica.store.memory_mib = 2;
    let disk = cluster.machines[node].workers[0].disk.clone();
    let reached = |cluster: &Cluster| *cluster.holder(node, 0).window().unwrap().end();
    // At the second start it has a backlog.
    for _ in 0..2 {
        cluster.kill_worker(node, 0);
        disk.set_capacity(Some(0));
        cluster.boot_worker(node, 0);
        for _ in 0..40 {
            let (id, more) = (BatchId(cluster.id.0 + 1), (0..2000).map(|it| (it, "ETH", 1)));
            let lines = Vec::from_iter(traffic(id).into_iter().chain(more));
            let _saved = cluster.save(id, &lines).await;
            sleep(Duration::from_millis(200)).await;
        }
        assert!(reached(&cluster) < cluster.batch - 5, "{}", reached(&cluster));
    }
    disk.set_capacity(None);
    expect_results_from(&mut cluster, node).await;
}

/// It once said that it had no leader yet, and that the worker was fetching a batch.
#[tokio::test(start_paused = true)]
async fn a_ledger_of_one_node_names_the_worker_whose_disk_is_full() {
    let mut cluster = Cluster::found_split(&[1]);
    cluster.machines[0].settings.replica.store.memory_mib = 2;
    cluster.start_all().await;
    let worker = &cluster.machines[0].workers[0];
    let (disk, name) = (worker.disk.clone(), worker.name.clone());
    disk.set_capacity(Some(0));
    let mut stalled = None;
    for id in (1..=40).map(BatchId) {
        let lines = Vec::from_iter((0..2000).map(|it| (it, "ETH", 1)));
        if !matches!(cluster.submit(id, changes(&lines)).await, Outcome::Saved { .. }) {
            stalled = Some(id);
            break;
        }
        sleep(Duration::from_millis(200)).await;
    }
    let id = stalled.expect("its memory fills up");
    let full = format!("{name}: neither its memory nor its disk has room");
    let path = format!("/v1/batches/{}?after={}", id.0 + 1, id.0 - 1);
    let put = || cluster.peer(0).request(Method::PUT, &path, "account,asset,change\n").send();
    let refused = put().await.err().unwrap();
    assert!(refused.to_string().contains(&full), "{refused}");
    assert_eq!(refused.status(), Some(StatusCode::INSUFFICIENT_STORAGE));
    assert!(cluster.status(0).await.unwrap().node.detail.unwrap().contains(&full));

    disk.set_capacity(None);
    assert!(eventually(async || put().await.ok()).await.is_some());
}

/// The head once took each batch from its peers before its workers could reach the last.
#[tokio::test(start_paused = true)]
async fn a_head_whose_disk_is_slower_than_the_batches_gets_its_worker_back_under_load() {
    let mut cluster = Cluster::found_split(&[2, 2, 2]);
    // Only writes are to be slow, so recent deltas are read from memory, as they are by default.
    cluster.machines.iter_mut().for_each(|it| it.settings.feed.archive.cache_bytes = 32 << 20);
    cluster.start_all().await;
    cluster.trade(1).await;
    cluster.expect_all_level().await;
    let node = cluster.others(cluster.leader().await)[0];
    *cluster.machines[node].disk_time.lock() = Duration::from_millis(600);
    cluster.kill_worker(node, 0);
    for batch in 0..120 {
        if batch == 10 {
            cluster.boot_worker(node, 0);
        }
        cluster.pipeline(1).await;
        sleep(Duration::from_millis(200)).await;
        if batch >= 100 {
            let workers = cluster.status(node).await.unwrap().workers;
            assert!(workers.values().all(Option::is_none), "{workers:?}");
        }
    }
    *cluster.machines[node].disk_time.lock() = Duration::ZERO;
    expect_results_from(&mut cluster, node).await;
}
