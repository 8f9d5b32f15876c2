//! What the writer leaves for the saver, beside the changes that the overlay has anyway.

use std::any::Any;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rootbook_hash::Digest;
use rootbook_protocol::BatchNumber;

use crate::tree::Tree;
use crate::undo::Undo;

/// What a slice's owner keeps for each version, and wants back from the cache: numbered parts, of
/// which any number may be zeros.
pub trait Note: Any + Send + Sync {
    /// Each part that differs from the `earlier` note's, or from zeros: its number, and the XOR.
    fn flips(&self, earlier: Option<&dyn Note>) -> Vec<(u32, Digest)>;
    /// Roughly, and without what it shares with the note before.
    fn memory_bytes(&self) -> usize;
}

/// A note as the cache gives it back, without the parts that are zeros.
pub type NoteParts = BTreeMap<u32, Digest>;

/// What a cell had before a step, XORed with what it has after.
#[derive(Clone, Copy)]
pub struct Flip {
    pub cell: u32,
    pub is_lone: bool,
    pub hash: Digest,
}

impl Flip {
    /// For the step that has just been taken.
    pub fn of_step(undo: &Undo, tree: &Tree, out: &mut Vec<Self>) {
        out.reserve(undo.nodes().len());
        out.extend(undo.cells().map(|(cell, head, old)| Self {
            cell,
            is_lone: head.is_lone() ^ tree.head(cell).is_lone(),
            hash: xor(old, &tree.hash(undo.levels, cell)),
        }));
    }

    #[inline]
    pub fn applied_to(&self, hash: Digest) -> Digest {
        xor(&self.hash, &hash)
    }
}

#[inline]
pub fn xor(one: &Digest, other: &Digest) -> Digest {
    std::array::from_fn(|at| one[at] ^ other[at])
}

pub struct Noted {
    pub batch: BatchNumber,
    pub note: Box<dyn Note>,
    /// Of the tree.
    pub levels: u32,
    /// Since the batch before.
    pub flips: Option<Vec<Flip>>,
}

impl Noted {
    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.note.memory_bytes() + self.flips.as_deref().map_or(0, size_of_val)
    }
}

/// The newest versions, from the last that was saved if there is room.
#[derive(Clone, Default)]
pub struct Unsaved {
    versions: VecDeque<Arc<Noted>>,
    bytes: usize,
}

impl Unsaved {
    pub fn push(&mut self, noted: Noted, room_bytes: usize) {
        while self.bytes > room_bytes {
            self.pop();
        }
        self.bytes += noted.memory_bytes();
        self.versions.push_back(Arc::new(noted));
    }

    pub fn forget_before(&mut self, batch: BatchNumber) {
        while self.versions.front().is_some_and(|oldest| oldest.batch < batch) {
            self.pop();
        }
    }

    fn pop(&mut self) {
        self.bytes -= self.versions.pop_front().map_or(0, |oldest| oldest.memory_bytes());
    }

    pub fn get(&self, batch: BatchNumber) -> Option<&Noted> {
        let at = self.versions.binary_search_by_key(&batch, |noted| noted.batch).ok()?;
        Some(&self.versions[at])
    }

    /// A version's flips in a tree of so many `levels`, with the note before it and its own.
    pub fn difference(&self, batch: BatchNumber, levels: u32) -> Option<(&[Flip], [&dyn Note; 2])> {
        let before = self.get(batch.checked_sub(1)?)?;
        let noted = self.get(batch).filter(|noted| noted.levels == levels)?;
        Some((noted.flips.as_deref()?, [&*before.note, &*noted.note]))
    }
}
