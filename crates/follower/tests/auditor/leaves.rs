//! Auditors that hold leaves: the other tests again with keys that often collide, and then their own.
#![allow(clippy::duplicate_mod, reason = "each is compiled once for each engine")]

#[path = "crashes.rs"]
mod crashes;
#[path = "damage.rs"]
mod damage;
#[path = "forgeries.rs"]
mod forgeries;
#[path = "going_back.rs"]
mod going_back;
#[path = "skipping.rs"]
mod skipping;
#[path = "totals.rs"]
mod totals;

use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_protocol::{BatchNumber, Fault, Form};

use crate::FORMS;
use crate::support::{Chain, DraftChanges, World, settle};

type Rig = crate::RigWith<true>;

fn has_logs(rig: &Rig) -> bool {
    rig.disk.files().iter().any(|(name, _)| name.ends_with(".log"))
}

fn assert_unbroken(rig: &Rig, head: BatchNumber) {
    let feed_server = rig.world.feed_server();
    assert!(feed_server.cosignatures.keys().copied().eq(0..=head.0));
    assert!(feed_server.cosignatures.values().all(|cosignature| cosignature.since == 0));
    assert_eq!(feed_server.pieces_served.len(), 4, "it needed no piece after it joined");
}

fn has_repaired(rig: &Rig) -> bool {
    let feed_server = rig.world.feed_server();
    feed_server.reports.iter().flat_map(|it| &it.detail).any(|it| it.contains("own damage"))
}

/// The names of the slices that are sent from now on.
fn watch_slices(rig: &Rig) -> Arc<Mutex<Vec<String>>> {
    let sent = Arc::new(Mutex::new(Vec::new()));
    let seen = sent.clone();
    rig.world.feed_server().shortens = true;
    rig.world.feed_server().tamper = Some(Box::new(move |name, _| {
        seen.lock().extend(name.starts_with('s').then(|| name.to_owned()));
    }));
    sent
}

#[tokio::test(start_paused = true)]
async fn fingerprints_of_one_bit_cost_an_honest_ledger_no_cosignature_and_hide_no_bad_root() {
    for form in FORMS {
        let mut rig = Rig::new(form, 1).await;
        rig.settings.leaf_bits = [2, 1];
        rig.start();
        for _ in 0..40 {
            rig.cosigns(rig.world.grow(2)).await;
        }
        assert_unbroken(&rig, BatchNumber(80));
        assert_eq!(has_repaired(&rig), form == Form::Blind);

        let mut chain = rig.world.chain();
        let draft = chain.draft(40);
        let mut unsigned = chain.compute(draft);
        unsigned.table[1].subtree.hash.0[0] ^= 1;
        chain.sign(unsigned, |_| {});
        rig.world.serve(&chain);
        assert!(matches!(rig.halts().await.fault, Fault::BadSlice { slice: 1, .. }));
    }
}

#[tokio::test(start_paused = true)]
async fn it_opens_the_other_engines_files_and_that_one_opens_its_own() {
    for form in FORMS {
        let mut rig = Rig::new(form, 1).await;
        for round in 0..6 {
            rig.settings.leaves = round % 2 == 1;
            rig.settings.replica.store.cache_from_records = 0;
            rig.start();
            for _ in 0..4 {
                rig.cosigns(rig.world.grow(1)).await;
            }
            settle().await;
            assert_eq!(has_logs(&rig), rig.settings.leaves);
            rig.cut_power(round).await;
        }
        assert_unbroken(&rig, BatchNumber(24));
        assert!(rootbook_replica::check(&rig.disk).unwrap().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_needs_no_delta_that_its_log_has() {
    for form in FORMS {
        let mut rig = Rig::new(form, 1).await;
        rig.settings.replica.store.fold_cycle_batches = 1000;
        rig.start();
        rig.cosigns(rig.world.grow(30)).await;
        settle().await;
        rig.cut_power(1).await;
        rig.world.feed_server().kept_from = BatchNumber(29);
        rig.start();
        rig.cosigns(rig.world.grow(1)).await;
        assert_unbroken(&rig, BatchNumber(31));
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_grows_and_shrinks_changes_engines_under_way() {
    for form in FORMS {
        let mut rig = Rig::new(form, 1).await;
        rig.world = World::new(Chain::new(2, 40), 1).await;
        rig.settings.leaves_from_entries = 40;
        rig.settings.replica.store.fold_cycle_changes = 1000;
        let sent = watch_slices(&rig);
        let is_sent_short = async |rig: &Rig| {
            for _ in 0..3 {
                settle().await;
                sent.lock().clear();
                rig.cosigns(rig.world.grow(1)).await;
            }
            sent.lock().iter().all(|name| name.starts_with("short"))
        };
        rig.start();
        assert!(is_sent_short(&rig).await && !has_logs(&rig));
        // It needs nothing of the past for that.
        let status = rootbook_rpc::StatusCode::SERVICE_UNAVAILABLE;
        rig.world.feed_server().refusal = Some(("/v1/batches", status));

        let mut chain = rig.world.chain();
        while chain.at(chain.head()).entries.len() < 1000 {
            let draft = chain.draft(200);
            chain.sign(chain.compute(draft), |_| {});
            rig.world.serve(&chain);
            rig.cosigns(chain.head()).await;
            settle().await;
        }
        assert!(!is_sent_short(&rig).await, "{:?}", sent.lock());
        assert!(has_logs(&rig));

        let mut chain = rig.world.chain();
        let deletes = |slice| {
            let entries = chain.entries(chain.head(), slice).into_iter().skip(3);
            entries.map(rootbook_replica::StoredRecord::deleted).collect()
        };
        let assets = chain.at(chain.head()).assets.clone();
        let draft = DraftChanges { assets, slices: (0..4).map(deletes).collect() };
        chain.sign(chain.compute(draft), |_| {});
        rig.world.serve(&chain);
        assert!(is_sent_short(&rig).await);
        assert_unbroken(&rig, rig.world.chain().head());
        assert!(!has_repaired(&rig));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_crowds_the_cells_is_replayed_by_the_records_and_is_no_damage() {
    for form in FORMS {
        let mut rig = Rig::new(form, 1).await;
        rig.world = World::new(Chain::new(2, 8), 1).await;
        rig.settings.leaf_bits = [32; 2];
        rig.start();
        rig.cosigns(rig.world.grow(1)).await;
        let mut chain = rig.world.chain();
        let draft = chain.draft(6000);
        chain.sign(chain.compute(draft), |_| {});
        assert!(chain.at(chain.head()).entries.len() > 16 * 256);
        chain.grow(2);
        rig.world.serve(&chain);
        rig.cosigns(BatchNumber(4)).await;
        assert_unbroken(&rig, BatchNumber(4));
        assert!(!has_repaired(&rig));
    }
}
