//! History reaches the store whatever befalls either, and no root waits for that.

use std::time::Duration;

use anyhow::Result;
use rootbook_objects::{Faults, StoreErrorKind};

use crate::notebook::Remedies;
use crate::object_names::{BATCHES, BLOCKS, FRONTS, POLICY, SNAPSHOTS, name_in};
use crate::script::Proof::{Fresh, Unavailable};
use crate::script::Told::Saved;
use crate::script::{Scenario, Script};
use crate::shape::Shape;
use crate::store::StoreKind::Bucket;
use crate::wounds::Wound::{FlippedBit, Lost};

pub const ALL: &[Scenario] = &[
    scenario!(no_root_waits_for_the_history, small_caches),
    scenario!(a_full_queue_refuses_batches, |shape| shape.max_unstored_bytes = 0),
    scenario!(a_garbled_write_is_not_called_stored),
    scenario!(a_silent_store_calls_nothing_gone),
    scenario!(cosignatures_wait_for_the_store),
    scenario!(an_auditor_catches_up_from_the_store, small_caches),
    scenario!(what_another_object_has_is_mended, |shape| shape.tends_history = true),
    scenario!(a_batch_that_no_block_has_is_mended_from_a_cache),
    scenario!(what_cannot_be_mended_is_unknown),
    scenario!(the_store_alone_restores_the_ledger, |shape| shape.store = Bucket),
    scenario!(a_restore_fills_what_the_store_lacks, |shape| shape.store = Bucket),
];

pub fn small_caches(shape: &mut Shape) {
    shape.archive_bytes = 1000;
    shape.cache_bytes = 0;
    shape.fold_cycle_batches = 2;
}

fn no_root_waits_for_the_history(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.stored_at("ledgers", 1))?;
    s.cut_history("all")?;
    s.saved_within(2, 2)?;
    // Every node has noticed by then.
    s.wait(12)?;
    (3..=30).try_for_each(|id| s.saved_within(2, id))?;
    s.stored_at("ledgers", 1)?;
    s.cut_power("nodes")?;
    s.start("nodes")?;
    s.saved_within(15, 31)?;
    (32..=50).try_for_each(|id| s.saved_within(2, id))?;
    s.within(5, |s| s.prove("provers", Some(50), Fresh))?;
    s.mend_store("all")?;
    s.within(15, |s| s.stored_at("ledgers", 50))
}

fn a_full_queue_refuses_batches(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.stored_at("ledgers", 1))?;
    let full = Faults { refuses_creates: Some(StoreErrorKind::Full), ..Faults::default() };
    s.trouble_history("all", full)?;
    s.submit(2, Saved)?;
    s.wait(1)?;
    s.nothing_saved_for(5, 3)?;
    s.prove("provers", Some(2), Fresh)?;
    s.mend_store("all")?;
    s.saved_within(10, 3)
}

fn a_garbled_write_is_not_called_stored(s: &mut Script) -> Result<()> {
    s.garble_batches("ledgers")?;
    s.submit_all(1..=3)?;
    s.within(15, |s| s.stored_at("ledgers", 3))
}

fn a_silent_store_calls_nothing_gone(s: &mut Script) -> Result<()> {
    s.submit_all(1..=30)?;
    s.within(15, |s| s.prove("provers", Some(2), Fresh))?;
    s.trouble_history("provers", Faults { fails: 1.0, ..Faults::default() })?;
    s.wait(2)?;
    s.prove("provers", Some(3), Unavailable)?;
    s.kill("provers")?;
    s.start("provers")?;
    s.within(10, |s| s.prove("provers", Some(30), Fresh))?;
    s.prove("provers", Some(2), Unavailable)
}

/// The auditors are down from then on, so they cannot sign again what a feed server drops.
/// The first batches are too old for it to have their cosignatures anywhere but in its outbox.
fn cosignatures_wait_for_the_store(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    let full = Faults { refuses_creates: Some(StoreErrorKind::Full), ..Faults::default() };
    s.trouble_history("all", full)?;
    s.submit_all(2..=70)?;
    s.wait(5)?;
    s.submit_all(71..=200)?;
    s.within(20, |s| s.ready_at("nodes", 200))?;
    s.wait(2)?;
    s.kill("auditors")?;
    s.cut_power("ledgers relays provers")?;
    s.start("ledgers relays provers")?;
    s.within(15, |s| s.dismiss("auditors"))?;
    s.wait(20)?;
    let lagging = Faults { listing_lag: Duration::from_secs(3), ..Faults::default() };
    s.trouble_history("all", lagging)?;
    s.within(50, |s| s.history_is_whole())
}

