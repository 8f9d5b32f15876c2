//! The entries of every cell, each bucket in one block of exactly its size.
//!
//! A cell's [head](Head) says where its block is. An insert or a delete moves the bucket to a block
//! of its new size, and leaves the old one for the next bucket of that size. Heads may be damaged
//! like any memory, so whatever follows one is checked, and gives `None`.

use std::marker::PhantomData;
use std::ops::Range;

use memmap2::MmapMut;
use rootbook_hash::Digest;
use rootbook_protocol::{Form, Record};

use super::amounts::Amounts;
use super::fingerprint::FINGERPRINT_BITS;
use crate::prefetch::Prefetcher;
use crate::tree::{Head, Tree};
use crate::words::zeroed;

/// Hashed paths never come near it.
pub const MOST_ENTRIES: usize = u8::MAX as usize;
/// Blocks are packed once this share of them is free, which happens as a ledger grows.
pub const MOST_FREE_SHARE: u64 = 50;
const LEAST_ROOM: usize = 4096;
const NO_BLOCK: usize = usize::MAX;
const KEY: usize = 32;
const NOTE: usize = 36;
const FINGERPRINT_BYTES: usize = FINGERPRINT_BITS as usize / 8;

#[derive(Clone, Copy)]
pub struct Entry {
    pub leaf: Digest,
    /// The bits of its path just below its cell.
    pub key: u32,
    /// Its amount in the open form, and its path's fingerprint in the blind.
    pub note: u128,
}

/// A change to a bucket, at some place in it.
#[derive(Clone, Copy)]
pub enum Edit {
    Insert(Entry),
    Replace(Entry),
    Remove,
}

pub struct Buckets<R> {
    map: MmapMut,
    /// How many entries' worth of the map is in blocks, and how much of that is free.
    used: usize,
    free: usize,
    /// The first free block of each size. Each begins with the place of the next.
    free_blocks: [usize; MOST_ENTRIES + 1],
    amounts: Amounts,
    record: PhantomData<R>,
}

impl<R: Record> Buckets<R> {
    pub const ENTRY_BYTES: usize =
        NOTE + if matches!(R::FORM, Form::Open) { 8 } else { FINGERPRINT_BYTES };

    pub fn for_entries(count: usize) -> Self {
        Self {
            map: zeroed((count + count / 2 + LEAST_ROOM) * Self::ENTRY_BYTES),
            used: 0,
            free: 0,
            free_blocks: [NO_BLOCK; _],
            amounts: Amounts::default(),
            record: PhantomData,
        }
    }

    pub fn bytes(&self) -> u64 {
        (self.used * Self::ENTRY_BYTES) as u64 + self.amounts.bytes()
    }

    #[inline]
    fn span(entries: Range<usize>) -> Range<usize> {
        entries.start.saturating_mul(Self::ENTRY_BYTES)
            ..entries.end.saturating_mul(Self::ENTRY_BYTES)
    }

    #[inline]
    fn block(&self, head: Head) -> Option<&[u8]> {
        self.map.get(Self::span(head.bucket()))
    }

    #[inline]
    pub fn prefetch(&self, head: Head, ahead: &mut Prefetcher) {
        ahead.add_all(self.block(head).unwrap_or_default());
    }

    /// The key and leaf of each entry of a bucket.
    #[inline]
    pub fn leaves(
        &self,
        head: Head,
    ) -> Option<impl ExactSizeIterator<Item = (u32, &Digest)> + Clone> {
        let entries = self.block(head)?.chunks_exact(Self::ENTRY_BYTES);
        Some(entries.map(|entry| (u32::from_ne_bytes(*field(entry, KEY)), field(entry, 0))))
    }

    /// The places in a bucket of the entries with `key`, or where one would go.
    #[inline]
    pub fn find(&self, head: Head, key: u32) -> Option<Range<usize>> {
        let count = |(below, up_to), (held, _)| {
            (below + usize::from(held < key), up_to + usize::from(held <= key))
        };
        let (below, up_to) = self.leaves(head)?.fold((0, 0), count);
        Some(below..up_to)
    }

    #[inline]
    pub fn get(&self, head: Head, at: usize) -> Option<Entry> {
        let bytes = self.block(head)?.get(Self::span(at..at + 1))?;
        let note = match R::FORM {
            Form::Open => self.amounts.get(u64::from_ne_bytes(*field(bytes, NOTE)))?,
            Form::Blind => {
                let mut note = [0; size_of::<u128>()];
                note[..FINGERPRINT_BYTES].copy_from_slice(&bytes[NOTE..]);
                u128::from_le_bytes(note)
            }
        };
        Some(Entry { leaf: *field(bytes, 0), key: u32::from_ne_bytes(*field(bytes, KEY)), note })
    }

