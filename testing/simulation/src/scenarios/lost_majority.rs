//! Most ledger nodes are lost, as a rule three of five, and `restore` goes on with those that still run.

use anyhow::{Result, ensure};
use rootbook_recovery::RestoredAs::{NewLog, SameLog};
use rootbook_rpc::State::Halted;

use crate::script::Told::{Rejected, Saved};
use crate::script::{Scenario, Script};
use crate::shape::Shape;
use crate::store::StoreKind::Bucket;

const SURVIVORS: &str = "ledger-1 ledger-2";
const LOST: &str = "ledger-3 ledger-4 ledger-5";

pub const ALL: &[Scenario] = &[
    scenario!(survivors_keep_every_result_and_decide_those_in_flight, five),
    scenario!(a_majority_in_a_lull_is_not_given_up, five),
    scenario!(a_majority_that_was_only_cut_off_halts_at_the_marker, five),
    scenario!(nodes_that_the_heir_never_heard_of_halt_at_the_marker, three),
    scenario!(a_refused_connection_is_silence, five),
    scenario!(survivors_that_were_behind_go_on_from_the_store, five),
    scenario!(the_survivor_with_the_newest_log_inherits_across_power_cuts, five),
];

fn five(shape: &mut Shape) {
    shape.ledgers = 5;
    shape.store = Bucket;
}

fn three(shape: &mut Shape) {
    shape.ledgers = 3;
    shape.store = Bucket;
}

fn survivors_keep_every_result_and_decide_those_in_flight(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.overdraw(2, Rejected("overdraft"))?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.cut_store("ledgers")?;
    let mut in_flight = s.send(3)?;
    s.unanswered_for(1, &mut in_flight)?;
    s.kill(LOST)?;
    s.mend_store("ledgers")?;
    s.restore_on_survivors(SameLog)?;
    s.answer(in_flight, Saved)?;
    s.outcome(2, Rejected("id_too_low"))?;
    s.start(LOST)?;
    s.wait(10)?;
    s.submit(4, Saved)?;
    s.scrap(LOST)
}

fn a_majority_in_a_lull_is_not_given_up(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.cut(LOST, "all operator -ledger-3 -ledger-4 -ledger-5")?;
    s.refused("still saving batches", |s| s.restore_on_survivors(SameLog))?;
    s.heal()?;
    s.saved_within(15, 2)
}

/// They still have a leader, so they are given up only while they cannot reach the anchor.
fn a_majority_that_was_only_cut_off_halts_at_the_marker(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.cut(LOST, "all operator -ledger-3 -ledger-4 -ledger-5")?;
    s.cut_store(LOST)?;
    s.restore_on_survivors(SameLog)?;
    s.mend_store(LOST)?;
    s.wait(5)?;
    let halts = s.times_passed("anchor: a restore has given this node up");
    ensure!(halts == 3, "{halts} of them have halted");
    s.heal()?;
    s.submit(2, Saved)?;
    s.status(SURVIVORS, |it| it.state != Halted)?;
    s.scrap(LOST)
}

/// The marker once listed only the members in the heir's log, so these two went on saving batches.
fn nodes_that_the_heir_never_heard_of_halt_at_the_marker(s: &mut Script) -> Result<()> {
    const NEWCOMERS: &str = "ledger-4 ledger-5";
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.stop("ledger-3")?;
    for replaced in ["ledger-1", "ledger-2"] {
        let newcomer = s.add("ledger")?;
        s.within(20, |s| s.ready_at(&newcomer, 1))?;
        s.within(120, |s| s.remove(replaced))?;
    }
    s.saved_within(15, 2)?;
    s.wait(3)?;
    s.kill(NEWCOMERS)?;
    s.start("ledger-3")?;
    s.wait(5)?;
    s.restore_on_survivors(NewLog)?;
    s.start(NEWCOMERS)?;
    s.wait(20)?;
    let halts = s.times_passed("anchor: a restore has given this node up");
    ensure!(halts == 2, "{halts} of them have halted");
    s.saved_within(15, 3)?;
    s.scrap(NEWCOMERS)
}

/// A firewall refuses too, and behind it a proof server would hear a majority.
fn a_refused_connection_is_silence(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.stop(LOST)?;
    s.stop("prover-1")?;
    s.refused("calling old proofs fresh", |s| {
        s.refusing(LOST, |s| s.restore_on_survivors(SameLog))
    })?;
    s.start(LOST)?;
    s.start("prover-1")?;
    s.saved_within(15, 2)
}

fn survivors_that_were_behind_go_on_from_the_store(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.cut(SURVIVORS, LOST)?;
    s.saved_within(15, 2)?;
    s.overdraw(3, Rejected("overdraft"))?;
    s.wait(3)?;
    s.kill(LOST)?;
    s.restore_on_survivors(NewLog)?;
    s.outcome(2, Saved)?;
    s.heal()?;
    s.start(LOST)?;
    s.wait(10)?;
    s.saved_within(15, 4)?;
    s.scrap(LOST)
}

fn the_survivor_with_the_newest_log_inherits_across_power_cuts(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.cut_power("ledger-2")?;
    s.saved_within(15, 2)?;
    s.within(10, |s| s.ready_at("ledger-1", 2))?;
    s.cut_power("ledgers")?;
    s.start(SURVIVORS)?;
    s.wait(5)?;
    s.restore_on_survivors(SameLog)?;
    s.cut_power(SURVIVORS)?;
    s.start(SURVIVORS)?;
    s.saved_within(15, 3)?;
    s.scrap(LOST)?;
    s.add("ledger")?;
    s.within(20, |s| s.ready_at("ledgers", 3))
}
