//! The body of `POST /v1/submit`.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use rootbook_protocol::BatchId;
use sha2::{Digest, Sha256};

pub use crate::frames::After;
use crate::frames::Close;
use crate::plain::MAX_ROW_BYTES;
use crate::{ChunkBuilder, Flows, Kind, Malformed, PlainChunk, Rows, RowsChunk};

const MAGIC: &[u8; 4] = b"RBRQ";
const VERSION: u8 = 1;
const CHECKED_BYTES: usize = MAGIC.len() + 1 + 8 + 16 + 17 + 32;
const PREAMBLE_BYTES: usize = CHECKED_BYTES + 4;
/// Every chunk but the last holds this many rows, which fixes the index of each row.
const CHUNK_ROWS: u32 = ChunkBuilder::FULL_ROWS;
/// The kind and the number of rows.
const HEAD_BYTES: usize = 1 + 4;
/// A chunk's length and digest.
const TABLE_ENTRY_BYTES: usize = 4 + 32;

/// One sending of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// How far the ledger had got when the submit began. Every retry keeps it, so one fence ends
    /// them all, however late they arrive.
    pub ticket: u64,
    /// The term of the leader that the attempt was sent to. It counts in no other.
    pub term: u64,
}

#[derive(Clone)]
pub struct Request {
    pub id: BatchId,
    pub attempt: Attempt,
    pub after: Option<After>,
    pub rows: Rows,
}

impl Request {
    /// The longest request with `count` rows.
    pub const fn max_bytes(count: u32) -> usize {
        PREAMBLE_BYTES + table_end(count) + count as usize * MAX_ROW_BYTES
    }

    /// The preamble and the rows.
    pub fn encode(&self) -> [Bytes; 2] {
        let after = self.after.unwrap_or(After { id: BatchId(0), ticket: 0 });
        let mut preamble = Vec::with_capacity(PREAMBLE_BYTES);
        preamble.put_slice(MAGIC);
        preamble.put_u8(VERSION);
        preamble.put_u64(self.id.0);
        preamble.put_u64(self.attempt.ticket);
        preamble.put_u64(self.attempt.term);
        preamble.put_u8(self.after.is_some().into());
        preamble.put_u64(after.id.0);
        preamble.put_u64(after.ticket);
        preamble.put_slice(&self.rows.digest());
        preamble.put_u32(crc32fast::hash(&preamble));
        [preamble.into(), self.rows.encoded()]
    }

    /// Checks the preamble and the table of chunks, which takes microseconds.
    pub fn decode(encoded: &Bytes) -> Result<Self, Malformed> {
        let Head { id, term, close, .. } = Head::decode(encoded)?.ok_or(Malformed::Format)?;
        let rows = Rows::decode(encoded.slice(PREAMBLE_BYTES..))?;
        Ok(Self { id, attempt: Attempt { ticket: close.ticket, term }, after: close.after, rows })
    }
}

impl Rows {
    /// The table and the chunks of a request.
    pub fn encoded(&self) -> Bytes {
        let mut encoded = vec![self.kind as u8];
        encoded.put_u32(self.count());
        encoded.put_slice(&self.table().entries);
        self.chunks.iter().for_each(|chunk| encoded.put_slice(&chunk.bytes));
        encoded.into()
    }

    /// Checks the layout alone. The rows are checked as each chunk is read.
    pub fn decode(mut encoded: Bytes) -> Result<Self, Malformed> {
        let (kind, count) = read_head(&encoded)?;
        let mut take = |length| {
            (length <= encoded.len()).then(|| encoded.split_to(length)).ok_or(Malformed::Format)
        };
        let table = take(table_end(count))?;
        let chunks = labels(count, &table).map(|label| Ok(label.on(take(label.length)?)));
        let chunks = chunks.collect::<Result<_, _>>()?;
        let flows = Flows::default();
        if encoded.is_empty() { Ok(Self { kind, chunks, flows }) } else { Err(Malformed::Format) }
    }
}

/// What the table says about one chunk.
#[derive(Clone, Copy)]
struct ChunkLabel {
    first_row: u32,
    count: u32,
    length: usize,
    checksum: [u8; 32],
}

