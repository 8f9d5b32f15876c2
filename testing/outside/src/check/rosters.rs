//! How rosters spread, and what becomes of a node that they drop.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::{Facts, Report, Rule};
use crate::{
    event::{Event, Listing, Span, Time},
    spec::{self, Hash},
};

pub fn check(story: &[Event], facts: &Facts, report: &mut Report) {
    let listings = &facts.listings;
    report.count("rosters", listings.len() as u64);
    let authorities: Vec<_> = listings.iter().flat_map(|it| it.authorities.clone()).collect();
    let mut texts = BTreeMap::new();
    let mut held: BTreeMap<&String, Vec<(u64, Span, &String)>> = BTreeMap::new();
    for event in story {
        let Event::Roster { node, span, text } = event else { continue };
        let what = || format!("{node} at {span:?}");
        let Some(edition) = report.require(Rule::FalseRoster, what, edition(text, &authorities))
        else {
            continue;
        };
        if *texts.entry(edition).or_insert(text) != text {
            report.breach(Rule::FalseRoster, format!("{}: another edition {edition}", what()));
        }
        let earlier = held.entry(node).or_default();
        if earlier.iter().any(|(had, when, _)| *had > edition && when.ended < span.began) {
            report.breach(Rule::RosterWentBack, format!("{}: to {edition}", what()));
        }
        earlier.push((edition, *span, text));
    }
    let last = facts.members();
    for node in &last.nodes {
        if !held.get(node).is_some_and(|all| all.iter().any(|(.., text)| **text == last.text)) {
            report.breach(Rule::RosterNotSpread, node.clone());
        }
    }
    for pair in listings.windows(2) {
        let &[before, Listing { at, ledgers, .. }] = pair else { continue };
        for name in before.ledgers.iter().filter(|name| !ledgers.contains(name)) {
            check_removed(story, name, *at, report);
        }
    }
}

fn edition(text: &str, authorities: &[Hash]) -> Result<u64> {
    let (first, rest) = text.split_once('\n').context("it has one line")?;
    let stated = first.strip_prefix("# edition ").and_then(|it| it.split_once(", signed "));
    let (edition, signature) = stated.context("it has no edition")?;
    let edition: u64 = edition.parse()?;
    let signature = hex::decode(signature)?;
    let signed = [&b"rootbook roster\0"[..], &edition.to_be_bytes(), rest.as_bytes(), &signature];
    let signed = signed.concat();
    ensure!(authorities.iter().any(|key| spec::is_signed(&signed, key)), "no authority signed it");
    Ok(edition)
}

/// A node that was paused may wake in its old term, but a removed one is never elected again.
fn check_removed(story: &[Event], name: &str, removed_at: Time, report: &mut Report) {
    report.count("ledger nodes removed", 1);
    let mut last_term = None;
    for event in story {
        let (Event::Poll(poll) | Event::PollOfFirstRoster(poll)) = event else { continue };
        for node in &poll.nodes {
            if poll.span.began < removed_at {
                last_term = last_term.max(node.ready_in).max(node.leads_in);
            } else if node.name == name && node.leads_in > last_term {
                report.breach(Rule::RemovedNodeLeads, format!("{name} at {:?}", poll.span));
            }
        }
    }
}
