//! What is known of something that a peer or a file may hold.

use std::path::Path;
use std::{fs, io};

/// A peer that is silent and a file that cannot be read do not say that there is nothing.
///
/// This has no default and no way to an `Option`, so that whoever uses one decides what not knowing
/// means there. Losing an answer must never turn "wait" into "go".
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Knowledge<T> {
    Has(T),
    /// Whoever would know has said that there is none.
    HasNone,
    Unknown,
}

impl<T> Knowledge<T> {
    /// From a question that was either answered or not.
    pub fn of<E>(answer: Result<Option<T>, E>) -> Self {
        match answer {
            Ok(Some(found)) => Self::Has(found),
            Ok(None) => Self::HasNone,
            Err(_) => Self::Unknown,
        }
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Knowledge<U> {
        match self {
            Self::Has(found) => Knowledge::Has(change(found)),
            Self::HasNone => Knowledge::HasNone,
            Self::Unknown => Knowledge::Unknown,
        }
    }
}

/// Fails for a link that leads nowhere, as to a volume that is not mounted.
pub fn is_there(path: &Path) -> io::Result<bool> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        found => found.and_then(|_| fs::metadata(path)).map(|_| true),
    }
}
