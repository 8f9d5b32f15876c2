//! Reading a segment with its runs laid over it, in path order and in little memory.
//!
//! Each run is sorted, so the path space is taken a *pile* at a time: every run gives its next few
//! changes, and those are sorted within the cache.

use std::ops::ControlFlow;

use rootbook_hash::Hashable;
use rootbook_protocol::Path;

use super::stored::{Place, Run, Stored};
use crate::compaction::last_changes;
use crate::error::UNREAD;
use crate::fetch::Entries;
use crate::prefix::{Grid, compare};
use crate::segment::BLOCK_RECORDS;
use crate::{Damage, Error};

/// A pile has about this many changes, or more if so many runs would give only a few each.
const PILE: u64 = 8192;
const LEAST_OF_A_RUN: u64 = 4;
/// The records that all the runs' buffers hold together, and the bounds for one.
const BUFFERED: usize = 1 << 18;
const BUFFER_RECORDS: std::ops::RangeInclusive<usize> = 32..=1024;
const LEAST_READ_AHEAD_BYTES: u64 = 16 << 10;
/// Entries are handed over about this many at a time.
const STRETCH: usize = 2 * BLOCK_RECORDS;
const READ_AHEAD_RECORDS: usize = 64 * BLOCK_RECORDS;

impl<R: Hashable> Stored<R> {
    /// Gives `take` every entry in path order, until it breaks off. A run's checksum is known only
    /// at its end, so what it has been given is sound only if this then succeeds without a break.
    pub(crate) fn read(
        &self,
        mut take: impl FnMut(&Entries<R>) -> Result<ControlFlow<()>, Error>,
    ) -> Result<(), Error> {
        let mut segment = SegmentCursor { held: Entries::with_capacity(0), taken: 0, next: 0 };
        let mut out = Entries::with_capacity(2 * STRETCH);
        let mut count = 0;
        let mut hand_over = |out: &mut Entries<R>, least: usize| {
            if out.len() < least {
                return Ok(ControlFlow::Continue(()));
            }
            count += out.len() as u64;
            take(out).inspect(|_| out.truncate(0))
        };
        let changed = self.read_changes(|changes| {
            for (path, record) in changes.paths.iter().zip(&changes.records) {
                while segment.give_before(Some(path), &mut out) && segment.refill(self)? {
                    if hand_over(&mut out, STRETCH)?.is_break() {
                        return Ok(ControlFlow::Break(()));
                    }
                }
                if !record.is_delete() {
                    out.push(path, record);
                }
            }
            hand_over(&mut out, STRETCH)
        })?;
        let mut is_left = changed.is_continue();
        while is_left {
            segment.give_before(None, &mut out);
            if hand_over(&mut out, 1)?.is_break() {
                return Ok(());
            }
            is_left = segment.refill(self)?;
        }
        self.leave_the_cache();
        if changed.is_continue() && count != self.count() {
            let slice = self.store.prefix(self.piece.slice());
            return Err(Damage::in_memory(slice, "the log does not fit the segment").into());
        }
        Ok(())
    }

    /// Files that the page cache cannot keep would only fill it. The kernel must then clear and compact
    /// memory for each huge page of the leaves, or give them small ones.
    pub(super) fn leave_the_cache(&self) {
        if self.store.outgrows_the_cache::<R>(self.piece.count()) {
            self.piece.stop_caching_before(self.piece.count() as usize);
            self.file.iter().for_each(|file| file.stop_caching(0, self.end.offset));
        }
    }

