//! A proof server that has begun to answer goes on answering, whatever befalls other nodes.
//!
//! Only the server knows whether it is catching up or lacks a batch. But its own earlier answers show
//! that it was not, and that stays so until a fault strikes it. So this needs a record of every fault.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeBounds;

use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Ask, Fault, NEVER, Record, Reply, Span, Time};

/// How a server says that it is overloaded.
const OVERLOADED: &str = "at its limit";
/// By promise 3, a stale server says this with a 503 where a fresh one says 404.
const LACKS_AND_IS_STALE: [&str; 2] = ["is not here yet", "is stale"];
const SEAL_TO_HEADER_US: Time = 1_000_000;

#[derive(Default)]
pub struct Servers(HashMap<String, Server>);

struct Server {
    /// From one of its starts to the next.
    running: Stretches,
    /// From one fault that strikes it to the next.
    spared: Stretches,
    /// From any fault to the next. Only fresh answers count in these.
    quiet: Stretches,
}

impl Servers {
    /// Takes the asks in the order of the record, which is that of their ends.
    pub fn check(&mut self, ask: &Ask, facts: &Facts, findings: &mut Findings) {
        if !facts.record.has_every_fault() {
            return;
        }
        let server = self.0.entry(ask.prover.clone());
        let server = server.or_insert_with(|| Server::new(&ask.prover, facts.record));
        if let Some((rule, detail)) = server.judge(ask, facts) {
            let detail = format!("{}, asked for batch {:?}: {detail}", ask.prover, ask.batch);
            findings.breach(rule, ask.span.began, detail);
        }
        let is_owed = server.is_owed(ask, facts);
        findings.count("requests that were owed an answer", is_owed.into());
        if let (None, Some(position)) = (ask.batch, ask.reply.position()) {
            server.running.note(position.batch, ask.span);
            server.spared.note(position.batch, ask.span);
            if !position.stale {
                server.quiet.note(position.batch, ask.span);
            }
        }
    }
}

impl Server {
    fn new(name: &String, record: &Record) -> Self {
        let starts = record.starts.iter().filter(|it| it.node == *name);
        let starts = starts.map(|it| Span { began: it.at, ended: it.at });
        // Damage can lie unseen, and be repaired at any later time.
        let lasting =
            |it: &Fault| if it.damages() { Span { ended: NEVER, ..it.span } } else { it.span };
        let own = record.faults.iter().filter(|it| it.nodes.contains(name)).map(lasting);
        Self {
            running: Stretches::between(starts.clone()),
            spared: Stretches::between(own.chain(starts)),
            quiet: Stretches::between(record.faults.iter().map(lasting)),
        }
    }

    /// One that has fallen out of the window may have to start again from a snapshot.
    fn is_owed(&self, ask: &Ask, facts: &Facts) -> bool {
        let (oldest, wanted) =
            (facts.oldest_in_window(ask.span.ended), ask.batch.unwrap_or(u64::MAX));
        oldest <= wanted && self.spared.gave(oldest..=wanted, ask.span)
    }

    fn judge(&self, ask: &Ask, facts: &Facts) -> Option<(Rule, String)> {
        // On a real machine, other programs can hold up a server for any time.
        let is_timed = facts.record.setup.is_simulated;
        let is_owed = || self.is_owed(ask, facts);
        // A seal that is not published yet can put it behind, and so can a ledger that has lost batches.
        let is_level = |batch| {
            facts.record.disk_losses.is_empty()
                && batch >= facts.chain.known_at(ask.span.ended + SEAL_TO_HEADER_US)
        };
        let refused = |how: &str| Some((Rule::GoodRequestRefused, format!("{how}, for no cause")));
        match (&ask.reply, ask.batch, ask.reply.position()) {
            (Reply::Silence, ..) if is_timed && is_owed() => refused("silence"),
            (Reply::Refused(status, words), Some(batch), _)
                if *status == 404
                    || *status == 503 && LACKS_AND_IS_STALE.iter().all(|it| words.contains(it)) =>
            {
                refused(words).filter(|_| self.spared.gave(batch.., ask.span))
            }
            (Reply::Refused(503, words), ..) if !words.contains(OVERLOADED) && is_owed() => {
                refused(words)
            }
            (_, None, Some(it))
                if it.stale && is_timed && is_level(it.batch) && self.quiet.gave(.., ask.span) =>
            {
                Some((Rule::StaleInTouch, format!("at batch {}", it.batch)))
            }
            (_, None, Some(it)) if !it.stale && self.running.gave(it.batch + 1.., ask.span) => {
                Some((Rule::OldAnswerCalledFresh, format!("it went back to batch {}", it.batch)))
            }
            _ => None,
        }
    }
}

/// The times between breaks, and what a server gave as its newest in each.
struct Stretches {
    /// In order, and apart.
    breaks: Vec<Span>,
    /// For the stretch before each break and the last, when each batch was first given.
    given: Vec<BTreeMap<u64, Time>>,
}

impl Stretches {
    fn between(spans: impl Iterator<Item = Span>) -> Self {
        let (mut spans, mut breaks) = (Vec::from_iter(spans), Vec::<Span>::new());
        spans.sort_by_key(|span| span.began);
        for span in spans {
            match breaks.last_mut().filter(|last| span.began <= last.ended) {
                Some(last) => last.ended = last.ended.max(span.ended),
                None => breaks.push(span),
            }
        }
        Self { given: vec![BTreeMap::new(); breaks.len() + 1], breaks }
    }

    /// The stretch that holds all of `span`.
    fn around(&self, span: Span) -> Option<usize> {
        let next = self.breaks.partition_point(|it| it.ended < span.began);
        self.breaks.get(next).is_none_or(|it| it.began > span.ended).then_some(next)
    }

    fn note(&mut self, batch: u64, span: Span) {
        if let Some(stretch) = self.around(span) {
            self.given[stretch].entry(batch).or_insert(span.ended);
        }
    }

    /// Whether it gave one of `batches` before `span`, with no break from then to the span's end.
    fn gave(&self, batches: impl RangeBounds<u64>, span: Span) -> bool {
        let stretch = self.around(span);
        stretch.is_some_and(|it| self.given[it].range(batches).any(|(_, &at)| at < span.began))
    }
}
