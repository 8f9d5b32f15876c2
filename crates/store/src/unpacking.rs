//! Getting signed deltas back from a block.
//!
//! A block is in order of path, so any one delta takes a pass over all of it. A pass therefore makes
//! as many deltas as its caller has memory for.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rootbook_protocol::{BatchNumber, Encoded, OpenRecord, Published, Record};

use crate::error::{HistoryError, require};
use crate::front::Front;
use crate::names::{Layer, Name};
use crate::part::Shape;
use crate::prefix::Prefix;
use crate::spans::{Level, Run, Span};
use crate::store::HistoryStore;
use crate::versions::Version;

const FRONT_OBJECTS_AT_ONCE: usize = 16;
const PARTS_AT_ONCE: usize = 8;
/// Past this, fronts cost more than another pass over a block of such small batches.
const MOST_BATCHES: u64 = 8192;

type Gathered = Result<Vec<Version>, HistoryError>;

/// The slices match the table, but the caller must still decide whether to trust the header.
#[derive(Clone)]
pub struct Unpacked {
    pub published: Published,
    pub slices: Vec<Bytes>,
}

/// One delta, while its records come in order of path.
struct Growing {
    front: Front,
    slices: Vec<Vec<u8>>,
    /// Those before it are full.
    filling: usize,
}

impl Growing {
    fn new(front: Front) -> Self {
        let begin = |slice| {
            let mut bytes = Vec::with_capacity(front.slice_bytes(slice));
            front.slice_head(slice).write(&mut bytes);
            bytes
        };
        Self { slices: (0..front.slices.len()).map(begin).collect(), front, filling: 0 }
    }

    /// False if the delta has no place left.
    fn add(&mut self, record: &OpenRecord) -> bool {
        while let Some(bytes) = self.slices.get_mut(self.filling) {
            if bytes.len() < self.front.slice_bytes(self.filling) {
                record.write(bytes);
                return true;
            }
            self.filling += 1;
        }
        false
    }

    fn finish(self) -> Result<Unpacked, HistoryError> {
        let slices = Vec::from_iter(self.slices.into_iter().map(Bytes::from));
        let Front { published, .. } = Front::of_delta(&self.front.published, &slices)?;
        Ok(Unpacked { published, slices })
    }
}

impl HistoryStore {
    /// The delta of `first`, and as many after it in the same block as fit in `most_bytes`.
    ///
    /// Decoding is most of the work, so each part's read goes through `apart`, which may give it a
    /// thread.
    pub async fn unpack<F: Future<Output = Gathered>>(
        self: &Arc<Self>,
        run: Run,
        first: BatchNumber,
        most_bytes: u64,
        apart: impl Fn(BoxFuture<'static, Gathered>) -> F,
    ) -> Result<Vec<Unpacked>, HistoryError> {
        let (block, part_depth) = self.largest_block(run, first).await?;
        let last = block.last.min(first + (MOST_BATCHES - 1));
        let fronts = self.fronts_within(run, first, last, most_bytes).await?;
        let last = first + (fronts.len() as u64 - 1);
        let changes = fronts.iter().map(Front::changes).sum();
        let depth = part_depth.max(Shape::of(changes, self.part_versions).part_depth);

        let mut deltas = Vec::from_iter(fronts.into_iter().map(Growing::new));
        let read = |prefix| {
            let store = self.clone();
            apart(async move { store.gather(run, first..=last, &[prefix]).await }.boxed())
        };
        let mut parts = stream::iter(Prefix::ROOT.at(depth)).map(read).buffered(PARTS_AT_ONCE);
        while let Some(versions) = parts.try_next().await? {
            for Version { batch, record } in versions {
                let fits = deltas[(batch - first) as usize].add(&record);
                require(fits, || format!("the delta of batch {batch}"))?;
            }
        }
        deltas.into_iter().map(Growing::finish).collect()
    }

    /// Also gives the depth of its parts. If no block is sound, it is the batch's small span.
    async fn largest_block(
        &self,
        run: Run,
        batch: BatchNumber,
    ) -> Result<(Span, usize), HistoryError> {
        let span_at =
            |level| run.span_of(level, batch).ok_or(HistoryError::Missing(Name::Batch(batch)));
        for level in [Level::Large, Level::Medium] {
            let span = span_at(level)?;
            match self.manifest(Layer::of(span)).await {
                Ok(manifest) => return Ok((span, manifest.shape.part_depth)),
                Err(failure) if failure.calls_for_another_copy() => {}
                Err(failure) => return Err(failure),
            }
        }
        Ok((span_at(Level::Small)?, 0))
    }

    /// At least that of `first`. They end early where the deltas would pass `most_bytes`, and before
    /// an object that fails, so that it keeps no earlier batch from being read.
    async fn fronts_within(
        &self,
        run: Run,
        first: BatchNumber,
        last: BatchNumber,
        most_bytes: u64,
    ) -> Result<Vec<Front>, HistoryError> {
        let mut objects = stream::iter(run.spans(Level::Small, first..=last))
            .map(|span| self.packed_fronts(span, span.first.max(first), span.last.min(last)))
            .buffered(FRONT_OBJECTS_AT_ONCE);
        let mut fronts = Vec::new();
        let mut bytes = 0;
        while let Some(object) = objects.next().await {
            if object.is_err() && !fronts.is_empty() {
                break;
            }
            for front in object? {
                bytes += Front::bytes(self.slicing) + front.changes() * OpenRecord::BYTES as u64;
                if bytes > most_bytes && !fronts.is_empty() {
                    return Ok(fronts);
                }
                fronts.push(front);
            }
        }
        Ok(fronts)
    }
}
