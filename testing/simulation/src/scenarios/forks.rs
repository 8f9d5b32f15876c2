//! Nobody but the anchor remembers, and still no second header is signed.

use anyhow::Result;
use rootbook_rpc::State::{Halted, Joining};

use crate::clock::TICK;
use crate::notebook::Remedies;
use crate::script::Proof::{Fresh, Stale};
use crate::script::Told::{Rejected, Saved};
use crate::script::{Scenario, Script};
use crate::store::StoreKind::Bucket;

pub const ALL: &[Scenario] = &[
    scenario!(every_machine_goes_back_past_a_batch, |shape| shape.store = Bucket),
    scenario!(every_machine_goes_back_past_a_rejection),
    scenario!(every_machine_goes_back_with_its_memory),
    scenario!(a_rejected_submit_goes_back_with_its_memory),
    scenario!(an_old_rejection_goes_back_with_its_memory),
    scenario!(an_idle_ledger_goes_back_with_its_memory),
    scenario!(a_new_anchor_releases_nothing_that_the_old_one_refused),
    scenario!(an_old_site_runs_on_after_a_restore, |shape| shape.store = Bucket),
];

fn with_the_rows_of(batch: u64) -> Remedies {
    Remedies { lost: Some(batch..=batch), ..Remedies::default() }
}

fn save_one_and_back_up(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.back_up()
}

fn every_machine_goes_back_past_a_batch(s: &mut Script) -> Result<()> {
    save_one_and_back_up(s)?;
    let old = s.snapshot();
    s.cut_history("ledgers")?;
    s.submit(2, Saved)?;
    s.roll_back("all", old)?;
    s.mend_store("ledgers")?;
    s.start("all")?;
    s.nothing_saved_for(15, 3)?;
    s.says("ledgers", Joining, "up to batch 2 with id 2")?;
    s.stop("ledgers")?;
    s.refused("batch 2", |s| s.restore(Remedies::default(), 2))?;
    s.within(20, |s| s.restore(with_the_rows_of(2), 2))?;
    s.start("ledgers")?;
    s.saved_within(15, 4)?;
    s.outcome(2, Saved)
}

fn every_machine_goes_back_past_a_rejection(s: &mut Script) -> Result<()> {
    save_one_and_back_up(s)?;
    let old = s.snapshot();
    s.overdraw(2, Rejected("overdraft"))?;
    s.roll_back("all", old)?;
    s.start("all")?;
    s.nothing_saved_for(15, 3)?;
    s.stop("ledgers")?;
    s.within(20, |s| s.restore(Remedies::default(), 1))?;
    s.start("ledgers")?;
    s.saved_within(15, 4)
}

/// Nothing starts, so no check at a start can help.
fn every_machine_goes_back_with_its_memory(s: &mut Script) -> Result<()> {
    save_one_and_back_up(s)?;
    let leader = s.leader()?;
    s.undo_with_memory(|s| s.submit(2, Saved))?;
    s.nothing_saved_for(10, 3)?;
    s.says(&leader, Halted, "up to batch 2 with id 2")?;
    s.stop("ledgers")?;
    s.within(20, |s| s.restore(with_the_rows_of(2), 2))?;
    s.start("ledgers")?;
    s.saved_within(15, 4)?;
    s.outcome(2, Saved)
}

/// The batch is open again, on the same connection, and its writer has forgotten the rejection.
fn a_rejected_submit_goes_back_with_its_memory(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    let open = s.open(2)?;
    s.wait(1)?;
    s.undo_with_memory(|s| s.outcome(2, Rejected("fenced")))?;
    let mut call = s.send_close(open);
    s.unanswered_for(15, &mut call)?;
    s.kill("exchange")
}

/// The id was used again and saved, which only the anchor knows.
fn an_old_rejection_goes_back_with_its_memory(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.overdraw(2, Rejected("overdraft"))?;
    s.outcome(2, Rejected("overdraft"))?;
    s.undo_with_memory(|s| s.submit(2, Saved))?;
    s.wait_for(TICK)?;
    let mut call = s.ask(2)?;
    s.unanswered_for(15, &mut call)?;
    s.kill("exchange")
}

/// Nobody sends it a batch, so it has to look for itself.
fn an_idle_ledger_goes_back_with_its_memory(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.prove("provers", Some(1), Fresh))?;
    s.undo_with_memory(|s| s.submit(2, Saved))?;
    s.within(10, |s| s.prove("provers", None, Stale))
}

fn a_new_anchor_releases_nothing_that_the_old_one_refused(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.undo_with_memory(|s| s.submit(2, Saved))?;
    s.nothing_saved_for(5, 3)?;
    s.stop("ledgers")?;
    s.found_anchor()?;
    s.start("ledgers")?;
    s.nothing_saved_for(15, 3)
}

fn an_old_site_runs_on_after_a_restore(s: &mut Script) -> Result<()> {
    save_one_and_back_up(s)?;
    s.move_to_old_site()?;
    s.at_old_site(|s| s.submit(2, Saved))?;
    s.wipe("ledgers")?;
    s.start("all -ledgers")?;
    s.within(30, |s| s.restore(with_the_rows_of(2), 2))?;
    s.at_old_site(|s| {
        s.nothing_saved_for(5, 3)?;
        s.says("ledgers", Halted, "a restore has replaced this ledger")
    })?;
    s.start("ledgers")?;
    s.saved_within(15, 4)?;
    s.outcome(2, Saved)
}
