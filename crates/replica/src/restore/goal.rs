//! Where a restore should end, and why it may not get there.

use rootbook_feed::FeedError;
use rootbook_protocol::{BatchNumber, Evidence, SignedHeader, SliceRange};

/// Why a restore cannot end. The node must halt and report it.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the ledger broke its rules")]
    Contradicted(Box<Evidence>),
    #[error("the settings ask for slices {range}, but the ledger has only {slices}")]
    Unfit { range: SliceRange, slices: usize },
    /// No kind of evidence can show this, since it takes every entry of the slice.
    #[error(
        "batch {batch}: the ledger signed totals that slice {slice}'s entries do not add up to"
    )]
    FalseTotals { batch: BatchNumber, slice: usize },
}

/// What a tree is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Duty {
    /// It takes no pieces from the store, and only such deltas as follow the pieces that it has fetched.
    Ledger,
    /// It replays every batch that is kept.
    Auditing,
    /// It needs only the latest roots.
    Proving,
}

/// The batch at which a restore should end.
pub struct Goal {
    pub batch: BatchNumber,
    pub duty: Duty,
    /// Whether to wait for ever rather than land on a later batch.
    pub is_exact: bool,
    /// Whether to wait a while for a segment that cannot be read, rather than land on a later batch.
    pub awaits_unread: bool,
    /// That batch's header, if the node has accepted it. The result must descend from it.
    pub anchor: Option<SignedHeader>,
    /// For an auditor that joins: it must land no later than this, if the store keeps it.
    pub owed_from: Option<BatchNumber>,
    /// Whether the batch after it is known to be gone, so that landing there would be no use.
    pub is_outdated: bool,
    /// Every batch after this one is replayed by itself, and so judged by every rule.
    pub merge_until: BatchNumber,
    /// Accepted headers. If the sources end at one of these, readers get that batch meanwhile.
    pub stopgaps: Vec<SignedHeader>,
}

impl Goal {
    /// Whether new pieces are as good as a replay.
    pub fn may_skip(&self) -> bool {
        self.duty == Duty::Proving && !self.is_exact
    }

    pub fn at_least(batch: BatchNumber) -> Self {
        Self {
            batch,
            duty: Duty::Ledger,
            is_exact: false,
            awaits_unread: false,
            anchor: None,
            owed_from: None,
            is_outdated: false,
            merge_until: BatchNumber::MAX,
            stopgaps: Vec::new(),
        }
    }
}

/// Why one attempt at a restore ended early. Whatever it got, the next attempt keeps.
pub enum AttemptError {
    /// A source or the disk failed. Pause, and try again.
    Transient(String),
    /// No source keeps the delta that the oldest slices need next.
    Outdated,
    Final(RestoreError),
}

impl AttemptError {
    pub fn transient(cause: impl ToString) -> Self {
        Self::Transient(cause.to_string())
    }

    pub fn lacking_delta(error: FeedError) -> Self {
        if let FeedError::Gone = error { Self::Outdated } else { error.into() }
    }
}

impl From<Box<Evidence>> for AttemptError {
    fn from(evidence: Box<Evidence>) -> Self {
        Self::Final(RestoreError::Contradicted(evidence))
    }
}

impl From<FeedError> for AttemptError {
    fn from(error: FeedError) -> Self {
        match error {
            FeedError::Contradiction(evidence) => Box::new(evidence).into(),
            transient => Self::transient(transient),
        }
    }
}
