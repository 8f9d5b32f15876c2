//! Reading all that a store should have against trusted headers, and mending what can be made again.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootbook_objects::StoreErrorKind;
use rootbook_protocol::{BatchNumber, Digest, Header, Published};
use serde::{Deserialize, Serialize};

use crate::cells::join;
use crate::error::{HistoryError, is_sound, unless_missing};
use crate::front::{Front, check_chain};
use crate::history::{History, Kept};
use crate::names::{Document, Layer, Life, Name, Traced};
use crate::owner::Owner;
use crate::sharing::Work;
use crate::spacing::Spacing;
use crate::spans::{Level, Run, Span};
use crate::store::HistoryStore;

const AT_ONCE: usize = 8;
const PAGE_NAMES: usize = 1000;
const CHAPTER_EDITIONS: u64 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verified {
    /// The last batch that was looked for.
    pub through: BatchNumber,
    /// A block or snapshot counts as one object.
    pub checked: u64,
    pub mended: u64,
    pub faults: Vec<Fault>,
}

/// What should be in the store, and is lost or damaged. Other objects may have the same history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// For a block or snapshot, its manifest.
    pub name: Name,
    pub error: HistoryError,
}

/// Each can be checked by itself, under any later policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Chapter {
    Base(BatchNumber),
    /// Those of the large span that ends at this batch.
    Deltas(BatchNumber),
    /// Headers and cosignatures.
    Papers(Range<BatchNumber>),
    /// Rosters, trust files and evidence, which are few.
    Files,
    Editions {
        first: u64,
    },
}

#[derive(Clone, Copy)]
enum Item<'a> {
    Assets(&'a Header),
    Batch(Run, &'a Front),
    Fronts(Span),
    Cells(Span, &'a [Front]),
    Block(Run, Span),
    Snapshot(Run, Life, BatchNumber),
    Headers(BatchNumber),
    Document(Name),
    Trace(Traced),
    Edition(u64),
}

/// Of the reading of a large span.
#[derive(Clone, Copy)]
enum Step {
    /// Up to this one.
    Batches(Span, BatchNumber),
    Block(Span),
    Snapshot(BatchNumber),
}

/// The last batch of the newest layer of each kind that a keeper has found in the store. It does not
/// look for these again, and the store alone cannot tell their loss from their not being made yet.
#[derive(Clone, Copy, Default)]
pub(crate) struct Seen {
    pub small_block: BatchNumber,
    pub medium_block: BatchNumber,
    pub snapshot: BatchNumber,
}

impl Seen {
    fn includes(self, item: Item<'_>) -> bool {
        match item {
            Item::Fronts(span) => span.last <= self.small_block,
            Item::Block(_, span) => match span.level {
                Level::Small => span.last <= self.small_block,
                // One that the floor cuts may have been seen under another name.
                Level::Medium => {
                    span.last <= self.medium_block && span.count() == span.level.batches()
                }
                Level::Large => false,
            },
            // Earlier ones may have been skipped.
            Item::Snapshot(_, _, batch) => batch == self.snapshot,
            _ => false,
        }
    }
}

pub(crate) struct Pass<'a> {
    pub history: &'a History,
    pub kept: &'a Kept,
    pub owner: &'a dyn Owner,
    /// The way in for writing, if this pass mends.
    pub mender: Option<&'a Kept>,
    pub seen: Seen,
    /// The first step of a large span that has not been begun. It is read from there.
    pub step: &'a AtomicUsize,
    pub found: Mutex<Verified>,
}

impl Item<'_> {
    fn name(self) -> Name {
        match self {
            Self::Assets(header) => Name::Assets(header.asset_count),
            Self::Batch(_, front) => Name::Batch(front.header().batch),
            Self::Fronts(span) => Name::Fronts(span.first),
            Self::Cells(span, _) => Name::Cells(span.first),
            Self::Block(_, span) => Name::Manifest(Layer::of(span)),
            Self::Snapshot(_, life, batch) => Name::Manifest(Layer::Snapshot(life, batch)),
            Self::Headers(first) => Name::Headers(first),
            Self::Document(name) => name,
            Self::Trace(traced) => Name::Trace(traced),
            Self::Edition(number) => Name::Policy(number),
        }
    }
}

