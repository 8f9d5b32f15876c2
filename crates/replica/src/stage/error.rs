//! Why a batch fails, by what the caller must do next.

use rootbook_submit::{Malformed, Reason};

/// Why the open batch cannot be staged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StageError {
    /// What the reader said of the first chunk at fault.
    #[error(transparent)]
    Malformed(Malformed),
    /// Of all the rows that break a rule, this names the first.
    #[error(transparent)]
    Refused(Reason),
    /// The list has no room for the asset of `row`. `fault` is the first other rule that the rows of
    /// unlisted assets break.
    #[error("the list of assets is full")]
    ListFull { row: u32, fault: Option<Reason> },
    /// Call [`restore`](crate::Replica::restore), which repairs the slice, and give the batch again
    /// from its start.
    #[error("slice {slice} is damaged")]
    Damaged { slice: usize },
}
