//! Why history could not be written or read.

use rootbook_objects::{StoreError, StoreErrorKind};
use rootbook_protocol::{BatchNumber, SignedHeader};

use crate::names::Name;

/// None of these says that a batch is gone for good. Only [`Policy::run_of`](crate::Policy::run_of)
/// does.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryError {
    /// Try again.
    #[error(transparent)]
    Unknown(#[from] StoreError),
    #[error(
        "the store has no history. It is the wrong one, was emptied, or awaits `rootbook upgrade`"
    )]
    Unfounded,
    #[error("the store has another ledger's history")]
    OtherLedger,
    /// It is not written yet, or was merged or lost since.
    #[error("the store lacks {0}")]
    Missing(Name),
    /// A pack is lost, and no other has what it had of this batch.
    #[error("the store has lost cosignatures of batch {0}")]
    LostCosignatures(BatchNumber),
    /// Writing it again mends it.
    #[error("the store has no sound copy of {name}: {problem}")]
    Damaged { name: Name, problem: String },
    /// Another ledger shares the store, or this one has forked. The signature is not checked.
    #[error("the store has another header for batch {}", .0.header.batch)]
    OtherHeader(Box<SignedHeader>),
    /// Nothing was copied.
    #[error("the source lacks the copy's {0}, so it was put back, or restored to an earlier state")]
    Behind(String),
    /// The copy has its policy, and is of use for all that does not rest on these.
    #[error("all is copied but {count} of the objects that nothing else can give. First, {first}")]
    CopiedAllBut { count: usize, first: Box<Self> },
    /// Somebody who is silent may know of a hold that the store has lost.
    #[error("{0}")]
    Unheard(String),
    /// What was passed in, or put together from sound objects, is not what the header binds.
    #[error("{0} does not match the signed header")]
    Mismatch(String),
}

impl HistoryError {
    pub(crate) fn damaged(name: Name, problem: impl ToString) -> Self {
        Self::Damaged { name, problem: problem.to_string() }
    }

    /// Whether one object keeps failing in a store that answers. It may yet be sound.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Unknown(error) if error.kind == StoreErrorKind::Unreadable)
    }

    /// Whether a reader should look for the same history in another object.
    pub fn calls_for_another_copy(&self) -> bool {
        self.is_of_one_object() || self.is_unreadable()
    }

    /// Whether it is worth making the object again. That removes and replaces nothing.
    pub(crate) fn calls_for_mending(&self) -> bool {
        self.is_fault() || self.is_unreadable()
    }

    /// Whether one object is certainly absent or damaged.
    pub(crate) fn is_of_one_object(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged { .. })
    }

    pub(crate) fn missing(&self) -> Option<Name> {
        match self {
            Self::Missing(name) => Some(*name),
            Self::CopiedAllBut { first, .. } => first.missing(),
            _ => None,
        }
    }

    pub(crate) fn object(&self) -> Option<Name> {
        match self {
            Self::Missing(name) | Self::Damaged { name, .. } => Some(*name),
            Self::Unknown(error) => Name::parse(error.object.as_ref()?),
            _ => None,
        }
    }

    /// Whether something in the store is wrong, so that trying again would not help.
    pub(crate) fn is_fault(&self) -> bool {
        self.is_of_one_object() || matches!(self, Self::OtherHeader(_) | Self::Mismatch(_))
    }

    /// The failure to report when a second place was tried too. Damage says more than absence, and
    /// neither is certain while one place is unknown.
    pub(crate) fn then(self, second: Self) -> Self {
        let rank = |failure: &Self| match failure {
            Self::Missing(_) => 0,
            Self::Damaged { .. } => 1,
            _ if failure.is_unreadable() => 2,
            _ => 3,
        };
        if rank(&self) > rank(&second) { self } else { second }
    }
}

/// Fails if the store's answer shows neither.
pub fn is_sound<T>(read: Result<T, HistoryError>) -> Result<bool, HistoryError> {
    match read {
        Err(failure) if failure.is_fault() => Ok(false),
        read => read.map(|_| true),
    }
}

pub(crate) fn unless_missing<T>(found: Result<T, HistoryError>) -> Result<Option<T>, HistoryError> {
    match found {
        Err(HistoryError::Missing(_)) => Ok(None),
        found => found.map(Some),
    }
}

pub(crate) fn require(holds: bool, what: impl FnOnce() -> String) -> Result<(), HistoryError> {
    if holds { Ok(()) } else { Err(HistoryError::Mismatch(what())) }
}
