//! History goes when its time is up, and no sooner.

use std::time::Duration;

use anyhow::Result;
use rootbook_objects::{Faults, StoreErrorKind};

use super::storing::small_caches;
use crate::notebook::Remedies;
use crate::object_names::{BATCHES, BLOCKS, FRONTS, LOOSE_HEADERS, SNAPSHOTS, name_in};
use crate::script::Proof::{Fresh, TooOld};
use crate::script::Told::Saved;
use crate::script::{Scenario, Script};
use crate::wounds::Wound::Lost;

pub const ALL: &[Scenario] = &[
    scenario!(a_pin_outlasts_the_retention),
    scenario!(a_batch_that_a_restore_took_back_can_be_pinned),
    scenario!(a_pin_races_the_floor),
    scenario!(the_floor_waits_for_lost_headers),
    scenario!(no_clock_or_pause_shortens_the_retention),
    scenario!(a_late_write_undoes_no_later_pin),
    scenario!(a_late_write_undoes_no_later_retention),
    scenario!(an_auditor_that_the_floor_has_passed_starts_afresh, small_caches),
];

fn a_pin_outlasts_the_retention(s: &mut Script) -> Result<()> {
    s.within(10, |s| s.ready_at("nodes", 0))?;
    s.submit_all(1..=170)?;
    s.pin(5, None)?;
    s.pin(9, None)?;
    let locked = Faults { refuses_removes: Some(StoreErrorKind::Denied), ..Faults::default() };
    s.trouble_history("all", locked)?;
    s.keep_for(1)?;
    s.within(40, |s| s.floor_is(70))?;
    s.within(3, |s| s.prove("provers", Some(6), TooOld))?;
    s.wait(5)?;
    s.trouble_history("all", Faults { lands_late: 0.02, ..Faults::default() })?;
    s.within(20, |s| s.unpin(9))?;
    // The small span that the floor cuts keeps its batches, which its block is mended from.
    s.within(50, |s| s.store_lacks(&name_in(BATCHES, 64)))?;
    s.within(50, |s| s.store_lacks(&name_in(SNAPSHOTS, 9)))?;
    s.prove("provers", Some(9), TooOld)?;
    s.kill("provers")?;
    s.start("provers")?;
    s.within(20, |s| s.prove("provers", Some(5), Fresh))
}

fn a_batch_that_a_restore_took_back_can_be_pinned(s: &mut Script) -> Result<()> {
    s.within(10, |s| s.ready_at("nodes", 0))?;
    s.submit_all(1..=170)?;
    s.within(30, |s| s.history_is_whole())?;
    s.back_up()?;
    s.keep_for(1)?;
    s.within(50, |s| s.store_lacks(&name_in(SNAPSHOTS, 0)))?;
    s.within(50, |s| s.store_lacks(&name_in(BATCHES, 8)))?;
    s.refused("no longer kept", |s| s.pin(8, None))?;
    s.wipe("ledgers")?;
    s.within(50, |s| s.restore(Remedies { gives_backup: true, ..Remedies::default() }, 170))?;
    s.start("ledgers")?;
    s.saved_within(20, 171)?;
    s.pin(8, None)?;
    s.within(20, |s| s.prove("provers", Some(8), Fresh))?;
    s.keep_for(1)?;
    s.within(50, |s| s.store_lacks(&name_in(SNAPSHOTS, 0)))?;
    s.within(20, |s| s.prove("provers", Some(8), Fresh))
}

/// The keeper is held up once it has made a snapshot for each hold that it knows of.
fn a_pin_races_the_floor(s: &mut Script) -> Result<()> {
    s.submit_all(1..=130)?;
    s.within(10, |s| s.stored_at("ledgers", 130))?;
    s.cut_folder("ledgers", LOOSE_HEADERS)?;
    s.keep_for(1)?;
    s.within(30, |s| s.store_has(&name_in(SNAPSHOTS, 30)))?;
    s.pin(5, None)?;
    s.mend_store("ledgers")?;
    s.within(50, |s| s.store_lacks(&name_in(SNAPSHOTS, 0)))
}

fn the_floor_waits_for_lost_headers(s: &mut Script) -> Result<()> {
    s.submit_all(1..=170)?;
    s.within(15, |s| s.store_has(&format!("{}/manifest", name_in(BLOCKS, 65))))?;
    s.within(10, |s| s.stored_at("ledgers", 170))?;
    let names = [name_in(FRONTS, 1), name_in(BATCHES, 9)];
    names.iter().try_for_each(|name| s.wound(name, Lost))?;
    s.keep_for(1)?;
    s.throughout(15, |s| s.floor_is(0))?;
    names.iter().for_each(|name| s.put_back(name));
    s.within(40, |s| s.floor_is(70))
}

fn no_clock_or_pause_shortens_the_retention(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.keep_for(50)?;
    s.submit_all(2..=130)?;
    s.pin(5, Some(70))?;
    for hours in [9, -9, 900] {
        s.set_clocks("ledgers", hours)?;
        s.wait(3)?;
        s.pause("ledgers")?;
        s.wait(3)?;
        s.resume("ledgers")?;
    }
    s.set_clocks("ledgers", 0)?;
    s.within(90, |s| s.floor_is(30))?;
    s.within(90, |s| s.prove("provers", Some(5), TooOld))
}

/// The second command finds nothing to change.
fn a_late_write_undoes_no_later_pin(s: &mut Script) -> Result<()> {
    s.submit_all(1..=130)?;
    s.pin(5, None)?;
    fail_and_land_late(s, |s| s.unpin(5))?;
    s.pin(5, None)?;
    s.wait(LATE.as_secs())?;
    s.keep_for(1)?;
    s.within(40, |s| s.floor_is(30))
}

fn a_late_write_undoes_no_later_retention(s: &mut Script) -> Result<()> {
    s.submit_all(1..=130)?;
    s.keep_for(86_400)?;
    fail_and_land_late(s, |s| s.keep_for(1))?;
    s.keep_for(86_400)?;
    s.throughout(2 * LATE.as_secs(), |s| s.floor_is(0))
}

const LATE: Duration = Duration::from_secs(20);

fn fail_and_land_late(s: &mut Script, command: fn(&mut Script) -> Result<()>) -> Result<()> {
    let late = Faults { lands_late: 1.0, lateness: Some(LATE..=LATE), ..Faults::default() };
    s.trouble_history("ledgers", late)?;
    s.refused("no ledger node has confirmed", command)?;
    s.mend_store("ledgers")
}

fn an_auditor_that_the_floor_has_passed_starts_afresh(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.stop("auditors")?;
    s.submit_all(2..=170)?;
    s.keep_for(1)?;
    s.within(40, |s| s.store_lacks(&name_in(BATCHES, 64)))?;
    s.start("auditors")?;
    s.within(50, |s| s.history_is_whole())
}
