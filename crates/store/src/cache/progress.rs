//! How far a slice's cache has been written.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rootbook_protocol::BatchNumber;

use super::Unsaved;
use super::blocks::{BlockWriter, Place};
use crate::Store;

pub const ENDING: &str = ".cache";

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
