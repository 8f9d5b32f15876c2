//! From a path prefix to its records in a segment, with a checksum for just those.
//!
//! A cell covers one prefix of a fixed depth. It holds the number of records before it and the sum
//! of their checksums, so any run of cells gives its records and their checksum by subtraction, and
//! a bucket is checked without reading a byte more. The index is never stored: whatever writes or
//! opens a segment sees every record anyway.

use std::ops::Range;

use rootbook_protocol::{Path, Record};
use xxhash_rust::xxh3::xxh3_64;

use crate::prefix::{Grid, Prefix};
use crate::slab::prefetch;
use crate::tree::DIGIT_BITS;

#[derive(Clone, Copy, Default)]
struct Cell {
    records_before: u32,
    checksum_before: u32,
}

pub struct Index {
    grid: Grid,
    cells: Vec<Cell>,
    /// The totals so far, while the index is being built.
    next: Cell,
}

/// Records in a segment, and what their checksums add up to.
pub struct Span {
    pub records: Range<usize>,
    checksum: u32,
}

impl Span {
    #[inline]
    pub fn matches<'a>(&self, records: impl Iterator<Item = &'a [u8]>) -> bool {
        records.map(checksum).fold(0, u32::wrapping_add) == self.checksum
    }
}

#[inline]
fn checksum(record: &[u8]) -> u32 {
    xxh3_64(record) as u32
}

impl Index {
    /// An empty index for `count` records, as fine as nearly all buckets of `capacity` will be.
    pub fn new(slice_depth: u32, count: u64, capacity: usize) -> Self {
        let mut bits = 0;
        while 10 * count > (7 * capacity as u64) << bits {
            bits += DIGIT_BITS;
        }
        let cells = Vec::with_capacity((1 << bits) + 1);
        Self { grid: Grid { slice_depth, bits }, cells, next: Cell::default() }
    }

    /// Adds the segment's next records.
    pub fn extend<R: Record>(&mut self, records: &[R], paths: &[Path]) {
        let mut bytes = Vec::with_capacity(records.len() * R::BYTES);
        records.iter().for_each(|record| record.write(&mut bytes));
        for (record, path) in bytes.chunks_exact(R::BYTES).zip(paths) {
            self.cells.resize(self.grid.cell_of(path) + 1, self.next);
            self.next.records_before += 1;
            self.next.checksum_before = self.next.checksum_before.wrapping_add(checksum(record));
        }
    }

    pub fn finish(mut self) -> Self {
        self.cells.resize((1 << self.grid.bits) + 1, self.next);
        self
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.cells[..]) as u64
    }

    /// Whether the span of `prefix` may include other records too.
    #[inline]
    pub fn is_coarser_than(&self, prefix: Prefix) -> bool {
        self.grid.cell_depth() < prefix.depth
    }

    #[inline]
    pub fn prefetch(&self, prefix: Prefix) {
        let cells = self.grid.cells_of(prefix);
        prefetch(&self.cells[cells.start]);
        prefetch(&self.cells[cells.end]);
    }

    #[inline]
    pub fn span(&self, prefix: Prefix) -> Span {
        let cells = self.grid.cells_of(prefix);
        let (start, end) = (self.cells[cells.start], self.cells[cells.end]);
        Span {
            records: start.records_before as usize..end.records_before as usize,
            checksum: end.checksum_before.wrapping_sub(start.checksum_before),
        }
    }
}
