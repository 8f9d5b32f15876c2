//! From a cell to its records in a segment, with a checksum for just those.
//!
//! For each cell it holds the number of records before it and the sum of their checksums. So
//! subtraction gives a bucket and its checksum, which is checked without reading a byte more. Whatever
//! writes or hashes a segment makes its index, and the [cache](crate::cache) keeps a copy.

use std::ops::Range;

use rootbook_protocol::{Path, Record};
use xxhash_rust::xxh3::xxh3_64;

use crate::prefetch::Prefetcher;
use crate::prefix::Grid;

#[derive(Clone, Copy, Default)]
struct Cell {
    records_before: u32,
    checksum_before: u32,
}

impl Cell {
    #[inline]
    fn plus(self, other: Self) -> Self {
        Self {
            records_before: self.records_before.wrapping_add(other.records_before),
            checksum_before: self.checksum_before.wrapping_add(other.checksum_before),
        }
    }

    #[inline]
    fn minus(self, other: Self) -> Self {
        Self {
            records_before: self.records_before.wrapping_sub(other.records_before),
            checksum_before: self.checksum_before.wrapping_sub(other.checksum_before),
        }
    }
}

pub struct Index {
    pub grid: Grid,
    cells: Vec<Cell>,
    /// The totals so far, while the index is being built.
    next: Cell,
}

/// Records in a segment, and what their checksums add up to.
#[derive(Default)]
pub struct Span {
    pub records: Range<usize>,
    pub checksum: u32,
}

/// The sum of the checksums of encoded records.
#[inline]
pub fn checksum_of<R: Record>(records: &[u8]) -> u32 {
    records.chunks_exact(R::BYTES).map(|record| xxh3_64(record) as u32).fold(0, u32::wrapping_add)
}

impl Index {
    pub fn new(grid: Grid) -> Self {
        Self { grid, cells: Vec::with_capacity((1 << grid.levels) + 1), next: Cell::default() }
    }

    /// Adds the segment's next records, which are `encoded` and have these `paths`.
    pub fn extend<R: Record>(&mut self, encoded: &[u8], paths: &[Path]) {
        for (record, path) in encoded.chunks_exact(R::BYTES).zip(paths) {
            self.add::<R>(self.grid.cell_of(path), record);
        }
    }

    /// Adds the segment's next records, all of one cell.
    #[inline]
    pub fn add<R: Record>(&mut self, cell: u32, encoded: &[u8]) {
        self.cells.resize(cell as usize + 1, self.next);
        let records_before = (encoded.len() / R::BYTES) as u32;
        self.next =
            self.next.plus(Cell { records_before, checksum_before: checksum_of::<R>(encoded) });
    }

    /// Adds the next `cells` as they are in the index of an older segment.
    #[inline]
    pub fn copy(&mut self, old: &Self, cells: Range<u32>) {
        let (start, end) = (cells.start as usize, cells.end as usize);
        self.cells.resize(start, self.next);
        let shift = self.next.minus(old.cells[start]);
        self.cells.extend(old.cells[start..end].iter().map(|cell| cell.plus(shift)));
        self.next = old.cells[end].plus(shift);
    }

    /// How many records lie before a cell, which may be the one past the last.
    #[inline]
    pub fn records_before(&self, cell: u32) -> usize {
        self.cells[cell as usize].records_before as usize
    }

    /// The totals up to the end of a cell, in one word.
    #[inline]
    pub fn end_of(&self, cell: u32) -> u64 {
        let end = self.cells[cell as usize + 1];
        u64::from(end.records_before) << 32 | u64::from(end.checksum_before)
    }

    /// Adds the next cell, from what [`Self::end_of`] gave.
    #[inline]
    pub fn end_cell(&mut self, end: u64) {
        let end = Cell { records_before: (end >> 32) as u32, checksum_before: end as u32 };
        self.cells.push(std::mem::replace(&mut self.next, end));
    }

    pub fn finish(mut self) -> Self {
        self.cells.resize((1 << self.grid.levels) + 1, self.next);
        self
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.cells[..]) as u64
    }

    #[inline]
    pub fn prefetch(&self, cell: u32, ahead: &mut Prefetcher) {
        ahead.add_all(&self.cells[cell as usize..][..2]);
    }

    #[inline]
    pub fn span(&self, cell: u32) -> Span {
        let (start, end) = (self.cells[cell as usize], self.cells[cell as usize + 1]);
        Span {
            records: start.records_before as usize..end.records_before as usize,
            checksum: end.checksum_before.wrapping_sub(start.checksum_before),
        }
    }
}
