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

/// A batch's overdrawn entries, in the order of their rows.
pub type Shortfalls = Details<Shortfall>;
/// The limits that a batch breaks, that of its reason first. An approval waives them all.
pub type Breaches = Details<Reason>;

/// Where the details of a rejection are found, once the batch has its outcome.
#[derive(Clone)]
pub struct Details<T>(Arc<Mutex<Vec<T>>>);

impl<T> Default for Details<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> Details<T> {
    /// There may be none if the ledger's first answer was lost, and sending the batch again then gives them.
    pub fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.0.lock())
    }

    pub(super) fn set(&self, details: Vec<T>) {
        *self.0.lock() = details;
    }
}
