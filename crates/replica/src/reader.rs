//! Reading published batches from any thread, without waiting for the writer.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use rootbook_engine::Error;
use rootbook_io::{Counter, Metrics, reached};
use rootbook_protocol::{AssetList, BatchNumber, Hash, OpenRecord, Path, PathProof, Published};
use tokio::sync::watch;

use crate::batch_info::BatchInfo;
use crate::compaction::Compaction;
use crate::handle::Handle;
use crate::totals::StoredRecord;

/// What readers see. The writer swaps in a new one for each batch.
pub(crate) struct View<R> {
    /// Consecutive slices, never none.
    pub slices: Vec<Handle<R>>,
    /// Consecutive batches, never none.
    pub infos: Vec<Arc<BatchInfo>>,
}

impl<R: StoredRecord> View<R> {
    fn window(&self) -> RangeInclusive<BatchNumber> {
        self.infos[0].batch()..=self.infos[self.infos.len() - 1].batch()
    }

    fn handle(&self, slice: usize) -> Option<&Handle<R>> {
        self.slices.get(slice.checked_sub(self.slices[0].slice())?)
    }

    fn slice(&self, slice: usize) -> Option<&rootbook_engine::Reader<R>> {
        self.handle(slice)?.records()
    }
}

struct Shared<R> {
    view: ArcSwapOption<View<R>>,
    retained_versions: usize,
    newest: watch::Sender<Option<BatchNumber>>,
    damaged: watch::Sender<BTreeSet<usize>>,
    is_out_of_room: watch::Sender<bool>,
    compaction: Compaction,
    damaged_count: Counter,
    repaired_count: Counter,
}

