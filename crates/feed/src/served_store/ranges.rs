//! Several small reads in one call. A quarter's statement makes 65,000, and a call takes a connection.

use bytes::Bytes;
use rootbook_protocol::{DecodeError, Reader};
use serde::{Deserialize, Serialize};

pub const MOST_RANGES: usize = 8;
/// A full call stays within one of the node's turns.
pub const MOST_RANGE_BYTES: u64 = 100 << 10;
pub const MOST_ANSWER_BYTES: usize = MOST_RANGES * (5 + MOST_RANGE_BYTES as usize);

#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub name: String,
    pub from: u64,
    pub count: u64,
}

/// For each piece a flag, and if the object exists, `u32 length ‖ bytes`.
pub fn encode(found: &[Option<Bytes>]) -> Vec<u8> {
    let mut out = Vec::new();
    for piece in found {
        out.push(piece.is_some().into());
        if let Some(bytes) = piece {
            out.extend((bytes.len() as u32).to_be_bytes());
            out.extend_from_slice(bytes);
        }
    }
    out
}

pub fn decode(answer: &Bytes, count: usize) -> Result<Vec<Option<Bytes>>, DecodeError> {
    let mut reader = Reader::new(answer);
    let mut found = vec![None; count];
    for piece in &mut found {
        if reader.flag()? {
            let length = reader.u32()?;
            *piece = Some(answer.slice_ref(reader.take(length as usize)?));
        }
    }
    reader.finish().map(|()| found)
}
