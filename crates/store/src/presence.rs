//! Whether the store has every object that a batch's entries rest on. It reads manifests and listings,
//! and no entry, so only a rebuild or a check finds damage within an object.

use std::ops::RangeInclusive;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rootbook_protocol::BatchNumber;

use crate::entries::snapshots_before;
use crate::error::HistoryError;
use crate::names::{Layer, Life, Name};
use crate::spans::{Level, Run, Span};
use crate::store::HistoryStore;

const SPANS_AT_ONCE: usize = 8;

impl HistoryStore {
    /// Fails with an object that is lost, unless others have the same history.
    pub async fn require_objects_of(
        &self,
        run: Run,
        batch: BatchNumber,
    ) -> Result<(), HistoryError> {
        let usual = snapshots_before(run, batch);
        let base = match self.first_whole(&usual, batch).await {
            Err(failure) if failure.calls_for_another_copy() => {
                let others = self.other_snapshots(run, batch, &usual).await?;
                self.first_whole(&others, batch).await.map_err(|next| next.then(failure))?
            }
            found => found?,
        };
        let batches = base + 1..=batch;
        self.require_deltas(run.spans(Level::Large, batches.clone()), &batches).await
    }

    /// The first batch of `run` up to `last` that has a whole lasting snapshot.
    pub async fn first_with_snapshot(
        &self,
        run: Run,
        last: BatchNumber,
    ) -> Result<Option<BatchNumber>, HistoryError> {
        let mut next = Some(run.base);
        while let Some(batch) = next.filter(|&batch| batch <= last) {
            match self.require_parts(Layer::Snapshot(Life::Lasting, batch)).await {
                Err(failure) if failure.calls_for_another_copy() => {}
                whole => return whole.map(|()| Some(batch)),
            }
            next = self.next_snapshot(Life::Lasting, batch).await?;
        }
        Ok(None)
    }

    async fn first_whole(
        &self,
        snapshots: &[Layer],
        batch: BatchNumber,
    ) -> Result<BatchNumber, HistoryError> {
        let mut failure = HistoryError::Missing(Name::Batch(batch));
        for &snapshot in snapshots {
            match self.require_parts(snapshot).await {
                Err(next) if next.calls_for_another_copy() => failure = failure.then(next),
                whole => return whole.map(|()| snapshot.batch()),
            }
        }
        Err(failure)
    }

    fn require_deltas<'a>(
        &'a self,
        mut spans: Vec<Span>,
        batches: &'a RangeInclusive<BatchNumber>,
    ) -> BoxFuture<'a, Result<(), HistoryError>> {
        spans.retain(|span| span.first <= *batches.end() && *batches.start() <= span.last);
        let checks = stream::iter(spans).map(move |span| self.require_span(span, batches));
        checks.buffer_unordered(SPANS_AT_ONCE).try_collect().boxed()
    }

    async fn require_span(
        &self,
        span: Span,
        batches: &RangeInclusive<BatchNumber>,
    ) -> Result<(), HistoryError> {
        let failure = match self.require_parts(Layer::of(span)).await {
            Err(failure) if failure.calls_for_another_copy() => failure,
            answer => return answer,
        };
        let below = match span.level.below() {
            Some(level) => self.require_deltas(span.split(level), batches).await,
            None => {
                let own = span.first.through(span.last).filter(|it| batches.contains(it));
                self.require_all(own.map(Name::Batch).collect()).await
            }
        };
        below.map_err(|next| failure.then(next))
    }

    async fn require_parts(&self, layer: Layer) -> Result<(), HistoryError> {
        let parts = self.manifest(layer).await?.copies.len() as u64;
        self.require_all((0..parts).map(|part| Name::Part(layer, part)).collect()).await
    }

    async fn require_all(&self, names: Vec<Name>) -> Result<(), HistoryError> {
        // A listing may lag.
        for name in self.lacking(names).await? {
            if !self.has(name).await? {
                return Err(HistoryError::Missing(name));
            }
        }
        Ok(())
    }
}
