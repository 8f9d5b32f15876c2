//! Bytes of any length under one key, although etcd takes only 1.5 MiB in a request. Numbers are
//! big-endian.
//!
//! | Bytes | Field |
//! |---|---|
//! | 8 | `RBETCD01` |
//! | 8 | A random mark, by which a writer knows its own write |
//! | 4 | How many parts follow, under keys of their own |
//! | 4 | CRC-32 of all the contents |
//! | The rest | The first part |

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use rootbook_io::{Entropy, SystemEntropy};

use super::Etcd;
use super::messages::{Entry, Operation};
use crate::error::StoreError;

const MAGIC: u64 = u64::from_be_bytes(*b"RBETCD01");
const HEAD_BYTES: usize = 24;
const PART_BYTES: usize = 1 << 20;

impl Etcd {
    fn part_key(&self, name: &str, mark: u64, number: u32) -> String {
        self.key(&format!("parts/{name}#{mark:016x}-{number}"))
    }

    /// Where every writer's parts are, for the names from `first` to `last`.
    pub(super) fn parts(&self, first: &str, last: &str) -> Range<String> {
        self.key(&format!("parts/{first}#"))..self.key(&format!("parts/{last}$"))
    }

    /// Writes any later parts, and gives the value that makes them the contents of `name`.
    pub(super) async fn prepare(&self, name: &str, contents: &Bytes) -> Result<Bytes, StoreError> {
        let mark = SystemEntropy.next_u64();
        let mut parts = contents.chunks(PART_BYTES);
        let first = parts.next().unwrap_or_default();
        let mut value = Vec::with_capacity(HEAD_BYTES + first.len());
        value.put_u64(MAGIC);
        value.put_u64(mark);
        value.put_u32(parts.len() as u32);
        value.put_u32(crc32fast::hash(contents));
        value.put_slice(first);
        for (part, number) in parts.zip(0..) {
            let key = self.part_key(name, mark, number);
            self.apply(vec![Operation::put(key, contents.slice_ref(part))]).await?;
        }
        Ok(value.into())
    }

    pub(super) async fn contents(&self, name: &str, entry: &Entry) -> Result<Bytes, StoreError> {
        let damaged = || StoreError::damaged(format!("etcd's key {} is not sound", entry.key));
        let (mut head, first) = entry.value.split_at_checked(HEAD_BYTES).ok_or_else(damaged)?;
        if head.get_u64() != MAGIC {
            return Err(damaged());
        }
        let mark = head.get_u64();
        let mut contents = first.to_vec();
        for number in 0..head.get_u32() {
            let part = self.apply(vec![Operation::get(self.part_key(name, mark, number))]).await?;
            contents.put_slice(&part.found(0).first().ok_or_else(damaged)?.value);
        }
        (crc32fast::hash(&contents) == head.get_u32()).then(|| contents.into()).ok_or_else(damaged)
    }
}
