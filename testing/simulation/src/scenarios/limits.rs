//! No fault lets a batch past a limit, or loses an approval or a withdrawal that was confirmed.

use anyhow::Result;
use rootbook_control::Approver;
use rootbook_rpc::APPROVER;

use crate::books::{self, credit};
use crate::limits;
use crate::notebook::Remedies;
use crate::script::Told::{Rejected, Saved};
use crate::script::{Scenario, Script};

pub const ALL: &[Scenario] = &[
    scenario!(limits_and_approvals_outlive_leaders_disks_and_power),
    scenario!(split_nodes_hold_the_sum_of_their_workers_to_a_limit, |shape| shape.ledger_ranges =
        2),
    scenario!(limits_outlive_a_restore),
];

const MOST_IN: u64 = 30;

fn set_limits(s: &mut Script) -> Result<()> {
    s.command(async move |it| limits::set(it.world, &it.cluster, Some(MOST_IN)).await)
}

/// With no amount, it withdraws.
fn approve(s: &mut Script, id: u64, amount: impl Into<Option<i128>>) -> Result<()> {
    let rows = amount.into().map(credit);
    s.command(async move |operator| {
        let approver = Approver(operator.cluster.transport_of(APPROVER)?);
        limits::approve(operator.world, &approver, id, rows).await
    })
}

fn limits_and_approvals_outlive_leaders_disks_and_power(s: &mut Script) -> Result<()> {
    s.submit(1, Saved)?;
    let open = s.open_rows(2, credit(99))?;
    set_limits(s)?;
    s.close(open, Rejected("too_much_in"))?;
    approve(s, 2, 98)?;
    approve(s, 2, None)?;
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
    spread.rows.iter_mut().for_each(|row| row.1 = MOST_IN.into());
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
