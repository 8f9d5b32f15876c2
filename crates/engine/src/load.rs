//! From sorted records to a segment, and from a segment to a slice.

use std::marker::PhantomData;
use std::ops::Deref;

use rootbook_hash::{Digest, Hashable, Lanes};
use rootbook_protocol::{AssetList, BatchNumber, Hash, Path, Slicing, Subtree};

use crate::budget::Budget;
use crate::build::Builder;
use crate::fetch::Entries;
use crate::overflow::{OverflowTrie, has_shared_word};
use crate::prefetch::Prefetcher;
use crate::prefix::{Grid, Prefix, Rising};
use crate::segment::{
    BLOCK_RECORDS, FinishedSegment, Index, Label, Piece, Purpose, Segment, SegmentWriter,
};
use crate::state::{State, Version};
use crate::subtrees::hash_each;
use crate::tree::{EMPTY, Head, Tree};
use crate::{Error, Flaw, Slice, Store};

/// A few megabytes.
const READ_AHEAD_RECORDS: u64 = 64 * BLOCK_RECORDS as u64;

impl Store {
    /// Reads a slice's whole segment and builds its tree, at the segment's batch. The caller then
    /// checks the slice's subtree against that batch's header.
    ///
    /// `inspect` sees every record once, in order, so that totals need no second pass. No
    /// compaction or load of this slice may be under way.
    pub fn open<R: Hashable>(
        &self,
        slice: usize,
        assets: &AssetList,
        inspect: impl FnMut(&[R]),
    ) -> Result<Slice<R>, Error> {
        SegmentWriter::sweep(&*self.disk, slice);
        self.drop_cache(slice);
        let piece = self.piece(slice)?;
        open(self, self.budget::<R>(piece.count()), piece, assets, inspect)
    }

    /// Starts a new segment for a slice as of `batch`. Any old one stays until the new is kept.
    pub fn load<R: Hashable>(&self, slice: usize, batch: BatchNumber) -> Result<Loader<R>, Error> {
        let label = Label { form: R::FORM, slicing: self.slicing, slice, batch };
        Ok(Loader::new(self.clone(), SegmentWriter::create(&self.disk, label, Purpose::Loading)?))
    }
}

/// The paths of records that may come next in a snapshot.
fn admit<R: Hashable>(
    lanes: Lanes,
    rising: &mut Rising,
    records: &[R],
) -> Result<Vec<Path>, Error> {
    if let Some(at) = records.iter().position(R::is_delete) {
        return Err(Error::BadRecord { index: rising.count() + at as u64, flaw: Flaw::Delete });
    }
    let paths = R::paths(lanes, records);
    rising.check(&paths)?;
    Ok(paths)
}

/// Works out a slice's subtree from its sorted records, with no disk and little memory.
pub struct SubtreeHasher {
    lanes: Lanes,
    rising: Rising,
    builder: Builder,
}

impl SubtreeHasher {
    pub fn new(slicing: Slicing, slice: usize) -> Self {
        let (lanes, prefix) = (Lanes::fastest(), Prefix::of_slice(slicing, slice));
        Self { lanes, rising: Rising::within(prefix), builder: Builder::new(lanes, prefix) }
    }

    /// Takes the next records, in strictly rising path order. After an error it is of no use.
    pub fn push<R: Hashable>(&mut self, records: &[R], assets: &AssetList) -> Result<(), Error> {
        for block in records.chunks(BLOCK_RECORDS) {
            let paths = admit(self.lanes, &mut self.rising, block)?;
            let value_hashes = R::value_hashes(self.lanes, block, assets)?;
            self.builder.push(&paths, &self.lanes.leaves(&paths, &value_hashes));
        }
        Ok(())
    }

    pub fn finish(self) -> Subtree {
        self.builder.finish()
    }
}

/// Writes a new segment from sorted records. Dropping it leaves the folder as it was.
pub struct Loader<R> {
    pub(crate) store: Store,
    pub(crate) writer: SegmentWriter,
    rising: Rising,
    record: PhantomData<R>,
}

impl<R: Hashable> Loader<R> {
    fn new(store: Store, writer: SegmentWriter) -> Self {
        let rising = Rising::within(store.prefix(writer.label().slice));
        Self { store, writer, rising, record: PhantomData }
    }

    /// Takes the next records, in strictly rising path order. After an error it is of no use.
    pub fn push(&mut self, records: &[R]) -> Result<(), Error> {
        for block in records.chunks(BLOCK_RECORDS) {
            admit(self.store.lanes, &mut self.rising, block)?;
            let mut encoded = Vec::with_capacity(block.len() * R::BYTES);
            block.iter().for_each(|record| record.write(&mut encoded));
            self.writer.push(&encoded)?;
        }
        Ok(())
    }

    /// Builds the tree. The caller checks its subtree, and only then keeps it.
    pub fn finish(self, assets: &AssetList) -> Result<Loaded<Slice<R>>, Error> {
        let (piece, file) = self.writer.finish()?;
        let budget = self.store.budget::<R>(piece.count());
        Ok(Loaded { slice: open(&self.store, budget, piece, assets, |_| {})?, file })
    }

