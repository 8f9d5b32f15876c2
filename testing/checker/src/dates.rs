//! A header's time is when the exchange closed its batch.

use std::collections::BTreeMap;

use crate::chain::Chain;
use crate::history::{Fault, History};
use crate::record::Micros;
use crate::report::{Findings, Promise};

/// Between the record's steady clock and the wall clock beside it.
const DRIFT: Micros = 250_000;
/// How long a leader goes by what a silent peer's clock last showed.
const READING_LASTS: Micros = 60_000_000;

pub fn check(history: &History, chain: &Chain, findings: &mut Findings) {
    let mut handed_over = BTreeMap::<_, Vec<_>>::new();
    for call in history.calls.iter().filter(|call| call.closing_at != Micros::MAX) {
        let span = call.closing_at..=call.closed_at.min(call.ended_at);
        handed_over.entry(call.id).or_default().push(span);
    }
    for (pair, &seen_at) in chain.headers.windows(2).zip(chain.seen_at.iter().skip(1)) {
        let (previous, time) = (pair[0].time_ms * 1000, pair[1].time_ms * 1000);
        let Some(spans) = handed_over.get(&pair[1].id) else { continue };
        let fits = spans.iter().any(|span| {
            // Ledger clocks that are behind can hold a time back, but none can put it forward.
            let may_hold_back = |fault: &Fault| {
                fault.kind.starts_with("clock-jump")
                    && fault.began_at <= seen_at
                    && fault.ended_at + READING_LASTS >= *span.start()
            };
            time <= previous.max(span.end() + DRIFT)
                && (time + DRIFT >= *span.start() || history.faults.iter().any(may_hold_back))
        });
        if !fits {
            findings.add(Promise::Saved, seen_at, "wrong time", || {
                format!("batch {} is dated {time}, but was closed in {spans:?}", pair[1].batch)
            });
        }
    }
}
