//! What every balance should be, at every recent batch, in four bytes an entry.
//!
//! The model stores no amounts. An amount is a function of its slot and of the batch that last
//! wrote it, so the model keeps only that batch's number. Each write draws a new amount, so an
//! answer from the wrong version does not pass by luck.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::{RwLock, RwLockReadGuard};
use rustc_hash::FxHashMap;

use crate::books::{Books, Slot};

/// The last write to a slot: its batch, and whether it left a balance. Zero is genesis.
#[derive(Clone, Copy, Default)]
struct Write(u32);

impl Write {
    fn new(batch: u64, present: bool) -> Self {
        let packed = batch << 1 | u64::from(present);
        Self(packed.try_into().expect("two billion batches take decades"))
    }

    fn batch(self) -> u64 {
        u64::from(self.0 >> 1)
    }

    fn present(self) -> bool {
        self.0 & 1 == 1
    }
}

/// For each recent batch, the writes that it replaced.
#[derive(Default)]
struct UndoLog {
    /// The oldest batch whose balances can still be worked out.
    oldest: u64,
    /// The newest batch whose writes are all in.
    newest: u64,
    /// One map for each batch after `oldest`, and for one that is being added.
    replaced: VecDeque<FxHashMap<Slot, Write>>,
}

impl UndoLog {
    fn replaced_by(&self, batch: u64) -> Option<&FxHashMap<Slot, Write>> {
        self.replaced.get(batch.checked_sub(self.oldest + 1)? as usize)
    }
}

/// One thread adds batches while any number read.
pub struct BalanceModel {
    books: Books,
    writes: Box<[AtomicU32]>,
    undo: RwLock<UndoLog>,
}

impl BalanceModel {
    /// The books at genesis.
    pub fn new(books: Books) -> Self {
        let writes = (0..books.slots()).map(|_| AtomicU32::new(0)).collect();
        Self { books, writes, undo: RwLock::default() }
    }

    pub fn books(&self) -> &Books {
        &self.books
    }

    pub fn newest_batch(&self) -> u64 {
        self.undo.read().newest
    }

    /// The balance after the newest batch. Zero is absent.
    pub fn balance(&self, slot: Slot) -> u128 {
        self.amount(slot, self.last_write(slot))
    }

    /// The books after `batch`, unless that is forgotten or yet to be made. No batch can be added
    /// while the view is held.
    pub fn at(&self, batch: u64) -> Option<View<'_>> {
        let undo = self.undo.read();
        let known = undo.oldest..=undo.newest;
        known.contains(&batch).then_some(View { model: self, undo, batch })
    }

    /// Adds the next batch, given each slot that it writes, once, and whether a balance remains.
    pub fn apply(&self, outcomes: &[(Slot, bool)]) {
        let batch = self.newest_batch() + 1;
        let replaced = outcomes.iter().map(|&(slot, _)| (slot, self.last_write(slot))).collect();
        // The way back goes in first, so a reader that sees a new write can always undo it.
        self.undo.write().replaced.push_back(replaced);
        for &(slot, present) in outcomes {
            self.writes[slot as usize].store(Write::new(batch, present).0, Ordering::Release);
        }
        self.undo.write().newest = batch;
    }

    /// Frees what only the batches before `batch` need.
    pub fn forget_before(&self, batch: u64) {
        let mut undo = self.undo.write();
        let count = batch.min(undo.newest).saturating_sub(undo.oldest) as usize;
        undo.oldest += count as u64;
        let _freed_after_unlocking: Vec<_> = undo.replaced.drain(..count).collect();
        drop(undo);
    }

    fn last_write(&self, slot: Slot) -> Write {
        Write(self.writes.get(slot as usize).map_or(0, |write| write.load(Ordering::Acquire)))
    }

    fn amount(&self, slot: Slot, write: Write) -> u128 {
        let present = match write.batch() {
            0 => self.books.is_in_genesis(slot),
            _ => write.present(),
        };
        if present { self.books.amount(slot, write.batch()) } else { 0 }
    }
}

/// The books after one batch.
pub struct View<'a> {
    model: &'a BalanceModel,
    undo: RwLockReadGuard<'a, UndoLog>,
    batch: u64,
}

impl View<'_> {
    pub fn books(&self) -> &Books {
        &self.model.books
    }

    /// Zero is absent.
    pub fn balance(&self, slot: Slot) -> u128 {
        let mut write = self.model.last_write(slot);
        while write.batch() > self.batch {
            write = self.undo.replaced_by(write.batch()).expect("it is after ours")[&slot];
        }
        self.model.amount(slot, write)
    }

    /// The slots that this batch and the next wrote: those that tell it from its neighbours.
    pub fn written_nearby(&self, each: usize) -> Vec<Slot> {
        let batches = (self.batch..=self.batch + 1).filter_map(|n| self.undo.replaced_by(n));
        batches.flat_map(|replaced| replaced.keys().copied().take(each)).collect()
    }
}
