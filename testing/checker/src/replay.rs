//! Replays the history in the model. Each batch must be the whole of one submit that was closed,
//! that came in turn, and that nobody was told had failed.

use std::collections::{BTreeMap, HashMap};

use rootbook_workload::Books;

use crate::chain::Chain;
use crate::findings::{Findings, Rule};
use crate::model::{Model, Writes};
use crate::record::{Answer, Fault, Question, Reason, Record, Span, Submit, Time, Way};
use crate::spec::Header;

/// How long a leader goes by what a silent peer's clock last showed.
const CLOCK_READING_US: Time = 60_000_000;

pub struct Replayed<'a> {
    /// From genesis.
    pub batches: Vec<ReplayedBatch<'a>>,
    pub by_id: BTreeMap<u64, Calls<'a>>,
    /// By a submit's call and the batch that it would follow. They are worked out only for ids that
    /// were rejected for an overdraft or a limit.
    pub trials: BTreeMap<(u64, u64), Trial>,
}

/// What a submit would do to the books.
#[derive(PartialEq, Eq)]
pub enum Trial {
    Overdraws {
        row: usize,
    },
    /// The total of each asset, by the workload's number for it.
    Moves(Vec<i128>),
}

pub struct ReplayedBatch<'a> {
    pub applied: Option<&'a Submit>,
    /// The batch cannot have been published before this.
    pub first_sent: Time,
    pub entries: u64,
    /// By the workload's number for each asset.
    pub totals: Vec<u128>,
}

/// All that the exchange said and heard about one id.
#[derive(Default)]
pub struct Calls<'a> {
    pub submits: Vec<&'a Submit>,
    pub questions: Vec<&'a Question>,
}

impl<'a> Calls<'a> {
    pub fn answers(&self) -> impl Iterator<Item = (Span, &'a Answer)> + Clone {
        let submits = self.submits.iter().map(|it| (it.span, &it.answer));
        submits.chain(self.questions.iter().map(|it| (it.span, &it.answer)))
    }

    /// Whether the exchange was told that this submit can never apply, and the ledger must still
    /// have known that `at` that time. A rejection is only as durable as the disks that hold it.
    pub fn is_ended(&self, submit: &Submit, at: Time, record: &Record) -> bool {
        let binds = |span: Span, answer: &Answer| {
            answer.is_rejected() && record.must_remember(submit.span.began, span.ended.max(at))
        };
        let since = submit.under_way_at.min(submit.span.ended);
        let ends_it = |it: &&Question| it.span.began > since && binds(it.span, &it.answer);
        let came_before = |(span, answer): (Span, &Answer)| {
            answer.is_rejected() && span.ended < submit.span.began
        };
        submit.follows_rejected
            || binds(submit.span, &submit.answer)
            || self.questions.iter().any(ends_it)
            || submit.way == Way::BareFile && self.answers().any(came_before)
    }
}

pub fn run<'a>(record: &'a Record, chain: &Chain, findings: &mut Findings) -> Replayed<'a> {
    let mut by_id: BTreeMap<u64, Calls> = BTreeMap::new();
    chain.headers.iter().chain(&chain.fork).for_each(|it| _ = by_id.entry(it.id).or_default());
    record.submits.iter().for_each(|it| by_id.entry(it.id).or_default().submits.push(it));
    record.questions.iter().for_each(|it| by_id.entry(it.id).or_default().questions.push(it));
    let mut to_try: HashMap<Option<u64>, Vec<&Submit>> = HashMap::new();
    let goes_by_books = |answer: &Answer| answer.reason().is_some_and(Reason::goes_by_books);
    for calls in by_id.values().filter(|it| it.answers().any(|it| goes_by_books(it.1))) {
        calls.submits.iter().for_each(|it| to_try.entry(it.after).or_default().push(it));
    }
    let samples: HashMap<_, _> = record.samples.iter().map(|it| (it.batch, it)).collect();

    let books = &record.setup.books;
    let mut model = Model::at_genesis(&record.setup, chain.headers[0].slice_bits);
    let (mut batches, mut trials, mut last) = (Vec::new(), BTreeMap::new(), None);
    for (header, &seen_at) in chain.headers.iter().zip(&chain.seen_at) {
        let mut applied = None;
        if let Some(last) = last.replace(header) {
            let step = Step { record, books, last, header, seen_at, calls: &by_id[&header.id] };
            if let Some((second, fork)) = chain.fork.as_ref().zip(record.fork.as_ref())
                && second.batch == header.batch
            {
                let step =
                    Step { header: second, seen_at: fork.at, calls: &by_id[&second.id], ..step };
                let (_, undo) = step.apply(&mut model, findings);
                model.write(&undo);
            }
            applied = step.apply(&mut model, findings).0;
            applied.into_iter().for_each(|submit| count(submit, books, findings));
        } else if model.tree.hash != header.post_root {
            findings.breach(Rule::WrongRoot, seen_at, "genesis".into());
        }
        if let Some(sample) = samples.get(&header.batch) {
            findings.count("deltas", 1);
            let what = || format!("batch {}", header.batch);
            findings.require(Rule::WrongDelta, seen_at, what, model.compare(sample, header));
        }
        for submit in [Some(header.id), None].iter().filter_map(|it| to_try.get(it)).flatten() {
            let trial = match model.net(&submit.rows.batch(books)) {
                Ok(writes) => Trial::Moves(model.movement(&writes)),
                Err(row) => Trial::Overdraws { row },
            };
            trials.insert((submit.call, header.batch), trial);
        }
        let sent = by_id[&header.id].submits.iter().map(|submit| submit.span.began).min();
        let sent_before = batches.last().map_or(0, |it: &ReplayedBatch| it.first_sent);
        batches.push(ReplayedBatch {
            applied,
            first_sent: sent.filter(|_| header.batch > 0).unwrap_or(0).max(sent_before),
            entries: model.tree.count,
            totals: model.totals_by_asset(),
        });
    }
    Replayed { batches, by_id, trials }
}

