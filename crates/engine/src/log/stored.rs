//! A slice's full records at one batch: a segment, and the runs of changes since.

use std::io::ErrorKind;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use rootbook_hash::Hashable;
use rootbook_io::File;
use rootbook_protocol::{BatchNumber, Record};

use super::format::{End, HEAD_BYTES, RunHead, file_name, has_preamble, read_run};
use crate::segment::SegmentWriter;
use crate::{Damage, Error, Piece, Store};

/// The changes that lead from one batch to a later one, in path order.
#[derive(Clone)]
pub struct Run {
    pub head: RunHead,
    pub place: Place,
}

#[derive(Clone)]
pub enum Place {
    Memory(Bytes),
    /// The offset of its first record in the log file.
    Logged(u64),
}

impl Run {
    /// `entries` is how many the slice has after these `encoded` records.
    pub fn new<R: Record>(batch: BatchNumber, entries: u64, encoded: Bytes) -> Self {
        let count = u32::try_from(encoded.len() / R::BYTES).expect("a slice has under 2^32 paths");
        let head = RunHead { batch, entries, count, checksum: crc32fast::hash(&encoded) };
        Self { head, place: Place::Memory(encoded) }
    }

    pub fn of<R: Record>(batch: BatchNumber, entries: u64, records: &[R]) -> Self {
        let mut encoded = Vec::with_capacity(records.len() * R::BYTES);
        records.iter().for_each(|record| record.write(&mut encoded));
        Self::new::<R>(batch, entries, encoded.into())
    }
}

/// It stays readable for as long as it is held, whatever becomes of the files' names.
#[derive(Clone)]
pub struct Stored<R> {
    pub(crate) store: Store,
    pub(crate) piece: Piece<R>,
    pub(crate) file: Option<Arc<dyn File>>,
    pub(crate) end: End,
    /// Oldest first. Those in the file come before those in memory.
    pub(crate) runs: Vec<Run>,
}

impl Store {
    /// A slice's segment, and as much of its log as is sound. No compaction, merge or load of this
    /// slice may be under way.
    pub fn stored<R: Hashable>(&self, slice: usize) -> Result<Stored<R>, Error> {
        SegmentWriter::sweep(&*self.disk, slice);
        let mut stored = Stored::of(self, self.piece(slice)?);
        let file = match self.disk.open(&file_name(slice)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(stored),
            opened => opened?,
        };
        let mut buffer = Vec::new();
        if has_preamble(&*file) {
            while let Some((head, next)) = read_run::<R>(&*file, stored.end, &mut buffer) {
                let place = Place::Logged(stored.end.offset + HEAD_BYTES as u64);
                stored.push(Run { head, place });
                stored.end = next;
            }
        }
        match stored.runs.is_empty() {
            true => self.drop_log(slice),
            false => stored.file = Some(file),
        }
        Ok(stored)
    }

    pub(crate) fn drop_log(&self, slice: usize) {
        // Usually there is none, and one that stays is passed over or replaced.
        let _ = self.disk.remove(&file_name(slice));
    }
}

impl<R: Hashable> Stored<R> {
    pub(crate) fn of(store: &Store, piece: Piece<R>) -> Self {
        let end = End::of_empty(piece.fingerprint());
        Self { store: store.clone(), piece, file: None, end, runs: Vec::new() }
    }

    pub fn slice(&self) -> usize {
        self.piece.slice()
    }

    pub fn batch(&self) -> BatchNumber {
        self.runs.last().map_or(self.piece.batch(), |run| run.head.batch)
    }

    pub fn count(&self) -> u64 {
        self.runs.last().map_or(self.piece.count(), |run| run.head.entries)
    }

    /// The same at an earlier `batch`, if the files span it. The caller checks the subtree, since a
    /// run may cross several batches.
    pub fn up_to(mut self, batch: BatchNumber) -> Option<Self> {
        let is_spanned = (self.piece.batch()..=self.batch()).contains(&batch);
        self.runs.retain(|run| run.head.batch <= batch);
        self.push(Run::of::<R>(batch, self.count(), &[]));
        is_spanned.then_some(self)
    }

    /// Gives `take` every record in path order. They are sound only if this then succeeds.
    pub fn records(&self, mut take: impl FnMut(&[R]) -> Result<(), Error>) -> Result<(), Error> {
        self.read(|entries| take(&entries.records).map(ControlFlow::Continue))
    }

    /// For records that are not what the ledger signed: the segment alone, unless that is all.
    pub fn without_log(self) -> Option<Self> {
        self.store.drop_log(self.piece.slice());
        (!self.runs.is_empty()).then(|| Self::of(&self.store, self.piece))
    }

    pub(crate) fn push(&mut self, run: Run) {
        // An idle ledger's runs would otherwise pile up.
        self.runs.pop_if(|last| last.head.count == 0);
        self.runs.push(run);
    }

    #[cold]
    pub(crate) fn damage(&self, run: &Run, cause: &'static str) -> Damage {
        let slice = self.piece.slice();
        match run.place {
            Place::Memory(_) => Damage::in_memory(self.store.prefix(slice), cause),
            Place::Logged(offset) => {
                let length = run.head.record_bytes::<R>();
                Damage::Segment { file: file_name(slice), offset, length, cause }
            }
        }
    }
}
