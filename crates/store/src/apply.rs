//! Turning one version into the next: plan, fetch, resolve, hash.
//!
//! Everything that can fail comes before the first slot is taken, so a refused batch leaves no trace.

use std::ops::Range;

use rootbook_lanes::Hashable;
use rootbook_protocol::{AssetList, Hash, Path, Subtree, ValueHash};

use crate::fetch::{Entries, Fetched, Found, Place, fetch};
use crate::overlay::{Link, Overlay, Run};
use crate::prefix::{Prefix, Rising, compare, digit};
use crate::segment::Segment;
use crate::shared::{Shared, Version};
use crate::slab::{Allocator, Slot};
use crate::tree::{Child, DIGIT_BITS, FAN_OUT, Growth, Kind, NodeRef, dangling};
use crate::{ApplyError, Damage, Error};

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
    /// The nodes of the version before that this one no longer uses.
    pub replaced_nodes: Vec<Slot>,
}

#[derive(Default)]
pub struct Allocators {
    pub nodes: Allocator,
    pub overlay: Allocator,
}

pub fn apply<R: Hashable, E>(
    shared: &Shared<R>,
    allocators: &mut Allocators,
    parent: Version,
    assets: &AssetList,
    paths: &[Path],
    mut resolver: impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
) -> Result<(Staged, Applied<R>), ApplyError<E>> {
    Rising::within(shared.prefix).check(paths)?;
    let window = shared.window.load_full();
    let mut job = Job {
        shared,
        segment: &window.segment,
        capacity: shared.store.capacity_for(parent.subtree.count),
        paths,
        visits: Vec::with_capacity(8 * paths.len()),
        next: Entries::with_capacity(0),
        changes: Vec::with_capacity(paths.len()),
        entry_of_change: Vec::with_capacity(paths.len()),
        replaced: Vec::with_capacity(8 * paths.len()),
    };
    let touched = job.descend(parent.root)?;
    let places: Vec<_> = touched.iter().map(|&visit| job.place(visit)).collect();
    let fetched = fetch(shared, job.segment, &places)?;
    job.next = Entries::with_capacity(fetched.len() + paths.len());
    for (&visit, found) in touched.iter().zip(&fetched.buckets) {
        job.resolve(visit, &fetched, found, &mut resolver)?;
    }
    drop(fetched);
    job.settle()?;
    Ok(job.hash(allocators, parent, assets)?)
}

/// A node that some update reaches.
struct Visit {
    node: NodeRef,
    depth: u32,
    updates: Range<u32>,
    /// An inner node's children, and a bit for each that is visited too.
    children: [NodeRef; FAN_OUT],
    visited: u32,
    /// The visits to its children are consecutive, from this one.
    first_child: u32,
    fate: Fate,
}

#[derive(Clone)]
enum Fate {
    Unchanged,
    Inner,
    /// Still one bucket, whose chain gains its changes.
    Extended {
        entries: Range<u32>,
        changes: Range<u32>,
        chain: Link,
    },
    /// Becomes one bucket or several, on new chains that hold every record.
    Rewritten {
        entries: Range<u32>,
    },
}

impl Visit {
    fn new(node: NodeRef, depth: u32, updates: Range<u32>) -> Self {
        let children = [NodeRef::EMPTY; FAN_OUT];
        Self { node, depth, updates, children, visited: 0, first_child: 0, fate: Fate::Unchanged }
    }

    fn visit_to(&self, child: usize) -> Option<usize> {
        let earlier = (self.visited & ((1 << child) - 1)).count_ones();
        (self.visited >> child & 1 == 1).then_some((self.first_child + earlier) as usize)
    }
}

fn wide(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}

struct Job<'a, R> {
    shared: &'a Shared<R>,
    segment: &'a Segment<R>,
    capacity: usize,
    paths: &'a [Path],
    /// Level by level, so a parent comes before its children.
    visits: Vec<Visit>,
    /// The new contents of every bucket that changes.
    next: Entries<R>,
    changes: Vec<Change<R>>,
    /// Where each change's record is in `next`. It means nothing for a delete.
    entry_of_change: Vec<u32>,
    replaced: Vec<Slot>,
}

