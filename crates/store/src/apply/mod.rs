//! Turning one version into the next: descend, fetch, resolve, hash.
//!
//! Nothing that a reader can reach is written, and a batch that fails gives back its slots, so it
//! leaves no trace.

mod descent;
mod edits;
mod log;

use rootbook_lanes::Hashable;
use rootbook_protocol::{AssetList, Hash, Path, Subtree, ValueHash};

use self::descent::{Branch, Descent, Visit};
use self::edits::{Edits, NewBucket};
use self::log::Log;
use crate::fetch::{Place, fetch};
use crate::outline::Directory;
use crate::overlay::Run;
use crate::prefix::Rising;
use crate::segment::Segment;
use crate::shared::{Shared, Version};
use crate::slab::Slot;
use crate::tree::{DIGIT_BITS, FAN_OUT, Growth, Kind, NodeRef};
use crate::{ApplyError, Error};

/// Buckets that are taken from fetch to leaves together: enough to overlap the misses and fill the
/// lanes, few enough to stay in the cache.
const GROUP: usize = 128;

/// What a batch did to a slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied<R> {
    pub subtree: Subtree,
    /// In path order, without the updates that changed nothing.
    pub changes: Vec<Change<R>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<R> {
    pub path: Path,
    pub old: Option<R>,
    /// As a delta holds it, so a delete is a record too.
    pub new: R,
    /// Of `new`. Zeros for a delete.
    pub value_hash: ValueHash,
}

/// A version that no reader can see yet, with what it takes to publish or discard it.
pub struct Staged {
    pub version: Version,
    pub run: Run,
    pub new_nodes: Vec<Slot>,
    pub replaced: Replaced,
}

/// The nodes of the version before that a new one no longer uses.
pub struct Replaced {
    edge_depth: u32,
    /// Those that an outline may hold, and those below.
    pub outline: Vec<Slot>,
    pub detail: Vec<Slot>,
}

impl Replaced {
    #[inline]
    fn push(&mut self, node: NodeRef, depth: u32) {
        let list = if depth <= self.edge_depth { &mut self.outline } else { &mut self.detail };
        list.push(node.slot());
    }
}

pub fn apply<R: Hashable, E>(
    shared: &Shared<R>,
    parent: Version,
    edge_depth: u32,
    assets: &AssetList,
    paths: &[Path],
    mut resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
) -> Result<(Staged, Applied<R>), ApplyError<E>> {
    Rising::within(shared.prefix).check(paths)?;
    let (window, batch) = (shared.window.load_full(), parent.batch + 1);
    let descent = Descent::new(&shared.nodes, parent.root, shared.prefix.depth, paths)?;
    let nodes = descent.branches.len() + paths.len() * 9 / 8;
    let mut rewrite = Rewrite {
        shared,
        segment: &window.segment,
        assets,
        paths,
        capacity: shared.store.budget::<R>(parent.subtree.count).capacity,
        descent,
        edits: Edits::new(paths.len()),
        log: Log::new(&shared.overlay, batch, paths.len()),
        growth: Growth::new(&shared.nodes, shared.store.lanes, nodes),
        replaced: Replaced {
            edge_depth,
            outline: Vec::with_capacity(nodes),
            detail: Vec::with_capacity(nodes),
        },
    };
    rewrite.update_buckets(&mut resolver)?;
    rewrite.ascend()?;

    let Rewrite { descent, edits: Edits { changes, .. }, log, growth, mut replaced, .. } = rewrite;
    let (root, new_nodes) = (descent.root(), growth.finish());
    let added = changes.iter().filter(|change| change.old.is_none()).count() as u64;
    let removed = changes.iter().filter(|change| change.new.is_delete()).count() as u64;
    let count = parent.subtree.count + added - removed;
    let subtree = Subtree { hash: Hash(shared.nodes.hash(root)), count };
    let version = Version { batch, root, subtree };
    replaced.outline.shrink_to_fit();
    replaced.detail.shrink_to_fit();
    let directory = Directory::new(shared.prefix, changes.iter().map(|change| &change.path));
    let staged = Staged { version, run: log.finish(count, directory), new_nodes, replaced };
    Ok((staged, Applied { subtree, changes }))
}

/// A batch under way.
struct Rewrite<'a, R> {
    shared: &'a Shared<R>,
    segment: &'a Segment<R>,
    assets: &'a AssetList,
    paths: &'a [Path],
    capacity: usize,
    descent: Descent,
    edits: Edits<R>,
    log: Log<'a, R>,
    growth: Growth<'a>,
    replaced: Replaced,
}

