//! Requests that must decide nothing: batches that were never closed, and damaged ones.

use serde_json::Value;

use super::polls;
use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Abandoned, Ending, Garbled, Span, Time};

/// Half of the time for which a silent batch stays open, and a hundred times what a submit takes.
const LONG_WAIT_US: Time = 5_000_000;
const SILENCE_US: Time = 10_000_000;

pub fn check(facts: &Facts, findings: &mut Findings) {
    let (record, polls) = (facts.record, &facts.polls);
    record.garbled.iter().for_each(|garbled| check_garbled(garbled, findings));
    // A fault excuses a wait, unless the wait was long enough without it.
    let is_calm_for = |length: Time, Span { began, ended }| {
        let starts = (began..ended.saturating_sub(length)).step_by(100_000);
        starts
            .into_iter()
            .any(|began| polls::were_calm(polls, Span { began, ended: began + length }))
    };
    for &Abandoned { id, ending, span, status } in &record.abandoned {
        let what = || format!("id {id}, {ending:?} at {span:?}");
        let answer = status.map_or("no answer".into(), |status| status.to_string());
        findings.count(&format!("abandoned: {ending:?}: {answer}"), 1);
        if status == Some(200) {
            findings.breach(Rule::UnclosedBatchApplied, span.began, what());
        }
        if ending == Ending::Silence && is_calm_for(SILENCE_US + LONG_WAIT_US, span) {
            findings.breach(Rule::HeldUp, span.began, format!("{} was not cut off", what()));
        }
        if ending == Ending::Linger && status == Some(408) && polls::were_calm(polls, span) {
            findings.breach(
                Rule::GoodRequestRefused,
                span.began,
                format!("{} was cut off", what()),
            );
        }
        for submit in &record.submits {
            let began = submit.span.began.max(span.began);
            if is_calm_for(LONG_WAIT_US, Span { began, ended: submit.span.ended.min(span.ended) }) {
                findings.breach(
                    Rule::HeldUp,
                    span.began,
                    format!("id {} waited beside {}", submit.id, what()),
                );
            }
        }
    }
}

/// A request's rows are logged before they are checked, so damage to them may get `retry`.
fn check_garbled(garbled: &Garbled, findings: &mut Findings) {
    let Garbled { id, at, is_in_rows, status, body } = garbled;
    let part = if *is_in_rows { "rows" } else { "head or table" };
    findings.count(&format!("garbled {part}: {status}"), 1);
    let answer: Value = serde_json::from_str(body).unwrap_or_default();
    // The other refusals are those that a sound request can get.
    let is_refused = matches!(status, 400 | 408 | 429 | 503 | 507);
    if !(is_refused || *is_in_rows && *status == 200 && answer["outcome"] == "retry") {
        let detail = format!("id {id}, {part}: {status} {answer}");
        findings.breach(Rule::DamagedRequestTaken, *at, detail);
    }
}
