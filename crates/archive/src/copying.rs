//! Bringing a second store level with a history: for a backup, a restore or a move.
//!
//! Each object is written after those that it relies on, and the policy after them all. Only then is
//! the copy swept. So a pass that fails or is killed leaves all that the copy had, and the copy's own
//! policy says where the next one starts.
//!
//! Damage in the source that no other object makes up for fails a pass only after it has copied the rest.

mod regaining;
mod sparing;
mod unpinned;

use std::collections::{BTreeSet, HashSet};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootbook_protocol::{AssetList, BatchNumber, DecodeError, Encoded, Header, Published, Reader};

use crate::cells;
use crate::error::{HistoryError, unless_missing};
use crate::front::Front;
use crate::history::{History, Kept};
use crate::names::{Document, Layer, Life, Name};
use crate::part::{Part, with_preamble};
use crate::prefix::Prefix;
use crate::spans::{Level, Run, SNAPSHOT_BATCHES, Span};
use crate::store::HistoryStore;
use crate::sweep::Sweeper;

const OBJECTS_AT_ONCE: usize = 16;
/// Each may be 50 MB.
const PARTS_AT_ONCE: usize = 4;
const PAGE_NAMES: usize = 1000;
/// How far back a first pass looks for late cosignatures: 48 days at two batches a second.
const LATE_BATCHES: u64 = 64 * Level::Large.batches();
/// Has an object for each name that the copy's policy relies on, and that the source could not give.
const OWED: &str = "owed/";

/// The first pass compares all since the copy's last large block. Later ones look only at the newest
/// batches, so [look back](Self::look_back) every hour or so.
pub struct Copier {
    from: History,
    to: History,
    /// How far blocks reached at the last pass.
    packed: Option<BatchNumber>,
    retention: CopyRetention,
}

/// What a copy goes by, once its source has a shorter retention or has unpinned a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyRetention {
    Sources,
    /// It removes nothing more, so that [`Copier::regain`] can undo a mistake.
    Own,
}

pub struct Copied {
    /// The copy has every kept batch up to this one. Its signature is not checked.
    pub newest: Published,
    pub objects: u64,
    /// Damage in the source that no batch's entries or changes depend on.
    pub passed_over: Vec<HistoryError>,
    /// The copy removes nothing, since the source's retention is or was shorter than its own.
    pub is_spared: bool,
    /// The copy keeps these, though the source has let them go.
    pub unpinned: BTreeSet<BatchNumber>,
}

impl Copier {
    pub fn new(from: History, to: History) -> Self {
        Self { from, to, packed: None, retention: CopyRetention::Sources }
    }

    pub fn keep_by(&mut self, retention: CopyRetention) {
        self.retention = retention;
    }

    /// Has the next pass find what was made late, such as snapshots and cosignatures.
    pub fn look_back(&mut self) {
        self.packed = None;
    }

    /// Copies what the source keeps and the copy lacks, founding the copy if need be. It writes
    /// nothing if the source lacks the copy's newest header or edition.
    pub async fn pass(&mut self) -> Result<Copied, HistoryError> {
        loop {
            let source = self.from.current().await?;
            match self.pass_under(&source).await {
                // It may have been swept meanwhile.
                Err(failure)
                    if let Some(name) = failure.missing()
                        && source.policy.keeps(name)
                        && !self.from.current().await?.policy.keeps(name) => {}
                answer => return answer,
            }
        }
    }

    /// Copies one object again, with its whole layer, for a copy that has lost or damaged it.
    pub async fn mend(&self, name: Name) -> Result<(), HistoryError> {
        let source = self.from.current().await?;
        self.begin(&source).copy(name).await
    }

    fn begin<'a>(&'a self, source: &'a Kept) -> Pass<'a> {
        let to = self.to.unfounded(source.store.slicing);
        Pass { history: &self.from, source, to, doubted: Vec::new(), progress: Mutex::default() }
    }

