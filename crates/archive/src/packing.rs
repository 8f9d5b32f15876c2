//! Making a block from the level below, and proving it right before anything relies on it.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootbook_hash::{Growing, Lanes};
use rootbook_protocol::{Digest, Encoded, Header, Record};

use crate::error::{HistoryError, require};
use crate::front::{Front, check_chain};
use crate::layers::Manifest;
use crate::merging::{Source, merge};
use crate::names::{Layer, Name};
use crate::part::Shape;
use crate::prefix::Prefix;
use crate::spans::{Level, Run, Span};
use crate::store::HistoryStore;
use crate::stretch::Stretch;
use crate::versions::Version;

const FRONT_OBJECTS_AT_ONCE: usize = 32;
/// One is sorted or hashed while another is on its way.
const PARTS_AT_ONCE: usize = 2;
/// A check hashes once it has this many records, which a core's cache holds, or this many for each batch.
const HASHED_AT_ONCE: u64 = 8192;
const HASHED_FOR_EACH: u64 = 8;

#[derive(Clone, Copy)]
enum Parts<'a> {
    /// A large block takes hours, so a try goes on where the last one stopped.
    Missing,
    All,
    AllFrom(&'a HistoryStore, Run),
}

/// One slice of each of a span's deltas, from the last batch to the first.
#[derive(Default)]
struct Signed {
    heads: Vec<Vec<u8>>,
    digests: Vec<Digest>,
}

impl HistoryStore {
    /// Makes the block of `span`, whose last batch has the header `last`. Its small spans must have
    /// been packed. It holds two parts in memory at a time.
    ///
    /// When it returns, the block has been read back and has given every signed delta, so what it
    /// replaces may go. While that is still there, calling again mends a damaged block.
    pub async fn pack(&self, span: Span, last: &Header) -> Result<(), HistoryError> {
        match self.pack_parts(span, last, Parts::Missing).await {
            Err(failure) if failure.calls_for_mending() => {
                self.pack_parts(span, last, Parts::All).await
            }
            answer => answer,
        }
    }

    /// The same from a `run` of another store, which need not be trusted.
    pub(crate) async fn pack_from(
        &self,
        source: &Self,
        run: Run,
        span: Span,
        last: &Header,
    ) -> Result<(), HistoryError> {
        self.pack_parts(span, last, Parts::AllFrom(source, run)).await
    }

    async fn pack_parts(
        &self,
        span: Span,
        last: &Header,
        parts: Parts<'_>,
    ) -> Result<(), HistoryError> {
        assert_eq!(span.last, last.batch);
        let fronts = &match span.level {
            Level::Small => self.pack_fronts(span, last).await?,
            Level::Medium | Level::Large => Vec::new(),
        };
        let mut changes = 0;
        self.each_front(span, last, |front| changes += front.changes()).await?;

        let block = Layer::of(span);
        let shape = Shape::of(changes, self.part_versions);
        let pack = |prefix: Prefix| async move {
            let name = Name::Part(block, prefix.number());
            if matches!(parts, Parts::Missing) && self.has_only_first_copy(name).await? {
                return Ok(0);
            }
            if let Parts::AllFrom(source, run) = parts {
                let versions = source.gather(run, span.batches(), &[prefix]).await?;
                return self.put_part(block, shape, prefix, &versions).await;
            }
            let sources = Mutex::new(Vec::new());
            let sink = &|stretch| Source::of(stretch).map(|source| sources.lock().push(source));
            self.read_sources(span, fronts, prefix, sink).await?;
            let bytes =
                merge(self.part(block, shape, prefix), span.batches(), sources.into_inner());
            let bytes = bytes
                .map_err(|error| HistoryError::Mismatch(format!("a source of {name} ({error})")))?;
            self.put(name, bytes).await
        };
        let packs = stream::iter(Vec::from_iter(Prefix::ROOT.at(shape.part_depth))).map(pack);
        let copies = packs.buffered(PARTS_AT_ONCE).try_collect().await?;
        let manifest = Manifest { shape, copies, top: None };
        self.check_block(span, last, &manifest).await?;
        self.check_preambles(block, &manifest).await?;
        // A crash before this leaves parts that no reader looks at, and that the next try finds.
        self.put_manifest(block, &manifest).await
    }

    async fn has_only_first_copy(&self, name: Name) -> Result<bool, HistoryError> {
        Ok(self.objects.read_range(&name.of_copy(0), 0..1).await?.is_some()
            && self.objects.read_range(&name.of_copy(1), 0..1).await?.is_none())
    }

