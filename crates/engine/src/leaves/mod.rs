//! A slice for a node that proves nothing: every leaf's hash in memory, changed where it lies.
//!
//! An entry is its leaf, the 32 bits of its path below its cell, which are its *key*, and a note:
//! 46 bytes in the blind form and 44 in the open. The [`Tree`](crate::tree) above the cells is the
//! same as over records. The records themselves are only on the disk, in a [`Log`].
//!
//! - No batch reads the disk, unless a new path has the key of an entry that is there. Hashed paths
//!   do that once in about 500 million inserts. Such *twins* then keep their records in memory.
//! - The open form is exact. The blind form tells a path from another with its key by a
//!   [fingerprint], under a secret that is drawn anew at each opening. The merge counts whole paths.
//! - It can only agree. Evidence against a batch is made from the records, by [`Stored::replayed`].
//! - Paths that crowd a cell, or keep sending it to the disk, get [`Error::Crowded`]. The caller
//!   then opens the slice with its records, whose costs are bounded for any paths.

mod amounts;
mod buckets;
mod fingerprint;
mod held;
mod keeping;
mod plan;
mod step;

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use rootbook_hash::Hashable;
use rootbook_io::reached;
use rootbook_protocol::{AssetList, BatchNumber, Path, Subtree, ValueHash};

use held::{Held, Placed};
pub use keeping::{Keeping, LeafSettings};
use step::{Changes, Step};

use crate::compaction::last_changes;
use crate::log::{Log, Run, Stored};
use crate::prefix::Rising;
use crate::tree::Tree;
use crate::{Error, Store};

/// The records that looking up twins may read: so many at once, and so many more for each batch.
const MOST_RECORDS_READ: u64 = 1 << 24;
const RECORDS_READ_A_BATCH: u64 = 1 << 14;

/// One slice's newest published version, and any staged on top of it.
pub struct Leaves<R> {
    store: Store,
    held: Held<R>,
    log: Log<R>,
    published: BatchNumber,
    staged: VecDeque<Staged>,
    /// How many records were known when they were last thinned out.
    twins: usize,
    records_read: u64,
    /// Whether an undoing has failed, so that the memory is at no version.
    is_damaged: bool,
}

struct Staged {
    run: Run,
    before: Subtree,
    undo: Vec<Placed>,
}

/// What a batch did, with a path and a value hash for each of its records.
pub struct Replayed<R> {
    pub paths: Vec<Path>,
    pub value_hashes: Vec<ValueHash>,
    /// In the open form, the old record of each entry that was there, changed or not.
    pub replaced: Vec<R>,
    /// Whether each record changed its entry, and kept its asset.
    pub is_strict: bool,
}

/// What other threads hold of a slice. It holds back none of the leaves' memory.
#[derive(Clone)]
pub struct LeafHandle<R> {
    pub log: Log<R>,
    tree: Weak<Tree>,
}

impl<R> LeafHandle<R> {
    /// For fault tests: see [`Reader::flip_bit`](crate::Reader::flip_bit).
    pub fn flip_bit(&self, path: &Path, levels: usize, bit: usize) {
        self.tree.upgrade().inspect(|tree| tree.flip_bit(path, levels, bit));
    }
}

impl<R: Hashable> Leaves<R> {
    pub(crate) fn open(
        stored: &Stored<R>,
        keeping: &Keeping,
        levels: u32,
        assets: &AssetList,
        inspect: impl FnMut(&[R]),
    ) -> Result<Self, Error> {
        let held = Held::build(stored, keeping, levels, assets, inspect)?;
        Ok(Self {
            store: stored.store.clone(),
            twins: held.known.len(),
            held,
            log: Log::new(stored.clone()),
            published: stored.batch(),
            staged: VecDeque::new(),
            records_read: 0,
            is_damaged: false,
        })
    }

    pub fn handle(&self) -> LeafHandle<R> {
        LeafHandle { log: self.log.clone(), tree: Arc::downgrade(&self.held.tree) }
    }

    /// The newest batch, staged or published.
    pub fn batch(&self) -> BatchNumber {
        self.staged.back().map_or(self.published, |staged| staged.run.head.batch)
    }

    /// The subtree at [`Self::batch`].
    pub fn subtree(&self) -> Subtree {
        self.held.subtree
    }

    pub fn memory_bytes(&self) -> u64 {
        self.held.tree.bytes() + self.held.buckets.bytes()
    }

    pub(crate) fn suits_its_size(&self) -> bool {
        let levels = Some(self.held.tree.grid.levels);
        self.store.may_stay::<R>(self.log.slice(), self.subtree().count, levels)
    }

    /// Stages the next batch from its `records` in path order, which are also given `encoded`.
    pub fn apply(
        &mut self,
        assets: &AssetList,
        records: &[R],
        encoded: Bytes,
    ) -> Result<Replayed<R>, Error> {
        assert_eq!(encoded.len(), records.len() * R::BYTES);
        let batch = self.batch() + 1;
        let paths = R::paths(self.store.lanes, records);
        self.stage(assets, paths, records, |entries| Run::new::<R>(batch, entries, encoded))
    }

