//! Copies of one slice that a rebuild can start from. None is believed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rootbook_feed::{FeedError, Piece};
use rootbook_io::Lane;
use rootbook_protocol::{BatchNumber, Form, OpenRecord, Record};
use rootbook_replica::{PieceReader, Reader};
use rootbook_rpc::{Peer, Route};

use crate::Past;

/// About a MiB.
pub const STRETCH_RECORDS: usize = 16_384;
const SILENCE: Duration = Duration::from_secs(10);

/// A slice on this node's own disk.
pub trait Stored: Send + Sync {
    fn slice(&self) -> usize;
    fn batch(&self) -> BatchNumber;
    fn count(&self) -> u64;
    /// Up to `limit` records from the `first` on. Blocks.
    fn records(&self, first: u64, limit: usize) -> io::Result<Vec<OpenRecord>>;
}

impl Stored for rootbook_store::Piece<OpenRecord> {
    fn slice(&self) -> usize {
        self.slice()
    }

    fn batch(&self) -> BatchNumber {
        self.batch()
    }

    fn count(&self) -> u64 {
        self.count()
    }

    fn records(&self, first: u64, limit: usize) -> io::Result<Vec<OpenRecord>> {
        self.records(first, limit).map_err(io::Error::other)
    }
}

/// The live store's segments that have not been folded past `batch`.
pub fn live_segments(reader: &Reader, batch: BatchNumber) -> Vec<Arc<dyn Stored>> {
    let slices = reader.newest().map_or(0, |newest| newest.published().table.len());
    let segments = (0..slices).filter_map(|slice| reader.segment(slice));
    let usable = segments.filter(|segment| segment.batch() <= batch);
    usable.map(|segment| Arc::new(segment) as _).collect()
}

#[derive(Clone)]
pub enum Base {
    Stored(Arc<dyn Stored>),
    Pinned {
        server: Peer,
        batch: BatchNumber,
    },
    /// The ledger's snapshot piece, which was at `batch` when last seen and keeps moving on.
    Snapshot {
        attempt: usize,
        batch: BatchNumber,
    },
}

pub enum Reading {
    Stored { stored: Arc<dyn Stored>, next: u64 },
    Arriving(PieceReader),
}

impl Base {
    pub fn batch(&self) -> BatchNumber {
        match self {
            Self::Stored(stored) => stored.batch(),
            Self::Pinned { batch, .. } | Self::Snapshot { batch, .. } => *batch,
        }
    }

    pub async fn open(&self, past: &Past, slice: usize) -> Result<Reading, FeedError> {
        let piece = match self {
            Self::Stored(stored) => return Ok(Reading::Stored { stored: stored.clone(), next: 0 }),
            Self::Snapshot { attempt, .. } => past.feed.piece(Form::Open, slice, *attempt).await?,
            Self::Pinned { server, batch } => {
                let path = Route::PinSlice.with(&[batch, &slice]);
                let reply = server.get(&path).send().await;
                let failed = |error| FeedError::Unavailable(format!("{}: {error}", server.name()));
                let chunks = reply.map_err(failed)?.into_stream(SILENCE);
                Piece { source: server.name().into(), chunks }
            }
        };
        PieceReader::open(piece, Form::Open, slice).await.map(Reading::Arriving)
    }
}

impl Reading {
    pub fn batch(&self) -> BatchNumber {
        match self {
            Self::Stored { stored, .. } => stored.batch(),
            Self::Arriving(piece) => piece.head.batch,
        }
    }

    /// The next records, or `None` after the last.
    pub async fn next(&mut self, past: &Past) -> io::Result<Option<Vec<OpenRecord>>> {
        match self {
            Self::Stored { stored, next } if *next >= stored.count() => Ok(None),
            Self::Stored { stored, next } => {
                let (stored, first) = (stored.clone(), *next);
                *next += STRETCH_RECORDS as u64;
                let read = move || stored.records(first, STRETCH_RECORDS);
                past.workers.run(Lane::Disk, read).await.map(Some)
            }
            Self::Arriving(piece) => {
                let bytes = piece.next().await.map_err(io::Error::other)?;
                Ok(bytes.map(|bytes| decode_records(&bytes)))
            }
        }
    }
}

pub fn decode_records(bytes: &[u8]) -> Vec<OpenRecord> {
    bytes.chunks_exact(OpenRecord::BYTES).map(OpenRecord::read).collect()
}
