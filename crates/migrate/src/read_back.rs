//! Reading what earlier runs sent, while the disks can still make up for harm to it.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use rootbook_protocol::BatchNumber;
use rootbook_store::{HistoryError, Kept, Layer, Level, Name, Run, Span, is_sound};

use crate::losses::{Loss, Lost};
use crate::send::SPANS_AT_ONCE;
use crate::side_by_side;
use crate::source::Source;
use crate::work::Work;

const READS_AT_ONCE: usize = 32;

/// Those whose own object and asset list are sound.
pub async fn sound_ones(
    kept: &Kept,
    batches: &BTreeSet<BatchNumber>,
) -> Result<BTreeSet<BatchNumber>> {
    let mut jobs = Vec::new();
    for &batch in batches {
        let store = kept.store.clone();
        let read = async move {
            let (front, _) = store.claimed_batch(batch, 0..store.slicing().count()).await?;
            store.assets(front.header()).await
        };
        jobs.push(async move { Ok(is_sound(read.await)?.then_some(batch)) });
    }
    Ok(side_by_side(READS_AT_ONCE, jobs).await?.into_iter().flatten().collect())
}

/// For a store without a policy, where a name may be all that a failed write has left. Packing has read
/// the batches of the small blocks that start at `packed`. Asset lists may still be on their way.
pub async fn harmed_outside_blocks(
    kept: &Kept,
    batches: &BTreeSet<BatchNumber>,
    packed: &BTreeSet<BatchNumber>,
) -> Result<Vec<(BatchNumber, HistoryError)>> {
    let is_packed = |batch| {
        let span = Run::FROM_GENESIS.span_of(Level::Small, batch);
        span.is_some_and(|span| packed.contains(&span.first))
    };
    let mut jobs = Vec::new();
    for &batch in batches.iter().filter(|&&batch| !is_packed(batch)) {
        let store = kept.store.clone();
        jobs.push(async move {
            match store.claimed_batch(batch, 0..store.slicing().count()).await {
                Err(harm @ (HistoryError::Missing(_) | HistoryError::Damaged { .. })) => {
                    Ok(Some((batch, harm)))
                }
                read => Ok(read.map(|_| None)?),
            }
        });
    }
    Ok(side_by_side(READS_AT_ONCE, jobs).await?.into_iter().flatten().collect())
}

impl Work {
    /// Finds those of these disks that must be sent again.
    pub async fn read_back_deltas(&self) -> Result<()> {
        let policy = &self.kept.policy;
        let is_unread = |&batch: &BatchNumber| {
            if !self.is_founded {
                return self.deltas.lock().contains(&batch);
            }
            batch <= self.settled && policy.has_delta(batch) && policy.keeps(Name::Batch(batch))
        };
        let own = self.sources.iter().flat_map(Source::batches).filter(is_unread).collect();
        let sound = sound_ones(&self.kept, &own).await?;
        for &batch in own.difference(&sound) {
            self.deltas.lock().remove(&batch);
            self.harmed.lock().insert(batch);
        }
        Ok(())
    }

    /// The blocks and snapshots of a founded store that the batches on these disks rest on.
    pub async fn read_back_layers(self: &Arc<Self>) -> Result<()> {
        let policy = &self.kept.policy;
        let newest = self.notes.lock().newest;
        let mut spans = Vec::new();
        for run in policy.runs() {
            let end = run.last.unwrap_or(newest).min(newest);
            let merged = policy.merged().max(run.base);
            spans.extend(run.spans(Level::Large, run.base + 1..=end.min(merged)));
            spans.extend(run.spans(Level::Small, merged + 1..=end));
        }
        spans.retain(|span| span.last <= self.settled.max(newest));
        let jobs = spans.into_iter().map(|span| self.clone().read_back_block(span)).collect();
        side_by_side(SPANS_AT_ONCE, jobs).await?;

        for batch in policy.bases().into_iter().filter(|&batch| batch <= newest) {
            if !self.clone().snapshot(batch..=batch).await? {
                let text = format!(
                    "the store's snapshot of batch {batch} is damaged, and these disks do not have all of it"
                );
                self.lose([Loss::certain(Lost::Other, text)]);
            }
        }
        Ok(())
    }

    /// Packing a block again reads it, and mends it if it can.
    async fn read_back_block(self: Arc<Self>, span: Span) -> Result<()> {
        // The newest block does not count as settled if it has lost its first part or its fronts.
        let manifest = Name::Manifest(Layer::of(span));
        if span.last > self.settled && !self.kept.store.has(manifest).await? {
            return Ok(());
        }
        let read = async {
            let last = self.kept.claimed_published(span.last).await?;
            self.kept.store.pack(span, last.header()).await
        };
        match read.await {
            Err(harm @ (HistoryError::Missing(_) | HistoryError::Damaged { .. })) => {
                self.lose([Loss::certain(Lost::Other, harm.to_string())]);
                Ok(())
            }
            read => Ok(read?),
        }
    }
}
