//! From a cell to its records in a segment, with a checksum for just those.
//!
//! For each cell it holds the number of records before it and the sum of their checksums. So
//! subtraction gives a bucket and its checksum, which is checked without reading a byte more. The
//! index is never stored: whatever writes or opens a segment sees every record anyway.

use std::ops::Range;

use rootbook_protocol::{Path, Record};
use xxhash_rust::xxh3::xxh3_64;

use crate::prefix::Grid;
use crate::words::prefetch;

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
#[derive(Default)]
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
    pub fn new(grid: Grid) -> Self {
        Self { grid, cells: Vec::with_capacity((1 << grid.levels) + 1), next: Cell::default() }
    }

    /// Adds the segment's next records.
    pub fn extend<R: Record>(&mut self, records: &[R], paths: &[Path]) {
        let mut bytes = Vec::with_capacity(records.len() * R::BYTES);
        records.iter().for_each(|record| record.write(&mut bytes));
        for (record, path) in bytes.chunks_exact(R::BYTES).zip(paths) {
            self.cells.resize(self.grid.cell_of(path) as usize + 1, self.next);
            self.next.records_before += 1;
            self.next.checksum_before = self.next.checksum_before.wrapping_add(checksum(record));
        }
    }

    pub fn finish(mut self) -> Self {
        self.cells.resize((1 << self.grid.levels) + 1, self.next);
        self
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.cells[..]) as u64
    }

    #[inline]
    pub fn prefetch(&self, cell: u32) {
        self.cells[cell as usize..][..2].iter().for_each(prefetch);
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
