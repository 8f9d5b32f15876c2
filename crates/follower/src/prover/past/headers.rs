//! The store's headers, taken only if the store holds the history that this server has accepted.

use std::sync::Arc;

use futures::future::join;
use rootbook_protocol::{BatchNumber, Header, SignedHeader};
use rootbook_rpc::Refusal;
use rootbook_store::{HistoryError, Kept};

use super::{Past, run_of};

impl Past {
    /// `batch` must not be after the newest that this server has accepted.
    pub async fn header(self: &Arc<Self>, batch: BatchNumber) -> Result<SignedHeader, Refusal> {
        if let Some(kept) = self.policy.at_hand() {
            run_of(&kept, batch)?;
        }
        if let Some(pin) = self.served.pin(batch) {
            return Ok(pin.signed);
        }
        self.in_turn(|past| async move { past.header_in(&past.kept().await?, batch).await }).await
    }

    pub(super) async fn header_in(
        &self,
        kept: &Kept,
        batch: BatchNumber,
    ) -> Result<SignedHeader, Refusal> {
        run_of(kept, batch)?;
        if let Some(signed) = self.headers.get(batch) {
            return Ok(signed);
        }
        let (claimed, same) =
            join(kept.claimed_published(batch), self.require_same(kept, batch)).await;
        let signed = match claimed {
            Ok(published) => published.signed,
            Err(error) => return Err(self.explain(batch, error).await),
        };
        same?;
        if !self.feed.keyring().check(&signed).is_ok_and(|header| header.batch == batch) {
            return Err(
                self.unreadable(format!("the ledger did not sign the store's batch {batch}"))
            );
        }
        self.headers.put(batch, signed, 1);
        Ok(signed)
    }

    /// Years of hashes are too many to follow. But a store has one chain, so one header in common
    /// vouches for all before it.
    async fn require_same(&self, kept: &Kept, batch: BatchNumber) -> Result<(), Refusal> {
        let base = kept.policy.newest_run().base;
        let mut own = self.accepted_from(base.max(batch)).ok_or_else(|| {
            Refusal::unavailable("the proof server is too far behind to read the ledger's history")
        })?;
        let mut stored = kept.claimed_published(own.batch).await;
        if let Err(HistoryError::Missing(_) | HistoryError::Damaged { .. }) = stored {
            let last = kept.last_batch().await.map_err(|error| self.unreadable(error))?;
            own = self.ancestor_of(own, last.min(own.batch.saturating_sub(1))).await?;
            stored = kept.claimed_published(own.batch).await;
        }
        let stored = stored.map_err(|error| self.unreadable(error))?.signed;
        let other = || self.unreadable(HistoryError::OtherHeader(Box::new(stored)));
        (stored.header == own).then_some(()).ok_or_else(other)
    }

    /// The oldest header in the window from `first` on.
    fn accepted_from(&self, first: BatchNumber) -> Option<Header> {
        let window = self.reader.window()?;
        let mut batches = first.max(*window.start()).through(*window.end());
        batches.find_map(|batch| Some(*self.reader.pin(batch).ok()?.published().header()))
    }

    /// For a store that ends before the window, as a full one does.
    async fn ancestor_of(&self, later: Header, batch: BatchNumber) -> Result<Header, Refusal> {
        if let Some(known) = self.ancestor.lock().filter(|known| known.batch == batch) {
            return Ok(known);
        }
        let found = self.feed.ancestor(later, batch).await.map_err(|it| self.unreadable(it))?;
        Ok(*self.ancestor.lock().insert(found))
    }
}
