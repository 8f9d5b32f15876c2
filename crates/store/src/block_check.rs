//! Reading a block back, until it has given every signed delta's digest.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootbook_hash::{Growing, Lanes};
use rootbook_protocol::{Digest, Encoded, Header, Record};

use crate::crew::side_by_side;
use crate::error::{HistoryError, require};
use crate::front::{Front, check_chain};
use crate::layers::Manifest;
use crate::names::Layer;
use crate::prefix::Prefix;
use crate::sharing::Work;
use crate::spans::{Level, Span};
use crate::store::HistoryStore;
use crate::stretch::Stretch;
use crate::versions::Version;

const FRONT_OBJECTS_AT_ONCE: usize = 32;
/// It hashes once it has this many records, which a core's cache holds, or this many for each batch.
const HASHED_AT_ONCE: u64 = 8192;
const HASHED_FOR_EACH: u64 = 8;
/// Of memory, for a version that has been read and for a batch whose records wait to be hashed.
const BYTES_PER_VERSION: u64 = 50;
const BYTES_PER_BATCH: u64 = 1000;

/// One slice of each of a span's deltas, from the last batch to the first.
#[derive(Default)]
struct Signed {
    heads: Vec<Vec<u8>>,
    digests: Vec<Digest>,
}

impl HistoryStore {
    pub(crate) async fn check_block(
        &self,
        span: Span,
        last: &Header,
        manifest: &Manifest,
    ) -> Result<(), HistoryError> {
        if self.deal(Work::CheckBlock(span), last, manifest.shape.part_depth).await.is_some() {
            return Ok(());
        }
        self.check_block_under(Prefix::ROOT, span, last, manifest.without_top()).await
    }

    /// `share` has whole slices.
    pub(crate) async fn check_block_under(
        &self,
        share: Prefix,
        span: Span,
        last: &Header,
        manifest: Manifest,
    ) -> Result<(), HistoryError> {
        let bits = self.slicing.bits();
        let read_at_once = manifest.shape.versions_at(bits.max(manifest.shape.part_depth));
        let bytes_each = BYTES_PER_VERSION * read_at_once + BYTES_PER_BATCH * span.count();
        let manifest = Arc::new(manifest);
        let slices = Vec::from_iter(share.numbers_at(bits).map(|slice| slice as usize));
        // Each pass keeps about as many digests as a part has versions.
        for slices in slices.chunks((self.part_versions / span.count()).max(1) as usize) {
            let mut signed = Vec::from_iter(slices.iter().map(|&slice| (slice, Signed::default())));
            self.each_front(span, last, |front| {
                for (slice, signed) in &mut signed {
                    signed.heads.push(front.slice_head(*slice).encode());
                    signed.digests.push(front.published.table[*slice].open);
                }
            })
            .await?;
            let (store, manifest) = (self.clone(), manifest.clone());
            let checks = signed.into_iter().map(move |(slice, signed)| {
                store.clone().check_slice(span, manifest.clone(), slice, signed)
            });
            side_by_side(self.crew.as_ref(), bytes_each, checks).await?;
        }
        Ok(())
    }

    /// Shows `look` the span's fronts from the last to the first, each tied to `last` by the chain.
    /// They come only from the objects that outlive the batches' own.
    pub(crate) async fn each_front(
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
    async fn check_slice(
        self,
        span: Span,
        manifest: Arc<Manifest>,
        slice: usize,
        signed: Signed,
    ) -> Result<(), HistoryError> {
        let what =
            || format!("slice {slice} of the block from batch {} to {}", span.first, span.last);
        let slice = Prefix::new(self.slicing.bits(), slice as u64);
        let mut deltas = Growing::new(Lanes::fastest(), signed.heads);
        let mut unhashed = 0;
        for prefix in slice.at(slice.depth().max(manifest.shape.part_depth)) {
            for chunk in self.chunks_in_order(Layer::of(span), &manifest, prefix).await? {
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
