//! Serving snapshot pieces, straight from the segments.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, stream};
use rootbook_engine::{Error, Piece};
use rootbook_feed::Chunks;
use rootbook_hash::Lanes;
use rootbook_io::{Host, Lane, Workers};
use rootbook_protocol::{
    AssetList, BatchNumber, BlindRecord, Encoded, Form, OpenRecord, Record, Secret,
};
use rootbook_protocol::{Blinder, LedgerId, SliceHead};
use rootbook_rpc::Refusal;

use crate::Reader;

/// Half a MiB at a time, so that a hundred downloads hold little memory.
const CHUNK_RECORDS: usize = 8192;

/// Where a slice's blinder at a published batch comes from.
pub trait Blinders: Send + Sync {
    fn of(
        &self,
        ledger: LedgerId,
        batch: BatchNumber,
        slice: usize,
    ) -> BoxFuture<'_, Result<Blinder, Refusal>>;
}

impl Blinders for Secret {
    fn of(
        &self,
        ledger: LedgerId,
        batch: BatchNumber,
        slice: usize,
    ) -> BoxFuture<'_, Result<Blinder, Refusal>> {
        ready(Ok(self.blinder(&ledger, batch, slice))).boxed()
    }
}

/// A ledger node's pieces, or a worker's. They trail the newest batch by a whole
/// window, because compaction does.
pub struct Pieces {
    workers: Arc<dyn Workers>,
    reader: Reader,
    blinders: Box<dyn Blinders>,
}

impl Pieces {
    pub fn new(host: &Host, reader: Reader, blinders: impl Blinders + 'static) -> Self {
        Self { workers: host.workers.clone(), reader, blinders: Box::new(blinders) }
    }

    async fn start(&self, form: Form, slice: usize) -> Result<Chunks, Refusal> {
        let newest = self.reader.newest();
        let newest = newest.ok_or_else(|| Refusal::unavailable("this node holds no tree yet"))?;
        let tree = self.reader.slice(slice).ok_or_else(|| Refusal::bad_request("no such slice"))?;
        if self.reader.damaged_slices().contains(&slice) {
            return Err(Refusal::unavailable("this node's slice is being repaired"));
        }
        let piece = tree.piece();
        if piece.batch() > newest.published().batch() {
            return Err(Refusal::unavailable("this node is catching up"));
        }
        let (ledger, assets) = (newest.published().header().ledger, newest.assets().clone());
        let blinder = match form {
            Form::Open => Some(self.blinders.of(ledger, piece.batch(), slice).await?),
            Form::Blind => None,
        };
        let head = SliceHead { batch: piece.batch(), slice, count: piece.count(), blinder };

        let (workers, reader) = (self.workers.clone(), self.reader.clone());
        let chunks = stream::iter((0..piece.count()).step_by(CHUNK_RECORDS)).map(move |first| {
            let (piece, assets, reader) = (piece.clone(), assets.clone(), reader.clone());
            workers.run(Lane::Background, move || {
                encode_chunk(&piece, first, form, &assets)
                    .inspect_err(|error| reader.found_damage(slice, error))
                    .map_err(io::Error::other)
            })
        });
        // One chunk is made while the one before is sent.
        Ok(stream::once(ready(Ok(head.encode().into()))).chain(chunks.buffered(2)).boxed())
    }
}

impl rootbook_feed::Pieces for Pieces {
    fn piece(&self, form: Form, slice: usize) -> BoxFuture<'_, Result<Chunks, Refusal>> {
        self.start(form, slice).boxed()
    }
}

fn encode_chunk(
    piece: &Piece<OpenRecord>,
    first: u64,
    form: Form,
    assets: &AssetList,
) -> Result<Bytes, Error> {
    if form == Form::Open {
        return Ok(piece.encoded(first, CHUNK_RECORDS)?);
    }
    let records = Lanes::fastest().blind(&piece.records(first, CHUNK_RECORDS)?, assets)?;
    let mut chunk = Vec::with_capacity(records.len() * BlindRecord::BYTES);
    records.iter().for_each(|record| record.write(&mut chunk));
    Ok(chunk.into())
}
