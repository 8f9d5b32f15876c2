//! The changes that a slice's segment does not hold yet, numbered from 1 in the order they were
//! made.
//!
//! A version is every change up to some number, and so is a segment. Each change links to the one
//! before it in its cell. A reader follows that chain past those that are too new for it, and stops
//! at the first that the segment has. So compaction frees changes without visiting the tree.

use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_io::File;
use rootbook_protocol::{Form, Record};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::prefetch::Prefetcher;

/// The allocator rounds a block's size up by as much as a quarter, so a chunk stays just under one of its
/// sizes. A large one is not among small blocks that outlive it, and there are fewer to copy into each state.
const SMALL_CHUNK_BYTES: usize = (128 << 10) - 128;
const LARGE_CHUNK_BYTES: usize = (1 << 20) - (8 << 10);
const LINE_WORDS: usize = 8;
const MOST_CHANGE_BYTES: usize = Form::Blind.record_bytes() + 8;

/// A change's number if it was found, and its bytes.
pub type Copied = (Option<u64>, [u8; MOST_CHANGE_BYTES]);

/// A change's link in its cell's chain.
#[derive(Clone, Copy)]
pub struct Link {
    /// The change before it in its cell, or 0.
    pub previous: u64,
    /// Whether it and the newer ones are all that the cell holds.
    pub is_base: bool,
}

#[derive(Clone)]
enum Chunk {
    Memory(Arc<[AtomicU64]>),
    /// At an offset in a file with no name, because memory is short.
    Spilled(Arc<dyn File>, u64),
}

/// A change is a record, its link and a checksum. An open one is as long as a cache line.
#[derive(Clone)]
pub struct Overlay<R> {
    chunk_changes: u64,
    first_chunk: u64,
    chunks: Arc<[Chunk]>,
    /// How many of the first chunks are spilled.
    spilled: usize,
    record: PhantomData<R>,
}

impl<R> Overlay<R> {
    pub fn memory_bytes(&self) -> u64 {
        let Some(Chunk::Memory(words)) = self.chunks.last() else { return 0 };
        ((self.chunks.len() - self.spilled) * size_of_val(&**words)) as u64
    }
}

impl<R: Record> Overlay<R> {
    const WORDS: usize = R::BYTES.div_ceil(8) + 1;
    pub const CHANGE_BYTES: usize = 8 * Self::WORDS;

    pub fn empty(has_large_chunks: bool) -> Self {
        let bytes = if has_large_chunks { LARGE_CHUNK_BYTES } else { SMALL_CHUNK_BYTES };
        let chunk_changes = (bytes / Self::CHANGE_BYTES) as u64;
        Self {
            chunk_changes,
            first_chunk: 0,
            chunks: Arc::new([]),
            spilled: 0,
            record: PhantomData,
        }
    }

    fn chunk_bytes(&self) -> usize {
        self.chunk_changes as usize * Self::CHANGE_BYTES
    }

    /// The highest number that there is room for.
    pub fn capacity(&self) -> u64 {
        (self.first_chunk + self.chunks.len() as u64) * self.chunk_changes
    }

    pub fn grow_to(&mut self, number: u64) {
        let words = self.chunk_changes as usize * Self::WORDS + LINE_WORDS - 1;
        let new = |_| (0..words).map(|_| AtomicU64::new(0)).collect();
        let more = (self.capacity()..number).step_by(self.chunk_changes as usize).map(new);
        self.chunks = self.chunks.iter().cloned().chain(more.map(Chunk::Memory)).collect();
        assert!(
            self.chunks.len() as u64 * self.chunk_changes < 1 << 31,
            "a link reaches every change"
        );
    }

    pub fn forget_up_to(&mut self, number: u64) {
        let passed = (number / self.chunk_changes - self.first_chunk) as usize;
        self.chunks = self.chunks[passed..].into();
        self.first_chunk += passed as u64;
        self.spilled = self.spilled.saturating_sub(passed);
    }

