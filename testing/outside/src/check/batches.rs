//! Promises 1 and 2: replays the history, and holds every answer to the exchange against it.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};

use super::{Report, Rule, chain::Chain, model::Model, polls};
use crate::{
    books::ASSETS,
    event::{Answer, Event, Poll, Rows, Setup, Span, Submit, Time, Way},
    spec::Header,
};

/// What the model says of one batch.
pub struct Replayed {
    /// The batch cannot have been published before this.
    pub first_sent: Time,
    /// The close times of the submits that may have been the one applied.
    pub closes_ms: Vec<u64>,
    pub entries: u64,
    pub totals: [u128; ASSETS],
}

/// All that the exchange said and heard about one id.
#[derive(Default)]
struct Dealings<'a> {
    submits: Vec<&'a Submit>,
    outcomes: Vec<(Span, &'a Answer)>,
    was_abandoned: bool,
}

impl Dealings<'_> {
    fn may_apply(&self, submit: &Submit) -> bool {
        let is_rejected = |answer: &Answer| matches!(answer, Answer::Rejected { .. });
        let ends_it = |(span, answer): &(Span, &Answer)| {
            is_rejected(answer) && span.began > submit.span.began
        };
        let came_before =
            |(span, answer): (Span, &Answer)| is_rejected(answer) && span.ended < submit.span.began;
        let is_fenced = self.outcomes.iter().any(ends_it)
            || submit.way == Way::BareFile && self.answers().any(came_before);
        submit.is_closed && !is_rejected(&submit.answer) && !submit.follows_rejected && !is_fenced
    }

    fn answers(&self) -> impl Iterator<Item = (Span, &Answer)> {
        let submits = self.submits.iter().map(|submit| (submit.span, &submit.answer));
        submits.chain(self.outcomes.iter().copied())
    }

    fn has_saved_rows(&self, submit: &Submit) -> bool {
        self.applied().is_some_and(|applied| same(&applied.rows, &submit.rows))
    }

    fn closes_ms(&self, published_by: Time) -> Vec<u64> {
        let fits = |submit: &&&Submit| {
            self.may_apply(submit)
                && submit.span.began < published_by
                && self.has_saved_rows(submit)
        };
        self.submits.iter().filter(fits).map(|submit| submit.closed_ms).collect()
    }

    /// The exchange changes an id's rows only after a rejection, so any survivor has the right ones.
    /// Rivals under one id each go on until they are answered.
    fn applied(&self) -> Option<&Submit> {
        let survivors = || self.submits.iter().copied().filter(|submit| self.may_apply(submit));
        survivors()
            .find(|submit| matches!(submit.answer, Answer::Saved { .. }))
            .or(survivors().next_back())
    }
}

pub fn check(story: &[Event], setup: &Setup, chain: &Chain, report: &mut Report) -> Vec<Replayed> {
    let mut by_id: HashMap<u64, Dealings> = HashMap::new();
    let mut overdrafts: HashMap<u64, Vec<&Submit>> = HashMap::new();
    let mut samples = HashMap::new();
    let mut polls = Vec::new();
    for event in story {
        match event {
            Event::Submit(submit) => {
                by_id.entry(submit.id).or_default().submits.push(submit);
                if matches!(&submit.answer, Answer::Rejected { code, .. } if code == "overdraft") {
                    overdrafts.entry(submit.after).or_default().push(submit);
                }
            }
            Event::Outcome { id, span, answer } => {
                by_id.entry(*id).or_default().outcomes.push((*span, answer));
            }
            Event::Abandoned(it) => by_id.entry(it.id).or_default().was_abandoned = true,
            Event::Poll(poll) => polls.push(poll),
            Event::Sample(sample) => drop(samples.insert(sample.batch, sample)),
            _ => {}
        }
    }

    let mut model = Model::at_genesis(setup, chain.headers[0].slice_bits);
    let mut replayed = Vec::new();
    for header in &chain.headers {
        let what = format!("batch {} (id {})", header.batch, header.id);
        let dealings = by_id.entry(header.id).or_default();
        if let Some(last) = header.batch.checked_sub(1) {
            apply(&mut model, dealings, &chain.headers[last as usize], &what, report);
        }
        if model.tree.hash != header.post_root {
            report.breach(Rule::WrongRoot, what.clone());
        }
        if let Some(sample) = samples.get(&header.batch) {
            report.count("deltas", 1);
            report.require(Rule::WrongDelta, || what.clone(), model.compare(sample, header));
        }
        for submit in overdrafts.remove(&header.id).unwrap_or_default() {
            let row = model.net(&submit.rows).err().map(|row| row as u64);
            if !matches!(submit.answer, Answer::Rejected { row: named, .. } if row.is_some() && named == row)
            {
                report.breach(Rule::FalseReason, format!("id {}: overdrawn at {row:?}", submit.id));
            }
        }
        replayed.push(Replayed {
            closes_ms: dealings.closes_ms(chain.seen_at[header.batch as usize]),
            first_sent: dealings.submits.iter().map(|submit| submit.span.began).min().unwrap_or(0),
            entries: model.tree.count,
            totals: model.totals_by_asset(),
        });
    }
    for (id, dealings) in &by_id {
        check_answers(*id, dealings, chain, &polls, report);
    }
    replayed
}