    async fn pass_under(&mut self, source: &Kept) -> Result<Copied, HistoryError> {
        let copy = match self.to.current().await {
            Err(HistoryError::Unfounded) => None,
            found => Some(found?),
        };
        let pass = self.begin(source);
        if let Some(copy) = &copy {
            pass.require_continues(copy).await?;
            pass.editions(pass.start_of_gap_before(copy.edition).await?..copy.edition).await?;
        }
        let merged = copy.as_ref().map_or(BatchNumber::GENESIS, |copy| copy.policy.merged());
        let (since, late) = match self.packed {
            Some(packed) if copy.is_some() && merged == source.policy.merged() => {
                (packed, Level::Medium.batches())
            }
            _ => (merged, LATE_BATCHES),
        };

        let packed = source.last_packed().await?;
        let last = source.last_batch().await?;
        if self.packed.is_none() {
            pass.owed().await?;
            pass.bare_deltas().await?;
        }
        // What follows a lost base would hide the newest batch that an earlier copy can rebuild.
        pass.bases(if copy.is_some() { Need::Required } else { Need::Lasting }).await?;
        pass.packed(since, merged, packed).await?;
        let newest = pass.unpacked(packed, last).await?;
        pass.listed(since.saturating_sub(late)).await?;

        let lost = pass.progress.lock().lost.clone();
        for Lost { name, failure, .. } in lost.iter().filter(|lost| !lost.was_owed) {
            if copy.is_some() {
                // Under its older policy, the copy may have the same history in other objects.
                return Err(failure.clone());
            }
            let note = failure.to_string().into();
            let _or_by_a_killed_pass =
                pass.to.objects.create(&format!("{OWED}{name}"), note).await?;
        }
        let is_spared = match (&copy, self.retention) {
            (Some(copy), CopyRetention::Own) => {
                unpinned::note(&self.to, &copy.policy, &source.policy).await?;
                sparing::spare(&self.to, copy, &source.policy).await?
            }
            (Some(_), CopyRetention::Sources) => {
                unpinned::forget(&self.to).await.map(|()| false)?
            }
            (None, _) => false,
        };
        // The newest goes first, since those before it may rely on what the source has swept.
        let first_new = copy.map_or(0, |copy| copy.edition + 1);
        pass.editions(source.edition.max(first_new)..source.edition + 1).await?;
        pass.editions(first_new..source.edition).await?;
        let Progress { objects, passed_over, .. } = pass.progress.into_inner();
        let copy = self.to.current().await?;
        let unpinned = unpinned::beyond(&self.to, &copy.policy).await?;
        if !is_spared && (self.packed.is_none() || copy.edition >= first_new) {
            sparing::stop_sparing(&self.to).await?;
            Sweeper::default().sweep(&copy.store, &copy.policy.also_holding(&unpinned)).await?;
        }
        if let Some(first) = lost.first() {
            let first = Box::new(first.failure.clone());
            return Err(HistoryError::CopiedAllBut { count: lost.len(), first });
        }
        self.packed = Some(packed);
        Ok(Copied {
            newest: copy.claimed_published(newest).await?,
            objects,
            passed_over,
            is_spared,
            unpinned,
        })
    }
}

impl Kept {
    /// The header and table of a kept batch. The caller must decide whether to trust them.
    pub async fn claimed_published(&self, batch: BatchNumber) -> Result<Published, HistoryError> {
        let missing = || HistoryError::Missing(Name::Batch(batch));
        let run = self.policy.run_of(batch).ok_or_else(missing)?;
        let front = match run.span_of(Level::Small, batch) {
            Some(span) => self.store.claimed_fronts(span, batch, batch).await?.remove(0),
            None => {
                let manifest = self.store.manifest(Layer::Snapshot(Life::Lasting, batch)).await?;
                manifest.top.ok_or_else(missing)?.front
            }
        };
        Ok(front.published)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    Required,
    /// Nothing else has its history, but what comes after it is of use without it.
    Lasting,
    /// It may not be made yet, and other objects have the same history.
    Optional,
}

#[derive(Clone)]
struct Lost {
    name: Name,
    failure: HistoryError,
    /// The copy's policy already does without it.
    was_owed: bool,
}

#[derive(Default)]
struct Progress {
    objects: u64,
    lost: Vec<Lost>,
    passed_over: Vec<HistoryError>,
    /// The lengths of the asset lists that the copy is known to have.
    asset_lists: HashSet<u32>,
}

struct Pass<'a> {
    history: &'a History,
    source: &'a Kept,
    to: HistoryStore,
    /// The copy's objects for these batches may be damaged, so each is copied again.
    doubted: Vec<RangeInclusive<BatchNumber>>,
    progress: Mutex<Progress>,
}

