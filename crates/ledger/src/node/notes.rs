//! The notes of the newest batches, which wait here for the uploader.
//!
//! The cache does not keep notes. A batch that is stored after its note has gone from here is stored
//! without it, and only the anchor then has that.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rootbook_protocol::BatchNumber;
use rootbook_submit::Note;

/// Eight minutes of batches, in at most 16 MiB.
const KEPT: usize = 1024;

#[derive(Default)]
pub struct RecentNotes(Mutex<BTreeMap<BatchNumber, Note>>);

impl RecentNotes {
    pub fn add(&self, batch: BatchNumber, note: Note) {
        let mut notes = self.0.lock();
        notes.insert(batch, note);
        if notes.len() > KEPT {
            notes.pop_first();
        }
    }

    pub fn of(&self, batch: BatchNumber) -> Option<Note> {
        self.0.lock().get(&batch).cloned()
    }
}