fn an_auditor_catches_up_from_the_store(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.stop("auditors")?;
    s.submit_all(2..=80)?;
    s.within(15, |s| s.store_has(&format!("{}/manifest", name_in(BLOCKS, 1))))?;
    s.trouble_history("all", Faults { fails: 1.0, ..Faults::default() })?;
    s.start("auditors")?;
    s.wait(8)?;
    // Ours would ask the store too, but an auditor of 0.3.0 skips on this word alone.
    s.ask_for_delta("ledgers relays", 2)?;
    s.mend_store("all")?;
    s.within(40, |s| s.history_is_whole())
}

fn what_another_object_has_is_mended(s: &mut Script) -> Result<()> {
    s.submit_all(1..=70)?;
    let manifest = format!("{}/manifest", name_in(BLOCKS, 1));
    s.within(15, |s| s.store_has(&manifest))?;
    let part = format!("{}/part-000000", name_in(BLOCKS, 1));
    for (name, wound) in [
        (name_in(BATCHES, 7), FlippedBit),
        (name_in(BATCHES, 64), Lost),
        (part, FlippedBit),
        (name_in(FRONTS, 1), FlippedBit),
        (name_in(POLICY, 0), Lost),
        (manifest, Lost),
    ] {
        s.wound(&name, wound)?;
        s.within(45, |s| s.is_mended())?;
    }
    Ok(())
}

/// Every ledger node has read it back, and none restarts.
fn a_batch_that_no_block_has_is_mended_from_a_cache(s: &mut Script) -> Result<()> {
    s.submit_all(1..=10)?;
    s.within(10, |s| s.stored_at("ledgers", 10))?;
    s.wound(&name_in(BATCHES, 5), FlippedBit)?;
    s.submit_all(11..=70)?;
    s.within(45, |s| s.is_mended())?;
    s.within(30, |s| s.store_has(&format!("{}/manifest", name_in(BLOCKS, 1))))
}

fn what_cannot_be_mended_is_unknown(s: &mut Script) -> Result<()> {
    let genesis = format!("{}/manifest", name_in(SNAPSHOTS, 0));
    s.submit_all(1..=30)?;
    for wound in [FlippedBit, Lost] {
        s.wound(&genesis, wound)?;
        s.kill("provers")?;
        s.start("provers")?;
        s.within(10, |s| s.prove("provers", Some(30), Fresh))?;
        s.throughout(2, |s| s.prove("provers", Some(3), Unavailable))?;
        s.put_back(&genesis);
        s.within(10, |s| s.prove("provers", Some(3), Fresh))?;
    }
    Ok(())
}

fn the_store_alone_restores_the_ledger(s: &mut Script) -> Result<()> {
    s.within(10, |s| s.ready_at("nodes", 0))?;
    s.submit_all(1..=170)?;
    s.pin(5, None)?;
    s.keep_for(1)?;
    s.within(40, |s| s.store_lacks(&name_in(BATCHES, 64)))?;
    s.within(30, |s| s.history_is_whole())?;
    s.wipe("all")?;
    s.start("all -ledgers")?;
    s.within(50, |s| s.restore(Remedies::default(), 170))?;
    s.start("ledgers")?;
    s.saved_within(20, 171)?;
    s.outcome(170, Saved)?;
    s.within(30, |s| s.prove("provers", Some(5), Fresh))
}

/// Only the relay has those batches, and there are more of them than a restored node's cache gets.
fn a_restore_fills_what_the_store_lacks(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.stored_at("ledgers", 1))?;
    s.cut_history("ledgers")?;
    s.submit_all(2..=120)?;
    s.within(10, |s| s.ready_at("relays", 120))?;
    s.wipe("ledgers")?;
    s.mend_store("all")?;
    s.within(60, |s| s.restore(Remedies::default(), 120))?;
    s.wipe("relays")?;
    s.start("ledgers relays")?;
    s.saved_within(20, 121)?;
    s.within(20, |s| s.stored_at("ledgers", 121))
}
