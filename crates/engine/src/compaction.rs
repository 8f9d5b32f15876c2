//! One compaction: merging a slice's changes into a new segment.
//!
//! The index says where each changed cell lies. Only those are looked at, and only those with an
//! insert are hashed. The bytes in between are copied, and so is their part of the index.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use rootbook_hash::{Hashable, Lanes};
use rootbook_protocol::{BatchNumber, Path};

use crate::fetch::Entries;
use crate::prefix::{Prefix, compare, leading_word};
use crate::segment::{BLOCK_RECORDS, Index, Label, Segment, SegmentWriter, Spare, checksum_of};
use crate::state::{Shared, State, Version};
use crate::{Damage, Error};

/// About this many changes are sorted at a time.
const PILE: u64 = 4096;

/// One slice's next segment, part-way written.
pub struct Compaction<R> {
    pub shared: Arc<Shared<R>>,
    pub base: Arc<Segment<R>>,
    pub target: Version,
    pub writer: SegmentWriter,
    pub index: Index,
    pub next_part: u64,
    /// The changes, dealt into piles of `pile_cells` cells each, and the first cell of the next
    /// pile.
    piles: std::vec::IntoIter<Entries<R>>,
    pile_cells: u32,
    next_pile: u32,
    /// The last change to each path in the piles before, in path order, and how many are merged.
    changes: Entries<R>,
    merged: usize,
}

impl<R: Hashable> Compaction<R> {
    /// Compacts up to `limit` or the start of the window. Some version must lie that early.
    pub fn start(
        shared: &Arc<Shared<R>>,
        limit: BatchNumber,
        spare: Option<Spare>,
    ) -> Result<Self, Error> {
        let (store, state) = (&shared.store, State::clone(&shared.state()));
        let target =
            state.compactable(limit).expect("only the compactor takes versions off the list");

        // A compaction that filled the disk would fail anyway, and could take the log down with it.
        let room = store.disk.free_bytes()? + spare.as_ref().map_or(0, Spare::bytes);
        if room < 2 * target.subtree.count * R::BYTES as u64 {
            return Err(Error::Io(ErrorKind::StorageFull.into()));
        }

        let (piles, pile_cells) = deal(store.lanes, &state, target)?;
        let (slicing, slice, batch) = (store.slicing, shared.slice, target.batch);
        Ok(Self {
            shared: shared.clone(),
            base: state.segment,
            target,
            writer: SegmentWriter::over(
                &store.disk,
                Label { form: R::FORM, slicing, slice, batch },
                spare,
            )?,
            index: Index::new(state.tree.grid),
            next_part: 0,
            piles: piles.into_iter(),
            pile_cells,
            next_pile: 0,
            changes: Entries::with_capacity(0),
            merged: 0,
        })
    }

    /// The cells are merged in this many equal parts, of about a block each.
    pub fn parts(&self) -> u64 {
        self.base.piece.count().div_ceil(BLOCK_RECORDS as u64).max(1)
    }

    /// Writes the next parts, and returns their size.
    pub fn merge(&mut self, parts: Range<u64>) -> Result<u64, Error> {
        let (Segment { piece, index: old_index, .. }, grid) = (&*self.base, self.index.grid);
        let [start, end] =
            [parts.start, parts.end].map(|it| ((it << grid.levels) / self.parts()) as u32);
        while self.next_pile < end {
            let pile = self.piles.next().expect("the piles cover every cell");
            let (sorted, Entries { paths, records }) =
                (last_changes(&pile.paths, &pile.records), &mut self.changes);
            paths.drain(..self.merged);
            records.drain(..self.merged);
            paths.extend(sorted.paths);
            records.extend(sorted.records);
            (self.merged, self.next_pile) = (0, self.next_pile + self.pile_cells);
        }
        let first = old_index.records_before(start);
        let old = piece.checked(first..old_index.records_before(end))?;
        let bytes_of = |cells: Range<u32>| {
            let [start, end] =
                [cells.start, cells.end].map(|it| old_index.records_before(it).wrapping_sub(first));
            let bytes = old.get(start.saturating_mul(R::BYTES)..end.saturating_mul(R::BYTES));
            bytes.ok_or_else(|| damaged_index(grid.cell_prefix(cells.start)))
        };

        let paths = &self.changes.paths[self.merged..];
        let paths = &paths[..paths.partition_point(|path| grid.cell_of(path) < end)];
        let changed = &self.changes.records[self.merged..];
        let mut cells = Vec::with_capacity(paths.len());
        let mut places = Vec::with_capacity(paths.len());
        let mut unnamed = Vec::new();
        for changes in paths.chunk_by(|left, right| grid.cell_of(left) == grid.cell_of(right)) {
            let cell = grid.cell_of(&changes[0]);
            let bucket = bytes_of(cell..cell + 1)?;
            if checksum_of::<R>(bucket) != old_index.span(cell).checksum {
                return Err(damaged_index(grid.cell_prefix(cell)).into());
            }
            let changes = places.len()..places.len() + changes.len();
            let are_named = find_by_name(bucket, &changed[changes.clone()], &mut places);
            if !are_named {
                unnamed.extend(bucket.chunks_exact(R::BYTES).map(R::read));
                places.resize(changes.end, 0..0);
            }
            cells.push((cell, changes, bucket, are_named));
        }
        let old_paths = R::paths(self.shared.store.lanes, &unnamed);

        let mut out = Vec::with_capacity(old.len() + paths.len() * R::BYTES);
        let (mut next_cell, mut old_paths) = (start, &old_paths[..]);
        for (cell, changes, bucket, are_named) in cells {
            if !are_named {
                let held = old_paths.split_off(..bucket.len() / R::BYTES).expect("each was hashed");
                for change in changes.clone() {
                    let before = held.partition_point(|it| compare(it, &paths[change]).is_lt());
                    let is_held = held.get(before) == Some(&paths[change]);
                    places[change] = before..before + usize::from(is_held);
                }
            }
            out.extend_from_slice(bytes_of(next_cell..cell)?);
            self.index.copy(old_index, next_cell..cell);
            let bucket_start = out.len();
            let mut passed = 0;
            for (place, record) in places[changes.clone()].iter().zip(&changed[changes]) {
                out.extend_from_slice(&bucket[passed * R::BYTES..place.start * R::BYTES]);
                if !record.is_delete() {
                    record.write(&mut out);
                }
                passed = place.end;
            }
            out.extend_from_slice(&bucket[passed * R::BYTES..]);
            self.index.add::<R>(cell, &out[bucket_start..]);
            next_cell = cell + 1;
        }
        self.merged += paths.len();
        out.extend_from_slice(bytes_of(next_cell..end)?);
        self.index.copy(old_index, next_cell..end);
        self.writer.push(&out)?;
        Ok(out.len() as u64)
    }
}

