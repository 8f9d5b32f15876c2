//! The net effect of a run of deltas: each changed entry's last value.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use rootbook_hash::{Hashable, Lanes};
use rootbook_io::Lane;
use rootbook_protocol::{Amount, AssetIndex, BatchNumber, Form, OpenRecord};
use rootbook_protocol::{SliceRange, Tag, decode_slice};
use tokio::time::timeout;

use super::Entry;
use super::task::in_a_task;
use crate::{Past, PastError};

/// The feed's client waits for ever for a source to come back, which a rebuild must not.
const PATIENCE: Duration = Duration::from_secs(20);
/// Fewer batches than this are not worth a stream of their own.
const SHORTEST_SPAN: u64 = 16;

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
        let older = fetch(past, range_of(slice, slice), after, self.after, 1).await?.remove(0);
        let newer = self.entries.clone();
        let join = move || {
            let mut entries = [&newer[..], &older.entries[..]].concat();
            // The sort is stable, so the newer of two changes is the one that is kept.
            entries.sort_by_key(|(path, _)| *path);
            entries.dedup_by_key(|(path, _)| *path);
            Self { after, entries: Arc::new(entries) }
        };
        Ok(past.workers.run(Lane::Compute, join).await)
    }
}

/// The changes of each slice in `range`, from one pass over the deltas up to batch `last`.
///
/// A stream checks one signature at a time, so a long run is cut into spans for up to `streams`.
pub async fn fetch(
    past: &Past,
    range: SliceRange,
    after: BatchNumber,
    last: BatchNumber,
    streams: u64,
) -> Result<Vec<Changes>, PastError> {
    let newest: Arc<[Mutex<Newest>]> = range.slices().map(|_| Mutex::default()).collect();
    let batches = last.saturating_since(after);
    let span = batches.div_ceil(streams).max(SHORTEST_SPAN);
    let read = (0..batches).step_by(span as usize).map(|start| {
        let (past, newest, after) = (past.clone(), newest.clone(), after + start);
        in_a_task(read_span(past, range, after, last.min(after + span), newest))
    });
    try_join_all(read).await.map_err(|error| match error {
        PastError::Gone { .. } => PastError::Gone { batch: last },
        error => error,
    })?;
    let finish = move |newest: &Mutex<Newest>| {
        let entries = mem::take(&mut *newest.lock()).into_entries();
        Changes { after, entries: Arc::new(entries) }
    };
    Ok(past.workers.run(Lane::Compute, move || newest.iter().map(finish).collect()).await)
}

async fn read_span(
    past: Past,
    range: SliceRange,
    after: BatchNumber,
    last: BatchNumber,
    newest: Arc<[Mutex<Newest>]>,
) -> Result<(), PastError> {
    let mut deltas = past.feed.follow(past.header(after).await?, Form::Open, Some(range));
    for batch in after.next().through(last) {
        let stalled = |_| PastError::Unavailable(format!("no source sends batch {batch}"));
        let delta = timeout(PATIENCE, deltas.next()).await.map_err(stalled)?;
        let (delta, newest) = (delta.map_err(|error| PastError::of(last, error))?, newest.clone());
        let add = move || {
            let add_slice = |(newest, bytes): (&Mutex<Newest>, _)| newest.lock().add(batch, bytes);
            newest.iter().zip(delta.slices.iter().map(|bytes| &bytes[..])).try_for_each(add_slice)
        };
        past.workers.run(Lane::Compute, add).await?;
    }
    Ok(())
}

/// Each changed entry's value at the latest batch that has been added, in whatever order they came.
///
/// A day changes an entry many times, so only the survivors are hashed to their paths and sorted.
#[derive(Default)]
struct Newest(foldhash::HashMap<Tag, (BatchNumber, AssetIndex, Amount)>);

impl Newest {
    fn add(&mut self, batch: BatchNumber, slice: &[u8]) -> Result<(), PastError> {
        // The bytes have the signed digest, so if they are malformed the ledger made them so.
        let (_, records) = decode_slice(slice).map_err(|_| PastError::Contradicted)?;
        for OpenRecord { tag, asset, amount } in records {
            let kept = self.0.entry(tag).or_insert((batch, asset, amount));
            if kept.0 <= batch {
                *kept = (batch, asset, amount);
            }
        }
        Ok(())
    }

    fn into_entries(self) -> Vec<Entry> {
        let record = |(tag, (_, asset, amount))| OpenRecord { tag, asset, amount };
        let records = Vec::from_iter(self.0.into_iter().map(record));
        let paths = OpenRecord::paths(Lanes::fastest(), &records);
        let mut entries = Vec::from_iter(paths.into_iter().zip(records));
        entries.sort_unstable_by_key(|(path, _)| *path);
        entries
    }
}

pub fn range_of(first: usize, last: usize) -> SliceRange {
    SliceRange::new(first as u8, last as u8).expect("slices rise")
}
