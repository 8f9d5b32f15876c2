//! What a round says of an answer: fresh or stale.

use rootbook_protocol::BatchNumber;

/// How many batches behind a fresh answer may be.
pub const ALLOWED_LAG: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// Nothing past this batch was published when the request arrived, and the server now holds a
    /// batch within [`ALLOWED_LAG`] of it.
    Fresh {
        ledger_at_most: BatchNumber,
    },
    Stale,
}

impl Freshness {
    /// Stays fresh only if `held`, the batch that the server has, is recent enough.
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
