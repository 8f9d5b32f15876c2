//! Finding what a store has lost, and mending it.

use std::sync::Arc;

use bytes::Bytes;
use rootbook_io::{Host, MemoryDisk};
use rootbook_objects::MemoryStore;
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_store::{Command, Document, HistoryError, KeeperSettings, Name, Policy};
use tokio::time::sleep;

use crate::ledger::{BOUND, Ledger};
use crate::tended::{QUICK_SCRUB, SECOND, Tended};
use crate::traces::backed_up;

pub async fn packed(base: BatchNumber, last: BatchNumber) -> (MemoryStore, Tended) {
    let memory = MemoryStore::new(0);
    let ledger = Arc::new(Ledger::new(1, 1, 12, base, last));
    let tended = Tended::found(&ledger, memory.objects(), Policy::DEFAULT_KEEP_MS).await;
    tended.store_through(last).await;
    tended.catch_up().await;
    (memory, tended)
}

pub async fn faults(tended: &Tended) -> Vec<Name> {
    tended.history.verify(tended).await.unwrap().faults.iter().map(|fault| fault.name).collect()
}

fn spoil(memory: &MemoryStore, name: &str) {
    let mut bytes = memory.contents()[name].to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    memory.overwrite(name, bytes.into());
}

#[tokio::test(start_paused = true)]
async fn each_object_that_others_can_give_again_is_reported_and_then_mended() {
    let interim = BatchNumber(32_768);
    let recent = ["batches", "small-blocks", "medium-blocks", "snapshots"];
    let lasting = ["kept/fronts/", "kept/blocks/", "kept/snapshots/", "forever/headers/"];
    for (base, last, folders) in [
        (interim - 70, interim + 64, recent.map(|name| format!("recent/{name}/"))),
        (BOUND - 2048, BOUND, lasting.map(String::from)),
    ] {
        let (memory, tended) = packed(base, last).await;
        let sound = memory.contents();
        for folder in folders {
            // Of a layer, these are its part and its manifest.
            let names = Vec::from_iter(sound.keys().filter(|name| name.starts_with(&folder)));
            assert!(!names.is_empty(), "{folder}");
            let base_objects = if folder == "kept/snapshots/" { 2 } else { 0 };
            for name in names.into_iter().skip(base_objects).take(2) {
                // Only a keeper can tell the loss of these from a layer that is not made yet.
                let is_optional = name.ends_with("manifest")
                    && ["recent/medium", "recent/snap"].iter().any(|it| name.starts_with(it));
                for harm in &[spoil, MemoryStore::lose][..if is_optional { 1 } else { 2 }] {
                    memory.empty();
                    sound.iter().for_each(|(name, bytes)| memory.overwrite(name, bytes.clone()));
                    let keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
                    sleep(5 * SECOND).await;
                    harm(&memory, name);
                    assert!(faults(&tended).await.iter().any(|it| it.folder() == folder), "{name}");
                    sleep(35 * SECOND).await;
                    let counts = ["store_mended_total", "store_faults"].map(|it| keeper.metric(it));
                    assert_eq!((faults(&tended).await, counts), (vec![], [1.0, 0.0]), "{name}");
                }
            }
        }
    }
}

