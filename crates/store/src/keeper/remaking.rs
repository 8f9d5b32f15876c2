//! Making again what an edition relies on, if the store was put back just before it took that edition.
//!
//! No write can be made to depend on another object, so the edition cannot be kept out. But all that
//! the lost layers were made from is there until the sweep, which therefore waits for this.

use rootbook_objects::{Search, StoreErrorKind};
use rootbook_protocol::BatchNumber;

use super::Keeper;
use crate::error::HistoryError;
use crate::history::Kept;
use crate::names::{Layer, Life, Name};
use crate::spans::{Level, Run};

/// What cannot be made again was lost in another way. That is the scrub's to report, and must not
/// fill the store.
fn unless_lost(made: Result<(), HistoryError>) -> Result<(), HistoryError> {
    made.or_else(|failure| if failure.calls_for_mending() { Ok(()) } else { Err(failure) })
}

impl Keeper {
    /// A put-back takes what was written last, so only the newest layers are looked for.
    pub(super) async fn remake_lost_layers(&self, kept: &Kept) -> Result<(), HistoryError> {
        let policy = &kept.policy;
        let merged_last = |run: Run| {
            let last = run.last.unwrap_or(BatchNumber::MAX).min(policy.merged());
            Some((run, run.span_of(Level::Large, last)?))
        };
        if let Some((run, span)) = policy.runs().into_iter().rev().find_map(merged_last) {
            if is_missing(kept, Layer::of(span)).await? {
                let pack = async {
                    kept.store.pack(span, &self.owner.header(kept, run, span.last).await?).await
                };
                unless_lost(pack.await)?;
            }
            if span.last == policy.merged() {
                self.remake_snapshot(kept, span.last).await?;
            }
        }
        self.remake_snapshot(kept, policy.floor()).await?;
        for batch in policy.lone_holds().into_iter().rev().filter(|&it| it < policy.floor()) {
            // One at the end of a large block was made long before the floor passed it.
            if !self.remake_snapshot(kept, batch).await? && batch % Level::Large.batches() != 0 {
                break;
            }
        }
        Ok(())
    }

    /// Says whether it was missing.
    async fn remake_snapshot(&self, kept: &Kept, batch: BatchNumber) -> Result<bool, HistoryError> {
        let was_missing = is_missing(kept, Layer::Snapshot(Life::Lasting, batch)).await?;
        if was_missing && let Some(run) = self.last_run_up_to(kept, batch).await? {
            unless_lost(self.secure_snapshot_in(kept, run, batch).await)?;
        }
        Ok(was_missing)
    }

    /// From the last edition that kept the delta of `batch`. The put-back may have taken some too.
    async fn last_run_up_to(
        &self,
        kept: &Kept,
        batch: BatchNumber,
    ) -> Result<Option<Run>, HistoryError> {
        let (mut search, mut last) = (Search::near(kept.edition), None);
        while let Some(edition) = search.question() {
            let run = match self.history.policy_of(edition).await {
                Ok(policy) => policy.run_of(batch).filter(|run| run.base < batch),
                Err(failure) if failure.calls_for_another_copy() => None,
                Err(failure) => return Err(failure),
            };
            search.learn(edition, run.is_some());
            last = run.or(last);
        }
        Ok(last)
    }
}

/// A bucket refuses to read what it has moved to an archive.
async fn is_missing(kept: &Kept, layer: Layer) -> Result<bool, HistoryError> {
    match kept.store.has(Name::Manifest(layer)).await {
        Err(HistoryError::Unknown(error)) if error.kind == StoreErrorKind::Denied => Ok(false),
        found => Ok(!found?),
    }
}
