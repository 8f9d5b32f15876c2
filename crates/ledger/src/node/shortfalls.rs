//! The shortfalls of the newest rejected batches, which wait here for their results to be sealed.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rootbook_raft::LogId;
use rootbook_submit::Shortfall;

/// A writer that is told none sends its batch again.
const KEPT: usize = 8;

#[derive(Default)]
pub struct RecentShortfalls(Mutex<BTreeMap<LogId, Vec<Shortfall>>>);

impl RecentShortfalls {
    pub fn add(&self, position: LogId, shortfalls: Vec<Shortfall>) {
        if shortfalls.is_empty() {
            return;
        }
        let mut recent = self.0.lock();
        recent.insert(position, shortfalls);
        if recent.len() > KEPT {
            recent.pop_first();
        }
    }

    pub fn take(&self, position: LogId) -> Vec<Shortfall> {
        self.0.lock().remove(&position).unwrap_or_default()
    }
}
