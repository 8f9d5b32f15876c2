//! Holds a record against the promises, with its own books and its own tree.

mod abandoned;
mod archive;
mod batches;
mod chain;
mod commands;
mod model;
mod polls;
mod proofs;
mod recovery;
mod rosters;
mod tree;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_json::Value;

use self::{batches::Replayed, chain::Chain};
use crate::event::{Answer, Ask, Command, Event, Garbled, Listing, Purpose, Setup, Time};

const EXAMPLES: usize = 5;
/// The target for the next root after a leader is killed: a period and a second.
const LONG_GAP_US: Time = 1_500_000;
/// The target for a root whose leader is paused or cut off.
const LONG_WAIT_MS: u64 = 250;

/// `README.md` gives the promise behind each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Rule {
    SavedBatchLost,
    SecondHeader,
    RejectedBatchApplied,
    UnclosedBatchApplied,
    HeldUp,
    OutOfTurn,
    SavedIdCalledRejected,
    SavedWithOtherRows,
    FalseReason,
    DamagedRequestTaken,
    WrongRoot,
    UntrustedHeader,
    BrokenLink,
    HeaderMissing,
    WrongTime,
    WrongDelta,
    BadCosignature,
    CosignatureMissing,
    HistoryLost,
    NodeHoldsAnotherRoot,
    NodeHalted,
    WrongProof,
    RootInWindowCalledTooOld,
    PinnedBatchCalledTooOld,
    GoodRequestRefused,
    OldAnswerCalledFresh,
    SealBehind,
    FalseRoster,
    RosterWentBack,
    RosterNotSpread,
    RemovedNodeLeads,
    NoRecovery,
    WrongReceipt,
    SpoolBroken,
    StreamBroken,
    WrongPin,
    WrongTotals,
    WrongBackup,
    WrongReconciliation,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub figures: BTreeMap<String, u64>,
    /// The start and length of each long gap, to hold against the times of the faults.
    pub gaps: BTreeMap<String, Vec<String>>,
    pub violations: BTreeMap<Rule, Violations>,
}

#[derive(Debug, Default, Serialize)]
pub struct Violations {
    count: u64,
    examples: Vec<String>,
}

/// What has been established by the time that answers to users are judged.
struct Facts<'a> {
    setup: &'a Setup,
    chain: Chain,
    replayed: Vec<Replayed>,
    /// Each pinned batch, and when it was promised.
    pins: Vec<(u64, Time)>,
    closing: Time,
    listings: Vec<&'a Listing>,
}

impl Facts<'_> {
    /// Those that are left at the end.
    fn members(&self) -> &Listing {
        self.listings.last().expect("a record with no roster is refused")
    }
}

pub fn run(story: &[Event], asks: impl Iterator<Item = Result<Ask>>) -> Result<Report> {
    let Some(Event::Setup(setup)) = story.first() else { bail!("the record has no beginning") };
    let closing = story.iter().find_map(|event| match event {
        Event::Closing { at } => Some(*at),
        _ => None,
    });
    let closing = closing.context("the record has no end")?;
    let listings = story.iter().filter_map(|event| match event {
        Event::Listing(listing) => Some(listing),
        _ => None,
    });
    let listings: Vec<_> = listings.collect();
    ensure!(!listings.is_empty(), "the record has no roster");

    let mut report = Report::default();
    let chain = Chain::assemble(story, &setup.trust, &mut report)?;
    let replayed = batches::check(story, setup, &chain, &mut report);
    let seen_under_load = chain.seen_at.partition_point(|&seen| seen < Time::MAX);
    report.note_gaps("roots", &chain.seen_at[..seen_under_load]);
    let facts = Facts { setup, chain, replayed, pins: pins(story, setup), closing, listings };

    note_waits(story, setup, &mut report);
    check_times(&facts, &mut report);
    proofs::check(asks, &facts, &mut report)?;
    for event in story {
        match event {
            Event::Command(command) => commands::check(command, &facts, &mut report),
            Event::Garbled(garbled) => check_garbled(garbled, &mut report),
            Event::Poll(poll) => polls::check_seals(poll, "the", &facts.chain, &mut report),
            Event::PollOfFirstRoster(poll) => {
                polls::check_seals(poll, "the first", &facts.chain, &mut report)
            }
            _ => {}
        }
    }
    rosters::check(story, &facts, &mut report);
    abandoned::check(story, &mut report);
    let cosigned = check_cosignatures(story, &facts.chain, &mut report);
    archive::check(story, &facts, &mut report);
    recovery::check(story, &cosigned, &facts, &mut report);
    Ok(report)
}

