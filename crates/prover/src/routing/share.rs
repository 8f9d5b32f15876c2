//! What one proof server asks another, on the members' port.
//!
//! ```text
//! POST /v1/shares?wait_for=N    a proof request that names its batch
//! answer                        0x00 ‖ u64 the holder's newest batch, if that is earlier; or
//!                               0x01 ‖ a proof answer ‖ for each tag, u8 length ‖ its asset
//! ```

use rootbook_protocol::{Asset, DecodeError, Encoded, ProofAnswer, ProofRequest, Reader, Tag};
use rootbook_wire::{Call, Peer, Refusal, Request, Response, query, read_body, reply};
use tokio::time::Instant;

use crate::prover::Prover;
use crate::proving::Proved;

pub const PATH: &str = "/v1/shares";
const QUESTION_LIMIT_BYTES: usize = 64 * 1024;

pub(super) struct Question {
    pub batch: u64,
    /// The earliest batch that would do instead.
    pub at_least: u64,
    pub tags: Vec<Tag>,
}

impl Question {
    pub fn call(&self, holder: &Peer, may_wait: bool) -> Call {
        let wait_for = if may_wait { self.at_least } else { 0 };
        let request = ProofRequest { batch: Some(self.batch), tags: self.tags.clone() };
        holder.post(&format!("{PATH}?wait_for={wait_for}"), request.encode()).repeatable()
    }
}

pub(super) enum Share {
    Proved(Proved),
    Behind { newest: u64 },
}

impl Share {
    /// The most tags, each 256 levels down, come to about half of this.
    pub const LIMIT_BYTES: usize = 16 << 20;

    /// A batch that the holder has reached.
    pub fn batch(&self) -> u64 {
        match self {
            Self::Proved(proved) => proved.answer.batch,
            Self::Behind { newest } => *newest,
        }
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = vec![matches!(self, Self::Proved(_)).into()];
        match self {
            Self::Behind { newest } => out.extend(newest.to_be_bytes()),
            Self::Proved(Proved { answer, entries }) => {
                answer.write(&mut out);
                for name in entries.iter().map(|(_, asset)| asset.as_bytes()) {
                    out.push(name.len() as u8);
                    out.extend(name);
                }
            }
        }
        out
    }

    pub fn decode(bytes: &[u8], tags: &[Tag]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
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
            Self::Behind { newest: reader.u64()? }
        };
        reader.finish().map(|()| share)
    }
}

/// Answers from this server's own slices, and never asks another.
pub async fn serve(prover: &Prover, request: Request) -> Result<Response, Refusal> {
    prover.require_caught_up()?;
    let _under_way = prover.requests.enter()?;
    let wait_for = query(request.uri(), "wait_for")?.unwrap_or(0);
    let body = read_body(request, QUESTION_LIMIT_BYTES).await?;
    let ProofRequest { batch, tags } = ProofRequest::decode(&body).map_err(Refusal::bad_request)?;
    let batch = batch.ok_or_else(|| Refusal::bad_request("a share is of a named batch"))?;

    prover.wait_if_just_ahead(wait_for, Instant::now() + prover.batch_wait).await;
    let newest = prover.newest()?.published().batch();
    let share = if newest < batch {
        Share::Behind { newest }
    } else if let (Err(_), Some(pin)) = (prover.reader.pin(batch), prover.pinned.pins.get(batch)) {
        Share::Proved(prover.pinned.share(pin, tags).await?)
    } else {
        Share::Proved(prover.prove(prover.pin(batch)?, tags).await?)
    };
    Ok(reply::bytes(share.encode()))
}