/// Harms the newest object of each kind of recent layer that ends so, under a keeper that saw it sound.
async fn assert_newest_is_mended(ending: &str, harm: fn(&MemoryStore, &str)) {
    let interim = BatchNumber(32_768);
    let (memory, tended) = packed(interim - 2048, interim + 6).await;
    let sound = memory.contents();
    let keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
    sleep(5 * SECOND).await;
    for folder in ["recent/small-blocks/", "recent/medium-blocks/", "recent/snapshots/"] {
        let name = tended.names(folder).await.into_iter().rfind(|it| it.ends_with(ending)).unwrap();
        harm(&memory, &name);
        sleep(40 * SECOND).await;
        let mut copies = memory.contents().into_iter().filter(|(it, _)| it.starts_with(&name));
        assert!(copies.any(|(_, bytes)| bytes == sound[&name]), "{name}");
    }
    let counts = ["store_mended_total", "store_faults"].map(|it| keeper.metric(it));
    assert_eq!((faults(&tended).await, counts), (vec![], [3.0, 0.0]));
    assert_eq!(faults(&backed_up(&tended).await.1).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_lost_manifest_is_mended_though_nothing_later_shows_that_it_was_made() {
    assert_newest_is_mended("manifest", MemoryStore::lose).await;
}

#[tokio::test(start_paused = true)]
async fn the_preamble_of_a_part_is_mended_though_no_proof_reads_it() {
    assert_newest_is_mended("part-000000", |memory, name| {
        let mut bytes = memory.contents()[name].to_vec();
        bytes[3] ^= 2;
        memory.overwrite(name, bytes.into());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_medium_block_that_the_floor_renames_is_not_taken_for_lost() {
    let (memory, tended) = packed(BatchNumber(1800), BatchNumber(2060)).await;
    tended.change(Command::Keep { ms: 0 }).await;
    let keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
    tended.until_swept_to(BatchNumber(1960)).await;
    sleep(60 * SECOND).await;
    assert_eq!(["store_mended_total", "store_faults"].map(|it| keeper.metric(it)), [0.0, 0.0]);
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_mended_is_counted_until_it_is_put_back() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(70)).await;
    let store = tended.kept().await.store;
    store
        .put_document(Document::Cosignatures, BatchNumber(3), Bytes::from("signed"))
        .await
        .unwrap();
    tended.ledger.put_cells(&store, 3).await;
    let keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
    let sound = memory.contents();
    for folder in [
        "forever/assets/",
        "kept/cosignatures/",
        "kept/cells/",
        "kept/snapshots/",
        "recent/batches/",
    ] {
        let name = tended.names(folder).await.pop().unwrap();
        spoil(&memory, &name);
        sleep(50 * SECOND).await;
        assert!(keeper.metric("store_faults") > 0.0, "{name}");
        assert!(faults(&tended).await.iter().any(|it| it.folder() == folder), "{name}");
        memory.overwrite(&name, sound[&name].clone());
        sleep(50 * SECOND).await;
        assert_eq!(keeper.metric("store_faults"), 0.0, "{name}");
    }
    let doubted = tended.history.verify(&|_: &SignedHeader| false).await.unwrap();
    assert!(matches!(doubted.faults[0].error, HistoryError::OtherHeader(_)));
}

#[tokio::test(start_paused = true)]
async fn an_edition_gets_back_its_second_copy() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(3)).await;
    tended.change(Command::Keep { ms: Policy::DEFAULT_KEEP_MS + 1 }).await;
    let _keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
    let name = Name::Policy(0).to_string();
    memory.overwrite(&name, "rubbish".into());
    sleep(30 * SECOND).await;
    memory.lose(&format!("{name}.1"));
    assert_eq!(faults(&tended).await, []);
    memory.lose(&format!("{name}.2"));
    assert_eq!(faults(&tended).await, [Name::Policy(0)]);
}

#[tokio::test(start_paused = true)]
async fn a_changed_copy_of_an_edition_gets_a_spare_even_if_it_still_reads() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(3)).await;
    let _keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
    let name = Name::Policy(0).to_string();
    let sound = memory.contents()[&name].clone();
    let mut changed = sound.to_vec();
    changed[sound.len() - 65..].make_ascii_uppercase();
    memory.overwrite(&name, changed.into());
    sleep(30 * SECOND).await;
    assert_eq!(memory.contents().get(&format!("{name}.2")), Some(&sound));
}

#[tokio::test(start_paused = true)]
async fn a_scrub_keeps_to_its_rate() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(1000)).await;
    let _keeper = tended.start(memory.objects(), 0, KeeperSettings::default());
    sleep(61 * SECOND).await;
    let before = memory.requests();
    sleep(10 * SECOND).await;
    assert!((500..700).contains(&(memory.requests() - before)));
}

