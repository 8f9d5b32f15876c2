//! What one proof server asks another, on the members' port.
//!
//! ```text
//! POST /v1/shares?wait_for=N&heartbeat_ms=T    a proof request that names its batch
//! 200    0x00 ‖ u64 the holder's newest batch, if that is earlier; or
//!        0x01 ‖ a proof answer ‖ for each tag, u8 length ‖ its asset
//! 202    if proving takes over T: 0x02 every T, and then the same. A failure breaks it off.
//! ```

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, stream};
use rootbook_host::reached;
use rootbook_protocol::{Asset, DecodeError, Encoded, ProofAnswer, ProofRequest, Reader, Tag};
use rootbook_wire::{Call, CallError, Peer, Refusal, Reply, Request, Response, StatusCode};
use rootbook_wire::{query, read_body, reply};
use tokio::time::{Instant, timeout};

use crate::prover::Prover;
use crate::proving::Proved;

pub const PATH: &str = "/v1/shares";
const QUESTION_LIMIT_BYTES: usize = 64 * 1024;
const HEARTBEAT: u8 = 2;

pub(super) struct Question {
    pub batch: u64,
    /// The earliest batch that would do instead.
    pub at_least: u64,
    pub tags: Vec<Tag>,
}

impl Question {
    pub fn call(&self, holder: &Peer, may_wait: bool, heartbeat: Duration) -> Call {
        let wait_for = if may_wait { self.at_least } else { 0 };
        let request = ProofRequest { batch: Some(self.batch), tags: self.tags.clone() };
        let path = format!("{PATH}?wait_for={wait_for}&heartbeat_ms={}", heartbeat.as_millis());
        holder.post(&path, request.encode()).repeatable()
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

/// The share that follows the heartbeats of a 202, unless the holder falls silent first.
pub(super) async fn after_heartbeats(
    mut reply: Reply,
    silence: Duration,
) -> Result<Bytes, CallError> {
    let mut share = Vec::new();
    while let Some(chunk) = reply.chunk(silence).await? {
        let is_heartbeat = |byte: &&u8| share.is_empty() && **byte == HEARTBEAT;
        share.extend(&chunk[chunk.iter().take_while(is_heartbeat).count()..]);
        if share.len() > Share::LIMIT_BYTES {
            return Err(CallError::Malformed("the share is too long".into()));
        }
    }
    Ok(share.into())
}

/// Answers from this server's own slices, and never asks another.
pub async fn serve(prover: Arc<Prover>, request: Request) -> Result<Response, Refusal> {
    prover.require_caught_up()?;
    let under_way = prover.requests.enter()?;
    let wait_for = query(request.uri(), "wait_for")?.unwrap_or(0);
    // A server of release 0.3.0 asks for none.
    let heartbeat =
        query(request.uri(), "heartbeat_ms")?.map_or(Duration::MAX, Duration::from_millis);
    let body = read_body(request, QUESTION_LIMIT_BYTES).await?;
    let ProofRequest { batch, tags } = ProofRequest::decode(&body).map_err(Refusal::bad_request)?;
    let batch = batch.ok_or_else(|| Refusal::bad_request("a share is of a named batch"))?;

    prover.wait_if_just_ahead(wait_for, Instant::now() + prover.batch_wait).await;
    let work = async move {
        let _under_way = under_way;
        own_share(&prover, batch, tags).await.map(|share| Bytes::from(share.encode()))
    };
    let mut work = work.boxed();
    if let Ok(share) = timeout(heartbeat, &mut work).await {
        return share.map(reply::bytes);
    }
    reached!("prover: a share takes long");
    let chunks = stream::unfold(Some(work), move |work| async move {
        let mut work = work?;
        Some(match timeout(heartbeat, &mut work).await {
            Ok(share) => (share.map_err(io::Error::other), None),
            Err(_) => (Ok(Bytes::from_static(&[HEARTBEAT])), Some(work)),
        })
    });
    Ok(reply::with_status(StatusCode::ACCEPTED, reply::stream(chunks)))
}

async fn own_share(prover: &Prover, batch: u64, tags: Vec<Tag>) -> Result<Share, Refusal> {
    let newest = prover.newest()?.published().batch();
    if newest < batch {
        Ok(Share::Behind { newest })
    } else if let (Err(_), Some(pin)) = (prover.reader.pin(batch), prover.pinned.pins.get(batch)) {
        prover.pinned.share(pin, tags).await.map(Share::Proved)
    } else {
        prover.prove(prover.pin(batch)?, tags).await.map(Share::Proved)
    }
}
