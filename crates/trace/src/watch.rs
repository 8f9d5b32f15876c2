//! Traces every batch once, as it is cosigned.

use std::collections::BTreeMap;
use std::time::Duration;

use rootbook_rpc::{MOST_NOTES, Transport};
use tokio::time::Instant;

use crate::{Auditors, Trace, gather};

/// For an auditor's note, which follows its cosignature. One of an earlier release sends none.
const NOTE_PATIENCE: Duration = Duration::from_millis(1500);
/// A batch that is not cosigned by then is given out as far as it has got.
const COSIGNING_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Watcher {
    /// The oldest batch that has not been given out.
    next: Option<u64>,
    /// Since when each later one has been known, or known to be cosigned.
    since: BTreeMap<u64, (bool, Instant)>,
}

/// What one look found, oldest first.
#[derive(Default)]
pub struct Look {
    /// Each batch is here once.
    pub finished: Vec<Trace>,
    /// These may yet change, or are from before the first look.
    pub others: Vec<Trace>,
}

impl Look {
    /// Whether another look is likely to find more at once.
    pub fn is_full(&self) -> bool {
        self.finished.len() >= MOST_NOTES / 2
    }
}

impl Watcher {
    /// Looks at the batches up to `newest`, or at as many as one call takes.
    pub async fn look(&mut self, transport: &Transport, newest: u64) -> Look {
        // A restore from a backup can take the ledger back.
        let Some(next) = self.next.filter(|&next| next <= newest + MOST_NOTES as u64) else {
            self.next = Some(newest + 1);
            let gathered = gather(transport, 0..=newest, Auditors::Decider).await;
            let others = gathered.batches.keys().filter_map(|&batch| Trace::of(&gathered, batch));
            return Look { finished: Vec::new(), others: others.collect() };
        };
        let batches = next..=newest.min(next + MOST_NOTES as u64 - 1);
        let mut look = Look::default();
        if batches.is_empty() {
            return look;
        }
        let gathered = gather(transport, batches.clone(), Auditors::Decider).await;
        for batch in batches {
            let trace = Trace::of(&gathered, batch);
            let is_overtaken = gathered.newest_cosigned > Some(batch) && gathered.silent.is_empty();
            if self.is_settled(batch, trace.as_ref(), is_overtaken) && self.next == Some(batch) {
                self.since.remove(&batch);
                self.next = Some(batch + 1);
                look.finished.extend(trace);
            } else {
                look.others.extend(trace);
            }
        }
        look
    }

    fn is_settled(&mut self, batch: u64, trace: Option<&Trace>, is_overtaken: bool) -> bool {
        let is_cosigned = trace.is_some_and(|trace| trace.is_cosigned);
        let since = self.since.entry(batch).or_insert((is_cosigned, Instant::now()));
        if is_cosigned && !since.0 {
            *since = (true, Instant::now());
        }
        let patience = match trace {
            Some(trace) if trace.is_whole() => Duration::ZERO,
            _ if is_cosigned || is_overtaken => NOTE_PATIENCE,
            _ => COSIGNING_PATIENCE,
        };
        since.1.elapsed() >= patience
    }
}
