//! Which slices are held as leaves, and under how deep a tree.
//!
//! All of them are, with the finest trees that fit. Short of that, the first few get one level more
//! than the rest. If not even the coarsest trees fit, the last slices stay on the disk, one by one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_hash::Hashable;
use rootbook_io::Entropy;
use rootbook_protocol::Form;

use super::amounts::{LONG_BYTES, short};
use super::buckets::{Buckets, MOST_FREE_SHARE};
use super::keeping::{Keeping, LeafSettings};
use crate::segment::BLOCK_RECORDS;
use crate::tree::{CELL_BYTES, FEWEST_LEVELS};
use crate::{Piece, Store};

/// The most entries that buckets hold on average, in the finest and the coarsest tree. A change
/// rehashes its whole bucket, and with 40 that is still five times quicker than reading the disk.
const FINEST_BUCKET: u64 = 6;
const COARSEST_BUCKET: u64 = 40;
/// A slice that stays on the disk is left the memory of one that is held, over this.
const DISK_SHARE: u64 = 4;
const MOST_ENTRIES: u64 = 1 << 29;
/// For each change of the largest batch: about sixteen batches that are read ahead, staged or waiting, with
/// what the allocator keeps, and as much again for sockets and the files being written.
const BYTES_A_CHANGE_UNDER_WAY: u64 = 2048;
const MOST_WAITING_BYTES: u64 = 256 << 20;

/// For slices of one size.
pub struct Plan {
    /// How many of the first slices are held as leaves, and the memory for them.
    pub slices: u64,
    pub bytes: u64,
    levels: u32,
    /// How many of those get one level more.
    finer: u64,
}

impl Store {
    /// The same store, but holding slices as leaves where they fit.
    pub fn keeping_leaves(self, settings: LeafSettings, entropy: &dyn Entropy) -> Self {
        Self { keeping: Some(Arc::new(Keeping::new(settings, entropy))), ..self }
    }

    /// The rest is for the batches and merges under way, and the role. No page cache is needed.
    fn room_bytes(&self) -> u64 {
        let memory = self.settings.memory_bytes();
        let for_batches = self.settings.largest_batch.saturating_mul(BYTES_A_CHANGE_UNDER_WAY);
        memory - for_batches.clamp(memory / 12, memory / 4)
    }

    /// Whether the files of slices of `count` entries are more than the memory that leaves spare.
    pub(crate) fn outgrows_the_cache<R: Hashable>(&self, count: u64) -> bool {
        let file_bytes = self.slices_held * count * R::BYTES as u64;
        self.plan::<R>(count).is_some_and(|plan| plan.bytes + file_bytes > self.room_bytes())
    }

    /// What leaves take of it unless their buckets would otherwise be the largest.
    fn ample_bytes(&self) -> u64 {
        self.room_bytes().min(self.settings.memory_bytes() / 8 * 7)
    }

    /// The memory for the runs that are staged, or wait to be logged.
    pub(crate) fn waiting_bytes(&self) -> u64 {
        (self.settings.memory_bytes() / 96).min(MOST_WAITING_BYTES)
    }

    /// Learns what open entries take beside their buckets. A block is a fair sample, since paths
    /// are hashes.
    pub(crate) fn sample_amounts<R: Hashable>(&self, piece: &Piece<R>) {
        if let Some(keeping) = &self.keeping
            && R::FORM == Form::Open
            && let Ok(records) = piece.records(0, BLOCK_RECORDS)
        {
            let amounts = records.iter().filter_map(R::as_open).map(|record| record.amount.0);
            let long = amounts.filter(|&amount| short(amount).is_none()).count();
            keeping.long_amounts.fetch_max(long, Relaxed);
        }
    }

