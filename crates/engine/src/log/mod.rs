//! The records of a slice whose [leaves](crate::leaves) are in memory: a segment, and a log of the
//! changes since.
//!
//! A published batch's changes wait in memory as a *run*, until the [`Merger`] appends them to the
//! log. Once the log is about as long as the segment, the two are merged into the next segment. So
//! a change is written about twice, and no batch reads either file.
//!
//! - Nothing waits for the log. What a crash takes from its end, the caller applies again.
//! - Like a segment, it is never later than the oldest retained version.
//! - A crash during a merge leaves the old segment with its log, or the new one. A log names its
//!   segment, so the old one's is then passed over.

mod format;
mod merger;
mod reading;
mod stored;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_hash::Hashable;
use rootbook_io::reached;
use rootbook_protocol::BatchNumber;

use format::{HEAD_BYTES, PREAMBLE, file_name};
pub use merger::{Merger, Unlogged};
use stored::Place;
pub use stored::{Run, Stored};

use crate::segment::{Label, Purpose, SegmentWriter};
use crate::{Error, Store};

/// Writing out starts for whole stretches of this size, so that no page is written twice.
const WRITEBACK_BYTES: u64 = 1 << 20;
/// Only a merge gives the logs' space back, so they leave room for this many segments: two that are
/// being written, and one for the node's other files.
const SPARE_SEGMENTS: u64 = 3;

/// A handle on a slice's segment and log. Cloning it is cheap.
#[derive(Clone)]
pub struct Log<R>(Arc<Shared<R>>);

struct Shared<R> {
    store: Store,
    slice: usize,
    /// Held for microseconds.
    state: Mutex<State<R>>,
    /// Held by whoever writes the files.
    writing: Mutex<Writing>,
}

struct State<R> {
    /// With only the runs that are in the file.
    written: Stored<R>,
    waiting: VecDeque<Run>,
    newest: BatchNumber,
    /// Whether a round has yet to merge it. Until then the file may not pass the round's batch.
    awaits_merge: bool,
}

#[derive(Default)]
struct Writing {
    has_unsynced_runs: bool,
    has_synced_name: bool,
}

/// What a slice's records take.
#[derive(Clone, Copy)]
struct Sizes {
    segment_bytes: u64,
    next_segment_bytes: u64,
    logged_bytes: u64,
    /// Of the runs in memory that may be written.
    due_bytes: u64,
    runs: u64,
}

impl<R: Hashable> State<R> {
    fn oldest_retained(&self) -> BatchNumber {
        self.newest.saturating_sub(self.written.store.settings.retained_versions.max(1) as u64 - 1)
    }

    /// The room to keep for a merge. A slice that is growing needs far more than its segment has.
    fn next_segment_bytes(&self) -> u64 {
        let entries = self.waiting.back().map_or(self.written.count(), |run| run.head.entries);
        self.written.piece.file_bytes().max(entries * R::BYTES as u64)
    }

    /// The waiting runs that may be written, up to batch `limit`.
    fn due(&self, limit: BatchNumber) -> impl Iterator<Item = &Run> {
        let last = self.oldest_retained().min(limit);
        self.waiting.iter().take_while(move |run| run.head.batch <= last)
    }
}

impl<R: Hashable> Log<R> {
    pub(crate) fn new(mut written: Stored<R>) -> Self {
        let store = written.store.clone();
        let slice = written.piece.slice();
        let newest = written.batch();
        let logged = written.runs.partition_point(|run| matches!(run.place, Place::Logged(_)));
        let waiting = written.runs.split_off(logged).into();
        let state = Mutex::new(State { written, waiting, newest, awaits_merge: false });
        // An earlier process may not have synced what it wrote.
        let writing = Mutex::new(Writing { has_unsynced_runs: true, has_synced_name: false });
        Self(Arc::new(Shared { store, slice, state, writing }))
    }

    pub fn slice(&self) -> usize {
        self.0.slice
    }

    /// The newest published batch.
    pub fn batch(&self) -> BatchNumber {
        self.0.state.lock().newest
    }

    /// The batch that the files lead to. A restart needs only the deltas after it.
    pub fn written_batch(&self) -> BatchNumber {
        self.0.state.lock().written.batch()
    }

    /// The records at the newest published batch.
    pub fn newest(&self) -> Stored<R> {
        let state = self.0.state.lock();
        let mut stored = state.written.clone();
        stored.runs.extend(state.waiting.iter().cloned());
        stored
    }

    pub(crate) fn push(&self, run: Run) {
        let mut state = self.0.state.lock();
        state.newest = run.head.batch;
        state.waiting.push_back(run);
    }

    fn sizes(&self) -> Sizes {
        let state = self.0.state.lock();
        let bytes = |run: &Run| HEAD_BYTES as u64 + run.head.record_bytes::<R>();
        Sizes {
            segment_bytes: state.written.piece.file_bytes(),
            next_segment_bytes: state.next_segment_bytes(),
            logged_bytes: state.written.end.offset - PREAMBLE.len() as u64,
            due_bytes: state.due(BatchNumber::MAX).map(bytes).sum(),
            runs: state.written.runs.len() as u64,
        }
    }