    /// Stages a later `batch` at once, from the records of every delta up to it, oldest first.
    /// Gives the last record of each path too.
    pub fn apply_merged(
        &mut self,
        batch: BatchNumber,
        assets: &AssetList,
        records: &[R],
    ) -> Result<(Vec<R>, Replayed<R>), Error> {
        if batch <= self.batch() {
            return Err(Error::OutOfTurn { expected: self.batch() + 1, received: batch });
        }
        let last = last_changes(&R::paths(self.store.lanes, records), records);
        let run = |entries| Run::of(batch, entries, &last.records);
        let replayed = self.stage(assets, last.paths, &last.records, run)?;
        Ok((last.records, replayed))
    }

    /// After an error nothing is staged.
    fn stage(
        &mut self,
        assets: &AssetList,
        paths: Vec<Path>,
        records: &[R],
        run: impl FnOnce(u64) -> Run,
    ) -> Result<Replayed<R>, Error> {
        Rising::within(self.held.tree.grid.slice).check(&paths)?;
        let value_hashes = R::value_hashes(self.store.lanes, records, assets)?;
        let leaves = self.store.lanes.leaves(&paths, &value_hashes);
        let changes = Changes { records, paths, value_hashes, leaves };
        self.tidy()?;

        let before = self.subtree();
        let mut step = self.step(&changes, assets)?;
        if !step.unsure.is_empty() {
            self.look_up(step.unsure.iter().map(|&index| &changes.paths[index]), assets)?;
            step = self.step(&changes, assets)?;
        }
        if !step.unsure.is_empty() {
            return Err(self.held.damage());
        }
        let Step { undo, replaced, is_strict, .. } = step;
        self.staged.push_back(Staged { run: run(self.subtree().count), before, undo });
        Ok(Replayed {
            paths: changes.paths,
            value_hashes: changes.value_hashes,
            replaced,
            is_strict,
        })
    }

    fn tidy(&mut self) -> Result<(), Error> {
        if self.is_damaged || self.held.buckets.pack(&self.held.tree).is_none() {
            self.is_damaged = true;
            return Err(self.held.damage());
        }
        if self.staged.is_empty() && self.held.known.len() > self.twins {
            self.held.forget_all_but_twins();
            self.twins = self.held.known.len();
        }
        self.records_read = self.records_read.saturating_sub(RECORDS_READ_A_BATCH);
        Ok(())
    }

    /// Leaves no trace unless it succeeds with no change unsure.
    fn step(&mut self, changes: &Changes<R>, assets: &AssetList) -> Result<Step<R>, Error> {
        let before = self.subtree();
        let mut step = Step::with_capacity(changes.paths.len());
        let taken = step.take(&mut self.held, changes, assets);
        if taken.is_err() || !step.unsure.is_empty() {
            self.held.undo(&step.undo, before).inspect_err(|_| self.is_damaged = true)?;
        }
        taken.map(|()| step)
    }

    /// Learns the records of the entries that have the cell and key of one of `paths`.
    fn look_up<'a>(
        &mut self,
        paths: impl Iterator<Item = &'a Path>,
        assets: &AssetList,
    ) -> Result<(), Error> {
        reached!("store: two paths share a key");
        if self.records_read > MOST_RECORDS_READ {
            return Err(Error::Crowded);
        }
        self.records_read += self.subtree().count;
        let held = &self.held;
        let name = |path: &Path| (held.tree.grid.cell_of(path), held.key(path));
        let wanted = BTreeSet::from_iter(paths.map(name));
        let mut stored = self.log.newest();
        stored.runs.extend(self.staged.iter().map(|staged| staged.run.clone()));
        // A record counts only under the leaf that it hashes to, so no checksum need be awaited.
        let mut found = Vec::new();
        stored.read(|entries| {
            let all = entries.paths.iter().zip(&entries.records);
            found.extend(all.filter(|(path, _)| wanted.contains(&name(path))).map(|it| *it.1));
            let is_past = entries.paths.last().map(name).as_ref() > wanted.last();
            Ok(if is_past { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        let lanes = self.store.lanes;
        let paths = R::paths(lanes, &found);
        let leaves = lanes.leaves(&paths, &R::value_hashes(lanes, &found, assets)?);
        self.held.learn(leaves.into_iter().zip(paths.into_iter().zip(found)))
    }

    /// Frees what undoing the staged versions would take, which is more than their records. To discard one
    /// all the same damages the slice.
    pub fn keep_staged(&mut self) {
        self.staged.iter_mut().for_each(|staged| staged.undo = Vec::new());
    }

    /// Undoes every staged version after `batch`. Published ones stay.
    pub fn discard_after(&mut self, batch: BatchNumber) {
        while let Some(staged) = self.staged.pop_back_if(|staged| staged.run.head.batch > batch) {
            self.is_damaged |= self.held.undo(&staged.undo, staged.before).is_err();
            self.held.subtree = staged.before;
        }
    }

    /// Hands the oldest staged version to the log, and gives its batch. Panics unless one is staged.
    pub fn publish(&mut self) -> BatchNumber {
        let Staged { run, .. } = self.staged.pop_front().expect("a version is staged");
        self.published = run.head.batch;
        self.log.push(run);
        self.published
    }
}
