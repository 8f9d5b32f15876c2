//! What waits, and what goes on, while the store or the anchor fails.

use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Fault, Span, Time};

/// A pause this long is no accident of a busy machine.
const LONGEST_PAUSE_US: Time = 5_000_000;

/// `proofs_at` are the sorted times at which proofs came.
pub fn check(facts: &Facts, proofs_at: &[Time], findings: &mut Findings) {
    for fault in facts.record.faults.iter().filter(|it| it.span.began >= facts.keeping.store_from) {
        let Fault { kind, span, .. } = fault;
        if kind == "anchor-away" {
            findings.count("outages of the anchor", 1);
            check_nothing_was_decided(*span, facts, findings);
        }
        let is_of_store = kind.starts_with("store-");
        if !(is_of_store || kind == "anchor-away") || !is_alone(fault, facts) {
            continue;
        }
        findings.count("outages with no other fault", 1);
        let mut require = |rule, times: &[Time]| {
            let pause = longest_pause(times, *span);
            if pause > LONGEST_PAUSE_US {
                findings.breach(rule, span.began, format!("{} ms, under {kind}", pause / 1000));
            }
        };
        if is_of_store {
            require(Rule::StoreDelayedRoot, &facts.chain.seen_at);
        }
        if !proofs_at.is_empty() {
            require(Rule::OutageStoppedProofs, proofs_at);
        }
    }
}

/// No ledger node could reach the anchor at any time in `span`.
fn check_nothing_was_decided(span: Span, facts: &Facts, findings: &mut Findings) {
    let Facts { chain, replayed, .. } = facts;
    let last_id = chain.headers[chain.known_at(span.ended) as usize].id;
    for (&id, calls) in &replayed.by_id {
        if calls.answers().map(|(call, _)| call.began).min().is_none_or(|it| it < span.began) {
            continue;
        }
        let is_seen = |batch: u64| chain.seen_at[batch as usize] < span.ended;
        let was_saved = chain.header_of_id(id).is_some_and(|header| is_seen(header.batch));
        let mut answered = calls.questions.iter().filter(|it| it.span.ended < span.ended);
        if was_saved || (id > last_id && answered.any(|it| it.answer.is_rejected())) {
            findings.breach(Rule::UnanchoredResult, span.began, format!("id {id}"));
        }
    }
}

/// Whether every node was seen ready after all earlier faults, and no other came until this one's end.
fn is_alone(fault: &Fault, facts: &Facts) -> bool {
    let others = facts.record.faults.iter().filter(|it| !std::ptr::eq(*it, fault));
    let begun = others.filter(|it| it.span.began <= fault.span.ended);
    let calm_from = begun.map(|it| it.span.ended).max().unwrap_or(0);
    let mut statuses = facts.record.statuses.iter();
    statuses.rfind(|it| it.span.ended < fault.span.began).is_some_and(|status| {
        status.span.began >= calm_from && status.nodes.iter().all(|node| node.state == "ready")
    })
}

/// How far the longest pause within `span` exceeds the usual one, which the load's rate decides.
fn longest_pause(times: &[Time], span: Span) -> Time {
    let pauses = |times: &[Time]| Vec::from_iter(times.windows(2).map(|pair| pair[1] - pair[0]));
    let mut all = pauses(times);
    all.sort_unstable();
    let usual = all.get(all.len() / 2).copied().unwrap_or(0);
    let within = times.iter().copied().filter(|at| (span.began..span.ended).contains(at));
    let bounded = Vec::from_iter([span.began].into_iter().chain(within).chain([span.ended]));
    pauses(&bounded).into_iter().max().unwrap_or(0).saturating_sub(usual)
}
