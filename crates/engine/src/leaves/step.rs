//! Applying one run of changes to the leaves, where they lie.
//!
//! A change is taken to mean the entry with its cell and key, and that is then checked: in the open
//! form by hashing the old leaf again from the change's own tag, and in the blind form by the
//! fingerprint. Where the check fails, the step names the change as *unsure*. Its caller then
//! undoes the step, reads that entry's record and tries again.

use std::ops::Range;

use rootbook_hash::{Digest, Hashable};
use rootbook_protocol::{Amount, AssetList, Path, ValueHash};

use super::buckets::{Edit, Entry, MOST_ENTRIES};
use super::held::{Held, Placed};
use crate::Error;
use crate::prefetch::Prefetcher;
use crate::tree::Head;
use crate::undo::GROUP;

/// About the most that are asked ahead for at a time.
const LINES_A_CELL: usize = 32;

/// Records in strictly rising path order, hashed.
pub struct Changes<'a, R> {
    pub records: &'a [R],
    pub paths: Vec<Path>,
    pub value_hashes: Vec<ValueHash>,
    pub leaves: Vec<Digest>,
}

pub struct Step<R> {
    /// The edits that undo it.
    pub undo: Vec<Placed>,
    /// The places among the changes of those that are unsure.
    pub unsure: Vec<usize>,
    /// Whether each record changed its entry, and kept its asset.
    pub is_strict: bool,
    /// In the open form, the old record of each entry that was there.
    pub replaced: Vec<R>,
    /// For each of those, its change and the leaf that it must have.
    claims: Vec<(usize, Digest)>,
}

impl<R: Hashable> Step<R> {
    pub fn with_capacity(changes: usize) -> Self {
        Self {
            undo: Vec::with_capacity(changes),
            unsure: Vec::new(),
            is_strict: true,
            replaced: Vec::new(),
            claims: Vec::new(),
        }
    }

    /// After an error, or if any change is unsure, it must be undone.
    pub fn take(
        &mut self,
        held: &mut Held<R>,
        changes: &Changes<R>,
        assets: &AssetList,
    ) -> Result<(), Error> {
        let grid = held.tree.grid;
        let paths = &changes.paths;
        let mut cells = Vec::with_capacity(paths.len());
        let mut starts = Vec::with_capacity(paths.len() + 1);
        for (at, cell) in paths.iter().map(|path| grid.cell_of(path)).enumerate() {
            if cells.last() != Some(&cell) {
                cells.push(cell);
                starts.push(at);
            } else if held.key(&paths[at - 1]) == held.key(&paths[at]) {
                held.learn([at - 1, at].map(|at| changes.fact(at)))?;
            }
        }
        starts.push(paths.len());

        // While a group is hashed, the next one's buckets are fetched, and where those after that lie.
        let size = cells.len().div_ceil(cells.len().div_ceil(GROUP).max(1)).max(1);
        let group = |number: usize| cells.chunks(size).nth(number).unwrap_or_default();
        let mut ahead = Prefetcher::with_capacity(LINES_A_CELL * size);
        prefetch_heads(held, group(0), &mut ahead);
        ahead.flush();
        prefetch_buckets(held, group(0), &mut ahead);
        prefetch_heads(held, group(1), &mut ahead);
        for (number, cells) in cells.chunks(size).enumerate() {
            ahead.flush();
            for (&cell, places) in cells.iter().zip(starts[number * size..].windows(2)) {
                for index in places[0]..places[1] {
                    self.change(held, cell, changes, index)?;
                }
            }
            held.tree.prefetch_paths(cells, &mut ahead);
            prefetch_heads(held, group(number + 2), &mut ahead);
            prefetch_buckets(held, group(number + 1), &mut ahead);
            held.rehash(cells, &mut ahead)?;
        }
        self.check_claims(held, changes, assets)
    }

