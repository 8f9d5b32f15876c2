//! Reading published versions, from any thread, without waiting for the writer.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rootbook_lanes::Hashable;
use rootbook_protocol::{AssetList, Path, PathProof, Subtree};

use crate::fetch::{Entries, Fetched, Place, fetch};
use crate::outline::{edge_depth, recall};
use crate::prefix::{Prefix, digit};
use crate::shared::{Shared, Version, Window};
use crate::tree::{DIGIT_BITS, Kind, NodeRef, dangling};
use crate::walk::Walk;
use crate::{Damage, Error, Piece, prove};

/// Buckets read at a time when iterating.
const SCAN_BUCKETS: usize = 512;
/// The same for the edge of an outline.
const SCAN_EDGES: usize = 4;

/// A handle on a slice. It pins nothing, and cloning it is cheap.
#[derive(Clone)]
pub struct Reader<R> {
    pub(crate) shared: Arc<Shared<R>>,
}

impl<R: Hashable> Reader<R> {
    pub fn slice(&self) -> usize {
        self.shared.slice
    }

    /// The batches that can be pinned now.
    pub fn retained(&self) -> RangeInclusive<u64> {
        let window = self.shared.window.load();
        window.oldest().batch..=window.newest().batch
    }

    /// Those, and any before them that memory had no room for. See [`Self::prove_from_disk`].
    pub fn provable(&self) -> RangeInclusive<u64> {
        let window = self.shared.window.load();
        window.oldest_provable..=window.newest().batch
    }

    pub fn pin(&self, batch: u64) -> Result<Pinned<R>, Error> {
        let window = self.shared.window.load_full();
        let version = window.version(batch)?;
        let is_outline = batch < window.oldest_in_full;
        let edge_depth = is_outline.then(|| edge_depth(self.shared.prefix, version.subtree.count));
        Ok(Pinned { shared: self.shared.clone(), version, edge_depth, window })
    }

    pub fn pin_newest(&self) -> Pinned<R> {
        let window = self.shared.window.load_full();
        Pinned { shared: self.shared.clone(), version: window.newest(), edge_depth: None, window }
    }

    /// The batch of the slice's durable segment. A restart needs only the deltas after it.
    pub fn segment_batch(&self) -> u64 {
        self.shared.window.load().durable().batch()
    }

    /// The slice's durable segment, to send as a snapshot piece.
    pub fn piece(&self) -> Piece<R> {
        self.shared.window.load().durable().clone()
    }

    /// The memory that a store of slices like this one needs for a whole window of the largest
    /// batches, if that is more than it was given.
    pub fn needed_mib(&self) -> Option<u64> {
        self.shared.store.budget::<R>(self.shared.window.load().newest().subtree.count).needed_mib
    }

    /// For fault tests: flips a bit, as failing memory would, in the newest version's node that is
    /// `levels` nodes down on the way to `path`, or in its bucket if that comes sooner.
    /// Bits 0 to 255 are the node's hash.
    pub fn flip_bit(&self, path: &Path, levels: usize, bit: usize) {
        let pinned = self.pin_newest();
        if let Ok(place) = pinned.descend(path, levels) {
            self.shared.nodes.flip_bit(place.node, bit);
        }
    }
}

/// One version, which stays readable until this is dropped. Memory that later batches replace
/// cannot be reused meanwhile, so hold it for a request or a scan, not for hours.
#[derive(Clone)]
pub struct Pinned<R> {
    pub(crate) shared: Arc<Shared<R>>,
    pub(crate) window: Arc<Window<R>>,
    pub(crate) version: Version,
    /// For an outline, the depth below which its nodes may be gone.
    edge_depth: Option<u32>,
}

impl<R: Hashable> Pinned<R> {
    pub fn batch(&self) -> u64 {
        self.version.batch
    }

    pub fn subtree(&self) -> Subtree {
        self.version.subtree
    }

    /// Whether it has kept only the top of its tree, which makes every read of it slower.
    pub fn is_outline(&self) -> bool {
        self.edge_depth.is_some()
    }

    pub fn get(&self, path: &Path) -> Result<Option<R>, Error> {
        self.shared.require_inside(path)?;
        let Entries { paths, records } = self.entries(&[self.descend(path, usize::MAX)?])?;
        Ok(paths.iter().position(|held| held == path).map(|at| records[at]))
    }

    /// The walk from the slice's top node to `path`, and the record there if there is one.
    ///
    /// Records from the disk are checked. The tree in memory is not, so whoever relies on the
    /// proof verifies it.
    pub fn prove(&self, path: &Path, assets: &AssetList) -> Result<(PathProof, Option<R>), Error> {
        self.shared.require_inside(path)?;
        prove::prove(self, path, assets)
    }

    /// Every record in path order, a few thousand at a time. It ends after an error.
    pub fn records(&self) -> impl Iterator<Item = Result<Vec<R>, Damage>> + use<R> {
        let (pinned, mut cursor) = (self.clone(), Some(self.shared.prefix.start));
        std::iter::from_fn(move || {
            let places = if pinned.is_outline() { SCAN_EDGES } else { SCAN_BUCKETS };
            let walk = Walk::from(&pinned, cursor.take()?, places);
            Some(walk.and_then(|walk| {
                let entries = pinned.entries(&walk.buckets)?;
                cursor = walk.next;
                Ok(entries.records)
            }))
        })
    }

    pub(crate) fn root(&self) -> Place {
        Place { node: self.version.root, prefix: self.shared.prefix }
    }

    pub(crate) fn fetch(&self, places: &[Place]) -> Result<Fetched<R>, Damage> {
        fetch(&self.shared, &self.window.segment, places)
    }

    /// Whether `node` has children that this version can read.
    #[inline]
    pub(crate) fn goes_below(&self, node: NodeRef, depth: u32) -> bool {
        node.kind() == Kind::Inner && self.edge_depth.is_none_or(|edge| depth < edge)
    }

    /// All that is under `places`, none of which this version goes below.
    pub(crate) fn entries(&self, places: &[Place]) -> Result<Entries<R>, Damage> {
        if !self.is_outline() {
            return Ok(self.fetch(places)?.entries());
        }
        let mut entries = Entries::with_capacity(0);
        places.iter().try_for_each(|place| recall(self, place.prefix, &mut entries))?;
        Ok(entries)
    }

    fn descend(&self, path: &Path, mut levels: usize) -> Result<Place, Damage> {
        let (mut node, mut depth) = (self.version.root, self.shared.prefix.depth);
        while self.goes_below(node, depth) && levels > 0 {
            let children = self.shared.nodes.children(node, depth);
            let children = children.ok_or_else(|| dangling(Prefix::of(path, depth)))?;
            node = children[digit(path, depth, DIGIT_BITS)];
            (depth, levels) = (depth + DIGIT_BITS, levels - 1);
        }
        Ok(Place { node, prefix: Prefix::of(path, depth) })
    }
}
