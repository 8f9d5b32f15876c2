//! Where everything is in a [`BatchFile`](super::BatchFile).
//!
//! ```text
//! file  = for each slice: index ‖ its twigs
//! index = "RBx" 0x01 ‖ each branch's hash ‖ for each twig: u32 entries up to its end ‖ CRC-32
//! twig  = its siblings below its branch, from the top down ‖ its records
//! ```
//!
//! *Twigs* and *branches* are the subtrees at two depths, which follow from the slice's signed count.

use rootbook_protocol::{Form, Published, Subtree};

use crate::prefix::Prefix;

pub const HASH_BYTES: usize = 32;
pub const RECORD_BYTES: usize = Form::Open.record_bytes();
/// On average a twig has from half of this to all of it. A proof reads and hashes one.
const TWIG_ENTRIES: u64 = 48;
/// From a branch down to its twigs. Each level halves the hashes in memory, and adds one to each twig.
const BRANCH_LEVELS: usize = 5;

#[derive(Clone)]
pub struct Layout(Vec<Region>);

/// One slice's part of the file.
#[derive(Clone, Copy)]
pub struct Region {
    pub start: u64,
    pub slice: Prefix,
    pub signed: Subtree,
    pub branch_depth: usize,
    pub twig_depth: usize,
}

impl Layout {
    pub fn of(published: &Published) -> Self {
        Self::with_twigs_of(published, TWIG_ENTRIES)
    }

    /// For a test that needs a deep file of few entries.
    pub fn with_twigs_of(published: &Published, entries: u64) -> Self {
        let top = published.header().slicing.bits();
        let mut start = 0;
        let mut regions = Vec::new();
        for (slice, summary) in Prefix::ROOT.at(top).zip(&published.table) {
            let signed = summary.subtree;
            let levels = signed.count.div_ceil(entries).next_power_of_two().ilog2() as usize;
            let branch_depth = top + levels.saturating_sub(BRANCH_LEVELS);
            let region = Region { start, slice, signed, branch_depth, twig_depth: top + levels };
            start = region.end();
            regions.push(region);
        }
        Self(regions)
    }

    pub fn slices(&self) -> usize {
        self.0.len()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.0.last().map_or(0, Region::end)
    }

    pub fn memory_bytes(&self) -> u64 {
        let bytes = |it: &Region| 2 * it.branches() * size_of::<Subtree>() + 4 * it.twigs();
        self.0.iter().map(bytes).sum::<usize>() as u64
    }

    pub(super) fn regions(&self) -> &[Region] {
        &self.0
    }
}

impl Region {
    pub fn branches(&self) -> usize {
        1 << (self.branch_depth - self.slice.depth())
    }

    pub fn twigs(&self) -> usize {
        1 << (self.twig_depth - self.slice.depth())
    }

    pub fn twig_siblings(&self) -> usize {
        self.twig_depth - self.branch_depth
    }

    pub fn index_bytes(&self) -> usize {
        4 + HASH_BYTES * self.branches() + 4 * self.twigs() + 4
    }

    /// Where the twig begins that has so many `twigs` and `entries` of the slice before it.
    pub fn offset_after(&self, twigs: usize, entries: u64) -> u64 {
        let fixed = self.index_bytes() + twigs * self.twig_siblings() * HASH_BYTES;
        self.start + fixed as u64 + entries * RECORD_BYTES as u64
    }

    fn end(&self) -> u64 {
        self.offset_after(self.twigs(), self.signed.count)
    }
}
