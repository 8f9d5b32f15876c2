//! A batch's slot is written while its seal is on its way, and only the leader's log ever gets that seal.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rootbook_objects::Faults;
use rootbook_objects::StoreErrorKind::Denied;
use rootbook_recovery::RestoredAs::SameLog;

use crate::notebook::Remedies;
use crate::script::Told::{Rejected, Saved};
use crate::script::{Call, Scenario, Script};
use crate::store::Harm;
use crate::store::StoreKind::{Bucket, Folder};

const WRITTEN: &str = "anchor: a slot is written beside its seal";
const WON: &str = "lead: the node has won a term";
const TAKEN: &str = "recovery: an entry is taken from the anchor";
const SEALED_ANEW: &str = "anchor: an early slot's seal waits for a later slot";

pub const ALL: &[Scenario] = &[
    scenario!(an_early_slot_is_sealed_anew_by_the_next_leader),
    scenario!(an_early_slot_is_sealed_anew_after_a_power_cut, |shape| shape.store = Folder),
    scenario!(an_early_slot_is_sealed_anew_under_a_moved_anchor, |shape| shape.store = Folder),
    scenario!(an_early_slot_takes_the_lead_from_a_node_that_cannot_read_it, |shape| shape.store =
        Folder),
    scenario!(an_early_slot_gives_a_start_the_seal_of_a_saved_batch, |shape| shape.store = Bucket),
    scenario!(an_early_slot_completes_a_log_for_one_who_has_the_header, |shape| shape.store =
        Bucket),
    scenario!(an_early_slot_gives_an_heir_the_seal_of_a_saved_batch, |shape| shape.store = Bucket),
    scenario!(an_early_slot_outlasts_a_log_of_a_term_between, |shape| shape.store = Bucket),
    scenario!(an_early_slot_lets_a_restore_use_an_unsealed_close, |shape| shape.store = Bucket),
    scenario!(an_early_slot_that_comes_late_finds_its_place_taken, |shape| shape.store = Folder),
];

struct InFlight {
    leader: String,
    others: String,
    call: Call,
}

/// Ends as the leader begins to write the slot of id 2. Every log has the close, and no other the seal.
fn send_slot_and_seal(
    s: &mut Script,
    before: impl FnOnce(&mut Script) -> Result<()>,
) -> Result<InFlight> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.back_up()?;
    s.set_round_trip("ledgers", "ledgers", 20)?;
    s.wait(5)?;
    before(s)?;
    let (leader, call) = s.run_to(WRITTEN, |s| s.send(2))?;
    Ok(InFlight { others: format!("ledgers -{leader}"), leader, call })
}

/// The followers and the exchange are down, the slot has landed, and the leader's disk is lost.
fn leave_the_seal_in_no_log(s: &mut Script) -> Result<()> {
    let InFlight { leader, others, .. } = send_slot_and_seal(s, |_| Ok(()))?;
    s.kill(&others)?;
    s.kill("exchange")?;
    s.wait(1)?;
    s.wipe(&leader)
}

fn require_passed(s: &Script, point: &str) -> Result<()> {
    ensure!(s.times_passed(point) > 0, "nobody has passed `{point}`");
    Ok(())
}

fn an_early_slot_is_sealed_anew_by_the_next_leader(s: &mut Script) -> Result<()> {
    // So that the slot is there before the next leader can write its own.
    let InFlight { leader, others, call } = send_slot_and_seal(s, |s| {
        let leader = s.leader()?;
        s.cut_store(&format!("ledgers -{leader}"))
    })?;
    s.isolate(&leader)?;
    s.wait(1)?;
    s.kill(&leader)?;
    s.mend_store(&others)?;
    s.answer(call, Saved)?;
    require_passed(s, SEALED_ANEW)?;
    s.submit(3, Saved)
}

/// A start cancels every other unsealed close.
fn an_early_slot_is_sealed_anew_after_a_power_cut(s: &mut Script) -> Result<()> {
    leave_the_seal_in_no_log(s)?;
    s.start("all")?;
    s.within(20, |s| s.ready_at("ledgers", 2))?;
    require_passed(s, SEALED_ANEW)?;
    s.outcome(2, Saved)
}

fn an_early_slot_is_sealed_anew_under_a_moved_anchor(s: &mut Script) -> Result<()> {
    leave_the_seal_in_no_log(s)?;
    s.found_anchor()?;
    s.start("all")?;
    s.within(30, |s| s.ready_at("ledgers", 2))?;
    require_passed(s, SEALED_ANEW)?;
    s.outcome(2, Saved)
}

/// The others see the slot, and cannot tell the leader until it has sealed that batch.
fn an_early_slot_takes_the_lead_from_a_node_that_cannot_read_it(s: &mut Script) -> Result<()> {
    let InFlight { leader, others, .. } = send_slot_and_seal(s, |s| s.delay_writes("ledgers", 12))?;
    s.kill(&others)?;
    s.kill("exchange")?;
    s.cut_store("all")?;
    s.wait_for(Duration::from_millis(500))?;
    s.wipe(&leader)?;
    s.trouble_store("all", Faults { refuses_creates: Some(Denied), ..Faults::default() })?;
    let (blind, ()) = s.run_to("anchor: about to write", |s| s.start("all"))?;
    s.cut_store("all")?;
    s.wait(12)?;
    let sighted = format!("ledgers -{blind}");
    s.mend_store(&sighted)?;
    s.within(20, |s| s.ready_at(&sighted, 2))?;
    s.outcome(2, Saved)
}

