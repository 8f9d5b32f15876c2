//! Promise 5: once the faults have ended, the cluster is whole again with nobody's help.

use std::collections::BTreeSet;

use serde_json::Value;

use super::{Facts, Report, Rule};
use crate::{
    event::{Answer, Command, Event, Purpose, Submit, Time},
    spec::SIGNED_HEADER_BYTES,
};

/// `cosigned` names the proof servers that held every auditor's cosignature for the last batch.
pub fn check(story: &[Event], cosigned: &BTreeSet<&str>, facts: &Facts, report: &mut Report) {
    let newest = facts.chain.newest();
    let mut lacks = |what: String| report.breach(Rule::NoRecovery, what);
    let is_saved_late = |event: &Event| {
        matches!(event, Event::Submit(Submit { span, answer: Answer::Saved { .. }, .. })
            if span.began >= facts.closing)
    };
    if !story.iter().any(is_saved_late) {
        lacks("the last batch was not saved".into());
    }
    let members = facts.members();
    for name in members.ledgers.iter().chain(&members.relays) {
        let is_whole = |event: &Event| {
            matches!(event, Event::History { hub, headers }
                if hub == name && (headers.len() / SIGNED_HEADER_BYTES) as u64 > newest)
        };
        if !story.iter().any(is_whole) {
            lacks(format!("{name} lacks headers"));
        }
    }
    for prover in members.provers.iter().filter(|name| !cosigned.contains(name.as_str())) {
        lacks(format!("{prover} lacks cosignatures for the last batch"));
    }
    if !facts.setup.no_copies && facts.pins.len() < 2 {
        lacks("no batch could be pinned".into());
    }
    match whole_at(story, facts) {
        Ok(at) => report.count("time to recover, ms", (at - facts.closing) / 1000),
        Err(laggards) => lacks(format!("not ready at batch {newest}: {laggards}")),
    }
}

/// When every node was first `ready` at the last batch, or else those that never were.
fn whole_at(story: &[Event], facts: &Facts) -> Result<Time, Value> {
    let mut laggards = Value::Null;
    for event in story {
        if let Event::Command(Command { purpose: Purpose::Status, span, output, .. }) = event
            && span.began >= facts.closing
            && let Ok(status) = serde_json::from_str::<Value>(output)
            && let Some(nodes) = status["nodes"].as_array()
        {
            let lags =
                |node: &&Value| node["state"] != "ready" || node["batch"] != facts.chain.newest();
            let is_shown = |name: &&String| nodes.iter().any(|node| node["name"] == **name);
            let unshown = facts.members().nodes.iter().filter(|name| !is_shown(name));
            let behind: Vec<_> = nodes
                .iter()
                .filter(lags)
                .cloned()
                .chain(unshown.map(|name| name.as_str().into()))
                .collect();
            if behind.is_empty() {
                return Ok(span.ended);
            }
            laggards = behind.into();
        }
    }
    Err(laggards)
}
