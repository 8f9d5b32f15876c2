//! The anchor: nothing is released before it, no rollback gets past it, and it stands in for the absent.

use std::time::Duration;

use rootbook_client::submit::{Batch, Outcome};
use rootbook_io::MemoryDisk;
use rootbook_ledger::{AnchorId, Generation, Past, Status};
use rootbook_objects::{Faults, Reach, StoreErrorKind, slot_name};
use rootbook_protocol::{BatchId, BatchNumber, Digest};
use rootbook_rpc::{Route, State};
use rootbook_store::{Command, Name};
use tokio::time::{Instant, sleep};

use crate::books::changes;
use crate::harness::{AnchorKind, Cluster};
use crate::storing::{expect_all_stored, open, start};

const SECOND: Duration = Duration::from_secs(1);

async fn with_bucket(voters: usize) -> Cluster {
    let mut cluster = Cluster::found(voters);
    cluster.found_anchor(AnchorKind::Bucket, Past::Nothing);
    cluster.start_all().await;
    cluster.trade(2).await;
    cluster
}

fn away() -> Faults {
    Faults { reach: Reach::Away(SECOND), ..Faults::default() }
}

fn says(status: &Status, words: &str) -> bool {
    status.node.detail.as_ref().is_some_and(|detail| detail.contains(words))
}

async fn expect_all_say(cluster: &Cluster, state: State, words: &str) {
    for node in cluster.nodes() {
        cluster.until(node, words, |it| it.node.state == state && says(it, words)).await;
    }
}

/// From an exchange that has seen no header, and so halts nobody.
async fn expect_nothing_saved(cluster: &Cluster) {
    let batch = Batch { id: 99, after: None, rows: changes(&[]) };
    let outcome = cluster.other_submitter().submit(batch).await;
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
}

