//! A slice's records at one batch, in a file that never changes while it is read, and the index
//! that finds a bucket in it.

mod format;
mod index;
mod piece;
mod writer;

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize, compiler_fence};

use rootbook_protocol::Record;

pub use format::{BLOCK_RECORDS, Label, file_name};
pub use index::{Index, Span, checksum_of};
pub use piece::{Piece, check};
pub use writer::{FinishedSegment, Purpose, SegmentWriter, Spare};

use crate::Damage;
use crate::prefetch::Prefetcher;

/// Further on, the processor sees the pattern by itself.
const MAX_PREFETCH_BYTES: usize = 2048;
/// A longer span is that of an overflow cell, which is not read from here.
const MAX_READ_AHEAD_RECORDS: usize = 4096;

pub struct Segment<R> {
    pub piece: Piece<R>,
    pub index: Index,
    /// The number of the last change in the overlay that it holds.
    pub changes: u64,
    /// Whether reads were expected to reach the disk, when it was opened.
    pub is_cold: bool,
    /// Whether it is read through its map, as it is once all of it is in memory.
    is_mapped: AtomicBool,
    /// Whether the page cache has much less of it than it could hold.
    wants_warming: AtomicBool,
    /// How many of its last records this process has neither written nor checked.
    unread_records: AtomicUsize,
}

impl<R: Record> Segment<R> {
    pub fn new(piece: Piece<R>, index: Index, changes: u64, is_cold: bool) -> Self {
        if !is_cold {
            piece.touch_pages();
        }
        let is_mapped = AtomicBool::new(!is_cold);
        let wants_warming = AtomicBool::new(false);
        let unread_records = AtomicUsize::new(0);
        let index = index.finish();
        Self { piece, index, changes, is_cold, is_mapped, wants_warming, unread_records }
    }

    /// For a file that this process has not read. After a power cut it is on the disk alone, and is
    /// used from there until it has been [warmed](Self::warm).
    pub fn unread(piece: Piece<R>, index: Index, stays_cold: bool) -> Self {
        let wants_warming = piece.cached_eighths() < if stays_cold { 1 } else { 7 };
        let unread_records = AtomicUsize::new(piece.count() as usize);
        let segment = Self::new(piece, index, 0, stays_cold || wants_warming);
        Self { wants_warming: wants_warming.into(), unread_records, ..segment }
    }

    /// Checks the next block of an [unread](Self::unread) file, and says how many records that was.
    /// It leaves a file that is not in memory, since batches are waiting for that disk.
    pub fn check_unread_block(&self) -> Result<usize, Damage> {
        let unread = self.unread_records.load(Relaxed);
        if unread == 0 || !self.is_mapped.load(Relaxed) {
            return Ok(0);
        }
        let records = unread.min(BLOCK_RECORDS);
        self.unread_records.store(unread - records, Relaxed);
        self.piece.encoded(self.piece.count() - unread as u64, records).map(|_| records)
    }

    pub fn is_in_memory(&self) -> bool {
        self.is_mapped.load(Relaxed)
    }

    pub fn wants_warming(&self) -> bool {
        self.wants_warming.load(Relaxed)
    }

    pub fn warm(&self, stays_cold: bool) {
        self.piece.read_into_cache();
        if !stays_cold {
            self.piece.touch_pages();
            self.is_mapped.store(true, Relaxed);
        }
        self.wants_warming.store(false, Relaxed);
    }

    /// A cell's records, if they are in memory. It reads the index.
    #[inline]
    pub fn prefetch(&self, cell: u32, ahead: &mut Prefetcher) {
        let bytes = self.piece.unchecked(self.index.span(cell).records);
        let bytes = bytes.filter(|_| self.is_mapped.load(Relaxed)).unwrap_or_default();
        ahead.add_all(&bytes[..bytes.len().min(MAX_PREFETCH_BYTES)]);
    }

    /// If the file is cold, asks the disk for all these buckets, without waiting for any.
    pub fn start_reading(&self, cells: impl Iterator<Item = u32>) {
        if !self.is_mapped.load(Relaxed) {
            let spans = cells.map(|cell| self.index.span(cell).records);
            self.piece.start_reading(spans.filter(|span| span.len() <= MAX_READ_AHEAD_RECORDS));
        }
    }

    /// Appends the records of each span in turn, checked, and after each calls `then` with its place.
    #[inline]
    pub fn read(
        &self,
        spans: &[Span],
        out: &mut Vec<R>,
        mut then: impl FnMut(usize, &mut Vec<R>),
    ) -> Result<(), Damage> {
        // A page fault waits for one read at a time, so a cold file is not read through its map.
        let mut copied = Vec::new();
        let is_cold = !self.is_mapped.load(Relaxed);
        if is_cold {
            copied = self.piece.copy_unchecked(spans.iter().map(|span| span.records.clone()))?;
        }
        let mut copied = &copied[..];
        for (at, span) in spans.iter().enumerate() {
            let records = span.records.clone();
            let bytes = if is_cold {
                copied.split_off(..records.len() * R::BYTES)
            } else {
                self.piece.unchecked(records.clone())
            };
            out.extend(bytes.unwrap_or_default().chunks_exact(R::BYTES).map(R::read));
            // A mapped page may turn to zeros at any time, so the check comes last.
            compiler_fence(SeqCst);
            if bytes.map(checksum_of::<R>) != Some(span.checksum) {
                return Err(self.piece.damage(records, "a bucket fails its checksum"));
            }
            then(at, out);
        }
        Ok(())
    }
}
