//! How a store shares out its memory.
//!
//! The changes of the window come first. The tree, the window and the uncompacted changes stay
//! within three quarters of the memory, and the rest is for the work under way and the page cache.
//! As memory gets tighter:
//!
//! 1. The tree gets shallower, up to 32 records a bucket, if that keeps the segments cached.
//! 2. Segments are read from the disk, and few old hashes are kept. The tree gets shallower still
//!    only if it would take a third of the memory.
//! 3. Compaction speeds up, until uncompacted changes take an eighth of the memory.
//! 4. Past seven eighths of the memory, the oldest changes [spill](crate::spill) to the disk.

use crate::tree::{CELL_BYTES, FEWEST_LEVELS, MOST_LEVELS};
use crate::undo::Undo;
use crate::{Settings, shared_queue};

/// A proof that must hash more entries than this is slow.
pub const SLOW_ENTRIES: u64 = 2048;
/// A start replays half a cycle, so past this a cycle is only as long as it takes to write each
/// change three times: once in its delta, and twice in segments.
const LONG_CYCLE_CHANGES: u64 = 1 << 27;
/// The tree gives way to a cycle of so many batches. A longer one gets only the memory that is left.
const RESERVED_BATCHES: u64 = 600;
/// Larger buckets cost much time, so only the size of the tree itself is a reason for them.
const LARGE_BUCKET: u64 = 32;
const LARGEST_BUCKET: u64 = 512;
/// About what the [caches](crate::cache) hold while a step saves them.
const SAVING_BYTES: u64 = 16 << 20;
const LARGE_SLICE_BYTES: u64 = 12 << 20;
const INDEX_CELL_BYTES: u64 = 8;
/// No cell with this few entries is an overflow cell.
const LEAST_MAX_BUCKET: u64 = 256;

/// What a store holds, over all its slices.
#[derive(Clone, Copy)]
pub struct Load {
    pub slices: u64,
    pub entries: u64,
    pub record_bytes: u64,
    /// Of a change in the overlay.
    pub change_bytes: u64,
    pub usual_batch: u64,
    pub largest_batch: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// The size of slice that this is for.
    pub entries: u64,
    /// Of a slice's tree.
    pub levels: u32,
    /// A cell with more entries than this moves to the [overflow trie](crate::overflow).
    pub max_bucket: usize,
    /// The old hashes that one version of one slice may keep.
    pub undo_bytes: u64,
    /// With old hashes down to here, no proof is [slow](SLOW_ENTRIES).
    pub quick_level: u32,
    /// How many changes one cycle of compaction may let pile up.
    pub changes_in_a_cycle: u64,
    /// Past this, the store's changes spill to the disk. Only a window that needs more gets there.
    pub overlay_bytes: u64,
    /// Whether a slice is so large that the unused ends of large [chunks](crate::overlay) are no loss.
    pub has_large_chunks: bool,
    /// Whether segments will mostly be out of the page cache.
    pub is_cold: bool,
    /// The memory that this takes, if that is more than there is.
    pub needed_mib: Option<u64>,
}

/// How much of a `cycle` of compaction is waiting at an even pace: half, and the turns that one
/// compaction spans.
pub fn waiting(cycle: u64, slices: u64) -> u64 {
    cycle.saturating_mul(slices + 4) / (2 * slices)
}

impl Load {
    /// The fewest levels at which buckets hold up to `halves` / 2 entries on average.
    fn levels_for(self, halves: u64) -> u32 {
        let cells = (2 * self.entries / self.slices).div_ceil(halves);
        cells.next_power_of_two().ilog2().clamp(FEWEST_LEVELS, MOST_LEVELS)
    }

    fn tree_bytes(self, levels: u32) -> u64 {
        (self.slices << levels) * (CELL_BYTES + INDEX_CELL_BYTES)
    }

    /// The most that the old hashes of a `batch` take, down to `levels`.
    fn undo_bytes(self, batch: u64, levels: u32) -> u64 {
        let changed = |level: u32| batch.div_ceil(self.slices).min(1 << level);
        self.slices * Undo::size(changed(levels), (1..=levels).map(changed).sum())
    }
}

