//! Writing and reading the frames of an endless stream.

use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::stream::BoxStream;
use rootbook_protocol::{BatchNumber, FrameKind};
use rootbook_rpc::{CallError, Reply};
use tokio::time::Instant;

/// Without a least rate, a source could hold a follower for ever by sending a byte at a time.
const SLOWEST_BYTES_PER_S: f64 = 16_384.0;

/// A frame as two chunks, so that its payload is sent from where it lies.
pub(crate) fn frame(kind: FrameKind, payload: impl Into<Bytes>) -> [Bytes; 2] {
    let payload = payload.into();
    [Bytes::copy_from_slice(&kind.prefix(payload.len())), payload]
}

pub(crate) fn head_frame(batch: BatchNumber) -> [Bytes; 2] {
    frame(FrameKind::Head, batch.to_be_bytes().to_vec())
}

pub(crate) fn head_in(payload: &[u8]) -> Result<BatchNumber, CallError> {
    payload.try_into().map(BatchNumber::from_be_bytes).map_err(malformed)
}

pub(crate) struct Frames {
    reply: Reply,
    unread: Bytes,
    stall: Duration,
}

impl Frames {
    pub(crate) fn new(reply: Reply, stall: Duration) -> Self {
        Self { reply, unread: Bytes::new(), stall }
    }

    /// After an error, or if the future is dropped, the stream is of no more use.
    pub(crate) async fn next(&mut self) -> Result<(FrameKind, Bytes), CallError> {
        let prefix = self.take(FrameKind::PREFIX_BYTES).await?;
        let prefix = *prefix.first_chunk().expect("`take` gives as many bytes as asked");
        let (kind, length) = FrameKind::read_prefix(prefix).map_err(malformed)?;
        Ok((kind, self.take(length).await?))
    }

    /// Copies, because a view of the socket's buffer would keep all of that buffer alive.
    async fn take(&mut self, length: usize) -> Result<Bytes, CallError> {
        let allowed = self.stall + Duration::from_secs_f64(length as f64 / SLOWEST_BYTES_PER_S);
        let deadline = Instant::now() + allowed;
        let mut taken = BytesMut::with_capacity(length);
        while taken.len() < length {
            if self.unread.is_empty() {
                let left = deadline.saturating_duration_since(Instant::now());
                let chunk = self.reply.chunk(left.min(self.stall)).await?;
                self.unread = chunk.ok_or_else(|| malformed("an endless stream ended"))?;
            }
            let part = self.unread.len().min(length - taken.len());
            taken.extend_from_slice(&self.unread[..part]);
            self.unread.advance(part);
        }
        Ok(taken.freeze())
    }
}

/// What a stream carries beyond the plain feed, because its reader has asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Extra {
    None,
    /// Only the frequent heartbeats that the others bring too.
    Warmth,
    /// So that a relay can make short slices.
    Inserts,
    ShortSlices,
}

impl Extra {
    pub(crate) fn query(self) -> &'static str {
        match self {
            Self::None => "",
            Self::Warmth => "&extra=warm",
            Self::Inserts => "&extra=inserts",
            Self::ShortSlices => "&extra=short",
        }
    }

    /// One that is not known may be a later release's, and is passed over.
    pub(crate) fn named(name: Option<String>) -> Self {
        match name.as_deref() {
            Some("warm") => Self::Warmth,
            Some("inserts") => Self::Inserts,
            Some("short") => Self::ShortSlices,
            _ => Self::None,
        }
    }
}

pub(crate) fn malformed(problem: impl ToString) -> CallError {
    CallError::Malformed(problem.to_string())
}

/// Bytes in chunks of any size. An error means that the rest will not come.
pub type Chunks = BoxStream<'static, io::Result<Bytes>>;
