//! No batch gets two headers when the anchor is lost, moved or put back, whichever disks go back too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rootbook_client::submit::{Batch, Outcome, Submitter, SubmitterSettings};
use rootbook_io::DiskImage;
use rootbook_ledger::{AnchorId, Generation, Past, Status, Why};
use rootbook_objects::{Faults, MemoryStore, Reach};
use rootbook_protocol::{BatchId, BatchNumber, Digest, Encoded, HeaderHash, SignedHeader};
use rootbook_rpc::{Route, State};
use tokio::time::sleep;

use crate::books::changes;
use crate::harness::{AnchorKind, Cluster, StoppedClock};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Lost,
    Moved,
    PutBack,
}

/// With two batches, and the store of its history, which is not the anchor's.
async fn with_history_apart() -> (Cluster, MemoryStore) {
    let mut cluster = Cluster::found_split(&[0; 3]);
    let history = cluster.store.copy();
    cluster.machines.iter_mut().for_each(|it| it.history_apart = Some(history.handle()));
    cluster.found_anchor(AnchorKind::Bucket, Past::Nothing);
    cluster.start_all().await;
    cluster.trade(2).await;
    sleep(2 * SECOND).await;
    (cluster, history)
}

fn away() -> Faults {
    Faults { reach: Reach::Away(SECOND), ..Faults::default() }
}

fn found_next(cluster: &mut Cluster, past: Past<'_>) {
    let number = cluster.anchor_id.generation.0 + 1;
    cluster.anchor_id =
        AnchorId { generation: Generation(number), nonce: Digest([number as u8; 32]) };
    cluster.found_anchor(AnchorKind::Bucket, past);
}

fn images(cluster: &Cluster) -> Vec<DiskImage> {
    cluster.machines.iter().map(|machine| machine.disk.image()).collect()
}

/// `nodes` has a bit for each.
fn put_back(cluster: &mut Cluster, images: Vec<DiskImage>, nodes: u8) {
    for (node, (machine, image)) in cluster.machines.iter_mut().zip(images).enumerate() {
        if nodes & (1 << node) != 0 {
            machine.disk = machine.disk.restore(image);
        }
    }
}

fn boot_all(cluster: &mut Cluster) {
    cluster.nodes().for_each(|node| cluster.boot(node));
}

/// From an exchange that has seen no header, and so halts nobody.
async fn offer(cluster: &Cluster, id: u64) -> Outcome {
    let settings = SubmitterSettings { patience: 12 * SECOND, ..SubmitterSettings::default() };
    Submitter::with_clock(cluster.transport("second"), settings, Arc::new(StoppedClock))
        .submit(Batch { id, after: None, rows: changes(&[]) })
        .await
}

async fn expect_unknown(cluster: &Cluster, id: u64) {
    let outcome = offer(cluster, id).await;
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
}

/// Adds what each node now serves.
async fn note_headers(cluster: &Cluster, signed: &mut BTreeMap<BatchNumber, HeaderHash>) {
    for node in cluster.nodes() {
        let joined = cluster.peer(node).get("/v1/headers?from=0&count=99").bytes(1 << 20).await;
        for SignedHeader { header, .. } in
            SignedHeader::decode_joined(&joined.unwrap_or_default()).unwrap()
        {
            let first = signed.entry(header.batch).or_insert(header.hash());
            assert_eq!(*first, header.hash(), "batch {} has two headers", header.batch);
        }
    }
}

