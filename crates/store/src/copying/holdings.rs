//! All that a backup can give back, as its editions and [notes](super::notes) describe it. Verifying
//! reads just what a restore would take.

use std::collections::BTreeSet;

use rootbook_protocol::BatchNumber;

use super::notes::{Notes, Stage};
use crate::error::HistoryError;
use crate::history::{History, Kept};
use crate::names::{Layer, Name};
use crate::owner::Owner;
use crate::retention::{Command, Policy};
use crate::spans::{Level, Run, Span};
use crate::store::HistoryStore;
use crate::verifying::{Chapter, Fault};

pub(super) struct Holdings {
    /// What the store kept at the last run.
    pub newest: Holding,
    /// What an earlier edition kept, carried on as far as the backup has batches. It fails if that
    /// edition is lost.
    pub spared: Option<Result<Holding, HistoryError>>,
    owed: Vec<Name>,
}

/// Its policy also holds each batch that was unpinned.
pub(super) struct Holding {
    pub kept: Kept,
    /// Up to this, blocks are named as its policy says.
    pub packed: BatchNumber,
    pub last: BatchNumber,
}

/// What is wrong with a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupFaults {
    /// It has lost or damaged these.
    pub faults: Vec<Fault>,
    /// Its store could not give these, and so its runs fail.
    pub owed: Vec<Fault>,
    /// It lacks these, but has the same history in others. A run that is cut short leaves some.
    pub redundant: Vec<Fault>,
}

impl Holdings {
    pub async fn of(backup: &History) -> Result<Self, HistoryError> {
        let kept = backup.current().await?;
        let notes = Notes::of(backup).await?;
        let (packed, last) = (kept.last_packed().await?, kept.last_copied().await?);
        let mut unpinned = notes.unpinned();
        unpinned.retain(|&batch| !kept.policy.is_held(batch));
        let mut spared = None;
        if let Some(stage) = notes.oldest_whole()
            && notes.keep_more_than(&kept).await?
        {
            spared = match backup.policy_of(stage.edition).await {
                Err(failure) if failure.is_fault() => Some(Err(failure)),
                own => {
                    let own = own?.with_wishes_of(&kept.policy).also_holding(&unpinned);
                    let own = Holding::carried_on(&kept, own, stage).await?;
                    let lone = own.kept.policy.lone_holds();
                    unpinned.retain(|&it| kept.policy.run_of(it).is_some() || lone.contains(&it));
                    Some(Ok(own))
                }
            };
        }
        let kept = Kept { policy: kept.policy.also_holding(&unpinned).into(), ..kept };
        Ok(Self { newest: Holding { kept, packed, last }, spared, owed: notes.owed() })
    }
}

impl Holding {
    /// Whether its block of that name has just these batches.
    pub fn has_block(&self, span: Span) -> bool {
        let policy = &self.kept.policy;
        let is_packed = span.last <= self.packed && !span.is_cut() && span.level != Level::Large;
        policy.has_span(span) && (is_packed || span.last <= policy.merged())
    }

    /// Batches that came and went between two runs leave gaps. Each run took a floor's snapshot.
    async fn carried_on(
        newest: &Kept,
        mut policy: Policy,
        Stage { packed, .. }: Stage,
    ) -> Result<Self, HistoryError> {
        let store = &*newest.store;
        let snapshots = store.snapshots_after(packed).await?;
        let mut last = end_of_blocks(store, policy.newest_run(), packed).await?;
        for batches in store.own_objects_after(packed).await? {
            let (first, end) = batches.into_inner();
            let is_taken = first <= last + 1
                || (snapshots.range(first - 1..=end).next())
                    .is_some_and(|&base| policy.apply(&Command::NewRun { last, base }).is_ok());
            if is_taken && end > last {
                last = end_of_blocks(store, policy.newest_run(), end).await?;
            }
        }
        Ok(Self { kept: Kept { policy: policy.into(), ..newest.clone() }, packed, last })
    }

    /// Reads what it has below the floor of `newest`.
    async fn faults_beyond(
        &self,
        newest: &Policy,
        backup: &History,
        owner: &dyn Owner,
    ) -> Result<Vec<Fault>, HistoryError> {
        let through = self.last.min(newest.floor());
        let chapters =
            self.kept.chapters(through).into_iter().filter_map(|chapter| match chapter {
                Chapter::Base(batch) if newest.run_of(batch).is_some() => None,
                Chapter::Papers(batches) => {
                    Some(Chapter::Papers(batches.start..batches.end.min(through)))
                }
                Chapter::Files | Chapter::Editions { .. } => None,
                _ => Some(chapter),
            });
        let mut faults = backup.read(&self.kept, through, chapters.collect(), owner).await?.faults;
        // A block that would end at one of its gaps was never made. The store's whole one has that name.
        for run in self.kept.policy.runs() {
            let Some(last) = run.last.filter(|&last| last >= self.packed) else { continue };
            let cut = [Level::Medium, Level::Large].map(|level| run.span_of(level, last));
            let cut = cut.map(|span| span.filter(|it| it.is_cut()));
            let cut = cut.map(|span| Some(Name::Manifest(Layer::of(span?))));
            faults.retain(|fault| !cut.contains(&Some(fault.name)));
        }
        Ok(faults)
    }

