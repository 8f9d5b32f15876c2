//! A run of a batch's rows that travels, is logged and is read without the others.

use bytes::Bytes;
use sha2::{Digest as _, Sha256};

use super::rows::read_plain;
use super::{Kind, Malformed, Row};

/// How a chunk's bytes hold its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// One row after another, as in `POST /v1/submit`.
    Plain = 0,
}

impl Encoding {
    pub fn from_byte(byte: u8) -> Option<Self> {
        (byte == 0).then_some(Self::Plain)
    }
}

/// Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowsChunk {
    /// The index in the batch of its first row.
    pub first_row: u32,
    pub count: u32,
    pub encoding: Encoding,
    /// The SHA-256 of `bytes`, as the sender worked it out.
    pub checksum: [u8; 32],
    pub bytes: Bytes,
}

impl RowsChunk {
    /// A node reads each chunk on one core, so whole batches are quickest with about 512.
    pub const MAX_ROWS: u32 = 4096;

    pub fn new(first_row: u32, count: u32, encoding: Encoding, bytes: Bytes) -> Self {
        Self { first_row, count, encoding, checksum: Sha256::digest(&bytes).into(), bytes }
    }

    /// The index of the row after its last.
    pub fn end_row(&self) -> u32 {
        self.first_row + self.count
    }

    /// Checks the bytes against their checksum, and parses them. An encoding that does not hold
    /// accounts as they are spells them out in `scratch`.
    pub fn read<'a>(
        &'a self,
        kind: Kind,
        _scratch: &'a mut Vec<u8>,
    ) -> Result<Vec<Row<'a>>, Malformed> {
        if Sha256::digest(&self.bytes)[..] != self.checksum {
            return Err(Malformed::Checksum);
        }
        match self.encoding {
            Encoding::Plain => read_plain(kind, self.first_row..self.end_row(), &self.bytes),
        }
    }
}

/// The table of a batch's chunks so far, whose digest covers every byte of them.
#[derive(Clone, Debug, Default)]
pub struct ChunkTable {
    rows: u32,
    entries: Vec<u8>,
}

impl ChunkTable {
    /// `chunk` must begin at [`Self::rows`].
    pub fn push(&mut self, chunk: &RowsChunk) {
        assert_eq!(chunk.first_row, self.rows, "chunks are added in order, each once");
        self.rows = chunk.end_row();
        self.entries.extend_from_slice(&(chunk.bytes.len() as u32).to_be_bytes());
        self.entries.extend_from_slice(&chunk.checksum);
    }

    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// It depends on how the rows were ordered, cut and encoded. No header does.
    pub fn digest(&self, kind: Kind) -> [u8; 32] {
        let head = Sha256::new().chain_update([kind as u8]).chain_update(self.rows.to_be_bytes());
        head.chain_update(&self.entries).finalize().into()
    }
}
