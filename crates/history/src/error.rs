//! Why a past batch cannot be had. Each variant says what the caller can do next.

use std::io;

use rootbook_feed::FeedError;
use rootbook_protocol::{BatchNumber, StatementError};
use rootbook_store::{HistoryError, Policy};

#[derive(Debug, thiserror::Error)]
pub enum PastError {
    /// Wait, or ask for another.
    #[error("batch {batch} has not been published")]
    NotYet { batch: BatchNumber },
    /// Likewise.
    #[error("batch {batch} is published, but so far the store has batches only up to {stored}")]
    NotStored { batch: BatchNumber, stored: BatchNumber },
    /// Ask for another.
    #[error("no batch {0}")]
    NoSuchBatch(String),
    /// Name the batch by its number or id, unless the caller's own clock is slow.
    #[error(
        "batch {batch} is dated in the future, so times cannot tell which batch came last: check this machine's clock, or name the batch"
    )]
    Misdated { batch: BatchNumber },
    /// Final.
    #[error("batch {batch} is no longer kept: the history starts at batch {floor}")]
    Expired { batch: BatchNumber, floor: BatchNumber },
    /// Final.
    #[error("batch {batch} is in a gap of the history, which goes on at batch {next}")]
    InGap { batch: BatchNumber, next: BatchNumber },
    /// Final, though the next batch's balances can be proved.
    #[error("the changes after batch {after} are not kept, but only the next batch's balances")]
    ChangesGone { after: BatchNumber },
    /// Try again if auditors were down. Those that began after the batch can never vouch for it.
    #[error("too few auditors vouch for the totals of batch {batch}: {cause}")]
    NotVouched { batch: BatchNumber, cause: String },
    /// Ask the exchange's servers, or name an earlier batch.
    #[error("this history ends at batch {last}, so it cannot tell what came later")]
    BeyondHistory { last: BatchNumber },
    /// Try again later.
    #[error("{0}")]
    Unavailable(String),
    /// Keep what the auditors report, and stop believing the ledger.
    #[error("the ledger has signed a contradiction")]
    Contradicted,
    /// The store is wrong, or the key or a trust file is not the one for this period.
    #[error("the statement would not hold: {0}")]
    Unsound(#[from] StatementError),
    /// Keep the statement: whoever signed it gave their word for something false.
    #[error("the statement is not true to this history: {0}")]
    Disputed(String),
    /// The caller's own [`Sink`](crate::Sink) failed.
    #[error(transparent)]
    Sink(#[from] io::Error),
}

impl From<HistoryError> for PastError {
    fn from(error: HistoryError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl PastError {
    /// What `error` means to somebody who wants the header of `batch`, which is kept for ever.
    pub(crate) fn of(batch: BatchNumber, error: FeedError) -> Self {
        match error {
            FeedError::NotYet => {
                Self::Unavailable(format!("no node in reach has batch {batch} yet"))
            }
            FeedError::Gone | FeedError::Unavailable(_) => Self::Unavailable(error.to_string()),
            FeedError::Contradiction(_) => Self::Contradicted,
        }
    }

    /// Whether it settles that nobody can prove the batch now.
    pub fn is_verdict(&self) -> bool {
        matches!(self, Self::NotYet { .. } | Self::Expired { .. } | Self::InGap { .. })
    }

    /// For a batch that `policy` does not keep.
    pub(crate) fn gone(batch: BatchNumber, policy: &Policy) -> Self {
        let floor = policy.floor();
        match policy.runs().iter().find(|run| run.base > batch) {
            Some(run) if batch >= floor => Self::InGap { batch, next: run.base },
            _ => Self::Expired { batch, floor },
        }
    }
}
