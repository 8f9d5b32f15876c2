//! What proof servers say to each other on the stream that `GET /v1/shares` opens.
//!
//! ```text
//! frame    = u32 length ‖ message
//! question = u64 id ‖ u64 batch to wait for ‖ a request for proofs. The id alone withdraws it.
//! answer   = u64 id ‖ (0 ‖ u64 newest batch, or 1 ‖ answer ‖ its assets, or 2 ‖ u16 status ‖ text)
//! ```
//!
//! Answers come in any order. A holder that is at work on one sends empty frames meanwhile.

use bytes::Bytes;
use rootbook_io::Stream;
use rootbook_protocol::{
    Asset, BatchNumber, DecodeError, Encoded, ProofAnswer, ProofRequest, Reader, Tag,
};
use rootbook_rpc::{Refusal, StatusCode};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::prover::proving::Proved;

pub const QUESTION_LIMIT_BYTES: usize = 64 * 1024;
/// The most tags, each 256 levels down, come to about half of this.
pub const ANSWER_LIMIT_BYTES: usize = 16 << 20;
const BEHIND: u8 = 0;
const PROVED: u8 = 1;
const REFUSED: u8 = 2;

pub type Frames = Framed<Box<dyn Stream>, LengthDelimitedCodec>;

pub fn frames(stream: Box<dyn Stream>) -> Frames {
    /// A round's worth of answers is read and written in one call.
    const BUFFER_BYTES: usize = 64 * 1024;
    let codec = LengthDelimitedCodec::builder().max_frame_length(ANSWER_LIMIT_BYTES).new_codec();
    Framed::with_capacity(stream, codec, BUFFER_BYTES)
}

/// A message's id, and the rest of it.
pub fn split_id(mut message: Bytes) -> Option<(u64, Bytes)> {
    let id = u64::from_be_bytes(*message.first_chunk()?);
    Some((id, message.split_off(size_of::<u64>())))
}

pub struct Question {
    pub batch: BatchNumber,
    /// The earliest batch that would do instead.
    pub at_least: BatchNumber,
    pub tags: Vec<Tag>,
}

impl Question {
    /// With `may_wait`, the holder waits briefly for `at_least`.
    pub fn encode(&self, id: u64, may_wait: bool) -> Bytes {
        let mut out = Vec::with_capacity(64 + size_of_val(&self.tags[..]));
        out.extend(id.to_be_bytes());
        out.extend(if may_wait { self.at_least } else { BatchNumber::GENESIS }.to_be_bytes());
        ProofRequest { batch: Some(self.batch), tags: self.tags.clone() }.write(&mut out);
        out.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Refusal> {
        let unreadable = || Refusal::bad_request("the question cannot be read");
        let (at_least, request) = bytes.split_first_chunk().ok_or_else(unreadable)?;
        let request = Some(request).filter(|it| it.len() <= QUESTION_LIMIT_BYTES);
        let request = ProofRequest::decode(request.ok_or_else(unreadable)?);
        let ProofRequest { batch, tags } = request.map_err(Refusal::bad_request)?;
        let batch = batch.ok_or_else(unreadable)?;
        Ok(Self { batch, at_least: BatchNumber::from_be_bytes(*at_least), tags })
    }
}

pub enum Share {
    Proved(Proved),
    Behind { newest: BatchNumber },
}

impl Share {
    /// A batch that the holder has reached.
    pub fn batch(&self) -> BatchNumber {
        match self {
            Self::Proved(proved) => proved.answer.batch,
            Self::Behind { newest } => *newest,
        }
    }

    pub fn encode(id: u64, answer: &Result<Self, Refusal>) -> Bytes {
        /// A lone proof among some billions of entries fits.
        const USUAL_BYTES: usize = 1280;
        let mut out = Vec::with_capacity(USUAL_BYTES);
        out.extend(id.to_be_bytes());
        match answer {
            Ok(Self::Behind { newest }) => {
                out.push(BEHIND);
                out.extend(newest.to_be_bytes());
            }
            Ok(Self::Proved(Proved { answer, entries })) => {
                out.push(PROVED);
                answer.write(&mut out);
                for name in entries.iter().map(|(_, asset)| asset.as_bytes()) {
                    out.push(name.len() as u8);
                    out.extend(name);
                }
            }
            Err(refusal) => {
                out.push(REFUSED);
                out.extend(refusal.status.as_u16().to_be_bytes());
                out.extend(refusal.message.as_bytes());
            }
        }
        out.into()
    }

    /// The answer to a question about `tags`, after its id.
    pub fn decode(bytes: &[u8], tags: &[Tag]) -> Result<Self, Refusal> {
        if let [REFUSED, high, low, message @ ..] = bytes {
            let status = StatusCode::from_u16(u16::from_be_bytes([*high, *low]));
            let message = String::from_utf8_lossy(message);
            return Err(Refusal::new(status.map_err(Refusal::unavailable)?, message));
        }
        Self::read(Reader::new(bytes), tags).map_err(Refusal::unavailable)
    }

    fn read(mut reader: Reader<'_>, tags: &[Tag]) -> Result<Self, DecodeError> {
        let share = if reader.flag()? {
            let answer = ProofAnswer::read(&mut reader)?;
            let entry = |&tag: &Tag| {
                let length = reader.u8()?.into();
                let asset = Asset::new(reader.take(length)?);
                Ok((tag, asset.map_err(|_| DecodeError::Invalid("an asset's name is invalid"))?))
            };
            let entries = tags.iter().map(entry).collect::<Result<_, DecodeError>>()?;
            Self::Proved(Proved { answer, entries })
        } else {
            Self::Behind { newest: BatchNumber(reader.u64()?) }
        };
        reader.finish().map(|()| share)
    }
}