fn apply(model: &mut Model, dealings: &Dealings, last: &Header, what: &str, report: &mut Report) {
    let Some(submit) = dealings.applied() else {
        let was_closed = dealings.submits.iter().any(|submit| submit.is_closed);
        let was_opened = dealings.was_abandoned || !dealings.submits.is_empty();
        let is_unclosed = was_opened && !was_closed;
        let rule =
            if is_unclosed { Rule::UnclosedBatchApplied } else { Rule::RejectedBatchApplied };
        return report.breach(rule, what.into());
    };
    if submit.after != last.id {
        report.breach(Rule::OutOfTurn, format!("{what} had to follow id {}", submit.after));
    }
    report.count("batches", 1);
    report.count(&format!("batches: {:?}", submit.way), 1);
    if let Some(term) = submit.resumed_in {
        let leader = if term > submit.term { "a new" } else { "the same" };
        report.count(&format!("batches carried on under {leader} leader"), 1);
    }
    report.count("changes", submit.rows.rows.len() as u64);
    match model.net(&submit.rows) {
        Ok(balances) => model.set(balances),
        Err(row) => report.breach(Rule::WrongRoot, format!("{what} overdraws at row {row}")),
    }
}

fn check_answers(
    id: u64,
    dealings: &Dealings,
    chain: &Chain,
    polls: &[&Poll],
    report: &mut Report,
) {
    let header = chain.header_of_id(id);
    let was_saved_by = |time| header.is_some_and(|header| chain.known_at(time) >= header.batch);
    for (_, answer) in dealings.answers() {
        match answer {
            Answer::Saved { batch, root, .. } => {
                let kept = header.map(|header| (header.batch, hex::encode(header.post_root)));
                if kept != Some((*batch, root.clone())) {
                    report.breach(Rule::SavedBatchLost, format!("id {id}, as batch {batch}"));
                }
            }
            Answer::Rejected { code, .. } => report.count(&format!("rejected: {code}"), 1),
            Answer::Unknown => {}
        }
    }
    for (span, answer) in &dealings.outcomes {
        report.count("outcomes", 1);
        if matches!(answer, Answer::Rejected { .. }) && was_saved_by(span.began) {
            report.breach(Rule::SavedIdCalledRejected, format!("id {id}, at {span:?}"));
        }
    }
    for submit in &dealings.submits {
        let what = || format!("id {id}, at {:?}", submit.span);
        if submit.ticket == 0 && submit.attempts > 0 && submit.way != Way::BareFile {
            report.count("submits with ticket 0", 1);
        }
        let is_repeat = was_saved_by(submit.span.began);
        let has_saved_rows = || dealings.has_saved_rows(submit);
        match &submit.answer {
            Answer::Saved { .. } if !submit.is_closed => {
                report.breach(Rule::UnclosedBatchApplied, what());
            }
            Answer::Saved { .. } if !has_saved_rows() => {
                report.breach(Rule::SavedWithOtherRows, what());
            }
            Answer::Saved { .. } if !dealings.may_apply(submit) => {
                report.breach(Rule::RejectedBatchApplied, what());
            }
            Answer::Rejected { code, .. } if is_repeat => {
                if has_saved_rows() {
                    report.breach(Rule::SavedIdCalledRejected, what());
                } else if code != "saved_with_other_rows" {
                    report.breach(Rule::FalseReason, format!("{}: {code}", what()));
                }
            }
            Answer::Rejected { code, .. } => {
                report.require(
                    Rule::FalseReason,
                    what,
                    check_reason(code, submit, dealings, chain, polls),
                );
            }
            _ => {}
        }
    }
}