    /// For slices of `count` entries, unless none is held as leaves.
    pub(crate) fn plan<R: Hashable>(&self, count: u64) -> Option<Plan> {
        let keeping = self.keeping.as_ref()?;
        if !(keeping.settings.from_entries..MOST_ENTRIES).contains(&count) {
            return None;
        }
        let in_buckets = count * Buckets::<R>::ENTRY_BYTES as u64;
        let long_amounts = count * keeping.long_amounts.load(Relaxed) as u64 / BLOCK_RECORDS as u64;
        let entry_bytes =
            in_buckets + in_buckets / MOST_FREE_SHARE + long_amounts * LONG_BYTES as u64;
        let slice_bytes = |levels: u32| entry_bytes + (CELL_BYTES << levels);
        let levels_for =
            |bucket| count.div_ceil(bucket).next_power_of_two().ilog2().max(FEWEST_LEVELS);
        let finest = levels_for(FINEST_BUCKET);
        let coarsest = levels_for(COARSEST_BUCKET);
        let room = self.room_bytes();
        let held = self.slices_held;

        // Small buckets gain less than a page cache for the merges does, and room for a burst.
        let room_for = |levels| if levels > coarsest + 1 { self.ample_bytes() } else { room };
        let fits = |&levels: &u32| held * slice_bytes(levels) <= room_for(levels);
        if let Some(levels) = (coarsest..=finest).rfind(fits) {
            let spare = room_for(levels + 1).saturating_sub(held * slice_bytes(levels));
            let finer = if levels < finest { spare / (CELL_BYTES << levels) } else { 0 };
            let bytes = held * slice_bytes(levels) + finer * (CELL_BYTES << levels);
            return Some(Plan { slices: held, bytes, levels, finer });
        }
        let each = slice_bytes(coarsest);
        let slices = room.saturating_sub(held * each / DISK_SHARE) / (each - each / DISK_SHARE);
        let slices = slices.min(held - 1);
        (slices > 0).then_some(Plan { slices, bytes: slices * each, levels: coarsest, finer: 0 })
    }

    fn levels_at<R: Hashable>(&self, slice: usize, count: u64) -> Option<u32> {
        let place = slice.saturating_sub(self.first_slice) as u64;
        let plan = self.plan::<R>(count).filter(|plan| place < plan.slices)?;
        Some(plan.levels + u32::from(place < plan.finer))
    }

    /// The levels for a slice that is opened with `count` entries, if it is held as leaves. They
    /// leave it a little room to grow.
    pub(crate) fn leaf_levels<R: Hashable>(&self, slice: usize, count: u64) -> Option<u32> {
        self.levels_at::<R>(slice, count + count / 128)
    }

    /// Whether a slice may stay as it is. The slack keeps one that hovers at one size from going
    /// back and forth, and lets none take more memory than its share.
    pub(crate) fn may_stay<R: Hashable>(
        &self,
        slice: usize,
        count: u64,
        levels: Option<u32>,
    ) -> bool {
        let near = [count, count + count / 128, count + count / 8];
        let at = |count| self.levels_at::<R>(slice, count);
        // One level more or less gains too little to build a slice again for it, while it fits.
        let is_nearly = |levels| at(count) == Some(levels + 1) || at(2 * count) == Some(levels);
        levels.is_some_and(is_nearly) || near.into_iter().any(|count| at(count) == levels)
    }

    /// The memory and the number of the slices that keep their records, if each has `count`.
    pub(crate) fn left_for_records<R: Hashable>(&self, count: u64) -> (u64, u64) {
        let memory_mib = self.settings.memory_mib;
        let held = self.slices_held;
        match self.plan::<R>(count).filter(|_| memory_mib > 0) {
            None => (memory_mib, held),
            // One that is crowded, or is wanted for evidence.
            Some(Plan { slices, .. }) if slices == held => ((memory_mib / DISK_SHARE).max(1), held),
            Some(Plan { slices, bytes, .. }) => {
                let left = (self.room_bytes() - bytes) >> 20;
                (left.max(1), held - slices)
            }
        }
    }
}
