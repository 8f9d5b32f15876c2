//! The answer "unknown".

use std::fmt;

/// Nothing is known of the call's effect: a write may have landed, or may land later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{kind}: {message}")]
pub struct StoreError {
    /// For alerts and advice. No kind says that a write did not land.
    pub kind: StoreErrorKind,
    /// Names the missing setting or right, where there is one. It never holds a key.
    pub message: String,
    /// The one that is [unreadable](StoreErrorKind::Unreadable).
    pub object: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreErrorKind {
    /// Silent, slow, busy or not mounted. This is the only kind that is worth waiting out.
    Unreachable,
    /// One object keeps failing while the store answers for others, as with a bad sector. Another
    /// copy may serve, but nothing shows that this one is lost.
    Unreadable,
    Denied,
    Full,
    /// A bucket's lock or retention rule keeps the object.
    Locked,
    Misconfigured,
    Damaged,
}

impl StoreError {
    pub fn new(kind: StoreErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), object: None }
    }

    /// The same failure, now known to be of this object alone.
    #[must_use]
    pub fn only_of(self, name: &str) -> Self {
        Self { kind: StoreErrorKind::Unreadable, object: Some(name.to_owned()), ..self }
    }

    pub fn damaged(message: impl Into<String>) -> Self {
        Self::new(StoreErrorKind::Damaged, message)
    }

    pub fn misconfigured(message: impl Into<String>) -> Self {
        Self::new(StoreErrorKind::Misconfigured, message)
    }

    pub fn unreachable(message: impl Into<String>) -> Self {
        Self::new(StoreErrorKind::Unreachable, message)
    }
}

impl fmt::Display for StoreErrorKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unreachable => "the store cannot be reached",
            Self::Unreadable => "the store cannot read an object",
            Self::Denied => "the store denies access",
            Self::Full => "the store is full",
            Self::Locked => "the store has locked an object",
            Self::Misconfigured => "the store is set up wrongly",
            Self::Damaged => "the store is damaged",
        })
    }
}