/// Runs `meanwhile`, and starts every node again on its disk from before.
async fn put_back_after(cluster: &mut Cluster, meanwhile: impl AsyncFnOnce(&mut Cluster)) {
    let old = Vec::from_iter(cluster.machines.iter().map(|machine| {
        (machine.disk.image(), Vec::from_iter(machine.workers.iter().map(|it| it.disk.image())))
    }));
    meanwhile(cluster).await;
    cluster.kill_all();
    for (machine, (image, of_workers)) in cluster.machines.iter_mut().zip(old) {
        machine.disk = machine.disk.restore(image);
        for (worker, image) in machine.workers.iter_mut().zip(of_workers) {
            worker.disk = worker.disk.restore(image);
        }
    }
    cluster.nodes().for_each(|node| cluster.boot(node));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_signed_while_the_anchor_is_away_and_all_resumes_by_itself() {
    let mut cluster = with_bucket(3).await;
    cluster.store.set_store_faults(away());
    let saved = tokio::spawn(cluster.pipeline(4));
    expect_all_say(&cluster, State::Stale, "anchor").await;
    sleep(2 * SECOND).await;
    for node in cluster.nodes() {
        assert_eq!(cluster.status(node).await.unwrap().node.batch, Some(BatchNumber(2)));
    }
    cluster.store.set_store_faults(Faults::default());
    saved.await.unwrap();
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_rejoins_while_the_anchor_is_away() {
    let mut cluster = with_bucket(3).await;
    let follower = cluster.others(cluster.leader().await)[0];
    cluster.store.set_store_faults(away());
    cluster.kill(follower);
    cluster.boot(follower);
    cluster.until(follower, "vouched for", |status| status.witnessed).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_write_to_the_anchor_hands_over() {
    let denied = Faults { refuses_creates: Some(StoreErrorKind::Denied), ..Faults::default() };
    for faults in [away(), denied] {
        let mut cluster = with_bucket(3).await;
        let leader = cluster.leader().await;
        cluster.machines[leader].store.set_faults(faults);
        cluster.trade(3).await;
        assert_ne!(cluster.leader().await, leader);
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_fail_land_unannounced_or_land_late_cost_only_time() {
    let mut cluster = with_bucket(3).await;
    let faults = Faults { fails: 0.05, fails_but_lands: 0.3, lands_late: 0.3, ..Faults::default() };
    cluster.store.set_store_faults(faults);
    for _ in 0..6 {
        let saved = tokio::spawn(cluster.pipeline(6));
        sleep(Duration::from_millis(15)).await;
        let leader = cluster.leader().await;
        cluster.kill(leader);
        saved.await.unwrap();
        cluster.boot(leader);
        cluster.expect_all_level().await;
    }
}

#[tokio::test(start_paused = true)]
async fn disks_that_all_went_back_with_no_witness_release_nothing() {
    for (kind, state) in [(AnchorKind::Folder, State::Halted), (AnchorKind::Bucket, State::Joining)]
    {
        for loses_only_a_rejection in [false, true] {
            let mut cluster = Cluster::found(3);
            cluster.found_anchor(kind, Past::Nothing);
            cluster.start_all().await;
            cluster.trade(2).await;
            put_back_after(&mut cluster, async |cluster| match loses_only_a_rejection {
                true => drop(cluster.submit(BatchId(3), changes(&[(1, "BTC", -101)])).await),
                false => cluster.trade(1).await,
            })
            .await;
            expect_nothing_saved(&cluster).await;
            let extent = format!("up to batch {}", cluster.batch);
            let mut in_that_state = 0;
            for node in cluster.nodes() {
                let explains = |it: &Status| says(it, &extent) && says(it, "rootbook restore");
                let status = cluster.until(node, "saying what happened", explains).await;
                assert_ne!(status.node.state, State::Ready);
                in_that_state += usize::from(status.node.state == state);
            }
            // The last node standing has no leader to show that no log has more.
            assert!(in_that_state >= 2);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn disks_that_went_back_do_not_take_a_run_of_lost_slots_for_the_end() {
    let mut cluster = with_bucket(3).await;
    put_back_after(&mut cluster, async |cluster| {
        let kept = cluster.anchor().last(0).await.unwrap().number;
        cluster.trade(16).await;
        (kept + 1..kept + 13).for_each(|slot| cluster.store.lose(&slot_name(slot)));
        // Otherwise the store would object, as a witness.
        expect_all_stored(cluster, &cluster.store).await;
        (3..=18).for_each(|it| cluster.store.lose(&Name::Batch(BatchNumber(it)).to_string()));
    })
    .await;
    expect_all_say(&cluster, State::Joining, "up to batch 18").await;
    expect_nothing_saved(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_needs_a_majority_and_the_bucket_and_nobody_else() {
    let mut cluster = with_bucket(5).await;
    cluster.list_relay();
    cluster.kill_all();
    let began = Instant::now();
    (0..3).for_each(|node| cluster.boot(node));
    cluster.expect_level(0).await;
    cluster.trade(1).await;
    assert!(began.elapsed() < 15 * SECOND, "{:?} of simulated time", began.elapsed());

    cluster.kill(1);
    cluster.boot(1);
    cluster.expect_level(1).await;
    cluster.trade(1).await;
    (3..5).for_each(|node| cluster.boot(node));
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_majority_without_the_anchored_rows_waits_for_the_node_that_has_them() {
    let mut cluster = with_bucket(3).await;
    cluster.expect_all_level().await;
    cluster.kill(2);
    let old = cluster.machines[1].disk.image();
    cluster.trade(1).await;
    (0..2).for_each(|node| cluster.kill(node));
    cluster.machines[1].disk = cluster.machines[1].disk.restore(old);
    (1..3).for_each(|node| cluster.boot(node));
    expect_nothing_saved(&cluster).await;
    cluster.boot(0);
    cluster.expect_all_level().await;
    cluster.trade(1).await;
}

#[tokio::test(start_paused = true)]
async fn one_disk_that_has_all_that_is_anchored_refills_two_empty_ones() {
    let mut cluster = with_bucket(3).await;
    cluster.expect_all_level().await;
    cluster.kill_all();
    (1..3).for_each(|node| cluster.machines[node].disk = MemoryDisk::new());
    cluster.nodes().for_each(|node| cluster.boot(node));
    cluster.expect_all_level().await;
    cluster.trade(1).await;
}

/// The leader has committed a seal with one follower, whose disk then goes back.
#[tokio::test(start_paused = true)]
async fn a_leader_whose_unanchored_batch_a_marker_has_dropped_rejoins() {
    let mut cluster = with_bucket(3).await;
    cluster.expect_all_level().await;
    let leader = cluster.leader().await;
    let [forgetful, absent] = cluster.others(leader)[..] else { unreachable!() };
    cluster.kill(absent);
    let old = cluster.machines[forgetful].disk.image();
    cluster.machines.iter().for_each(|machine| machine.store.set_faults(away()));
    expect_nothing_saved(&cluster).await;

    cluster.cut_off(leader);
    cluster.kill(forgetful);
    cluster.machines[forgetful].disk = cluster.machines[forgetful].disk.restore(old);
    for node in [forgetful, absent] {
        cluster.machines[node].store.set_faults(Faults::default());
        cluster.boot(node);
    }
    cluster.expect_level(forgetful).await;
    cluster.machines[leader].store.set_faults(Faults::default());
    sleep(5 * SECOND).await;
    assert_eq!(cluster.anchor().last(0).await.unwrap().newest().unwrap().batch, BatchNumber(2));
    cluster.trade(1).await;
    sleep(5 * SECOND).await;
    assert!(cluster.has_exited(leader));
    cluster.kill(leader);
    cluster.wires.heal();
    cluster.boot(leader);
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_outlives_a_restore_releases_nothing_more() {
    let cluster = with_bucket(3).await;
    let marker = cluster.anchor().mark_restore(0, 1).await.unwrap();
    let saved = cluster.anchor().saved_after(BatchNumber(0), &marker).await.unwrap();
    let headers = cluster.headers(0).await;
    assert!(saved.iter().map(|it| it.header).eq(headers[1..].iter().map(|it| it.header.hash())));
    expect_nothing_saved(&cluster).await;
    expect_all_say(&cluster, State::Halted, "a restore has replaced this ledger").await;
    assert_eq!(cluster.anchor().last(0).await.unwrap(), marker);
}

#[tokio::test(start_paused = true)]
async fn an_emptied_shortened_or_copied_anchor_is_never_taken_for_the_real_one() {
    let harms: [fn(&mut Cluster); 3] = [
        |cluster| cluster.store.empty(),
        |cluster| cluster.store.cut_tail(2),
        |cluster| cluster.use_store(cluster.store.copy()),
    ];
    for harm in harms {
        let mut cluster = with_bucket(3).await;
        sleep(SECOND).await;
        cluster.kill_all();
        let history = cluster.store.copy();
        cluster.machines.iter_mut().for_each(|it| it.history_apart = Some(history.handle()));
        harm(&mut cluster);
        let contents = cluster.store.contents();
        cluster.nodes().for_each(|node| cluster.boot(node));
        expect_nothing_saved(&cluster).await;
        expect_all_say(&cluster, State::Joining, "anchor").await;
        assert_eq!(cluster.store.contents(), contents);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopped_ledger_moves_to_a_new_anchor_whether_or_not_the_old_one_is_lost() {
    for is_lost in [false, true] {
        let mut cluster = with_bucket(3).await;
        cluster.kill_all();
        let closing = cluster.anchor().close(0).await.unwrap();
        let past = if is_lost { Past::Unknown } else { Past::Closed(&closing) };
        cluster.anchor_id = AnchorId { generation: Generation(2), nonce: Digest([2; 32]) };
        cluster.found_anchor(AnchorKind::Bucket, past);
        (0..2).for_each(|node| cluster.boot(node));
        if is_lost {
            expect_nothing_saved(&cluster).await;
            cluster.boot(2);
        }
        cluster.expect_level(0).await;
        cluster.trade(2).await;
        let last = cluster.anchor().last(0).await.unwrap();
        assert!(last.knows_all && last.newest().unwrap().batch == cluster.batch);
    }
}

/// The bucket took over the folder's claim to know every batch, and so stood in for the relay.
#[tokio::test(start_paused = true)]
async fn a_folder_that_went_back_gains_no_authority_by_moving_to_a_bucket() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(2).await;
    let old_store = cluster.store.contents();
    put_back_after(&mut cluster, async |cluster| cluster.trade(1).await).await;
    cluster.kill_all();
    cluster.put_in_store(&old_store);
    cluster.list_relay();
    let closing = cluster.anchor().close(0).await.unwrap();
    cluster.anchor_id = AnchorId { generation: Generation(2), nonce: Digest([2; 32]) };
    cluster.found_anchor(AnchorKind::Bucket, Past::Closed(&closing));
    cluster.nodes().for_each(|node| cluster.boot(node));
    expect_nothing_saved(&cluster).await;
    expect_all_say(&cluster, State::Joining, "no answer from relay").await;
}

/// No call to the store fails, so only the log can show it.
#[tokio::test(start_paused = true)]
async fn an_anchor_that_is_shortened_to_after_the_checkpoint_is_named() {
    let mut cluster = Cluster::found(3);
    cluster.machines.iter_mut().for_each(|machine| machine.settings.checkpoint_ms = 600_000);
    cluster.start_all().await;
    cluster.trade(5).await;
    cluster.kill_all();
    cluster.store.cut_tail(3);
    cluster.nodes().for_each(|node| cluster.boot(node));
    expect_all_say(&cluster, State::Stale, "the anchor lacks slot 3").await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_on_a_new_anchor_outranks_the_markers_of_a_lost_one() {
    let edition = 1_800_000_000_000;
    let mut cluster = Cluster::found(1);
    for _ in 0..10 {
        cluster.anchor().mark_restore(0, edition).await.unwrap();
    }
    let lost = cluster.anchor().last(0).await.unwrap();
    cluster.found_anchor(AnchorKind::Folder, Past::Unknown);
    let a_minute_later = cluster.anchor().mark_restore(0, edition + 60_000).await.unwrap();
    assert!(a_minute_later.epoch > lost.epoch);
    // Clients that have only floats read terms too.
    assert!(a_minute_later.epoch.0 < 1 << 53);
}

#[tokio::test(start_paused = true)]
async fn a_new_leaders_first_write_takes_one_round_trip() {
    let mut cluster = with_bucket(3).await;
    let delay = 2 * SECOND / 5;
    cluster.store.set_store_faults(Faults { delay, ..Faults::default() });
    cluster.trade(1).await;
    cluster.kill(cluster.leader().await);
    cluster.leader().await;
    let began = Instant::now();
    cluster.pipeline(1).await;
    assert!(began.elapsed() < 2 * delay, "{:?}", began.elapsed());
}

/// `anchor found` closes the anchor, and then copies the store for the last time.
#[tokio::test(start_paused = true)]
async fn no_pin_is_confirmed_once_the_anchor_is_closed() {
    let (mut cluster, store) = start(Cluster::found(1)).await;
    cluster.trade(3).await;
    expect_all_stored(&cluster, &store).await;
    let pin = async |batch| {
        let asked = (open(&store).await.edition, Command::Hold { batch, term: None });
        cluster.peer(0).post_json(Route::Retention.path(), &asked).send().await.map(drop)
    };
    pin(BatchNumber(1)).await.unwrap();
    cluster.anchor().close(0).await.unwrap();
    pin(BatchNumber(2)).await.unwrap_err();
}
