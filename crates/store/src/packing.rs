//! Making a block from the level below, and proving it right before anything relies on it.

use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_io::reached;
use rootbook_protocol::{Encoded, Header};
use tokio::sync::OnceCell;

use crate::crew::{at_once, side_by_side};
use crate::error::HistoryError;
use crate::front::{Front, check_chain};
use crate::layers::Manifest;
use crate::merging::{Source, merge};
use crate::names::{Layer, Name};
use crate::part::Shape;
use crate::prefix::Prefix;
use crate::sharing::Work;
use crate::spans::{Level, Run, Span};
use crate::store::HistoryStore;

/// Of memory, in its sources and in its part.
const BYTES_PER_VERSION: u64 = 100;

#[derive(Clone)]
enum Parts {
    /// A large block takes hours, so a try goes on where the last one stopped.
    Missing,
    All,
    AllFrom(Box<HistoryStore>, Run),
}

/// What all of a block's parts are made by.
struct Packing {
    store: HistoryStore,
    span: Span,
    shape: Shape,
    parts: Parts,
    /// Of a small block's batches.
    fronts: Vec<Front>,
}

/// Neighbouring parts, whose sources are read together. A store with erasure codes reads whole stripes,
/// however little is asked of them. See `journal/packing-a-million.md`.
struct Neighbours {
    prefix: Prefix,
    /// `None` if some are damaged, which may be none that a given part needs.
    sources: OnceCell<Option<Vec<Source>>>,
}

impl Packing {
    async fn read(&self, prefix: Prefix) -> Result<Vec<Source>, HistoryError> {
        let sources = Mutex::new(Vec::new());
        let sink = &|stretch| Source::of(stretch).map(|source| sources.lock().push(source));
        self.store.read_sources(self.span, &self.fronts, prefix, sink).await?;
        Ok(sources.into_inner())
    }

    async fn sources(
        &self,
        prefix: Prefix,
        neighbours: Arc<Neighbours>,
    ) -> Result<Vec<Source>, HistoryError> {
        let read_all = async || match self.read(neighbours.prefix).await {
            Err(failure) if failure.calls_for_another_copy() && neighbours.prefix != prefix => {
                Ok(None)
            }
            answer => answer.map(Some),
        };
        match neighbours.sources.get_or_try_init(read_all).await? {
            Some(all) => Ok(all.iter().filter(|it| it.overlaps(prefix)).cloned().collect()),
            None => self.read(prefix).await,
        }
    }

    /// Gives the number of the copy that has it.
    async fn part(
        self: Arc<Self>,
        prefix: Prefix,
        neighbours: Arc<Neighbours>,
    ) -> Result<u8, HistoryError> {
        let Self { store, span, shape, parts, .. } = &*self;
        let part = store.part(Layer::of(*span), *shape, prefix);
        let bytes = match parts {
            Parts::Missing if store.has_only_first_copy(part.name()).await? => return Ok(0),
            Parts::Missing | Parts::All => {
                let sources = self.sources(prefix, neighbours).await?;
                merge(part, span.batches(), sources).map_err(|error| {
                    HistoryError::Mismatch(format!("a source of {} ({error})", part.name()))
                })?
            }
            Parts::AllFrom(source, run) => {
                part.encode(&source.gather(*run, span.batches(), &[prefix]).await?)
            }
        };
        let copy = store.put(part.name(), bytes).await?;
        store.crew.iter().for_each(|crew| _ = crew.meters.parts.inc());
        Ok(copy)
    }
}

impl HistoryStore {
    /// Makes the block of `span`, whose last batch has the header `last`. Its small spans must have
    /// been packed. Outside a keeper, it holds two parts in memory at a time.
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
        self.pack_parts(span, last, Parts::AllFrom(Box::new(source.clone()), run)).await
    }

    async fn pack_parts(
        &self,
        span: Span,
        last: &Header,
        parts: Parts,
    ) -> Result<(), HistoryError> {
        assert_eq!(span.last, last.batch);
        let fronts = match span.level {
            Level::Small => self.pack_fronts(span, last).await?,
            Level::Medium | Level::Large => Vec::new(),
        };
        let mut changes = 0;
        self.each_front(span, last, |front| changes += front.changes()).await?;

        let shape = Shape::of(changes, self.part_versions);
        let dealt = match parts {
            Parts::Missing => self.deal(Work::Pack(span, shape), last, shape.part_depth).await,
            // This rests on nobody else, since it follows a failure or reads another store.
            Parts::All | Parts::AllFrom(..) => None,
        };
        let copies = match dealt.filter(|made| made.has_parts_of(shape)) {
            Some(made) => made.copies,
            None => {
                let packing = Packing { store: self.clone(), span, shape, parts, fronts };
                self.pack_under(Prefix::ROOT, last, packing).await?
            }
        };
        let manifest = Manifest { shape, copies, top: None };
        self.check_preambles(Layer::of(span), &manifest).await?;
        // A crash before this leaves parts that no reader looks at, and that the next try finds.
        self.put_manifest(Layer::of(span), &manifest).await?;
        match span.level {
            Level::Small => reached!("store: a small block is made"),
            Level::Medium => reached!("store: a medium block is made"),
            Level::Large => reached!("store: a large block is made"),
        }
        Ok(())
    }

    pub(crate) async fn pack_share(
        &self,
        share: Prefix,
        span: Span,
        shape: Shape,
        last: &Header,
    ) -> Result<Vec<u8>, HistoryError> {
        let mut fronts = Vec::new();
        if span.level == Level::Small {
            fronts = self.packed_fronts(span, span.first, span.last).await?;
            check_chain(&fronts, last.hash())?;
        }
        let packing = Packing { store: self.clone(), span, shape, parts: Parts::Missing, fronts };
        self.pack_under(share, last, packing).await
    }

    /// Writes and checks the parts under `share`, which has whole parts and slices. Gives their copies.
    async fn pack_under(
        &self,
        share: Prefix,
        last: &Header,
        packing: Packing,
    ) -> Result<Vec<u8>, HistoryError> {
        let Packing { span, shape, .. } = packing;
        let packing = Arc::new(packing);
        let bytes_each = BYTES_PER_VERSION * shape.versions_at(shape.part_depth);
        // Half of those in hand, so that some are read while others are written.
        let together = (at_once(self.crew.as_ref(), bytes_each) / 2).max(1).ilog2() as usize;
        let parts = share.at(share.depth().max(shape.part_depth.saturating_sub(together)));
        let parts = parts.flat_map(move |prefix| {
            let packing = packing.clone();
            let neighbours = Arc::new(Neighbours { prefix, sources: OnceCell::new() });
            (prefix.at(shape.part_depth))
                .map(move |it| packing.clone().part(it, neighbours.clone()))
        });
        let copies = side_by_side(self.crew.as_ref(), bytes_each, parts).await?;
        let mut all = vec![0; 1 << shape.part_depth];
        all[share.first_at(shape.part_depth).number() as usize..][..copies.len()]
            .copy_from_slice(&copies);
        self.check_block_under(share, span, last, Manifest { shape, copies: all, top: None })
            .await?;
        Ok(copies)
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
}
