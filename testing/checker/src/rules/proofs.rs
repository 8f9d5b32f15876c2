//! Every answer to a user is right, the window is whole, and no old answer is called fresh.
//!
//! Replay has shown each root to be that of the model's books, so a proof that verifies under it
//! gives the model's balance.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use rayon::prelude::*;

use super::service::Servers;
use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Ask, Record, Reply, Setup, Span, Time};
use crate::spec::{MOST_LAG, Position, Query};

const ASKS_AT_ONCE: usize = 100_000;
/// `catch_up` waits for a second at most, so a quicker answer did not give up.
const CATCH_UP_US: Time = 1_000_000;

#[derive(Default)]
pub struct Proofs {
    /// Sorted.
    pub answered_at: Vec<Time>,
    /// The servers and batches of the fresh answers in the recorder's last look.
    pub fresh_at_last: BTreeSet<(String, u64)>,
}

pub fn check(
    mut asks: impl Iterator<Item = Result<Ask>>,
    facts: &Facts,
    findings: &mut Findings,
) -> Result<Proofs> {
    let (mut proofs, mut servers) = (Proofs::default(), Servers::default());
    loop {
        let asks = asks.by_ref().take(ASKS_AT_ONCE).collect::<Result<Vec<_>>>()?;
        if asks.is_empty() {
            proofs.answered_at.par_sort_unstable();
            return Ok(proofs);
        }
        let parts = asks.par_iter().fold(Findings::default, |mut findings, ask| {
            check_ask(ask, facts, &mut findings);
            findings
        });
        parts.collect::<Vec<_>>().into_iter().for_each(|part| findings.absorb(part));
        for ask in asks {
            servers.check(&ask, facts, findings);
            let Some(Position { batch, stale, .. }) = ask.reply.position() else { continue };
            proofs.answered_at.push(ask.span.ended);
            if ask.span.began >= facts.record.looked_at && !stale {
                proofs.fresh_at_last.insert((ask.prover, batch));
            }
        }
    }
}

fn check_ask(ask: &Ask, facts: &Facts, findings: &mut Findings) {
    let (at, what) =
        (ask.span.began, || format!("{}, asked for batch {:?}", ask.prover, ask.batch));
    let Setup { books, secret, .. } = &facts.record.setup;
    let verified = match &ask.reply {
        Reply::Raw(answer) => Query::new(books, secret, &ask.slots).verify(answer).map(|it| it.0),
        Reply::Verified(position) => Ok(*position),
        Reply::Refused(status, words) => {
            findings.count(&format!("unanswered: {status}"), 1);
            if let Some(rule) = judge_refusal(ask, *status, facts) {
                findings.breach(rule, at, format!("{}: {status} {words}", what()));
            }
            return;
        }
        Reply::Silence => return findings.count("unanswered: silence", 1),
    };
    let Some(position) = findings.require(Rule::WrongProof, at, what, verified) else { return };
    findings.count("proofs", 1);
    let is_old = position.batch + facts.record.setup.window <= facts.chain.known_at(at);
    findings.count("proofs from before the window", is_old.into());
    findings.count("stale proofs", position.stale.into());
    findings.require(Rule::WrongProof, at, what, check_position(ask, position, facts));
    if ask.batch.is_none() {
        findings.require(Rule::OldAnswerCalledFresh, at, what, check_age(ask, position, facts));
    }
    // The simulator takes no statuses during its faults, so it cannot show how far a source was.
    if ask.batch.is_none() && !facts.record.setup.is_simulated {
        findings.require(Rule::AnswerBeforeCatchingUp, at, what, check_start(ask, position, facts));
    }
}

fn judge_refusal(ask: &Ask, status: u16, facts: &Facts) -> Option<Rule> {
    let is_pinned = |batch| facts.keeping.held_throughout(ask.span).any(|held| held == batch);
    match (status, ask.batch) {
        (410, Some(batch)) if is_pinned(batch) => Some(Rule::PinnedBatchCalledTooOld),
        (410, Some(batch)) if batch >= facts.oldest_in_window(ask.span.ended) => {
            Some(Rule::RootInWindowCalledTooOld)
        }
        (410, Some(batch)) => facts.must_keep(batch, ask.span).then_some(Rule::KeptBatchCalledGone),
        // "Not here yet" and "ask another". Those are held against its other answers.
        (404, Some(_)) | (503, _) => None,
        _ => Some(Rule::GoodRequestRefused),
    }
}

fn check_position(ask: &Ask, Position { batch, root, .. }: Position, facts: &Facts) -> Result<()> {
    ensure!(ask.batch.is_none_or(|asked| asked == batch), "it is for batch {batch}");
    facts.chain.check_root(batch, &root)
}

fn check_age(ask: &Ask, Position { batch, stale, .. }: Position, facts: &Facts) -> Result<()> {
    let has_caught_up = ask.catch_up && ask.span.ended - ask.span.began < CATCH_UP_US;
    let lag = if has_caught_up { 0 } else { MOST_LAG };
    let known = facts.chain.known_at(ask.span.began);
    let is_old =
        batch.saturating_add(lag) < known && facts.must_have(known, ask.span.began, ask.span.ended);
    ensure!(stale || !is_old, "it gave batch {batch} after {known}, and may lag {lag}");
    Ok(())
}

/// A server that starts on an old disk must not answer from it. Only with `stale` may it get no
/// further than a source that is behind.
fn check_start(ask: &Ask, Position { batch, stale, .. }: Position, facts: &Facts) -> Result<()> {
    let mut starts = facts.record.starts.iter();
    let start = starts.rfind(|it| it.at < ask.span.began && it.node == ask.prover);
    let Some(start) = start else { return Ok(()) };
    let (known, reach) = (facts.chain.known_at(start.at), batch.saturating_add(MOST_LAG));
    let since = Span { began: start.at, ended: ask.span.ended };
    ensure!(
        reach >= known || (stale && reach >= least_source(since, facts.record)),
        "it gave batch {batch}, and started after {known}"
    );
    Ok(())
}

/// The batch that every feed server had throughout `span`, as far as the statuses show. One that
/// restarts may have lost any number, to a power cut or an old disk.
fn least_source(span: Span, record: &Record) -> u64 {
    let (before, later) =
        record.statuses.split_at(record.statuses.partition_point(|it| it.span.ended < span.began));
    let reached = |name: &String| {
        let (shown_at, batch) = before.iter().rev().find_map(|status| {
            Some((status.span.began, status.nodes.iter().find(|it| it.name == *name)?.batch?))
        })?;
        let mut starts = record.starts.iter().filter(|it| it.node == *name);
        starts.all(|it| !(shown_at..=span.ended).contains(&it.at)).then_some(batch)
    };
    let around =
        before.last().into_iter().chain(later.iter().take_while(|it| it.span.began <= span.ended));
    let sources =
        around.flat_map(|it| &it.nodes).filter(|it| ["ledger", "relay"].contains(&&*it.role));
    sources.map(|it| reached(&it.name).unwrap_or(0)).min().unwrap_or(0)
}
