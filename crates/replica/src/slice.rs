//! One slice: its tree and its totals, moving together from batch to batch.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use rootbook_engine::{ApplyError, Change, Choice, Engine, Error, Replayed};
use rootbook_protocol::{AssetList, BatchNumber, Blinder, Path, SliceSummary, Subtree, Totals};

use crate::batch_info::BatchInfo;
use crate::handle::Handle;
use crate::totals::{SliceTotals, StoredRecord, count_changes};

pub struct Slice<R> {
    number: usize,
    tree: Engine<R>,
    /// The newest published batch, against which the slice has been checked.
    info: Arc<BatchInfo>,
    /// At that batch, then at each staged one.
    slice_totals: VecDeque<SliceTotals>,
    /// The plain delta that the last short one stood for, until it is taken.
    pub(crate) expanded: Option<Bytes>,
}

impl<R: StoredRecord> Slice<R> {
    pub fn new(tree: Engine<R>, slice_totals: SliceTotals, info: Arc<BatchInfo>) -> Self {
        assert_eq!(tree.batch(), info.batch());
        if let Engine::Records(tree) = &tree {
            tree.note_published(slice_totals.clone());
        }
        Self {
            number: Handle::of(&tree).slice(),
            tree,
            info,
            slice_totals: [slice_totals].into(),
            expanded: None,
        }
    }

    pub fn number(&self) -> usize {
        self.number
    }

    pub fn info(&self) -> &Arc<BatchInfo> {
        &self.info
    }

    /// The newest published batch.
    pub fn batch(&self) -> BatchNumber {
        self.info.batch()
    }

    /// The newest batch, staged or published.
    pub fn staged_batch(&self) -> BatchNumber {
        self.tree.batch()
    }

    pub fn handle(&self) -> Handle<R> {
        Handle::of(&self.tree)
    }

    pub fn has_leaves(&self) -> bool {
        matches!(self.tree, Engine::Leaves(_))
    }

    /// What its leaves take, if it has those.
    pub fn leaf_bytes(&self) -> u64 {
        if let Engine::Leaves(leaves) = &self.tree { leaves.memory_bytes() } else { 0 }
    }

    pub fn suits_its_size(&self) -> bool {
        self.tree.suits_its_size()
    }

    /// See [`Engine::refitted`].
    pub fn refitted(mut self, choice: Choice) -> Result<Self, Error> {
        let totals = self.slice_totals.pop_back().expect("the published batch has totals");
        assert!(self.slice_totals.is_empty(), "nothing is staged");
        Ok(Self::new(self.tree.refitted(choice, &self.info.assets)?, totals, self.info))
    }

    fn records(&mut self) -> &mut rootbook_engine::Slice<R> {
        match &mut self.tree {
            Engine::Records(tree) => tree,
            Engine::Leaves(_) => unreachable!("leaves take only whole records"),
        }
    }

    /// At the newest batch, staged or published.
    pub fn subtree(&self) -> Subtree {
        self.tree.subtree()
    }

    /// At the newest batch, staged or published.
    pub fn slice_totals(&self) -> &SliceTotals {
        self.slice_totals.back().expect("the published batch has totals")
    }

    /// The totals at the newest published batch, if their blinder is known.
    pub fn published_totals(&self) -> Option<(Blinder, Arc<Totals>)> {
        Some((self.slice_totals[0].blinder?, self.slice_totals[0].totals.clone()))
    }

    /// Stages the next batch, in which `resolve` gives each path's new record from its place in
    /// `paths` and its old record. Some paths may be
    /// [`truncated`](rootbook_engine::Slice::apply_truncated). Returns what changed.
    pub fn stage(
        &mut self,
        assets: &AssetList,
        blinder: Option<Blinder>,
        paths: &[Path],
        truncated: &[bool],
        mut resolve: impl FnMut(usize, Option<&R>) -> Option<R>,
    ) -> Result<Vec<Change<R>>, Error> {
        let resolver = |index, old: Option<&R>| Ok::<_, Infallible>(resolve(index, old));
        let batch = self.tree.batch() + 1;
        let applied = self.records().apply_truncated(batch, assets, paths, truncated, resolver);
        let changes = applied.map_err(|ApplyError::Store(error)| error)?.changes;
        self.close(changes.iter().map(|change| (change.old, change.new)), blinder);
        Ok(changes)
    }

    /// [`Self::stage`] for a slice that [has leaves](Self::has_leaves), from `records` that are also
    /// given `encoded`.
    pub fn stage_in_leaves(
        &mut self,
        assets: &AssetList,
        blinder: Option<Blinder>,
        records: &[R],
        encoded: Bytes,
    ) -> Result<Replayed<R>, Error> {
        let Engine::Leaves(leaves) = &mut self.tree else { unreachable!("it has leaves") };
        let replayed = leaves.apply(assets, records, encoded)?;
        let totals = self.slice_totals().replacing(&replayed.replaced, records, blinder);
        self.slice_totals.push_back(totals);
        Ok(replayed)
    }