    /// A change's chunk, and its first word there.
    #[inline]
    fn locate(&self, number: u64) -> Option<(&Chunk, usize)> {
        let place = number.checked_sub(self.first_chunk * self.chunk_changes + 1)?;
        let chunk = self.chunks.get((place / self.chunk_changes) as usize)?;
        Some((chunk, (place % self.chunk_changes) as usize * Self::WORDS))
    }

    /// A spilled change is asked of the disk at once.
    #[inline]
    pub fn prefetch(&self, number: u64, ahead: &mut Prefetcher) {
        match self.locate(number) {
            Some((Chunk::Memory(words), at)) => ahead.add_all(&aligned(words)[at..][..Self::WORDS]),
            Some((Chunk::Spilled(file, offset), at)) => {
                file.start_reading(offset + 8 * at as u64, Self::CHANGE_BYTES as u64);
            }
            None => {}
        }
    }

    /// Fills `bytes` with changes of one chunk, from `first` on.
    #[inline]
    fn copy(&self, first: u64, bytes: &mut [u8]) -> Option<()> {
        match self.locate(first)? {
            (Chunk::Memory(words), at) => {
                let words = &aligned(words)[at..at + bytes.len() / 8];
                for (bytes, word) in bytes.as_chunks_mut().0.iter_mut().zip(words) {
                    *bytes = word.load(Relaxed).to_le_bytes();
                }
                Some(())
            }
            (Chunk::Spilled(file, offset), at) => file.read_at(offset + 8 * at as u64, bytes).ok(),
        }
    }

    /// Copies some changes for [`Self::read`]. Their cache misses then overlap, and none is read back
    /// while it is still being written.
    #[inline]
    pub fn copy_all(&self, numbers: impl ExactSizeIterator<Item = u64>, out: &mut Vec<Copied>) {
        out.resize(numbers.len(), (None, [0; _]));
        for (number, (found, bytes)) in numbers.zip(out) {
            *found = self.copy(number, &mut bytes[..Self::CHANGE_BYTES]).map(|()| number);
        }
    }

    /// `None` if it is missing or damaged.
    #[inline]
    pub fn read((number, bytes): &Copied) -> Option<(R, Link)> {
        Self::decode((*number)?, &bytes[..Self::CHANGE_BYTES])
    }

    /// The records of the changes after `numbers.start`, up to and including `numbers.end`.
    pub fn records(&self, numbers: Range<u64>) -> Option<Vec<R>> {
        self.read_each(numbers, |(record, _)| record)
    }

    /// The same, with what `keep` makes of each record and its link.
    pub fn read_each<T>(
        &self,
        numbers: Range<u64>,
        keep: impl Fn((R, Link)) -> T,
    ) -> Option<Vec<T>> {
        let mut records = Vec::with_capacity((numbers.end - numbers.start) as usize);
        let (mut done, mut bytes) = (numbers.start, Vec::new());
        while done < numbers.end {
            let end = numbers.end.min((done + 1).next_multiple_of(self.chunk_changes));
            bytes.resize((end - done) as usize * Self::CHANGE_BYTES, 0);
            self.copy(done + 1, &mut bytes)?;
            for (number, bytes) in (done + 1..).zip(bytes.chunks_exact(Self::CHANGE_BYTES)) {
                records.push(keep(Self::decode(number, bytes)?));
            }
            done = end;
        }
        Some(records)
    }

    #[inline]
    fn decode(number: u64, bytes: &[u8]) -> Option<(R, Link)> {
        let last = u64::from_le_bytes(*bytes.last_chunk()?);
        let (record, link) = (&bytes[..R::BYTES], last as u32);
        let previous = if link >> 1 == 0 { 0 } else { number.checked_sub((link >> 1).into())? };
        (last == seal(number, record, link))
            .then(|| (R::read(record), Link { previous, is_base: link & 1 == 1 }))
    }