/// The exchange waits for each id before it sends the next, so few reasons can be true.
fn check_reason(
    code: &str,
    submit: &Submit,
    dealings: &Dealings,
    chain: &Chain,
    polls: &[&Poll],
) -> Result<()> {
    let is_after_saved = chain.header_of_id(submit.after).is_some();
    match code {
        // Replay has checked the row.
        "overdraft" => ensure!(is_after_saved, "an overdraft of books that never were"),
        "not_after" => ensure!(!is_after_saved, "it does follow the last saved id"),
        "after_rejected" => {
            ensure!(submit.follows_rejected, "it follows nothing that was rejected")
        }
        "fenced" => ensure!(
            may_be_fenced(submit, dealings, polls),
            "fenced by nothing, with ticket {}",
            submit.ticket
        ),
        "saved_with_other_rows" => {
            let is_rival =
                |it: &&Submit| it.span.began < submit.span.ended && dealings.has_saved_rows(it);
            ensure!(chain.header_of_id(submit.id).is_some(), "the id was never saved");
            ensure!(!dealings.has_saved_rows(submit), "these are the rows that were saved");
            ensure!(dealings.submits.iter().any(is_rival), "no other rows had been sent");
        }
        // The client's own word for a 507, which nothing outside can confirm.
        "disk_full" => {}
        _ => bail!("rejected as {code}"),
    }
    Ok(())
}

/// An `outcome` or a rejection for the id must have come after the submit began, or seem to have.
fn may_be_fenced(submit: &Submit, dealings: &Dealings, polls: &[&Poll]) -> bool {
    let Span { began, ended } = submit.span;
    let mut questions = dealings.outcomes.iter().filter(|(span, _)| span.began < ended);
    if questions.clone().any(|(span, _)| span.ended > began) {
        return true;
    }
    if submit.way == Way::BareFile {
        let may_be_rejected = |it: &&Submit| {
            it.span.began < began && (it.is_faulty || matches!(it.answer, Answer::Rejected { .. }))
        };
        return questions.next().is_some() || dealings.submits.iter().any(may_be_rejected);
    }
    let last_asked = questions.next_back().map(|(span, _)| span.began);
    // A rejection that nobody heard also sets a fence. A ticket of 0 was due to no attempt of ours.
    let may_be_rejected = |it: &Submit| it.is_faulty || last_asked.is_some();
    let was_retried = submit.ticket != 0 && submit.attempts > 1 && submit.is_faulty;
    let was_given_up = dealings.submits.iter().any(|other| {
        other.span.began < began
            && other.is_closed
            && matches!(other.answer, Answer::Unknown)
            && may_be_rejected(other)
    });
    // A majority saw the question, and its time is lost only if all of those restart or are cut off.
    let was_misdated = submit.ticket == 0
        && submit.met_new_leader
        && last_asked
            .is_some_and(|began| !polls::most_stayed(polls, Span { began, ended }, submit.term));
    was_retried || was_given_up || was_misdated
}

fn same(one: &Rows, other: &Rows) -> bool {
    let sorted = |rows: &Rows| {
        let mut sorted: Vec<_> =
            rows.rows.iter().map(|(entry, amount)| (entry.0, *amount)).collect();
        sorted.sort_unstable();
        (rows.are_balances, sorted)
    };
    one == other || sorted(one) == sorted(other)
}
