//! What a round says of an answer: fresh or stale.

use rootbook_protocol::BatchNumber;

/// How many batches behind a fresh answer may be.
pub const ALLOWED_LAG: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing past this batch was published when the request arrived, and the server now holds a
    /// batch within [`ALLOWED_LAG`] of it.
    Fresh {
        ledger_at_most: BatchNumber,
    },
    Stale,
}

impl Verdict {
    /// The verdict on a server whose newest batch is `held`.
    pub fn holding(self, held: BatchNumber) -> Self {
        match self {
            Self::Fresh { ledger_at_most }
                if ledger_at_most.saturating_since(held) <= ALLOWED_LAG =>
            {
                self
            }
            _ => Self::Stale,
        }
    }
}