impl ChunkLabel {
    fn on(self, bytes: Bytes) -> PlainChunk {
        let indexes = self.first_row..self.first_row + self.count;
        PlainChunk { indexes, bytes, checksum: Some(self.checksum) }
    }
}

/// The kind and the number of rows.
fn read_head(encoded: &[u8]) -> Result<(Kind, u32), Malformed> {
    let mut head = encoded.get(..HEAD_BYTES).ok_or(Malformed::Format)?;
    let kind = Kind::from_byte(head.get_u8()).ok_or(Malformed::Format)?;
    Ok((kind, head.get_u32()))
}

fn labels(rows: u32, table: &[u8]) -> impl Iterator<Item = ChunkLabel> {
    let (entries, _) = table[HEAD_BYTES..].as_chunks::<TABLE_ENTRY_BYTES>();
    entries.iter().zip((0..rows).step_by(CHUNK_ROWS as usize)).map(move |(entry, first_row)| {
        let [a, b, c, d, checksum @ ..] = *entry;
        let length = u32::from_be_bytes([a, b, c, d]) as usize;
        ChunkLabel { first_row, count: (rows - first_row).min(CHUNK_ROWS), length, checksum }
    })
}

const fn table_end(rows: u32) -> usize {
    HEAD_BYTES + rows.div_ceil(CHUNK_ROWS) as usize * TABLE_ENTRY_BYTES
}

/// What a request says before its chunks, in the words of an open and a close.
#[derive(Clone, Copy)]
pub struct Head {
    pub id: BatchId,
    pub term: u64,
    pub kind: Kind,
    /// Without what HTTP headers say.
    pub close: Close,
}

impl Head {
    /// `None` until `encoded` reaches the end of the table.
    fn decode(encoded: &[u8]) -> Result<Option<Self>, Malformed> {
        let Some(front) = encoded.get(..PREAMBLE_BYTES + HEAD_BYTES) else { return Ok(None) };
        let (checked, mut checksum) = front.split_at(CHECKED_BYTES);
        let mut fields = checked.strip_prefix(MAGIC).ok_or(Malformed::Format)?;
        if fields.get_u8() != VERSION {
            return Err(Malformed::Format);
        }
        if crc32fast::hash(checked) != checksum.get_u32() {
            return Err(Malformed::Checksum);
        }
        let (id, ticket, term) = (fields.get_u64(), fields.get_u64(), fields.get_u64());
        let after = match (fields.get_u8(), fields.get_u64(), fields.get_u64()) {
            (0, 0, 0) => None,
            (1, id, ticket) => Some(After { id: BatchId(id), ticket }),
            _ => return Err(Malformed::Format),
        };
        let (kind, rows) = read_head(&front[PREAMBLE_BYTES..])?;
        let Some(table) = encoded[PREAMBLE_BYTES..].get(..table_end(rows)) else { return Ok(None) };
        let digest: [u8; 32] = Sha256::digest(table).into();
        if digest != fields {
            return Err(Malformed::Checksum);
        }
        let close = Close { ticket, rows, digest, closed_ms: None, after, after_rows: None };
        Ok(Some(Self { id: BatchId(id), term, kind, close }))
    }
}

/// Reads a request that is still arriving: first its head, and then its chunks.
#[derive(Default)]
pub struct RequestReader {
    uncut: BytesMut,
    awaited: VecDeque<ChunkLabel>,
}

impl RequestReader {
    pub fn push(&mut self, bytes: &[u8]) {
        self.uncut.extend_from_slice(bytes);
    }

    /// Takes the head, if it is all there.
    pub fn head(&mut self) -> Result<Option<Head>, Malformed> {
        Ok(Head::decode(&self.uncut)?.inspect(|head| {
            let front = self.uncut.split_to(PREAMBLE_BYTES + table_end(head.close.rows));
            self.awaited = labels(head.close.rows, &front[PREAMBLE_BYTES..]).collect();
        }))
    }

    pub fn next_chunk(&mut self) -> Option<RowsChunk> {
        let label = self.awaited.pop_front_if(|label| label.length <= self.uncut.len())?;
        Some(label.on(self.uncut.split_to(label.length).freeze()).unpacked())
    }

