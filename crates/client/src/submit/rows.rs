//! A batch's rows, encoded once as in `docs/ledger-api.md` and never copied again.
//!
//! The rows lie in chunks behind a table of their lengths and digests, so a node can check, parse
//! and tag each chunk on a different core without a pass over the whole.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use rootbook_protocol::{Account, Asset};
use sha2::{Digest, Sha256};

use super::{Encoding, RowsChunk};

/// Every chunk but the last holds this many rows, which fixes the index of each row.
const CHUNK_ROWS: usize = 512;
const MAX_ROW_BYTES: usize = 1 + Account::MAX_BYTES + 1 + Asset::MAX_BYTES + 1 + 16;
/// The kind and the number of rows.
pub(super) const HEAD_BYTES: usize = 1 + 4;
/// A chunk's length and digest.
const TABLE_ENTRY_BYTES: usize = 4 + 32;
pub(super) const MINUS_BIT: u8 = 0x80;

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

impl Sign {
    pub(super) fn bit(self) -> u8 {
        if self == Self::Minus { MINUS_BIT } else { 0 }
    }

    pub(super) fn of_marker(marker: u8) -> Self {
        if marker & MINUS_BIT == 0 { Self::Plus } else { Self::Minus }
    }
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

pub struct RowsBuilder {
    kind: Kind,
    count: u32,
    table: Vec<u8>,
    chunks: Vec<u8>,
    open_chunk_start: usize,
}

impl RowsBuilder {
    pub fn new(kind: Kind) -> Self {
        Self { kind, count: 0, table: Vec::new(), chunks: Vec::new(), open_chunk_start: 0 }
    }

    /// Adds a row. A rejection names rows by the order of these calls, from 0.
    pub fn push(&mut self, row: Row<'_>) -> Result<(), Malformed> {
        put_plain(&mut self.chunks, row.checked(self.kind, self.count)?);
        self.count += 1;
        if (self.count as usize).is_multiple_of(CHUNK_ROWS) {
            self.close_chunk();
        }
        Ok(())
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn finish(mut self) -> Rows {
        if self.open_chunk_start < self.chunks.len() {
            self.close_chunk();
        }
        let head = [&[self.kind as u8][..], &self.count.to_be_bytes()].concat();
        let encoded = [head, self.table, self.chunks].concat().into();
        Rows { kind: self.kind, count: self.count, encoded }
    }

    fn close_chunk(&mut self) {
        let chunk = &self.chunks[self.open_chunk_start..];
        self.table.put_u32(chunk.len() as u32);
        self.table.put_slice(&Sha256::digest(chunk));
        self.open_chunk_start = self.chunks.len();
    }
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

/// The finished rows of a batch. Cheap to clone.
#[derive(Clone)]
pub struct Rows {
    kind: Kind,
    count: u32,
    encoded: Bytes,
}

impl Rows {
    /// The longest encoding that `count` rows can have.
    pub const fn max_bytes(count: u32) -> usize {
        table_end(count) + count as usize * MAX_ROW_BYTES
    }

    /// Checks the layout alone. The rows are checked as each chunk is read.
    pub fn decode(encoded: Bytes) -> Result<Self, Malformed> {
        let (kind, count) = read_head(&encoded)?;
        let table = encoded.get(HEAD_BYTES..table_end(count)).ok_or(Malformed::Format)?;
        let chunk_bytes: u64 =
            table.chunks_exact(TABLE_ENTRY_BYTES).map(|mut entry| u64::from(entry.get_u32())).sum();
        if table_end(count) as u64 + chunk_bytes != encoded.len() as u64 {
            return Err(Malformed::Format);
        }
        Ok(Self { kind, count, encoded })
    }

    pub fn kind(&self) -> Kind {
        self.kind
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Covers every byte, through the chunks' digests in the table.
    pub fn digest(&self) -> [u8; 32] {
        Sha256::digest(&self.encoded[..table_end(self.count)]).into()
    }

    pub fn to_chunks(&self) -> impl Iterator<Item = RowsChunk> {
        self.chunks().map(|chunk| chunk.label.holding(self.encoded.slice_ref(chunk.bytes)))
    }

    /// The same rows in fewer bytes. Each chunk is packed when it is asked for.
    pub fn packed_chunks(&self) -> impl Iterator<Item = RowsChunk> {
        self.to_chunks()
            .map(|chunk| RowsChunk::smallest(chunk.first_row, chunk.count, &chunk.bytes))
    }

    pub fn chunks(&self) -> impl Iterator<Item = Chunk<'_>> {
        let (head_and_table, mut rest) = self.encoded.split_at(table_end(self.count));
        labels(self.kind, self.count, head_and_table).map(move |label| {
            let bytes;
            (bytes, rest) = rest.split_at(label.length);
            label.on(bytes)
        })
    }
}

/// The kind and the number of rows.
pub(super) fn read_head(encoded: &[u8]) -> Result<(Kind, u32), Malformed> {
    let mut head = encoded.get(..HEAD_BYTES).ok_or(Malformed::Format)?;
    let kind = Kind::from_byte(head.get_u8()).ok_or(Malformed::Format)?;
    Ok((kind, head.get_u32()))
}

pub(super) fn labels(
    kind: Kind,
    count: u32,
    head_and_table: &[u8],
) -> impl Iterator<Item = ChunkLabel> {
    let (entries, _) = head_and_table[HEAD_BYTES..].as_chunks::<TABLE_ENTRY_BYTES>();
    entries.iter().zip((0..count).step_by(CHUNK_ROWS)).map(move |(entry, first_row)| {
        let [a, b, c, d, digest @ ..] = *entry;
        let length = u32::from_be_bytes([a, b, c, d]) as usize;
        let count = (count - first_row).min(CHUNK_ROWS as u32);
        ChunkLabel { kind, first_row, count, length, digest }
    })
}

pub(super) const fn table_end(count: u32) -> usize {
    HEAD_BYTES + (count as usize).div_ceil(CHUNK_ROWS) * TABLE_ENTRY_BYTES
}

/// All that a request says about one chunk. Intact chunks with equal labels read alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkLabel {
    kind: Kind,
    first_row: u32,
    count: u32,
    pub(super) length: usize,
    digest: [u8; 32],
}

impl ChunkLabel {
    pub fn holding(self, bytes: Bytes) -> RowsChunk {
        let Self { first_row, count, digest: checksum, .. } = self;
        RowsChunk { first_row, count, encoding: Encoding::Plain, checksum, bytes }
    }

