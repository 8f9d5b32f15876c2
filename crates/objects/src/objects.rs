//! Named objects that are written once.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

use crate::error::StoreError;

const MAX_NAME_BYTES: usize = 512;
const MAX_PART_BYTES: usize = 200;

#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Creation {
    Created,
    /// Something has the name. It may be an earlier try's bytes, another writer's, or damaged.
    Taken,
}

/// How much more a store can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Endless,
    /// It can fill, and does not say when.
    Unknown,
    Free {
        bytes: u64,
        /// On top of those, for the objects that a rise of the history's floor needs.
        held_back: u64,
    },
}

/// A name is parts joined by `/`. A part is made of `a-z`, `0-9`, `-`, `_` and `.`, and does not
/// start with a dot. No object's name may be the leading parts of another's, which a folder could
/// not hold.
///
/// A call whose future is dropped may still take effect.
#[async_trait]
pub trait Objects: Send + Sync {
    /// Writes the whole object in one step, only if the name is free. With either answer, what has
    /// the name is durable.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError>;

    /// `None` if there is certainly no such object. What it finds is durable, but the caller checks
    /// the bytes.
    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError>;

    /// As much of `range` as the object has, which may be nothing.
    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError>;

    /// The first `limit` whole names after `after`, in byte order, at any depth under `prefix`,
    /// which is empty or ends in `/`. A listing may lag, so it never shows that a name is free.
    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError>;

    /// Succeeds also if there was no such object.
    async fn remove(&self, name: &str) -> Result<(), StoreError>;

    async fn room(&self) -> Result<Room, StoreError> {
        Ok(Room::Endless)
    }
}

/// These names mean the same in every bucket and file system, and none leads out of the store.
pub fn check_name(name: &str) -> Result<(), StoreError> {
    if name.len() <= MAX_NAME_BYTES && name.split('/').all(is_part) {
        Ok(())
    } else {
        Err(StoreError::misconfigured(format!("{name:?} cannot be an object's name")))
    }
}

pub fn check_prefix(prefix: &str) -> Result<(), StoreError> {
    match prefix.strip_suffix('/') {
        Some(parts) => check_name(parts),
        None if prefix.is_empty() => Ok(()),
        None => Err(StoreError::misconfigured(format!("the prefix {prefix:?} must end in /"))),
    }
}

fn is_part(part: &str) -> bool {
    (1..=MAX_PART_BYTES).contains(&part.len())
        && !part.starts_with('.')
        && part.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.'))
}

/// The part of `range` that an object of `size` bytes has.
pub fn within(range: &Range<u64>, size: u64) -> Range<usize> {
    let end = range.end.min(size);
    range.start.min(end) as usize..end as usize
}
