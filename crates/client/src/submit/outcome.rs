//! What became of a batch.

use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_protocol::Root;
use rootbook_submit::{Reason, Shortfall};

#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Outcome {
    /// The root is published, and a majority of ledger nodes holds the batch durably.
    Saved { batch: u64, root: Root },
    /// Nothing changed, and nothing that this submit sent can ever apply.
    Rejected(Reason),
    /// The batch may be saved yet. Submit the same rows again, or ask for its outcome.
    Unknown { cause: String },
}

/// Where a batch's overdrawn entries are found, once it has been rejected for one.
#[derive(Clone, Default)]
pub struct Shortfalls(Arc<Mutex<Vec<Shortfall>>>);

impl Shortfalls {
    /// In the order of their rows. There are none if the ledger's first answer was lost, and sending
    /// the batch again then gives them.
    pub fn take(&self) -> Vec<Shortfall> {
        std::mem::take(&mut self.0.lock())
    }

    pub(super) fn set(&self, shortfalls: Vec<Shortfall>) {
        *self.0.lock() = shortfalls;
    }
}
