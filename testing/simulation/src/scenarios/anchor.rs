//! The anchor is away, harmed or replaced. That costs time, or takes an operator, and nothing else.

use std::time::Duration;

use anyhow::Result;
use rootbook_objects::Faults;
use rootbook_rpc::State::Stale;

use crate::notebook::Remedies;
use crate::script::Told::{Rejected, Saved};
use crate::script::{Proof, Scenario, Script};
use crate::store::Harm;
use crate::store::StoreKind::{Bucket, Folder};

pub const ALL: &[Scenario] = &[
    scenario!(roots_wait_for_the_anchor_and_proofs_go_on, |shape| {
        shape.backlog_rows = 0;
        shape.store = Folder;
    }),
    scenario!(roots_wait_for_a_bucket_and_proofs_say_stale, |shape| {
        shape.backlog_rows = 0;
        shape.store = Bucket;
    }),
    scenario!(no_rejection_is_told_before_it_is_anchored),
    scenario!(anchor_writes_that_fail_and_land_cost_only_time),
    scenario!(an_emptied_anchor_takes_an_operator),
    scenario!(a_shortened_anchor_takes_an_operator),
    scenario!(a_busy_ledger_saves_nothing_in_an_emptied_anchor),
    scenario!(a_damaged_anchor_takes_an_operator),
    scenario!(a_copied_anchor_takes_an_operator, |shape| shape.store = Bucket),
    scenario!(a_new_anchor_takes_what_waited_for_the_old_one),
    scenario!(a_ledger_that_outlives_its_anchor_saves_nothing, |shape| shape.store = Bucket),
    scenario!(a_restore_follows_a_move_of_the_anchor),
    scenario!(a_restore_follows_the_loss_of_the_anchors_end, |shape| shape.store = Bucket),
];

fn roots_wait_for_the_anchor_and_proofs_go_on(s: &mut Script) -> Result<()> {
    roots_wait(s, Proof::Fresh)
}

/// Nobody can tell that a restore has not replaced this ledger.
fn roots_wait_for_a_bucket_and_proofs_say_stale(s: &mut Script) -> Result<()> {
    roots_wait(s, Proof::Stale)
}

fn roots_wait(s: &mut Script, meanwhile: Proof) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.cut_store("all")?;
    let calls = s.pipeline(2..=6)?;
    if meanwhile == Proof::Stale {
        s.within(2, |s| s.prove("provers", None, Proof::Stale))?;
    }
    s.throughout(8, |s| s.prove("provers", None, meanwhile))?;
    s.says("ledgers", Stale, "the anchor cannot be used")?;
    s.status("nodes", |node| node.batch.is_some_and(|batch| batch == 1))?;
    s.mend_store("all")?;
    s.within(10, |s| s.ready_at("nodes", 6))?;
    s.answer(calls, Saved)
}

fn no_rejection_is_told_before_it_is_anchored(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.cut_store("all")?;
    let mut call = s.send_overdraft(2)?;
    s.unanswered_for(8, &mut call)?;
    s.mend_store("all")?;
    s.answer(call, Rejected("overdraft"))
}

fn anchor_writes_that_fail_and_land_cost_only_time(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.trouble_store("all", Faults { fails_but_lands: 1.0, ..Faults::default() })?;
    s.saved_within(5, 2)?;
    s.delay_writes("all", 2)?;
    let call = s.send(3)?;
    s.wait_for(Duration::from_millis(700))?;
    s.cut_power("ledgers")?;
    s.mend_store("all")?;
    s.start("ledgers")?;
    s.answer(call, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 3))
}

fn an_emptied_anchor_takes_an_operator(s: &mut Script) -> Result<()> {
    takes_an_operator(s, Harm::Emptied, "the anchor lacks")
}

fn a_shortened_anchor_takes_an_operator(s: &mut Script) -> Result<()> {
    takes_an_operator(s, Harm::Shortened { by: 2 }, "the anchor lacks")
}

/// It has just written a slot, so it reads none before the next. Only the write can tell it.
fn a_busy_ledger_saves_nothing_in_an_emptied_anchor(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.submit(2, Saved)?;
    s.harm_store(Harm::Emptied);
    s.nothing_saved_for(3, 3)?;
    s.stop("ledgers")?;
    starts_only_on_a_new_anchor(s)
}

fn a_damaged_anchor_takes_an_operator(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    // A running ledger knows what the slot held, and goes on.
    s.stop("ledgers")?;
    s.harm_store(Harm::Damaged { back: 0 });
    starts_only_on_a_new_anchor(s)
}

fn a_copied_anchor_takes_an_operator(s: &mut Script) -> Result<()> {
    takes_an_operator(s, Harm::Copied, "a copy of the anchor")
}

/// Neither a running ledger nor one that starts takes it for the real one.
fn takes_an_operator(s: &mut Script, harm: Harm, cause: &str) -> Result<()> {
    s.submit(1, Saved)?;
    s.submit(2, Saved)?;
    s.wait(3)?;
    s.harm_store(harm);
    s.wait(4)?;
    let said = s.says("ledgers", Stale, cause);
    s.nothing_saved_for(3, 3).and(said)?;
    s.stop("ledgers")?;
    starts_only_on_a_new_anchor(s)
}

fn starts_only_on_a_new_anchor(s: &mut Script) -> Result<()> {
    s.start("ledgers")?;
    s.nothing_saved_for(8, 3)?;
    s.status("ledgers", |node| node.detail.as_ref().is_some_and(|it| it.contains("anchor")))?;
    s.stop("ledgers")?;
    s.found_anchor()?;
    s.start("ledgers")?;
    s.saved_within(15, 3)
}

fn a_new_anchor_takes_what_waited_for_the_old_one(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.kill("ledger-3")?;
    (2..=6).try_for_each(|id| s.submit(id, Saved))?;
    s.cut_store("ledgers")?;
    let calls = s.pipeline(7..=9)?;
    s.wait(1)?;
    s.stop("ledgers")?;
    s.found_anchor()?;
    s.found_anchor()?;
    s.mend_store("ledgers")?;
    s.start("ledgers")?;
    s.answer(calls, Saved)
}

/// `anchor found` cannot tell a ledger that is stopped from one that is out of reach.
fn a_ledger_that_outlives_its_anchor_saves_nothing(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.move_to_old_site()?;
    s.at_old_site(|s| s.within(15, |s| s.ready_at("ledgers", 1)))?;
    s.found_anchor()?;
    s.at_old_site(|s| s.nothing_saved_for(5, 2))?;
    s.start("all")?;
    s.saved_within(15, 3)
}

fn a_restore_follows_a_move_of_the_anchor(s: &mut Script) -> Result<()> {
    lose_the_ledger_at_batch_2(s)?;
    restore_on_a_new_anchor(s)
}

/// No checkpoint is left to show that it is short.
fn a_restore_follows_the_loss_of_the_anchors_end(s: &mut Script) -> Result<()> {
    lose_the_ledger_at_batch_2(s)?;
    s.harm_store(Harm::Shortened { by: 1 });
    s.refused("anchor found --lost", |s| s.restore(Remedies::default(), 2))?;
    restore_on_a_new_anchor(s)
}

fn lose_the_ledger_at_batch_2(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.back_up()?;
    s.submit(2, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 2))?;
    s.wipe("ledgers")
}

fn restore_on_a_new_anchor(s: &mut Script) -> Result<()> {
    s.found_anchor()?;
    s.within(20, |s| s.restore(Remedies::default(), 2))?;
    s.start("ledgers")?;
    s.saved_within(15, 3)
}
