//! How rosters spread, and what becomes of a node that they drop.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{HeldRoster, Poll, Span, Time};
use crate::spec::{self, Hash};

pub fn check(facts: &Facts, findings: &mut Findings) {
    let (record, last) = (facts.record, facts.members);
    let Some(last_text) = &last.roster else { return };
    findings.count("rosters", record.members.len() as u64);
    let authorities: Vec<_> = record.members.iter().flat_map(|it| it.authorities.clone()).collect();
    let mut texts = BTreeMap::new();
    let mut held: BTreeMap<&String, Vec<(u64, Span, &String)>> = BTreeMap::new();
    for HeldRoster { node, span, text } in &record.rosters {
        let (at, version) = (span.began, version(text, &authorities));
        let Some(version) = findings.require(Rule::FalseRoster, at, || node.clone(), version)
        else {
            continue;
        };
        if *texts.entry(version).or_insert(text) != text {
            findings.breach(Rule::FalseRoster, at, format!("{node}: another version {version}"));
        }
        let earlier = held.entry(node).or_default();
        if earlier.iter().any(|(had, when, _)| *had > version && when.ended < at) {
            findings.breach(Rule::RosterWentBack, at, format!("{node}: to version {version}"));
        }
        earlier.push((version, *span, text));
    }
    for node in &last.nodes {
        if !held.get(node).is_some_and(|all| all.iter().any(|(.., text)| *text == last_text)) {
            findings.breach(Rule::RosterNotSpread, record.calm_at(), node.clone());
        }
    }
    for (before, after) in record.members.iter().zip(&record.members[1..]) {
        for name in before.ledgers.iter().filter(|name| !after.ledgers.contains(name)) {
            check_removed(&record.polls, name, after.at, findings);
        }
    }
}

/// The number in a roster's first line, if an authority signed it.
fn version(text: &str, authorities: &[Hash]) -> Result<u64> {
    let (first, rest) = text.split_once('\n').context("it has one line")?;
    let stated = first.strip_prefix("# edition ").and_then(|it| it.split_once(", signed "));
    let (version, signature) = stated.context("it has no version")?;
    let version: u64 = version.parse()?;
    let signature = hex::decode(signature)?;
    let signed = [&b"rootbook roster\0"[..], &version.to_be_bytes(), rest.as_bytes(), &signature];
    let signed = signed.concat();
    ensure!(authorities.iter().any(|key| spec::is_signed(&signed, key)), "no authority signed it");
    Ok(version)
}

/// A node that was paused may wake in its old term, but a removed one is never elected again.
fn check_removed(polls: &[Poll], name: &str, removed_at: Time, findings: &mut Findings) {
    findings.count("ledger nodes removed", 1);
    let mut last_term = None;
    for poll in polls {
        for node in &poll.nodes {
            if poll.span.began < removed_at {
                last_term = last_term.max(node.ready_in).max(node.leads_in);
            } else if node.name == name && node.leads_in > last_term {
                findings.breach(Rule::RemovedNodeLeads, poll.span.began, name.to_owned());
            }
        }
    }
}