/// A gap between roots includes the wait for the next close, which hides a quick failover.
fn note_waits(story: &[Event], setup: &Setup, report: &mut Report) {
    let long = story.iter().filter_map(|event| match event {
        Event::Submit(submit) if matches!(submit.answer, Answer::Saved { .. }) => {
            let closed_ms = submit.closed_ms.saturating_sub(setup.began_ms);
            let wait_ms = (submit.span.ended / 1000).saturating_sub(closed_ms);
            let (way, attempts) = (submit.way, submit.attempts);
            (wait_ms > LONG_WAIT_MS)
                .then(|| format!("{wait_ms} ms from {closed_ms} ms, {way:?}, {attempts} attempts"))
        }
        _ => None,
    });
    report.gaps.insert("a close and its answer".into(), long.collect());
}

/// Regulators name a batch by its time, so that must be its stated close, unless time would then fall.
fn check_times(facts: &Facts, report: &mut Report) {
    let headers = &facts.chain.headers;
    for (last, header) in headers.iter().zip(&headers[1..]) {
        let (batch, time_ms) = (header.batch, header.time_ms);
        let closes = &facts.replayed[batch as usize].closes_ms;
        if !closes.iter().any(|&closed_ms| time_ms == closed_ms.max(last.time_ms)) {
            let example =
                format!("batch {batch}: {time_ms}, after {}, closed {closes:?}", last.time_ms);
            report.breach(Rule::WrongTime, example);
        }
    }
}

/// A request's rows are logged before they are checked, so damage to them may get `retry`.
fn check_garbled(garbled: &Garbled, report: &mut Report) {
    let Garbled { id, is_in_rows, status, body } = garbled;
    let part = if *is_in_rows { "rows" } else { "head or table" };
    report.count(&format!("garbled {part}: {status}"), 1);
    let answer: Value = serde_json::from_slice(body).unwrap_or_default();
    // The other refusals are those that a sound request can get.
    let is_refused = matches!(status, 400 | 408 | 429 | 503 | 507);
    if !(is_refused || *is_in_rows && answer["outcome"] == "retry") {
        report.breach(Rule::DamagedRequestTaken, format!("id {id}, {part}: {status} {answer}"));
    }
}

fn pins(story: &[Event], setup: &Setup) -> Vec<(u64, Time)> {
    let ordered = story.iter().filter_map(|event| match event {
        Event::Command(Command { purpose: Purpose::Pin(batch), span, exit: Some(0), .. }) => {
            Some((*batch, span.ended))
        }
        _ => None,
    });
    // Proof servers pin genesis unasked.
    ordered.chain((!setup.no_copies).then_some((0, 0))).collect()
}

/// Gives the proof servers that held every auditor's cosignature for the last batch.
fn check_cosignatures<'a>(
    story: &'a [Event],
    chain: &Chain,
    report: &mut Report,
) -> BTreeSet<&'a str> {
    let mut cosigned = BTreeSet::new();
    for event in story {
        let Event::Attested { prover, batch, json } = event else { continue };
        let cosigners = || chain.cosigners(*batch, &serde_json::from_str(json)?);
        let what = || format!("{prover}, batch {batch}");
        let Some(cosigners) = report.require(Rule::BadCosignature, what, cosigners()) else {
            continue;
        };
        report.count("cosignatures", cosigners.len() as u64);
        if *batch == chain.newest() && cosigners.len() == chain.trust.auditors.len() {
            cosigned.insert(prover.as_str());
        }
    }
    cosigned
}

impl Report {
    fn count(&mut self, figure: &str, more: u64) {
        match self.figures.get_mut(figure) {
            Some(count) => *count += more,
            None => drop(self.figures.insert(figure.into(), more)),
        }
    }

    fn note_gaps(&mut self, between: &str, times: &[Time]) {
        let gaps = times.windows(2).map(|pair| (pair[0], pair[1] - pair[0]));
        let longest = gaps.clone().map(|(_, length)| length).max().unwrap_or(0);
        self.count(&format!("longest gap between {between}, ms"), longest / 1000);
        let long = gaps
            .filter(|(_, length)| *length > LONG_GAP_US)
            .map(|(from, length)| format!("{} ms from {} ms", length / 1000, from / 1000));
        self.gaps.insert(between.into(), long.collect());
    }

    fn breach(&mut self, rule: Rule, example: String) {
        self.add(rule, Violations { count: 1, examples: vec![example] });
    }

    fn require<T>(&mut self, rule: Rule, what: impl Fn() -> String, check: Result<T>) -> Option<T> {
        check.map_err(|fault| self.breach(rule, format!("{}: {fault:#}", what()))).ok()
    }

    fn add(&mut self, rule: Rule, more: Violations) {
        let violations = self.violations.entry(rule).or_default();
        violations.count += more.count;
        violations.examples.extend(more.examples);
        violations.examples.truncate(EXAMPLES);
    }

    fn absorb(&mut self, other: Self) {
        other.figures.into_iter().for_each(|(figure, more)| self.count(&figure, more));
        other.violations.into_iter().for_each(|(rule, more)| self.add(rule, more));
    }
}
