//! Batches reach the store, whatever it does meanwhile. The anchor is elsewhere, and sound.

use std::time::Duration;

use rootbook_client::submit::Outcome;
use rootbook_io::Metrics;
use rootbook_objects::{Faults, MemoryStore, Reach, StoreErrorKind};
use rootbook_protocol::{BatchId, BatchNumber, Header, Published, SigningKey};
use rootbook_rpc::{Route, State, StatusCode};
use rootbook_store::{Command, History, KeeperSettings, Kept, Name};
use tokio::time::{Instant, sleep};

use crate::books::{changes, traffic};
use crate::harness::{Cluster, LEDGER, eventually, key, slicing};

const SECOND: Duration = Duration::from_secs(1);

fn away() -> Faults {
    Faults { reach: Reach::Away(SECOND), ..Faults::default() }
}

pub fn full() -> Faults {
    Faults { refuses_creates: Some(StoreErrorKind::Full), ..Faults::default() }
}

pub fn slow(delay: Duration) -> Faults {
    Faults { delay, ..Faults::default() }
}

pub async fn start(mut cluster: Cluster) -> (Cluster, MemoryStore) {
    let store = cluster.store.copy();
    cluster.machines.iter_mut().for_each(|it| it.history_apart = Some(store.handle()));
    cluster.start_all().await;
    (cluster, store)
}

pub async fn open(store: &MemoryStore) -> Kept {
    History::new(store.objects(), LEDGER).current().await.unwrap()
}

async fn until_stored(cluster: &Cluster, node: usize) {
    let status = cluster.until(node, "done storing", |status| {
        status.node.stored == Some(cluster.batch) && status.store_trouble.is_none()
    });
    assert_eq!(status.await.node.stored_id, Some(cluster.id));
}

/// Every node that runs says so, and every batch reads back under its header.
pub async fn expect_all_stored(cluster: &Cluster, store: &MemoryStore) {
    for node in cluster.nodes().filter(|&node| !cluster.has_exited(node)) {
        until_stored(cluster, node).await;
    }
    let kept = open(&store.copy()).await;
    for signed in &cluster.headers(cluster.leader().await).await[1..] {
        kept.store.batch(&signed.header, slicing().all()).await.unwrap();
        kept.store.assets(&signed.header).await.unwrap();
    }
}

fn cached(cluster: &Cluster, node: usize) -> usize {
    let files = cluster.machines[node].disk.files();
    files.iter().filter(|(name, _)| name.ends_with(".batch")).count()
}

fn object(batch: u64) -> String {
    Name::Batch(BatchNumber(batch)).to_string()
}

