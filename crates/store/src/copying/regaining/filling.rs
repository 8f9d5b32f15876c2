//! Giving a store each object that the joined runs need.
//!
//! A block is named by its first batch alone, so where two runs are joined neither's blocks will do.
//! Those are packed anew from batches' own objects, which are the same under any policy.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_protocol::{BatchNumber, Header, SignedHeader};

use super::joining::{Joining, Piece, has_worked};
use crate::copying::holdings::Holding;
use crate::copying::{Lost, Need, OBJECTS_AT_ONCE, Pass};
use crate::error::{HistoryError, is_sound};
use crate::history::Kept;
use crate::names::{Layer, Life, Name};
use crate::retention::Policy;
use crate::spans::{Level, Run, Span};
use crate::unpacking::Unpacked;

/// Of deltas in memory, for each pass over a block.
const UNPACKED_BYTES: u64 = 1 << 29;

pub(super) struct Filling<'a> {
    /// From the backup's objects, under the joined policy.
    pass: Pass<'a>,
    /// What the store goes by meanwhile.
    own: &'a Policy,
    joining: &'a Joining<'a>,
    holdings: &'a [&'a Holding],
}

fn block(span: Span) -> Name {
    Name::Manifest(Layer::of(span))
}

fn fronts(span: Span) -> Name {
    Name::Fronts(span.first)
}

