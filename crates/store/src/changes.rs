//! The one reader of changes. It takes each from the largest block that has it, and goes down as far
//! as the batches' own objects where a block is not made yet or is damaged.

use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootbook_protocol::{BatchNumber, Digest, Encoded, Header, Record, Tag};

use crate::batches::read_slices;
use crate::error::{HistoryError, require};
use crate::front::{Front, check_chain};
use crate::names::{Layer, Name};
use crate::prefix::Prefix;
use crate::spans::{Level, Run, Span};
use crate::store::HistoryStore;
use crate::stretch::{Form, RawSink, Sink, Stretch, decoding};
use crate::versions::{Version, in_order};

const SPANS_AT_ONCE: usize = 32;

#[derive(Clone, Copy)]
struct Wanted<'a> {
    first: BatchNumber,
    last: BatchNumber,
    prefixes: &'a [Prefix],
    /// It may be given other batches too.
    sink: RawSink<'a>,
    /// From that of `first` on, if they are at hand. Each spares a read.
    fronts: &'a [Front],
}

fn check_deltas(run: Run, batches: &RangeInclusive<BatchNumber>) -> Result<(), HistoryError> {
    let ends = [*batches.start(), *batches.end()];
    match ends.into_iter().find(|&batch| run.span_of(Level::Small, batch).is_none()) {
        Some(outside) if !batches.is_empty() => Err(HistoryError::Missing(Name::Batch(outside))),
        _ => Ok(()),
    }
}

fn within(batches: RangeInclusive<BatchNumber>, sink: Sink<'_>) -> impl Fn(&[Version]) + Sync {
    move |found| {
        let is_outside = |version: &Version| !batches.contains(&version.batch);
        found.split(is_outside).filter(|inside| !inside.is_empty()).for_each(sink);
    }
}

impl HistoryStore {
    /// Every change of these entries in `batches`, by batch and all in memory.
    ///
    /// Blocks were checked against the signed headers when they were made, and here only against
    /// their checksums. To convince somebody else, [prove](Self::prove) the balances too.
    pub async fn changes(
        &self,
        run: Run,
        batches: RangeInclusive<BatchNumber>,
        tags: &[Tag],
    ) -> Result<Vec<Version>, HistoryError> {
        let mut versions = self.gather(run, batches, &Prefix::of_tags(tags)).await?;
        versions.retain(|version| tags.contains(&version.record.tag));
        versions.sort_by_key(|version| version.batch);
        Ok(versions)
    }

    /// One slice of each delta from `first` to the batch of `last`, byte for byte as it was signed.
    ///
    /// This reads the slice's share of every block that it touches, so ask for many batches at once.
    pub async fn deltas(
        &self,
        run: Run,
        first: BatchNumber,
        last: &Header,
        slice: usize,
    ) -> Result<Vec<Bytes>, HistoryError> {
        check_deltas(run, &(first..=last.batch))?;
        let spans = run.spans(Level::Small, first..=last.batch);
        let fronts = spans.into_iter().map(|span| {
            self.claimed_fronts(span, span.first.max(first), span.last.min(last.batch))
        });
        let prefix = [Prefix::new(self.slicing.bits(), slice as u64)];
        let (fronts, versions) =
            try_join(try_join_all(fronts), self.gather(run, first..=last.batch, &prefix)).await?;
        let fronts: Vec<_> = fronts.into_iter().flatten().collect();
        check_chain(&fronts, last.hash())?;

        let mut deltas: Vec<_> =
            fronts.iter().map(|front| front.slice_head(slice).encode()).collect();
        for version in versions {
            version.record.write(&mut deltas[(version.batch - first) as usize]);
        }
        for (front, delta) in fronts.iter().zip(&deltas) {
            let is_signed = Digest::of(delta) == front.published.table[slice].open;
            require(is_signed, || format!("slice {slice} of batch {}", front.header().batch))?;
        }
        Ok(deltas.into_iter().map(Bytes::from).collect())
    }

