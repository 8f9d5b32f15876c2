//! The body of `POST /v1/submit`, which the leader logs exactly as it came.

use bytes::{Buf, BufMut, Bytes};

use super::{Malformed, Rows};

const MAGIC: &[u8; 4] = b"RBRQ";
const VERSION: u8 = 1;
const CHECKED_BYTES: usize = MAGIC.len() + 1 + 8 + 16 + 17 + 32;
const PREAMBLE_BYTES: usize = CHECKED_BYTES + 4;

/// One sending of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// How far the ledger had got when the submit began. Every retry keeps it, so one fence ends
    /// them all, however late they arrive.
    pub ticket: u64,
    /// The term of the leader that the attempt was sent to. It counts in no other.
    pub term: u64,
}

/// The batch that a request must come straight after.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct After {
    pub id: u64,
    /// The ticket of that batch's submit if it is still running, so that its rejection passes to
    /// this one. Otherwise this submit's own.
    pub ticket: u64,
}

#[derive(Clone)]
pub struct Request {
    pub id: u64,
    pub attempt: Attempt,
    pub after: Option<After>,
    pub rows: Rows,
}

impl Request {
    /// The longest request with `count` rows.
    pub const fn max_bytes(count: u32) -> usize {
        PREAMBLE_BYTES + Rows::max_bytes(count)
    }

    /// The preamble and the rows, apart so that a retry copies nothing.
    pub fn encode(&self) -> [Bytes; 2] {
        let after = self.after.unwrap_or(After { id: 0, ticket: 0 });
        let mut preamble = Vec::with_capacity(PREAMBLE_BYTES);
        preamble.put_slice(MAGIC);
        preamble.put_u8(VERSION);
        preamble.put_u64(self.id);
        preamble.put_u64(self.attempt.ticket);
        preamble.put_u64(self.attempt.term);
        preamble.put_u8(self.after.is_some().into());
        preamble.put_u64(after.id);
        preamble.put_u64(after.ticket);
        preamble.put_slice(&self.rows.digest());
        preamble.put_u32(crc32fast::hash(&preamble));
        [preamble.into(), self.rows.encoded().clone()]
    }

    /// Checks the preamble and the table of chunks, which takes microseconds.
    pub fn decode(encoded: &Bytes) -> Result<Self, Malformed> {
        let preamble = encoded.get(..PREAMBLE_BYTES).ok_or(Malformed::Format)?;
        let (checked, mut checksum) = preamble.split_at(CHECKED_BYTES);
        let mut fields = checked.strip_prefix(MAGIC).ok_or(Malformed::Format)?;
        if fields.get_u8() != VERSION {
            return Err(Malformed::Format);
        }
        if crc32fast::hash(checked) != checksum.get_u32() {
            return Err(Malformed::Checksum);
        }
        let id = fields.get_u64();
        let attempt = Attempt { ticket: fields.get_u64(), term: fields.get_u64() };
        let after = match (fields.get_u8(), fields.get_u64(), fields.get_u64()) {
            (0, 0, 0) => None,
            (1, id, ticket) => Some(After { id, ticket }),
            _ => return Err(Malformed::Format),
        };
        let rows = Rows::decode(encoded.slice(PREAMBLE_BYTES..))?;
        if rows.digest() != fields {
            return Err(Malformed::Checksum);
        }
        Ok(Self { id, attempt, after, rows })
    }
}
