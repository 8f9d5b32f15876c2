//! Reading a segment file from end to end.

use std::io;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rootbook_io::{Disk, File};
use rootbook_protocol::{BatchNumber, Record, Slicing};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::format::{BLOCK_RECORDS, Fault, HEAD_BYTES, Label, Layout, file_name, slice_named};
use crate::error::UNREAD;
use crate::{Damage, Error};

/// Pages that are looked for in the page cache, for each eighth of a file.
const SAMPLES: u64 = 4;

/// A slice's records at one batch. It stays readable for as long as it is held, even once
/// compaction has replaced the file, and it holds back no memory.
#[derive(Clone)]
pub struct Piece<R> {
    file: Arc<dyn File>,
    bytes: Bytes,
    layout: Layout,
    record: PhantomData<R>,
}

impl<R: Record> Piece<R> {
    pub(crate) fn open(file: Arc<dyn File>, slicing: Slicing, slice: usize) -> Result<Self, Error> {
        let bytes = file.map()?;
        // Through the map, a bad sector would only be zeros. A block's checksum is under a
        // ten-thousandth of the block, so this covers the whole tail.
        let framing = &mut vec![0; bytes.len().min(HEAD_BYTES + bytes.len() / 10_000)];
        file.read_at(0, framing)?;
        file.read_at((bytes.len() - framing.len()) as u64, framing)?;
        let layout = Layout::read(&bytes).map_err(|fault| damage(slice, fault))?;
        if layout.label != (Label { form: R::FORM, slicing, slice, ..layout.label }) {
            return Err(damage(slice, misplaced()).into());
        }
        Ok(Self { file, bytes, layout, record: PhantomData })
    }

    pub fn slice(&self) -> usize {
        self.layout.label.slice
    }

    pub fn batch(&self) -> BatchNumber {
        self.layout.label.batch
    }

    pub fn count(&self) -> u64 {
        self.layout.count as u64
    }

    pub fn file_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Up to `limit` records from the `first` on, checked. Multiples of 1,024 cost least.
    pub fn records(&self, first: u64, limit: usize) -> Result<Vec<R>, Damage> {
        Ok(self.encoded(first, limit)?.chunks_exact(R::BYTES).map(R::read).collect())
    }

    /// The same records in the delta's encoding.
    pub fn encoded(&self, first: u64, limit: usize) -> Result<Bytes, Damage> {
        self.checked(self.clamp(first, limit))
    }

    /// Takes the map's page faults now, so that no batch does.
    pub(crate) fn touch_pages(&self) {
        const PAGE_BYTES: usize = 4096;
        std::hint::black_box(self.bytes.iter().step_by(PAGE_BYTES).max());
    }

    /// Tells it from any other segment, by its label and the checksums of its records.
    pub(crate) fn fingerprint(&self) -> u64 {
        let tail = &self.bytes[self.layout.offset_of(self.layout.count)..];
        xxh3_64_with_seed(tail, xxh3_64(&self.layout.label.head()))
    }

    /// How many eighths of it are in the page cache.
    pub(crate) fn cached_eighths(&self) -> usize {
        let samples = (0..8 * SAMPLES).map(|at| (2 * at + 1) * self.file_bytes() / (16 * SAMPLES));
        samples.filter(|&offset| self.file.is_cached(offset)).count() / SAMPLES as usize
    }

    pub(crate) fn read_into_cache(&self) {
        self.file.read_into_cache();
    }

    /// Reads again the head and tail that were checked at opening.
    pub(crate) fn check_framing(&self) -> Result<(), Damage> {
        Layout::read(&self.bytes).map(drop).map_err(|fault| damage(self.slice(), fault))
    }

    fn clamp(&self, first: u64, limit: usize) -> Range<usize> {
        let first = first.min(self.count()) as usize;
        first..first.saturating_add(limit).min(self.layout.count)
    }

    /// Reads whole blocks from the file itself. Through the map, a pass over a cold file would fill
    /// the page tables and wait for each fault.
    pub(crate) fn checked(&self, records: Range<usize>) -> Result<Bytes, Damage> {
        self.require_inside(&records)?;
        let blocks = records.start / BLOCK_RECORDS..records.end.div_ceil(BLOCK_RECORDS);
        let whole = blocks.start * BLOCK_RECORDS..self.layout.count.min(blocks.end * BLOCK_RECORDS);
        let copy = self.copy_unchecked(std::iter::once(whole.clone()))?;
        for (block, bytes) in blocks.zip(copy.chunks(BLOCK_RECORDS * R::BYTES)) {
            let checked = self.layout.check_block(&self.bytes, block, bytes);
            checked.map_err(|fault| damage(self.slice(), fault))?;
        }
        let offset = |record: usize| (record - whole.start) * R::BYTES;
        Ok(Bytes::from(copy).slice(offset(records.start)..offset(records.end)))
    }

