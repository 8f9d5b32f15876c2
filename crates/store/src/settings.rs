//! Sizes and periods. None of them affects a root.

use serde::{Deserialize, Serialize};

use crate::tree::NODE_BYTES;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How many published versions stay readable.
    pub retained_versions: usize,
    /// The memory that the store sizes itself to, page cache included. 0 means no limit.
    pub memory_mib: u64,
    /// A bucket splits when it holds more records than this, if memory allows so fine a tree.
    pub bucket_capacity: usize,
    /// Folding rewrites every slice at least once in this many batches.
    pub fold_cycle_batches: u64,
    /// Folding speeds up to one cycle for every so many changes, or more on a large ledger.
    pub fold_cycle_changes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            retained_versions: 100,
            memory_mib: 0,
            bucket_capacity: 4,
            fold_cycle_batches: 600,
            fold_cycle_changes: 5_000_000,
        }
    }
}

/// Enough for what can lie too near the end of a path for one more inner node.
const MIN_BUCKET_CAPACITY: usize = 2;
pub const MAX_BUCKET_CAPACITY: usize = 1024;

const MAX_CHANGES_IN_A_CYCLE: u64 = 1 << 27;

impl Settings {
    fn memory_bytes(&self) -> Option<u64> {
        (self.memory_mib > 0).then(|| self.memory_mib.saturating_mul(1 << 20))
    }

    /// The bucket capacity at which the tree over `entries` takes about a fifth of the memory.
    pub(crate) fn capacity_for(&self, entries: u64) -> usize {
        // Buckets are a third full just after a wave of splits, and each has a third of a parent.
        let bytes_at_capacity_one = entries.saturating_mul(4 * NODE_BYTES);
        let needed = self.memory_bytes().map_or(0, |memory| bytes_at_capacity_one / (memory / 5));
        self.bucket_capacity.max(needed as usize).clamp(MIN_BUCKET_CAPACITY, MAX_BUCKET_CAPACITY)
    }

    /// How many changes one cycle of folding may let pile up. Half as many wait on average.
    pub(crate) fn changes_in_a_cycle(&self, entries: u64, change_bytes: u64) -> u64 {
        // This keeps the bytes written below the bytes changed.
        let thrifty = (entries / 2 * 3).min(MAX_CHANGES_IN_A_CYCLE);
        let affordable = self.memory_bytes().map_or(u64::MAX, |memory| memory / 2 / change_bytes);
        thrifty.max(self.fold_cycle_changes).min(affordable).max(1)
    }

    /// Whether segments of this size will mostly be out of the page cache.
    pub(crate) fn is_cold(&self, segment_bytes: u64) -> bool {
        self.memory_bytes().is_some_and(|memory| segment_bytes > memory / 3 * 2)
    }
}
