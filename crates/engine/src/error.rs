//! What can go wrong, by what the caller must do next.

use std::io;

use rootbook_protocol::BatchNumber;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Load the slice from a snapshot piece.
    #[error("slice {slice} has no segment")]
    NoSegment { slice: usize },
    /// Stop using the slice, and open or load it afresh.
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// Nothing changed in memory, and the disk holds a whole segment or none. Try again later.
    #[error("the disk failed: {0}")]
    Io(#[from] io::Error),
    /// Ask for a batch in the window.
    #[error("batch {batch} is outside the retained batches, {oldest} to {newest}")]
    NotRetained { batch: BatchNumber, oldest: BatchNumber, newest: BatchNumber },
    /// Apply or publish the missing batch first.
    #[error("batch {received} is out of turn: the next is {expected}")]
    OutOfTurn { expected: BatchNumber, received: BatchNumber },
    /// The input is malformed. Refuse it.
    #[error("record {index} {flaw}")]
    BadRecord { index: u64, flaw: Flaw },
    /// Fetch a newer list of assets, or refuse the input.
    #[error("a record names asset {index}, which is not in the list")]
    UnknownAsset { index: u16 },
    /// Open the slice with its records.
    #[error("paths crowd together too much for a slice of leaves")]
    Crowded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("repeats a path or is out of order")]
    Unsorted,
    #[error("belongs to another slice")]
    OutsideSlice,
    #[error("is a delete, which a snapshot cannot hold")]
    Delete,
}

/// Stored data that is not what was written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("{file} is damaged in the {length} bytes from offset {offset}: {cause}")]
    Segment { file: String, offset: u64, length: u64, cause: &'static str },
    #[error("the tree in memory is damaged under the path prefix {prefix}: {cause}")]
    Memory { prefix: String, cause: &'static str },
}

/// The cause of a [`Damage::Segment`] whose bytes nobody has seen.
pub(crate) const UNREAD: &str = "the disk cannot read it";

impl Error {
    /// Whether the disk gave an error, so that nothing is known to be wrong with what it holds.
    pub fn is_unread(&self) -> bool {
        matches!(self, Self::Io(_) | Self::Damaged(Damage::Segment { cause: UNREAD, .. }))
    }
}

impl Damage {
    #[cold]
    pub(crate) fn in_memory(prefix: impl std::fmt::Display, cause: &'static str) -> Self {
        Self::Memory { prefix: prefix.to_string(), cause }
    }
}

/// Why a batch was not applied. Either way the slice is as it was.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError<E> {
    /// The resolver's answer to the first update, in path order, that it refused.
    #[error("update {index} was refused: {cause}")]
    Refused { index: usize, cause: E },
    #[error(transparent)]
    Store(#[from] Error),
}

impl<E> From<Damage> for ApplyError<E> {
    fn from(damage: Damage) -> Self {
        Self::Store(damage.into())
    }
}

impl From<rootbook_hash::UnknownAsset> for Error {
    fn from(unknown: rootbook_hash::UnknownAsset) -> Self {
        Self::UnknownAsset { index: unknown.0 }
    }
}