    #[inline]
    fn change(
        &mut self,
        held: &mut Held<R>,
        cell: u32,
        changes: &Changes<R>,
        index: usize,
    ) -> Result<(), Error> {
        let record = &changes.records[index];
        let new = held.entry(&changes.paths[index], record, changes.leaves[index]);
        let head = held.tree.head(cell);
        let alike = held.buckets.find(head, new.key).ok_or_else(|| held.damage())?;
        let mut at = alike.start;
        let mut old = None;
        if !alike.is_empty() {
            let first = held.buckets.get(head, at).ok_or_else(|| held.damage())?;
            if held.known.contains_key(&first.leaf) {
                (at, old) = self.find_among_known(held, head, alike, changes, index)?;
            } else if alike.len() > 1 {
                return Err(held.damage());
            } else if let Some(claimed) = record.with_amount(Amount(first.note)) {
                self.replaced.push(claimed);
                self.claims.push((index, first.leaf));
                old = Some(first);
            } else if first.note == new.note {
                old = Some(first);
            } else {
                self.unsure.push(index);
                return Ok(());
            }
        }

        let edit = match (old, record.is_delete()) {
            (Some(old), false) if old.leaf != new.leaf => Edit::Replace(new),
            (Some(_), true) => Edit::Remove,
            (None, false) if head.bucket().len() == MOST_ENTRIES => return Err(Error::Crowded),
            (None, false) => Edit::Insert(new),
            (Some(_), false) | (None, true) => {
                self.is_strict = false;
                return Ok(());
            }
        };
        let undo = held.buckets.edit(&held.tree, cell, at, edit).ok_or_else(|| held.damage())?;
        self.undo.push((cell, at as u8, undo));
        let count = held.subtree.count + u64::from(old.is_none());
        held.subtree.count = count.wrapping_sub(record.is_delete().into());
        Ok(())
    }

    /// The place of a change's path among entries whose records are known, and the entry there.
    #[cold]
    fn find_among_known(
        &mut self,
        held: &mut Held<R>,
        head: Head,
        alike: Range<usize>,
        changes: &Changes<R>,
        index: usize,
    ) -> Result<(usize, Option<Entry>), Error> {
        held.learn([changes.fact(index)])?;
        for at in alike.clone() {
            let entry = held.buckets.get(head, at).ok_or_else(|| held.damage())?;
            let (path, old) = held.known.get(&entry.leaf).ok_or_else(|| held.damage())?;
            if *path > changes.paths[index] {
                return Ok((at, None));
            } else if *path == changes.paths[index] {
                if let Some((open, new)) = old.as_open().zip(changes.records[index].as_open()) {
                    self.is_strict &= open.asset == new.asset;
                    self.replaced.push(*old);
                    self.claims.push((index, entry.leaf));
                }
                return Ok((at, Some(entry)));
            }
        }
        Ok((alike.end, None))
    }

    /// A leaf binds its path, amount and asset, so this leaves nothing to chance.
    fn check_claims(
        &mut self,
        held: &Held<R>,
        changes: &Changes<R>,
        assets: &AssetList,
    ) -> Result<(), Error> {
        let paths = Vec::from_iter(self.claims.iter().map(|&(index, _)| changes.paths[index]));
        let value_hashes = R::value_hashes(held.lanes, &self.replaced, assets)?;
        let leaves = held.lanes.leaves(&paths, &value_hashes);
        let unfounded = self.claims.iter().zip(leaves).filter(|((_, held), leaf)| held != leaf);
        self.unsure.extend(unfounded.map(|((index, _), _)| index));
        Ok(())
    }
}

impl<R: Hashable> Changes<'_, R> {
    fn fact(&self, index: usize) -> (Digest, (Path, R)) {
        (self.leaves[index], (self.paths[index], self.records[index]))
    }
}

fn prefetch_heads<R>(held: &Held<R>, cells: &[u32], ahead: &mut Prefetcher) {
    cells.iter().for_each(|&cell| held.tree.prefetch_head(cell, ahead));
}

fn prefetch_buckets<R: Hashable>(held: &Held<R>, cells: &[u32], ahead: &mut Prefetcher) {
    cells.iter().for_each(|&cell| held.buckets.prefetch(held.tree.head(cell), ahead));
}