    pub(crate) async fn gather(
        &self,
        run: Run,
        batches: RangeInclusive<BatchNumber>,
        prefixes: &[Prefix],
    ) -> Result<Vec<Version>, HistoryError> {
        let versions = Mutex::new(Vec::new());
        self.read_changes(run, batches, prefixes, &|found| versions.lock().extend(found)).await?;
        Ok(in_order(versions.into_inner()))
    }

    /// Gives `sink` every change in `batches` under `prefixes`, which are of one depth and in order.
    pub(crate) async fn read_changes(
        &self,
        run: Run,
        batches: RangeInclusive<BatchNumber>,
        prefixes: &[Prefix],
        sink: Sink<'_>,
    ) -> Result<(), HistoryError> {
        let sink = within(batches.clone(), sink);
        self.read_stretches(run, batches, prefixes, &decoding(prefixes, &sink)).await
    }

    /// The same for the stretches that have them, and may have others too.
    pub(crate) async fn read_stretches(
        &self,
        run: Run,
        batches: RangeInclusive<BatchNumber>,
        prefixes: &[Prefix],
        sink: RawSink<'_>,
    ) -> Result<(), HistoryError> {
        check_deltas(run, &batches)?;
        let wanted =
            Wanted { first: *batches.start(), last: *batches.end(), prefixes, sink, fronts: &[] };
        self.read_spans(run.spans(Level::Large, batches.clone()), wanted).await
    }

    /// Gives `sink` the stretches that a block's part is made from. A run may have been ended inside a
    /// damaged block, whose other parts still reach further, so they may have later batches too.
    pub(crate) async fn read_sources(
        &self,
        span: Span,
        fronts: &[Front],
        prefix: Prefix,
        sink: RawSink<'_>,
    ) -> Result<(), HistoryError> {
        self.read_below(
            span,
            Wanted { first: span.first, last: span.last, prefixes: &[prefix], sink, fronts },
        )
        .await
    }

    fn read_spans<'a>(
        &'a self,
        mut spans: Vec<Span>,
        wanted: Wanted<'a>,
    ) -> BoxFuture<'a, Result<(), HistoryError>> {
        spans.retain(|span| span.first <= wanted.last && wanted.first <= span.last);
        let reads = stream::iter(spans).map(move |span| self.read_span(span, wanted));
        reads.buffer_unordered(SPANS_AT_ONCE).try_collect().boxed()
    }

    async fn read_span(&self, span: Span, wanted: Wanted<'_>) -> Result<(), HistoryError> {
        let block = Layer::of(span);
        let from_block = async {
            self.read_chunks(block, &self.manifest(block).await?, wanted.prefixes, wanted.sink)
                .await
        };
        match from_block.await {
            Err(failure) if failure.calls_for_another_copy() => {
                self.read_below(span, wanted).await.map_err(|next| failure.then(next))
            }
            answer => answer,
        }
    }

    async fn read_below(&self, span: Span, wanted: Wanted<'_>) -> Result<(), HistoryError> {
        match span.level.below() {
            Some(level) => self.read_spans(span.split(level), wanted).await,
            None => {
                let batches = span.first.max(wanted.first).through(span.last.min(wanted.last));
                try_join_all(batches.map(|batch| self.read_batch(batch, wanted))).await.map(drop)
            }
        }
    }

    async fn read_batch(&self, batch: BatchNumber, wanted: Wanted<'_>) -> Result<(), HistoryError> {
        let slices = (wanted.prefixes.iter())
            .map(|prefix| prefix.numbers_at(self.slicing.bits()))
            .reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
            .unwrap_or_default();
        let range = slices.start as usize..slices.end as usize;
        let found = match wanted.fronts.get((batch - wanted.first) as usize) {
            Some(front) => {
                let read = |stored| read_slices(stored, front, range.clone());
                self.get(Name::Batch(batch), 0, read).await?
            }
            None => self.claimed_batch(batch, range).await?.1,
        };
        for (slice, bytes) in slices.zip(found) {
            let prefix = Prefix::new(self.slicing.bits(), slice);
            (wanted.sink)(Stretch { bytes, form: Form::Slice, prefix, first: batch })
                .map_err(|error| HistoryError::damaged(Name::Batch(batch), error))?;
        }
        Ok(())
    }
}
