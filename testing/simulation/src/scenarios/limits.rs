//! No fault lets a batch past a limit, or loses an approval that was confirmed.

use anyhow::Result;
use rootbook_client::submit::api::Approval;
use rootbook_client::submit::{AssetLimits, BatchLimits, approval_digest};
use rootbook_control::Approver;
use rootbook_protocol::{Amount, BatchId};
use rootbook_rpc::APPROVER;

use crate::books::{self, credit};
use crate::notebook::Remedies;
use crate::script::Told::{Rejected, Saved};
use crate::script::{Scenario, Script};

pub const ALL: &[Scenario] = &[
    scenario!(limits_and_approvals_outlive_leaders_disks_and_power),
    scenario!(split_nodes_hold_the_sum_of_their_workers_to_a_limit, |shape| shape.ledger_ranges =
        2),
    scenario!(limits_outlive_a_restore),
];

const MOST_IN: u128 = 30;

fn set_limits(s: &mut Script) -> Result<()> {
    let others = Some(AssetLimits { most_in: Some(Amount(MOST_IN)), ..AssetLimits::default() });
    let limits = BatchLimits { others, ..BatchLimits::default() };
    s.command(async move |operator| operator.cluster.set_limits(limits).await)
}

fn approve(s: &mut Script, id: u64, amount: i128) -> Result<()> {
    s.command(async move |operator| {
        let rows = books::encode(&operator.world.setup.books, &credit(amount));
        let approval =
            Approval { id: BatchId(id), rows: approval_digest(rows.kind(), rows.read()?) };
        Approver(operator.cluster.transport_of(APPROVER)?).approve(approval).await.map(drop)
    })
}

fn limits_and_approvals_outlive_leaders_disks_and_power(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    let open = s.open_rows(2, credit(99))?;
    set_limits(s)?;
    s.close(open, Rejected("too_much_in"))?;
    approve(s, 2, 99)?;
    let leader = s.leader()?;
    s.wipe(&leader)?;
    s.submit_rows(2, credit(98), Rejected("too_much_in"))?;
    s.start(&leader)?;
    s.within(20, |s| s.ready_at("nodes", 1))?;
    s.cut_power("all")?;
    s.start("all")?;
    s.submit_rows(2, credit(99), Saved)?;
    s.submit_rows(3, credit(99), Rejected("too_much_in"))?;
    s.submit(3, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 3))
}

fn split_nodes_hold_the_sum_of_their_workers_to_a_limit(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    set_limits(s)?;
    let mut spread = books::credit_all();
    spread.rows.iter_mut().for_each(|row| row.1 = MOST_IN as i128);
    s.submit_rows(2, spread, Rejected("too_much_in"))?;
    s.cut_power("workers")?;
    s.start("workers")?;
    s.submit_rows(2, credit(99), Rejected("too_much_in"))?;
    approve(s, 2, 99)?;
    s.submit_rows(2, credit(99), Saved)?;
    s.submit(3, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 3))
}

fn limits_outlive_a_restore(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    s.within(10, |s| s.ready_at("nodes", 1))?;
    s.back_up()?;
    set_limits(s)?;
    s.wipe("ledgers")?;
    s.within(10, |s| s.restore(Remedies::default(), 1))?;
    s.start("ledgers")?;
    s.saved_within(15, 2)?;
    s.submit_rows(3, credit(99), Rejected("too_much_in"))
}