    /// Starts the next batch with no changes. Its totals follow at [`Self::close_at`].
    pub fn open(&mut self, assets: &AssetList) -> Result<(), Error> {
        let batch = self.tree.batch() + 1;
        self.records().apply_records(batch, assets, &[]).map(drop)
    }

    /// Starts the reads from disk that changing these paths will need, and does not wait for them.
    pub fn start_reading(&self, paths: &[Path]) {
        if let Engine::Records(tree) = &self.tree {
            tree.start_reading(paths);
        }
    }

    /// Changes the open batch as [`Self::stage`] would. `None` removes an entry.
    pub fn amend(
        &mut self,
        assets: &AssetList,
        paths: &[Path],
        mut resolve: impl FnMut(usize, Option<&R>) -> Option<R>,
    ) -> Result<Vec<Change<R>>, Error> {
        let resolver = |index, old: Option<&R>| Ok::<_, Infallible>(resolve(index, old));
        let applied = self.records().amend(assets, paths, resolver);
        Ok(applied.map_err(|ApplyError::Store(error)| error)?.changes)
    }

    /// Makes the newest batch's totals, from the old and new record of each entry that it changed.
    pub fn close(
        &mut self,
        changes: impl ExactSizeIterator<Item = (Option<R>, R)>,
        blinder: Option<Blinder>,
    ) {
        self.slice_totals.push_back(self.slice_totals().after(changes, blinder));
    }

    /// Gives the open batch its totals. With `None`, they are those of the batch before.
    pub fn close_at(&mut self, totals: Option<Totals>, blinder: Blinder) {
        match totals {
            Some(totals) => self.slice_totals.push_back(SliceTotals::new(totals, Some(blinder))),
            None => self.close(std::iter::empty(), Some(blinder)),
        }
    }

    /// Stages a later `batch` from the records of every delta up to it, oldest first.
    pub fn apply_merged(
        &mut self,
        batch: BatchNumber,
        assets: &AssetList,
        blinder: Option<Blinder>,
        records: &[R],
    ) -> Result<(), Error> {
        if let Engine::Leaves(leaves) = &mut self.tree {
            let (last, replayed) = leaves.apply_merged(batch, assets, records)?;
            let totals = self.slice_totals().replacing(&replayed.replaced, &last, blinder);
            self.slice_totals.push_back(totals);
            return Ok(());
        }
        let mut totals = Totals::clone(&self.slice_totals().totals);
        self.records().apply_merged(batch, assets, records, |changes| {
            count_changes(&mut totals, changes.iter().map(|change| (change.old, change.new)));
        })?;
        self.slice_totals.push_back(SliceTotals::new(totals, blinder));
        Ok(())
    }

    /// Whether the newest batch, staged or published, is as the ledger signed it.
    pub fn matches(&self, signed: &SliceSummary) -> bool {
        self.subtree() == signed.subtree && !self.slice_totals().contradict(signed.totals)
    }

    /// Takes `blinder` for the published batch's, if that opens the signed totals.
    pub fn try_blinder(&mut self, blinder: Blinder) {
        let mut slice_totals = self.slice_totals[0].clone();
        slice_totals.blinder = Some(blinder);
        if !slice_totals.contradict(self.info.published.table[self.number].totals) {
            self.slice_totals[0] = slice_totals;
        }
    }

    /// No batch that is staged so far will be discarded.
    pub fn keep_staged(&mut self) {
        if let Engine::Leaves(leaves) = &mut self.tree {
            leaves.keep_staged();
        }
    }

    pub fn discard_after(&mut self, batch: BatchNumber) {
        self.tree.discard_after(batch);
        self.slice_totals.truncate(batch.saturating_since(self.batch()).saturating_add(1) as usize);
    }

    /// Publishes the oldest staged batch, which `info` describes.
    pub fn publish(&mut self, extra_versions: usize, info: &Arc<BatchInfo>) {
        assert!(info.batch() > self.batch(), "batches are published in order");
        self.slice_totals.pop_front();
        let published = match &mut self.tree {
            Engine::Records(tree) => {
                tree.extra_versions = extra_versions;
                tree.publish_noted(self.slice_totals[0].clone());
                tree.published_batch()
            }
            Engine::Leaves(leaves) => leaves.publish(),
        };
        assert_eq!(published, info.batch(), "it was the oldest staged");
        self.info = info.clone();
    }
}
