//! The body of `POST /v1/batches`, as `clients/README.md` gives it: an open, rows, and a close.

use std::borrow::Cow;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use rootbook_protocol::BatchId;
use serde::{Deserialize, Serialize};

use crate::{Encoding, Flows, Kind, Malformed, Note, RowsChunk};

const VERSION: u8 = 1;
const OPEN: u8 = b'O';
const ROWS: u8 = b'R';
const NOTE: u8 = b'N';
const FLOWS: u8 = b'F';
const CLOSE: u8 = b'C';
const ABORT: u8 = b'A';
const KEEP_ALIVE: u8 = b'K';
/// What a frame of rows takes besides its chunk's bytes.
pub const ROWS_HEAD_BYTES: usize = 1 + 4 + 4 + 1 + 4 + 32 + 4;
/// Of a note, and of flows.
const TEXT_HEAD_BYTES: usize = 1 + 4 + 4 + 4;
const MAX_CHUNK_BYTES: usize = 1 << 20;

/// Drawn at random for each submit, and the same on all of its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmitName(#[serde(with = "hex")] pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Open {
    pub id: BatchId,
    /// The term of the leader that the attempt is sent to. It counts in no other.
    pub term: u64,
    pub kind: Kind,
    pub submit: SubmitName,
}

/// The batch that a request must come straight after.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct After {
    pub id: BatchId,
    /// The ticket of that batch's submit if it is still running, so that its rejection passes to
    /// this one. Otherwise this submit's own.
    pub ticket: u64,
}

