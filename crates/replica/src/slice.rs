//! One slice: its tree and its totals, moving together from batch to batch.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use rootbook_protocol::{AssetList, Blinder, Leaf, Path, SliceSummary, Subtree, Totals};
use rootbook_protocol::{BatchNumber, encode_slice};
use rootbook_store::{ApplyError, Change, Error};

use crate::batch_info::BatchInfo;
use crate::totals::{SliceTotals, StoredRecord, count_changes};

pub struct Slice<R> {
    number: usize,
    tree: rootbook_store::Slice<R>,
    /// The newest published batch, against which the slice has been checked.
    info: Arc<BatchInfo>,
    /// At that batch, then at each staged one.
    slice_totals: VecDeque<SliceTotals>,
}

impl<R: StoredRecord> Slice<R> {
    pub fn new(
        tree: rootbook_store::Slice<R>,
        slice_totals: SliceTotals,
        info: Arc<BatchInfo>,
    ) -> Self {
        assert_eq!(tree.batch(), info.batch());
        tree.note_published(slice_totals.clone());
        Self { number: tree.reader().slice(), tree, info, slice_totals: [slice_totals].into() }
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

    pub fn reader(&self) -> rootbook_store::Reader<R> {
        self.tree.reader()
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
    /// [`truncated`](rootbook_store::Slice::apply_truncated). Returns what changed.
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
        let applied = self.tree.apply_truncated(batch, assets, paths, truncated, resolver);
        let changes = applied.map_err(|ApplyError::Store(error)| error)?.changes;
        self.close(changes.iter().map(|change| (change.old, change.new)), blinder);
        Ok(changes)
    }

    /// Starts the next batch with no changes. Its totals follow at [`Self::close_at`].
    pub fn open(&mut self, assets: &AssetList) -> Result<(), Error> {
        self.tree.apply_records(self.tree.batch() + 1, assets, &[]).map(drop)
    }

    /// Starts the reads from disk that changing these paths will need, and does not wait for them.
    pub fn start_reading(&self, paths: &[Path]) {
        self.tree.start_reading(paths);
    }

    /// Changes the open batch as [`Self::stage`] would. `None` removes an entry.
    pub fn amend(
        &mut self,
        assets: &AssetList,
        paths: &[Path],
        mut resolve: impl FnMut(usize, Option<&R>) -> Option<R>,
    ) -> Result<Vec<Change<R>>, Error> {
        let resolver = |index, old: Option<&R>| Ok::<_, Infallible>(resolve(index, old));
        let applied = self.tree.amend(assets, paths, resolver);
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
        let mut totals = Totals::clone(&self.slice_totals().totals);
        self.tree.apply_merged(batch, assets, records, |changes| {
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

    /// The blind form of the newest staged batch's changes.
    pub fn encode_blind(&self, changes: &[Change<R>]) -> Vec<u8> {
        let leaf = |change: &Change<R>| Leaf { path: change.path, value_hash: change.value_hash };
        encode_slice(self.tree.batch(), self.number, Blinder::ZERO, changes.iter().map(leaf))
    }

    pub fn discard_after(&mut self, batch: BatchNumber) {
        self.tree.discard_after(batch);
        self.slice_totals.truncate(batch.saturating_since(self.batch()).saturating_add(1) as usize);
    }

    /// Publishes the oldest staged batch, which `info` describes.
    pub fn publish(&mut self, info: &Arc<BatchInfo>) {
        assert!(info.batch() > self.batch(), "batches are published in order");
        self.slice_totals.pop_front();
        self.tree.publish_noted(self.slice_totals[0].clone());
        assert_eq!(self.tree.published_batch(), info.batch(), "it was the oldest staged");
        self.info = info.clone();
    }
}
