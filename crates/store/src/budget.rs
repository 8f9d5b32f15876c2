//! How a store shares out its memory.
//!
//! The window comes first, with room for its versions of the usual batch in full, and of the largest
//! in outline. What gives way is first the fineness of the tree, then the page cache, and last the
//! thrift of folding.

use crate::settings::{MAX_BUCKET_CAPACITY, MIN_BUCKET_CAPACITY};
use crate::slab::Slot;
use crate::tree::{FAN_OUT, NODE_BYTES};
use crate::{Settings, outline};

/// Enough for a proof at the newest root to outlast the next few batches. However short the memory,
/// this many versions stay, with all their nodes.
pub const FEWEST_VERSIONS: usize = 4;
const MAX_CHANGES_IN_A_CYCLE: u64 = 1 << 27;
/// Larger buckets cost much time and save little from a version, so only the size of the tree
/// itself is a reason for them.
const LARGE_CAPACITY: usize = 64;
const INDEX_CELL_BYTES: u64 = 8;
/// Every slot that is to be freed is on a list.
const LISTED_BYTES: u64 = size_of::<Slot>() as u64;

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
    pub capacity: usize,
    /// How many changes one cycle of folding may let pile up.
    pub changes_in_a_cycle: u64,
    /// Whether segments will mostly be out of the page cache.
    pub is_cold: bool,
    /// The memory that this takes, if that is more than there is.
    pub needed_mib: Option<u64>,
    /// Past this in the nodes that they replaced, old versions keep only their outline.
    pub most_node_bytes: u64,
    /// Past this, old versions are proved from the disk. Only a window that needs more gets there.
    pub most_window_bytes: u64,
}

/// A tree that could be built, and the most that it takes.
#[derive(Clone, Copy)]
struct Shape {
    capacity: usize,
    tree_bytes: u64,
    /// The least that the window needs for its nodes, and what it would take with no outline.
    node_bytes: u64,
    full_node_bytes: u64,
    record_bytes: u64,
}

impl Shape {
    fn new(settings: &Settings, load: Load, capacity: usize, buckets: u64) -> Self {
        let edge = load.slices * (FAN_OUT as u64).pow(outline::levels(load.entries / load.slices));
        let [usual, largest] = [load.usual_batch, load.largest_batch].map(|batch| {
            let changes = batch.min(load.entries);
            let all = nodes_replaced(buckets, changes);
            let outline = nodes_replaced(edge, changes).min(all);
            VersionBytes::new([outline, all - outline], changes * 9 / 8, load.change_bytes)
        });
        // One more is being staged.
        let window = |bytes: u64| bytes.saturating_mul(settings.retained_versions as u64 + 1);
        let in_full = settings.retained_versions.min(FEWEST_VERSIONS) as u64 + 1;
        let outlined = window(largest.outline).saturating_add(in_full * largest.detail);
        Self {
            capacity,
            tree_bytes: buckets * (NODE_BYTES * 4 / 3 + INDEX_CELL_BYTES),
            node_bytes: window(usual.nodes()).max(outlined),
            full_node_bytes: window(largest.nodes()),
            record_bytes: window(largest.records),
        }
    }

    /// The tree of the settings, then ever coarser ones. Each of those has all its buckets at one
    /// depth, with room for them to grow, so it takes what its size says.
    fn candidates(settings: &Settings, load: Load) -> impl Iterator<Item = Self> {
        let finest = settings.bucket_capacity.clamp(MIN_BUCKET_CAPACITY, MAX_BUCKET_CAPACITY);
        // Buckets are a third full just after a wave of splits.
        let most = 3 * load.entries / finest as u64 + 1;
        let widths = (0..=most.ilog(FAN_OUT as u64)).rev().map(|k| (FAN_OUT as u64).pow(k));
        let even = widths.map(move |width| ((2 * load.entries / width) as usize + 4, width));
        let even =
            even.filter(move |(capacity, _)| (finest..=MAX_BUCKET_CAPACITY).contains(capacity));
        let all = std::iter::once((finest, most)).chain(even);
        all.map(move |(capacity, buckets)| Self::new(settings, load, capacity, buckets))
    }

    fn bytes(self) -> u64 {
        self.tree_bytes.saturating_add(self.node_bytes).saturating_add(self.record_bytes)
    }
}

/// The most that `changes` replace in a level of `width` nodes and the levels above it.
fn nodes_replaced(width: u64, changes: u64) -> u64 {
    let widths = std::iter::successors(Some(width), |width| Some(width / FAN_OUT as u64));
    widths.take_while(|&width| width > 0).map(|width| width.min(changes)).sum()
}

/// What a version holds on to: the nodes that it replaced, in the outline and below it, and the
/// records that it wrote.
#[derive(Clone, Copy, Default)]
pub struct VersionBytes {
    pub outline: u64,
    pub detail: u64,
    pub records: u64,
}

impl VersionBytes {
    pub fn new(nodes: [u64; 2], records: u64, change_bytes: u64) -> Self {
        let [outline, detail] = nodes.map(|nodes| nodes * (NODE_BYTES + LISTED_BYTES));
        Self { outline, detail, records: records * (change_bytes + LISTED_BYTES) }
    }

    pub fn nodes(self) -> u64 {
        self.outline + self.detail
    }
}

/// Of an unfolded change, with an eighth more for the records that splits copy.
fn waiting_bytes(load: Load) -> u64 {
    (load.change_bytes + LISTED_BYTES) * 9 / 8
}

