//! A row, and the rows of a whole batch.

use std::sync::Arc;

use rootbook_protocol::{Account, Asset};

use super::{ChunkBuilder, ChunkTable, PlainChunk, RowsChunk};

/// What the amounts of a batch mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Credits and debits. An entry may appear many times, and only its net result counts.
    Changes = 1,
    /// New balances. Each entry appears once.
    Balances = 2,
}

impl Kind {
    pub fn from_byte(byte: u8) -> Option<Self> {
        [Self::Changes, Self::Balances].into_iter().find(|kind| *kind as u8 == byte)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    Plus,
    Minus,
}

/// One row. `amount` counts units of 10^-18.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    pub account: &'a str,
    pub asset: Asset,
    pub sign: Sign,
    pub amount: u128,
}

/// Why bytes or a row cannot be part of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the request is not in a format that this version reads")]
    Format,
    #[error("the request does not match its checksum")]
    Checksum,
    #[error("an account must be 1 to 128 bytes of UTF-8")]
    Account { row: u32 },
    #[error("an asset must be 1 to 20 characters of A-Z 0-9 . _ -")]
    Asset { row: u32 },
    #[error("a balance cannot be negative")]
    NegativeBalance { row: u32 },
}

impl Row<'_> {
    /// Applies the rules that builder and reader share. Minus zero is zero.
    pub(super) fn checked(self, kind: Kind, row: u32) -> Result<Self, Malformed> {
        let sign = if self.amount == 0 { Sign::Plus } else { self.sign };
        if !(1..=Account::MAX_BYTES).contains(&self.account.len()) {
            Err(Malformed::Account { row })
        } else if kind == Kind::Balances && sign == Sign::Minus {
            Err(Malformed::NegativeBalance { row })
        } else {
            Ok(Self { sign, ..self })
        }
    }
}

pub struct RowsBuilder {
    kind: Kind,
    full: Vec<PlainChunk>,
    filling: ChunkBuilder,
}

impl RowsBuilder {
    pub fn new(kind: Kind) -> Self {
        Self { kind, full: Vec::new(), filling: ChunkBuilder::new(kind) }
    }

    /// Adds a row. A rejection names rows by the order of these calls, from 0.
    pub fn push(&mut self, row: Row<'_>) -> Result<(), Malformed> {
        self.filling.push(row)?;
        if self.filling.is_full() {
            self.full.push(self.filling.take());
        }
        Ok(())
    }

    pub fn count(&self) -> u32 {
        self.filling.end_row()
    }

    pub fn finish(mut self) -> Rows {
        if self.filling.count() > 0 {
            self.full.push(self.filling.take());
        }
        Rows { kind: self.kind, chunks: self.full.into() }
    }
}

/// The finished rows of a batch. Cheap to clone.
#[derive(Clone)]
pub struct Rows {
    pub(super) kind: Kind,
    /// All but the last are full.
    pub(super) chunks: Arc<[PlainChunk]>,
}

impl Rows {
    pub fn kind(&self) -> Kind {
        self.kind
    }

    pub fn count(&self) -> u32 {
        self.chunks.last().map_or(0, |last| last.indexes.end)
    }

    /// Checks and parses them all.
    pub fn read(&self) -> Result<Vec<Row<'_>>, Malformed> {
        let chunks = self.chunks.iter().map(|chunk| chunk.read(self.kind));
        Ok(chunks.collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// In the plain encoding.
    pub fn to_chunks(&self) -> impl Iterator<Item = RowsChunk> {
        self.chunks.iter().map(PlainChunk::unpacked)
    }

    /// Covers every byte of [`Self::to_chunks`].
    pub fn digest(&self) -> [u8; 32] {
        self.table().digest(self.kind)
    }

    pub(super) fn table(&self) -> ChunkTable {
        let mut table = ChunkTable::default();
        self.to_chunks().for_each(|chunk| table.push(&chunk));
        table
    }
}