impl<R: Hashable> Job<'_, R> {
    /// Finds every node that the updates reach, and returns the visits to buckets in path order.
    ///
    /// A node is asked for when it joins the queue and read a whole level later, so the cache misses
    /// of a level overlap.
    fn descend(&mut self, root: NodeRef) -> Result<Vec<usize>, Damage> {
        let nodes = &self.shared.nodes;
        let mut starting_at = vec![usize::MAX; self.paths.len()];
        if !self.paths.is_empty() {
            self.visits.push(Visit::new(
                root,
                self.shared.prefix.depth,
                0..self.paths.len() as u32,
            ));
        }
        let mut at = 0;
        while let Some(&Visit { node, depth, updates: Range { mut start, end }, .. }) =
            self.visits.get(at)
        {
            if node.kind() == Kind::Inner {
                let children = nodes.children(node, depth);
                let children = children.ok_or_else(|| dangling(self.place(at).prefix))?;
                let (first_child, mut visited) = (self.visits.len() as u32, 0);
                while start < end {
                    let child_of = |path: &Path| digit(path, depth, DIGIT_BITS);
                    let child = child_of(&self.paths[start as usize]);
                    let others = &self.paths[start as usize + 1..end as usize];
                    let count = 1 + others.partition_point(|path| child_of(path) == child) as u32;
                    nodes.slab.prefetch(children[child].slot());
                    let updates = start..start + count;
                    self.visits.push(Visit::new(children[child], depth + DIGIT_BITS, updates));
                    visited |= 1 << child;
                    start += count;
                }
                let visit = &mut self.visits[at];
                (visit.children, visit.visited, visit.first_child) =
                    (children, visited, first_child);
            } else {
                starting_at[start as usize] = at;
            }
            at += 1;
        }
        starting_at.retain(|&visit| visit != usize::MAX);
        Ok(starting_at)
    }

    fn place(&self, visit: usize) -> Place {
        let Visit { node, depth, ref updates, .. } = self.visits[visit];
        Place { node, prefix: Prefix::of(&self.paths[updates.start as usize], depth) }
    }

    /// Merges a bucket's updates into its entries.
    fn resolve<E>(
        &mut self,
        visit: usize,
        fetched: &Fetched<R>,
        found: &Found,
        resolver: &mut impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<(), ApplyError<E>> {
        let (first_entry, first_change) = (self.next.len(), self.changes.len());
        let mut unmerged = found.entries.clone();
        for index in wide(&self.visits[visit].updates) {
            let path = self.paths[index];
            let mut old = None;
            while let Some((held, record)) = unmerged.clone().next().map(|at| fetched.entry(at)) {
                match compare(held, &path) {
                    std::cmp::Ordering::Less => self.next.push(held, record),
                    std::cmp::Ordering::Equal => old = Some(*record),
                    std::cmp::Ordering::Greater => break,
                }
                unmerged.start += 1;
            }
            let new = resolver(index, old.as_ref());
            let new = new.map_err(|cause| ApplyError::Refused { index, cause })?;
            let new = new.filter(|record| !record.is_delete());
            if let Some(record) = new.or(old.map(R::deleted)).filter(|_| new != old) {
                self.entry_of_change.push(self.next.len() as u32);
                self.changes.push(Change { path, old, new: record, value_hash: ValueHash::ZERO });
            }
            new.iter().for_each(|record| self.next.push(&path, record));
        }

        let changes = first_change as u32..self.changes.len() as u32;
        if changes.is_empty() {
            self.next.paths.truncate(first_entry);
            self.next.records.truncate(first_entry);
            return Ok(());
        }
        fetched.copy_to(unmerged, &mut self.next);
        let entries = first_entry as u32..self.next.len() as u32;
        // A busy entry would otherwise lengthen its chain with every batch until the next fold.
        let is_long = found.chain_length + changes.len() > entries.len() * 3 / 2 + 4;
        self.visits[visit].fate = if is_long || entries.len() > self.capacity {
            Fate::Rewritten { entries }
        } else {
            Fate::Extended { entries, changes, chain: found.bucket.chain }
        };
        Ok(())
    }

    /// Decides, children first, which inner nodes change and which have shrunk into a bucket.
    fn settle(&mut self) -> Result<(), Damage> {
        for at in (0..self.visits.len()).rev() {
            let Visit { node, visited, first_child, .. } = self.visits[at];
            let below = &self.visits[first_child as usize..][..visited.count_ones() as usize];
            if below.iter().any(|child| !matches!(child.fate, Fate::Unchanged)) {
                self.visits[at].fate =
                    if self.has_shrunk(at) { self.merge(at)? } else { Fate::Inner };
            }
            if !node.is_empty() && !matches!(self.visits[at].fate, Fate::Unchanged) {
                self.replaced.push(node.slot());
            }
        }
        Ok(())
    }

    /// The new entries of an inner node's child, if it changes and is not inner itself.
    fn new_entries(&self, parent: &Visit, child: usize) -> Option<Range<usize>> {
        match &self.visits[parent.visit_to(child)?].fate {
            Fate::Extended { entries, .. } | Fate::Rewritten { entries } => Some(wide(entries)),
            Fate::Unchanged | Fate::Inner => None,
        }
    }

    /// Whether an inner node is down to half a bucket. The slack keeps it from splitting again at
    /// once, and since half a bucket is at least two, no inner node is left with fewer.
    fn has_shrunk(&self, at: usize) -> bool {
        let visit = &self.visits[at];
        let (mut known, mut unread) = (0, 0u32);
        for (child, node) in visit.children.iter().enumerate() {
            match (self.new_entries(visit, child), node.kind()) {
                (Some(entries), _) => known += entries.len(),
                (None, Kind::Inner) => return false,
                (None, Kind::Empty) => {}
                (None, Kind::Lone) => known += 1,
                (None, Kind::Bucket) => (known, unread) = (known + 2, unread | 1 << child),
            }
        }
        // Each count that is read is a cache miss, so stop as soon as the answer is certain.
        for child in (0..FAN_OUT).filter(|child| unread >> child & 1 == 1) {
            if known > self.capacity / 2 {
                break;
            }
            let bucket = self.shared.nodes.bucket(visit.children[child]);
            known += bucket.map_or(0, |bucket| (bucket.count as usize).saturating_sub(2));
        }
        known <= self.capacity / 2
    }

    fn merge(&mut self, at: usize) -> Result<Fate, Damage> {
        let (prefix, first) = (self.place(at).prefix, self.next.len() as u32);
        for (child, node) in self.visits[at].children.into_iter().enumerate() {
            if let Some(entries) = self.new_entries(&self.visits[at], child) {
                self.next.paths.extend_from_within(entries.clone());
                self.next.records.extend_from_within(entries);
            } else if !node.is_empty() {
                let place = Place { node, prefix: prefix.child(child, DIGIT_BITS) };
                let fetched = fetch(self.shared, self.segment, &[place])?;
                fetched.copy_to(0..fetched.len(), &mut self.next);
                self.replaced.push(node.slot());
            }
        }
        Ok(Fate::Rewritten { entries: first..self.next.len() as u32 })
    }

    fn hash(
        mut self,
        allocators: &mut Allocators,
        parent: Version,
        assets: &AssetList,
    ) -> Result<(Staged, Applied<R>), Error> {
        let (shared, batch) = (self.shared, parent.batch + 1);
        let lanes = shared.store.lanes;
        let value_hashes = R::value_hashes(lanes, &self.next.records, assets)?;
        let mut count = parent.subtree.count;
        for (change, &entry) in self.changes.iter_mut().zip(&self.entry_of_change) {
            if !change.new.is_delete() {
                change.value_hash = value_hashes[entry as usize];
                count += 1;
            }
            count -= u64::from(change.old.is_some());
        }
        let leaves = lanes.leaves(&self.next.paths, &value_hashes);
        drop(value_hashes);

        let run = Run { batch, count, ..Run::default() };
        let mut log = Log::new(&shared.overlay, &mut allocators.overlay, run, self.changes.len());
        let mut growth =
            Growth::new(&shared.nodes, &mut allocators.nodes, &self.next.paths, &leaves);
        let root = if self.visits.is_empty() {
            parent.root.into()
        } else {
            self.rebuild(0, &mut growth, &mut log)
        };
        let (hash, new_nodes) = growth.finish(lanes, root);
        let run = log.finish(&self.changes);

        let subtree = Subtree { hash: Hash(hash), count };
        let version = Version { batch, root: root.node, subtree };
        self.replaced.shrink_to_fit();
        let staged = Staged { version, run, new_nodes, replaced_nodes: self.replaced };
        Ok((staged, Applied { subtree, changes: self.changes }))
    }

    fn rebuild(&self, at: usize, growth: &mut Growth, log: &mut Log<R>) -> Child {
        let visit = &self.visits[at];
        match &visit.fate {
            Fate::Unchanged => visit.node.into(),
            Fate::Inner => {
                let mut children = visit.children.map(Child::from);
                let (mut unvisited, mut below) = (visit.visited, visit.first_child as usize);
                while unvisited != 0 {
                    children[unvisited.trailing_zeros() as usize] =
                        self.rebuild(below, growth, log);
                    (unvisited, below) = (unvisited & (unvisited - 1), below + 1);
                }
                growth.inner(children, visit.depth)
            }
            Fate::Extended { entries, changes, chain } => {
                growth.bucket(wide(entries), visit.depth, log.extend(*chain, wide(changes)))
            }
            Fate::Rewritten { entries } => {
                let mut copy = |entries: Range<usize>| log.copy(&self.next.records[entries]);
                growth.subtree(wide(entries), visit.depth, self.capacity, &mut copy)
            }
        }
    }
}