    /// Durably keeps the segment and returns its subtree, without holding a tree: for genesis.
    pub fn finish_without_tree(self, assets: &AssetList) -> Result<Subtree, Error> {
        let (piece, file) = self.writer.finish::<R>()?;
        let mut hasher = SubtreeHasher::new(self.store.slicing, piece.slice());
        for first in (0..piece.count()).step_by(BLOCK_RECORDS) {
            hasher.push(&piece.records(first, BLOCK_RECORDS)?, assets)?;
        }
        file.install()?;
        Ok(hasher.finish())
    }
}

/// A slice whose segment is written but not yet in place. Dropping it leaves the folder as it was.
pub struct Loaded<S> {
    pub(crate) slice: S,
    pub(crate) file: FinishedSegment,
}

impl<S> Deref for Loaded<S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.slice
    }
}

impl<S> Loaded<S> {
    /// Durably puts the segment in place of any older one.
    pub fn keep(self) -> Result<S, Error> {
        self.file.install()?;
        Ok(self.slice)
    }
}

/// Builds a slice's tree and index in one pass over its segment.
pub fn open<R: Hashable>(
    store: &Store,
    budget: Budget,
    piece: Piece<R>,
    assets: &AssetList,
    mut inspect: impl FnMut(&[R]),
) -> Result<Slice<R>, Error> {
    let (slice, batch, count) = (piece.slice(), piece.batch(), piece.count());
    let (lanes, grid) = (store.lanes, Grid { slice: store.prefix(slice), levels: budget.levels });
    let (mut index, mut rising) = (Index::new(grid), Rising::within(grid.slice));
    let mut filling = Filling {
        tree: Tree::empty(grid),
        overflow: OverflowTrie::NONE,
        hash: EMPTY,
        waiting: Entries::with_capacity(2 * BLOCK_RECORDS.min(count as usize)),
        leaves: Vec::new(),
    };
    for first in (0..count).step_by(BLOCK_RECORDS) {
        // The kernel reads too little ahead to keep a disk busy. But what is asked for this way it
        // caches in small pages, which would slow every batch on a segment that stays in memory.
        if budget.is_cold && first.is_multiple_of(READ_AHEAD_RECORDS) {
            let start = if first == 0 { 0 } else { first + READ_AHEAD_RECORDS };
            let [start, end] = [start, first + 2 * READ_AHEAD_RECORDS].map(|it| it.min(count));
            piece.start_reading(std::iter::once(start as usize..end as usize));
        }
        let encoded = piece.encoded(first, BLOCK_RECORDS)?;
        let records = Vec::from_iter(encoded.chunks_exact(R::BYTES).map(R::read));
        let paths = admit(lanes, &mut rising, &records).map_err(|error| match error {
            Error::BadRecord { index, .. } => {
                piece.damage(index as usize..index as usize + 1, "a record is out of place").into()
            }
            other => other,
        })?;
        index.extend::<R>(&encoded, &paths);
        inspect(&records);
        // The last cell so far may go on in the next block.
        let next_cell = grid.cell_of(&paths[0]);
        let whole = filling.waiting.paths.partition_point(|path| grid.cell_of(path) < next_cell);
        filling.fill(lanes, whole, budget.max_bucket);
        filling.leaves.extend(lanes.leaves(&paths, &R::value_hashes(lanes, &records, assets)?));
        filling.waiting.paths.extend(paths);
        filling.waiting.records.extend(records);
    }
    filling.fill(lanes, filling.leaves.len(), budget.max_bucket);

    let Filling { tree, overflow, hash, .. } = filling;
    let version = Version { batch, subtree: Subtree { hash: Hash(hash), count }, changes: 0 };
    let segment = Segment::new(piece, index, 0, budget.is_cold);
    Ok(Slice::of(store, State::at(version, overflow, tree, segment, budget), budget))
}

/// A tree that has a slice's first cells.
struct Filling<R> {
    tree: Tree,
    overflow: OverflowTrie<R>,
    hash: Digest,
    /// The next entries, with their leaves.
    waiting: Entries<R>,
    leaves: Vec<Digest>,
}

impl<R: Hashable> Filling<R> {
    /// Puts in the first `count` waiting entries, which are whole cells.
    fn fill(&mut self, lanes: Lanes, count: usize, max_bucket: usize) {
        if count == 0 {
            return;
        }
        let (grid, Entries { paths, records }) = (self.tree.grid, &mut self.waiting);
        let (mut cells, mut parts, mut first) = (Vec::new(), Vec::new(), 0);
        for bucket in paths[..count].chunk_by(|a, b| grid.cell_of(a) == grid.cell_of(b)) {
            let (cell, entries) = (grid.cell_of(&bucket[0]), first..first + bucket.len());
            first = entries.end;
            if bucket.len() > max_bucket || has_shared_word(bucket) {
                let edit = |at: usize| (paths[at], Some((records[at], Hash(self.leaves[at]))));
                self.overflow.edit(&Vec::from_iter(entries.clone().map(edit)));
            }
            self.tree.set_head(cell, Head::new(0, bucket.len() == 1));
            cells.push(cell);
            parts.push((entries, grid.cell_depth()));
        }
        let hashes = hash_each(lanes, paths, &self.leaves, parts, &mut Prefetcher::default());
        self.hash = self.tree.rehash(lanes, &cells, &hashes, &mut Prefetcher::default());
        paths.drain(..count);
        records.drain(..count);
        self.leaves.drain(..count);
    }
}
