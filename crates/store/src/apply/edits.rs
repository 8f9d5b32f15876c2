//! What a batch makes of a group of the buckets that it reaches.

use std::cmp::Ordering;
use std::ops::Range;

use rootbook_lanes::{Digest, Hashable, Lanes};
use rootbook_protocol::{AssetList, Path, ValueHash};

use super::Change;
use super::descent::Visit;
use crate::fetch::{Entries, Fetched, Found};
use crate::overlay::Link;
use crate::prefix::compare;
use crate::{ApplyError, Error};

/// The new contents of a seat.
pub struct NewBucket {
    pub visit: Visit,
    pub entries: Range<usize>,
    pub changes: Range<usize>,
    /// The chain that gains the changes. With none, new chains hold every record.
    pub chain: Option<Link>,
    pub has_lost: bool,
}

pub struct Edits<R> {
    /// All the batch's changes so far.
    pub changes: Vec<Change<R>>,
    /// The group's new buckets, and their contents.
    pub buckets: Vec<NewBucket>,
    pub entries: Entries<R>,
    /// Where the record of each of the group's changes is among the entries, unless it deletes.
    entry_of_change: Vec<u32>,
}

impl<R: Hashable> Edits<R> {
    pub fn new(updates: usize) -> Self {
        Self {
            changes: Vec::with_capacity(updates),
            buckets: Vec::new(),
            entries: Entries::with_capacity(0),
            entry_of_change: Vec::new(),
        }
    }

    pub fn start_group(&mut self, buckets: usize, entries: usize) {
        self.buckets.clear();
        self.buckets.reserve(buckets);
        self.entries.truncate(0);
        self.entries.reserve(entries + buckets);
        self.entry_of_change.clear();
    }

    /// Merges the updates that end in one bucket into it.
    #[inline]
    pub fn resolve<E>(
        &mut self,
        paths: &[Path],
        visits: &[Visit],
        fetched: &Fetched<R>,
        found: &Found,
        resolver: &mut impl FnMut(usize, Option<&R>) -> Result<Option<R>, E>,
    ) -> Result<(), ApplyError<E>> {
        let (first_entry, first_change) = (self.entries.len(), self.changes.len());
        let mut unmerged = found.entries.clone();
        for index in visits.iter().map(|visit| visit.update as usize) {
            let (path, mut old) = (paths[index], None);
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
            self.entries.truncate(first_entry);
            return Ok(());
        }
        fetched.copy_to(unmerged, &mut self.entries);
        let entries = first_entry..self.entries.len();
        // A busy entry would otherwise lengthen its chain with every batch until the next fold.
        let is_long = found.chain_length + changes.len() > entries.len() * 3 / 2 + 4;
        let (chain, has_lost) =
            ((!is_long).then_some(found.bucket.chain), entries.len() < found.entries.len());
        self.buckets.push(NewBucket { visit: visits[0], entries, changes, chain, has_lost });
        Ok(())
    }

    /// Makes one bucket of all that was fetched from under an inner node.
    pub fn merge(&mut self, visit: Visit, fetched: &Fetched<R>, children: &[Found]) {
        let first = self.entries.len();
        children.iter().for_each(|child| fetched.copy_to(child.entries.clone(), &mut self.entries));
        let entries = first..self.entries.len();
        self.buckets.push(NewBucket { visit, entries, changes: 0..0, chain: None, has_lost: true });
    }

    pub fn changes_in_group(&self) -> usize {
        self.entry_of_change.len()
    }

    /// The leaf of each of the group's entries. Gives the changes their value hashes on the way.
    pub fn hash_leaves(&mut self, lanes: Lanes, assets: &AssetList) -> Result<Vec<Digest>, Error> {
        let value_hashes = R::value_hashes(lanes, &self.entries.records, assets)?;
        for (change, &entry) in self.changes.iter_mut().rev().zip(self.entry_of_change.iter().rev())
        {
            if !change.new.is_delete() {
                change.value_hash = value_hashes[entry as usize];
            }
        }
        Ok(lanes.leaves(&self.entries.paths, &value_hashes))
    }
}
