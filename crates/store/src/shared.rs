//! What a slice's writer, readers and folder have in common, and when memory may be reused.
//!
//! Readers see an immutable [`Window`]: a segment and the retained versions. Publishing or folding
//! swaps in a new one. Holding a window is the only kind of pin, so the oldest window still held
//! says exactly which nodes and changes nobody can reach any more.

use std::collections::VecDeque;
use std::sync::atomic::{Ordering, fence};
use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use parking_lot::{Mutex, MutexGuard};
use rootbook_lanes::Hashable;
use rootbook_protocol::{Path, Subtree};

use crate::overlay::{Overlay, Run};
use crate::prefix::Prefix;
use crate::segment::Segment;
use crate::trail::Stretch;
use crate::tree::{NodeRef, Nodes};
use crate::{Error, Flaw, Piece, Store};

#[derive(Clone, Copy)]
pub struct Version {
    pub batch: u64,
    pub root: NodeRef,
    pub subtree: Subtree,
}

#[derive(Clone)]
pub struct Window<R> {
    /// At or before the oldest version.
    pub segment: Arc<Segment<R>>,
    /// The segments that this one has left behind and that are still needed, oldest first. The first
    /// is the one on disk. Empty unless memory is short.
    pub trail: Vec<Arc<Stretch<R>>>,
    /// Never before the segment on disk. Batches from here to the oldest version are not in memory.
    pub oldest_provable: u64,
    /// Consecutive batches, never none.
    pub versions: Vec<Version>,
    /// Versions before this batch have only their outline.
    pub oldest_in_full: u64,
    /// What those are recalled from: the batches after the segment, up to the last of them.
    pub runs: Vec<Arc<Run>>,
    /// How many changes, and copies of records, have been published since the slice was opened.
    pub changes: u64,
}

impl<R: Hashable> Window<R> {
    pub fn oldest(&self) -> Version {
        self.versions[0]
    }

    pub fn newest(&self) -> Version {
        self.versions[self.versions.len() - 1]
    }

    /// The segment that a restart would open.
    pub fn durable(&self) -> &Piece<R> {
        self.trail.first().map_or(&self.segment.piece, |stretch| &stretch.base)
    }

    pub fn version(&self, batch: u64) -> Result<Version, Error> {
        let (oldest, newest) = (self.oldest().batch, self.newest().batch);
        let version = batch.checked_sub(oldest).and_then(|place| self.versions.get(place as usize));
        version.copied().ok_or(Error::NotRetained { batch, oldest, newest })
    }

    fn reach(&self) -> Reach {
        let (oldest_version, segment) = (self.oldest().batch, self.segment.piece.batch());
        Reach { oldest_version, oldest_in_full: self.oldest_in_full, segment }
    }
}

/// How far back, in batches, a window reads.
#[derive(Clone, Copy)]
pub struct Reach {
    pub oldest_version: u64,
    pub oldest_in_full: u64,
    pub segment: u64,
}

pub struct Shared<R> {
    pub store: Store,
    pub slice: usize,
    pub prefix: Prefix,
    pub nodes: Nodes,
    pub overlay: Overlay<R>,
    pub window: ArcSwap<Window<R>>,
    /// Held for microseconds by the writer and the folder, and by no reader of a version in memory.
    pub history: Mutex<History<R>>,
}

pub struct History<R> {
    /// Published batches, oldest first, back to the oldest segment in use.
    pub runs: VecDeque<Arc<Run>>,
    /// Replaced windows that may still be held, oldest first.
    replaced: VecDeque<(Weak<Window<R>>, Reach)>,
}

impl<R> Default for History<R> {
    fn default() -> Self {
        Self { runs: VecDeque::new(), replaced: VecDeque::new() }
    }
}

impl<R: Hashable> Shared<R> {
    pub fn require_inside(&self, path: &Path) -> Result<(), Error> {
        let is_inside = self.prefix.contains(path);
        is_inside.then_some(()).ok_or(Error::BadRecord { index: 0, flaw: Flaw::OutsideSlice })
    }

    /// Replaces the window, and returns how far back anyone may still be reading.
    pub fn move_window(
        &self,
        history: &mut MutexGuard<History<R>>,
        next: impl FnOnce(&Window<R>, &VecDeque<Arc<Run>>) -> Window<R>,
    ) -> Reach {
        let next = next(&self.window.load(), &history.runs);
        assert!(next.durable().batch() <= next.oldest_provable, "a restart reaches the window");
        let reach = next.reach();
        let old = self.window.swap(Arc::new(next));
        history.replaced.push_back((Arc::downgrade(&old), old.reach()));
        drop(old);
        history.replaced.retain(|(window, _)| window.strong_count() > 0);
        // Pairs with the release in the last holder's drop: its reads are over before any reuse.
        fence(Ordering::Acquire);
        history.replaced.front().map_or(reach, |&(_, reach)| reach)
    }
}
