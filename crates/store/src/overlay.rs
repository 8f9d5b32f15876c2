//! The changes that a slice's segment does not hold yet.
//!
//! Each bucket has a chain of them, newest first, which versions share. A link carries the batch
//! that wrote its target, so once a segment covers that batch the link simply reads as "see the
//! segment". Folding therefore frees changes without visiting the tree.

use std::marker::PhantomData;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use rootbook_protocol::{Form, Record};

use crate::outline::Directory;
use crate::slab::{Slab, Slot};

const MAX_RECORD_BYTES: usize = Form::Blind.record_bytes();

#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub batch: u64,
    pub slot: Slot,
}

pub enum Target {
    Change(Slot),
    /// The rest of the bucket is in the segment.
    Segment,
    /// The chain held the whole bucket.
    Nothing,
}

impl Link {
    pub const SEGMENT: Self = Self { batch: 0, slot: 0 };

    /// The end of a chain that, as of `batch`, needs nothing from the segment.
    pub fn end(batch: u64) -> Self {
        Self { batch, slot: 0 }
    }

    #[inline]
    pub fn target(self, segment_batch: u64) -> Target {
        match self.slot {
            _ if self.batch <= segment_batch => Target::Segment,
            0 => Target::Nothing,
            slot => Target::Change(slot),
        }
    }
}

/// A slot is a record, then the link to the change before it. An open one fills one cache line.
pub struct Overlay<R> {
    pub slab: Arc<Slab>,
    record: PhantomData<R>,
}

/// A slab for each form, which all of a store's slices share. Slices fold in turn, so what one
/// gives back the others take, and together they need half the sum of their peaks.
#[derive(Default)]
pub struct Slabs([OnceLock<Arc<Slab>>; 2]);

impl Slabs {
    pub fn peak_bytes(&self) -> u64 {
        self.0.iter().filter_map(OnceLock::get).map(|slab| slab.peak_bytes()).sum()
    }
}

impl<R: Record> Overlay<R> {
    const RECORD_WORDS: usize = R::BYTES.div_ceil(8);
    pub const CHANGE_BYTES: u64 = 8 * (Self::RECORD_WORDS as u64 + 1);

    pub fn new(slabs: &Slabs, expected_changes: u64) -> Self {
        let new = || Arc::new(Slab::new(Self::RECORD_WORDS + 1, expected_changes));
        Self { slab: slabs.0[R::FORM as usize].get_or_init(new).clone(), record: PhantomData }
    }

    /// The change that `at` points to, and the link onward.
    #[inline]
    pub fn read(&self, at: Link) -> Option<(R, Link)> {
        let words = &self.slab.get(at.slot)?[..=Self::RECORD_WORDS];
        let mut bytes = [0; MAX_RECORD_BYTES];
        for (bytes, word) in bytes.as_chunks_mut().0.iter_mut().zip(&words[..Self::RECORD_WORDS]) {
            *bytes = word.load(Relaxed).to_ne_bytes();
        }
        let link = words[Self::RECORD_WORDS].load(Relaxed);
        let onward = Link { batch: at.batch.saturating_sub(link >> 32), slot: link as Slot };
        Some((R::read(&bytes[..R::BYTES]), onward))
    }

    /// `bytes` is scratch space.
    #[inline]
    pub fn write(&self, at: Link, record: &R, onward: Link, bytes: &mut Vec<u8>) {
        let words = &self.slab.get(at.slot).expect("the slot was allocated")[..=Self::RECORD_WORDS];
        bytes.clear();
        record.write(bytes);
        bytes.resize(8 * Self::RECORD_WORDS, 0);
        for (bytes, word) in bytes.as_chunks().0.iter().zip(&words[..Self::RECORD_WORDS]) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
        // Whatever is 2^32 batches old has long been folded, so its exact age does not matter.
        let age = at.batch.saturating_sub(onward.batch).min(u32::MAX.into());
        words[Self::RECORD_WORDS].store(age << 32 | u64::from(onward.slot), Relaxed);
    }
}

/// The overlay slots that one batch wrote. Dropping it frees them.
pub struct Run {
    pub slab: Arc<Slab>,
    pub batch: u64,
    /// The slice's entries after the batch.
    pub count: u64,
    /// The batch's effective changes, in path order. Folding reads these.
    pub changes: Vec<Slot>,
    pub directory: Directory,
    /// Records written again because their bucket split, merged or had too long a chain.
    pub copies: Vec<Slot>,
}

impl Drop for Run {
    fn drop(&mut self) {
        self.slab.free(std::mem::take(&mut self.changes));
        self.slab.free(std::mem::take(&mut self.copies));
    }
}
