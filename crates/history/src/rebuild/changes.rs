//! The net effect of a run of deltas: each changed entry's last value.

use std::sync::Arc;
use std::time::Duration;

use rootbook_feed::Batch;
use rootbook_hash::{Hashable, Lanes};
use rootbook_io::Lane;
use rootbook_protocol::{BatchNumber, Form, OpenRecord, SliceRange, decode_slice};
use tokio::time::timeout;

use super::Entry;
use crate::{Past, PastError};

/// The feed's client waits for ever for a source to come back, which a rebuild must not.
const PATIENCE: Duration = Duration::from_secs(20);
/// Below this many, sorting would cost more time than it saves memory.
const LEAST_TO_COMPACT: usize = 1 << 16;

/// One slice's changes after batch `after`, in path order, deletes included.
///
/// Deltas hold new values and not differences, so these also bring a *later* base up to date.
#[derive(Clone)]
pub struct Changes {
    pub after: BatchNumber,
    pub entries: Arc<Vec<Entry>>,
}

impl Changes {
    /// These, on top of those since the earlier batch `after`.
    pub async fn extend_back(
        &self,
        past: &Past,
        slice: usize,
        after: BatchNumber,
    ) -> Result<Self, PastError> {
        let older = fetch(past, range_of(slice, slice), after, self.after).await?.remove(0);
        let newer = self.entries.clone();
        let join = move || {
            let mut log =
                ChangeLog { entries: [&older.entries[..], &newer[..]].concat(), compacted: 0 };
            log.compact();
            Self { after, entries: Arc::new(log.entries) }
        };
        Ok(past.workers.run(Lane::Compute, join).await)
    }
}

/// The changes of each slice in `range`, from one pass over the deltas up to batch `last`.
pub async fn fetch(
    past: &Past,
    range: SliceRange,
    after: BatchNumber,
    last: BatchNumber,
) -> Result<Vec<Changes>, PastError> {
    let mut logs: Vec<_> = range.slices().map(|_| ChangeLog::default()).collect();
    if after < last {
        let mut deltas = past.feed.follow(past.header(after).await?, Form::Open, Some(range));
        for batch in BatchNumber::each(after + 1..=last) {
            let stalled = |_| PastError::Unavailable(format!("no source sends batch {batch}"));
            let delta = timeout(PATIENCE, deltas.next()).await.map_err(stalled)?;
            let delta = delta.map_err(|error| PastError::of(last, error))?;
            let add = move || add_delta(&mut logs, &delta).map(|()| logs);
            logs = past.workers.run(Lane::Compute, add).await?;
        }
    }
    let finish = move |mut log: ChangeLog| {
        log.compact();
        Changes { after, entries: Arc::new(log.entries) }
    };
    Ok(past.workers.run(Lane::Compute, move || logs.into_iter().map(finish).collect()).await)
}

fn add_delta(logs: &mut [ChangeLog], delta: &Batch) -> Result<(), PastError> {
    for (log, bytes) in logs.iter_mut().zip(&delta.slices) {
        // The bytes have the signed digest, so if they are malformed the ledger made them so.
        let (_, records) = decode_slice(bytes).map_err(|_| PastError::Contradicted)?;
        log.add(&records.collect::<Vec<_>>());
    }
    Ok(())
}

/// Changes in the order that they came. It never holds much over twice the distinct entries.
#[derive(Default)]
struct ChangeLog {
    entries: Vec<Entry>,
    compacted: usize,
}

impl ChangeLog {
    fn add(&mut self, records: &[OpenRecord]) {
        let paths = OpenRecord::paths(Lanes::fastest(), records);
        self.entries.extend(paths.into_iter().zip(records.iter().copied()));
        if self.entries.len() >= LEAST_TO_COMPACT.max(2 * self.compacted) {
            self.compact();
        }
    }

    fn compact(&mut self) {
        // Stable, so the last of each path's run is its newest.
        self.entries.sort_by_key(|(path, _)| *path);
        self.entries.dedup_by(|newer, older| {
            let is_same_entry = newer.0 == older.0;
            if is_same_entry {
                *older = *newer;
            }
            is_same_entry
        });
        self.compacted = self.entries.len();
    }
}

pub fn range_of(first: usize, last: usize) -> SliceRange {
    SliceRange::new(first as u8, last as u8).expect("slices rise")
}