#[tokio::test(start_paused = true)]
async fn the_small_span_that_the_floor_cuts_is_mended_too() {
    for folder in ["recent/small-blocks/", "kept/fronts/"] {
        let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(170)).await;
        tended.change(Command::Keep { ms: 0 }).await;
        let _keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
        tended.until_swept_to(BatchNumber(70)).await;
        spoil(
            &memory,
            &tended.names(folder).await.into_iter().rfind(|it| it.contains("/065")).unwrap(),
        );
        sleep(60 * SECOND).await;
        tended.check_all().await;
    }
}

/// An edition with nothing that it governs would keep the disks from refilling the store.
#[tokio::test(start_paused = true)]
async fn a_store_that_is_emptied_during_a_scrub_gets_no_edition_back() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(3)).await;
    let sound = memory.contents();
    // Some 60 requests a second, so one of these moments is between any two of a pass.
    let settings = KeeperSettings { scrub_pause_ms: 1000, ..KeeperSettings::default() };
    for moment in 0..400 {
        sound.iter().for_each(|(name, bytes)| memory.overwrite(name, bytes.clone()));
        let _keeper = tended.start(memory.objects(), 0, settings);
        sleep(SECOND + moment * SECOND / 70).await;
        memory.empty();
        sleep(SECOND).await;
        let editions = tended.names(Name::Policy(0).folder()).await;
        assert!(editions.is_empty(), "{editions:?} at moment {moment}");
    }
}

#[tokio::test(start_paused = true)]
async fn passes_that_restarts_cut_short_still_come_to_the_end_of_a_span() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(640)).await;
    spoil(&memory, &Name::Batch(BatchNumber(600)).to_string());
    let disk = MemoryDisk::new();
    for _ in 0..20 {
        let settings = KeeperSettings { scrub_pause_ms: 1000, ..KeeperSettings::default() };
        let _keeper = tended.start_on(Host::inline(disk.clone()), memory.objects(), 0, settings);
        sleep(7 * SECOND).await;
    }
    assert_eq!(faults(&tended).await, []);
}

/// A restart once ended the alert, until a pass came round to the object again.
#[tokio::test(start_paused = true)]
async fn what_cannot_be_mended_is_still_counted_after_a_restart() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(640)).await;
    let name = tended.names("forever/assets/").await.remove(0);
    let sound = memory.contents()[&name].clone();
    spoil(&memory, &name);
    let disk = MemoryDisk::new();
    let settings = KeeperSettings { scrub_pause_ms: 1000, ..KeeperSettings::default() };
    let start = || tended.start_on(Host::inline(disk.clone()), memory.objects(), 0, settings);
    let keeper = start();
    sleep(120 * SECOND).await;
    assert!(keeper.metric("store_faults") > 0.0);
    drop(keeper);

    let keeper = start();
    for _ in 0..240 {
        sleep(SECOND / 2).await;
        assert!(keeper.metric("store_faults") > 0.0);
    }
    memory.overwrite(&name, sound);
    sleep(120 * SECOND).await;
    assert_eq!(keeper.metric("store_faults"), 0.0);
}

/// It once stopped a refill, and so kept the ledger down.
#[tokio::test(start_paused = true)]
async fn a_refill_mends_a_batch_from_its_block() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(70)).await;
    let store = tended.kept().await.store;
    let all = 0..store.slicing().count();
    for (batch, is_packed) in [(BatchNumber(2), true), (BatchNumber(70), false)] {
        let sound = store.claimed_batch(batch, all.clone()).await.unwrap().1;
        memory.overwrite(&Name::Batch(batch).to_string(), "rubbish".into());
        let read = store.claimed_or_mended(batch, all.clone()).await;
        assert_eq!(read.ok().map(|it| it.1), is_packed.then_some(sound));
    }
}