    #[inline]
    pub(crate) fn unchecked(&self, records: Range<usize>) -> Option<&[u8]> {
        let all = &self.bytes[HEAD_BYTES..][..self.layout.count * R::BYTES];
        all.get(records.start * R::BYTES..records.end * R::BYTES)
    }

    /// Asks the disk for runs of records, without waiting.
    pub(crate) fn start_reading(&self, runs: impl Iterator<Item = Range<usize>>) {
        // A disk reads this much more in less time than it takes for another request.
        const GAP_BYTES: usize = 16 << 10;
        // Linux may ignore the rest of a longer request.
        const REQUEST_BYTES: usize = 128 << 10;
        for bytes in self.byte_ranges(runs, GAP_BYTES).unwrap_or_default() {
            for start in bytes.clone().step_by(REQUEST_BYTES) {
                self.file.start_reading(start as u64, REQUEST_BYTES.min(bytes.end - start) as u64);
            }
        }
    }

    /// Lets the page cache drop all that comes before a `record`.
    pub(crate) fn stop_caching_before(&self, record: usize) {
        self.file.stop_caching(0, self.layout.offset_of(record) as u64);
    }

    /// Reads runs of records from the file itself, and joins them.
    pub(crate) fn copy_unchecked(
        &self,
        runs: impl Iterator<Item = Range<usize>>,
    ) -> Result<Vec<u8>, Damage> {
        let ranges = self.byte_ranges(runs, 0)?;
        let mut joined = vec![0; ranges.iter().map(Range::len).sum()];
        let mut filled = 0;
        for bytes in ranges {
            let read = self.file.read_at(bytes.start as u64, &mut joined[filled..][..bytes.len()]);
            filled += bytes.len();
            read.map_err(|_| damage(self.slice(), Fault { bytes, cause: UNREAD }))?;
        }
        Ok(joined)
    }

    /// Where runs of records lie in the file, joined where at most `gap` bytes lie between.
    fn byte_ranges(
        &self,
        runs: impl Iterator<Item = Range<usize>>,
        gap: usize,
    ) -> Result<Vec<Range<usize>>, Damage> {
        let mut ranges: Vec<Range<usize>> = Vec::new();
        for run in runs.filter(|run| !run.is_empty()) {
            self.require_inside(&run)?;
            let bytes = self.layout.offset_of(run.start)..self.layout.offset_of(run.end);
            match ranges.last_mut() {
                Some(last) if (last.end..=last.end + gap).contains(&bytes.start) => {
                    last.end = bytes.end
                }
                _ => ranges.push(bytes),
            }
        }
        Ok(ranges)
    }

    fn require_inside(&self, records: &Range<usize>) -> Result<(), Damage> {
        if records.start <= records.end && records.end <= self.layout.count {
            return Ok(());
        }
        Err(self.damage(records.clone(), "the index points outside the file"))
    }

    #[cold]
    pub(crate) fn damage(&self, records: Range<usize>, cause: &'static str) -> Damage {
        let bytes = self.layout.offset_of(records.start)..self.layout.offset_of(records.end);
        damage(self.slice(), Fault { bytes, cause })
    }
}

fn misplaced() -> Fault {
    Fault { bytes: 0..HEAD_BYTES, cause: "the file holds another slice or form" }
}

fn damage(slice: usize, Fault { bytes, cause }: Fault) -> Damage {
    let (offset, length) = (bytes.start as u64, bytes.len() as u64);
    Damage::Segment { file: file_name(slice), offset, length, cause }
}

/// Checks every byte of every segment in a store's folder, and names each damaged spot.
pub fn check(disk: &dyn Disk) -> io::Result<Vec<Damage>> {
    let mut found = Vec::new();
    for name in disk.list()? {
        let Some(slice) = slice_named(&name) else { continue };
        let file = disk.open(&name)?.map()?;
        let faults = match Layout::read(&file) {
            Err(fault) => vec![fault],
            Ok(layout) if layout.label.slice != slice => vec![misplaced()],
            Ok(layout) => {
                let check = |at| layout.check_block(&file, at, &file[layout.block_bytes(at)]).err();
                (0..layout.blocks()).filter_map(check).collect()
            }
        };
        found.extend(faults.into_iter().map(|fault| damage(slice, fault)));
    }
    Ok(found)
}