fn count(submit: &Submit, books: &Books, findings: &mut Findings) {
    findings.count(&format!("batches: {:?}", submit.way), 1);
    findings.count("changes", submit.rows.batch(books).rows.len() as u64);
    if let Some(term) = submit.attempts.resumed_in {
        let leader = if term > submit.attempts.term { "a new" } else { "the same" };
        findings.count(&format!("batches carried on under {leader} leader"), 1);
    }
}

/// From one header to the next.
struct Step<'a, 'b> {
    record: &'a Record,
    books: &'a Books,
    last: &'b Header,
    header: &'b Header,
    seen_at: Time,
    calls: &'b Calls<'a>,
}

impl<'a> Step<'a, '_> {
    /// Applies the submit that gives the header's root, or else the likeliest, so that one wrong
    /// header does not spoil the next. Gives it, and the writes that undo it.
    fn apply(&self, model: &mut Model, findings: &mut Findings) -> (Option<&'a Submit>, Writes) {
        let Self { header, seen_at, .. } = *self;
        let mut breach = |rule, detail: &str| {
            findings.breach(
                rule,
                seen_at,
                format!("batch {} (id {}){detail}", header.batch, header.id),
            );
        };
        let net = |it: &&'a Submit| Some((*it, model.net(&it.rows.batch(self.books)).ok()?));
        let mut candidates: Vec<_> = self.calls.submits.iter().filter_map(net).collect();
        // Two submits of an id can give one root. One that was called saved has the first claim.
        candidates.sort_by_key(|(it, _)| (self.objection(it).is_some(), !it.answer.is_saved()));
        for (submit, writes) in &candidates {
            let undo = model.write(writes);
            if model.tree.hash != header.post_root {
                model.write(&undo);
                continue;
            }
            let alike = candidates.iter().filter(|(_, other)| other == writes).map(|it| it.0);
            let mut alike = alike.filter(|it| self.objection(it).is_none());
            if let Some(rule) = self.objection(submit) {
                breach(rule, "");
            } else if !alike.any(|it| self.has_time_of(it)) {
                let (time_ms, Submit { earliest_ms, latest_ms, .. }) = (header.time_ms, submit);
                breach(
                    Rule::WrongTime,
                    &format!(": {time_ms}, closed {earliest_ms} to {latest_ms}"),
                );
            }
            return (Some(submit), undo);
        }
        breach(Rule::WrongRoot, " is the result of no submit");
        let was_abandoned = self.record.abandoned.iter().any(|it| it.id == header.id);
        if (was_abandoned || !self.calls.submits.is_empty())
            && self.calls.submits.iter().all(|submit| submit.closed_at.is_none())
        {
            breach(Rule::UnclosedBatchApplied, "");
        }
        candidates
            .first()
            .map_or((None, Vec::new()), |(it, writes)| (Some(it), model.write(writes)))
    }

    /// The rule that is broken if this is the submit that was applied.
    fn objection(&self, submit: &Submit) -> Option<Rule> {
        if submit.closed_at.is_none_or(|at| at > self.seen_at) {
            Some(Rule::UnclosedBatchApplied)
        } else if self.calls.is_ended(submit, self.seen_at, self.record) {
            Some(Rule::RejectedBatchApplied)
        } else {
            submit.after.is_some_and(|after| after != self.last.id).then_some(Rule::OutOfTurn)
        }
    }

    /// Regulators name a batch by its time, so that must be its stated close, unless time would then
    /// fall. Ledger clocks that are behind can hold it back, but none can put it forward.
    fn has_time_of(&self, submit: &Submit) -> bool {
        let may_hold_back = |fault: &Fault| {
            fault.kind.starts_with("clock-jump")
                && fault.span.began <= self.seen_at
                && Some(fault.span.ended + CLOCK_READING_US) >= submit.closed_at
        };
        let time_ms = self.header.time_ms;
        time_ms <= submit.latest_ms.max(self.last.time_ms)
            && (time_ms >= submit.earliest_ms || self.record.faults.iter().any(may_hold_back))
    }
}
