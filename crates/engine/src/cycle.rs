//! Fitting the cycle of compaction to the room that there turns out to be.
//!
//! The [budget](crate::budget) plans a cycle from what the store itself holds. Only its owner can see
//! what the rest of the process takes, or how many deltas the disk has room for.

use std::sync::atomic::Ordering::Relaxed;

use rootbook_hash::Hashable;
use rootbook_protocol::BatchNumber;

use crate::Reader;
use crate::budget::waiting;
use crate::overlay::Overlay;

/// A shorter cycle would cost more in writes than the little room that it frees is worth.
const SHORTEST_PART_OF_PLAN: u64 = 8;

/// What some slices of one store hold now.
pub struct Backlog {
    /// The memory of the changes that compaction could take.
    pub ready_bytes: u64,
    /// The segments that are read through their maps, and so must stay in the page cache.
    pub mapped_bytes: u64,
    ready: u64,
    slices: u64,
    planned_cycle: u64,
    cycle: u64,
}

/// Each is `None` if it sets no limit.
#[derive(Clone, Copy, Default)]
pub struct Room {
    /// For [`Backlog::ready_bytes`].
    pub memory_bytes: Option<u64>,
    /// For the deltas of a whole cycle.
    pub delta_bytes: Option<u64>,
}

impl Backlog {
    /// No segment may pass batch `limit`.
    pub fn of<R: Hashable>(slices: &[Reader<R>], limit: BatchNumber) -> Option<Self> {
        let store = &slices.first()?.shared.store;
        let (mut entries, mut ready, mut mapped_bytes) = (0, 0, 0);
        for state in slices.iter().map(|slice| slice.shared.state()) {
            entries += state.newest().version.subtree.count;
            ready += state.compactable(limit).map_or(0, |it| it.changes - state.segment.changes);
            mapped_bytes += state.segment.piece.file_bytes();
        }
        let slices = slices.len() as u64;
        let budget = store.budget::<R>(entries / slices);
        Some(Self {
            ready_bytes: ready * Overlay::<R>::CHANGE_BYTES as u64,
            mapped_bytes: if budget.is_cold { 0 } else { mapped_bytes },
            ready,
            slices,
            planned_cycle: budget.changes_in_a_cycle,
            cycle: store.changes_in_a_cycle(budget),
        })
    }

    /// How many changes a cycle now takes.
    pub fn cycle(&self) -> u64 {
        self.cycle
    }

    /// Whether a quarter more changes are ready than an even pace would leave. That happens when batches
    /// take every core, the disk is slow, or the cycle has just been shortened.
    pub fn is_behind(&self) -> bool {
        self.ready / 5 * 4 > waiting(self.cycle, self.slices)
    }

    /// Makes the cycle of `slices` as long as was planned, or else so short that it is
    /// [behind](Self::is_behind) just as `room` runs out.
    pub fn fit<R: Hashable>(&mut self, slices: &[Reader<R>], room: Room) {
        let bytes_a_change = waiting(Overlay::<R>::CHANGE_BYTES as u64 * 5 / 4, self.slices);
        let in_memory = room.memory_bytes.map(|bytes| bytes / bytes_a_change);
        let on_disk = room.delta_bytes.map(|bytes| bytes / R::BYTES as u64);
        let longest = in_memory.into_iter().chain(on_disk).fold(u64::MAX, u64::min);
        let longest = longest.max(self.planned_cycle.div_ceil(SHORTEST_PART_OF_PLAN));
        slices.iter().take(1).for_each(|it| it.shared.store.longest_cycle.store(longest, Relaxed));
        self.cycle = self.planned_cycle.min(longest);
    }
}
