//! Why a batch fails, by what the caller must do next.

use rootbook_submit::{BadRows, Malformed};

/// Why the open batch cannot be staged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StageError {
    /// What the reader said of the first chunk at fault.
    #[error(transparent)]
    Malformed(Malformed),
    #[error("{}", .0.first)]
    Refused(BadRows),
    /// The list has no room for the asset of `row`. `fault` has the other rules that are broken,
    /// if the rows of unlisted assets break any.
    #[error("the list of assets is full")]
    ListFull { row: u32, fault: Option<BadRows> },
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
    pub fn or_earlier(self, refusal: Option<BadRows>) -> Self {
        let Self::ListFull { row, fault } = self else { return self };
        Self::ListFull { row, fault: BadRows::join(fault.into_iter().chain(refusal)) }
    }
}
