//! Reading published versions, from any thread, without waiting for the writer.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rootbook_lanes::Hashable;
use rootbook_protocol::{AssetList, Path, PathProof, Subtree};

use crate::fetch::{Fetched, Place, fetch};
use crate::prefix::{Prefix, digit};
use crate::shared::{Shared, Version, Window};
use crate::tree::{DIGIT_BITS, Kind, dangling};
use crate::walk::Walk;
use crate::{Damage, Error, Flaw, Piece, prove};

/// Buckets read at a time when iterating.
const SCAN_BUCKETS: usize = 512;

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

    pub fn pin(&self, batch: u64) -> Result<Pinned<R>, Error> {
        let window = self.shared.window.load_full();
        Ok(Pinned { shared: self.shared.clone(), version: window.version(batch)?, window })
    }

    pub fn pin_newest(&self) -> Pinned<R> {
        let window = self.shared.window.load_full();
        Pinned { shared: self.shared.clone(), version: window.newest(), window }
    }

    /// The batch of the slice's durable segment. A restart needs only the deltas after it.
    pub fn segment_batch(&self) -> u64 {
        self.shared.window.load().segment.piece.batch()
    }

    /// The slice's segment, to send as a snapshot piece.
    pub fn piece(&self) -> Piece<R> {
        self.shared.window.load().segment.piece.clone()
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
}

impl<R: Hashable> Pinned<R> {
    pub fn batch(&self) -> u64 {
        self.version.batch
    }

    pub fn subtree(&self) -> Subtree {
        self.version.subtree
    }

    pub fn get(&self, path: &Path) -> Result<Option<R>, Error> {
        self.require_inside(path)?;
        let fetched = self.fetch(&[self.descend(path, usize::MAX)?])?;
        let mut entries = (0..fetched.len()).map(|index| fetched.entry(index));
        Ok(entries.find(|(held, _)| *held == path).map(|(_, record)| *record))
    }

    /// The walk from the slice's top node to `path`, and the record there if there is one.
    ///
    /// Records from the disk are checked. The tree in memory is not, so whoever relies on the
    /// proof verifies it.
    pub fn prove(&self, path: &Path, assets: &AssetList) -> Result<(PathProof, Option<R>), Error> {
        self.require_inside(path)?;
        prove::prove(self, path, assets)
    }

    /// Every record in path order, a few thousand at a time. It ends after an error.
    pub fn records(&self) -> impl Iterator<Item = Result<Vec<R>, Damage>> + use<R> {
        let (pinned, mut cursor) = (self.clone(), Some(self.shared.prefix.start));
        std::iter::from_fn(move || {
            let walk = Walk::from(&pinned, cursor.take()?, SCAN_BUCKETS);
            Some(walk.and_then(|walk| {
                let fetched = pinned.fetch(&walk.buckets)?;
                cursor = walk.next;
                Ok(fetched.entries().records)
            }))
        })
    }

    pub(crate) fn root(&self) -> Place {
        Place { node: self.version.root, prefix: self.shared.prefix }
    }

    pub(crate) fn fetch(&self, places: &[Place]) -> Result<Fetched<R>, Damage> {
        fetch(&self.shared, &self.window.segment, places)
    }

    fn descend(&self, path: &Path, mut levels: usize) -> Result<Place, Damage> {
        let (mut node, mut depth) = (self.version.root, self.shared.prefix.depth);
        while node.kind() == Kind::Inner && levels > 0 {
            let children = self.shared.nodes.children(node, depth);
            let children = children.ok_or_else(|| dangling(Prefix::of(path, depth)))?;
            node = children[digit(path, depth, DIGIT_BITS)];
            (depth, levels) = (depth + DIGIT_BITS, levels - 1);
        }
        Ok(Place { node, prefix: Prefix::of(path, depth) })
    }

    fn require_inside(&self, path: &Path) -> Result<(), Error> {
        let is_inside = self.shared.prefix.contains(path);
        is_inside.then_some(()).ok_or(Error::BadRecord { index: 0, flaw: Flaw::OutsideSlice })
    }
}
