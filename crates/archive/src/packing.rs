//! Making a block from the level below, and proving it right before anything relies on it.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootbook_protocol::{Digest, Encoded, Header, Record};
use sha2::{Digest as _, Sha256};

use crate::changes::in_order;
use crate::error::{HistoryError, require};
use crate::front::{Front, check_chain};
use crate::layers::Manifest;
use crate::names::{Layer, Name};
use crate::part::Shape;
use crate::prefix::Prefix;
use crate::spans::{Level, Run, Span};
use crate::store::HistoryStore;
use crate::versions::Version;

const FRONT_OBJECTS_AT_ONCE: usize = 32;
/// One is sorted or hashed while another is on its way.
const PARTS_AT_ONCE: usize = 2;

#[derive(Clone, Copy)]
enum Parts<'a> {
    /// A large block takes hours, so a try goes on where the last one stopped.
    Missing,
    All,
    AllFrom(&'a HistoryStore, Run),
}

/// One slice of one delta, while it is put together again.
struct Rebuilt {
    so_far: Sha256,
    signed: Digest,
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
            let versions = Mutex::new(Vec::new());
            let sink = &|found: &[Version]| versions.lock().extend(found);
            if let Parts::AllFrom(source, run) = parts {
                source.read_changes(run, span.batches(), &[prefix], sink).await?;
            } else {
                self.read_sources(span, fronts, prefix, sink).await?;
            }
            self.put_part(block, shape, prefix, &in_order(versions.into_inner())).await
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
        // For each slice, from the last batch to the first.
        let mut deltas: Vec<Vec<Rebuilt>> = slices.clone().map(|_| Vec::new()).collect();
        self.each_front(span, last, |front| {
            for (slice, deltas) in slices.clone().zip(&mut deltas) {
                let so_far = Sha256::new_with_prefix(front.slice_head(slice).encode());
                deltas.push(Rebuilt { so_far, signed: front.published.table[slice].open });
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
        mut deltas: Vec<Rebuilt>,
    ) -> Result<(), HistoryError> {
        let what =
            || format!("slice {slice} of the block from batch {} to {}", span.first, span.last);
        let slice = Prefix::new(self.slicing.bits(), slice as u64);
        for prefix in slice.at(slice.depth().max(manifest.shape.part_depth)) {
            let versions = Mutex::new(Vec::new());
            self.read_layer(Layer::of(span), manifest, &[prefix], &|found| {
                versions.lock().extend(found)
            })
            .await?;
            let mut record = Vec::new();
            for version in in_order(versions.into_inner()) {
                require(span.batches().contains(&version.batch), what)?;
                record.clear();
                version.record.write(&mut record);
                deltas[(span.last - version.batch) as usize].so_far.update(&record);
            }
        }
        require(
            deltas.into_iter().all(|delta| Digest(delta.so_far.finalize().into()) == delta.signed),
            what,
        )
    }
}