async fn meet(fate: Fate, old_disks: u8) {
    println!("{fate:?}, with the old disks {old_disks:03b}");
    let (mut cluster, history) = with_history_apart().await;
    let (old, old_anchor) = (images(&cluster), cluster.store.contents());
    cluster.store.set_store_faults(away());
    expect_unknown(&cluster, 3).await;
    cluster.kill_all();
    cluster.store.set_store_faults(Faults::default());
    let old_history = history.contents();
    match fate {
        Fate::Lost => found_next(&mut cluster, Past::Unknown),
        Fate::Moved => {
            let closing = cluster.anchor().close(0).await.unwrap();
            found_next(&mut cluster, Past::Closed(&closing));
        }
        Fate::PutBack => {}
    }
    boot_all(&mut cluster);
    let _nobody_waits_for_it = cluster.book(BatchId(3), &[]);
    cluster.expect_all_level().await;
    cluster.until(0, "done storing", |it| it.node.stored == Some(BatchNumber(3))).await;
    let mut signed = BTreeMap::new();
    note_headers(&cluster, &mut signed).await;

    // Either the anchor or the store is left as the only one that knows of the batch.
    cluster.kill_all();
    if fate == Fate::PutBack {
        let slots =
            (0..).take_while(|&it| old_anchor.contains_key(&rootbook_objects::slot_name(it)));
        cluster.store.cut_tail(slots.count() as u64);
    } else {
        history.empty();
        old_history.into_iter().for_each(|(name, bytes)| history.overwrite(&name, bytes));
    }
    put_back(&mut cluster, old, old_disks);
    boot_all(&mut cluster);
    let outcome = offer(&cluster, 4).await;
    note_headers(&cluster, &mut signed).await;
    let is_saved = matches!(outcome, Outcome::Saved { batch: 4, .. });
    assert!(is_saved || matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
    assert!(is_saved || fate == Fate::PutBack || old_disks == 0b111, "{outcome:?}");
    cluster.kill_all();
}

#[tokio::test(start_paused = true)]
async fn a_seal_that_waited_for_a_lost_anchor_has_one_header_whichever_disks_go_back() {
    for old_disks in 0..8 {
        meet(Fate::Lost, old_disks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_seal_that_waited_for_a_moved_anchor_has_one_header_whichever_disks_go_back() {
    for old_disks in 0..8 {
        meet(Fate::Moved, old_disks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stored_batch_has_one_header_whichever_disks_go_back_with_the_anchor() {
    for old_disks in 0..8 {
        meet(Fate::PutBack, old_disks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_new_anchor_signs_its_old_peers_seals_only_once_that_holds_them() {
    let (mut cluster, _) = with_history_apart().await;
    let renewed = cluster.others(cluster.leader().await)[0];
    cluster.kill(renewed);
    let lost = cluster.store.clone();
    found_next(&mut cluster, Past::Unknown);
    cluster.boot(renewed);
    cluster.expect_level(renewed).await;
    lost.set_store_faults(away());
    cluster.store.set_store_faults(away());
    expect_unknown(&cluster, 3).await;
    assert_eq!(cluster.status(renewed).await.unwrap().node.batch, Some(BatchNumber(2)));

    cluster.store.set_store_faults(Faults::default());
    cluster.until(renewed, "at batch 3", |it| it.node.batch == Some(BatchNumber(3))).await;
    assert_eq!(cluster.anchor().last(0).await.unwrap().newest().unwrap().batch, BatchNumber(3));
}

/// Its peers' checkpoints are past those results, and then fall behind in the anchor with no command.
#[tokio::test(start_paused = true)]
async fn a_node_that_was_behind_fills_the_new_anchor_with_what_its_peers_have_released() {
    for moves_again in [false, true] {
        let (mut cluster, _) = with_history_apart().await;
        cluster.kill(cluster.others(cluster.leader().await)[0]);
        cluster.trade(3).await;
        sleep(SECOND).await;
        let running = Vec::from_iter(cluster.nodes().filter(|&node| !cluster.has_exited(node)));
        running.into_iter().for_each(|node| cluster.kill(node));
        found_next(&mut cluster, Past::Unknown);
        boot_all(&mut cluster);
        cluster.expect_all_level().await;
        let last = cluster.anchor().last(0).await.unwrap();
        assert_eq!(last.newest().unwrap().batch, cluster.batch);
        sleep(10 * SECOND).await;
        cluster.kill_all();
        if moves_again {
            let closing = cluster.anchor().close(0).await.unwrap();
            found_next(&mut cluster, Past::Closed(&closing));
        }
        boot_all(&mut cluster);
        cluster.expect_all_level().await;
        cluster.trade(1).await;
        cluster.expect_all_level().await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_disks_under_a_new_anchor_halt_on_the_stores_header_however_slow_that_is() {
    for delay in [Duration::ZERO, SECOND] {
        let (mut cluster, history) = with_history_apart().await;
        let old = images(&cluster);
        cluster.trade(3).await;
        cluster.until(0, "done storing", |it| it.node.stored == Some(BatchNumber(5))).await;
        cluster.kill_all();
        // Uploads overlap, so a later batch may be there without the next.
        let next = rootbook_store::Name::Batch(BatchNumber(3)).to_string();
        history.objects().remove(&next).await.unwrap();
        history.set_store_faults(Faults { delay, ..Faults::default() });
        put_back(&mut cluster, old, 0b111);
        found_next(&mut cluster, Past::Unknown);
        boot_all(&mut cluster);
        expect_unknown(&cluster, 9).await;
        for node in cluster.nodes() {
            cluster.until(node, "halted", |it| it.node.state == State::Halted).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_store_is_awaited_as_any_witness_is() {
    let (mut cluster, history) = with_history_apart().await;
    history.set_store_faults(away());
    cluster.kill_all();
    boot_all(&mut cluster);
    cluster.trade(1).await;

    cluster.kill_all();
    found_next(&mut cluster, Past::Unknown);
    boot_all(&mut cluster);
    for node in cluster.nodes() {
        cluster.until(node, "waiting", |it: &Status| it.awaited.contains_key("store")).await;
    }
    for node in cluster.nodes() {
        cluster.peer(node).post_json(Route::Dismiss.path(), &["store"]).send().await.unwrap();
    }
    cluster.trade(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_was_dismissed_for_its_silence_can_still_object() {
    let (mut cluster, history) = with_history_apart().await;
    cluster.list_relay();
    cluster.kill_all();
    history.set_store_faults(away());
    found_next(&mut cluster, Past::Unknown);
    boot_all(&mut cluster);
    let dismiss = async |name: &str, why: Why| {
        for node in cluster.nodes() {
            cluster.until(node, "waiting", |it: &Status| it.awaited.get(name) == Some(&why)).await;
        }
        for node in cluster.nodes() {
            cluster.peer(node).post_json(Route::Dismiss.path(), &[name]).send().await.unwrap();
        }
    };
    dismiss("store", Why::Silent).await;
    history.overwrite(&rootbook_store::Name::Batch(BatchNumber(9)).to_string(), "damaged".into());
    history.set_store_faults(Faults::default());
    dismiss("store", Why::Uncheckable).await;
    dismiss("relay", Why::Silent).await;
    cluster.trade(1).await;
}

#[tokio::test(start_paused = true)]
async fn old_disks_that_were_started_on_a_new_anchor_do_not_spoil_it_for_the_current_ones() {
    for (lagging, moves_again) in [(0..3, false), (0..1, false), (0..0, true)] {
        let (mut cluster, history) = with_history_apart().await;
        cluster.kill_all();
        cluster.machines.iter_mut().for_each(|it| it.settings.checkpoint_ms = 600_000);
        cluster.start_all().await;
        cluster.trade(2).await;
        cluster.kill_all();
        let old = images(&cluster);
        (lagging.end..3).for_each(|node| cluster.machines[node].settings.checkpoint_ms = 20);
        cluster.start_all().await;
        cluster.trade(6).await;
        sleep(SECOND).await;
        cluster.kill_all();
        let current = images(&cluster);

        found_next(&mut cluster, Past::Unknown);
        history.set_store_faults(away());
        put_back(&mut cluster, old, 0b111);
        boot_all(&mut cluster);
        expect_unknown(&cluster, 99).await;
        cluster.kill_all();
        history.set_store_faults(Faults::default());
        if moves_again {
            let closing = cluster.anchor().close(0).await.unwrap();
            found_next(&mut cluster, Past::Closed(&closing));
        }
        put_back(&mut cluster, current, 0b111);
        boot_all(&mut cluster);
        cluster.expect_all_level().await;
        cluster.trade(1).await;
        cluster.kill_all();
    }
}

/// A restore awaits no witness behind a slot that knows all, and would end at these disks' batch.
#[tokio::test(start_paused = true)]
async fn old_disks_that_write_their_seals_into_a_new_anchor_do_not_make_it_vouch() {
    let (mut cluster, history) = with_history_apart().await;
    cluster.kill_all();
    cluster.machines.iter_mut().for_each(|it| it.settings.checkpoint_ms = 600_000);
    cluster.start_all().await;
    cluster.trade(2).await;
    cluster.kill_all();

    found_next(&mut cluster, Past::Unknown);
    history.set_store_faults(away());
    boot_all(&mut cluster);
    expect_unknown(&cluster, 99).await;
    let last = cluster.anchor().last(0).await.unwrap();
    assert!(last.newest().is_some() && !last.knows_all, "{last:?}");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_was_silent_at_the_start_is_heard_once_it_answers() {
    let (mut cluster, history) = with_history_apart().await;
    let (old, last) = (images(&cluster), cluster.anchor().last(0).await.unwrap());
    cluster.trade(1).await;
    cluster.until(0, "done storing", |it| it.node.stored == Some(BatchNumber(3))).await;
    cluster.kill_all();
    cluster.store.cut_tail(last.number + 1);
    put_back(&mut cluster, old, 0b111);
    history.set_store_faults(away());
    boot_all(&mut cluster);
    for node in cluster.nodes() {
        cluster.until(node, "vouched for", |it| it.witnessed).await;
    }
    history.set_store_faults(Faults::default());
    for node in cluster.nodes() {
        cluster.until(node, "halted", |it| it.node.state == State::Halted).await;
    }
}

#[tokio::test(start_paused = true)]
async fn newer_disks_go_on_after_the_store_has_halted_old_ones() {
    let mut cluster = Cluster::found_split(&[0; 3]);
    cluster.start_all().await;
    cluster.trade(2).await;
    let old = images(&cluster);
    cluster.trade(2).await;
    cluster.until(0, "done storing", |it| it.node.stored == Some(BatchNumber(4))).await;
    cluster.kill_all();
    let newer = images(&cluster);
    put_back(&mut cluster, old, 0b111);
    boot_all(&mut cluster);
    for node in cluster.nodes() {
        cluster.until(node, "halted", |it| it.node.state == State::Halted).await;
    }
    (0..2).for_each(|node| cluster.kill(node));
    put_back(&mut cluster, newer, 0b011);
    (0..2).for_each(|node| cluster.boot(node));
    cluster.trade(1).await;
}