/// Id 2 is saved through one follower, whose disk then goes back to just before the seal, and the
/// leader is lost. Followers hold its header. Gives the two that are left, which are down.
fn lose_the_seal_of_a_saved_batch(s: &mut Script) -> Result<(String, Vec<String>)> {
    let InFlight { leader, others, call } = send_slot_and_seal(s, |_| Ok(()))?;
    let others = s.hosts(&others)?;
    let old = s.snapshot();
    s.kill(&others[0])?;
    s.answer(call, Saved)?;
    s.within(10, |s| s.ready_at("relays", 2))?;
    s.kill(&leader)?;
    s.roll_back_data(&others[1], old)?;
    Ok((leader, others))
}

fn an_early_slot_gives_a_start_the_seal_of_a_saved_batch(s: &mut Script) -> Result<()> {
    let (_, others) = lose_the_seal_of_a_saved_batch(s)?;
    s.start(&others.join(" "))?;
    s.saved_within(15, 3)?;
    require_passed(s, TAKEN)?;
    s.outcome(2, Saved)
}

/// A node shows its newest header to the one whose log it copies, which as a rule must have sealed that.
fn an_early_slot_completes_a_log_for_one_who_has_the_header(s: &mut Script) -> Result<()> {
    let mut old = None;
    let InFlight { leader, others, call } = send_slot_and_seal(s, |s| {
        old = Some(s.snapshot());
        Ok(())
    })?;
    let others = s.hosts(&others)?;
    s.kill(&others[0])?;
    s.answer(call, Saved)?;
    s.wait(2)?;
    s.kill(&leader)?;
    s.roll_back_log(&others[1], old.context("there is no snapshot")?)?;
    s.start(&others.join(" "))?;
    s.saved_within(15, 3)?;
    s.outcome(2, Saved)
}

fn an_early_slot_gives_an_heir_the_seal_of_a_saved_batch(s: &mut Script) -> Result<()> {
    let (leader, others) = lose_the_seal_of_a_saved_batch(s)?;
    s.start(&others[0])?;
    s.wait(5)?;
    s.restore_on_survivors(SameLog)?;
    s.saved_within(15, 3)?;
    require_passed(s, TAKEN)?;
    s.outcome(2, Saved)?;
    s.scrap(&format!("{leader} {}", others[1]))
}

/// The leader logs the seal alone, a rival logs one entry alone, and the leader wins again. The rival's log
/// then reaches the early slot's commit, and has no place for the seal. Were it to start and overwrite the
/// leader's, only the anchor would know that the batch is saved, and a new anchor would let it be cancelled.
fn an_early_slot_outlasts_a_log_of_a_term_between(s: &mut Script) -> Result<()> {
    let InFlight { leader, others, call } = send_slot_and_seal(s, |_| Ok(()))?;
    let (rival, ()) = s.run_to(WON, |s| s.isolate(&leader))?;
    s.isolate(&rival)?;
    s.wait(1)?;
    s.kill(&rival)?;
    let old = s.snapshot();
    s.heal()?;
    s.answer(call, Saved)?;
    s.within(10, |s| s.ready_at("relays", 2))?;
    s.kill(&leader)?;
    s.roll_back_data(&format!("{others} -{rival}"), old)?;
    let terms_won = s.times_passed(WON);
    s.start(&others)?;
    s.wait(8)?;
    ensure!(s.times_passed(WON) == terms_won, "a log leads without the seal of a saved batch");
    s.stop(&others)?;
    s.harm_store(Harm::Shortened { by: 2 });
    s.found_anchor()?;
    s.start("ledgers")?;
    s.saved_within(30, 3)?;
    s.outcome(2, Saved)
}

fn an_early_slot_lets_a_restore_use_an_unsealed_close(s: &mut Script) -> Result<()> {
    leave_the_seal_in_no_log(s)?;
    s.within(20, |s| s.restore(Remedies::default(), 2))?;
    s.start("all")?;
    s.saved_within(15, 3)?;
    s.outcome(2, Saved)
}

fn an_early_slot_that_comes_late_finds_its_place_taken(s: &mut Script) -> Result<()> {
    let InFlight { leader, others, .. } = send_slot_and_seal(s, |s| s.delay_writes("ledgers", 6))?;
    s.kill(&others)?;
    s.kill("exchange")?;
    // A write that a kill cuts short would land on time.
    s.cut_store("all")?;
    s.wait_for(Duration::from_millis(500))?;
    s.wipe(&leader)?;
    s.mend_store("all")?;
    s.start("all")?;
    s.wait(10)?;
    s.saved_within(10, 3)?;
    s.outcome(2, Rejected("id_too_low"))
}
