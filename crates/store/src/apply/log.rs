//! One batch's entries in the overlay.

use std::ops::Range;

use rootbook_lanes::Hashable;

use super::Change;
use crate::overlay::{Link, Overlay, Run};
use crate::slab::Allocator;

/// Writes one batch's records into the overlay.
pub struct Log<'a, R> {
    overlay: &'a Overlay<R>,
    allocator: Allocator<'a>,
    run: Run,
    /// The link onward from each change. Every change is kept for folding, on a chain or not.
    onward: Vec<Link>,
    scratch: Vec<u8>,
}

impl<'a, R: Hashable> Log<'a, R> {
    /// For `batch`, which makes `changes` changes and leaves `count` entries.
    pub fn new(overlay: &'a Overlay<R>, batch: u64, count: u64, changes: usize) -> Self {
        let mut allocator = Allocator::new(&overlay.slab);
        let onward = vec![Link::end(batch); changes];
        let changes = (0..changes).map(|_| allocator.allocate()).collect();
        let run = Run { slab: overlay.slab.clone(), batch, count, changes, copies: Vec::new() };
        Self { overlay, allocator, run, onward, scratch: Vec::new() }
    }

    /// Puts some of the changes at the front of a chain.
    pub fn extend(&mut self, mut chain: Link, changes: Range<usize>) -> Link {
        for change in changes {
            self.onward[change] = chain;
            chain = Link { batch: self.run.batch, slot: self.run.changes[change] };
        }
        chain
    }

    /// A chain that holds a whole bucket.
    pub fn copy(&mut self, records: &[R]) -> Link {
        records.iter().fold(Link::end(self.run.batch), |chain, record| {
            let at = Link { batch: self.run.batch, slot: self.allocator.allocate() };
            self.overlay.write(at, record, chain, &mut self.scratch);
            self.run.copies.push(at.slot);
            at
        })
    }

    pub fn finish(mut self, changes: &[Change<R>]) -> Run {
        for ((change, &slot), &onward) in changes.iter().zip(&self.run.changes).zip(&self.onward) {
            let at = Link { batch: self.run.batch, slot };
            self.overlay.write(at, &change.new, onward, &mut self.scratch);
        }
        self.run
    }
}
