//! What a slice's writer, readers and compactor have in common, and how they keep out of each
//! other's way.
//!
//! All of it is in an immutable [`State`], which is replaced whole, except the tree's hashes and
//! heads. Those are overwritten in place, under these rules:
//!
//! 1. The writer first shows a state with the step's changes and its undo record, saves a group of
//!    hashes there, and only then overwrites them.
//! 2. A reader first reads the tree, and only then loads the state. So whatever was overwritten
//!    before or while it read, that state's records have as it was.
//! 3. Undoing a step takes its record away, and rebuilding takes the tree away. Both count up the
//!    epoch, and a reader that sees it change starts again.
//!
//! So readers and the writer never wait for each other. `loom_tests.rs` checks these rules under
//! loom.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use parking_lot::Mutex;
use rootbook_hash::Hashable;
use rootbook_protocol::{AssetList, BatchNumber, Hash, Path, Subtree};

use crate::budget::Budget;
use crate::cache::Caching;
use crate::overflow::OverflowTrie;
use crate::overlay::Overlay;
use crate::prefetch::Prefetcher;
use crate::prefix::Prefix;
use crate::segment::Segment;
use crate::shared_queue::SharedQueue;
use crate::sync::{ArcSwap, Guard, fence};
use crate::tree::Tree;
use crate::undo::Undo;
use crate::{Damage, Error, Flaw, Store};

#[derive(Clone, Copy)]
pub struct Version {
    pub batch: BatchNumber,
    pub subtree: Subtree,
    /// The number of its last change in the overlay.
    pub changes: u64,
}

/// A version with all that it takes to read it, and those before it.
#[derive(Clone)]
pub struct Retained<R> {
    pub version: Version,
    pub overflow: OverflowTrie<R>,
    /// What its steps replaced, oldest first, down to at least `undo_levels`.
    pub undos: Vec<Arc<Undo>>,
    pub undo_levels: u32,
    /// All the hashes of one level, copied before a later version overwrote them.
    pub row: Option<Arc<[Hash]>>,
}

#[derive(Clone)]
pub struct State<R> {
    pub epoch: u64,
    pub tree: Arc<Tree>,
    /// At or before the oldest version in the window.
    pub segment: Arc<Segment<R>>,
    pub overlay: Overlay<R>,
    /// The published versions after the segment's.
    pub uncompacted: SharedQueue<Version>,
    /// Consecutive batches, never none.
    pub window: SharedQueue<Retained<R>>,
    /// What the steps of the staged versions replaced, oldest first, at every level.
    pub staged: SharedQueue<Arc<Undo>>,
    /// Versions before this batch have so few of their hashes that a proof takes long.
    pub slow_before: BatchNumber,
}

impl<R: Hashable> State<R> {
    /// With the one version that `tree` has, and as yet no change.
    pub fn at(
        version: Version,
        overflow: OverflowTrie<R>,
        tree: Tree,
        segment: Segment<R>,
        budget: Budget,
    ) -> Self {
        let is_later = version.batch > segment.piece.batch();
        let retained = Retained { version, overflow, undos: Vec::new(), undo_levels: 0, row: None };
        Self {
            epoch: 0,
            tree: Arc::new(tree),
            segment: Arc::new(segment),
            overlay: Overlay::empty(budget.has_large_chunks),
            uncompacted: SharedQueue::from_iter(is_later.then_some(version)),
            window: SharedQueue::from_iter([retained]),
            staged: SharedQueue::from_iter([]),
            slow_before: BatchNumber::GENESIS,
        }
    }

    pub fn newest(&self) -> &Retained<R> {
        self.window.get(self.window.len() - 1).expect("the window is never empty")
    }

    pub fn retained(&self) -> RangeInclusive<BatchNumber> {
        let newest = self.newest().version.batch;
        newest - (self.window.len() as u64 - 1)..=newest
    }

    /// A version, and its place in the window.
    pub fn find(&self, batch: BatchNumber) -> Result<(usize, &Retained<R>), Error> {
        let (oldest, newest) = self.retained().into_inner();
        let place = batch.0.wrapping_sub(oldest.0) as usize;
        Ok((place, self.window.get(place).ok_or(Error::NotRetained { batch, oldest, newest })?))
    }

