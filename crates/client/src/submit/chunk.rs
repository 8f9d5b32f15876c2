//! A run of a batch's rows that travels, is logged and is read without the others.

use bytes::Bytes;
use sha2::{Digest as _, Sha256};

use super::rows::{put_plain, read_plain};
use super::{Kind, Malformed, Row, packed};

/// How a chunk's bytes hold its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// One row after another, as in `POST /v1/submit`.
    Plain = 0,
    /// About half the bytes, for any names that a program made up.
    Packed = 1,
}

impl Encoding {
    pub fn from_byte(byte: u8) -> Option<Self> {
        [Self::Plain, Self::Packed].into_iter().find(|encoding| *encoding as u8 == byte)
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
        scratch: &'a mut Vec<u8>,
    ) -> Result<Vec<Row<'a>>, Malformed> {
        if Sha256::digest(&self.bytes)[..] != self.checksum {
            return Err(Malformed::Checksum);
        }
        let indexes = self.first_row..self.end_row();
        match self.encoding {
            Encoding::Plain => read_plain(kind, indexes, &self.bytes),
            Encoding::Packed => packed::read(kind, indexes, &self.bytes, scratch),
        }
    }

    pub(super) fn smallest(first_row: u32, count: u32, plain: &[u8]) -> Self {
        let (encoding, bytes) = match &packed::pack(count, plain) {
            Ok(packed) if packed.len() < plain.len() => (Encoding::Packed, packed.to_vec()),
            _ => (Encoding::Plain, plain.to_vec()),
        };
        Self::new(first_row, count, encoding, bytes.into())
    }
}

/// The rows of a chunk to be. Adding one is only a copy, so that another thread can do the packing.
#[derive(Clone, Debug)]
pub struct ChunkBuilder {
    kind: Kind,
    first_row: u32,
    count: u32,
    plain: Vec<u8>,
}

impl ChunkBuilder {
    /// For a batch's first rows.
    pub fn new(kind: Kind) -> Self {
        Self { kind, first_row: 0, count: 0, plain: Vec::new() }
    }

    /// Adds a row, or names it by its index in the batch and leaves it out.
    ///
    /// # Panics
    /// If it holds [`RowsChunk::MAX_ROWS`] already.
    pub fn push(&mut self, row: Row<'_>) -> Result<(), Malformed> {
        assert!(self.count < RowsChunk::MAX_ROWS, "a full chunk is taken before the next row");
        let row = row.checked(self.kind, self.end_row())?;
        put_plain(&mut self.plain, row);
        self.count += 1;
        Ok(())
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// The index in the batch of the next row.
    pub fn end_row(&self) -> u32 {
        self.first_row + self.count
    }

    /// Hands over the rows so far, and goes on with the batch's next chunk.
    pub fn take(&mut self) -> Self {
        let (first_row, plain) = (self.end_row(), Vec::with_capacity(self.plain.len()));
        std::mem::replace(self, Self { first_row, plain, ..Self::new(self.kind) })
    }

    /// In whichever encoding is shorter. The same rows always give the same chunk.
    pub fn pack(&self) -> RowsChunk {
        RowsChunk::smallest(self.first_row, self.count, &self.plain)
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
