//! One slice: its tree and its totals, moving together from batch to batch.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use rootbook_protocol::{AssetList, Blinder, Leaf, Path, SliceSummary, Subtree, Totals};
use rootbook_protocol::{BatchNumber, encode_slice};
use rootbook_store::{ApplyError, Change, Error};

use crate::books::{Books, Kept, count_changes};
use crate::edition::Edition;

pub struct Slice<R> {
    number: usize,
    tree: rootbook_store::Slice<R>,
    /// The newest published batch, against which the slice has been checked.
    edition: Arc<Edition>,
    /// At that batch, then at each staged one.
    books: VecDeque<Books>,
}

impl<R: Kept> Slice<R> {
    pub fn new(tree: rootbook_store::Slice<R>, books: Books, edition: Arc<Edition>) -> Self {
        assert_eq!(tree.batch(), edition.batch());
        Self { number: tree.reader().slice(), tree, edition, books: [books].into() }
    }

    pub fn number(&self) -> usize {
        self.number
    }

    pub fn edition(&self) -> &Arc<Edition> {
        &self.edition
    }

    /// The newest published batch.
    pub fn batch(&self) -> BatchNumber {
        self.edition.batch()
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
    pub fn books(&self) -> &Books {
        self.books.back().expect("the published batch has books")
    }

    /// The totals at the newest published batch, if their blinder is known.
    pub fn published_totals(&self) -> Option<(Blinder, Arc<Totals>)> {
        Some((self.books[0].blinder?, self.books[0].totals.clone()))
    }

    /// Stages the next batch, in which `resolve` gives each path's new record from its place in
    /// `paths` and its old record. Some paths may be [`abridged`](rootbook_store::Slice::apply_abridged).
    /// Returns what changed.
    pub fn stage(
        &mut self,
        assets: &AssetList,
        blinder: Option<Blinder>,
        paths: &[Path],
        abridged: &[bool],
        mut resolve: impl FnMut(usize, Option<&R>) -> Option<R>,
    ) -> Result<Vec<Change<R>>, Error> {
        let resolver = |index, old: Option<&R>| Ok::<_, Infallible>(resolve(index, old));
        let batch = self.tree.batch() + 1;
        let applied = self.tree.apply_abridged(batch, assets, paths, abridged, resolver);
        let changes = applied.map_err(|ApplyError::Store(error)| error)?.changes;
        self.close(changes.iter().map(|change| (change.old, change.new)), blinder);
        Ok(changes)
    }

    /// Starts the next batch with no changes. Its books follow at [`Self::close`].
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

    /// Makes the newest batch's books, from the old and new record of each entry that it changed.
    pub fn close(
        &mut self,
        changes: impl ExactSizeIterator<Item = (Option<R>, R)>,
        blinder: Option<Blinder>,
    ) {
        self.books.push_back(self.books().after(changes, blinder));
    }

    /// Stages a later `batch` from the records of every delta up to it, oldest first.
    pub fn leap(
        &mut self,
        batch: BatchNumber,
        assets: &AssetList,
        blinder: Option<Blinder>,
        records: &[R],
    ) -> Result<(), Error> {
        let mut totals = Totals::clone(&self.books().totals);
        self.tree.leap(batch, assets, records, |changes| {
            count_changes(&mut totals, changes.iter().map(|change| (change.old, change.new)));
        })?;
        self.books.push_back(Books::new(totals, blinder));
        Ok(())
    }

    /// Whether the newest batch, staged or published, is as the ledger signed it.
    pub fn matches(&self, signed: &SliceSummary) -> bool {
        self.subtree() == signed.subtree && !self.books().contradict(signed.totals)
    }

    /// Takes `blinder` for the published batch's, if that opens the signed totals.
    pub fn try_blinder(&mut self, blinder: Blinder) {
        let mut books = self.books[0].clone();
        books.blinder = Some(blinder);
        if !books.contradict(self.edition.published.table[self.number].totals) {
            self.books[0] = books;
        }
    }

    /// The blind form of the newest staged batch's changes.
    pub fn encode_blind(&self, changes: &[Change<R>]) -> Vec<u8> {
        let leaf = |change: &Change<R>| Leaf { path: change.path, value_hash: change.value_hash };
        encode_slice(self.tree.batch(), self.number, Blinder::ZERO, changes.iter().map(leaf))
    }

    pub fn discard_after(&mut self, batch: BatchNumber) {
        self.tree.discard_after(batch);
        self.books.truncate(batch.saturating_sub(self.batch()).saturating_add(1) as usize);
    }

    /// Publishes the oldest staged batch, which `edition` describes.
    pub fn publish(&mut self, edition: &Arc<Edition>) {
        assert!(edition.batch() > self.batch(), "batches are published in order");
        self.tree.publish(edition.batch()).expect("the batch was staged");
        self.books.pop_front();
        self.edition = edition.clone();
    }
}