impl History {
    /// Reads the whole store once, and writes nothing. It may be in use meanwhile.
    pub async fn verify(&self, owner: &dyn Owner) -> Result<Verified, HistoryError> {
        let kept = &self.current().await?;
        let through = match owner.stored() {
            Some(stored) => stored,
            None => kept.last_settled().await?,
        };
        self.read(kept, through, kept.chapters(through), owner).await
    }

    /// `kept` may keep more than its edition does, as a backup may.
    pub(crate) async fn read(
        &self,
        kept: &Kept,
        through: BatchNumber,
        chapters: Vec<Chapter>,
        owner: &dyn Owner,
    ) -> Result<Verified, HistoryError> {
        let found = Mutex::new(Verified { through, ..Verified::default() });
        let pass = Pass {
            history: self,
            kept,
            owner,
            mender: None,
            seen: Seen::default(),
            step: &AtomicUsize::new(0),
            found,
        };
        for chapter in chapters {
            pass.read(&chapter).await?;
        }
        Ok(pass.found.into_inner())
    }
}

impl HistoryStore {
    /// [`Self::claimed_batch`], in a store that has no policy or scrub yet. It first mends the object from
    /// its whole small block if need be.
    pub async fn claimed_or_mended(
        &self,
        batch: BatchNumber,
        slices: Range<usize>,
    ) -> Result<(Front, Vec<Bytes>), HistoryError> {
        let (run, read) = (Run::FROM_GENESIS, || self.claimed_batch(batch, slices.clone()));
        let (failure, span) = match (read().await, run.span_of(Level::Small, batch)) {
            (Err(failure), Some(span)) if failure.calls_for_another_copy() => (failure, span),
            (answer, _) => return answer,
        };
        let mend = async {
            let front = self.packed_fronts(span, batch, batch).await?.remove(0);
            self.put_batch_from_blocks(run, &front.published).await
        };
        mend.await.map_err(|next| next.then(failure))?;
        read().await
    }

    pub(crate) async fn put_batch_from_blocks(
        &self,
        run: Run,
        published: &Published,
    ) -> Result<(), HistoryError> {
        let mut slices = Vec::new();
        for slice in 0..self.slicing.count() {
            slices.extend(self.deltas(run, published.batch(), published.header(), slice).await?);
        }
        self.put_batch(published, &slices, None).await
    }
}

impl Kept {
    pub(crate) fn chapters(&self, through: BatchNumber) -> Vec<Chapter> {
        let policy = &self.policy;
        let held = policy.lone_holds().into_iter().filter_map(|batch| policy.run_of(batch));
        let mut chapters = vec![Chapter::Files];
        let mut papers_from = BatchNumber::GENESIS;
        for run in held.chain(policy.runs()) {
            chapters.push(Chapter::Base(run.base));
            for span in run.spans(Level::Large, run.base + 1..=run.last.unwrap_or(through)) {
                chapters.push(Chapter::Deltas(span.last));
                chapters.push(Chapter::Papers(papers_from..span.last));
                papers_from = span.last;
            }
        }
        chapters.push(Chapter::Papers(papers_from..BatchNumber(u64::MAX)));
        let editions = (0..=self.edition).step_by(CHAPTER_EDITIONS as usize);
        chapters.extend(editions.map(|first| Chapter::Editions { first }));
        chapters
    }
}

