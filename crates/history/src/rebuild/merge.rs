//! Laying changes over a base, and hashing what comes out.

use std::io;
use std::sync::Arc;

use rootbook_hash::{Hashable, Lanes};
use rootbook_protocol::{AssetList, OpenRecord, Record, Subtree};
use rootbook_store::SubtreeHasher;

use super::base::STRETCH_RECORDS;
use super::{Entry, Sink};
use crate::Front;

pub enum MergeError {
    /// Try another base.
    Differs,
    Sink(io::Error),
}

pub struct Merge<S> {
    changes: Arc<Vec<Entry>>,
    changes_taken: usize,
    assets: Arc<AssetList>,
    hasher: SubtreeHasher,
    count: u64,
    signed: Subtree,
    sink: S,
}

impl<S: Sink> Merge<S> {
    pub fn new(front: &Front, slice: usize, changes: Arc<Vec<Entry>>, sink: S) -> Self {
        let hasher = SubtreeHasher::new(front.published.header().slicing, slice);
        let (assets, signed) = (front.assets.clone(), front.published.table[slice].subtree);
        Self { changes, changes_taken: 0, assets, hasher, count: 0, signed, sink }
    }

    /// Takes the base's next records.
    pub fn push(mut self, records: &[OpenRecord]) -> Result<Self, MergeError> {
        let mut changes = self.changes[self.changes_taken..].iter().peekable();
        let mut merged = Vec::with_capacity(records.len());
        for (path, record) in OpenRecord::paths(Lanes::fastest(), records).into_iter().zip(records)
        {
            merged.extend(std::iter::from_fn(|| changes.next_if(|change| change.0 < path)));
            merged
                .push(changes.next_if(|change| change.0 == path).map_or((path, *record), |it| *it));
        }
        self.changes_taken = self.changes.len() - changes.len();
        self.emit(merged).map(|()| self)
    }

    /// Hands over the sink, if what it was given is the slice that the ledger signed.
    pub fn finish(mut self) -> Result<S, MergeError> {
        let changes = self.changes.clone();
        for rest in changes[self.changes_taken..].chunks(STRETCH_RECORDS) {
            self.emit(rest.to_vec())?;
        }
        (self.hasher.finish() == self.signed).then_some(self.sink).ok_or(MergeError::Differs)
    }

    fn emit(&mut self, mut entries: Vec<Entry>) -> Result<(), MergeError> {
        entries.retain(|(_, record)| !record.is_delete());
        self.count += entries.len() as u64;
        let records: Vec<_> = entries.iter().map(|(_, record)| *record).collect();
        // So even a bad base gives the sink entries in order, of known assets, and not too many.
        if self.count > self.signed.count || self.hasher.push(&records, &self.assets).is_err() {
            return Err(MergeError::Differs);
        }
        self.sink.push(&entries).map_err(MergeError::Sink)
    }
}
