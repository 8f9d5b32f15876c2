//! Kills, pauses and cuts cost time, and never a right answer.

use anyhow::Result;
use rootbook_rpc::State::Down;

use crate::script::Proof::{Fresh, Stale, Unavailable};
use crate::script::Told::Saved;
use crate::script::{Scenario, Script};

pub const ALL: &[Scenario] = &[
    scenario!(two_leaders_fail_in_turn, |shape| shape.ledgers = 5),
    scenario!(a_proof_server_that_is_cut_off_says_stale, |shape| {
        shape.provers = 2;
        shape.window = 10;
    }),
    scenario!(an_empty_disk_makes_no_majority),
    scenario!(a_request_that_stops_in_mid_body_is_sent_again),
];

fn two_leaders_fail_in_turn(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    let (first, call) = s.kill_at("batch: its close is in the log", |s| s.send(2))?;
    s.cut_power(&first)?;
    s.answer(call, Saved)?;
    let second = s.leader()?;
    s.pause(&second)?;
    s.saved_within(10, 3)?;
    s.state(&second, Down)?;
    s.resume(&second)?;
    s.start(&first)?;
    s.within(10, |s| s.ready_at("ledgers", 3))
}

fn a_proof_server_that_is_cut_off_says_stale(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.prove("provers", Some(1), Fresh))?;
    s.cut_one_way("ledgers relays", "prover-1")?;
    for id in 2..=5 {
        s.submit(id, Saved)?;
    }
    s.throughout(3, |s| s.prove("prover-1", None, Stale))?;
    s.prove("prover-1", Some(5), Unavailable)?;
    s.prove("prover-2", Some(5), Fresh)?;
    s.heal()?;
    s.within(10, |s| s.prove("prover-1", Some(5), Fresh))
}

/// Batch 2 is on two disks. One is emptied, and must not outvote the other with the node that lacks it.
fn an_empty_disk_makes_no_majority(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.isolate("ledger-3")?;
    s.submit(2, Saved)?;
    s.wipe("ledger-2")?;
    s.heal()?;
    s.cut("ledger-1", "ledgers")?;
    s.start("ledger-2")?;
    s.nothing_saved_for(8, 3)?;
    s.heal()?;
    s.saved_within(15, 3)?;
    s.outcome(2, Saved)
}

/// The cut takes a keep-alive, so nothing more of that connection arrives, and neither end is told.
fn a_request_that_stops_in_mid_body_is_sent_again(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    let open = s.open(2)?;
    s.wait(1)?;
    s.cut_one_way("exchange", "ledgers")?;
    s.wait(2)?;
    s.heal()?;
    s.close_within(5, open)
}
