//! A slot as an object. Numbers are big-endian.
//!
//! | Bytes | Field |
//! |---|---|
//! | 8 | `RBLINK01` |
//! | 8 | The slot |
//! | 8 | A random mark, new for each write |
//! | 8 | The mark of the slot before, or zeros in slot 0 |
//! | 4 | CRC-32 of the contents |
//! | 4 | CRC-32 of the fields above |
//! | The rest | The contents |

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::error::StoreError;

const MAGIC: u64 = u64::from_be_bytes(*b"RBLINK01");
pub const HEAD_BYTES: usize = 40;
pub const SLOTS_PREFIX: &str = "anchor/";

/// No prefix holds more than a thousand names for the first billion slots, and names sort by slot.
pub fn slot_name(slot: u64) -> String {
    format!("{SLOTS_PREFIX}{:06}/{:03}/{:03}", slot / 1_000_000, slot / 1000 % 1000, slot % 1000)
}

pub fn slot_named(name: &str) -> Option<u64> {
    let slot = name.strip_prefix(SLOTS_PREFIX)?.replace('/', "").parse().ok()?;
    (slot_name(slot) == name).then_some(slot)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub slot: u64,
    pub mark: u64,
    pub mark_before: u64,
}

impl Link {
    pub fn encode(&self, contents: &[u8]) -> Bytes {
        let mut object = Vec::with_capacity(HEAD_BYTES + contents.len());
        object.put_u64(MAGIC);
        object.put_u64(self.slot);
        object.put_u64(self.mark);
        object.put_u64(self.mark_before);
        object.put_u32(crc32fast::hash(contents));
        object.put_u32(crc32fast::hash(&object));
        object.put_slice(contents);
        object.into()
    }

    /// `object` may end after its head.
    pub fn decode(slot: u64, object: &[u8]) -> Result<Self, StoreError> {
        let head = object.get(..HEAD_BYTES).ok_or_else(|| unsound(slot))?;
        let (mut fields, mut checksum) = head.split_at(HEAD_BYTES - 4);
        let is_sound = crc32fast::hash(fields) == checksum.get_u32()
            && fields.get_u64() == MAGIC
            && fields.get_u64() == slot;
        if !is_sound {
            return Err(unsound(slot));
        }
        Ok(Self { slot, mark: fields.get_u64(), mark_before: fields.get_u64() })
    }

    pub fn decode_whole(slot: u64, object: &Bytes) -> Result<(Self, Bytes), StoreError> {
        let link = Self::decode(slot, object)?;
        let contents = object.slice(HEAD_BYTES..);
        if crc32fast::hash(&contents) != (&object[HEAD_BYTES - 8..]).get_u32() {
            return Err(unsound(slot));
        }
        Ok((link, contents))
    }
}

fn unsound(slot: u64) -> StoreError {
    StoreError::damaged(format!("{} is not a sound copy of slot {slot}", slot_name(slot)))
}
