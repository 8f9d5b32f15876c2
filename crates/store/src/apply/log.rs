//! One batch's entries in the overlay.

use rootbook_lanes::Hashable;

use super::Change;
use crate::outline::Directory;
use crate::overlay::{Link, Overlay, Run};
use crate::slab::Allocator;

/// Writes one batch's records into the overlay. Dropping it gives their slots back.
pub struct Log<'a, R> {
    overlay: &'a Overlay<R>,
    allocator: Allocator<'a>,
    run: Run,
    scratch: Vec<u8>,
}

impl<'a, R: Hashable> Log<'a, R> {
    pub fn new(overlay: &'a Overlay<R>, batch: u64, updates: usize) -> Self {
        let (changes, (directory, copies)) = (Vec::with_capacity(updates), Default::default());
        let run = Run { slab: overlay.slab.clone(), batch, count: 0, changes, directory, copies };
        Self { overlay, allocator: Allocator::new(&overlay.slab), run, scratch: Vec::new() }
    }

    /// Asks ahead for the memory of the next `records`.
    pub fn prefetch(&mut self, records: usize) {
        self.allocator.prefetch(records);
    }

    /// Puts changes at the front of a chain. Every change is kept for folding, on a chain or not.
    #[inline]
    pub fn extend(&mut self, chain: Option<Link>, changes: &[Change<R>]) -> Link {
        changes.iter().fold(chain.unwrap_or(Link::end(self.run.batch)), |chain, change| {
            let at = self.write(&change.new, chain);
            self.run.changes.push(at.slot);
            at
        })
    }

    /// A chain that holds a whole bucket.
    pub fn copy(&mut self, records: &[R]) -> Link {
        records.iter().fold(Link::end(self.run.batch), |chain, record| {
            let at = self.write(record, chain);
            self.run.copies.push(at.slot);
            at
        })
    }

    #[inline]
    fn write(&mut self, record: &R, onward: Link) -> Link {
        let at = Link { batch: self.run.batch, slot: self.allocator.allocate() };
        self.overlay.write(at, record, onward, &mut self.scratch);
        at
    }

    /// For a batch that leaves `count` entries.
    pub fn finish(mut self, count: u64, directory: Directory) -> Run {
        (self.run.count, self.run.directory) = (count, directory);
        self.run.changes.shrink_to_fit();
        self.run
    }
}
