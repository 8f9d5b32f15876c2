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
use rootbook_engine::{Descent, walk_each};
use rootbook_hash::{Hashable, Lanes};
use rootbook_io::File;
use rootbook_protocol::{
    AssetList, Hash, Leaf, OpenRecord, Path, PathProof, Record, Slicing, TopTree,
};

pub use self::filling::FillError;
use self::index::Index;
pub use self::layout::Layout;
use self::layout::{HASH_BYTES, RECORD_BYTES};
use crate::past_batch::PastBatch;
use crate::prefix::Prefix;
use crate::proving::Proven;

/// Walks whose reads are under way at once, and whose hashes stay in the processor's cache.
const TOGETHER: usize = 64;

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
    /// Its twig's, among those that are read together.
    entries: Range<usize>,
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
        let mut walks = Vec::with_capacity(paths.len());
        for paths in paths.chunks(TOGETHER) {
            let lookups = paths.iter().map(|path| self.look_up(path));
            walks.extend(self.finish(lookups.collect::<Option<_>>()?)?);
        }
        Some(walks)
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
        Some(Lookup { path: *path, walked, slice, siblings, reached, bytes, entries: 0..0 })
    }

    fn finish(&self, mut lookups: Vec<Lookup>) -> Option<Vec<Proven>> {
        // A disk takes about as long for several reads at once as for one. Asking first also has the
        // kernel read just these pages, and nothing ahead of them.
        for Lookup { bytes, .. } in &lookups {
            self.file.start_reading(bytes.start, bytes.end - bytes.start);
        }
        let mut twig = Vec::new();
        let mut records = Vec::new();
        for lookup in &mut lookups {
            twig.resize((lookup.bytes.end - lookup.bytes.start) as usize, 0);
            let read = self.file.read_at(lookup.bytes.start, &mut twig);
            read.inspect_err(|_| self.drop_slice(lookup.slice)).ok()?;
            let region = &self.layout.regions()[lookup.slice];
            let (hashes, own) = twig.split_at(region.twig_siblings() * HASH_BYTES);
            let hashes = hashes.as_chunks().0.iter().copied().map(Hash);
            lookup.siblings.extend(hashes.take(lookup.reached.depth() - lookup.siblings.len()));
            let first = records.len();
            records.extend(own.chunks_exact(RECORD_BYTES).map(OpenRecord::read));
            lookup.entries = first..records.len();
        }

        // One twig alone would leave most lanes empty at most depths.
        let lanes = Lanes::fastest();
        let paths = OpenRecord::paths(lanes, &records);
        for Lookup { entries, reached, slice, .. } in &lookups {
            let is_held = |it: &OpenRecord| !it.is_delete() && self.assets.get(it.asset).is_some();
            let is_sound = paths[entries.clone()].is_sorted_by(|one, next| one < next)
                && paths[entries.clone()].iter().all(|path| reached.contains(path))
                && records[entries.clone()].iter().all(is_held);
            if !is_sound {
                self.drop_slice(*slice);
                return None;
            }
        }
        let value_hashes = OpenRecord::value_hashes(lanes, &records, &self.assets).ok()?;
        let mut descents = Vec::from_iter(lookups.iter_mut().map(|it| {
            Descent::new(
                &it.walked,
                it.reached.depth() as u32,
                it.entries.clone(),
                &mut it.siblings,
            )
        }));
        walk_each(lanes, (&paths, &value_hashes), &mut descents);
        let ends = Vec::from_iter(descents.iter().map(Descent::end));
        let proven = |(Lookup { path, mut siblings, .. }, end): (Lookup, Option<usize>)| {
            siblings.drain(..self.slicing.bits());
            let leaf = end.map(|at| Leaf { path: paths[at], value_hash: value_hashes[at] });
            Proven {
                walk: self.top.extend(&path, PathProof { siblings, end: leaf }),
                record: end.filter(|&at| paths[at] == path).map(|at| records[at]),
            }
        };
        Some(lookups.into_iter().zip(ends).map(proven).collect())
    }
}
