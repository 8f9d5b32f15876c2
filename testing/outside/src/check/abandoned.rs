//! Batches that were never closed: they get no answer, and keep nobody waiting.

use super::{Report, Rule, polls};
use crate::event::{Abandoned, Ending, Event, Span, Time};

/// Half of the time for which a silent batch stays open, and a hundred times what a submit takes.
const LONG_WAIT_US: Time = 5_000_000;
const SILENCE_US: Time = 10_000_000;

pub fn check(story: &[Event], report: &mut Report) {
    let (mut abandoned, mut submits, mut polls) = (Vec::new(), Vec::new(), Vec::new());
    for event in story {
        match event {
            Event::Abandoned(batch) => abandoned.push(batch),
            Event::Submit(submit) => submits.push(submit),
            Event::Poll(poll) => polls.push(poll),
            _ => {}
        }
    }
    // A fault excuses a wait, unless the wait was long enough without it.
    let is_calm_for = |length: Time, Span { began, ended }| {
        let starts = (began..ended.saturating_sub(length)).step_by(100_000);
        starts
            .into_iter()
            .any(|began| polls::were_calm(&polls, Span { began, ended: began + length }))
    };
    for &Abandoned { id, ending, span, status } in abandoned {
        let what = || format!("id {id}, {ending:?} at {span:?}");
        let answer = status.map_or("no answer".into(), |status| status.to_string());
        report.count(&format!("abandoned: {ending:?}: {answer}"), 1);
        if status == Some(200) {
            report.breach(Rule::UnclosedBatchApplied, what());
        }
        if ending == Ending::Silence && is_calm_for(SILENCE_US + LONG_WAIT_US, span) {
            report.breach(Rule::HeldUp, format!("{} was not cut off", what()));
        }
        if ending == Ending::Linger && status == Some(408) && polls::were_calm(&polls, span) {
            report.breach(Rule::GoodRequestRefused, format!("{} was cut off", what()));
        }
        for submit in &submits {
            let began = submit.span.began.max(span.began);
            if is_calm_for(LONG_WAIT_US, Span { began, ended: submit.span.ended.min(span.ended) }) {
                report.breach(Rule::HeldUp, format!("id {} waited beside {}", submit.id, what()));
            }
        }
    }
}