impl Pass<'_> {
    /// An error says only that it could not be read to its end.
    pub async fn read(&self, chapter: &Chapter) -> Result<(), HistoryError> {
        match *chapter {
            Chapter::Base(batch) => {
                let Some(run) = self.kept.policy.run_of(batch) else { return Ok(()) };
                self.visit(Item::Snapshot(run, Life::Lasting, batch)).await
            }
            Chapter::Deltas(last) => {
                let Some(run) = self.kept.policy.run_of(last) else { return Ok(()) };
                let Some(span) = run.span_of(Level::Large, last) else { return Ok(()) };
                self.read_deltas(run, span).await
            }
            Chapter::Papers(ref batches) => {
                let kinds = [Document::Headers, Document::Cosignatures, Document::Coverage];
                let samples = kinds.map(|kind| Name::Document(kind, batches.start, Digest::ZERO));
                self.read_listed(&samples, batches).await?;
                self.read_listed(&[Name::Headers(batches.start)], batches).await
            }
            Chapter::Files => {
                use Document::{Approval, Control, EarlierTrust, Evidence, Roster, Trust};
                let all = BatchNumber::GENESIS..BatchNumber(u64::MAX);
                let kinds = [Roster, Trust, EarlierTrust, Control, Approval, Evidence];
                let samples = kinds.map(|kind| Name::Document(kind, all.start, Digest::ZERO));
                self.read_listed(&samples, &all).await
            }
            Chapter::Editions { first } => {
                let numbers = (first..=self.kept.edition).take(CHAPTER_EDITIONS as usize);
                self.visit_all(numbers.map(Item::Edition).collect()).await
            }
        }
    }

    async fn read_deltas(&self, run: Run, large: Span) -> Result<(), HistoryError> {
        let last = run.last.unwrap_or(self.found.lock().through).min(large.last);
        let batches = large.first.max(run.base + 1)..=last;
        let small = run.spans(Level::Small, batches.clone());
        let mut steps =
            Vec::from_iter(small.into_iter().map(|span| Step::Batches(span, span.last.min(last))));
        // Each is mended from those before it.
        for level in [Level::Small, Level::Medium, Level::Large] {
            let spans = run.spans(level, batches.clone()).into_iter();
            steps.extend(spans.filter(|span| span.last <= last).map(Step::Block));
        }
        let first = BatchNumber(batches.start().0.next_multiple_of(Spacing::current().snapshot));
        steps.extend(
            first.through(last).step_by(Spacing::current().snapshot as usize).map(Step::Snapshot),
        );
        let start = self.step.load(Relaxed).min(steps.len());
        let faults = || self.found.lock().faults.len();
        let (earlier, later) = steps.split_at(start);
        let known = faults();
        let mut doubtful = Vec::new();
        for &step in later {
            self.step.fetch_add(1, Relaxed);
            self.take(run, step).await?;
            // What mends it may be among the earlier ones.
            if !earlier.is_empty() && faults() > known {
                self.found.lock().faults.truncate(known);
                doubtful.push(step);
            }
        }
        if doubtful.is_empty() {
            return Ok(());
        }
        for step in [earlier, &doubtful].concat() {
            self.take(run, step).await?;
        }
        Ok(())
    }

    async fn take(&self, run: Run, step: Step) -> Result<(), HistoryError> {
        match step {
            Step::Batches(span, last) => self.read_batches(run, span, last).await,
            Step::Block(span) => {
                self.visit(Item::Block(run, span)).await?;
                self.require_headers_before(run, span).await
            }
            Step::Snapshot(batch) => {
                let is_bound = batch.0.is_multiple_of(Level::Large.batches());
                let life = if is_bound { Life::Lasting } else { Life::Interim };
                self.visit(Item::Snapshot(run, life, batch)).await
            }
        }
    }

    /// A group is joined before its medium block is made. No listing would show that it is lost.
    async fn require_headers_before(&self, run: Run, span: Span) -> Result<(), HistoryError> {
        let group = Item::Headers(span.first - 1);
        let is_lost = span.level == Level::Medium
            && span.count() == Name::HEADER_BATCHES
            && span.first > run.base
            && self.is_expected(Item::Block(run, span)).await?
            && !self.kept.store.has(group.name()).await?;
        if is_lost { self.visit(group).await } else { Ok(()) }
    }

    async fn read_batches(
        &self,
        run: Run,
        span: Span,
        last: BatchNumber,
    ) -> Result<(), HistoryError> {
        let store = &self.kept.store;
        if last == span.last {
            self.visit(Item::Fronts(span)).await?;
        }
        let fronts = async {
            let fronts = store.claimed_fronts(span, span.first.max(run.base + 1), last).await?;
            self.check_fronts(&fronts).await.map(|()| fronts)
        };
        let fronts = match fronts.await {
            Ok(fronts) => fronts,
            Err(error) => {
                let name = error.object().unwrap_or(Name::Fronts(span.first));
                if self.matters(name, &error).await? {
                    self.report(name, error);
                }
                return Ok(());
            }
        };
        let lists = fronts.chunk_by(|one, next| one.header().assets == next.header().assets);
        let assets = lists.map(|same| Item::Assets(same[0].header()));
        let batches = fronts.iter().map(|front| Item::Batch(run, front));
        let items = assets.chain(batches).chain([Item::Cells(span, &fronts)]).collect();
        self.visit_all(items).await
    }

    /// Reads what the folders of `samples` and of their traces list for `batches`.
    async fn read_listed(
        &self,
        samples: &[Name],
        batches: &Range<BatchNumber>,
    ) -> Result<(), HistoryError> {
        for &sample in samples {
            let mut names = self.list(sample, batches).await?;
            if let Some(traced) = Traced::of(sample) {
                names.extend(self.list(Name::Trace(traced), batches).await?);
            }
            names.sort_by_cached_key(Name::to_string);
            names.dedup();
            let item = |&name| match name {
                Name::Headers(first) => Item::Headers(first),
                _ => Item::Document(name),
            };
            self.visit_all(names.iter().map(item).collect()).await?;
            let traces = Vec::from_iter(names.into_iter().filter_map(Traced::of).map(Item::Trace));
            self.visit_all(traces).await?;
        }
        Ok(())
    }

    /// For a folder of traces, it gives their subjects.
    async fn list(
        &self,
        sample: Name,
        batches: &Range<BatchNumber>,
    ) -> Result<Vec<Name>, HistoryError> {
        // Without its last letter it sorts just before the batch's names.
        let mut after = sample.to_string();
        after.pop();
        let mut names = Vec::new();
        loop {
            let objects = &self.kept.store.objects;
            let mut page = objects.list(sample.folder(), Some(&after), PAGE_NAMES).await?;
            names.extend(page.iter().filter_map(|text| Some(Name::parse(text)?.subject())));
            let reached = names.last().and_then(|name| name.batch());
            if page.len() < PAGE_NAMES || reached >= Some(batches.end) {
                names.retain(|name| name.batch().is_some_and(|batch| batches.contains(&batch)));
                return Ok(names);
            }
            after = page.pop().expect("the page is full");
        }
    }

    async fn visit_all(&self, items: Vec<Item<'_>>) -> Result<(), HistoryError> {
        let visits: Vec<_> = items.into_iter().map(|item| self.visit(item)).collect();
        stream::iter(visits).buffered(AT_ONCE).try_collect().await
    }

    async fn visit(&self, item: Item<'_>) -> Result<(), HistoryError> {
        let name = item.name();
        if !self.kept.policy.keeps(name) || !self.is_expected(item).await? {
            return Ok(());
        }
        self.found.lock().checked += 1;
        let Err(error) = Box::pin(self.check(item)).await else { return Ok(()) };
        if !self.matters(name, &error).await? {
            return Ok(());
        }
        if let Some(mender) = self.mender {
            // Even one that fails may have done enough, as when a manifest has no spare name left.
            let mended = Box::pin(self.mend(mender, item)).await;
            match (mended, Box::pin(self.check(item)).await) {
                (_, Ok(())) => {
                    tracing::warn!("mended in the store: {error}");
                    self.found.lock().mended += 1;
                    return Ok(());
                }
                (Err(unknown), _) | (_, Err(unknown)) if !unknown.calls_for_mending() => {
                    self.report(name, error);
                    return Err(unknown);
                }
                _ => {}
            }
        }
        self.report(name, error);
        Ok(())
    }

    /// False if it was swept while the pass ran.
    async fn matters(&self, name: Name, error: &HistoryError) -> Result<bool, HistoryError> {
        if !error.calls_for_mending() {
            return Err(error.clone());
        }
        let now = self.history.current().await?;
        if now.edition == self.kept.edition || now.policy.keeps_the_same_as(&self.kept.policy) {
            return Ok(true);
        }
        // What a backup keeps beyond its edition does not go with that.
        let then = self.history.policy_of(self.kept.edition).await;
        let is_spared = |name| {
            self.kept.policy.keeps(name) && then.as_ref().is_ok_and(|then| !then.keeps(name))
        };
        let is_swept = |name| !now.policy.keeps(name) && !is_spared(name);
        Ok(!is_swept(name) && !error.object().is_some_and(is_swept))
    }

    fn report(&self, name: Name, error: HistoryError) {
        let faults = &mut self.found.lock().faults;
        if faults.last().is_none_or(|last| last.name != name) {
            faults.push(Fault { name, error });
        }
    }

    /// What a keeper has yet to make is no fault.
    async fn is_expected(&self, item: Item<'_>) -> Result<bool, HistoryError> {
        let (last, layer) = match item {
            Item::Fronts(span) | Item::Block(_, span) => (span.last, Layer::of(span)),
            Item::Snapshot(run, life, batch) if batch > run.base => {
                (batch, Layer::Snapshot(life, batch))
            }
            _ => return Ok(true),
        };
        let has = |layer| self.kept.store.has(Name::Manifest(layer));
        let is_made_in_order = matches!(layer, Layer::Block(Level::Small, _));
        Ok(last <= self.kept.policy.merged()
            || self.seen.includes(item)
            || has(layer).await?
            || (is_made_in_order && has(Layer::Block(Level::Small, last + 1)).await?))
    }

    async fn check_fronts(&self, fronts: &[Front]) -> Result<(), HistoryError> {
        let last = fronts.last().expect("a span has a batch");
        check_chain(fronts, self.owner.accept(&last.published.signed).await?.hash()).map(drop)
    }

    async fn check(&self, item: Item<'_>) -> Result<(), HistoryError> {
        let Self { kept, owner, .. } = *self;
        let store = &kept.store;
        match item {
            Item::Assets(header) => store.assets(header).await.map(drop),
            Item::Batch(_, front) => {
                if store.deal(Work::CheckBatch, front.header(), 0).await.is_none() {
                    store.check_batch(front.header()).await?;
                }
                Ok(())
            }
            Item::Fronts(span) => {
                self.check_fronts(&store.packed_fronts(span, span.first, span.last).await?).await
            }
            Item::Cells(span, fronts) => {
                for front in fronts {
                    let slices = Vec::from_iter(front.published.table.iter().map(|it| it.subtree));
                    let cells = store.cells(span, front.header(), join(&slices)).await;
                    if unless_missing(cells)?.is_none() {
                        break;
                    }
                }
                Ok(())
            }
            Item::Block(run, span) => {
                let manifest = store.manifest(Layer::of(span)).await?;
                let last = owner.header(kept, run, span.last).await?;
                store.check_block(span, &last, &manifest).await?;
                store.check_preambles(Layer::of(span), &manifest).await
            }
            Item::Snapshot(run, life, batch) => {
                store.check_snapshot(life, &owner.header(kept, run, batch).await?).await?;
                let layer = Layer::Snapshot(life, batch);
                store.check_preambles(layer, &store.manifest(layer).await?).await
            }
            Item::Headers(first) => owner.accept_all(&store.whole_group(first).await?).await,
            Item::Document(name @ Name::Document(Document::Cosignatures, ..)) => {
                store.check_pack(name).await
            }
            Item::Document(name @ Name::Document(Document::Coverage, ..)) => {
                unless_missing(store.document_itself(name).await).map(drop)
            }
            Item::Document(name) => store.document_itself(name).await.map(drop),
            Item::Trace(traced) => {
                match (unless_missing(store.trace(traced).await)?, self.mender) {
                    // A fault of its subject has been reported as that.
                    (None, Some(mender)) => is_sound(mender.store.retrace(traced).await).map(drop),
                    _ => Ok(()),
                }
            }
            // One copy alone is no fault: its writer may have stopped between the two.
            Item::Edition(number) => {
                self.history.check_edition(number, self.mender.is_some()).await
            }
        }
    }

    async fn mend(&self, kept: &Kept, item: Item<'_>) -> Result<(), HistoryError> {
        let store = &kept.store;
        match item {
            Item::Batch(run, front) => {
                // Only its note is damaged then, which no block has.
                if store.batch(front.header(), store.slicing.all()).await.is_ok() {
                    self.owner.fetch_again(item.name()).await;
                }
                store.put_batch_from_blocks(run, &front.published).await
            }
            Item::Fronts(span) => {
                let last = store.claimed_batch(span.last, 0..0).await?.0.published.signed;
                store.pack_fronts(span, &self.owner.accept(&last).await?).await.map(drop)
            }
            Item::Block(run, span) => {
                store.pack(span, &self.owner.header(kept, run, span.last).await?).await
            }
            Item::Snapshot(run, life, batch) => {
                store.derive_snapshot(run, life, &self.owner.header(kept, run, batch).await?).await
            }
            Item::Headers(first) => kept.join_headers(self.owner, first).await.map(drop),
            // It only sums up the packs, and readers pass over it.
            Item::Document(name @ Name::Document(Document::Coverage, ..)) => {
                match store.objects.remove(&name.to_string()).await {
                    Err(error) if error.kind == StoreErrorKind::Unreachable => Err(error.into()),
                    Ok(()) | Err(_) => Ok(()),
                }
            }
            Item::Document(name) => store.put_traced(name, store.document(name).await?).await,
            Item::Trace(traced) => store.retrace(traced).await,
            // Nothing else in the store has what these have.
            Item::Assets(_) | Item::Cells(..) | Item::Edition(_) => Ok(()),
        }
    }
}
