//! A run of a batch's rows that travels, is logged and is read without the others.

use std::ops::Range;

use bytes::Bytes;
use sha2::{Digest as _, Sha256};

use crate::{Kind, Malformed, Row, packed, plain};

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
            Encoding::Plain => plain::read(kind, indexes, &self.bytes),
            Encoding::Packed => packed::read(kind, indexes, &self.bytes, scratch),
        }
    }
}

/// Rows as a builder wrote them, not yet packed or hashed. Cheap to clone.
#[derive(Clone, Debug)]
pub struct PlainChunk {
    pub(crate) indexes: Range<u32>,
    pub(crate) bytes: Bytes,
    /// If they came in a request, which says what they should hash to.
    pub(crate) checksum: Option<[u8; 32]>,
}

impl PlainChunk {
    /// In whichever encoding is shorter. The same rows always give the same chunk.
    pub fn pack(&self) -> RowsChunk {
        let (first_row, count) = (self.indexes.start, self.indexes.len() as u32);
        // A new checksum would hide any damage that a request's own shows.
        match self.checksum.is_none().then(|| packed::pack(count, &self.bytes)) {
            Some(packed) if packed.len() < self.bytes.len() => {
                RowsChunk::new(first_row, count, Encoding::Packed, Bytes::copy_from_slice(&packed))
            }
            _ => self.unpacked(),
        }
    }

    pub(crate) fn unpacked(&self) -> RowsChunk {
        RowsChunk {
            first_row: self.indexes.start,
            count: self.indexes.len() as u32,
            encoding: Encoding::Plain,
            checksum: self.checksum.unwrap_or_else(|| Sha256::digest(&self.bytes).into()),
            bytes: self.bytes.clone(),
        }
    }

    pub(crate) fn read(&self, kind: Kind) -> Result<Vec<Row<'_>>, Malformed> {
        if self.checksum.is_some_and(|checksum| Sha256::digest(&self.bytes)[..] != checksum) {
            return Err(Malformed::Checksum);
        }
        plain::read(kind, self.indexes.clone(), &self.bytes)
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
    /// A node reads each chunk on one core, so larger ones would leave its others idle.
    /// `POST /v1/submit` has this many in each.
    pub const FULL_ROWS: u32 = 512;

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
        plain::put(&mut self.plain, row);
        self.count += 1;
        Ok(())
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// Whether it is time to take the chunk.
    pub fn is_full(&self) -> bool {
        self.count >= Self::FULL_ROWS
    }

    /// The index in the batch of the next row.
    pub fn end_row(&self) -> u32 {
        self.first_row + self.count
    }

    /// Hands over the rows so far, and goes on with the batch's next chunk.
    pub fn take(&mut self) -> PlainChunk {
        let indexes = self.first_row..self.end_row();
        (self.first_row, self.count) = (indexes.end, 0);
        let bytes = Bytes::copy_from_slice(&self.plain);
        self.plain.clear();
        PlainChunk { indexes, bytes, checksum: None }
    }

    pub fn pack(mut self) -> RowsChunk {
        self.take().pack()
    }
}

/// The table of a batch's chunks so far, whose digest covers every byte of them.
#[derive(Clone, Debug, Default)]
pub struct ChunkTable {
    rows: u32,
    pub(crate) entries: Vec<u8>,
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
