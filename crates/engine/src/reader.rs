//! Reading published versions, from any thread, without waiting for the writer.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rootbook_hash::Hashable;
use rootbook_protocol::{AssetList, BatchNumber, Hash, Path, PathProof, Subtree};

use crate::fetch::Entries;
use crate::prefetch::Prefetcher;
use crate::state::{Shared, State, Version};
use crate::view::View;
use crate::{Damage, Error, Piece, prove};

/// A handle on a slice. Cloning it is cheap.
#[derive(Clone)]
pub struct Reader<R> {
    pub(crate) shared: Arc<Shared<R>>,
}

impl<R: Hashable> Reader<R> {
    pub fn slice(&self) -> usize {
        self.shared.slice
    }

    /// The batches that can be pinned now.
    pub fn retained(&self) -> RangeInclusive<BatchNumber> {
        self.shared.state().retained()
    }

    pub fn pin(&self, batch: BatchNumber) -> Result<Pinned<R>, Error> {
        let state = self.shared.state();
        Ok(self.pinned(&state, state.find(batch)?.1.version))
    }

    /// What a batch of one step changed, in order of path. The batch before must be retained too.
    pub fn changes(&self, batch: BatchNumber) -> Result<Vec<R>, Error> {
        let state = self.shared.state();
        let before = state.find(batch.saturating_sub(1))?.1.version;
        let numbers = before.changes..state.find(batch)?.1.version.changes;
        let written = state.overlay.read_each(numbers, |change| change);
        let written =
            written.ok_or_else(|| Damage::in_memory(self.shared.prefix, "a change is damaged"))?;
        let records = Vec::from_iter(written.iter().map(|(record, _)| *record));
        let paths = R::paths(self.shared.store.lanes, &records);
        let earlier = self.pinned(&state, before);
        let mut changes = Vec::with_capacity(records.len());
        let mut is_rewritten = false;
        for (((record, link), path), previous) in
            written.into_iter().zip(paths).zip(before.changes..)
        {
            // A chain that starts afresh has its whole bucket, changed or not.
            is_rewritten = link.is_base || (is_rewritten && link.previous == previous);
            if !is_rewritten || earlier.get(&path)? != Some(record) {
                changes.push((path, record));
            }
        }
        changes.sort_unstable_by_key(|(path, _)| *path);
        Ok(changes.into_iter().map(|(_, record)| record).collect())
    }

    pub fn pin_newest(&self) -> Pinned<R> {
        let state = self.shared.state();
        self.pinned(&state, state.newest().version)
    }

    fn pinned(&self, state: &State<R>, Version { batch, subtree, .. }: Version) -> Pinned<R> {
        Pinned { shared: self.shared.clone(), batch, subtree, is_slow: batch < state.slow_before }
    }

    /// The batch of the slice's durable segment. A restart needs only the deltas after it.
    pub fn segment_batch(&self) -> BatchNumber {
        self.shared.state().segment.piece.batch()
    }

    /// Whether a proof may have to wait for the disk.
    pub fn reads_disk(&self) -> bool {
        let state = self.shared.state();
        !state.segment.is_in_memory() || state.overlay.has_spilled()
    }

    /// The slice's durable segment, to send as a snapshot piece.
    pub fn piece(&self) -> Piece<R> {
        self.shared.state().segment.piece.clone()
    }

    /// The memory that a store of slices like this one needs for a whole window of the largest
    /// batches, if that is more than it was given.
    pub fn needed_mib(&self) -> Option<u64> {
        self.shared.store.budget::<R>(self.pin_newest().subtree.count).needed_mib
    }

    /// Those of `slices` that were opened from their caches with next to nothing in the page cache,
    /// as after a power cut, as far as memory has room for their segments.
    pub fn to_warm(slices: &[Self]) -> Vec<Self> {
        let mut bytes = 0;
        let fitting = slices.iter().take_while(|slice| {
            bytes += slice.shared.state().segment.piece.file_bytes();
            !slice.stays_cold() || bytes >> 20 <= slice.shared.store.settings.memory_mib / 2
        });
        fitting.filter(|slice| slice.shared.state().segment.wants_warming()).cloned().collect()
    }

    /// Reads the whole segment into the page cache, far faster than batches and proofs would.
    pub fn warm(&self) {
        let segment = self.shared.state().segment.clone();
        segment.warm(self.stays_cold());
    }

