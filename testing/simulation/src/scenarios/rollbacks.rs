//! Most ledger disks go back with an anchor in a folder, and whoever still holds the later header prevents a second.

use anyhow::Result;
use rootbook_rpc::State::{Halted, Joining};

use crate::notebook::Remedies;
use crate::script::Told::Saved;
use crate::script::{Scenario, Script};
use crate::store::StoreKind::Folder;

pub const ALL: &[Scenario] = &[
    scenario!(old_ledger_disks_halt_until_a_restore, |shape| shape.store = Folder),
    scenario!(only_silent_auditors_remember, |shape| shape.store = Folder),
    scenario!(only_the_exchange_remembers, |shape| shape.store = Folder),
    scenario!(only_a_halted_node_remembers, |shape| shape.store = Folder),
    scenario!(only_a_later_key_signed_what_is_remembered, |shape| shape.store = Folder),
];

fn old_ledger_disks_halt_until_a_restore(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.back_up()?;
    let old = s.snapshot();
    s.submit(2, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 2))?;
    s.stop("ledgers")?;
    s.roll_back("ledgers", old)?;
    s.roll_back_store(old);
    s.start("ledgers")?;
    s.within(10, |s| s.state("ledgers", Halted))?;
    s.nothing_saved_for(3, 3)?;
    s.stop("ledgers")?;
    s.restore(Remedies::default(), 2)?;
    s.start("ledgers")?;
    s.saved_within(15, 3)?;
    s.outcome(2, Saved)
}

fn only_silent_auditors_remember(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    // The ledger's disks must have noted that it has auditors.
    s.wait(3)?;
    let old = s.snapshot();
    s.submit(2, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 2))?;
    s.kill("auditors")?;
    s.roll_back("all -auditors", old)?;
    s.roll_back_store(old);
    s.start("all -auditors")?;
    s.nothing_saved_for(10, 3)?;
    s.state("ledgers", Joining)?;
    s.start("auditors")?;
    s.within(10, |s| s.state("ledgers", Halted))
}

fn only_the_exchange_remembers(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    let old = s.snapshot();
    s.submit(2, Saved)?;
    s.roll_back("nodes", old)?;
    s.roll_back_store(old);
    s.damage_file("exchange", "seen")?;
    s.start("nodes")?;
    s.refused("copy exchange/seen again", |s| s.submit(3, Saved))?;
    s.mend_files("exchange")?;
    s.nothing_saved_for(8, 3)?;
    s.state("ledgers", Halted)
}

/// The exchange shows one node the later header, and then goes back too.
fn only_a_halted_node_remembers(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    let old = s.snapshot();
    s.submit(2, Saved)?;
    s.roll_back("nodes", old)?;
    s.roll_back_store(old);
    s.cut("exchange", "nodes -ledger-1")?;
    s.start("nodes")?;
    s.within(15, |s| s.ready_at("nodes", 1))?;
    s.nothing_saved_for(3, 3)?;
    s.state("ledger-1", Halted)?;
    s.roll_back("exchange", old)?;
    s.heal()?;
    s.start("exchange")?;
    s.nothing_saved_for(10, 4)?;
    s.state("ledgers", Halted)
}

/// The old folders cannot check the exchange's header, and must not pass over it.
fn only_a_later_key_signed_what_is_remembered(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    let old = s.snapshot();
    s.command(async |operator| {
        operator.cluster.add_signing_key(Default::default()).await.map(drop)
    })?;
    s.stop("ledgers")?;
    s.start("ledgers")?;
    s.within(20, |s| s.command(async |it| it.cluster.use_signing_key().await.map(drop)))?;
    for id in 2..=4 {
        s.saved_within(15, id)?;
    }
    s.within(10, |s| s.ready_at("nodes", 4))?;
    s.roll_back("nodes", old)?;
    s.roll_back_store(old);
    s.start("nodes")?;
    s.nothing_saved_for(10, 5)?;
    s.state("ledgers", Halted)
}
