//! What ledger nodes give back to a store that has lost it, and how they share the way to it.

use std::time::Duration;

use rootbook_io::{Disk, MemoryDisk, Metrics};
use rootbook_ledger::Past;
use rootbook_objects::{Faults, MemoryStore, Reach};
use rootbook_protocol::{BatchNumber, Blinder, Encoded, Published};
use rootbook_rpc::Route;
use rootbook_store::{Command, Life, Name, Policy, Prefix};
use tokio::time::sleep;

use crate::harness::{AnchorKind, Cluster, eventually, genesis_entries};
use crate::storing::{expect_all_stored, full, open, slow, start};

const SECOND: Duration = Duration::from_secs(1);
const HOLD: Command = Command::Hold { batch: BatchNumber(3), term: None };

async fn obeys(cluster: &Cluster, seen: u64, command: &Command) -> bool {
    cluster.peer(0).post_json(Route::Retention.path(), &(seen, command)).send().await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_pin_and_a_longer_retention_outlast_a_put_back_with_or_without_a_restart() {
    for restarts in [false, true] {
        let (mut cluster, store) = start(Cluster::found(3)).await;
        cluster.trade(5).await;
        expect_all_stored(&cluster, &store).await;
        let earlier = store.copy();
        let serve = Command::Serve(BatchNumber(3));
        for command in [HOLD, Command::Keep { ms: Policy::KEEP_ALL_MS }, serve] {
            assert!(obeys(&cluster, open(&store).await.edition, &command).await);
        }
        if restarts {
            cluster.kill_all();
        }
        put_back(&store, &earlier);
        if restarts {
            cluster.start_all().await;
        }
        sleep(40 * SECOND).await;
        let kept = open(&store).await;
        assert_eq!(Vec::from_iter(kept.policy.holds()), [(BatchNumber(3), None)]);
        assert_eq!(kept.policy.keep_ms(), Policy::KEEP_ALL_MS);
        assert!(kept.policy.served().contains(&BatchNumber(3)));

        assert!(obeys(&cluster, kept.edition, &Command::Release(BatchNumber(3))).await);
        cluster.kill_all();
        cluster.start_all().await;
        sleep(40 * SECOND).await;
        assert_eq!(open(&store).await.policy.holds().count(), 0);
    }
}

/// Without it no other snapshot can be made.
async fn store_genesis(cluster: &Cluster, store: &MemoryStore) {
    let genesis = cluster.peer(0).get("/v1/batches/0").bytes(1 << 20).await.unwrap();
    let genesis = Published::decode(&genesis).unwrap();
    let (assets, entries) = genesis_entries();
    let records = Vec::from_iter(entries.into_iter().map(|(_, record)| record));
    let store = open(store).await.store;
    store.put_assets(genesis.header(), &assets).await.unwrap();
    let snapshot = store.begin_snapshot(Life::Lasting, genesis, &[Blinder::ZERO; 4]).await.unwrap();
    let part = snapshot.put_part(Prefix::ROOT, &records).await.unwrap();
    snapshot.finish(vec![part]).await.unwrap();
}

/// A ledger whose first batches expire 15 s after they were stored.
async fn about_to_expire() -> (Cluster, MemoryStore) {
    let mut cluster = Cluster::found(3);
    cluster.found_anchor(AnchorKind::Bucket, Past::Nothing);
    let (mut cluster, store) = start(cluster).await;
    store_genesis(&cluster, &store).await;
    cluster.trade(170).await;
    expect_all_stored(&cluster, &store).await;
    assert!(obeys(&cluster, open(&store).await.edition, &Command::Keep { ms: 15_000 }).await);
    sleep(3 * SECOND).await;
    (cluster, store)
}

fn put_back(store: &MemoryStore, earlier: &MemoryStore) {
    store.empty();
    earlier.contents().iter().for_each(|(name, bytes)| store.overwrite(name, bytes.clone()));
}

async fn expect_the_pin_to_outlast_its_run(store: &MemoryStore) {
    let has_risen =
        async || Some(open(store).await).filter(|it| it.policy.floor() > BatchNumber(3));
    let kept = eventually(has_risen).await.expect("the floor rises");
    assert_eq!(Vec::from_iter(kept.policy.holds()), [(BatchNumber(3), None)]);
    assert!(kept.store.has_sound_snapshot(BatchNumber(3)).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_pin_outlasts_a_put_back_though_the_one_disk_that_knows_it_is_down() {
    let (mut cluster, store) = about_to_expire().await;
    let earlier = store.copy();
    let notes = [1, 2].map(|node| cluster.machines[node].disk.read("promised").unwrap().unwrap());
    assert!(obeys(&cluster, open(&store).await.edition, &HOLD).await);
    cluster.kill_all();
    put_back(&store, &earlier);
    for (node, note) in [1, 2].into_iter().zip(notes) {
        cluster.machines[node].disk.replace("promised", &note).unwrap();
        cluster.boot(node);
    }
    sleep(50 * SECOND).await;
    assert_eq!(open(&store).await.policy.floor(), BatchNumber::GENESIS);
    let detail = cluster.status(1).await.unwrap().node.detail.unwrap();
    assert!(detail.contains("nothing expires until"), "{detail}");
    cluster.boot(0);
    expect_the_pin_to_outlast_its_run(&store).await;
}

#[tokio::test(start_paused = true)]
async fn a_pin_outlasts_a_put_back_and_the_death_of_the_node_that_has_just_confirmed_it() {
    let (mut cluster, store) = about_to_expire().await;
    let earlier = store.copy();
    assert!(obeys(&cluster, open(&store).await.edition, &HOLD).await);
    cluster.kill(0);
    put_back(&store, &earlier);
    expect_the_pin_to_outlast_its_run(&store).await;
}

/// The peers had missed the release, and took their note of the first pin for one of the second.
#[tokio::test(start_paused = true)]
async fn a_pin_just_after_a_release_outlasts_a_put_back_to_between_the_two() {
    let (mut cluster, store) = start(Cluster::found(3)).await;
    cluster.trade(5).await;
    expect_all_stored(&cluster, &store).await;
    assert!(obeys(&cluster, open(&store).await.edition, &HOLD).await);
    sleep(10 * SECOND).await;
    assert!(obeys(&cluster, open(&store).await.edition, &Command::Release(BatchNumber(3))).await);
    let earlier = store.copy();
    assert!(obeys(&cluster, open(&store).await.edition, &HOLD).await);
    cluster.kill(0);
    put_back(&store, &earlier);
    let has_the_pin = async || open(&store).await.policy.holds().next();
    assert_eq!(eventually(has_the_pin).await, Some((BatchNumber(3), None)));
}

/// The two cannot tell this from a start on old disks, so expiry waits for the dead node.
#[tokio::test(start_paused = true)]
async fn a_pin_outlasts_a_put_back_a_death_and_restarts_in_turn() {
    let (mut cluster, store) = about_to_expire().await;
    let earlier = store.copy();
    assert!(obeys(&cluster, open(&store).await.edition, &HOLD).await);
    cluster.kill(0);
    put_back(&store, &earlier);
    for node in [1, 2] {
        cluster.kill(node);
        cluster.boot(node);
        sleep(10 * SECOND).await;
    }
    let has_the_pin = async || open(&store).await.policy.holds().next();
    assert_eq!(eventually(has_the_pin).await, Some((BatchNumber(3), None)));
    cluster.boot(0);
    expect_the_pin_to_outlast_its_run(&store).await;
}

/// The node that ran on had yet to see the pin, and once spoke for the dead one all the same.
#[tokio::test(start_paused = true)]
async fn a_pin_outlasts_a_put_back_though_one_node_that_saved_it_is_down_and_the_other_is_old() {
    let (mut cluster, store) = about_to_expire().await;
    let earlier = store.copy();
    let note = cluster.machines[1].disk.read("promised").unwrap().unwrap();
    cluster.cut_off(2);
    assert!(obeys(&cluster, open(&store).await.edition, &HOLD).await);
    cluster.kill(0);
    cluster.kill(1);
    put_back(&store, &earlier);
    cluster.machines[1].disk.replace("promised", &note).unwrap();
    cluster.wires.heal();
    cluster.boot(1);
    sleep(50 * SECOND).await;
    assert_eq!(open(&store).await.policy.floor(), BatchNumber::GENESIS);
    let detail = cluster.status(1).await.unwrap().node.detail.unwrap();
    assert!(detail.contains("nothing expires until"), "{detail}");
    cluster.boot(0);
    expect_the_pin_to_outlast_its_run(&store).await;
}

#[tokio::test(start_paused = true)]
async fn pins_are_confirmed_and_kept_on_a_full_disk() {
    let (mut cluster, store) = start(Cluster::found(1)).await;
    cluster.trade(5).await;
    sleep(10 * SECOND).await;
    let earlier = store.copy();
    for batch in [1, 2, 3].map(BatchNumber) {
        let disk = &cluster.machines[0].disk;
        disk.set_capacity(Some(disk.used_bytes()));
        let hold = Command::Hold { batch, term: None };
        assert!(obeys(&cluster, open(&store).await.edition, &hold).await);
    }
    cluster.machines[0].disk.set_capacity(None);
    cluster.kill_all();
    put_back(&store, &earlier);
    cluster.start_all().await;
    sleep(SECOND).await;
    assert_eq!(open(&store).await.policy.holds().count(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_pin_that_arrives_again_late_undoes_no_unpin() {
    let (mut cluster, store) = start(Cluster::found(1)).await;
    cluster.trade(5).await;
    assert!(obeys(&cluster, 0, &HOLD).await);
    assert!(obeys(&cluster, open(&store).await.edition, &Command::Release(BatchNumber(3))).await);
    assert!(!obeys(&cluster, 0, &HOLD).await);
    assert_eq!(open(&store).await.policy.holds().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_asset_list_is_written_again() {
    let mut cluster = Cluster::found(1);
    let keeper = &mut cluster.machines[0].settings.keeper;
    (keeper.scrub_bytes_per_s, keeper.scrub_pause_ms) = (1 << 30, 1000);
    let (mut cluster, store) = start(cluster).await;
    cluster.trade(5).await;
    expect_all_stored(&cluster, &store).await;
    let header = cluster.headers(0).await[5].header;
    store.damage(&Name::Assets(header.asset_count).to_string());
    let kept = open(&store).await;
    assert!(kept.store.assets(&header).await.is_err());
    eventually(async || kept.store.assets(&header).await.ok()).await.expect("it is mended");
}

/// They once all sent every batch, and on a shared line the queue then never drained.
#[tokio::test(start_paused = true)]
async fn nodes_leave_a_backlog_to_one_that_is_slowly_getting_on() {
    let (mut cluster, store) = start(Cluster::found(5)).await;
    store.set_store_faults(full());
    cluster.trade(120).await;
    store.set_store_faults(slow(2 * SECOND));
    sleep(120 * SECOND).await;
    assert!(store.contents().contains_key(&Name::Batch(cluster.batch).to_string()));
    store.set_store_faults(Faults::default());
    expect_all_stored(&cluster, &store).await;
    let uploads_of = |node: usize| -> u64 {
        let text = Metrics::encode(&[&cluster.machines[node].metrics]);
        let mut lines = text.lines();
        let count = lines.find_map(|it| it.strip_prefix("rootbook_store_written_batches_total "));
        count.unwrap().parse().unwrap()
    };
    let uploads: u64 = cluster.nodes().map(uploads_of).sum();
    assert!(uploads < 2 * cluster.batch.0, "{uploads} uploads");
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_lost_in_turn_while_the_store_is_away_lose_none_of_its_queue() {
    let (mut cluster, store) = start(Cluster::found(3)).await;
    cluster.trade(2).await;
    expect_all_stored(&cluster, &store).await;
    store.set_store_faults(Faults { reach: Reach::Away(SECOND), ..Faults::default() });
    cluster.trade(80).await;
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.machines[node].disk = MemoryDisk::new();
        cluster.boot(node);
        cluster.expect_level(node).await;
    }
    store.set_store_faults(Faults::default());
    expect_all_stored(&cluster, &store).await;
}

/// With no word from the store, each once took every delta that any peer had for its queue.
#[tokio::test(start_paused = true)]
async fn a_restart_in_an_outage_waits_for_no_damaged_delta_and_copies_none_from_long_ago() {
    for is_long_ago in [false, true] {
        let mut cluster = Cluster::found(3);
        cluster.machines[2].settings.feed.archive.keep_bytes = u64::MAX;
        let (mut cluster, store) = start(cluster).await;
        cluster.trade(40).await;
        expect_all_stored(&cluster, &store).await;
        sleep(if is_long_ago { 35 * SECOND } else { SECOND }).await;
        // Its sync keeps the power cut from bringing dropped deltas back.
        cluster.trade(2).await;
        cluster.kill_all();
        cluster.machines[2].disk.flip_bit("archive/000000000010.batch", 100);
        store.set_store_faults(Faults { reach: Reach::Away(SECOND), ..Faults::default() });
        cluster.start_all().await;
        sleep(5 * SECOND).await;
        cluster.expect_all_level().await;
        let files = cluster.machines[0].disk.files();
        assert_eq!(files.iter().any(|(name, _)| name.ends_with("011.batch")), !is_long_ago);
    }
}

/// Each was held against the quickest ever, so they went one at a time for good.
#[tokio::test(start_paused = true)]
async fn uploads_keep_up_with_a_store_that_has_become_slower_to_answer() {
    let (mut cluster, store) = start(Cluster::found(1)).await;
    cluster.trade(3).await;
    expect_all_stored(&cluster, &store).await;
    store.set_store_faults(slow(SECOND * 6 / 5));
    let mut queues = Vec::new();
    for _ in 0..3 {
        for _ in 0..40 {
            cluster.trade(1).await;
            sleep(SECOND / 2).await;
        }
        let stored = store.contents().keys().filter(|it| it.starts_with("recent/batches/")).count();
        queues.push(cluster.batch.0 - stored as u64);
    }
    assert!(queues[2] < 20, "{queues:?}");
}
