//! The quick way to a node's first tree: each slice from its cache, held to the signed tables.
//!
//! A slice for which that fails in any way is left to the rest of the restore. So is every slice of a
//! later restore, which may be repairing what a cache has brought in.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use rootbook_engine::Unusable;
use rootbook_feed::FeedError;
use rootbook_io::{Lane, reached};
use rootbook_protocol::BatchNumber;
use tokio::time::Instant;

use super::unchecked::{Infos, Unchecked, checked};
use super::{AttemptError, Restore};
use crate::batch_info::require_link;
use crate::replica::Layout;
use crate::totals::{SliceTotals, StoredRecord};

const TABLES_AT_ONCE: usize = 16;
/// How long a proof server waits for sources that end before its caches do. Then it builds the batches
/// that they have, as a stopgap.
const PATIENCE: Duration = Duration::from_secs(20);

impl<R: StoredRecord> Restore<'_, R> {
    pub(super) async fn open_caches(&mut self, layout: &Layout) -> Result<(), AttemptError> {
        if self.replica.has_tried_caches {
            return Ok(());
        }
        let unchecked = match self.unchecked.take() {
            Some(unchecked) => unchecked,
            None => self.read_caches(layout).await,
        };
        let infos = self.infos_of(&unchecked).await;
        self.replica.host.metrics.start().lap("tables");
        let infos = match infos {
            Ok(infos) => infos,
            Err(error) => {
                self.unchecked = Some(unchecked);
                return Err(error);
            }
        };
        self.replica.has_tried_caches = true;
        for (tree, totals) in unchecked.slices {
            let number = tree.reader().slice();
            let Some(slice) = checked(tree, totals, &infos) else {
                reached!("replica: a cache is not what the ledger signed");
                tracing::warn!(slice = number, "a cache does not match the signed tables");
                continue;
            };
            reached!("replica: it takes a slice from its cache");
            infos.range(slice.handle().retained()).for_each(|(_, it)| self.replica.remember(it));
            self.take(slice, layout.range);
        }
        Ok(())
    }

    async fn read_caches(&self, layout: &Layout) -> Unchecked<R> {
        (self.tell)("reading its caches".into());
        let window = self.merge_until(self.goal.batch)..=self.goal.batch;
        let store = layout.store.clone();
        let open = move |slice| {
            if store.prefers_leaves::<R>(slice) {
                return None;
            }
            let opened = store.open_cached::<R>(slice, window.clone()).and_then(|(tree, note)| {
                Ok((tree, SliceTotals::from_note(note).ok_or(Unusable::Damaged)?))
            });
            if let Some(cause) = opened.as_ref().err().filter(|it| !matches!(it, Unusable::Missing))
            {
                tracing::info!(slice, %cause, "a cache is of no use, so its slice will be hashed");
            }
            // Here, so that the disk reads one slice's records while the others' caches are hashed.
            opened.ok().inspect(|(tree, _)| tree.reader().warm_if_busy())
        };
        let host = &self.replica.host;
        let workers = host.workers.clone();
        let missing = self.missing(layout.range);
        let opened = host.workers.run(Lane::Compute, move || workers.map(missing, open)).await;
        host.metrics.start().lap("caches");
        Unchecked { slices: opened.into_iter().flatten().collect(), since: Instant::now() }
    }

    /// Of every version that the slices have, but for those that are not worth waiting for.
    async fn infos_of(&self, unchecked: &Unchecked<R>) -> Result<Infos, AttemptError> {
        let windows = unchecked.slices.iter().map(|(tree, _)| tree.reader().retained());
        let batches = BTreeSet::from_iter(windows.flat_map(BatchNumber::each));
        let is_patient = self.goal.stopgaps.is_empty() || unchecked.since.elapsed() < PATIENCE;
        let fetch = |batch| async move { (batch, self.sources.old_info(batch).await) };
        // The newest first, since its list of assets serves for the others too.
        let mut fetches =
            stream::iter(batches.into_iter().rev()).map(fetch).buffered(TABLES_AT_ONCE);
        let mut infos = Infos::new();
        while let Some((batch, info)) = fetches.next().await {
            let info = match info {
                Err(FeedError::Gone) => continue,
                Err(FeedError::NotYet) if batch > self.goal.batch || !is_patient => continue,
                info => info?,
            };
            self.check_known_headers(info.signed())?;
            if let Some(next) = infos.get(&(batch + 1)) {
                require_link(info.signed(), next.signed())?;
            }
            infos.insert(batch, info);
        }
        Ok(infos)
    }
}
