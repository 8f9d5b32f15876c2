//! One batch's entries in the overlay.

use std::ops::Range;

use rootbook_lanes::Hashable;

use super::Change;
use crate::overlay::{Link, Overlay, Run};
use crate::slab::Allocator;

/// Writes one batch's records into the overlay.
pub struct Log<'a, R> {
    overlay: &'a Overlay<R>,
    allocator: &'a mut Allocator,
    run: Run,
    /// The link onward from each change. Every change is kept for folding, on a chain or not.
    onward: Vec<Link>,
    scratch: Vec<u8>,
}

impl<'a, R: Hashable> Log<'a, R> {
    pub fn new(
        overlay: &'a Overlay<R>,
        allocator: &'a mut Allocator,
        mut run: Run,
        changes: usize,
    ) -> Self {
        run.changes = (0..changes).map(|_| allocator.allocate(&overlay.slab)).collect();
        let onward = vec![Link::end(run.batch); changes];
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
            let at =
                Link { batch: self.run.batch, slot: self.allocator.allocate(&self.overlay.slab) };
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