    /// Writes records from number `first` on, where there is room and no version reads yet.
    pub fn write(&self, first: u64, changes: &[(&R, Link)]) {
        // They are encoded first, since reading back a record just written would stall.
        let mut encoded = Vec::with_capacity(changes.len() * R::BYTES + 8);
        changes.iter().for_each(|(record, _)| record.write(&mut encoded));
        encoded.extend([0; 8]);
        for (at, (number, (_, link))) in (first..).zip(changes).enumerate() {
            let Some((Chunk::Memory(words), word)) = self.locate(number) else {
                unreachable!("room was made, and only published changes are spilled")
            };
            let (words, bytes) =
                (&aligned(words)[word..][..Self::WORDS], &encoded[at * R::BYTES..]);
            for (word, bytes) in words[..Self::WORDS - 1].iter().zip(bytes.as_chunks().0) {
                word.store(u64::from_le_bytes(*bytes), Relaxed);
            }
            // Whatever is 2^31 changes old has long been compacted.
            let distance = Some(number - link.previous).filter(|distance| distance >> 31 == 0);
            let link = (distance.unwrap_or(0) as u32) << 1 | u32::from(link.is_base);
            words[Self::WORDS - 1].store(seal(number, &bytes[..R::BYTES], link), Relaxed);
        }
    }

    pub fn has_spilled(&self) -> bool {
        self.spilled > 0
    }

    /// The bytes of each chunk in memory that has no change after `number`, oldest first.
    pub fn spillable(&self, number: u64) -> impl Iterator<Item = Vec<u8>> {
        (self.first_chunk + self.spilled as u64..number / self.chunk_changes).map_while(|chunk| {
            let mut bytes = vec![0; self.chunk_bytes()];
            self.copy(chunk * self.chunk_changes + 1, &mut bytes).map(|()| bytes)
        })
    }

    /// Lets go of the first of those, which are now at `bytes` in `file`.
    pub fn spill(&mut self, file: &Arc<dyn File>, bytes: Range<u64>) {
        let mut chunks = self.chunks.to_vec();
        for offset in bytes.step_by(self.chunk_bytes()) {
            chunks[self.spilled] = Chunk::Spilled(file.clone(), offset);
            self.spilled += 1;
        }
        self.chunks = chunks.into();
    }
}

/// A chunk from its first whole cache line on, so that an open change takes one miss and not two.
#[inline]
fn aligned(words: &[AtomicU64]) -> &[AtomicU64] {
    &words[(words.as_ptr().addr() / 8).wrapping_neg() % LINE_WORDS..]
}

/// A change's last word: its link, and a checksum of that, its record and its number.
#[inline]
fn seal(number: u64, record: &[u8], link: u32) -> u64 {
    xxh3_64_with_seed(record, number << 32 | u64::from(link)) << 32 | u64::from(link)
}

#[cfg(test)]
mod tests {
    use rootbook_io::{Disk, MemoryDisk};
    use rootbook_protocol::{BlindRecord, Path, ValueHash};

    use super::*;

    #[test]
    fn a_spilled_change_reads_as_before_and_any_flipped_bit_or_cut_is_noticed() {
        let record = BlindRecord { path: Path([7; 32]), value_hash: ValueHash([9; 32]) };
        let mut overlay = Overlay::empty(false);
        let chunk_changes = overlay.chunk_changes;
        overlay.grow_to(chunk_changes);
        overlay.write(5, &[(&record, Link { previous: 3, is_base: true })]);
        let (disk, chunk) = (MemoryDisk::new(), overlay.spillable(chunk_changes).next().unwrap());
        let file = disk.create("spilled").unwrap();
        file.write_at(0, &chunk).unwrap();
        overlay.spill(&file, 0..chunk.len() as u64);

        let read_one = |number| {
            let mut copied = Vec::new();
            overlay.copy_all([number].into_iter(), &mut copied);
            Overlay::<BlindRecord>::read(&copied[0])
        };
        let (read, link) = read_one(5).unwrap();
        assert_eq!(
            (read, link.previous, link.is_base, overlay.memory_bytes()),
            (record, 3, true, 0)
        );
        assert!([0, 4, chunk_changes + 1].into_iter().all(|other| read_one(other).is_none()));
        for bit in 4 * 72 * 8..5 * 72 * 8 {
            disk.flip_bit("spilled", bit);
            assert!(read_one(5).is_none() && overlay.records(4..5).is_none(), "bit {bit}");
            disk.flip_bit("spilled", bit);
        }
        file.resize(5 * 72 - 1).unwrap();
        assert!(read_one(5).is_none());
    }
}
