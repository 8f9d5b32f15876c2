//! An edition that lands just after the store is emptied. It describes a history that is not there, and
//! no writer may remove it, so the next history's policy follows it.

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_protocol::BatchNumber;

use super::{Edition, History, Kept};
use crate::error::HistoryError;
use crate::names::{Layer, Life, Name};
use crate::spans::Level;

const WRITES_AT_ONCE: usize = 32;

impl History {
    /// For a caller that would fill an emptied store. If the policy is a leftover, the answer passes for
    /// unfounded until it is [founded](Self::found).
    pub async fn past_any_leftover(self) -> Result<Self, HistoryError> {
        let kept = match self.current().await {
            Err(HistoryError::Unfounded) => return Ok(self),
            kept => kept?,
        };
        if kept.store.has(Name::Policy(0)).await? {
            return Ok(self);
        }
        let any = BatchNumber::GENESIS;
        for layer in [Layer::Snapshot(Life::Lasting, any), Layer::Block(Level::Large, any)] {
            if !self.objects.list(Name::Manifest(layer).folder(), None, 1).await?.is_empty() {
                return Ok(self);
            }
        }
        Ok(Self { leftover: Some(kept), known: Default::default(), ..self })
    }

    /// Gives `first` the leftover's retention and holds, and puts it after that and in place of each
    /// edition that is lost.
    pub(super) async fn found_after(
        &self,
        leftover: &Kept,
        mut first: Edition,
    ) -> Result<(), HistoryError> {
        while let Some(command) = leftover.policy.next_owed_to(&first.policy) {
            first.policy.apply(&command).expect("only what it takes is owed");
        }
        let offer = |number| {
            let edition = Edition { number, ..first.clone() };
            async move { self.offer(&edition).await.map(drop) }
        };
        offer(leftover.edition + 1).await?;
        stream::iter(0..leftover.edition)
            .map(offer)
            .buffer_unordered(WRITES_AT_ONCE)
            .try_collect()
            .await
    }
}
