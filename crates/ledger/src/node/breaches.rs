//! The limits that the newest rejected batches break.
//!
//! Every node works them out, and a retry is told them too, since an approver goes by that list.

use std::collections::VecDeque;

use parking_lot::Mutex;
use rootbook_protocol::{BatchId, Digest};
use rootbook_submit::Reason;

const KEPT: usize = 8;

/// An id, and the digest of the rows that were sent under it.
pub type SentRows = (BatchId, Digest);

#[derive(Default)]
pub struct RecentBreaches(Mutex<VecDeque<(SentRows, Vec<Reason>)>>);

impl RecentBreaches {
    pub fn add(&self, rows: SentRows, breaches: Vec<Reason>) {
        if breaches.is_empty() {
            return;
        }
        let mut recent = self.0.lock();
        recent.push_front((rows, breaches));
        recent.truncate(KEPT);
    }

    /// None if those rows were rejected for another `reason`, or not of late.
    pub fn of(&self, rows: SentRows, reason: Reason) -> Vec<Reason> {
        let recent = self.0.lock();
        let newest = recent.iter().find(|(its_rows, _)| *its_rows == rows);
        let breaches = newest.map(|(_, breaches)| breaches).filter(|all| all[0] == reason);
        breaches.cloned().unwrap_or_default()
    }
}