    /// Likewise the last change to each path in the runs.
    pub(crate) fn read_changes(
        &self,
        mut take: impl FnMut(&Entries<R>) -> Result<ControlFlow<()>, Error>,
    ) -> Result<ControlFlow<()>, Error> {
        let changes: u64 = self.runs.iter().map(|run| u64::from(run.head.count)).sum();
        let pile_size = PILE.max(LEAST_OF_A_RUN * self.runs.len() as u64);
        let levels = (changes / pile_size).next_power_of_two().ilog2().max(1);
        let grid = Grid { slice: self.store.prefix(self.piece.slice()), levels };
        let buffer_records = (BUFFERED / self.runs.len().max(1))
            .clamp(*BUFFER_RECORDS.start(), *BUFFER_RECORDS.end());
        let mut runs = Vec::from_iter(self.runs.iter().map(RunCursor::new));
        let mut pile = Entries::with_capacity(0);
        let mut bytes = Vec::new();
        for cell in 0..1 << levels {
            pile.truncate(0);
            let is_due = |path: &Path| grid.cell_of(path) <= cell;
            for run in &mut runs {
                while run.give(is_due, &mut pile) && run.refill(self, buffer_records, &mut bytes)? {
                }
            }
            if take(&last_changes(&pile.paths, &pile.records))?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

struct RunCursor<'a, R> {
    run: &'a Run,
    held: Entries<R>,
    taken: usize,
    bytes_read: u64,
    hasher: crc32fast::Hasher,
}

impl<'a, R: Hashable> RunCursor<'a, R> {
    fn new(run: &'a Run) -> Self {
        let hasher = crc32fast::Hasher::new();
        Self { run, held: Entries::with_capacity(0), taken: 0, bytes_read: 0, hasher }
    }

    /// Moves the changes that are due to `pile`. Returns whether that was all that it holds.
    #[inline]
    fn give(&mut self, is_due: impl Fn(&Path) -> bool, pile: &mut Entries<R>) -> bool {
        let due = self.held.paths[self.taken..].iter().take_while(|path| is_due(path)).count();
        pile.extend(&self.held, self.taken..self.taken + due);
        self.taken += due;
        self.taken == self.held.len()
    }

    /// Returns whether the run had any more.
    fn refill(
        &mut self,
        stored: &Stored<R>,
        records: usize,
        buffer: &mut Vec<u8>,
    ) -> Result<bool, Damage> {
        let left = self.run.head.record_bytes::<R>() - self.bytes_read;
        if left == 0 {
            return Ok(false);
        }
        let length = left.min((records * R::BYTES) as u64);
        let bytes = match &self.run.place {
            Place::Memory(bytes) => &bytes[self.bytes_read as usize..][..length as usize],
            Place::Logged(start) => {
                let file = stored.file.as_ref().expect("a logged run has its file");
                let offset = start + self.bytes_read;
                buffer.resize(length as usize, 0);
                file.read_at(offset, buffer).map_err(|_| stored.damage(self.run, UNREAD))?;
                let ahead = length.max(LEAST_READ_AHEAD_BYTES).min(left - length);
                if ahead > 0 {
                    file.start_reading(offset + length, ahead);
                }
                &buffer[..]
            }
        };
        self.bytes_read += length;
        self.hasher.update(bytes);
        if length == left && self.hasher.clone().finalize() != self.run.head.checksum {
            return Err(stored.damage(self.run, "a run fails its checksum"));
        }
        self.held.decode(stored.store.lanes, bytes);
        self.taken = 0;
        Ok(true)
    }
}

struct SegmentCursor<R> {
    held: Entries<R>,
    taken: usize,
    /// The first record that is not read yet.
    next: usize,
}

impl<R: Hashable> SegmentCursor<R> {
    /// Moves the entries before `path` to `out`, and passes over the one that has it. Returns
    /// whether those of the next block may come before it too.
    #[inline]
    fn give_before(&mut self, path: Option<&Path>, out: &mut Entries<R>) -> bool {
        while let Some(held) = self.held.paths.get(self.taken) {
            let order = path.map_or(std::cmp::Ordering::Less, |path| compare(held, path));
            if order.is_ge() {
                self.taken += usize::from(order.is_eq());
                return false;
            }
            out.push(held, &self.held.records[self.taken]);
            self.taken += 1;
        }
        true
    }

    /// Returns whether the segment had any more.
    fn refill(&mut self, Stored { store, piece, .. }: &Stored<R>) -> Result<bool, Damage> {
        let count = piece.count() as usize;
        if self.next == count {
            return Ok(false);
        }
        // The kernel reads too little ahead to keep a disk busy.
        if self.next.is_multiple_of(READ_AHEAD_RECORDS) {
            let start = if self.next == 0 { 0 } else { self.next + READ_AHEAD_RECORDS };
            let end = self.next + 2 * READ_AHEAD_RECORDS;
            piece.start_reading(std::iter::once(start.min(count)..end.min(count)));
            if store.outgrows_the_cache::<R>(piece.count()) {
                piece.stop_caching_before(self.next);
            }
        }
        self.held.decode(store.lanes, &piece.encoded(self.next as u64, BLOCK_RECORDS)?);
        self.next += self.held.len();
        self.taken = 0;
        Ok(true)
    }
}
