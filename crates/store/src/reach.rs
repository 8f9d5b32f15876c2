//! How far a store's newest run reaches, found in a few requests at any age.

mod overruling;

use std::time::Duration;

use futures::future::try_join;
use rootbook_io::Retry;
use rootbook_objects::Search;
use rootbook_protocol::BatchNumber;

use crate::error::HistoryError;
use crate::history::Kept;
use crate::names::{Layer, Name};
use crate::retention::Policy;
use crate::spans::{Level, Run};

/// A ledger node stores no batch this far past one that it has yet to.
pub const UPLOADS_AT_ONCE: u64 = 32;
const UPLOAD_PATIENCE: Duration = Duration::from_secs(5);
const UPLOAD_LOOK: Duration = Duration::from_millis(100);

impl Policy {
    /// `batch` if it is kept, or else the next that is, with what to read it from.
    pub fn first_kept_from(&self, batch: BatchNumber) -> (BatchNumber, Run) {
        let kept = |batch| Some((batch, self.run_of(batch)?));
        let bases = self.runs().into_iter().map(|run| run.base);
        let starts = self.holds().map(|(held, _)| held).chain(bases);
        let next = kept(batch).or_else(|| kept(starts.filter(|&start| start > batch).min()?));
        next.expect("the newest run has no end")
    }
}

impl Kept {
    /// Blocks have every delta of the newest run up to this batch. They are made in order.
    pub async fn last_packed(&self) -> Result<BatchNumber, HistoryError> {
        let run = self.policy.newest_run();
        let start = run.origin.max(self.policy.merged());
        let small = Level::Small.batches();
        let after = |spans| (start.round_down(small) + spans * small).max(start);
        let name = |span| Name::Manifest(Layer::Block(Level::Small, after(span) + 1));
        let mut spans = u64::MAX;
        loop {
            spans = self.count_in_a_row(spans - 1, name).await?;
            if spans == 0 || !self.is_stray(after(spans - 1) + 1).await? {
                return Ok(after(spans).max(run.base));
            }
        }
    }

    /// Whether the manifest of the small block from `first` lacks what was written before it. So it is
    /// if it landed after the store was put back, and it then says nothing of any batch.
    pub(crate) async fn is_stray(&self, first: BatchNumber) -> Result<bool, HistoryError> {
        let part = self.store.has(Name::Part(Layer::Block(Level::Small, first), 0));
        Ok(try_join(self.store.has(Name::Fronts(first)), part).await? != (true, true))
    }

    /// A batch that has an object, while the next has none. Uploads overlap and objects may be
    /// damaged, so only reading them shows that all before it are there, or that none follows.
    pub async fn last_batch(&self) -> Result<BatchNumber, HistoryError> {
        let packed = self.last_packed().await?;
        Ok(packed
            + self.count_in_a_row(u64::MAX, |place| Name::Batch(packed + (place + 1))).await?)
    }

    /// The last batch that has an object. It may lie past a hole.
    pub(crate) async fn last_listed(&self) -> Result<BatchNumber, HistoryError> {
        let packed = self.last_packed().await?;
        Ok(self.store.own_objects_after(packed).await?.last().map_or(packed, |it| *it.end()))
    }

    /// The same, once the uploads that it has overtaken have had time to land.
    pub(crate) async fn last_settled(&self) -> Result<BatchNumber, HistoryError> {
        let packed = self.last_packed().await?;
        let last = self.last_listed().await?;
        let mut retry = Retry::every(UPLOAD_LOOK).within(UPLOAD_PATIENCE);
        let overtaken = (packed.max(last.saturating_sub(UPLOADS_AT_ONCE)) + 1).through(last);
        let overtaken = Vec::from_iter(overtaken);
        while !self.store.lacking_batches(overtaken.clone()).await?.is_empty()
            && retry.again().await
        {}
        Ok(last)
    }

    async fn count_in_a_row(
        &self,
        most: u64,
        name: impl Fn(u64) -> Name,
    ) -> Result<u64, HistoryError> {
        let mut search = Search::near(0);
        while let Some(place) = search.question() {
            search.learn(place, place < most && self.store.has(name(place)).await?);
        }
        Ok(search.last().map_or(0, |place| place + 1))
    }
}