#[tokio::test(start_paused = true)]
async fn any_one_node_stores_a_batch_within_a_second() {
    for writer in 0..3 {
        let (mut cluster, store) = start(Cluster::found(3)).await;
        store.set_store_faults(slow(SECOND / 10));
        for node in cluster.others(writer) {
            cluster.machines[node].history_apart.as_ref().unwrap().set_faults(away());
        }
        for batch in 1..=3 {
            cluster.pipeline(1).await;
            sleep(SECOND).await;
            assert!(store.contents().contains_key(&object(batch)));
            until_stored(&cluster, writer).await;
        }
        let other = cluster.status(cluster.others(writer)[0]).await.unwrap();
        assert_eq!(other.node.stored, Some(BatchNumber(0)), "it takes no peer's word");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failing_store_delays_no_root_and_gets_everything_later() {
    for faults in [away(), full(), slow(5 * SECOND)] {
        let (mut cluster, store) = start(Cluster::found(3)).await;
        let began = Instant::now();
        cluster.trade(40).await;
        let usual = began.elapsed();
        store.set_store_faults(faults);
        cluster.trade(40).await;
        assert!(began.elapsed() <= 2 * usual);
        cluster.kill_all();
        cluster.start_all().await;
        cluster.trade(5).await;
        sleep(SECOND).await;
        assert!(cached(&cluster, 0) >= 45);

        store.set_store_faults(Faults::default());
        expect_all_stored(&cluster, &store).await;
        let has_dropped = async || (cached(&cluster, 0) < 20).then_some(());
        eventually(has_dropped).await.expect("the cache drops what is stored");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_100_ms_away_takes_a_backlog_at_over_twenty_batches_a_second() {
    let (mut cluster, store) = start(Cluster::found(3)).await;
    store.set_store_faults(full());
    cluster.trade(200).await;
    store.set_store_faults(slow(SECOND / 10));
    let began = Instant::now();
    for node in cluster.nodes() {
        until_stored(&cluster, node).await;
    }
    assert!(began.elapsed() < 10 * SECOND, "{:?} of simulated time", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn writes_that_fail_or_land_late_are_all_made_good() {
    let (mut cluster, store) = start(Cluster::found(3)).await;
    let faults = Faults { fails: 0.02, fails_but_lands: 0.2, lands_late: 0.2, ..slow(SECOND / 50) };
    store.set_store_faults(Faults { jitter: SECOND / 10, ..faults });
    cluster.trade(60).await;
    expect_all_stored(&cluster, &store).await;
}

fn with_a_short_queue() -> Cluster {
    let mut cluster = Cluster::found(3);
    cluster.machines.iter_mut().for_each(|it| it.settings.max_unstored_bytes = 20_000);
    cluster
}

async fn fill_the_queue(cluster: &mut Cluster) {
    let deposits = (5000..5500).map(|account| (account, "BTC", 1));
    let lines = Vec::from_iter(deposits.chain(traffic(BatchId(1))));
    let _saved = cluster.save(BatchId(1), &lines).await;
    sleep(5 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_queue_refuses_batches_and_names_the_store_until_that_has_room() {
    let (mut cluster, store) = start(with_a_short_queue()).await;
    store.set_store_faults(full());
    fill_the_queue(&mut cluster).await;
    let request = cluster.request(BatchId(2), changes(&traffic(BatchId(2)))).await;
    let refusal = cluster.deliver(&request).await.unwrap_err();
    assert_eq!(refusal.status(), Some(StatusCode::SERVICE_UNAVAILABLE));
    assert!(refusal.to_string().contains("the store is full"), "{refusal}");

    let waiting = tokio::spawn(cluster.pipeline(3));
    let before = cluster.status(0).await.unwrap();
    sleep(10 * SECOND).await;
    let status = cluster.status(0).await.unwrap();
    assert_eq!((status.node.batch, status.term), (Some(BatchNumber(1)), before.term));
    assert!(status.node.detail.unwrap().contains("no batch is taken"));
    store.set_store_faults(Faults::default());
    waiting.await.unwrap();
    expect_all_stored(&cluster, &store).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_alone_has_a_full_queue_hands_over() {
    let (mut cluster, _store) = start(with_a_short_queue()).await;
    let leader = cluster.leader().await;
    cluster.machines[leader].history_apart.as_ref().unwrap().set_faults(away());
    fill_the_queue(&mut cluster).await;
    cluster.until(leader, "deposed", |status| !status.node.leader).await;
    cluster.trade(3).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_fetches_what_is_not_stored_and_can_store_it_alone() {
    let (mut cluster, store) = start(Cluster::found(3)).await;
    store.set_store_faults(full());
    cluster.trade(40).await;
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.machines[node].disk = rootbook_io::MemoryDisk::new();
        cluster.boot(node);
        cluster.expect_level(node).await;
    }
    store.set_store_faults(Faults::default());
    expect_all_stored(&cluster, &store).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_fetches_a_queue_that_has_more_files_than_a_cache() {
    let mut cluster = Cluster::found(3);
    cluster.machines.iter_mut().for_each(|it| it.settings.replica.store.fold_cycle_batches = 600);
    let (mut cluster, store) = start(cluster).await;
    store.set_store_faults(full());
    for id in 1..=4200 {
        let outcome = cluster.submit(BatchId(id), changes(&[])).await;
        assert!(matches!(outcome, Outcome::Saved { .. }));
    }
    sleep(SECOND).await;
    cluster.kill(0);
    cluster.machines[0].disk = rootbook_io::MemoryDisk::new();
    cluster.boot(0);
    sleep(30 * SECOND).await;
    assert!(cached(&cluster, 0) >= 4200, "it has {}", cached(&cluster, 0));
}

/// It once did, for every batch since the last block, and was not ready until it had them.
#[tokio::test(start_paused = true)]
async fn a_start_fetches_back_none_of_the_deltas_that_it_had_stored_and_dropped() {
    let (mut cluster, store) = start(Cluster::found(3)).await;
    cluster.trade(60).await;
    expect_all_stored(&cluster, &store).await;
    sleep(40 * SECOND).await;
    assert!(cached(&cluster, 0) < 20);
    store.set_store_faults(slow(SECOND / 10));
    cluster.kill(0);
    cluster.boot(0);
    until_stored(&cluster, 0).await;
    sleep(10 * SECOND).await;
    let metrics = Metrics::encode(&[&cluster.machines[0].metrics]);
    assert!(metrics.contains("rootbook_archive_repaired_batches_total 0\n"), "{metrics}");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_put_back_is_filled_again_from_the_cache() {
    for batches_meanwhile in [0, 5] {
        let mut cluster = Cluster::found(3);
        cluster.machines[0].settings.feed.archive.keep_bytes = u64::MAX;
        let (mut cluster, store) = start(cluster).await;
        cluster.trade(5).await;
        let old = store.contents();
        cluster.trade(70).await;
        expect_all_stored(&cluster, &store).await;
        store.empty();
        old.iter().for_each(|(name, bytes)| store.overwrite(name, bytes.clone()));
        cluster.trade(batches_meanwhile).await;
        sleep(3 * SECOND).await;
        expect_all_stored(&cluster, &store).await;
    }
}

/// A pin may have gone with it, so the alert must fire, whichever task finds it out.
#[tokio::test(start_paused = true)]
async fn the_loss_of_an_edition_alone_is_counted() {
    let (mut cluster, store) = start(Cluster::found(1)).await;
    cluster.trade(5).await;
    let hold = Command::Hold { batch: BatchNumber(1), term: None };
    let ask = async || {
        cluster.peer(0).post_json(Route::Retention.path(), &(0, &hold)).send().await.map(drop)
    };
    ask().await.unwrap();
    ["", ".1"].iter().for_each(|copy| store.lose(&format!("{}{copy}", Name::Policy(1))));
    ask().await.unwrap_err();
    sleep(70 * SECOND).await;
    let metrics = Metrics::encode(&[&cluster.machines[0].metrics]);
    assert!(metrics.contains("rootbook_store_losses_total 1\n"), "{metrics}");
    ask().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_lost_for_good_lowers_stored_and_is_named() {
    let (mut cluster, store) = start(Cluster::found(3)).await;
    cluster.trade(40).await;
    expect_all_stored(&cluster, &store).await;
    sleep(SECOND).await;
    store.lose(&object(3));
    let status = cluster.until(0, "aware of the loss", |status| {
        status.store_trouble.as_ref().is_some_and(|it| it.contains("lacks batch 3,"))
    });
    assert_eq!(status.await.node.stored, Some(BatchNumber(2)));
}

/// This store has no snapshot of genesis, so a keeper cannot join the first group by itself.
#[tokio::test(start_paused = true)]
async fn headers_that_nothing_else_in_the_store_has_are_written_again_from_a_disk() {
    let mut cluster = Cluster::found(1);
    let settings = &mut cluster.machines[0].settings;
    settings.replica.store.fold_cycle_batches = 600;
    settings.keeper = KeeperSettings { scrub_bytes_per_s: 1 << 30, scrub_pause_ms: 10_000 };
    let (cluster, store) = start(cluster).await;
    for id in 1..=Name::HEADER_BATCHES {
        let outcome = cluster.submit(BatchId(id), changes(&[])).await;
        assert!(matches!(outcome, Outcome::Saved { .. }));
    }
    let kept = open(&store).await;
    let read = async || kept.store.whole_group(BatchNumber::GENESIS).await.ok();
    let headers = eventually(read).await.expect("the group is written");
    for harm in [MemoryStore::lose, MemoryStore::damage] {
        harm(&store, &Name::Headers(BatchNumber::GENESIS).to_string());
        assert!(read().await.is_none());
        assert!(eventually(read).await.expect("the group is written again") == headers);
    }
}

#[tokio::test(start_paused = true)]
async fn an_emptied_store_is_named_and_left_alone_and_the_cache_drops_no_more() {
    let (mut cluster, store) = start(Cluster::found(3)).await;
    cluster.trade(5).await;
    expect_all_stored(&cluster, &store).await;
    let contents = store.contents();
    store.empty();
    cluster.trade(40).await;
    let status = cluster.until(0, "aware of the loss", |status| {
        status.node.detail.as_ref().is_some_and(|it| it.contains("the store has no history"))
    });
    assert_eq!(status.await.node.stored, None);
    sleep(5 * SECOND).await;
    assert!(cached(&cluster, 0) >= 40 && !store.contents().contains_key(&object(45)));

    contents.iter().for_each(|(name, bytes)| store.overwrite(name, bytes.clone()));
    expect_all_stored(&cluster, &store).await;
}

/// A cluster whose store already has a batch 1 under another header.
async fn with_another_header(signer: SigningKey) -> (Cluster, MemoryStore) {
    let (mut twin, twins_store) = start(Cluster::found(1)).await;
    twin.trade(1).await;
    until_stored(&twin, 0).await;
    let header = twin.headers(0).await[1].header;
    let (front, slices) =
        open(&twins_store).await.store.batch(&header, slicing().all()).await.unwrap();
    let signed = Header { time_ms: 777, key_id: signer.public().id(), ..header }.sign(&signer);

    let (mut cluster, store) = start(Cluster::found(3)).await;
    let published = Published { signed, ..front.published };
    open(&store).await.store.put_batch(&published, &slices, None).await.unwrap();
    drop(tokio::spawn(cluster.submit(BatchId(1), changes(&traffic(BatchId(1))))));
    let _outcome = cluster.book(BatchId(1), &traffic(BatchId(1)));
    (cluster, store)
}

#[tokio::test(start_paused = true)]
async fn another_header_under_the_ledgers_key_halts_every_node_with_evidence() {
    let (cluster, _store) = with_another_header(key(1)).await;
    for node in cluster.nodes() {
        let status = cluster.until(node, "halted", |it| it.node.state == State::Halted).await;
        assert_eq!(status.node.stored, Some(BatchNumber(0)));
        assert!(
            cluster.machines[node].disk.files().iter().any(|(name, _)| name == "contradiction")
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_forged_header_or_rubbish_under_a_batchs_name_is_only_damage() {
    let (mut cluster, store) = with_another_header(key(9)).await;
    store.overwrite(&object(2), "rubbish".into());
    cluster.trade(2).await;
    expect_all_stored(&cluster, &store).await;
    cluster.expect_all_level().await;
}

/// `put_cells` takes only those that give each batch's root.
#[tokio::test(start_paused = true)]
async fn a_busy_ledger_stores_cells_whether_it_is_split_or_not_and_a_small_one_none() {
    for (workers, rows, depth) in [(0, 400, Some(5)), (2, 400, Some(5)), (0, 0, None)] {
        let mut cluster = Cluster::found_split(&[workers]);
        cluster.machines[0].settings.replica.store.retained_versions = 100;
        cluster.machines[0].settings.step_rows = 256;
        cluster.hashing_time = SECOND / 500;
        let (mut cluster, store) = start(cluster).await;
        // Several at once, so that later batches are staged over those still to be published.
        for first in (1..=64).step_by(4) {
            let mut saves = Vec::new();
            for id in (first..first + 4).map(BatchId) {
                let lines = Vec::from_iter((5000..=5000 + rows).map(|account| (account, "BTC", 1)));
                saves.push((cluster.submit(id, changes(&lines)), cluster.book(id, &lines)));
            }
            for (outcome, expected) in saves {
                assert_eq!(outcome.await, expected);
            }
        }
        sleep(5 * SECOND).await;
        let cells = store.contents().remove(&Name::Cells(BatchNumber(1)).to_string());
        assert_eq!(cells.map(|bytes| bytes[4]), depth, "with {workers} workers");
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_is_still_full_after_a_restart_while_the_store_is_away() {
    let mut cluster = with_a_short_queue();
    cluster.machines.iter_mut().for_each(|it| it.settings.feed.archive.keep_bytes = u64::MAX);
    let (mut cluster, store) = start(cluster).await;
    store.set_store_faults(away());
    fill_the_queue(&mut cluster).await;
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.boot(node);
        cluster.expect_level(node).await;
    }
    let request = cluster.request(BatchId(2), changes(&traffic(BatchId(2)))).await;
    let refusal = cluster.deliver(&request).await.unwrap_err();
    assert!(refusal.to_string().contains("wait for the store"), "{refusal}");

    store.set_store_faults(Faults::default());
    expect_all_stored(&cluster, &store).await;
    sleep(5 * SECOND).await;
    assert!(cluster.machines[0].disk.files().iter().all(|(name, _)| name != "queued-after"));
    cluster.trade(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_queue_leaves_inodes_for_the_log_and_holds_batches_back_without_rejecting_them() {
    let (mut cluster, store) = start(Cluster::found(3)).await;
    cluster.trade(1).await;
    expect_all_stored(&cluster, &store).await;
    for machine in &cluster.machines {
        machine.disk.set_file_capacity(Some(machine.disk.files().len() + 270));
    }
    store.set_store_faults(full());
    let mut id = BatchId(1);
    let refusal = loop {
        id = BatchId(id.0 + 1);
        assert!(id.0 < 100, "the queue is using up the inodes");
        sleep(SECOND).await;
        let request = cluster.request(id, changes(&[])).await;
        if let Err(refusal) = cluster.deliver(&request).await {
            break refusal;
        }
    };
    assert_eq!(refusal.status(), Some(StatusCode::SERVICE_UNAVAILABLE));
    assert!(refusal.to_string().contains("inodes"), "{refusal}");
    store.set_store_faults(Faults::default());
    assert!(matches!(cluster.submit(id, changes(&[])).await, Outcome::Saved { .. }));
}