/// Adds to `places` the record of an encoded `bucket` that each of its `changes` replaces, up to the
/// first that replaces none. Returns whether all do. Only an insert needs the bucket's paths.
#[inline]
fn find_by_name<R: Hashable>(bucket: &[u8], changes: &[R], places: &mut Vec<Range<usize>>) -> bool {
    let mut held = bucket.chunks_exact(R::BYTES).enumerate();
    changes.iter().all(|change| {
        let found = held.find(|(_, record)| record.first_chunk() == Some(change.name()));
        places.extend(found.map(|(at, _)| at..at + 1));
        found.is_some()
    })
}

/// Deals the changes up to `target` into piles by path, each small enough to sort within the cache.
/// Returns how many cells a pile covers, too.
fn deal<R: Hashable>(
    lanes: Lanes,
    state: &State<R>,
    target: Version,
) -> Result<(Vec<Entries<R>>, u32), Damage> {
    let (grid, all) = (state.tree.grid, state.segment.changes..target.changes);
    let bits = ((all.end - all.start) / PILE).next_power_of_two().ilog2().min(grid.levels);
    let room = ((all.end - all.start) >> bits) as usize * 9 / 8;
    let mut piles = Vec::from_iter((0..1 << bits).map(|_| Entries::with_capacity(room)));
    for done in all.clone().step_by(PILE as usize) {
        let records = state.changes(done..all.end.min(done + PILE))?;
        for (path, record) in R::paths(lanes, &records).iter().zip(&records) {
            piles[(grid.cell_of(path) >> (grid.levels - bits)) as usize].push(path, record);
        }
    }
    Ok((piles, 1 << (grid.levels - bits)))
}

fn damaged_index(prefix: Prefix) -> Damage {
    Damage::in_memory(prefix, "the index does not fit the segment")
}

/// Sorts changes, given oldest first, by path, and keeps the newest for each.
pub fn last_changes<R: Copy>(paths: &[Path], records: &[R]) -> Entries<R> {
    // Each key is the start of a path, and then its place. Plain numbers sort fastest.
    let place_bits = paths.len().next_power_of_two().ilog2();
    let key = |(path, at): (_, u64)| leading_word(path) >> place_bits << place_bits | at;
    let mut keys = Vec::from_iter(paths.iter().zip(0..).map(key));
    keys.sort_unstable();
    let place = |key: &u64| (key & ((1 << place_bits) - 1)) as usize;
    let path = |key: &u64| &paths[place(key)];
    let mut newest = Vec::with_capacity(keys.len());
    for alike in keys.chunk_by_mut(|left, right| left >> place_bits == right >> place_bits) {
        alike.sort_by(|left, right| compare(path(left), path(right)));
        let same = alike.chunk_by(|left, right| path(left) == path(right));
        newest.extend(same.map(|same| place(&same[same.len() - 1])));
    }
    let records = newest.iter().map(|&at| records[at]).collect();
    Entries { records, paths: newest.iter().map(|&at| paths[at]).collect() }
}
