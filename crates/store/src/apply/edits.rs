//! What a batch makes of the buckets that it reaches.

use std::cmp::Ordering;
use std::ops::Range;

use rootbook_lanes::{Digest, Hashable};
use rootbook_protocol::{AssetList, Path, ValueHash};

use super::Change;
use super::descent::{Descent, Seat, Visit};
use crate::fetch::{Entries, Fetched, Found, Place, fetch};
use crate::overlay::Link;
use crate::prefix::compare;
use crate::segment::Segment;
use crate::shared::Shared;
use crate::slab::Slot;
use crate::tree::{DIGIT_BITS, FAN_OUT, Kind};
use crate::{ApplyError, Damage, Error};

/// Buckets read together from memory: enough to overlap the misses, few enough to stay in cache.
const WARM_GROUP: usize = 128;
const UNCHANGED: u32 = u32::MAX;

/// The new contents of a seat.
pub struct NewBucket {
    pub seat: Seat,
    pub depth: u32,
    pub entries: Range<usize>,
    pub fate: Fate,
}

pub enum Fate {
    /// Still one bucket, whose chain gains its changes.
    Extended { changes: Range<usize>, chain: Link },
    /// Becomes one bucket or several, on new chains that hold every record.
    Rewritten,
    /// Merged with its siblings into their parent's seat.
    Absorbed,
}

pub struct Edits<'a, R> {
    shared: &'a Shared<R>,
    segment: &'a Segment<R>,
    capacity: usize,
    paths: &'a [Path],
    /// The contents of all the new buckets.
    pub entries: Entries<R>,
    pub buckets: Vec<NewBucket>,
    pub changes: Vec<Change<R>>,
    pub replaced: Vec<Slot>,
    /// Where each change's record is among the entries. It means nothing for a delete.
    entry_of_change: Vec<u32>,
    /// For each branch, which of the new buckets each child becomes.
    new_children: Vec<[u32; FAN_OUT]>,
    /// For each branch, whether a bucket just below it has lost entries.
    has_lost: Vec<bool>,
}

impl<'a, R: Hashable> Edits<'a, R> {
    pub fn new(
        shared: &'a Shared<R>,
        segment: &'a Segment<R>,
        capacity: usize,
        paths: &'a [Path],
        descent: &Descent,
    ) -> Self {
        let (branches, buckets) = (descent.branches.len(), descent.buckets.len());
        Self {
            shared,
            segment,
            capacity,
            paths,
            entries: Entries::with_capacity(buckets * capacity * 3 / 4 + paths.len()),
            buckets: Vec::with_capacity(buckets + buckets / 8),
            changes: Vec::with_capacity(paths.len()),
            replaced: Vec::with_capacity(branches + buckets + buckets / 8),
            entry_of_change: Vec::with_capacity(paths.len()),
            new_children: vec![[UNCHANGED; FAN_OUT]; branches],
            has_lost: vec![false; branches],
        }
    }