    fn awaits_merge(&self) -> bool {
        self.0.state.lock().awaits_merge
    }

    /// Appends the runs that are due up to batch `limit`, and returns their size. After an error
    /// they still wait.
    pub fn append(&self, limit: BatchNumber) -> io::Result<u64> {
        self.append_with(&mut self.0.writing.lock(), limit)
    }

    fn append_with(&self, writing: &mut Writing, limit: BatchNumber) -> io::Result<u64> {
        let (mut due, file, start, segment_bytes) = {
            let state = self.0.state.lock();
            let Stored { file, end, .. } = &state.written;
            let due = Vec::from_iter(state.due(limit).cloned());
            (due, file.clone(), *end, state.next_segment_bytes())
        };
        let Some(last) = due.last().map(|run| run.head.batch) else { return Ok(0) };
        due.retain(|run| run.head.count > 0 || run.head.batch == last);
        let disk = &self.0.store.disk;
        let record_bytes: u64 = due.iter().map(|run| run.head.record_bytes::<R>()).sum();
        if disk.free_bytes()? < SPARE_SEGMENTS * segment_bytes + record_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        let file = match file {
            Some(file) => file,
            None => {
                let file = disk.create(&file_name(self.0.slice))?;
                writing.has_synced_name = false;
                file.write_at(0, PREAMBLE)?;
                file
            }
        };

        let mut end = start;
        for run in &mut due {
            let (head, next) = run.head.encode::<R>(end);
            let offset = end.offset + HEAD_BYTES as u64;
            let Place::Memory(records) = std::mem::replace(&mut run.place, Place::Logged(offset))
            else {
                unreachable!("a run waits in memory")
            };
            file.write_at(end.offset, &head)?;
            file.write_at(offset, &records)?;
            end = next;
        }
        let [from, to] = [start, end].map(|it| it.offset / WRITEBACK_BYTES * WRITEBACK_BYTES);
        if from < to {
            file.start_writeback(from, to - from);
        }
        writing.has_unsynced_runs = true;

        let mut state = self.0.state.lock();
        state.waiting.retain(|run| run.head.batch > last);
        due.into_iter().for_each(|run| state.written.push(run));
        state.written.file = Some(file);
        state.written.end = end;
        Ok(end.offset - start.offset)
    }

    /// Makes the appended runs durable.
    pub fn sync(&self) -> io::Result<()> {
        let mut writing = self.0.writing.lock();
        let Some(file) = self.0.state.lock().written.file.clone() else { return Ok(()) };
        if writing.has_unsynced_runs {
            file.sync()?;
            writing.has_unsynced_runs = false;
        }
        if !writing.has_synced_name {
            self.0.store.disk.sync()?;
            writing.has_synced_name = true;
        }
        Ok(())
    }

    /// Durably merges the log, and the runs that are due up to batch `limit`, into the segment.
    /// Returns the bytes written.
    pub fn merge(&self, limit: BatchNumber) -> Result<u64, Error> {
        let _alone = self.0.writing.lock();
        let old = {
            let mut state = self.0.state.lock();
            state.awaits_merge = false;
            let mut stored = state.written.clone();
            stored.runs.extend(state.due(limit).cloned());
            stored
        };
        if old.runs.is_empty() {
            return Ok(0);
        }
        let merged = old.merged()?;
        let bytes = merged.piece.file_bytes();
        let mut state = self.0.state.lock();
        state.waiting.retain(|run| run.head.batch > merged.batch());
        state.written = merged;
        // The old files are freed after the lock, since that is slow.
        drop(state);
        Ok(bytes)
    }
}

impl<R: Hashable> Stored<R> {
    /// The same records in one segment, which has durably replaced the slice's files.
    pub(crate) fn merged(&self) -> Result<Self, Error> {
        let store = &self.store;
        let slice = self.piece.slice();
        // A merge that filled the disk would fail anyway, and could hold up the node's other writes.
        if store.disk.free_bytes()? < self.count() * R::BYTES as u64 / 4 * 5 {
            return Err(Error::Io(ErrorKind::StorageFull.into()));
        }
        let label = Label { form: R::FORM, slicing: store.slicing, slice, batch: self.batch() };
        let mut writer = SegmentWriter::create(&store.disk, label, Purpose::Merging)?;
        let mut encoded = Vec::new();
        self.records(|records| {
            encoded.clear();
            records.iter().for_each(|record| record.write(&mut encoded));
            Ok(writer.push(&encoded)?)
        })?;
        let (piece, file) = writer.finish()?;
        file.install()?;
        reached!("store: a log is merged into its segment");
        store.drop_log(slice);
        store.sample_amounts(&piece);
        let merged = Self::of(store, piece);
        merged.leave_the_cache();
        Ok(merged)
    }
}
