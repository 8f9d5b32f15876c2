//! The fields of etcd's version 3 protocol that the anchor uses.
//!
//! The usual client generates them with `protoc`, which whoever builds Rootbook would have to install.

use bytes::Bytes;
use prost::Message;

#[derive(Clone, Message)]
pub struct Transaction {
    #[prost(message, repeated, tag = "1")]
    pub conditions: Vec<Condition>,
    #[prost(message, repeated, tag = "2")]
    pub then: Vec<Operation>,
    #[prost(message, repeated, tag = "3")]
    pub otherwise: Vec<Operation>,
}

/// Always a test for equality. An absent key was created at revision 0, and equals no value.
#[derive(Clone, Message)]
pub struct Condition {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(int64, optional, tag = "5")]
    created_at: Option<i64>,
    #[prost(string, optional, tag = "7")]
    value: Option<String>,
}

impl Condition {
    const CREATED_AT: i32 = 1;
    const VALUE: i32 = 3;

    pub fn is_absent(key: String) -> Self {
        Self { target: Self::CREATED_AT, key, created_at: Some(0), value: None }
    }

    pub fn holds(key: String, value: String) -> Self {
        Self { target: Self::VALUE, key, created_at: None, value: Some(value) }
    }
}

/// Has exactly one field set.
#[derive(Clone, Message)]
pub struct Operation {
    #[prost(message, optional, tag = "1")]
    get: Option<Keys>,
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    delete: Option<Keys>,
}

impl Operation {
    pub fn get(keys: impl Into<Keys>) -> Self {
        Self { get: Some(keys.into()), ..Self::default() }
    }

    pub fn put(key: String, value: Bytes) -> Self {
        Self { put: Some(Put { key, value }), ..Self::default() }
    }

    pub fn delete(keys: impl Into<Keys>) -> Self {
        Self { delete: Some(keys.into()), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct Keys {
    #[prost(string, tag = "1")]
    first: String,
    #[prost(string, tag = "2")]
    end: String,
}

impl From<String> for Keys {
    fn from(only: String) -> Self {
        Self { first: only, end: String::new() }
    }
}

impl From<std::ops::Range<String>> for Keys {
    fn from(range: std::ops::Range<String>) -> Self {
        Self { first: range.start, end: range.end }
    }
}

#[derive(Clone, Message)]
struct Put {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Clone, Message)]
pub struct Outcome {
    #[prost(message, required, tag = "1")]
    pub origin: Origin,
    #[prost(bool, tag = "2")]
    pub conditions_held: bool,
    /// One for each operation that ran.
    #[prost(message, repeated, tag = "3")]
    pub answers: Vec<Answer>,
}

impl Outcome {
    /// What the operation at that position has read.
    pub fn found(&self, position: usize) -> &[Entry] {
        &self.answers[position].found.entries
    }
}

#[derive(Clone, Message)]
pub struct Origin {
    #[prost(uint64, tag = "1")]
    pub cluster: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

/// Every answer begins with its origin.
pub trait Reply: Message + Default {
    fn origin(&self) -> &Origin;
}

macro_rules! replies {
    ($($reply:ty),*) => {$(
        impl Reply for $reply {
            fn origin(&self) -> &Origin {
                &self.origin
            }
        }
    )*};
}

replies!(Outcome, MemberList, MemberStatus, Compacted);

#[derive(Clone, Message)]
pub struct Answer {
    #[prost(message, required, tag = "1")]
    found: Found,
}

#[derive(Clone, Message)]
struct Found {
    #[prost(message, repeated, tag = "2")]
    entries: Vec<Entry>,
}

#[derive(Clone, Message)]
pub struct Entry {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(int64, tag = "2")]
    pub created_at: i64,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct MemberStatus {
    #[prost(message, required, tag = "1")]
    pub origin: Origin,
    /// How much of its log is committed. It is read after the revision.
    #[prost(int64, tag = "5")]
    pub entries: i64,
}

#[derive(Clone, Message)]
pub struct MemberList {
    #[prost(message, required, tag = "1")]
    pub origin: Origin,
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<ListedMember>,
}

#[derive(Clone, Message)]
pub struct ListedMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}

#[derive(Clone, Message)]
pub struct Compaction {
    #[prost(int64, tag = "1")]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct Compacted {
    #[prost(message, required, tag = "1")]
    pub origin: Origin,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct Login {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub password: String,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct Admission {
    #[prost(string, tag = "2")]
    pub token: String,
}
