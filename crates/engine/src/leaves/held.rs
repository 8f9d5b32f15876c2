//! A slice's newest version in memory, and its hashing.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use rootbook_hash::{Digest, Hashable, Lanes};
use rootbook_protocol::{AssetList, Hash, Path, Subtree};

use super::buckets::{Buckets, Edit, Entry};
use super::fingerprint::Fingerprinter;
use super::keeping::Keeping;
use crate::log::Stored;
use crate::prefetch::Prefetcher;
use crate::prefix::{Grid, Rising, halves};
use crate::subtrees::{hash_all, hash_each};
use crate::tree::{EMPTY, Tree};
use crate::undo::GROUP;
use crate::{Damage, Error};

/// Hashed paths give a slice of 40 million entries a few at most.
pub const MOST_KNOWN: usize = 4096;

/// An edit at some place of a cell's bucket.
pub type Placed = (u32, u8, Edit);

pub struct Held<R> {
    pub lanes: Lanes,
    pub tree: Arc<Tree>,
    pub buckets: Buckets<R>,
    pub subtree: Subtree,
    /// The path and record behind some leaves, among them those of all *twins*: entries with the
    /// same cell and key. These are facts, so no undoing need take one back.
    pub known: BTreeMap<Digest, (Path, R)>,
    key_mask: u32,
    fingerprinter: Fingerprinter,
    /// Kept for their memory.
    keys: Vec<u32>,
    leaves: Vec<Digest>,
}

impl<R: Hashable> Held<R> {
    /// Reads and hashes every record. `inspect` sees each once.
    pub fn build(
        stored: &Stored<R>,
        keeping: &Keeping,
        levels: u32,
        assets: &AssetList,
        mut inspect: impl FnMut(&[R]),
    ) -> Result<Self, Error> {
        let lanes = stored.store.lanes;
        let grid = Grid { slice: stored.store.prefix(stored.piece.slice()), levels };
        let multipliers = std::array::from_fn(|_| keeping.draw());
        let mut held = Self {
            lanes,
            tree: Arc::new(Tree::empty(grid)),
            buckets: Buckets::for_entries(stored.count() as usize),
            subtree: Subtree { hash: Hash(EMPTY), count: stored.count() },
            known: BTreeMap::new(),
            key_mask: !u32::MAX.checked_shr(keeping.settings.key_bits).unwrap_or(0),
            fingerprinter: Fingerprinter::new(multipliers, keeping.settings.fingerprint_bits),
            keys: Vec::new(),
            leaves: Vec::new(),
        };
        let mut rising = Rising::within(grid.slice);
        let mut cells = Vec::new();
        // The cell and key of the entry before, and the last entry of the stretch before.
        let mut name: Option<(u32, u32)> = None;
        let mut last = None;
        stored.read(|entries| {
            if rising.check(&entries.paths).is_err() || entries.records.iter().any(R::is_delete) {
                return Err(stored.piece.damage(0..0, "a record is out of place").into());
            }
            inspect(&entries.records);
            let value_hashes = R::value_hashes(lanes, &entries.records, assets)?;
            let leaves = lanes.leaves(&entries.paths, &value_hashes);
            let fact = |at: usize| (leaves[at], (entries.paths[at], entries.records[at]));
            let mut at = 0;
            while let Some(first) = entries.paths.get(at) {
                let cell = grid.cell_of(first);
                cells.extend(name.map(|(before, _)| before).filter(|&before| before != cell));
                let start = at;
                while let Some(path) = entries.paths.get(at).filter(|it| grid.cell_of(it) == cell) {
                    let entry = held.entry(path, &entries.records[at], leaves[at]);
                    held.buckets.append(entry);
                    if name.replace((cell, entry.key)) == Some((cell, entry.key)) {
                        held.learn(
                            at.checked_sub(1).map(fact).or(last).into_iter().chain([fact(at)]),
                        )?;
                    }
                    at += 1;
                }
                held.buckets.assign_last(&held.tree, cell, at - start).ok_or(Error::Crowded)?;
            }
            last = at.checked_sub(1).map(fact).or(last);
            held.rehash(&cells, &mut Prefetcher::default())?;
            cells.clear();
            Ok(ControlFlow::Continue(()))
        })?;
        cells.extend(name.map(|(cell, _)| cell));
        held.rehash(&cells, &mut Prefetcher::default())?;
        Ok(held)
    }

