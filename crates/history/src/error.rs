//! Why a past batch cannot be had. Each variant says what the caller can do next.

use std::io;

use rootbook_feed::FeedError;
use rootbook_protocol::BatchNumber;

#[derive(Debug, thiserror::Error)]
pub enum PastError {
    /// Wait, or ask for another.
    #[error("batch {batch} has not been published")]
    NotYet { batch: BatchNumber },
    /// Ask for another.
    #[error("no batch {0}")]
    NoSuchBatch(String),
    /// Name the batch by its number or id, unless the caller's own clock is slow.
    #[error(
        "batch {batch} is dated in the future, so times cannot tell which batch came last: check this machine's clock, or name the batch"
    )]
    Misdated { batch: BatchNumber },
    /// Final.
    #[error("batch {batch} is not pinned, and the archive no longer reaches it")]
    Gone { batch: BatchNumber },
    /// Final.
    #[error("no server has slice {slice} as of batch {batch} or earlier, to replay from")]
    NoBase { batch: BatchNumber, slice: usize },
    /// Try again if auditors were down. Those that began after the batch can never vouch for it.
    #[error("too few auditors vouch for the totals of batch {batch}: {cause}")]
    NotVouched { batch: BatchNumber, cause: String },
    /// Ask the exchange's servers, or name an earlier batch.
    #[error("the auditor's own history ends at batch {last}, so it cannot tell what came later")]
    BeyondOwnHistory { last: BatchNumber },
    /// Try again later.
    #[error("{0}")]
    Unavailable(String),
    /// Keep what the auditors report, and stop believing the ledger.
    #[error("the ledger has signed a contradiction")]
    Contradicted,
    /// The caller's own [`Sink`](crate::Sink) failed.
    #[error(transparent)]
    Sink(#[from] io::Error),
}

impl PastError {
    /// What `error` means to somebody who wants `batch`.
    pub(crate) fn of(batch: BatchNumber, error: FeedError) -> Self {
        match error {
            FeedError::NotYet => Self::NotYet { batch },
            FeedError::Gone => Self::Gone { batch },
            FeedError::Unavailable(_) => Self::Unavailable(error.to_string()),
            FeedError::Contradiction(_) => Self::Contradicted,
        }
    }
}