    /// The newest version up to batch `limit` that a new segment could hold. A batch that a merged
    /// replay skipped has no version.
    pub fn compactable(&self, limit: BatchNumber) -> Option<Version> {
        let latest = limit.min(*self.retained().start());
        self.uncompacted.iter_from(0).rfind(|version| version.batch <= latest).copied()
    }

    /// Prefetches the index entries and heads that locate the buckets of `cells`.
    pub fn prefetch_cells(&self, cells: &[u32], ahead: &mut Prefetcher) {
        cells.iter().for_each(|&cell| self.segment.index.prefetch(cell, ahead));
        cells.iter().for_each(|&cell| self.tree.prefetch_head(cell, ahead));
    }

    /// Prefetches their records in the segment, and their newest changes. It reads what
    /// `prefetch_cells` names.
    pub fn prefetch_buckets(&self, cells: &[u32], ahead: &mut Prefetcher) {
        cells.iter().for_each(|&cell| self.segment.prefetch(cell, ahead));
        for &cell in cells {
            self.overlay.prefetch(self.tree.head(cell).newest_change(), ahead);
        }
    }

    /// The records of the changes after `numbers.start`, up to and including `numbers.end`.
    pub fn changes(&self, numbers: Range<u64>) -> Result<Vec<R>, Damage> {
        let records = self.overlay.records(numbers);
        records.ok_or_else(|| Damage::in_memory(self.tree.grid.slice, "a change is damaged"))
    }
}

/// A change of the tree's depth, as it passes between the writer and the compactor.
#[derive(Default)]
pub enum Resizing<R> {
    #[default]
    No,
    Wanted(Budget, AssetList),
    /// The slice opened again at the new depth, with nothing staged.
    Built(Arc<Shared<R>>, Budget),
}

pub type Loaded<R> = Guard<Arc<State<R>>>;

pub struct Shared<R> {
    pub store: Store,
    pub slice: usize,
    pub prefix: Prefix,
    state: ArcSwap<State<R>>,
    /// Held for microseconds by the writer and the compactor, and never by a reader.
    updating: Mutex<()>,
    /// Held by whoever replaces the segment or the tree. The writer never waits for it.
    pub resizing: Mutex<Resizing<R>>,
    pub caching: Caching,
}

impl<R: Hashable> Shared<R> {
    pub fn new(store: &Store, slice: usize, state: State<R>) -> Self {
        Self {
            store: store.clone(),
            slice,
            prefix: store.prefix(slice),
            state: ArcSwap::from_pointee(state),
            updating: Mutex::default(),
            resizing: Mutex::default(),
            caching: Caching::default(),
        }
    }

    /// A state that explains everything that this thread has read from the tree or the overlay.
    #[inline]
    pub fn state(&self) -> Loaded<R> {
        fence(Acquire);
        self.state.load()
    }

    /// Replaces the state, before anything that this thread writes next can be seen.
    pub fn update(&self, change: impl FnOnce(&mut State<R>)) {
        let alone = self.updating.lock();
        let mut state = State::clone(&self.state.load());
        change(&mut state);
        let bytes = state.overlay.memory_bytes();
        assert!(state.segment.piece.batch() <= *state.retained().start(), "a restart reaches it");
        let old = self.state.swap(Arc::new(state));
        drop(alone);
        fence(Release);
        if bytes != old.overlay.memory_bytes() {
            let growth = bytes.wrapping_sub(old.overlay.memory_bytes());
            self.store.overlay_bytes.fetch_add(growth, Relaxed);
        }
    }

    /// A cache has no place for overflow cells, which honest paths all but never make.
    pub fn is_worth_caching(&self) -> bool {
        let state = self.state();
        let Retained { version, overflow, .. } = state.newest();
        let changes = version.changes - state.segment.changes;
        let batches = version.batch.saturating_since(state.segment.piece.batch());
        let is_flooded = self.caching.is_flooded(&self.store, changes, batches);
        let records = state.segment.piece.count() + changes;
        records >= self.store.settings.cache_from_records && overflow.is_empty() && !is_flooded
    }

    pub fn require_inside(&self, path: &Path) -> Result<(), Error> {
        let is_inside = self.prefix.contains(path);
        is_inside.then_some(()).ok_or(Error::BadRecord { index: 0, flaw: Flaw::OutsideSlice })
    }
}

impl<R> Drop for Shared<R> {
    fn drop(&mut self) {
        self.store.overlay_bytes.fetch_sub(self.state.load().overlay.memory_bytes(), Relaxed);
    }
}