    /// [`Self::warm`], if batches like the last ones would soon cost the disk more than that does. They
    /// could then never catch up, and would only slow a warming that ran beside them.
    pub fn warm_if_busy(&self) {
        /// A disk reads about so much in order, in the time that it takes for one small read.
        const BYTES_A_READ: u64 = 64 << 10;
        const SOON_BATCHES: u64 = 32;
        /// Over 64 slices, any disk keeps up with so many for each.
        const FEW_CHANGES: u64 = 32;
        let state = self.shared.state();
        let (newest, segment) = (state.newest().version, &state.segment);
        let batches = newest.batch.saturating_since(segment.piece.batch());
        let each = (newest.changes - segment.changes) / batches.max(1);
        let is_busy =
            each > FEW_CHANGES && each * SOON_BATCHES * BYTES_A_READ > segment.piece.file_bytes();
        if is_busy && segment.wants_warming() && !self.stays_cold() {
            self.warm();
        }
    }

    fn stays_cold(&self) -> bool {
        self.shared.store.budget::<R>(self.pin_newest().subtree.count).is_cold
    }

    /// For fault tests: flips a bit, as failing memory would, in the node that is `levels`
    /// down the way to `path`, or in its cell if that comes sooner. Bits 0 to 255 are the
    /// node's hash, and later ones are in the head of the cell.
    pub fn flip_bit(&self, path: &Path, levels: usize, bit: usize) {
        self.shared.state().tree.flip_bit(path, levels, bit);
    }
}

/// One version. It holds back no memory: once the version has left the window, every read of it is
/// refused with [`Error::NotRetained`].
#[derive(Clone)]
pub struct Pinned<R> {
    shared: Arc<Shared<R>>,
    batch: BatchNumber,
    subtree: Subtree,
    is_slow: bool,
}

impl<R: Hashable> Pinned<R> {
    pub fn batch(&self) -> BatchNumber {
        self.batch
    }

    pub fn subtree(&self) -> Subtree {
        self.subtree
    }

    /// Whether so few of its hashes are kept that a proof must hash thousands of records, or more.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// All its hashes of one level: see [`Settings::row_depth`](crate::Settings::row_depth). `None` if it is
    /// too small, was loaded from a segment, or has left the window.
    pub fn row(&self) -> Option<Arc<[Hash]>> {
        self.shared.state().find(self.batch).ok()?.1.row.clone()
    }

    pub(crate) fn read<T>(&self, read: impl Fn(&View<R>) -> Result<T, Error>) -> Result<T, Error> {
        View::read(&self.shared, self.batch, read)
    }

    pub fn get(&self, path: &Path) -> Result<Option<R>, Error> {
        self.shared.require_inside(path)?;
        self.read(|view| {
            let cell = view.grid.cell_of(path);
            let fetched = view.fetch(cell..cell + 1, &view.heads(cell..cell + 1))?;
            let Entries { paths, records } = fetched.entries;
            let held = fetched.buckets[0].entries.clone().find(|&at| paths[at] == *path);
            Ok(held.map(|at| records[at]).or_else(|| view.overflow.get(path)))
        })
    }

    /// The walk from the slice's top node to `path`, and the record there if there is one.
    ///
    /// Records are checked. The hashes in memory are not, so whoever relies on the proof verifies
    /// it.
    pub fn prove(&self, path: &Path, assets: &AssetList) -> Result<(PathProof, Option<R>), Error> {
        self.shared.require_inside(path)?;
        self.read(|view| prove::prove(view, path, assets))
    }

    /// Makes [`Self::prove`] quicker for each of `walks`, and has no other effect. One proof waits
    /// for its cell and then for its records. Several can wait together.
    pub fn prefetch<'a>(walks: impl IntoIterator<Item = (&'a Self, &'a Path)>) {
        let (walks, mut ahead) = (Vec::from_iter(walks), Prefetcher::with_capacity(64));
        for (pinned, path) in &walks {
            let state = pinned.shared.state();
            let cells = [state.tree.grid.cell_of(path)];
            state.prefetch_cells(&cells, &mut ahead);
            state.tree.prefetch_paths(&cells, &mut ahead);
            ahead.flush();
        }
        for (pinned, path) in &walks {
            let state = pinned.shared.state();
            state.prefetch_buckets(&[state.tree.grid.cell_of(path)], &mut ahead);
            ahead.flush();
        }
    }

    /// Every record in path order, a few thousand at a time. It ends after an error.
    pub fn records(&self) -> impl Iterator<Item = Result<Vec<R>, Error>> + use<R> {
        let (pinned, mut cursor) = (self.clone(), Some(self.shared.prefix.start));
        std::iter::from_fn(move || {
            let from = cursor.take()?;
            let stretch = pinned.read(|view| {
                let (level, node, next) = view.stretch_at(&from);
                let entries = view.entries(view.grid.cells(level, node))?;
                // A stretch begins before the cursor if the tree has just been made shallower.
                let done = entries.paths.partition_point(|path| *path < from);
                Ok((entries.records[done..].to_vec(), next))
            });
            Some(stretch.map(|(records, next)| {
                cursor = next;
                records
            }))
        })
    }
}