/// What to copy, and in which order.
impl Pass<'_> {
    async fn require_continues(&self, copy: &Kept) -> Result<(), HistoryError> {
        let policy = unless_missing(self.history.policy_of(copy.edition).await)?;
        if policy.as_ref() != Some(&*copy.policy) {
            return Err(HistoryError::Behind(format!("edition {} of the policy", copy.edition)));
        }
        let batch = copy.last_batch().await?;
        let own = match copy.claimed_published(batch).await {
            Ok(own) => Some(own.signed),
            // Mending it is the way to learn more.
            Err(failure) if failure.is_of_one_object() => None,
            Err(failure) => return Err(failure),
        };
        let theirs = if self.source.policy.run_of(batch).is_some() {
            unless_missing(self.source.claimed_published(batch).await)?.map(|it| it.signed)
        } else {
            let headers = self.source.claimed_headers(batch).await?;
            headers.into_iter().find(|signed| signed.header.batch == batch)
        };
        match theirs {
            None => return Err(HistoryError::Behind(format!("batch {batch}"))),
            Some(theirs) if own.is_none_or(|own| own.header == theirs.header) => {}
            Some(theirs) => return Err(HistoryError::OtherHeader(Box::new(theirs))),
        }
        let source = &self.source.policy;
        let only_copied = copy.policy.batches_not_in(source, batch);
        if let Some(gap) = only_copied.iter().find(|gap| *gap.end() >= source.floor()) {
            return Err(HistoryError::Behind(format!("batch {}", gap.start())));
        }
        // The blocks at the edge of a gap have the same names as whole ones.
        match source.batches_not_in(&copy.policy, batch).first() {
            Some(gap) => Err(HistoryError::Behind(format!("gap at batch {}", gap.start()))),
            None => Ok(()),
        }
    }

    async fn owed(&self) -> Result<(), HistoryError> {
        for note in self.to.objects.list(OWED, None, usize::MAX).await? {
            if let Some(name) = note.strip_prefix(OWED).and_then(Name::parse) {
                self.offer_if_lacking(name, Need::Lasting).await?;
            }
        }
        self.progress.lock().lost.iter_mut().for_each(|lost| lost.was_owed = true);
        Ok(())
    }

    async fn bare_deltas(&self) -> Result<(), HistoryError> {
        for batches in self.source.policy.bare_deltas() {
            self.own_objects(batches.clone(), Need::Optional).await?;
        }
        Ok(())
    }

    /// Up to `packed`, the changes after `since` and the snapshots after `merged`.
    async fn packed(
        &self,
        since: BatchNumber,
        merged: BatchNumber,
        packed: BatchNumber,
    ) -> Result<(), HistoryError> {
        for run in self.source.policy.runs() {
            let end = run.last.unwrap_or(packed).min(packed);
            for large in run.spans(Level::Large, run.base.max(since) + 1..=end) {
                self.changes(large, large.first.max(since + 1)..=large.last.min(end)).await?;
            }
            self.snapshots(run.base.max(merged), end).await?;
        }
        Ok(())
    }

    /// The snapshots that nothing else could give again.
    async fn bases(&self, need: Need) -> Result<(), HistoryError> {
        for batch in self.source.policy.bases() {
            self.offer_if_lacking(Name::Manifest(Layer::Snapshot(Life::Lasting, batch)), need)
                .await?;
        }
        Ok(())
    }

    async fn snapshots(&self, after: BatchNumber, last: BatchNumber) -> Result<(), HistoryError> {
        let mut batch = after.round_down(SNAPSHOT_BATCHES) + SNAPSHOT_BATCHES;
        while batch <= last {
            let lasts = batch % Level::Large.batches() == 0;
            let life = if lasts { Life::Lasting } else { Life::Interim };
            let name = Name::Manifest(Layer::Snapshot(life, batch));
            self.offer_if_lacking(name, self.once_merged(batch)).await?;
            batch += SNAPSHOT_BATCHES;
        }
        Ok(())
    }

    async fn offer_if_lacking(&self, name: Name, need: Need) -> Result<(), HistoryError> {
        if self.source.policy.keeps(name) && !self.to.has(name).await? {
            self.offer(name, need).await?;
        }
        Ok(())
    }

    fn once_merged(&self, batch: BatchNumber) -> Need {
        if batch <= self.source.policy.merged() { Need::Lasting } else { Need::Optional }
    }

    /// All that holds the changes of `batches`, which are whole small spans of `large`.
    async fn changes(
        &self,
        large: Span,
        batches: RangeInclusive<BatchNumber>,
    ) -> Result<(), HistoryError> {
        let run = Run::new(large.first - 1, Some(large.last));
        let smalls = run.spans(Level::Small, batches.clone());
        let fronts = self.lacking(smalls.iter().map(|span| Name::Fronts(span.first)).collect());
        let unfronted = self.offer_all(fronts.await?, self.once_merged(large.last)).await?;

        let mut blocks = Vec::<Span>::new();
        for level in [Level::Large, Level::Medium, Level::Small] {
            let name = |span: &Span| Name::Manifest(Layer::of(*span));
            let mut spans = run.spans(level, batches.clone());
            spans
                .retain(|span| span.last <= *batches.end() && self.source.policy.keeps(name(span)));
            let lacking = self.lacking(spans.iter().map(name).collect()).await?;
            // In order, so that the copy never seems to reach past a hole.
            for span in spans {
                let has_fronts = !(unfronted.iter().filter_map(|name| name.batch()))
                    .any(|batch| span.batches().contains(&batch));
                let is_copied = (has_fronts || self.once_merged(large.last) == Need::Lasting)
                    && (!lacking.contains(&name(&span))
                        || self.offer(name(&span), self.once_merged(large.last)).await?);
                if is_copied {
                    blocks.push(span);
                } else if level == Level::Small
                    && !blocks.iter().any(|block| block.batches().contains(&span.first))
                {
                    self.own_objects(span.batches(), Need::Required).await?;
                }
            }
        }
        self.own_objects(batches, Need::Optional).await
    }

    async fn own_objects(
        &self,
        batches: RangeInclusive<BatchNumber>,
        need: Need,
    ) -> Result<(), HistoryError> {
        let names = batches.start().through(*batches.end()).map(Name::Batch).collect();
        self.offer_all(self.lacking(names).await?, need).await.map(drop)
    }

    /// Copies in order, and gives the last before any gap, since uploads overlap.
    async fn unpacked(
        &self,
        packed: BatchNumber,
        last: BatchNumber,
    ) -> Result<BatchNumber, HistoryError> {
        for name in self.lacking((packed + 1).through(last).map(Name::Batch).collect()).await? {
            match self.copy(name).await {
                Err(HistoryError::Missing(Name::Batch(batch))) => return Ok(batch - 1),
                answer => answer?,
            }
        }
        Ok(last)
    }

    /// Those whose names cannot be worked out, or that often do not exist.
    async fn listed(&self, since: BatchNumber) -> Result<(), HistoryError> {
        let samples = Name::in_each_folder(since.round_down(Name::HEADER_BATCHES));
        for sample in samples.chain([Name::Assets(0)]).collect::<Vec<_>>() {
            let mut after = match sample.subject() {
                Name::Cells(_)
                | Name::Headers(_)
                | Name::Document(Document::Cosignatures | Document::Coverage, ..) => {
                    Some(just_before(sample))
                }
                Name::Document(..) | Name::Assets(_) => None,
                _ => continue,
            };
            loop {
                let objects = &self.source.store.objects;
                let mut page = objects.list(sample.folder(), after.as_deref(), PAGE_NAMES).await?;
                let mut names: Vec<_> = page.iter().filter_map(|text| Name::parse(text)).collect();
                names.dedup();
                self.offer_all(self.lacking(names).await?, Need::Optional).await?;
                if page.len() < PAGE_NAMES {
                    break;
                }
                after = page.pop();
            }
        }
        Ok(())
    }

    /// Of `names`, which are in order and in one folder, those that are kept and not in the copy.
    async fn lacking(&self, mut names: Vec<Name>) -> Result<Vec<Name>, HistoryError> {
        names.retain(|&name| self.source.policy.keeps(name));
        let (Some(&first), Some(last)) = (names.first(), names.last()) else { return Ok(names) };
        let last = last.to_string();
        let mut after = just_before(first);
        let mut held = HashSet::new();
        while after < last {
            let mut page = self.to.objects.list(first.folder(), Some(&after), PAGE_NAMES).await?;
            held.extend(page.iter().filter_map(|text| Some(Name::parse(text)?.to_string())));
            if page.len() < PAGE_NAMES {
                break;
            }
            after = page.pop().expect("the page is full");
        }
        let is_doubted = |batch| self.doubted.iter().any(|batches| batches.contains(&batch));
        names.retain(|name| {
            !held.contains(&name.to_string()) || name.batch().is_some_and(is_doubted)
        });
        Ok(names)
    }

    /// Gives those that the source cannot.
    async fn offer_all(&self, names: Vec<Name>, need: Need) -> Result<Vec<Name>, HistoryError> {
        let offers = stream::iter(names).map(|name| async move {
            Ok::<_, HistoryError>((!self.offer(name, need).await?).then_some(name))
        });
        let left: Vec<_> = offers.buffer_unordered(OBJECTS_AT_ONCE).try_collect().await?;
        Ok(left.into_iter().flatten().collect())
    }

    /// False if the source has no sound copy, and need not.
    async fn offer(&self, name: Name, need: Need) -> Result<bool, HistoryError> {
        if self.progress.lock().lost.iter().any(|lost| lost.name == name) {
            return Ok(false);
        }
        match self.copy(name).await {
            Err(failure) if need == Need::Lasting && failure.is_of_one_object() => {
                self.progress.lock().lost.push(Lost { name, failure, was_owed: false });
                Ok(false)
            }
            Err(failure) if need == Need::Optional && failure.is_of_one_object() => {
                if failure != HistoryError::Missing(name) {
                    self.progress.lock().passed_over.push(failure);
                }
                Ok(false)
            }
            answer => answer.map(|()| true),
        }
    }

    /// A pass that was killed may have written its newest edition and not all before it.
    async fn start_of_gap_before(&self, mut edition: u64) -> Result<u64, HistoryError> {
        while edition > 0 && !self.to.has(Name::Policy(edition - 1)).await? {
            edition -= 1;
        }
        Ok(edition)
    }

    async fn editions(&self, numbers: Range<u64>) -> Result<(), HistoryError> {
        for number in numbers {
            let is_end = number == 0 || number == self.source.edition;
            let need = if is_end { Need::Required } else { Need::Optional };
            self.offer(Name::Policy(number), need).await?;
        }
        Ok(())
    }
}

