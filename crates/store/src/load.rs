//! From sorted records to a segment, and from a segment to a slice.

use std::marker::PhantomData;
use std::sync::Arc;

use arc_swap::ArcSwap;
use rootbook_lanes::{Hashable, Lanes};
use rootbook_protocol::{AssetList, Hash, Path, Slicing, Subtree};

use crate::build::{Assemble, Builder, HashOnly, IntoNodes};
use crate::overlay::Overlay;
use crate::prefix::{Prefix, Rising};
use crate::segment::{BLOCK_RECORDS, Draft, Finished, Index, Piece, Segment};
use crate::shared::{Shared, Version, Window};
use crate::tree::Nodes;
use crate::{Error, Flaw, Slice, Store};

/// Checks a slice's records and hashes them into a tree.
struct Intake<A: Assemble> {
    lanes: Lanes,
    rising: Rising,
    builder: Builder<A>,
}

impl<A: Assemble> Intake<A> {
    fn new(lanes: Lanes, slice: Prefix, assembler: A) -> Self {
        Self { lanes, rising: Rising::within(slice), builder: Builder::new(assembler, slice) }
    }

    /// Returns the records' paths.
    fn push<R: Hashable>(&mut self, records: &[R], assets: &AssetList) -> Result<Vec<Path>, Error> {
        let paths = admit(self.lanes, &mut self.rising, records)?;
        let value_hashes = R::value_hashes(self.lanes, records, assets)?;
        self.builder.push(&paths, &self.lanes.leaves(&paths, &value_hashes));
        Ok(paths)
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
pub struct SubtreeHasher(Intake<HashOnly>);

impl SubtreeHasher {
    pub fn new(slicing: Slicing, slice: usize) -> Self {
        let lanes = Lanes::fastest();
        Self(Intake::new(lanes, Prefix::of_slice(slicing, slice), HashOnly(lanes)))
    }

    /// Takes the next records, in strictly rising path order. After an error it is of no use.
    pub fn push<R: Hashable>(&mut self, records: &[R], assets: &AssetList) -> Result<(), Error> {
        records.chunks(BLOCK_RECORDS).try_for_each(|block| self.0.push(block, assets).map(drop))
    }

    pub fn finish(self) -> Subtree {
        self.0.builder.finish()
    }
}

/// Writes a new segment from sorted records. Dropping it leaves the folder as it was.
pub struct Loader<R> {
    store: Store,
    draft: Draft,
    rising: Rising,
    record: PhantomData<R>,
}

impl<R: Hashable> Loader<R> {
    pub(crate) fn new(store: Store, draft: Draft) -> Self {
        let rising = Rising::within(store.prefix(draft.label().slice));
        Self { store, draft, rising, record: PhantomData }
    }

    /// Takes the next records, in strictly rising path order. After an error it is of no use.
    pub fn push(&mut self, records: &[R]) -> Result<(), Error> {
        for block in records.chunks(BLOCK_RECORDS) {
            admit(self.store.lanes, &mut self.rising, block)?;
            self.draft.push(block)?;
        }
        Ok(())
    }

    /// Builds the tree. The caller checks its subtree, and only then keeps it.
    pub fn finish(self, assets: &AssetList) -> Result<Loaded<R>, Error> {
        let (piece, file) = self.draft.finish()?;
        Ok(Loaded { slice: open(&self.store, piece, assets, |_| {})?, file })
    }

    /// Durably keeps the segment and returns its subtree, without holding a tree: for genesis.
    pub fn finish_without_tree(self, assets: &AssetList) -> Result<Subtree, Error> {
        let (piece, file) = self.draft.finish::<R>()?;
        let mut hasher = SubtreeHasher::new(self.store.slicing, piece.slice());
        for first in (0..piece.count()).step_by(BLOCK_RECORDS) {
            hasher.push(&piece.records(first, BLOCK_RECORDS)?, assets)?;
        }
        file.install()?;
        Ok(hasher.finish())
    }
}

/// A slice whose segment is written but not yet in place. Dropping it leaves the folder as it was.
pub struct Loaded<R> {
    slice: Slice<R>,
    file: Finished,
}

impl<R: Hashable> Loaded<R> {
    pub fn subtree(&self) -> Subtree {
        self.slice.subtree()
    }

    /// Durably puts the segment in place of any older one.
    pub fn keep(self) -> Result<Slice<R>, Error> {
        self.file.install()?;
        Ok(self.slice)
    }
}

/// Builds a slice's tree and index in one pass over its segment.
pub fn open<R: Hashable>(
    store: &Store,
    piece: Piece<R>,
    assets: &AssetList,
    mut inspect: impl FnMut(&[R]),
) -> Result<Slice<R>, Error> {
    let (slice, batch, count) = (piece.slice(), piece.batch(), piece.count());
    let (lanes, prefix) = (store.lanes, store.prefix(slice));
    let capacity = store.budget::<R>(count).capacity;
    let nodes = Nodes::new(count / 4);
    let mut index = Index::new(prefix.depth, count, capacity);

    let assembler = IntoNodes { lanes, nodes: &nodes, capacity };
    let mut intake = Intake::new(lanes, prefix, assembler);
    for first in (0..count).step_by(BLOCK_RECORDS) {
        let records = piece.records(first, BLOCK_RECORDS)?;
        let paths = intake.push(&records, assets).map_err(|error| match error {
            Error::BadRecord { index, .. } => {
                piece.damage(index as usize..index as usize + 1, "a record is out of place").into()
            }
            other => other,
        })?;
        index.extend(&records, &paths);
        inspect(&records);
    }
    let root = intake.builder.finish();
    let hash = Hash(nodes.hash(root));

    let window = Window {
        segment: Arc::new(Segment::new(store, piece, index)),
        versions: vec![Version { batch, root, subtree: Subtree { hash, count } }],
        trail: Vec::new(),
        oldest_provable: batch,
        oldest_in_full: batch,
        runs: Vec::new(),
        changes: 0,
    };
    let shared = Shared {
        store: store.clone(),
        slice,
        prefix,
        nodes,
        overlay: Overlay::new(&store.overlays, count * store.slices_held),
        window: ArcSwap::from_pointee(window),
        history: Default::default(),
    };
    Ok(Slice::new(shared))
}
