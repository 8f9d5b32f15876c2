//! Promises 1 and 2: replays the history, and holds every answer to the exchange against it.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};

use super::{Report, Rule, chain::Chain, model::Model};
use crate::{
    books::ASSETS,
    event::{Answer, Event, Rows, Setup, Span, Submit, Time},
    spec::Header,
};

/// What the model says of one batch.
pub struct Replayed {
    /// The batch cannot have been published before this.
    pub first_sent: Time,
    pub entries: u64,
    pub totals: [u128; ASSETS],
}

/// All that the exchange said and heard about one id.
#[derive(Default)]
struct Dealings<'a> {
    submits: Vec<&'a Submit>,
    outcomes: Vec<(Span, &'a Answer)>,
}

impl Dealings<'_> {
    fn may_apply(&self, submit: &Submit) -> bool {
        let is_rejected = |answer: &Answer| matches!(answer, Answer::Rejected { .. });
        let ends_it = |(span, answer): &(Span, &Answer)| {
            is_rejected(answer) && span.began > submit.span.began
        };
        !is_rejected(&submit.answer)
            && !submit.follows_rejected
            && !self.outcomes.iter().any(ends_it)
    }

    /// The exchange changes an id's rows only after a rejection, so any survivor has the right ones.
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
        if model.tree.hash() != header.post_root {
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
            first_sent: dealings.submits.iter().map(|submit| submit.span.began).min().unwrap_or(0),
            entries: model.tree.count(),
            totals: model.totals_by_asset(),
        });
    }
    for (id, dealings) in &by_id {
        check_answers(*id, dealings, chain, report);
    }
    replayed
}

fn apply(model: &mut Model, dealings: &Dealings, last: &Header, what: &str, report: &mut Report) {
    let Some(submit) = dealings.applied() else {
        return report.breach(Rule::RejectedBatchApplied, what.into());
    };
    if submit.after != last.id {
        report.breach(Rule::OutOfTurn, format!("{what} had to follow id {}", submit.after));
    }
    report.count("batches", 1);
    report.count("changes", submit.rows.rows.len() as u64);
    match model.net(&submit.rows) {
        Ok(balances) => model.set(balances),
        Err(row) => report.breach(Rule::WrongRoot, format!("{what} overdraws at row {row}")),
    }
}

fn check_answers(id: u64, dealings: &Dealings, chain: &Chain, report: &mut Report) {
    let header = chain.header_of_id(id);
    let was_saved_by = |time| header.is_some_and(|header| chain.known_at(time) >= header.batch);
    let answers = dealings.submits.iter().map(|submit| &submit.answer);
    for answer in answers.chain(dealings.outcomes.iter().map(|outcome| outcome.1)) {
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
        let is_repeat = was_saved_by(submit.span.began);
        let has_saved_rows = || dealings.applied().is_some_and(|it| same(&it.rows, &submit.rows));
        match &submit.answer {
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
                    check_reason(code, submit, dealings, chain),
                );
            }
            _ => {}
        }
    }
}

/// The exchange waits for each id before it sends the next, so few reasons can be true.
fn check_reason(code: &str, submit: &Submit, dealings: &Dealings, chain: &Chain) -> Result<()> {
    let is_after_saved = chain.header_of_id(submit.after).is_some();
    match code {
        // Replay has checked the row.
        "overdraft" => ensure!(is_after_saved, "an overdraft of books that never were"),
        "not_after" => ensure!(!is_after_saved, "it does follow the last saved id"),
        "after_rejected" => {
            ensure!(submit.follows_rejected, "it follows nothing that was rejected")
        }
        "fenced" => {
            let was_asked =
                dealings.outcomes.iter().any(|(span, _)| span.ended > submit.span.began);
            // A rejection that nobody heard also sets a fence: of an attempt that was given up.
            let was_given_up = submit.attempts > 1
                || dealings.submits.iter().any(|other| matches!(other.answer, Answer::Unknown));
            // Nodes that restart lose the time of an earlier `outcome`, and the ticket is then 0.
            // A submit that meets a full disk asks for its own.
            let met_full_disk = |other: &&Submit| {
                other.span.began < submit.span.ended
                    && matches!(&other.answer, Answer::Rejected { code, .. } if code == "disk_full")
            };
            let was_asked_before =
                !dealings.outcomes.is_empty() || dealings.submits.iter().any(met_full_disk);
            let was_misdated = was_asked_before && submit.met_new_leader && submit.ticket == 0;
            ensure!(
                was_asked || was_given_up || was_misdated,
                "fenced by nothing, with ticket {}",
                submit.ticket
            );
        }
        // The client's own word for a 507, which nothing outside can confirm.
        "disk_full" => {}
        _ => bail!("rejected as {code}"),
    }
    Ok(())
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