/// A listing after this text starts at most nine batches before `name`.
fn just_before(name: Name) -> String {
    let mut text = name.to_string();
    text.truncate(name.folder().len() + "000000/000/000".len());
    text.pop();
    text
}

/// How each kind of object is checked on its way.
impl Pass<'_> {
    async fn copy(&self, name: Name) -> Result<(), HistoryError> {
        let from = &*self.source.store;
        match name {
            Name::Batch(batch) => {
                let (front, slices) = from.claimed_batch(batch, 0..from.slicing.count()).await?;
                self.assets(front.header()).await?;
                self.to.put_batch(&front.published, &slices).await?;
            }
            Name::Manifest(layer) | Name::Part(layer, _) => self.layer(layer).await?,
            Name::Fronts(first) => {
                let span = self.small_span(first).ok_or(HistoryError::Missing(name))?;
                let fronts = from.packed_fronts(span, span.first, span.last).await?;
                for front in &fronts {
                    self.assets(front.header()).await?;
                }
                self.to.put(name, fronts.iter().flat_map(Front::encode).collect()).await?;
            }
            Name::Headers(first) => {
                self.to.put_headers(&self.source.claimed_headers(first).await?).await?;
            }
            Name::Document(..) => self.to.put_traced(name, from.document(name).await?).await?,
            Name::Trace(traced) => {
                // Its subject may be newer than the listing of those. If it is lost, the copy must know.
                Box::pin(self.offer_if_lacking(traced.subject(), Need::Optional)).await?;
                from.copy_trace(traced, &self.to).await?;
            }
            Name::Policy(number) => self.history.copy_edition(number, &self.to).await?,
            Name::Assets(_) => {
                _ = self.bytes(name, 0, |it| AssetList::decode(it).map(drop)).await?
            }
            Name::Cells(first) => {
                let span = self.small_span(first).ok_or(HistoryError::Missing(name))?;
                let fronts = from.claimed_fronts(span, span.first, span.last).await?;
                self.bytes(name, 0, |bytes| cells::check(bytes, &fronts)).await?;
            }
        }
        self.progress.lock().objects += 1;
        Ok(())
    }

    /// The floor may lie inside it.
    fn small_span(&self, first: BatchNumber) -> Option<Span> {
        let batch = first.max(self.source.policy.floor() + 1);
        // The floor may cut it, and its earlier fronts are kept too.
        let large = self.source.policy.run_of(batch)?.span_of(Level::Large, batch)?;
        let span = Run::new(large.first - 1, Some(large.last)).span_of(Level::Small, first);
        span.filter(|span| span.first == first)
    }

    async fn assets(&self, header: &Header) -> Result<(), HistoryError> {
        if !self.progress.lock().asset_lists.contains(&header.asset_count) {
            if self.to.assets(header).await.is_err() {
                self.to.put_assets(header, &self.source.store.assets(header).await?).await?;
            }
            self.progress.lock().asset_lists.insert(header.asset_count);
        }
        Ok(())
    }

    async fn layer(&self, layer: Layer) -> Result<(), HistoryError> {
        let mut manifest = self.source.store.manifest(layer).await?;
        if let Some(top) = &manifest.top {
            self.assets(top.front.header()).await?;
        }
        let chunk_depth = manifest.shape.chunk_depth;
        let prefixes = Prefix::ROOT.at(manifest.shape.part_depth);
        let parts: Vec<_> = prefixes.zip(manifest.copies).collect();
        let copies = stream::iter(parts).map(|(prefix, copy)| {
            let part = Part { ledger: self.to.ledger, layer, prefix, chunk_depth };
            self.bytes(part.name(), copy, move |bytes| check_part(part, bytes))
        });
        manifest.copies = copies.buffered(PARTS_AT_ONCE).try_collect().await?;
        self.to.put_manifest(layer, &manifest).await
    }

    /// Takes the source's copy `first`, or another that passes `check`. Gives the number that it got.
    async fn bytes(
        &self,
        name: Name,
        first: u8,
        check: impl Fn(&[u8]) -> Result<(), DecodeError>,
    ) -> Result<u8, HistoryError> {
        let check = &check;
        let sound = self.source.store.get(name, first, |stored| async move {
            let bytes: Bytes = stored.whole().await?;
            check(&bytes).map_err(|error| stored.damaged(error))?;
            Ok(bytes)
        });
        let sound = sound.await?;
        let is_part = matches!(name, Name::Part(..));
        self.to.put(name, if is_part { with_preamble(sound) } else { sound }).await
    }
}

fn check_part(part: Part, bytes: &[u8]) -> Result<(), DecodeError> {
    let index = part.index_of(&[part.prefix]);
    let mut reader = Reader::new(bytes);
    reader.take(index.start as usize)?;
    let places = part.places(&[part.prefix], reader.take((index.end - index.start) as usize)?)?;
    places.iter().try_for_each(|place| {
        let chunk = reader.take((place.bytes.end - place.bytes.start) as usize)?;
        part.decode(place, &[part.prefix], chunk).map(drop)
    })
}
