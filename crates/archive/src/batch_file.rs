//! One past batch on a local disk, where a proof takes one small read. See `journal/served-pins.md`.
//!
//! The file is only a copy of what the store has. Its bytes follow from the header, so any slice can
//! be written again in place, while others are read.

mod filling;
mod index;
mod layout;

use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;
use rootbook_io::File;
use rootbook_protocol::{AssetList, Hash, OpenRecord, Path, Record, Slicing, TopTree};

pub use self::filling::FillError;
use self::index::Index;
pub use self::layout::Layout;
use self::layout::{HASH_BYTES, RECORD_BYTES};
use crate::past_batch::PastBatch;
use crate::prefix::Prefix;
use crate::proving::{Proven, walk_leaves};
use crate::snapshots::leaves;

pub struct BatchFile {
    file: Arc<dyn File>,
    layout: Layout,
    slicing: Slicing,
    top: TopTree,
    assets: Arc<AssetList>,
    /// Of the slices that are written, and not known to be damaged.
    indexes: Vec<RwLock<Option<Arc<Index>>>>,
}

/// A walk that has gone as far as memory takes it.
struct Lookup {
    path: Path,
    /// Another only in a tiny tree, whose leaves are lifted out of their slices.
    walked: Path,
    slice: usize,
    /// From the root. Those above the slice are blanks.
    siblings: Vec<Hash>,
    /// A twig, or a node above one that has no more than one entry.
    reached: Prefix,
    bytes: Range<u64>,
}

impl BatchFile {
    /// Takes each slice whose index is there and gives the signed hash. Blocks.
    pub fn open(file: Arc<dyn File>, batch: &PastBatch, layout: Layout) -> Self {
        let read = |region| RwLock::new(Index::read(&*file, region).map(Arc::new));
        let published = &batch.front().published;
        Self {
            indexes: layout.regions().iter().map(read).collect(),
            file,
            layout,
            slicing: published.header().slicing,
            top: published.top_tree(),
            assets: batch.assets().clone(),
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn assets(&self) -> &AssetList {
        &self.assets
    }

    /// The slices that are still to be [filled](Self::fill).
    pub fn lacking(&self) -> Vec<usize> {
        (0..self.indexes.len()).filter(|&slice| self.indexes[slice].read().is_none()).collect()
    }

    /// One for each path, or `None` if a slice is lacking or proves damaged. Blocks.
    ///
    /// No checksum covers the records. The caller must verify the walks, and call
    /// [`Self::drop_damaged`] if they fail.
    pub fn claimed_walks(&self, paths: &[Path]) -> Option<Vec<Proven>> {
        let lookups = paths.iter().map(|path| self.look_up(path)).collect::<Option<Vec<_>>>()?;
        let length = |lookup: &Lookup| (lookup.bytes.end - lookup.bytes.start) as usize;
        // A disk takes about as long for several reads at once as for one.
        if lookups.len() > 1 && !self.file.is_cached(lookups[0].bytes.start) {
            for lookup in &lookups {
                self.file.start_reading(lookup.bytes.start, length(lookup) as u64);
            }
        }
        let mut twig = Vec::new();
        let finish = |lookup: Lookup| {
            let slice = lookup.slice;
            twig.resize(length(&lookup), 0);
            let read = self.file.read_at(lookup.bytes.start, &mut twig);
            let proven = read.ok().and_then(|()| self.finish(lookup, &twig));
            if proven.is_none() {
                self.drop_slice(slice);
            }
            proven
        };
        lookups.into_iter().map(finish).collect()
    }

    /// Each slice that gives a wrong walk for one of `paths` is lacking from now on. Blocks.
    pub fn drop_damaged(&self, paths: &[Path]) {
        for path in paths {
            let is_wrong = |walks: Vec<Proven>| walks[0].walk.hash(path, 0).0 != self.top.root().0;
            if self.claimed_walks(&[*path]).is_some_and(is_wrong) {
                self.drop_slice(self.slicing.slice_of(&self.top.path_to_prove(path)));
            }
        }
    }

    fn drop_slice(&self, slice: usize) {
        if self.indexes[slice].write().take().is_some() {
            tracing::warn!(slice, "the local copy of a past batch is damaged");
        }
    }

    fn look_up(&self, path: &Path) -> Option<Lookup> {
        let walked = self.top.path_to_prove(path);
        let slice = self.slicing.slice_of(&walked);
        let region = &self.layout.regions()[slice];
        let index = self.indexes[slice].read().clone()?;
        let mut siblings = Vec::with_capacity(2 * region.twig_depth);
        siblings.resize(self.slicing.bits(), Hash::EMPTY);
        let (reached, twig) = index.descend(region, &walked, &mut siblings);
        let bytes = index.bytes_of(region, twig);
        Some(Lookup { path: *path, walked, slice, siblings, reached, bytes })
    }

    fn finish(&self, lookup: Lookup, twig: &[u8]) -> Option<Proven> {
        let Lookup { path, walked, slice, mut siblings, reached, .. } = lookup;
        let region = &self.layout.regions()[slice];
        let (hashes, records) = twig.split_at(region.twig_siblings() * HASH_BYTES);
        let hashes = hashes.as_chunks().0.iter().copied().map(Hash);
        siblings.extend(hashes.take(reached.depth() - siblings.len()));
        let records = Vec::from_iter(records.chunks_exact(RECORD_BYTES).map(OpenRecord::read));
        let leaves = leaves(&records, &self.assets, reached).ok()?;
        let mut walk = walk_leaves(&leaves, &walked, siblings);
        walk.siblings.drain(..self.slicing.bits());
        let place = leaves.binary_search_by_key(&path, |leaf| leaf.path);
        Some(Proven {
            walk: self.top.extend(&path, walk),
            record: place.ok().map(|at| records[at]),
        })
    }
}
