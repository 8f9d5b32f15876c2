//! How far a slice's cache has been written.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rootbook_protocol::BatchNumber;

use super::Unsaved;
use super::blocks::{BlockWriter, Place};
use crate::Store;

pub const ENDING: &str = ".cache";
/// A few large batches are no flood.
const LEAST_AVERAGED_BATCHES: u64 = 100;

/// A cache, as far as it is known to be whole.
pub struct Written {
    pub blocks: BlockWriter,
    /// The batch of the segment that it is for.
    pub segment: BatchNumber,
    pub levels: u32,
    pub base: BatchNumber,
    pub entries: BTreeMap<BatchNumber, Place>,
    pub unsynced_changes: u64,
}

/// How much of a slice its cache has.
#[derive(Default)]
pub struct Caching {
    /// Held for microseconds.
    pub unsaved: Mutex<Unsaved>,
    /// Held by the saver, for as long as it writes.
    pub file: Mutex<Option<Written>>,
    was_flooded: AtomicBool,
}

impl Caching {
    /// Whether a slice with these uncompacted `changes`, of so many `batches`, is past
    /// [`cache_up_to_batch`](crate::Settings::cache_up_to_batch).
    pub fn is_flooded(&self, store: &Store, changes: u64, batches: u64) -> bool {
        let average = changes * store.slicing.count() as u64 / batches.max(LEAST_AVERAGED_BATCHES);
        // Each beginning writes every cell, so a load that hovers at the limit must not bring many.
        let most = match self.was_flooded.load(Relaxed) {
            true => store.settings.cache_again_at_batch(),
            false => store.settings.cache_up_to_batch,
        };
        self.was_flooded.store(average > most, Relaxed);
        average > most
    }
}

pub fn file_name(slice: usize) -> String {
    format!("slice-{slice:03}{ENDING}")
}

impl Store {
    /// For a slice that is built from its records, perhaps because its cache has misled it.
    pub(crate) fn drop_cache(&self, slice: usize) {
        // Usually there is none, and one that stays is written over.
        let _ = self.disk.remove(&file_name(slice));
    }
}
