//! What became of a batch.

use rootbook_protocol::Root;
use rootbook_submit::Reason;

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
