//! The operator's manual, followed step by step.

use anyhow::Result;

use crate::notebook::Remedies;
use crate::object_names::COSIGNATURES;
use crate::script::Told::Saved;
use crate::script::{Scenario, Script};
use crate::store::StoreKind::Folder;
use crate::wounds::Wound::Lost;

pub const ALL: &[Scenario] = &[
    scenario!(a_restore_waits_for_every_follower, |shape| shape.store = Folder),
    scenario!(a_cold_start_goes_on_without_the_dismissed, |shape| {
        shape.store = Folder;
        shape.relays = 2;
    }),
    scenario!(a_member_of_each_kind_is_replaced),
    scenario!(no_backup_succeeds_without_a_pack),
];

fn a_restore_waits_for_every_follower(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.back_up()?;
    s.submit(2, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 2))?;
    s.wipe("ledgers")?;
    s.kill("prover-1")?;
    s.refused("prover-1", |s| s.restore(Remedies::default(), 2))?;
    s.start("prover-1")?;
    s.within(10, |s| s.restore(Remedies::default(), 2))?;
    s.start("ledgers")?;
    s.saved_within(15, 3)?;
    s.outcome(2, Saved)
}

fn a_cold_start_goes_on_without_the_dismissed(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.cut_power("nodes")?;
    s.start("nodes -ledgers -relay-2")?;
    s.start_without("ledger-1 ledger-2", "ledger-3")?;
    s.nothing_saved_for(10, 2)?;
    s.dismiss("relay-2")?;
    s.saved_within(10, 2)
}

fn a_member_of_each_kind_is_replaced(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    // The only open auditor is auditor-1, and the new one may be blind.
    let leaving = [("ledger", 1), ("relay", 1), ("prover", 1), ("auditor", 2)];
    for (id, (kind, number)) in (2..).zip(leaving) {
        s.add(kind)?;
        s.submit(id, Saved)?;
        s.within(20, |s| s.ready_at("nodes", id))?;
        s.within(20, |s| s.remove(&format!("{kind}-{number}")))?;
    }
    s.cut_power("nodes")?;
    s.start("nodes")?;
    s.saved_within(10, 6)
}

fn no_backup_succeeds_without_a_pack(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.within(50, |s| s.history_is_whole())?;
    let packs = s.names_in(COSIGNATURES);
    packs.iter().try_for_each(|pack| s.wound(pack, Lost))?;
    s.refused(COSIGNATURES, |s| s.back_up())?;
    packs.iter().for_each(|pack| s.put_back(pack));
    s.back_up()
}