    #[inline]
    pub fn key(&self, path: &Path) -> u32 {
        (halves(path).0 << self.tree.grid.cell_depth() >> 96) as u32 & self.key_mask
    }

    #[inline]
    pub fn entry(&self, path: &Path, record: &R, leaf: Digest) -> Entry {
        let note = record.as_open().map_or_else(|| self.fingerprinter.of(path), |it| it.amount.0);
        Entry { leaf, key: self.key(path), note }
    }

    pub fn learn(
        &mut self,
        facts: impl IntoIterator<Item = (Digest, (Path, R))>,
    ) -> Result<(), Error> {
        self.known.extend(facts);
        if self.known.len() > MOST_KNOWN { Err(Error::Crowded) } else { Ok(()) }
    }

    /// Keeps only the twins' records. No version may be staged.
    pub fn forget_all_but_twins(&mut self) {
        let mut known = std::mem::take(&mut self.known);
        known.retain(|leaf, (path, _)| {
            let head = self.tree.head(self.tree.grid.cell_of(path));
            let places = self.buckets.find(head, self.key(path)).unwrap_or_default();
            let is_it = |at| self.buckets.get(head, at).is_some_and(|entry| entry.leaf == *leaf);
            places.len() > 1 && places.into_iter().any(is_it)
        });
        self.known = known;
    }

    #[cold]
    pub fn damage(&self) -> Error {
        Damage::in_memory(self.tree.grid.slice, "a bucket is damaged").into()
    }

    /// Hashes the buckets of rising `cells`, and all above them.
    pub fn rehash(&mut self, cells: &[u32], ahead: &mut Prefetcher) -> Result<(), Error> {
        for cells in cells.chunks(GROUP) {
            self.keys.clear();
            self.leaves.clear();
            let mut parts = Vec::with_capacity(cells.len());
            for &cell in cells {
                let bucket =
                    self.buckets.leaves(self.tree.head(cell)).ok_or_else(|| self.damage())?;
                parts.push((self.keys.len()..self.keys.len() + bucket.len(), 0));
                self.keys.extend(bucket.clone().map(|(key, _)| key));
                self.leaves.extend(bucket.map(|(_, leaf)| *leaf));
            }
            let mut hashes =
                hash_each(self.lanes, &self.keys, &self.leaves, parts.iter().cloned(), ahead);
            if !self.known.is_empty() {
                for ((&cell, (entries, _)), hash) in cells.iter().zip(parts).zip(&mut hashes) {
                    if self.keys[entries.clone()].windows(2).any(|pair| pair[0] == pair[1]) {
                        *hash = self.hash_with_twins(cell, entries);
                    }
                }
            }
            self.subtree.hash = Hash(self.tree.rehash(self.lanes, cells, &hashes, ahead));
        }
        Ok(())
    }

    /// The others part from every entry within their keys, so zeros do for the rest of their paths.
    #[cold]
    fn hash_with_twins(&self, cell: u32, entries: std::ops::Range<usize>) -> Digest {
        let depth = self.tree.grid.cell_depth();
        let start = self.tree.grid.cell_prefix(cell).start;
        let leaves = &self.leaves[entries.clone()];
        let path_of = |(&key, leaf): (&u32, &Digest)| {
            let mut path = start;
            let upper = halves(&start).0 | u128::from(key) << 96 >> depth;
            path.0[..16].copy_from_slice(&upper.to_be_bytes());
            self.known.get(leaf).map_or(path, |(path, _)| *path)
        };
        let paths = Vec::from_iter(self.keys[entries].iter().zip(leaves).map(path_of));
        hash_all(self.lanes, &paths, leaves, depth).hash.0
    }

    /// Makes the edits that undo a step, the last first, and so goes back to `before`.
    pub fn undo(&mut self, edits: &[Placed], before: Subtree) -> Result<(), Error> {
        for &(cell, at, edit) in edits.iter().rev() {
            self.buckets.edit(&self.tree, cell, at.into(), edit).ok_or_else(|| self.damage())?;
        }
        let mut cells = Vec::from_iter(edits.iter().map(|(cell, ..)| *cell));
        cells.dedup();
        self.rehash(&cells, &mut Prefetcher::default())?;
        self.subtree.count = before.count;
        if self.subtree == before { Ok(()) } else { Err(self.damage()) }
    }
}