    /// Makes an edit at place `at` of a cell's bucket, and gives the one that undoes it.
    #[inline]
    pub fn edit(&mut self, tree: &Tree, cell: u32, at: usize, edit: Edit) -> Option<Edit> {
        let head = tree.head(cell);
        let old = head.bucket();
        if old.end > self.used {
            return None;
        }
        match edit {
            Edit::Replace(entry) => {
                let replaced = self.get(head, at)?;
                self.forget(old.start + at);
                self.put(old.start + at, entry);
                Some(Edit::Replace(replaced))
            }
            Edit::Insert(entry) if at <= old.len() && old.len() < MOST_ENTRIES => {
                let start = self.take_block(old.len() + 1)?;
                self.copy(old.start..old.start + at, start);
                self.put(start + at, entry);
                self.copy(old.start + at..old.end, start + at + 1);
                tree.set_head(cell, Head::of_bucket(start, old.len() + 1));
                self.free_block(old);
                Some(Edit::Remove)
            }
            Edit::Insert(_) => None,
            Edit::Remove => {
                let removed = self.get(head, at)?;
                let start = self.take_block(old.len() - 1)?;
                self.forget(old.start + at);
                self.copy(old.start..old.start + at, start);
                self.copy(old.start + at + 1..old.end, start + at);
                tree.set_head(cell, Head::of_bucket(start, old.len() - 1));
                self.free_block(old);
                Some(Edit::Insert(removed))
            }
        }
    }

    /// For the first filling, in path order: adds an entry that is in no bucket yet.
    #[inline]
    pub fn append(&mut self, entry: Entry) {
        let place = self.extend(1);
        self.put(place, entry);
    }

    /// Gives the last `more` of those to a cell, whose bucket is the last or is empty.
    #[inline]
    pub fn assign_last(&mut self, tree: &Tree, cell: u32, more: usize) -> Option<()> {
        let count = Some(tree.head(cell).bucket().len() + more).filter(|&it| it <= MOST_ENTRIES)?;
        tree.set_head(cell, Head::of_bucket(self.used - count, count));
        Some(())
    }

    /// If too many blocks are free, slides the others together, in no further memory.
    pub fn pack(&mut self, tree: &Tree) -> Option<()> {
        // Slices grow alike, so they would otherwise all hold up the same batch.
        let sooner = self.used % 16;
        if self.free < LEAST_ROOM.max(self.used / (MOST_FREE_SHARE as usize + 2 * sooner)) {
            return Some(());
        }
        let cells = (0..1 << tree.grid.levels).map(|cell| (tree.head(cell).bucket(), cell));
        let mut blocks = Vec::from_iter(cells.filter(|(block, _)| !block.is_empty()));
        blocks.sort_unstable_by_key(|(block, _)| block.start);
        let mut end = 0;
        for (block, cell) in blocks {
            if block.start < end || block.end > self.used {
                return None;
            }
            tree.set_head(cell, Head::of_bucket(end, block.len()));
            self.copy(block.clone(), end);
            end += block.len();
        }
        self.used = end;
        self.free = 0;
        self.free_blocks.fill(NO_BLOCK);
        Some(())
    }

    #[inline]
    fn put(&mut self, place: usize, Entry { leaf, key, note }: Entry) {
        let bytes = &mut self.map[Self::span(place..place + 1)];
        bytes[..KEY].copy_from_slice(&leaf);
        bytes[KEY..NOTE].copy_from_slice(&key.to_ne_bytes());
        match R::FORM {
            Form::Open => bytes[NOTE..].copy_from_slice(&self.amounts.put(note).to_ne_bytes()),
            Form::Blind => bytes[NOTE..].copy_from_slice(&note.to_le_bytes()[..FINGERPRINT_BYTES]),
        }
    }

    /// Frees what the entry at `place` has outside its block.
    #[inline]
    fn forget(&mut self, place: usize) {
        if R::FORM == Form::Open {
            let bytes = &self.map[Self::span(place..place + 1)];
            self.amounts.free(u64::from_ne_bytes(*field(bytes, NOTE)));
        }
    }

    #[inline]
    fn copy(&mut self, entries: Range<usize>, to: usize) {
        self.map.copy_within(Self::span(entries), to * Self::ENTRY_BYTES);
    }

    #[inline]
    fn take_block(&mut self, size: usize) -> Option<usize> {
        let start = self.free_blocks[size];
        if start == NO_BLOCK {
            return Some(if size == 0 { 0 } else { self.extend(size) });
        } else if start.checked_add(size)? > self.used {
            return None;
        }
        self.free_blocks[size] = usize::from_ne_bytes(*field(&self.map, start * Self::ENTRY_BYTES));
        self.free = self.free.checked_sub(size)?;
        Some(start)
    }

    #[inline]
    fn free_block(&mut self, block: Range<usize>) {
        if !block.is_empty() {
            let next = std::mem::replace(&mut self.free_blocks[block.len()], block.start);
            self.free += block.len();
            self.map[Self::span(block)][..size_of::<usize>()].copy_from_slice(&next.to_ne_bytes());
        }
    }

    #[inline]
    fn extend(&mut self, size: usize) -> usize {
        let start = self.used;
        self.used += size;
        if self.used * Self::ENTRY_BYTES > self.map.len() {
            let mut larger = zeroed(2 * self.used * Self::ENTRY_BYTES);
            larger[Self::span(0..start)].copy_from_slice(&self.map[Self::span(0..start)]);
            self.map = larger;
        }
        start
    }
}

#[inline]
fn field<const N: usize>(entry: &[u8], offset: usize) -> &[u8; N] {
    entry[offset..].first_chunk().expect("a whole entry was passed")
}