/// Writes one batch's records into the overlay.
struct Log<'a, R> {
    overlay: &'a Overlay<R>,
    allocator: &'a mut Allocator,
    run: Run,
    /// The link onward from each change. Every change is kept for folding, on a chain or not.
    onward: Vec<Link>,
    scratch: Vec<u8>,
}

impl<'a, R: Hashable> Log<'a, R> {
    fn new(
        overlay: &'a Overlay<R>,
        allocator: &'a mut Allocator,
        mut run: Run,
        changes: usize,
    ) -> Self {
        run.changes = (0..changes).map(|_| allocator.allocate(&overlay.slab)).collect();
        let onward = vec![Link::end(run.batch); changes];
        Self { overlay, allocator, run, onward, scratch: Vec::new() }
    }

    /// Puts some of the changes at the front of a chain.
    fn extend(&mut self, mut chain: Link, changes: Range<usize>) -> Link {
        for change in changes {
            self.onward[change] = chain;
            chain = Link { batch: self.run.batch, slot: self.run.changes[change] };
        }
        chain
    }

    /// A chain that holds a whole bucket.
    fn copy(&mut self, records: &[R]) -> Link {
        records.iter().fold(Link::end(self.run.batch), |chain, record| {
            let at =
                Link { batch: self.run.batch, slot: self.allocator.allocate(&self.overlay.slab) };
            self.overlay.write(at, record, chain, &mut self.scratch);
            self.run.copies.push(at.slot);
            at
        })
    }

    fn finish(mut self, changes: &[Change<R>]) -> Run {
        for ((change, &slot), &onward) in changes.iter().zip(&self.run.changes).zip(&self.onward) {
            let at = Link { batch: self.run.batch, slot };
            self.overlay.write(at, &change.new, onward, &mut self.scratch);
        }
        self.run
    }
}