impl Budget {
    pub fn new(settings: &Settings, load: Load) -> Self {
        let memory = match settings.memory_mib {
            0 => u64::MAX,
            mib => mib.saturating_mul(1 << 20),
        };
        // The rest is for the batch and the fold under way, the role, and some page cache.
        let (heap, with_cache) = (memory / 4 * 3, memory / 8 * 7);
        let segment_bytes = load.entries * load.record_bytes;

        // This keeps the bytes written below the bytes changed.
        let thrifty = (load.entries / 2 * 3).min(MAX_CHANGES_IN_A_CYCLE);
        let thrifty = thrifty.max(settings.fold_cycle_changes).max(1);
        // Half a cycle's changes are waiting, and those of the turns that one fold spans.
        let bytes_a_change = waiting_bytes(load) * (load.slices + 4) / (2 * load.slices);
        let [wanted_bytes, most_bytes] = [load.usual_batch, load.largest_batch].map(|batch| {
            let waiting = settings.fold_cycle_batches.saturating_mul(batch);
            waiting.min(thrifty).saturating_mul(bytes_a_change)
        });
        let least_bytes = wanted_bytes.min(memory / 8);

        let total = |shape: &Shape| shape.bytes().saturating_add(least_bytes);
        let is_small = |shape: &Shape| shape.tree_bytes <= memory / 10 * 3;
        let fits = |shape: &Shape| is_small(shape) && total(shape) <= heap;
        let is_warm = |shape: &Shape| total(shape).saturating_add(segment_bytes) <= with_cache;
        let shapes = || Shape::candidates(settings, load);
        let quick = || shapes().take_while(|shape| shape.capacity <= LARGE_CAPACITY);
        // Versions that may never come are no reason to read a small ledger the slow way.
        let is_large = segment_bytes > memory / 8;
        // Once the disk sets the pace, a finer tree only takes page cache, and so costs reads.
        let shape = (quick().find(|shape| fits(shape) && is_warm(shape)))
            .or_else(|| quick().find(|shape| fits(shape) && !is_large))
            .or_else(|| quick().last().filter(is_small))
            .or_else(|| shapes().find(is_small))
            .or_else(|| shapes().last())
            .expect("the settings' own tree is a candidate");

        let is_cold = !is_warm(&shape);
        let room = if is_cold { heap } else { heap.min(with_cache - segment_bytes) };
        // What is left spares large batches first a hurried fold, and then their outlines.
        let left = room.saturating_sub(shape.bytes());
        let missing = shape.full_node_bytes - shape.node_bytes;
        let granted = missing.min(left.saturating_sub(most_bytes.min(memory / 8)));
        let affordable = (left - granted).max(least_bytes) / bytes_a_change;
        Self {
            capacity: shape.capacity,
            changes_in_a_cycle: affordable.clamp(1, thrifty),
            is_cold: is_cold && is_large,
            most_node_bytes: if granted < missing { shape.node_bytes + granted } else { u64::MAX },
            most_window_bytes: with_cache.saturating_sub(shape.tree_bytes + least_bytes),
            needed_mib: (total(&shape) > heap).then(|| {
                let needed =
                    (shape.bytes() / 5 * 8).min(shape.bytes().saturating_add(wanted_bytes) / 3 * 4);
                needed.div_ceil(1 << 20)
            }),
        }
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

    fn budget(memory_mib: u64, retained_versions: usize, load: Load) -> Budget {
        Budget::new(&Settings { memory_mib, retained_versions, ..Settings::default() }, load)
    }

    #[test]
    fn the_full_ledger_fits_small_machines_without_folding_faster() {
        for budget in [budget(8192, 100, OPEN), budget(4096, 1, BLIND)] {
            assert_eq!((budget.capacity, budget.is_cold, budget.needed_mib), (39, true, None));
            assert!(budget.changes_in_a_cycle >= 700 * 50_000, "{budget:?}");
        }
    }

    #[test]
    fn the_tree_gives_way_to_the_segments() {
        let shape = |gib: u64| {
            let budget = budget(gib << 10, 100, OPEN);
            (budget.capacity, budget.is_cold)
        };
        let expected = [(4, false), (4, false), (12, false), (39, false), (39, true)];
        assert_eq!([0, 64, 32, 24, 16].map(shape), expected);
        assert_eq!(budget(16 << 10, 1, BLIND).capacity, 39);
    }

    /// Room for 100 whole versions of them once left buckets of 39, read as if from the disk.
    #[test]
    fn allowing_large_batches_costs_neither_the_tree_nor_the_page_cache() {
        // What Linux reports of 32 GiB.
        let [usual, large] = [100_000, 500_000]
            .map(|largest_batch| budget(32_000, 100, Load { largest_batch, ..OPEN }));
        assert_eq!((large.capacity, large.is_cold, large.needed_mib), (12, false, None));
        assert_eq!((usual.capacity, usual.most_node_bytes), (12, u64::MAX));
        assert!(large.changes_in_a_cycle >= 600 * 100_000, "{large:?}");
        let plenty = budget(128 << 10, 100, Load { largest_batch: 500_000, ..OPEN });
        assert_eq!((plenty.capacity, plenty.most_node_bytes), (4, u64::MAX));
    }

    #[test]
    fn a_window_that_cannot_fit_names_the_memory_in_which_it_does() {
        let load = Load { largest_batch: 1_000_000, ..OPEN };
        let needed = budget(8192, 100, load).needed_mib.unwrap();
        assert_eq!(budget(needed + 1, 100, load).needed_mib, None);
        assert!(budget(needed / 10 * 9, 100, load).needed_mib.is_some());
    }
}