    pub(crate) async fn pack_fronts(
        &self,
        span: Span,
        last: &Header,
    ) -> Result<Vec<Front>, HistoryError> {
        let fronts = self.claimed_fronts(span, span.first, span.last).await?;
        check_chain(&fronts, last.hash())?;
        let bytes = fronts.iter().flat_map(Front::encode).collect();
        self.put(Name::Fronts(span.first), bytes).await.map(|_| fronts)
    }

    /// Reads the whole block, which must give every signed delta.
    pub(crate) async fn check_block(
        &self,
        span: Span,
        last: &Header,
        manifest: &Manifest,
    ) -> Result<(), HistoryError> {
        // Each pass keeps about as many running digests as a part has versions.
        let slices_at_once = (self.part_versions / span.count()).max(1) as usize;
        for first in (0..self.slicing.count()).step_by(slices_at_once) {
            let slices = first..self.slicing.count().min(first + slices_at_once);
            self.check_slices(span, last, manifest, slices).await?;
        }
        Ok(())
    }

    /// Shows `look` the span's fronts from the last to the first, each tied to `last` by the chain.
    /// They come only from the objects that outlive the batches' own.
    async fn each_front(
        &self,
        span: Span,
        last: &Header,
        mut look: impl FnMut(&Front),
    ) -> Result<(), HistoryError> {
        let mut objects = stream::iter(span.split(Level::Small).into_iter().rev())
            .map(|small| self.packed_fronts(small, small.first, small.last))
            .buffered(FRONT_OBJECTS_AT_ONCE);
        let mut expected = last.hash();
        while let Some(fronts) = objects.try_next().await? {
            expected = check_chain(&fronts, expected)?;
            fronts.iter().rev().for_each(&mut look);
        }
        Ok(())
    }

    /// A delta's records are in order of path, as a block's are. So one pass over the block feeds
    /// every batch's digest in the right order.
    async fn check_slices(
        &self,
        span: Span,
        last: &Header,
        manifest: &Manifest,
        slices: Range<usize>,
    ) -> Result<(), HistoryError> {
        let mut deltas = Vec::from_iter(slices.clone().map(|_| Signed::default()));
        self.each_front(span, last, |front| {
            for (slice, deltas) in slices.clone().zip(&mut deltas) {
                deltas.heads.push(front.slice_head(slice).encode());
                deltas.digests.push(front.published.table[slice].open);
            }
        })
        .await?;

        let checks = slices
            .zip(deltas)
            .map(|(slice, deltas)| self.check_slice(span, manifest, slice, deltas));
        let checks = Vec::from_iter(checks);
        stream::iter(checks).buffered(PARTS_AT_ONCE).try_collect().await
    }

    async fn check_slice(
        &self,
        span: Span,
        manifest: &Manifest,
        slice: usize,
        signed: Signed,
    ) -> Result<(), HistoryError> {
        let what =
            || format!("slice {slice} of the block from batch {} to {}", span.first, span.last);
        let slice = Prefix::new(self.slicing.bits(), slice as u64);
        let mut deltas = Growing::new(Lanes::fastest(), signed.heads);
        let mut unhashed = 0;
        for prefix in slice.at(slice.depth().max(manifest.shape.part_depth)) {
            for chunk in self.chunks_in_order(Layer::of(span), manifest, prefix).await? {
                let mut is_in_span = true;
                let add = |version: Version| {
                    let place = span.last.checked_since(version.batch);
                    match place.and_then(|place| deltas.end_of(place as usize)) {
                        Some(delta) => version.record.write(delta),
                        None => is_in_span = false,
                    }
                    unhashed += 1;
                };
                require(chunk.visit(&[prefix], add).is_ok() && is_in_span, what)?;
                if unhashed >= HASHED_AT_ONCE.max(HASHED_FOR_EACH * span.count()) {
                    deltas.hash_so_far();
                    unhashed = 0;
                }
            }
        }
        require(deltas.finish().into_iter().map(Digest).eq(signed.digests), what)
    }

    /// Each is there once, unless two copies of its part differ in it.
    async fn chunks_in_order(
        &self,
        layer: Layer,
        manifest: &Manifest,
        prefix: Prefix,
    ) -> Result<Vec<Stretch>, HistoryError> {
        let chunks = Mutex::new(Vec::new());
        let sink = |chunk| {
            chunks.lock().push(chunk);
            Ok(())
        };
        self.read_chunks(layer, manifest, &[prefix], &sink).await?;
        let mut chunks = chunks.into_inner();
        chunks.sort_by_key(|chunk| chunk.prefix.number());
        chunks.dedup_by(|one, other| one.prefix == other.prefix && one.bytes == other.bytes);
        Ok(chunks)
    }
}
