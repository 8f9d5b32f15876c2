//! What the ledger nodes said of themselves.

use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Poll, Span, Time};

/// How long after an election a node that is in reach has to learn the new term.
const SETTLING_US: Time = 1_000_000;

/// Freshness rests on this: every majority has a seal for every published batch, old disks or not.
pub fn check(facts: &Facts, findings: &mut Findings) {
    for poll in &facts.record.polls {
        let mut seals: Vec<_> = poll.nodes.iter().filter_map(|node| node.seal).collect();
        seals.sort_unstable();
        let Some(&best_of_worst_majority) = seals.get(poll.nodes.len() / 2) else { continue };
        let roster = if poll.is_of_first_roster { "the first roster" } else { "the roster" };
        findings.count(&format!("polls of a majority of {roster}"), 1);
        let known = facts.chain.known_at(poll.span.began);
        if best_of_worst_majority < known {
            let detail = format!("{seals:?} of {roster}, after {known}");
            findings.breach(Rule::SealBehind, poll.span.began, detail);
        }
    }
}

/// Whether most ledger nodes of each roster were `ready` all through `span`, and came to hear of `term`.
pub fn most_stayed(polls: &[&Poll], span: Span, term: u64) -> bool {
    let first = polls.partition_point(|poll| poll.span.ended < span.began);
    let end = polls.partition_point(|poll| poll.span.began < span.ended + SETTLING_US);
    let polls = &polls[first..end];
    let Some(last) = polls.last() else { return false };
    let is_ready =
        |poll: &Poll, name| poll.nodes.iter().any(|it| it.name == name && it.ready_in.is_some());
    let stayed = last.nodes.iter().filter(|node| {
        node.ready_in >= Some(term) && polls.iter().all(|poll| is_ready(poll, node.name.as_str()))
    });
    let stayed = stayed.count();
    polls.iter().all(|poll| stayed > poll.nodes.len() / 2)
}

/// Whether every ledger node was `ready` all through `span`, and all in one term.
pub fn were_calm(polls: &[&Poll], span: Span) -> bool {
    let first = polls.partition_point(|poll| poll.span.ended < span.began);
    let end = polls.partition_point(|poll| poll.span.began < span.ended);
    let mut terms = polls[first..end].iter().flat_map(|poll| &poll.nodes).map(|it| it.ready_in);
    terms.next().is_some_and(|term| term.is_some() && terms.all(|other| other == term))
}