    /// Reads every bucket that is reached, and merges its updates in.
    pub fn resolve<E>(
        &mut self,
        descent: &Descent,
        resolver: &mut impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<(), ApplyError<E>> {
        // A disk is fastest with everything asked of it at once.
        let group = if self.segment.is_cold { usize::MAX } else { WARM_GROUP };
        for visits in descent.buckets.chunks(group) {
            let place =
                |visit: &Visit| Place { node: visit.node, prefix: visit.prefix(self.paths) };
            let places: Vec<_> = visits.iter().map(place).collect();
            let fetched = fetch(self.shared, self.segment, &places)?;
            for (visit, found) in visits.iter().zip(&fetched.buckets) {
                self.resolve_bucket(visit, &fetched, found, resolver)?;
            }
        }
        Ok(())
    }

    fn resolve_bucket<E>(
        &mut self,
        visit: &Visit,
        fetched: &Fetched<R>,
        found: &Found,
        resolver: &mut impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<(), ApplyError<E>> {
        let (first_entry, first_change) = (self.entries.len(), self.changes.len());
        let mut unmerged = found.entries.clone();
        for index in visit.updates.clone().map(|index| index as usize) {
            let (path, mut old) = (self.paths[index], None);
            while old.is_none() && !unmerged.is_empty() {
                let (held, record) = fetched.entry(unmerged.start);
                match compare(held, &path) {
                    Ordering::Less => self.entries.push(held, record),
                    Ordering::Equal => old = Some(*record),
                    Ordering::Greater => break,
                }
                unmerged.start += 1;
            }
            let new = resolver(index, old.as_ref());
            let new = new.map_err(|cause| ApplyError::Refused { index, cause })?;
            let new = new.filter(|record| !record.is_delete());
            if let Some(record) = new.or(old.map(R::deleted)).filter(|_| new != old) {
                self.entry_of_change.push(self.entries.len() as u32);
                self.changes.push(Change { path, old, new: record, value_hash: ValueHash::ZERO });
            }
            new.iter().for_each(|record| self.entries.push(&path, record));
        }

        let changes = first_change..self.changes.len();
        if changes.is_empty() {
            self.entries.paths.truncate(first_entry);
            self.entries.records.truncate(first_entry);
            return Ok(());
        }
        fetched.copy_to(unmerged, &mut self.entries);
        let entries = first_entry..self.entries.len();
        // A busy entry would otherwise lengthen its chain with every batch until the next fold.
        let is_long = found.chain_length + changes.len() > entries.len() * 3 / 2 + 4;
        let fate = if is_long || entries.len() > self.capacity {
            Fate::Rewritten
        } else {
            Fate::Extended { changes, chain: found.bucket.chain }
        };
        self.has_lost[visit.seat.branch()] |= entries.len() < found.entries.len();
        self.add(visit, entries, fate);
        Ok(())
    }

    #[inline]
    fn add(&mut self, visit: &Visit, entries: Range<usize>, fate: Fate) {
        let &Visit { node, seat, depth, .. } = visit;
        self.new_children[seat.branch()][seat.child()] = self.buckets.len() as u32;
        self.buckets.push(NewBucket { seat, depth, entries, fate });
        if !node.is_empty() {
            self.replaced.push(node.slot());
        }
    }

    /// Turns each inner node that is down to half a bucket into one, children first. The slack
    /// keeps it from splitting again at once, and since half a bucket is at least one entry, no
    /// inner node is left with a lone leaf.
    pub fn merge_shrunken(&mut self, descent: &Descent) -> Result<(), Damage> {
        for at in (1..descent.branches.len()).rev() {
            if self.has_lost[at] && self.has_shrunk(descent, at) {
                self.merge(descent, at)?;
            }
        }
        Ok(())
    }

    fn has_shrunk(&self, descent: &Descent, at: usize) -> bool {
        let (mut at_least, mut unread) = (0, [None; FAN_OUT]);
        for (child, node) in descent.branches[at].children.iter().map(|c| c.node).enumerate() {
            match (self.buckets.get(self.new_children[at][child] as usize), node.kind()) {
                (Some(bucket), _) => at_least += bucket.entries.len(),
                (None, Kind::Inner) => return false,
                (None, Kind::Empty) => {}
                (None, Kind::Lone) => at_least += 1,
                (None, Kind::Bucket) => (at_least, unread[child]) = (at_least + 2, Some(node)),
            }
        }
        // Each count that is read is a cache miss, so none is unless the answer is still open.
        let buckets =
            unread.into_iter().flatten().filter_map(|node| self.shared.nodes.bucket(node));
        let more = buckets.map(|bucket| (bucket.count as usize).saturating_sub(2));
        at_least <= self.capacity / 2 && at_least + more.sum::<usize>() <= self.capacity / 2
    }

    fn merge(&mut self, descent: &Descent, at: usize) -> Result<(), Damage> {
        let (branch, first) = (&descent.branches[at], self.entries.len());
        let prefix = branch.visit.prefix(self.paths);
        for (child, node) in branch.children.iter().map(|child| child.node).enumerate() {
            if let Some(bucket) = self.buckets.get_mut(self.new_children[at][child] as usize) {
                bucket.fate = Fate::Absorbed;
                self.entries.paths.extend_from_within(bucket.entries.clone());
                self.entries.records.extend_from_within(bucket.entries.clone());
            } else if !node.is_empty() {
                let place = Place { node, prefix: prefix.child(child, DIGIT_BITS) };
                let fetched = fetch(self.shared, self.segment, &[place])?;
                fetched.copy_to(0..fetched.len(), &mut self.entries);
                self.replaced.push(node.slot());
            }
        }
        self.has_lost[branch.visit.seat.branch()] = true;
        self.add(&branch.visit, first..self.entries.len(), Fate::Rewritten);
        Ok(())
    }

    /// The leaf of every entry. Gives the changes their value hashes on the way.
    pub fn hash_leaves(&mut self, assets: &AssetList) -> Result<Vec<Digest>, Error> {
        let lanes = self.shared.store.lanes;
        let value_hashes = R::value_hashes(lanes, &self.entries.records, assets)?;
        for (change, &entry) in self.changes.iter_mut().zip(&self.entry_of_change) {
            if !change.new.is_delete() {
                change.value_hash = value_hashes[entry as usize];
            }
        }
        Ok(lanes.leaves(&self.entries.paths, &value_hashes))
    }
}