impl<R: Hashable> Rewrite<'_, R> {
    /// Reads every bucket that is reached, merges its updates in, and makes its new nodes.
    fn update_buckets<E>(
        &mut self,
        resolver: &mut impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<(), ApplyError<E>> {
        let ends = std::mem::take(&mut self.descent.ends);
        let buckets = Vec::from_iter(ends.chunk_by(|left, right| left.seat == right.seat));
        let place = |visit: Visit| Place { node: visit.node, prefix: visit.prefix(self.paths) };
        let places = Vec::from_iter(buckets.iter().map(|visits| place(visits[0])));
        self.segment.start_reading(places.iter().filter_map(Place::held));
        for (buckets, places) in buckets.chunks(GROUP).zip(places.chunks(GROUP)) {
            let fetched = fetch(self.shared, self.segment, places)?;
            self.edits.start_group(buckets.len(), fetched.len());
            for (visits, found) in buckets.iter().zip(&fetched.buckets) {
                self.edits.resolve(self.paths, visits, &fetched, found, resolver)?;
            }
            self.grow_group()?;
        }
        Ok(())
    }

    /// Seats the nodes for the group of new buckets.
    fn grow_group(&mut self) -> Result<(), Error> {
        let hashes = self.edits.hash_leaves(self.shared.store.lanes, self.assets)?;
        let Edits { buckets, entries, changes, .. } = &self.edits;
        let leaves = self.growth.leaves(&entries.paths, &hashes, buckets.len());
        self.log.prefetch(self.edits.changes_in_group());
        for bucket @ NewBucket { visit, .. } in buckets {
            let share = bucket.entries.clone();
            let chain = self.log.extend(bucket.chain, &changes[bucket.changes.clone()]);
            let node = if bucket.chain.is_some() && share.len() <= self.capacity {
                self.growth.bucket(leaves.part(share), visit.depth, chain)
            } else {
                let mut copy = |share| self.log.copy(&entries.records[share]);
                self.growth.subtree(leaves, share, visit.depth, self.capacity, &mut copy)
            };
            self.descent.replace(visit.seat, node, bucket.has_lost);
            if !visit.node.is_empty() {
                self.replaced.push(visit.node, visit.depth);
            }
        }
        Ok(())
    }

    /// Makes a new node for every branch above a replaced one, deepest first.
    fn ascend(&mut self) -> Result<(), Error> {
        while let Some(level) = self.descent.levels.pop() {
            let mut shrunken = Vec::new();
            for at in level {
                let branch = self.descent.branches[at];
                if branch.has_lost && self.has_shrunk(&branch) {
                    shrunken.push(branch);
                } else if branch.is_changed {
                    let node = self.growth.inner(branch.children, branch.visit.depth);
                    self.descent.replace(branch.visit.seat, node, false);
                    self.replaced.push(branch.visit.node, branch.visit.depth);
                }
            }
            shrunken.chunks(GROUP).try_for_each(|branches| self.merge(branches))?;
        }
        Ok(())
    }

    /// Whether an inner node is down to half a bucket. The slack keeps it from splitting again at
    /// once, and since half a bucket is at least one entry, no inner node is left with a lone leaf.
    fn has_shrunk(&self, Branch { children, .. }: &Branch) -> bool {
        let at_least: usize = children.iter().map(|child| child.weight().at_least()).sum();
        let counts = children.iter().filter_map(|&child| self.shared.nodes.bucket(child));
        // Each count that is read is a cache miss, so none is unless the answer is still open.
        at_least <= self.capacity / 2
            && children.iter().all(|child| child.kind() != Kind::Inner)
            && counts.map(|bucket| bucket.count as usize).sum::<usize>() <= self.capacity / 2
    }

    /// Turns each of these inner nodes into one bucket. Children that this very batch made are
    /// replaced like any others.
    fn merge(&mut self, branches: &[Branch]) -> Result<(), Error> {
        let mut places = Vec::with_capacity(FAN_OUT * branches.len());
        for branch in branches {
            let prefix = branch.visit.prefix(self.paths);
            let place = |(child, &node)| Place { node, prefix: prefix.child(child, DIGIT_BITS) };
            places.extend(branch.children.iter().enumerate().map(place));
        }
        self.segment.start_reading(places.iter().filter_map(Place::held));
        let fetched = fetch(self.shared, self.segment, &places)?;
        self.edits.start_group(branches.len(), fetched.len());
        for (branch, children) in branches.iter().zip(fetched.buckets.chunks(FAN_OUT)) {
            self.edits.merge(branch.visit, &fetched, children);
        }
        let held = places.iter().filter(|place| !place.node.is_empty());
        held.for_each(|place| self.replaced.push(place.node, place.prefix.depth));
        self.grow_group()
    }
}