impl After {
    /// For a batch that is known to be saved. No fence stops this ticket: any on that id is for
    /// some other submit, such as a resend with the wrong rows.
    pub fn saved(id: BatchId) -> Self {
        Self { id, ticket: u64::MAX }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Close {
    /// Taken once for the whole submit, so one fence ends all of its attempts.
    pub ticket: u64,
    pub rows: u32,
    /// [`ChunkTable::digest`](super::ChunkTable::digest) of all the batch's chunks.
    pub digest: [u8; 32],
    /// When the exchange closed the batch, in milliseconds since 1970.
    pub closed_ms: Option<u64>,
    pub after: Option<After>,
    /// The `digest` of the submit that `after` stands for, if that is not yet known to be saved.
    pub after_rows: Option<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    Open(Open),
    Rows(RowsChunk),
    /// For the close that follows.
    Note(Note),
    /// Likewise.
    Flows(Flows),
    Close(Close),
    Abort,
    /// Keeps a request from timing out while there are no rows to send.
    KeepAlive,
}

impl Frame {
    pub fn encode(&self) -> Bytes {
        let mut encoded = Vec::new();
        self.encode_into(&mut encoded);
        encoded.into()
    }

    pub fn encode_into(&self, out: &mut Vec<u8>) {
        let start = out.len();
        let body = match self {
            Self::Rows(chunk) => Cow::from(&chunk.bytes[..]),
            Self::Note(note) => note.as_bytes().into(),
            Self::Flows(flows) => flows.to_string().into_bytes().into(),
            Self::Open(_) | Self::Close(_) | Self::Abort | Self::KeepAlive => Cow::default(),
        };
        match self {
            Self::Open(Open { id, term, kind, submit }) => {
                out.put_slice(&[OPEN, VERSION]);
                out.put_u64(id.0);
                out.put_u64(*term);
                out.put_u8(*kind as u8);
                out.put_slice(&submit.0);
            }
            Self::Rows(chunk) => {
                out.reserve(ROWS_HEAD_BYTES + chunk.bytes.len());
                out.put_u8(ROWS);
                out.put_u32(chunk.first_row);
                out.put_u32(chunk.count);
                out.put_u8(chunk.encoding as u8);
                out.put_u32(chunk.bytes.len() as u32);
                out.put_slice(&chunk.checksum);
            }
            Self::Note(_) => put_text_head(out, NOTE, &body),
            Self::Flows(_) => put_text_head(out, FLOWS, &body),
            Self::Close(close) => {
                out.put_u8(CLOSE);
                out.put_u64(close.ticket);
                out.put_u32(close.rows);
                out.put_slice(&close.digest);
                put_optional(out, close.closed_ms.map(u64::to_be_bytes));
                let joined = |after: After| u128::from(after.id.0) << 64 | u128::from(after.ticket);
                put_optional(out, close.after.map(|after| joined(after).to_be_bytes()));
                put_optional(out, close.after_rows);
            }
            Self::Abort => out.put_u8(ABORT),
            Self::KeepAlive => out.put_u8(KEEP_ALIVE),
        }
        out.put_u32(crc32fast::hash(&out[start..]));
        out.put_slice(&body);
    }

    /// Takes a frame off the front, without copying its rows. `None` if it is not all there.
    ///
    /// A chunk's own bytes are checked only when it is [read](RowsChunk::read).
    pub fn take(bytes: &mut Bytes) -> Result<Option<Self>, Malformed> {
        let Some(length) = length(bytes)?.filter(|length| *length <= bytes.len()) else {
            return Ok(None);
        };
        Self::parse(bytes.split_to(length)).map(Some)
    }

    /// `frame` is as long as [`length`] says.
    fn parse(mut frame: Bytes) -> Result<Self, Malformed> {
        let frame = &mut frame;
        Ok(match frame.get_u8() {
            OPEN => {
                let (version, id, term) =
                    (frame.get_u8(), BatchId(frame.get_u64()), frame.get_u64());
                let kind = Kind::from_byte(frame.get_u8()).filter(|_| version == VERSION);
                let (kind, submit) = (kind.ok_or(Malformed::Format)?, SubmitName(array(frame)));
                Self::Open(Open { id, term, kind, submit })
            }
            ROWS => {
                let (first_row, count) = (frame.get_u32(), frame.get_u32());
                let encoding = Encoding::from_byte(frame.get_u8()).ok_or(Malformed::Format)?;
                let (_length, checksum) = (frame.get_u32(), array(frame));
                if !(1..=RowsChunk::MAX_ROWS.min(u32::MAX - first_row)).contains(&count) {
                    return Err(Malformed::Format);
                }
                Self::Rows(RowsChunk {
                    first_row,
                    count,
                    encoding,
                    checksum,
                    bytes: frame.slice(4..),
                })
            }
            // A copy, since it outlives the buffer that the rows came in.
            NOTE => Self::Note(Note::new(text(frame)?.to_vec()).map_err(|_| Malformed::Format)?),
            FLOWS => {
                let flows = str::from_utf8(text(frame)?).ok().and_then(|text| text.parse().ok());
                Self::Flows(flows.ok_or(Malformed::Format)?)
            }
            CLOSE => Self::Close(Close {
                ticket: frame.get_u64(),
                rows: frame.get_u32(),
                digest: array(frame),
                closed_ms: optional(frame)?.map(u64::from_be_bytes),
                after: optional(frame)?.map(u128::from_be_bytes).map(|joined| After {
                    id: BatchId((joined >> 64) as u64),
                    ticket: joined as u64,
                }),
                after_rows: optional(frame)?,
            }),
            ABORT => Self::Abort,
            _ => Self::KeepAlive,
        })
    }
}

/// The length of the frame that `bytes` begins with, once its head is there and passes its checksum.
fn length(bytes: &[u8]) -> Result<Option<usize>, Malformed> {
    let head_bytes = match bytes.first() {
        None => return Ok(None),
        Some(&OPEN) => 1 + 1 + 8 + 8 + 1 + 16 + 4,
        Some(&ROWS) => ROWS_HEAD_BYTES,
        Some(&(NOTE | FLOWS)) => TEXT_HEAD_BYTES,
        Some(&CLOSE) => 1 + 8 + 4 + 32 + 9 + 17 + 33 + 4,
        Some(&(ABORT | KEEP_ALIVE)) => 1 + 4,
        Some(_) => return Err(Malformed::Format),
    };
    let Some(head) = bytes.get(..head_bytes) else { return Ok(None) };
    let (checked, mut checksum) = head.split_at(head_bytes - 4);
    if crc32fast::hash(checked) != checksum.get_u32() {
        return Err(Malformed::Checksum);
    }
    let body_bytes = match head[0] {
        ROWS => (&head[10..]).get_u32(),
        NOTE | FLOWS => (&head[1..]).get_u32(),
        _ => 0,
    };
    Ok(Some(head_bytes + body_bytes as usize))
}

fn put_text_head(out: &mut Vec<u8>, kind: u8, body: &[u8]) {
    out.put_u8(kind);
    out.put_u32(body.len() as u32);
    out.put_u32(crc32fast::hash(body));
}

/// The body of a note or of flows.
fn text(frame: &mut Bytes) -> Result<&[u8], Malformed> {
    let _length = frame.get_u32();
    let checksum = frame.get_u32();
    let body = &frame[4..];
    (crc32fast::hash(body) == checksum).then_some(body).ok_or(Malformed::Checksum)
}

fn put_optional<const N: usize>(out: &mut Vec<u8>, value: Option<[u8; N]>) {
    out.put_u8(value.is_some().into());
    out.put_slice(&value.unwrap_or([0; N]));
}

fn optional<const N: usize>(frame: &mut Bytes) -> Result<Option<[u8; N]>, Malformed> {
    match (frame.get_u8(), array(frame)) {
        (0, value) if value == [0; N] => Ok(None),
        (1, value) => Ok(Some(value)),
        _ => Err(Malformed::Format),
    }
}

fn array<const N: usize>(frame: &mut Bytes) -> [u8; N] {
    let mut array = [0; N];
    frame.copy_to_slice(&mut array);
    array
}

/// Cuts frames from a body that is still arriving.
#[derive(Default)]
pub struct FrameReader {
    uncut: BytesMut,
}

impl FrameReader {
    /// Takes the body's next bytes, and gives the frames that they complete.
    pub fn push(&mut self, bytes: &[u8]) -> Result<Vec<Frame>, Malformed> {
        self.uncut.extend_from_slice(bytes);
        let mut frames = Vec::new();
        while let Some(length) = length(&self.uncut)? {
            if length > ROWS_HEAD_BYTES + MAX_CHUNK_BYTES {
                return Err(Malformed::Format);
            } else if length > self.uncut.len() {
                break;
            }
            frames.push(Frame::parse(self.uncut.split_to(length).freeze())?);
        }
        Ok(frames)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChunkTable, Row, RowsBuilder, Sign};

    fn frames(rows: u128) -> Vec<Frame> {
        let mut builder = RowsBuilder::new(Kind::Changes);
        for amount in 0..rows {
            let asset = "BTC".parse().unwrap();
            builder.push(Row { account: "a", asset, sign: Sign::Plus, amount }).unwrap();
        }
        let (rows, mut table) = (builder.finish(), ChunkTable::default());
        rows.to_chunks().for_each(|chunk| table.push(&chunk));
        assert_eq!(table.digest(Kind::Changes), rows.digest(), "both calls name rows alike");
        let open =
            Open { id: BatchId(7), term: 2, kind: Kind::Changes, submit: SubmitName([9; 16]) };
        let close = Close {
            ticket: 5,
            rows: rows.count(),
            digest: rows.digest(),
            closed_ms: Some(0),
            after: Some(After { id: BatchId(6), ticket: 4 }),
            after_rows: None,
        };
        let note = Frame::Note(Note::new("offsets").unwrap());
        let flows = Frame::Flows("BTC=-1.5,ETH=2".parse().unwrap());
        let ends = [Frame::KeepAlive, note, flows, Frame::Close(close), Frame::Abort];
        [Frame::Open(open)]
            .into_iter()
            .chain(rows.to_chunks().map(Frame::Rows))
            .chain(ends)
            .collect()
    }

    fn encode(frames: &[Frame]) -> Vec<u8> {
        frames.iter().flat_map(Frame::encode).collect()
    }

    #[test]
    fn frames_come_back_wherever_the_bytes_are_split() {
        for sent in [0, 1, 512, 1500].map(frames) {
            let encoded = encode(&sent);
            for step in [1, 7, 5000, encoded.len()] {
                let mut reader = FrameReader::default();
                let read = encoded.chunks(step).flat_map(|part| reader.push(part).unwrap());
                assert_eq!(Vec::from_iter(read), sent);
            }
            let mut whole = Bytes::from(encoded);
            assert!(std::iter::from_fn(|| Frame::take(&mut whole).unwrap()).eq(sent));
        }
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        let sent = frames(2);
        let encoded = encode(&sent);
        for bit in 0..8 * encoded.len() {
            let mut damaged = encoded.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let read = FrameReader::default().push(&damaged).unwrap_or_default();
            let is_intact = |frame: &&Frame| match frame {
                Frame::Rows(chunk) => chunk.read(Kind::Changes, &mut Vec::new()).is_ok(),
                _ => true,
            };
            assert!(read.iter().filter(is_intact).count() < sent.len(), "bit {bit}");
        }
    }
}