    /// Whether every chunk has been taken.
    pub fn is_done(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn has_surplus(&self) -> bool {
        self.is_done() && !self.uncut.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Row, RowsBuilder, Sign};

    fn request(rows: &[Row<'_>]) -> Request {
        let mut builder = RowsBuilder::new(Kind::Changes);
        rows.iter().for_each(|row| builder.push(*row).unwrap());
        let (attempt, after) =
            (Attempt { ticket: 5, term: 2 }, Some(After { id: BatchId(6), ticket: 4 }));
        Request { id: BatchId(7), attempt, after, rows: builder.finish() }
    }

    fn row(account: &str, sign: Sign, amount: u128) -> Row<'_> {
        Row { account, asset: "BTC".parse().unwrap(), sign, amount }
    }

    fn count_rows(encoded: Vec<u8>) -> Result<usize, Malformed> {
        let request = Request::decode(&encoded.into())?;
        Ok(request.rows.read()?.len())
    }

    #[test]
    fn rows_come_back_in_order_on_both_sides_of_a_chunk_boundary() {
        let account = "é".repeat(64);
        for count in [0, 1, 511, 512, 513, 1024] {
            let sent: Vec<_> =
                (0..count).map(|n| row(&account, Sign::Minus, u128::MAX >> (n % 128))).collect();
            let encoded = request(&sent).encode().concat();
            assert!(encoded.len() <= Request::max_bytes(count));
            let decoded = Request::decode(&encoded.into()).unwrap();
            assert_eq!(decoded.rows.read().unwrap(), sent);
            assert_eq!(
                (decoded.id, decoded.attempt, decoded.after),
                (BatchId(7), request(&[]).attempt, request(&[]).after)
            );
        }
    }

    #[test]
    fn a_reader_gives_the_same_chunks_wherever_the_bytes_are_split() {
        for count in [0, 1, 512, 513, 1500] {
            let request = request(&Vec::from_iter((0..count).map(|n| row("a", Sign::Plus, n))));
            let encoded = request.encode().concat();
            for step in [1, 7, 5000, encoded.len()] {
                let (mut reader, mut head, mut chunks) = (RequestReader::default(), None, vec![]);
                for part in encoded.chunks(step) {
                    reader.push(part);
                    head = head.or_else(|| reader.head().unwrap());
                    chunks.extend(std::iter::from_fn(|| reader.next_chunk()));
                }
                assert_eq!(head.unwrap().close.digest, request.rows.digest());
                assert!(request.rows.to_chunks().eq(chunks));
                assert!(reader.is_done() && !reader.has_surplus());
            }
        }
    }

    #[test]
    fn a_row_is_laid_out_as_documented() {
        let rows = request(&[row("7", Sign::Minus, 0x0102), row("07", Sign::Minus, 0)]).rows;
        assert_eq!(rows.encoded()[..9], [1, 0, 0, 0, 2, 0, 0, 0, 17]);
        assert_eq!(rows.encoded()[41..], *b"\x017\x03BTC\x82\x01\x02\x0207\x03BTC\x00");
    }

    #[test]
    fn every_flipped_bit_cut_and_extension_is_refused() {
        let encoded =
            request(&[row("a", Sign::Plus, 1), row("b", Sign::Minus, 300)]).encode().concat();
        assert_eq!(count_rows(encoded.clone()), Ok(2));
        for bit in 0..8 * encoded.len() {
            let mut damaged = encoded.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(count_rows(damaged).is_err(), "bit {bit}");
            assert!(count_rows(encoded[..bit / 8].to_vec()).is_err());
        }
        assert!(count_rows([&encoded[..], &[0]].concat()).is_err());
    }

    #[test]
    fn the_builder_names_a_bad_row_and_leaves_it_out() {
        let (mut builder, long) = (RowsBuilder::new(Kind::Balances), "x".repeat(129));
        builder.push(row("a", Sign::Minus, 0)).unwrap();
        assert_eq!(builder.push(row("", Sign::Plus, 1)), Err(Malformed::Account { row: 1 }));
        assert_eq!(builder.push(row(&long, Sign::Plus, 1)), Err(Malformed::Account { row: 1 }));
        assert_eq!(
            builder.push(row("b", Sign::Minus, 1)),
            Err(Malformed::NegativeBalance { row: 1 })
        );
        assert_eq!(builder.finish().count(), 1);
    }
}
