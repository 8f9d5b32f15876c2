//! Promises 3 and 4: every answer to a user.
//!
//! Replay has shown each root to be that of the model's books, so a proof that verifies under it
//! gives the model's balance.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use rayon::prelude::*;

use super::{Facts, Report, Rule};
use crate::{
    event::{Ask, Time},
    spec::{self, Claim, Proved, WINDOW},
};

const ASKS_AT_ONCE: usize = 100_000;
const MOST_LAG: u64 = 2;
/// `catch_up` waits for a second at most, so a quicker answer did not give up.
const CATCH_UP_US: Time = 1_000_000;

pub fn check(
    mut asks: impl Iterator<Item = Result<Ask>>,
    facts: &Facts,
    report: &mut Report,
) -> Result<()> {
    let mut answered_at = Vec::new();
    let mut fresh_at_the_end = BTreeSet::new();
    loop {
        let asks = asks.by_ref().take(ASKS_AT_ONCE).collect::<Result<Vec<_>>>()?;
        if asks.is_empty() {
            break;
        }
        let parts = asks.par_iter().fold(Report::default, |mut report, ask| {
            check_ask(ask, facts, &mut report);
            report
        });
        parts.collect::<Vec<_>>().into_iter().for_each(|part| report.absorb(part));
        for ask in asks.iter().filter(|ask| ask.status == Some(200)) {
            if ask.span.began < facts.closing {
                answered_at.push(ask.span.ended);
            } else if let Ok(Proved { stale: false, batch, .. }) = Proved::read(&ask.body) {
                fresh_at_the_end.insert((ask.prover.clone(), batch));
            }
        }
    }
    answered_at.par_sort_unstable();
    report.note_gaps("proofs", &answered_at);

    let newest = facts.chain.newest();
    for prover in &facts.members().provers {
        let window = newest.saturating_sub(WINDOW - 1)..=newest;
        for batch in window.chain(facts.pins.iter().map(|pin| pin.0)) {
            if !fresh_at_the_end.contains(&(prover.clone(), batch)) {
                report.breach(Rule::NoRecovery, format!("{prover} does not prove batch {batch}"));
            }
        }
    }
    Ok(())
}

fn check_ask(ask: &Ask, facts: &Facts, report: &mut Report) {
    let what = || format!("{}, asked for batch {:?} at {:?}", ask.prover, ask.batch, ask.span);
    let refusal = || format!("{}: {}", what(), String::from_utf8_lossy(&ask.body));
    match (ask.status, ask.batch) {
        (Some(200), _) => {
            let proved = Proved::read(&ask.body);
            let Some(proved) = report.require(Rule::WrongProof, what, proved) else { return };
            report.count("proofs", 1);
            report.count("proofs: stale", proved.stale.into());
            report.require(Rule::WrongProof, what, check_proof(ask, &proved, facts));
            report.require(Rule::OldAnswerCalledFresh, what, check_age(ask, &proved, facts));
        }
        (Some(410), Some(batch)) => {
            report.count("refused: 410", 1);
            let sent = facts.replayed.partition_point(|batch| batch.first_sent <= ask.span.ended);
            if facts.pins.iter().any(|&(pin, at)| pin == batch && at < ask.span.began) {
                report.breach(Rule::PinnedBatchCalledTooOld, refusal());
            } else if batch + WINDOW >= sent as u64 {
                report.breach(Rule::RootInWindowCalledTooOld, refusal());
            }
        }
        (Some(404), Some(_)) => report.count("refused: 404", 1),
        (Some(503), _) => report.count("refused: 503", 1),
        (Some(status), _) => {
            report.breach(Rule::GoodRequestRefused, format!("{status} from {}", refusal()));
        }
        (None, _) => report.count("unanswered", 1),
    }
}

fn check_proof(ask: &Ask, proved: &Proved, facts: &Facts) -> Result<()> {
    ensure!(ask.batch.is_none_or(|batch| batch == proved.batch), "for batch {}", proved.batch);
    ensure!(facts.chain.header(proved.batch)?.post_root == proved.root, "an unpublished root");
    ensure!(proved.balances.len() == ask.entries.len(), "too few or too many balances");
    let claims = ask.entries.iter().zip(&proved.balances).map(|(entry, &balance)| {
        Claim::new(&entry.tag(&facts.setup.secret), balance, &entry.asset())
    });
    spec::verify(proved.proof, &proved.root, claims.collect())
}

fn check_age(ask: &Ask, proved: &Proved, facts: &Facts) -> Result<()> {
    if proved.stale || ask.batch.is_some() {
        return Ok(());
    }
    let has_caught_up = ask.catch_up && ask.span.ended - ask.span.began < CATCH_UP_US;
    let lag = if has_caught_up { 0 } else { MOST_LAG };
    let known = facts.chain.known_at(ask.span.began);
    ensure!(
        proved.batch + lag >= known,
        "gave batch {} after {known} (may lag {lag})",
        proved.batch
    );
    Ok(())
}