    /// Whether other objects have all that it had. If those are harmed too, each is a fault.
    async fn can_do_without(&self, fault: &Fault) -> Result<bool, HistoryError> {
        let Kept { store, policy, .. } = &self.kept;
        Ok(match fault.name {
            name if fault.error != HistoryError::Missing(name) => false,
            Name::Batch(batch) => {
                let span = |level| policy.run_of(batch)?.span_of(level, batch);
                let Some((small, large)) = span(Level::Small).zip(span(Level::Large)) else {
                    return Ok(false);
                };
                store.has(Name::Fronts(small.first)).await?
                    && (store.has(Name::Manifest(Layer::of(small))).await?
                        || store.has(Name::Manifest(Layer::of(large))).await?)
            }
            Name::Fronts(first) => first > policy.merged(),
            Name::Headers(first) => match self.kept.claimed_headers(first).await {
                Err(failure) if failure.is_fault() => false,
                found => found?.len() as u64 == Name::HEADER_BATCHES,
            },
            Name::Manifest(Layer::Block(level, _)) => level != Level::Large,
            // Each edition has the whole policy.
            Name::Policy(_) => true,
            _ => false,
        })
    }
}

impl Kept {
    /// The last batch of a copy, which is made in order. A pass that was killed may have left batches
    /// past a gap, but only after the snapshot at their end.
    pub async fn last_copied(&self) -> Result<BatchNumber, HistoryError> {
        let (packed, last) = (self.last_packed().await?, self.last_listed().await?);
        if self.store.snapshots_after(packed).await?.last() < Some(&last) {
            return Ok(last);
        }
        let stretches = self.store.own_objects_after(packed).await?;
        Ok(stretches.first().filter(|it| *it.start() == packed + 1).map_or(packed, |it| *it.end()))
    }
}

impl History {
    /// Reads all that a restore could take from this backup, and writes nothing.
    pub async fn verify_backup(&self, owner: &dyn Owner) -> Result<BackupFaults, HistoryError> {
        let holdings = Holdings::of(self).await?;
        let Holding { kept, last, .. } = &holdings.newest;
        let mut found = BackupFaults::default();
        let faults = self.read(kept, *last, kept.chapters(*last), owner).await?.faults;
        found.sort_in(faults, &holdings.newest, &holdings.owed).await?;
        found.add_spared(self, holdings, owner).await.map(|()| found)
    }

    /// The same, for just the runs of batches that it keeps beyond its store's.
    pub async fn verify_spared(&self, owner: &dyn Owner) -> Result<BackupFaults, HistoryError> {
        let mut found = BackupFaults::default();
        found.add_spared(self, Holdings::of(self).await?, owner).await.map(|()| found)
    }
}

impl BackupFaults {
    pub fn all(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().chain(&self.owed).chain(&self.redundant)
    }

    async fn add_spared(
        &mut self,
        backup: &History,
        Holdings { newest, spared, owed }: Holdings,
        owner: &dyn Owner,
    ) -> Result<(), HistoryError> {
        match spared {
            Some(Ok(spared)) => {
                let mut faults = spared.faults_beyond(&newest.kept.policy, backup, owner).await?;
                let known = BTreeSet::from_iter(self.all().map(|fault| fault.name.to_string()));
                faults.retain(|fault| !known.contains(&fault.name.to_string()));
                self.sort_in(faults, &spared, &owed).await?;
            }
            Some(Err(error)) => {
                self.faults.extend(error.object().map(|name| Fault { name, error }))
            }
            None => {}
        }
        Ok(())
    }

    async fn sort_in(
        &mut self,
        faults: Vec<Fault>,
        holding: &Holding,
        owed: &[Name],
    ) -> Result<(), HistoryError> {
        for fault in faults {
            if holding.can_do_without(&fault).await? {
                self.redundant.push(fault);
            } else if matches!(fault.error, HistoryError::Missing(name) if owed.contains(&name)) {
                self.owed.push(fault);
            } else {
                self.faults.push(fault);
            }
        }
        Ok(())
    }
}

/// Goes on from `last` through batches that lack their own objects, while small blocks have them.
async fn end_of_blocks(
    store: &HistoryStore,
    run: Run,
    mut last: BatchNumber,
) -> Result<BatchNumber, HistoryError> {
    while let Some(span) = run.span_of(Level::Small, last + 1)
        && !store.has(Name::Batch(last + 1)).await?
        && store.has_small_block(span).await?
    {
        last = span.last;
    }
    Ok(last)
}
