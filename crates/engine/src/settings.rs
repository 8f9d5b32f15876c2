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
    /// Whether to keep the hashes that batches replace. Without them, an old version is still
    /// provable, but each proof hashes a whole slice.
    pub serves_proofs: bool,
    /// Each version keeps its hashes at this depth from the root, or as near as its size allows, for
    /// [`Pinned::row`](crate::Pinned::row). With 0, none does.
    #[serde(skip)]
    pub row_depth: u32,
    /// Memory is set aside for the old hashes of a window of batches up to this size. Larger ones
    /// may keep fewer, and older versions are then slower to prove.
    pub usual_batch: u64,
    /// Buckets hold up to half this many records on average, if memory allows so fine a tree.
    pub bucket_capacity: usize,
    /// Compaction rewrites every slice at least once in this many batches.
    pub fold_cycle_batches: u64,
    /// Compaction speeds up to one cycle for every so many changes, or more on a large ledger.
    pub fold_cycle_changes: u64,
    /// A slice gets a cache once a start would otherwise hash this many of its records and changes.
    pub cache_from_records: u64,
    /// Caches are given up while batches average more changes than this, over all slices. They would
    /// then double the writes, and be too large to read in a few seconds. Raise it where the disk
    /// has that to spare and a restart in such a flood must be quicker: see `journal/written-bytes.md`.
    pub cache_up_to_batch: u64,
}

impl Settings {
    /// Caches that were given up come back once batches average no more changes than this.
    pub fn cache_again_at_batch(&self) -> u64 {
        self.cache_up_to_batch / 4 * 3
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        match self.memory_mib {
            0 => u64::MAX,
            mib => mib.saturating_mul(1 << 20),
        }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            retained_versions: 100,
            memory_mib: 0,
            largest_batch: 100_000,
            serves_proofs: true,
            row_depth: 0,
            usual_batch: 100_000,
            bucket_capacity: 4,
            fold_cycle_batches: 1200,
            fold_cycle_changes: 5_000_000,
            cache_from_records: 16_384,
            cache_up_to_batch: 200_000,
        }
    }
}