impl Budget {
    pub fn new(settings: &Settings, load: Load) -> Self {
        let memory = settings.memory_bytes();
        // The rest is for the batch and the compaction under way, the role, and some page cache.
        let (heap, with_cache) = (memory / 4 * 3, memory / 8 * 7);
        let segment_bytes = load.entries * load.record_bytes;
        let versions = settings.retained_versions.clamp(1, 1 << 20) as u64;
        // With an eighth more for the buckets that are copied, and a version that is being staged.
        let change_bytes = load.change_bytes * 9 / 8;
        let window_bytes = (versions + 1) * load.largest_batch.min(load.entries) * change_bytes;

        // A cycle of this many changes keeps the bytes that compaction writes below those changed.
        let thrifty = (load.entries / 2 * 3).min(LONG_CYCLE_CHANGES).max(load.entries / 2);
        let thrifty = thrifty.max(settings.fold_cycle_changes).max(1);
        let bytes_a_change = waiting(change_bytes, load.slices);
        let [wanted_bytes, most_bytes] = [load.usual_batch, load.largest_batch].map(|batch| {
            let waiting = settings.fold_cycle_batches.min(RESERVED_BATCHES).saturating_mul(batch);
            waiting.min(thrifty).saturating_mul(bytes_a_change)
        });
        let least_bytes = wanted_bytes.min(memory / 8);

        let has_undos = settings.serves_proofs && versions > 1;
        let undos = if has_undos { versions + shared_queue::BLOCK as u64 } else { 0 };
        let finest =
            load.levels_for((settings.bucket_capacity as u64).clamp(2, 2 * LARGEST_BUCKET));
        let [coarse, coarsest] =
            [LARGE_BUCKET, LARGEST_BUCKET].map(|bucket| load.levels_for(2 * bucket).min(finest));
        // With old hashes down to there, a proof of an old root costs little more than a new one.
        let quick_undo_bytes = undos * load.undo_bytes(load.usual_batch, coarse);
        let quick_level = load.levels_for(2 * SLOW_ENTRIES);
        let least_undo_bytes = undos * load.undo_bytes(load.largest_batch, quick_level);
        let fixed = |levels| load.tree_bytes(levels) + window_bytes;
        let total = |levels| fixed(levels).saturating_add(least_bytes) + quick_undo_bytes;

        let is_small = |&levels: &u32| load.tree_bytes(levels) <= memory / 3;
        let fits = |levels: &u32| is_small(levels) && total(*levels) <= heap;
        let is_warm = |levels: u32| total(levels).saturating_add(segment_bytes) <= with_cache;
        // Versions that may never come are no reason to read a small ledger the slow way.
        let is_large = segment_bytes > memory / 8;
        // A flood of changes takes as much memory again, for compactions side by side and for the
        // caller's deltas. Segments that it pushed out of the page cache would come back a fault at
        // a time.
        let slack = if is_large { least_bytes } else { 0 };
        let stays_warm = |levels| total(levels).saturating_add(segment_bytes + slack) <= with_cache;
        // In a flood the cores give way first, and most of their work is hashing buckets. So the tree
        // then comes before all old hashes but those without which proofs are slow. The cycle takes up
        // whatever that leaves short.
        let suits_floods = |levels| {
            let least = fixed(levels).saturating_add(least_bytes) + least_undo_bytes;
            load.largest_batch > 2 * load.usual_batch
                && is_large
                && is_small(&levels)
                && least.saturating_add(segment_bytes) <= memory / 32 * 29
        };
        // Once the disk sets the pace, a finer tree only takes page cache, and so costs reads.
        let levels = ((coarse..=finest)
            .rfind(|&it| fits(&it) && stays_warm(it) || suits_floods(it)))
        .or_else(|| (coarse..=finest).rfind(|&it| !is_large && load.tree_bytes(it) <= memory / 16))
        .or_else(|| (coarsest..=coarse).rfind(is_small))
        .unwrap_or(coarsest);

        let is_cold = !is_warm(levels) && !suits_floods(levels);
        let room = if is_cold { heap } else { heap.min(with_cache - segment_bytes) };
        // What is left spares large batches first a hurried compaction, and then slow proofs.
        let left = room.saturating_sub(fixed(levels));
        // Small steps replace the same upper nodes again and again.
        let all_undo_bytes =
            (2 * undos).saturating_mul(load.undo_bytes(load.largest_batch, levels));
        let undo_bytes = (left.saturating_sub(most_bytes.min(memory / 8)))
            .max(quick_undo_bytes.max(least_undo_bytes).min(left.saturating_sub(least_bytes)))
            .max(if suits_floods(levels) { least_undo_bytes } else { 0 })
            .max(memory / 32)
            .min(if is_cold && is_large { least_undo_bytes } else { all_undo_bytes });
        let affordable = left.saturating_sub(undo_bytes).max(least_bytes) / bytes_a_change;
        let needed = fixed(levels) + least_undo_bytes;
        let is_short = needed.saturating_add(least_bytes) > heap;
        let needed = (needed / 5 * 8).min(needed.saturating_add(wanted_bytes) / 3 * 4);
        let entries = load.entries / load.slices;
        let overlay_bytes = with_cache
            .saturating_sub(load.tree_bytes(levels) + undo_bytes + SAVING_BYTES.min(memory / 8))
            .max(memory / 8);
        Self {
            entries,
            levels,
            max_bucket: (LEAST_MAX_BUCKET + 4 * (entries >> levels)) as usize,
            undo_bytes: undo_bytes / undos.max(1) / load.slices,
            quick_level,
            changes_in_a_cycle: affordable.clamp(1, thrifty),
            overlay_bytes,
            has_large_chunks: overlay_bytes.min(segment_bytes) / load.slices >= LARGE_SLICE_BYTES,
            is_cold: is_cold && is_large,
            needed_mib: is_short.then(|| needed.div_ceil(1 << 20)),
        }
    }

