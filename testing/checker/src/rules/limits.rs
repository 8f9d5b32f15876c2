//! A batch that adds more than the limit in force is saved if, and only if, it is approved.

use anyhow::{Result, ensure};
use rootbook_workload::{ASSET_NAMES, Batch};

use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Approval, Reason, Record, Span, Submit};
use crate::replay::Trial;
use crate::spec::decimal;

pub fn check(facts: &Facts, findings: &mut Findings) {
    let Facts { record, chain, replayed, .. } = facts;
    for (pair, &seen_at) in replayed.batches.windows(2).zip(chain.seen_at.iter().skip(1)) {
        let Some(submit) = pair[1].applied else { continue };
        let totals = pair[0].totals.iter().zip(&pair[1].totals);
        let added = totals.map(|(before, after)| after.saturating_sub(*before)).max().unwrap_or(0);
        let span = Span { began: submit.closed_at.unwrap_or(0), ended: seen_at };
        let lets_it_pass = |most: &Option<u64>| most.is_none_or(|most| added <= most.into());
        if possible_limits(record, span).iter().any(lets_it_pass) {
            continue;
        }
        findings.count("batches over a limit", 1);
        if !approvals_of(record, submit).any(|it| may_stand(record, it, span)) {
            findings.breach(Rule::LimitPassed, seen_at, format!("id {} adds {added}", submit.id));
        }
    }
}

/// Whether the reason has an asset and the amount that is added to it.
pub fn adds_too_much(trial: &Trial, reason: &Reason) -> bool {
    let added = added(trial, reason);
    let most = reason.most.as_deref().and_then(units);
    added.is_some() && added.map(decimal) == reason.amount && most.is_some() && added > most
}

fn added(trial: &Trial, reason: &Reason) -> Option<u128> {
    let Trial::Moves(moved) = trial else { return None };
    let asset = ASSET_NAMES.iter().position(|name| Some(name) == reason.asset.as_ref())?;
    moved[asset].try_into().ok()
}

fn units(decimal: &str) -> Option<u128> {
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    format!("{whole}{fraction:0<18}").parse().ok()
}

/// The limit that a `too_much_in` names must be in force, and the batch not approved.
pub fn check_rejection(record: &Record, submit: &Submit, reason: &Reason) -> Result<()> {
    let span = Span { began: submit.closed_at.unwrap_or(0), ..submit.span };
    let mut limits = possible_limits(record, span).into_iter().flatten();
    ensure!(limits.any(|most| Some(decimal(most.into())) == reason.most), "no such limit is set");
    ensure!(!approvals_of(record, submit).any(|it| must_stand(record, it, span)), "it is approved");
    Ok(())
}

/// Each `most_in` that may have been in force at some time in the span.
fn possible_limits(record: &Record, span: Span) -> Vec<Option<u64>> {
    let mut possible = vec![None];
    for limit in record.limits.iter().filter(|it| it.span.began <= span.ended) {
        if limit.span.ended < span.began && record.must_remember(limit.span.began, span.ended) {
            possible.clear();
        }
        possible.push(limit.most_in);
    }
    possible
}

fn approvals_of<'a>(record: &'a Record, submit: &'a Submit) -> impl Iterator<Item = &'a Approval> {
    let sorted = |batch: &Batch| {
        let mut rows = batch.rows.clone();
        rows.sort_unstable();
        (batch.kind, rows)
    };
    let rows = sorted(&submit.rows.batch(&record.setup.books));
    let of_id = record.approvals.iter().filter(|it| it.id == submit.id);
    of_id.filter(move |it| it.rows.as_ref().is_some_and(|approved| sorted(approved) == rows))
}

fn withdrawals_of(record: &Record, id: u64) -> impl Iterator<Item = Span> {
    record.approvals.iter().filter(move |it| it.id == id && it.rows.is_none()).map(|it| it.span)
}

/// At some time in the span.
fn may_stand(record: &Record, approval: &Approval, span: Span) -> bool {
    let ends_it = |withdrawal: Span| {
        approval.span.ended <= withdrawal.began
            && withdrawal.ended < span.began
            && record.must_remember(withdrawal.began, span.ended)
    };
    approval.span.began <= span.ended && !withdrawals_of(record, approval.id).any(ends_it)
}

/// All through the span. A restore from the store forgets approvals.
fn must_stand(record: &Record, approval: &Approval, span: Span) -> bool {
    let since = Span { began: approval.span.began, ended: span.ended };
    let may_end_it = |it: Span| it.began <= since.ended && it.ended > since.began;
    approval.span.ended < span.began
        && !withdrawals_of(record, approval.id).any(may_end_it)
        && record.must_remember(since.began, since.ended)
        && !record.was_restored_during(since)
}
