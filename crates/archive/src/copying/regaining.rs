//! Giving a store what only a backup has, after the store went on without it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rootbook_protocol::BatchNumber;

use super::sparing::Holdings;
use super::{Copier, Need, unpinned};
use crate::error::HistoryError;
use crate::history::Kept;
use crate::names::{COPIES, Layer, Life, Name};
use crate::retention::{Command, Refusal};
use crate::spans::{Level, Run, Span};

impl Copier {
    /// For a store of the same headers that was founded again, was put back, has recorded a gap, or has
    /// had too short a retention or a mistaken `unpin`. Nothing may sweep it meanwhile.
    /// Gives the batches that it could not take back.
    pub async fn regain(
        &self,
    ) -> Result<Result<Vec<RangeInclusive<BatchNumber>>, Refusal>, HistoryError> {
        let Holdings { kept: backup, packed, last, has_own_retention } =
            Holdings::of(&self.from).await?;
        let store = self.to.current().await?;
        let backup = self.with_unpinned(backup, &store).await?;
        let mut gaps = backup.policy.batches_not_in(&store.policy, last);
        gaps.retain(|gap| *gap.start() > store.policy.floor());
        let then = match self.to.policy_of(backup.edition).await {
            // Nothing shows then that the store ever had the backup's holds, so they come back.
            Err(failure) if failure.is_fault() => None,
            read => Some(read?),
        };
        let went_early = has_own_retention
            || backup.policy.has_young_batches_lost_to(&store.policy, store.policy.keep_ms());
        if gaps.is_empty() && !went_early && then.as_ref() == Some(&*backup.policy) {
            // It lacks only what it has let go.
            return Ok(Ok(Vec::new()));
        }

        let mut pass = self.begin(&backup);
        for gap in gaps {
            pass.doubted
                .push((*gap.start() - 1).round_down(Level::Small.batches()) + 1..=*gap.end());
        }
        pass.bases(Need::Required).await?;
        if let Some(runs) = store.policy.runs_after(&backup.policy, last) {
            let was_packed = store.last_packed().await?;
            store.remove_blocks_that_grow_in(&runs).await?;
            pass.bare_deltas().await?;
            pass.packed(BatchNumber::GENESIS, BatchNumber::GENESIS, packed).await?;
            for run in backup.policy.runs() {
                let unpacked = packed.max(run.base) + 1..=run.last.unwrap_or(last);
                pass.own_objects(unpacked, Need::Required).await?;
            }
            store.pack_lacking(&runs, packed + 1..=was_packed).await?;
        }
        pass.listed(BatchNumber::GENESIS).await?;
        for lost in pass.progress.into_inner().lost {
            tracing::warn!("the backup cannot give {}: {}", lost.name, lost.failure);
        }
        let command = Command::Regain { backup: Box::new((*backup.policy).clone()), last };
        let regained = self.to.change(&command).await?;
        Ok(regained.map(|store| backup.policy.batches_not_in(&store.policy, last)))
    }

    /// Copies the snapshot of each batch that the backup has kept since it was unpinned, and holds it.
    /// That `unpin` may have been meant, so a damaged one stops no restore.
    async fn with_unpinned(&self, backup: Kept, store: &Kept) -> Result<Kept, HistoryError> {
        let mut copied = BTreeSet::new();
        for batch in unpinned::beyond(&self.from, &store.policy).await? {
            let snapshot = Name::Manifest(Layer::Snapshot(Life::Lasting, batch));
            if self.begin(&backup).offer(snapshot, Need::Optional).await? {
                copied.insert(batch);
            } else {
                tracing::warn!("the backup has no sound copy of batch {batch}, which was unpinned");
            }
        }
        Ok(Kept { policy: backup.policy.also_holding(&copied).into(), ..backup })
    }
}

impl Kept {
    /// A block that ends at a gap has the name of the whole one, which would then never be written.
    async fn remove_blocks_that_grow_in(&self, runs: &[Run]) -> Result<(), HistoryError> {
        for run in self.policy.runs() {
            let Some(last) = run.last else { continue };
            for level in [Level::Large, Level::Medium, Level::Small] {
                let whole = runs.iter().find_map(|run| run.span_of(level, last));
                if let Some((cut, whole)) = run.span_of(level, last).zip(whole)
                    && cut.last < whole.last
                {
                    self.remove_block(cut).await?;
                }
            }
        }
        Ok(())
    }

    async fn remove_block(&self, span: Span) -> Result<(), HistoryError> {
        let objects = &self.store.objects;
        let manifest = Name::Manifest(Layer::of(span)).to_string();
        // The manifest is listed first, so no reader is led to parts that are gone.
        let folder = manifest.trim_end_matches(|letter| letter != '/');
        let mut names = objects.list(folder, None, usize::MAX).await?;
        if span.level == Level::Small {
            for name in [Name::Fronts(span.first), Name::Cells(span.first)] {
                names.extend((0..COPIES).map(|copy| name.of_copy(copy)));
            }
        }
        for name in names {
            objects.remove(&name).await?;
        }
        Ok(())
    }

    /// Small blocks must leave no hole, or nobody could tell how far they reach.
    async fn pack_lacking(
        &self,
        runs: &[Run],
        batches: RangeInclusive<BatchNumber>,
    ) -> Result<(), HistoryError> {
        let (first, last) = batches.into_inner();
        for run in runs {
            let end = run.last.unwrap_or(last).min(last);
            for span in run.spans(Level::Small, first.max(run.base + 1)..=end) {
                if span.last <= end && !self.store.has(Name::Manifest(Layer::of(span))).await? {
                    let fronts = self.store.claimed_fronts(span, span.last, span.last).await?;
                    self.store.pack(span, fronts[0].header()).await?;
                }
            }
        }
        Ok(())
    }
}