/// Cheap to clone, and stays good across restores.
#[derive(Clone)]
pub struct Reader<R = OpenRecord>(Arc<Shared<R>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PinError {
    #[error("no batch is held yet")]
    Empty,
    #[error("the oldest batch held is {oldest}")]
    TooOld { oldest: BatchNumber },
    #[error("the newest batch held is {newest}")]
    NotYet { newest: BatchNumber },
}

impl<R: StoredRecord> Reader<R> {
    pub(crate) fn new(retained_versions: usize, metrics: &Metrics) -> Self {
        let (view, newest, damaged, is_out_of_room) = Default::default();
        Self(Arc::new(Shared {
            view,
            retained_versions,
            newest,
            damaged,
            is_out_of_room,
            compaction: Compaction::default(),
            damaged_count: metrics.counter("damaged_slices", "Slices of the tree found damaged"),
            repaired_count: metrics.counter("repaired_slices", "Damaged slices restored"),
        }))
    }

    pub fn newest(&self) -> Option<Pinned<R>> {
        let view = self.0.view.load_full()?;
        Some(Pinned { reader: self.clone(), place: view.infos.len() - 1, view })
    }

    pub fn pin(&self, batch: BatchNumber) -> Result<Pinned<R>, PinError> {
        let view = self.0.view.load_full().ok_or(PinError::Empty)?;
        let (oldest, newest) = view.window().into_inner();
        let place = batch.checked_since(oldest).ok_or(PinError::TooOld { oldest })?;
        if batch > newest {
            return Err(PinError::NotYet { newest });
        }
        Ok(Pinned { reader: self.clone(), view, place: place as usize })
    }

    pub fn window(&self) -> Option<RangeInclusive<BatchNumber>> {
        self.0.view.load().as_ref().map(|view| view.window())
    }

    /// Whether it holds as many versions as the settings ask for, or all since genesis.
    pub fn holds_full_window(&self) -> bool {
        self.0.view.load().as_ref().is_some_and(|view| {
            view.infos.len() >= self.0.retained_versions || view.infos[0].batch() == 0
        })
    }

    /// The newest published batch.
    pub fn subscribe(&self) -> watch::Receiver<Option<BatchNumber>> {
        self.0.newest.subscribe()
    }

    /// The batch of the oldest segment: a restart replays the deltas after it.
    pub fn oldest_segment(&self) -> Option<BatchNumber> {
        self.0.view.load().as_ref()?.slices.iter().map(Handle::written_batch).min()
    }

    /// The [row](rootbook_engine::Pinned::row) of each slice that it holds, if all have one for `batch`.
    pub fn cells(&self, batch: BatchNumber) -> Option<Vec<Vec<Hash>>> {
        let view = self.0.view.load_full()?;
        view.slices
            .iter()
            .map(|slice| Some(slice.records()?.pin(batch).ok()?.row()?.to_vec()))
            .collect()
    }

    /// For fault tests: see [`rootbook_engine::Reader::flip_bit`].
    pub fn flip_bit(&self, path: &Path, levels: usize, bit: usize) {
        let slice = self.newest().map(|newest| newest.info().header().slicing.slice_of(path));
        let view = self.0.view.load();
        if let Some(tree) = slice.and_then(|slice| view.as_ref()?.handle(slice)) {
            tree.flip_bit(path, levels, bit);
        }
    }

    pub(crate) fn slice(&self, slice: usize) -> Option<rootbook_engine::Reader<R>> {
        self.0.view.load().as_ref()?.slice(slice).cloned()
    }

    /// Asks for these slices to be rebuilt, since one of them may be damaged.
    pub fn distrust(&self, slices: impl IntoIterator<Item = usize>, cause: &str) {
        slices.into_iter().for_each(|slice| self.found_damage(slice, &cause));
    }

    /// Asks for a slice to be repaired.
    pub fn report_damage(&self, slice: usize) {
        self.found_damage(slice, &"it gave a proof that does not verify");
    }

    /// Whether some slice is known to be damaged, and is not yet repaired.
    pub fn is_damaged(&self) -> bool {
        !self.0.damaged.borrow().is_empty()
    }

    /// Returns once some slice needs [`Replica::restore`](crate::Replica::restore). Safe to cancel.
    pub async fn damaged(&self) {
        let mut damaged = self.0.damaged.subscribe();
        damaged.wait_for(|slices| !slices.is_empty()).await.expect("we hold the sender");
    }

    /// Returns once memory or the disk has room for more changes.
    pub async fn room(&self) {
        let mut is_out_of_room = self.0.is_out_of_room.subscribe();
        is_out_of_room.wait_for(|is_out| !is_out).await.expect("we hold the sender");
    }

    /// Returns once neither has. Safe to cancel.
    pub async fn out_of_room(&self) {
        let mut is_out_of_room = self.0.is_out_of_room.subscribe();
        is_out_of_room.wait_for(|is_out| *is_out).await.expect("we hold the sender");
    }

    pub fn compaction(&self) -> &Compaction {
        &self.0.compaction
    }

    pub(crate) fn set_out_of_room(&self, is_out: bool) {
        if !self.0.is_out_of_room.send_replace(is_out) && is_out {
            tracing::warn!("neither memory nor the disk has room for more changes");
        }
    }

    pub(crate) fn found_damage(&self, slice: usize, cause: &dyn std::fmt::Display) {
        if self.0.damaged.send_if_modified(|damaged| damaged.insert(slice)) {
            reached!("replica: a slice in use is damaged");
            tracing::warn!(slice, %cause, "a slice is damaged, and will be repaired");
            self.0.damaged_count.inc();
        }
    }

    /// For a slice that is not in use, and so needs no repair beyond the restore that found it.
    pub(crate) fn count_damaged_segment(&self, slice: usize) {
        if !self.0.damaged.borrow().contains(&slice) {
            self.0.damaged_count.inc();
        }
    }

    pub(crate) fn damaged_slices(&self) -> BTreeSet<usize> {
        self.0.damaged.borrow().clone()
    }

    pub(crate) fn forget_damage(&self, repaired: &BTreeSet<usize>) {
        self.0.damaged.send_modify(|damaged| {
            let mended = damaged.extract_if(.., |slice| repaired.contains(slice));
            self.0.repaired_count.inc_by(mended.count() as u64);
        });
    }

    pub(crate) fn show(&self, view: Option<View<R>>) {
        let newest = view.as_ref().map(|view| *view.window().end());
        self.0.view.store(view.map(Arc::new));
        self.0.newest.send_replace(newest);
    }
}

/// A published batch: its header for as long as this is held, and its tree while it is retained.
///
/// A slow reader holds back none of the tree's memory. Once the batch has left the window, proofs
/// are refused.
#[derive(Clone)]
pub struct Pinned<R = OpenRecord> {
    reader: Reader<R>,
    view: Arc<View<R>>,
    place: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProveError {
    #[error("slice {slice} is outside this node's range")]
    NotHeld { slice: usize },
    #[error("the batch is no longer retained")]
    Pruned,
    /// Use [`Pinned::prove_slowly`].
    #[error("memory has kept few of the batch's hashes")]
    Slow,
    /// It has been reported, and will be repaired.
    #[error("slice {slice} is damaged")]
    Damaged { slice: usize },
}

type Walk<R> = (PathProof, Option<R>);

/// A proof whose slice has been found and pinned.
struct Begun<R> {
    tree: rootbook_engine::Pinned<R>,
    slice: usize,
    walked: Path,
}

impl<R: StoredRecord> Pinned<R> {
    pub fn published(&self) -> &Arc<Published> {
        &self.info().published
    }

    pub fn assets(&self) -> &Arc<AssetList> {
        &self.info().assets
    }

    /// The slice that [`Self::prove`] reads: the path's own, unless its walk ends on a leaf that
    /// was lifted out of another.
    pub fn slice_to_prove(&self, path: &Path) -> usize {
        let info = self.info();
        info.header().slicing.slice_of(&info.top_tree.path_to_prove(path))
    }

    /// Whether [`Self::prove`] may have to wait for the disk.
    pub fn reads_disk(&self, path: &Path) -> bool {
        self.view.slice(self.slice_to_prove(path)).is_some_and(|tree| tree.reads_disk())
    }

    /// The walk from the root, and the entry at `path` if there is one. Neither is checked.
    pub fn prove(&self, path: &Path) -> Result<Walk<R>, ProveError> {
        self.finish(path, &self.begin_if_quick(path)?)
    }

    /// [`Self::prove`] for each, with their waits for memory overlapped.
    pub fn prove_all(&self, paths: &[Path]) -> Result<Vec<Walk<R>>, ProveError> {
        /// More than this would push each other's lines out of the nearest cache.
        const TOGETHER: usize = 32;
        let mut walks = Vec::with_capacity(paths.len());
        for paths in paths.chunks(TOGETHER) {
            let begun = paths.iter().map(|path| self.begin_if_quick(path));
            let begun = begun.collect::<Result<Vec<_>, _>>()?;
            if begun.len() > 1 {
                rootbook_engine::Pinned::prefetch(begun.iter().map(|it| (&it.tree, &it.walked)));
            }
            for (path, begun) in paths.iter().zip(&begun) {
                walks.push(self.finish(path, begun)?);
            }
        }
        Ok(walks)
    }

    /// Asks for the repair of the slice that gave a bad proof of `path`.
    pub fn report_damage(&self, path: &Path) -> ProveError {
        let slice = self.slice_to_prove(path);
        self.reader.report_damage(slice);
        ProveError::Damaged { slice }
    }

    /// [`Self::prove`], even if that says [`ProveError::Slow`]. It may hash a whole slice.
    pub fn prove_slowly(&self, path: &Path) -> Result<Walk<R>, ProveError> {
        self.finish(path, &self.begin(path)?)
    }

    fn begin_if_quick(&self, path: &Path) -> Result<Begun<R>, ProveError> {
        Some(self.begin(path)?).filter(|begun| !begun.tree.is_slow()).ok_or(ProveError::Slow)
    }

    fn begin(&self, path: &Path) -> Result<Begun<R>, ProveError> {
        let info = self.info();
        let walked = info.top_tree.path_to_prove(path);
        let slice = info.header().slicing.slice_of(&walked);
        let tree = self.view.slice(slice).ok_or(ProveError::NotHeld { slice })?;
        let tree = tree.pin(info.batch()).map_err(|error| self.explain(slice, error))?;
        Ok(Begun { tree, slice, walked })
    }

    fn finish(&self, path: &Path, begun: &Begun<R>) -> Result<Walk<R>, ProveError> {
        let (info, Begun { tree, slice, walked }) = (self.info(), begun);
        let walk = tree.prove(walked, &info.assets);
        Ok(self.extend(path, walked, walk.map_err(|error| self.explain(*slice, error))?))
    }

    /// From the walk to `walked` within its slice, to that of `path` from the root.
    fn extend(&self, path: &Path, walked: &Path, (walk, entry): Walk<R>) -> Walk<R> {
        (self.info().top_tree.extend(path, walk), entry.filter(|_| walked == path))
    }

    fn explain(&self, slice: usize, error: Error) -> ProveError {
        if let Error::NotRetained { .. } = error {
            return ProveError::Pruned;
        }
        self.reader.found_damage(slice, &error);
        ProveError::Damaged { slice }
    }

    fn info(&self) -> &BatchInfo {
        &self.view.infos[self.place]
    }
}
