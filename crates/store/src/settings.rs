//! Sizes and periods. None of them affects a root.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How many published versions stay provable.
    pub retained_versions: usize,
    /// The memory that the store sizes itself to, page cache included. 0 means no limit.
    pub memory_mib: u64,
    /// The most changes in a batch, over all slices. Memory is set aside for a window of them.
    pub largest_batch: u64,
    /// A window of batches up to this size keeps all its nodes. Of larger ones, the older versions
    /// may keep only an outline, and are then slower to prove.
    pub usual_batch: u64,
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
            largest_batch: 100_000,
            usual_batch: 100_000,
            bucket_capacity: 4,
            fold_cycle_batches: 600,
            fold_cycle_changes: 5_000_000,
        }
    }
}

/// Enough for what can lie too near the end of a path for one more inner node.
pub const MIN_BUCKET_CAPACITY: usize = 2;
pub const MAX_BUCKET_CAPACITY: usize = 1024;