impl<'a> Filling<'a> {
    pub fn new(
        pass: Pass<'a>,
        own: &'a Policy,
        joining: &'a Joining<'a>,
        holdings: &'a [&'a Holding],
    ) -> Self {
        Self { pass, own, joining, holdings }
    }

    /// Stops at deltas that the runs must do without, and gives them. `filled` has the large spans that
    /// an earlier call has finished, and whether each was merged.
    pub async fn fill(
        self,
        filled: &mut Vec<(Span, bool)>,
    ) -> Result<Vec<BatchNumber>, HistoryError> {
        let Self { pass, joining, .. } = &self;
        pass.bases().await?;
        pass.bare_deltas().await?;
        for run in pass.source.policy.runs() {
            let end = run.last.unwrap_or(joining.end);
            for large in run.spans(Level::Large, run.base + 1..=end) {
                let task = (large, self.is_merged(large));
                if !filled.contains(&task) {
                    let lost = self.large_span(run, large, end.min(large.last)).await?;
                    if !lost.is_empty() {
                        return self.report().await.map(|()| lost);
                    }
                    filled.push(task);
                }
            }
        }
        pass.listed(BatchNumber::GENESIS).await?;
        self.report().await.map(|()| Vec::new())
    }

    async fn report(&self) -> Result<(), HistoryError> {
        let progress = std::mem::take(&mut *self.pass.progress.lock());
        for Lost { name, failure } in progress.lost.into_iter().chain(progress.passed_over) {
            if failure != HistoryError::Missing(name) || !self.pass.to.has(name).await? {
                tracing::warn!("the backup cannot give {name}: {failure}");
            }
        }
        Ok(())
    }

    fn is_merged(&self, span: Span) -> bool {
        span.last <= self.pass.source.policy.merged()
    }

    fn is_in_backup(&self, span: Span) -> bool {
        self.holdings.iter().any(|holding| holding.has_block(span))
    }

    /// Its batches exist up to `last`.
    async fn large_span(
        &self,
        run: Run,
        large: Span,
        last: BatchNumber,
    ) -> Result<Vec<BatchNumber>, HistoryError> {
        let Self { pass, own, joining, .. } = self;
        let levels = [Level::Small, Level::Medium, Level::Large].map(|level| large.split(level));
        let mut spans = levels.concat();
        spans.retain(|span| span.first <= last);
        let misfits = self.misfits(&spans).await?;
        let must_merge = self.is_merged(large)
            && !self.is_in_backup(large)
            && (misfits.contains(&large) || !pass.to.has(block(large)).await?);
        let is_in_use = |span: &Span| own.span_of(span.level, span.first).is_some();
        let needs_all = must_merge || misfits.iter().any(is_in_use);

        let mut batches = Vec::from_iter(large.first.through(last));
        batches.retain(|&batch| needs_all || pass.source.policy.keeps(Name::Batch(batch)));
        let lost = self.own_objects(batches, needs_all).await?;
        if let Some(&first_lost) = lost.first().filter(|_| !own.has_span(large)) {
            let is_stuck = needs_all && lost.iter().any(|&batch| joining.is_fixed(batch));
            // A harmed block that cannot be packed anew still proves something, so it stays as it is.
            let mut given_up = match is_stuck {
                true => Vec::from_iter(large.first.through(last)),
                false => Vec::from_iter(lost.iter().copied()),
            };
            given_up.retain(|&batch| !joining.is_fixed(batch));
            if !given_up.is_empty() {
                return Ok(given_up);
            } else if is_stuck {
                return Err(HistoryError::Missing(Name::Batch(first_lost)));
            }
        }

        // From here on, readers under either policy find what these had in the batches' own objects.
        for span in misfits {
            self.remove_block(span).await?;
        }
        // A keeper packs the end of a run. Until the edition, that block would pass for a whole one.
        spans.retain(|&span| span.last <= last && (self.is_merged(span) || !span.is_cut()));
        self.blocks(&spans, must_merge && lost.is_empty()).await?;
        pass.snapshots(large.first - 1, last).await?;
        let snapshot = Name::Manifest(Layer::Snapshot(Life::Lasting, large.last));
        if self.is_merged(large) && !large.is_cut() && !pass.to.has(snapshot).await? {
            let derive = async {
                pass.to.derive_snapshot(run, Life::Lasting, &self.last_header(large).await?).await
            };
            has_worked(derive.await)?;
        }
        Ok(Vec::new())
    }

    /// Those whose names the store has for something else, such as a block that ended at a gap.
    async fn misfits(&self, spans: &[Span]) -> Result<Vec<Span>, HistoryError> {
        let store = &self.pass.to;
        let doubted = spans.iter().copied().filter(|&span| !self.own.has_span(span));
        let checks = stream::iter(Vec::from_iter(doubted)).map(|span| async move {
            let check = async {
                if span.level == Level::Small && store.has(fronts(span)).await? {
                    store.packed_fronts(span, span.first, span.last).await?;
                }
                if store.has(block(span)).await? {
                    let manifest = store.manifest(Layer::of(span)).await?;
                    store.check_block(span, &self.last_header(span).await?, &manifest).await?;
                }
                Ok(())
            };
            Ok::<_, HistoryError>((!is_sound(check.await)?).then_some(span))
        });
        let found: Vec<_> = checks.buffered(OBJECTS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// Gives those that neither store has in any form. The store's own are read only if `doubts_all`.
    async fn own_objects(
        &self,
        mut batches: Vec<BatchNumber>,
        doubts_all: bool,
    ) -> Result<BTreeSet<BatchNumber>, HistoryError> {
        let Self { pass, joining, .. } = self;
        let mut lacking = pass.to.lacking_batches(batches.clone()).await?;
        let is_own = |batch| self.own.run_of(batch).is_some_and(|run| batch > run.base);
        batches.retain(|&batch| !lacking.contains(&batch) && (doubts_all || !is_own(batch)));
        let reads = stream::iter(batches).map(|batch| async move {
            let read = pass.to.claimed_batch(batch, 0..pass.to.slicing.count()).await;
            Ok::<_, HistoryError>((!has_worked(read)?).then_some(batch))
        });
        let harmed: Vec<_> = reads.buffered(OBJECTS_AT_ONCE).try_collect().await?;
        lacking.extend(harmed.into_iter().flatten());

        let mut lost = pass.source.store.lacking_batches(lacking.clone()).await?;
        let offered = lacking.difference(&lost).copied().map(Name::Batch).collect();
        let harmed = pass.offer_all(offered, Need::Optional).await?;
        lost.extend(harmed.into_iter().filter_map(Name::batch));
        for piece in &joining.pieces {
            self.unpack(piece, &mut lost).await?;
        }
        Ok(lost)
    }

    /// Takes each batch that the piece's blocks give out of `lacking`.
    async fn unpack(
        &self,
        Piece { store, run, .. }: &Piece,
        lacking: &mut BTreeSet<BatchNumber>,
    ) -> Result<(), HistoryError> {
        let run = run.with_cut_deltas();
        let mut next = run.base + 1;
        while let Some(&first) = lacking.range(next..).next()
            && let Some(small) = run.span_of(Level::Small, first)
        {
            let deltas = match store.unpack(run, first, UNPACKED_BYTES, |read| read).await {
                Err(failure) if failure.calls_for_mending() => {
                    let harmed = match failure.object() {
                        Some(Name::Part(Layer::Block(level, _), _)) => run.span_of(level, first),
                        _ => None,
                    };
                    next = harmed.unwrap_or(small).last + 1;
                    continue;
                }
                read => read?,
            };
            for Unpacked { published, slices } in deltas {
                if lacking.remove(&published.batch()) {
                    has_worked(self.pass.assets(published.header()).await)?;
                    self.pass.to.put_batch(&published, &slices, None).await?;
                }
            }
        }
        Ok(())
    }

    /// `spans` are of one large span, by level and then in order.
    async fn blocks(&self, spans: &[Span], merges: bool) -> Result<(), HistoryError> {
        let Self { pass, .. } = self;
        let smalls = &spans[..spans.partition_point(|span| span.level == Level::Small)];
        let (copied, mut unfronted): (Vec<_>, Vec<_>) =
            self.lacking(smalls, fronts).await?.into_iter().partition(|&it| self.is_in_backup(it));
        let names = copied.iter().copied().map(fronts).collect();
        let harmed = pass.offer_all(names, Need::Optional).await?;
        unfronted.extend(copied.into_iter().filter(|&span| harmed.contains(&fronts(span))));
        for span in unfronted {
            let pack = async { pass.to.pack_fronts(span, &self.last_header(span).await?).await };
            if !has_worked(pack.await)? && self.is_in_backup(span) {
                has_worked(pass.copy_as_it_is(fronts(span)).await)?;
            }
        }
        for level in spans.chunk_by(|one, next| one.level == next.level) {
            let mut wanted = level.to_vec();
            wanted.retain(|&span| merges || pass.source.policy.keeps(block(span)));
            for span in self.lacking(&wanted, block).await? {
                let need = if merges { Need::Optional } else { pass.once_merged(span.last) };
                if self.is_in_backup(span) && pass.offer(block(span), need).await? {
                    continue;
                } else if merges {
                    self.pack(span).await?;
                } else if span.level == Level::Small {
                    // They must leave no hole, or nobody could tell how far they reach.
                    has_worked(self.pack(span).await)?;
                }
            }
        }
        Ok(())
    }

    async fn lacking(
        &self,
        spans: &[Span],
        name: fn(Span) -> Name,
    ) -> Result<Vec<Span>, HistoryError> {
        let names = self.pass.to.lacking(spans.iter().copied().map(name).collect()).await?;
        Ok(spans.iter().copied().filter(|&span| names.contains(&name(span))).collect())
    }

    async fn pack(&self, span: Span) -> Result<(), HistoryError> {
        let store = &self.pass.to;
        if span.level == Level::Medium {
            // As a keeper would have. A copy checks no signature, and the scrub does.
            let joined = Kept { store: store.clone(), ..self.pass.source.clone() };
            has_worked(joined.join_headers(&|_: &SignedHeader| true, span.first - 1).await)?;
        }
        store.pack(span, &self.last_header(span).await?).await
    }

    async fn last_header(&self, span: Span) -> Result<Header, HistoryError> {
        let run = Run::new(span.first - 1, Some(span.last));
        Ok(*self.pass.to.claimed_front(run, span.last).await?.header())
    }

    async fn remove_block(&self, span: Span) -> Result<(), HistoryError> {
        let store = &self.pass.to;
        // The manifest is listed first, so no reader is led to parts that are gone.
        let mut names = store.objects_of(block(span)).await?;
        if span.level == Level::Small {
            for name in [Name::Cells(span.first), fronts(span)] {
                names.extend(store.objects_of(name).await?);
            }
        }
        for name in names {
            store.objects.remove(&name).await?;
        }
        Ok(())
    }
}