    /// Whether so many `entries` would come near to overflowing the cells of a tree of `levels`.
    pub fn is_crowded(self, entries: u64, levels: u32) -> bool {
        entries >> levels > self.max_bucket as u64 / 2
    }

    /// Whether this budget still fits a slice of so many `entries`.
    pub fn suits(self, entries: u64) -> bool {
        self.entries.abs_diff(entries) <= self.entries / 16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPEN: Load = Load {
        slices: 64,
        entries: 300_000_000,
        record_bytes: 50,
        change_bytes: 64,
        usual_batch: 100_000,
        largest_batch: 100_000,
    };
    const BLIND: Load = Load { record_bytes: 64, change_bytes: 72, ..OPEN };
    /// What Linux reports of 32 GiB.
    const MIB_OF_32_GIB: u64 = 32_000;

    fn budget(memory_mib: u64, retained_versions: usize, load: Load) -> Budget {
        Budget::new(&Settings { memory_mib, retained_versions, ..Settings::default() }, load)
    }

    fn without_proofs(memory_mib: u64) -> Budget {
        Budget::new(&Settings { memory_mib, serves_proofs: false, ..Settings::default() }, OPEN)
    }

    #[test]
    fn the_full_ledger_fits_small_machines_without_compaction_faster() {
        for budget in [budget(8192, 100, OPEN), budget(4096, 1, BLIND)] {
            assert_eq!((budget.levels, budget.is_cold, budget.needed_mib), (18, true, None));
            assert!(budget.changes_in_a_cycle >= 700 * 50_000, "{budget:?}");
        }
    }

    #[test]
    fn the_tree_gives_way_to_the_segments() {
        let shape = |gib: u64| {
            let budget = budget(gib << 10, 100, OPEN);
            (budget.levels, budget.is_cold)
        };
        let expected = [(22, false), (22, false), (20, false), (18, false), (18, true)];
        assert_eq!([0, 64, 32, 25, 16].map(shape), expected);
        assert_eq!(budget(16 << 10, 1, BLIND).levels, 18);
    }

    #[test]
    fn a_node_that_serves_no_proofs_has_a_finer_tree_instead_of_old_hashes() {
        let budget = without_proofs(35 << 10);
        assert_eq!((budget.levels, budget.undo_bytes, budget.is_cold), (21, 0, false));
        assert_eq!(self::budget(35 << 10, 100, OPEN).levels, 20);
    }

    /// With a level more, batches sent back to back pushed the segments out, and took up to
    /// seconds.
    #[test]
    fn the_tree_leaves_room_for_a_flood_of_changes() {
        let budget = without_proofs(MIB_OF_32_GIB);
        assert_eq!((budget.levels, budget.is_cold), (20, false));
    }

    /// Room for 100 whole versions of them once left buckets of 39, read as if from the disk.
    #[test]
    fn allowing_large_batches_costs_little_of_the_tree_and_none_of_the_page_cache() {
        let [usual, large] = [100_000, 500_000]
            .map(|largest_batch| budget(MIB_OF_32_GIB, 100, Load { largest_batch, ..OPEN }));
        assert_eq!((usual.levels, large.is_cold, large.needed_mib), (20, false, None));
        assert!(large.levels >= 19 && large.changes_in_a_cycle >= 600 * 100_000, "{large:?}");
        assert!(64 * usual.undo_bytes >= OPEN.undo_bytes(100_000, 20), "{usual:?}");
        assert_eq!(budget(128 << 10, 100, Load { largest_batch: 500_000, ..OPEN }).levels, 22);
    }

    /// With buckets of 9, a proof server of eight cores fell behind a million changes a second.
    #[test]
    fn a_proof_server_that_may_see_floods_has_as_fine_a_tree_as_a_ledger_node() {
        let load = Load { largest_batch: 500_000, ..OPEN };
        for memory_mib in [31_400, MIB_OF_32_GIB] {
            let budget = budget(memory_mib, 116, load);
            assert_eq!((budget.levels, budget.is_cold, budget.needed_mib), (20, false, None));
            assert!(64 * budget.undo_bytes >= load.undo_bytes(500_000, 12), "{budget:?}");
        }
    }

    /// The cycle once had a fixed limit, and a change then wrote 1,300 bytes at this size.
    #[test]
    fn a_cycle_grows_with_the_ledger() {
        let load = Load { entries: 2_500_000_000, largest_batch: 500_000, ..OPEN };
        let cycle = budget(256 << 10, 100, load).changes_in_a_cycle;
        assert_eq!(cycle, RESERVED_BATCHES * load.largest_batch);
        assert!(cycle > 2 * LONG_CYCLE_CHANGES);
    }

    #[test]
    fn a_window_that_cannot_fit_names_the_memory_in_which_it_does() {
        let load = Load { largest_batch: 1_000_000, ..OPEN };
        let needed = budget(8192, 100, load).needed_mib.unwrap();
        assert_eq!(budget(needed + 1, 100, load).needed_mib, None);
        assert!(budget(needed / 10 * 9, 100, load).needed_mib.is_some());
    }
}