    pub fn on(self, bytes: &[u8]) -> Chunk<'_> {
        Chunk { label: self, bytes }
    }
}

/// A run of rows that can be read without the others.
pub struct Chunk<'a> {
    label: ChunkLabel,
    bytes: &'a [u8],
}

impl<'a> Chunk<'a> {
    /// The index in the batch of this chunk's first row.
    pub fn first_row(&self) -> u32 {
        self.label.first_row
    }

    pub fn label(&self) -> ChunkLabel {
        self.label
    }

    /// Whether it matches its digest.
    pub fn is_intact(&self) -> bool {
        Sha256::digest(self.bytes)[..] == self.label.digest
    }

    /// Checks the chunk against its digest and parses it.
    pub fn read(&self) -> Result<Vec<Row<'a>>, Malformed> {
        if !self.is_intact() {
            return Err(Malformed::Checksum);
        }
        let ChunkLabel { kind, first_row, count, .. } = self.label;
        read_plain(kind, first_row..first_row + count, self.bytes)
    }
}

pub(super) fn read_plain(
    kind: Kind,
    indexes: Range<u32>,
    mut rest: &[u8],
) -> Result<Vec<Row<'_>>, Malformed> {
    let mut rows = Vec::with_capacity(indexes.len());
    for row in indexes {
        let PlainRow { account, asset, sign, amount } = PlainRow::take(&mut rest)?;
        let account = str::from_utf8(account).map_err(|_| Malformed::Account { row })?;
        let asset = Asset::new(asset).map_err(|_| Malformed::Asset { row })?;
        rows.push(Row { account, asset, sign, amount }.checked(kind, row)?);
    }
    if rest.is_empty() { Ok(rows) } else { Err(Malformed::Format) }
}

/// A row of the plain encoding, whose names are not checked.
pub(super) struct PlainRow<'a> {
    pub account: &'a [u8],
    pub asset: &'a [u8],
    pub sign: Sign,
    pub amount: u128,
}

impl<'a> PlainRow<'a> {
    #[inline]
    pub fn take(rest: &mut &'a [u8]) -> Result<Self, Malformed> {
        let (account, asset, marker) = (take_text(rest)?, take_text(rest)?, take_byte(rest)?);
        let amount = take_digits(rest, marker & !MINUS_BIT)?;
        Ok(Self { account, asset, sign: Sign::of_marker(marker), amount })
    }
}

pub(super) fn put_plain(out: &mut Vec<u8>, row: Row<'_>) {
    for text in [row.account.as_bytes(), row.asset.as_bytes()] {
        out.push(text.len() as u8);
        out.extend_from_slice(text);
    }
    put_digits(out, row.sign.bit(), row.amount);
}

/// Writes `marker` plus the number's length, and then the number with no leading zero bytes.
#[inline]
pub(super) fn put_digits(out: &mut Vec<u8>, marker: u8, number: u128) {
    let spare = number.leading_zeros() / 8;
    out.push(marker + 16 - spare as u8);
    // A copy of a fixed length needs no call and no branch.
    out.extend_from_slice(&number.unbounded_shl(8 * spare).to_be_bytes());
    out.truncate(out.len() - spare as usize);
}

#[inline]
pub(super) fn take_digits(rest: &mut &[u8], length: u8) -> Result<u128, Malformed> {
    let spare = 16u8.checked_sub(length).ok_or(Malformed::Format)?;
    let (ahead, digits) = (rest.first_chunk().copied(), take(rest, length.into())?);
    Ok(match ahead {
        Some(ahead) => u128::from_be_bytes(ahead).unbounded_shr(8 * u32::from(spare)),
        None => digits.iter().fold(0, |number, &digit| number << 8 | u128::from(digit)),
    })
}

#[inline]
pub(super) fn take<'a>(rest: &mut &'a [u8], length: usize) -> Result<&'a [u8], Malformed> {
    rest.split_off(..length).ok_or(Malformed::Format)
}

#[inline]
pub(super) fn take_byte(rest: &mut &[u8]) -> Result<u8, Malformed> {
    Ok(take(rest, 1)?[0])
}

#[inline]
pub(super) fn take_text<'a>(rest: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let length = take_byte(rest)?;
    take(rest, length.into())
}
