//! What a pass copies, and in which order.

use std::ops::{Range, RangeInclusive};

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_protocol::BatchNumber;

use super::{Lost, Need, OBJECTS_AT_ONCE, Pass};
use crate::error::{HistoryError, unless_missing};
use crate::history::Kept;
use crate::listing::{PAGE_NAMES, just_before};
use crate::names::{Document, Layer, Life, Name, Traced};
use crate::spacing::Spacing;
use crate::spans::{Level, Run, Span};

impl Pass<'_> {
    /// `batch` is the copy's newest.
    pub(super) async fn require_continues(
        &self,
        copy: &Kept,
        batch: BatchNumber,
    ) -> Result<(), HistoryError> {
        let policy = unless_missing(self.history.policy_of(copy.edition).await)?;
        if policy.as_ref() != Some(&*copy.policy) {
            return Err(HistoryError::Behind(format!("edition {} of the policy", copy.edition)));
        }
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

    pub(super) async fn owed(&self, names: Vec<Name>) -> Result<(), HistoryError> {
        for name in names {
            self.offer_if_lacking(name, Need::Lasting).await?;
        }
        Ok(())
    }

    pub(super) async fn bare_deltas(&self) -> Result<(), HistoryError> {
        for batches in self.source.policy.bare_deltas() {
            self.own_objects(batches.clone()).await?;
        }
        Ok(())
    }

    /// Up to `packed`, the changes after `since` and the snapshots after `merged`.
    pub(super) async fn packed(
        &self,
        since: BatchNumber,
        merged: BatchNumber,
        packed: BatchNumber,
    ) -> Result<(), HistoryError> {
        for run in self.source.policy.runs() {
            let end = run.last.unwrap_or(packed).min(packed);
            for large in run.spans(Level::Large, run.base.max(since) + 1..=end) {
                let batches = large.first.max(since + 1)..=large.last.min(end);
                self.changes(large, batches.clone()).await?;
                self.own_objects(batches).await?;
            }
            self.snapshots(run.base.max(merged), end).await?;
        }
        Ok(())
    }

    /// The snapshots that nothing else could give again.
    pub(super) async fn bases(&self) -> Result<(), HistoryError> {
        for batch in self.source.policy.bases() {
            self.base(batch).await?;
        }
        Ok(())
    }

    /// In place of one that is harmed, it takes the next that is sound. A ledger node writes one at
    /// any batch to make up for that. Gives the harm, if its run has none.
    pub(super) async fn base(
        &self,
        batch: BatchNumber,
    ) -> Result<Option<HistoryError>, HistoryError> {
        let snapshot = |batch| Name::Manifest(Layer::Snapshot(Life::Lasting, batch));
        self.offer_if_lacking(snapshot(batch), Need::Lasting).await?;
        let Some(harm) = self.progress.lock().failure_of(snapshot(batch)) else { return Ok(None) };
        let Some(run) = self.source.policy.run_of(batch) else { return Ok(Some(harm)) };
        let later = self.source.store.snapshots_after(batch).await?;
        for next in later.into_iter().filter(|&next| next > batch && run.contains(next)) {
            if self.to.has(snapshot(next)).await?
                || self.offer(snapshot(next), Need::Optional).await?
            {
                return Ok(None);
            }
        }
        Ok(Some(harm))
    }

    pub(super) async fn snapshots(
        &self,
        after: BatchNumber,
        last: BatchNumber,
    ) -> Result<(), HistoryError> {
        let mut batch = after.round_down(Spacing::current().snapshot) + Spacing::current().snapshot;
        while batch <= last {
            let lasts = batch % Level::Large.batches() == 0;
            let life = if lasts { Life::Lasting } else { Life::Interim };
            let name = Name::Manifest(Layer::Snapshot(life, batch));
            if lasts && self.once_merged(batch) == Need::Lasting {
                self.base(batch).await?;
            } else {
                self.offer_if_lacking(name, Need::Optional).await?;
            }
            batch += Spacing::current().snapshot;
        }
        Ok(())
    }

    pub(super) async fn offer_if_lacking(
        &self,
        name: Name,
        need: Need,
    ) -> Result<(), HistoryError> {
        if self.source.policy.keeps(name) && !self.to.has(name).await? {
            self.offer(name, need).await?;
        }
        Ok(())
    }

    pub(super) fn once_merged(&self, batch: BatchNumber) -> Need {
        if batch <= self.source.policy.merged() { Need::Lasting } else { Need::Optional }
    }

    /// The blocks that hold the changes of `batches`, which are whole small spans of `large`.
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
                    for batch in span.first.through(span.last) {
                        self.offer_if_lacking(Name::Batch(batch), Need::Required).await?;
                    }
                }
            }
        }
        Ok(())
    }

    async fn own_objects(&self, batches: RangeInclusive<BatchNumber>) -> Result<(), HistoryError> {
        let names = batches.start().through(*batches.end()).map(Name::Batch).collect();
        self.offer_all(self.lacking(names).await?, Need::Optional).await.map(drop)
    }

    /// Copies in order, and gives the last before any hole, since uploads overlap. A backup ends there,
    /// so that it can give its newest batch. A store must keep what follows too.
    pub(super) async fn unpacked(
        &self,
        packed: BatchNumber,
        last: BatchNumber,
    ) -> Result<BatchNumber, HistoryError> {
        let mut unbroken = last;
        for name in self.lacking((packed + 1).through(last).map(Name::Batch).collect()).await? {
            match self.copy(name).await {
                Err(HistoryError::Missing(Name::Batch(batch))) => {
                    unbroken = unbroken.min(batch - 1)
                }
                answer => answer?,
            }
            if unbroken < last && self.is_backup {
                break;
            }
        }
        Ok(unbroken)
    }

    /// Those whose names cannot be worked out, or that often do not exist.
    pub(super) async fn listed(&self, since: BatchNumber) -> Result<(), HistoryError> {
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
                self.offer_all(self.lacking(names).await?, self.need_of_listed(sample)).await?;
                if page.len() < PAGE_NAMES {
                    break;
                }
                after = page.pop();
            }
        }
        Ok(())
    }

    pub(super) fn need_of_listed(&self, name: Name) -> Need {
        if has_trace(name) && self.is_backup { Need::Lasting } else { Need::Optional }
    }

    /// Of `names`, which are in order and in one folder, those that are kept and not in the copy.
    pub(super) async fn lacking(&self, mut names: Vec<Name>) -> Result<Vec<Name>, HistoryError> {
        names.retain(|&name| self.source.policy.keeps(name));
        self.to.lacking(names).await
    }

    /// Gives those that the source cannot.
    pub(super) async fn offer_all(
        &self,
        names: Vec<Name>,
        need: Need,
    ) -> Result<Vec<Name>, HistoryError> {
        let offers = stream::iter(names).map(|name| async move {
            Ok::<_, HistoryError>((!self.offer(name, need).await?).then_some(name))
        });
        let left: Vec<_> = offers.buffer_unordered(OBJECTS_AT_ONCE).try_collect().await?;
        Ok(left.into_iter().flatten().collect())
    }

    /// False if the source has no sound copy, and need not.
    pub(super) async fn offer(&self, name: Name, need: Need) -> Result<bool, HistoryError> {
        if self.progress.lock().failure_of(name).is_some() {
            return Ok(false);
        }
        let failure = match self.copy(name).await {
            Err(failure) if need != Need::Required && failure.calls_for_another_copy() => failure,
            answer => return answer.map(|()| true),
        };
        // An operator gives one up by removing its trace.
        let is_wanted = match Traced::of(name) {
            Some(traced) => self.source.store.has(Name::Trace(traced)).await?,
            None => need == Need::Lasting,
        };
        if !is_wanted && failure == HistoryError::Missing(name) {
            return Ok(false);
        }
        // A damaged pack stays in the source even then, for its sound records. The copy has those.
        let is_pack = matches!(name, Name::Document(Document::Cosignatures, ..));
        let need = if is_pack && !is_wanted { Need::Optional } else { need };
        let is_owed = match failure.is_unreadable() {
            // It may yet be sound, so not even a store that is moved leaves it behind.
            true => need == Need::Lasting || has_trace(name),
            false => need == Need::Lasting && self.is_backup,
        };
        if need == Need::Lasting && !is_owed {
            self.copy_as_it_is(name).await?;
        }
        let progress = &mut *self.progress.lock();
        let list = if is_owed { &mut progress.lost } else { &mut progress.passed_over };
        list.push(Lost { name, failure });
        Ok(false)
    }

    /// A pass that was killed may have written its newest edition and not all before it.
    pub(super) async fn start_of_gap_before(&self, mut edition: u64) -> Result<u64, HistoryError> {
        while edition > 0 && !self.to.has(Name::Policy(edition - 1)).await? {
            edition -= 1;
        }
        Ok(edition)
    }

    pub(super) async fn editions(&self, numbers: Range<u64>) -> Result<(), HistoryError> {
        for number in numbers {
            let need = if number == self.source.edition { Need::Required } else { Need::Optional };
            self.offer(Name::Policy(number), need).await?;
        }
        Ok(())
    }
}

/// Whatever has one has it because nothing else could give it again.
fn has_trace(name: Name) -> bool {
    Traced::of(name).is_some() && name == name.subject()
}
