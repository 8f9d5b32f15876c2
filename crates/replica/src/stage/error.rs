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
    /// The list has no room for the asset of `row`. `fault` is the first other rule that is broken,
    /// if the rows of unlisted assets break any.
    #[error("the list of assets is full")]
    ListFull { row: u32, fault: Option<Reason> },
    /// Call [`restore`](crate::Replica::restore), which repairs the slice, and give the batch again
    /// from its start.
    #[error("slice {slice} is damaged")]
    Damaged { slice: usize },
}

impl StageError {
    /// Whether the slices must close all the same, since they may refuse an earlier row.
    pub fn awaits_slices(&self) -> bool {
        matches!(self, Self::ListFull { fault: Some(_), .. })
    }

    /// With what those slices refused.
    pub fn or_earlier(self, refusal: Option<Reason>) -> Self {
        let Self::ListFull { row, fault } = self else { return self };
        Self::ListFull { row, fault: fault.into_iter().chain(refusal).min_by_key(Reason::row) }
    }
}
