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
    /// The same is known, but the server is further behind.
    Behind {
        ledger_at_most: BatchNumber,
    },
    Stale,
}

impl Freshness {
    /// Fresh only if `held`, the batch that the server has, is recent enough.
    pub fn holding(self, held: BatchNumber) -> Self {
        match self.ledger_at_most() {
            Some(ledger_at_most) if ledger_at_most.saturating_since(held) <= ALLOWED_LAG => {
                Self::Fresh { ledger_at_most }
            }
            Some(ledger_at_most) => Self::Behind { ledger_at_most },
            None => Self::Stale,
        }
    }

    pub fn is_fresh(self) -> bool {
        matches!(self, Self::Fresh { .. })
    }

    pub fn ledger_at_most(self) -> Option<BatchNumber> {
        match self {
            Self::Fresh { ledger_at_most } | Self::Behind { ledger_at_most } => {
                Some(ledger_at_most)
            }
            Self::Stale => None,
        }
    }
}
