//! Finding a batch by its id or its time.

use std::time::Duration;

use rootbook_protocol::{BatchId, BatchNumber, Header, SignedHeader};
use rootbook_store::last_where;
use tokio::time::{Instant, sleep};

use crate::error::PastError;
use crate::past::{Past, Source};

/// Time enough for a batch that has closed to be published, even across a change of leader.
const PUBLISHING: Duration = Duration::from_secs(2);
const BACKLOG_PATIENCE: Duration = Duration::from_secs(60);
/// How far a header's time may be ahead of the caller's clock.
const MOST_SKEW_MS: u64 = 60_000;

/// Only the next header's time shows that it came too late, so that must be a possible one.
pub fn require_possible_time(next: &Header, now_ms: u64) -> Result<(), PastError> {
    if next.time_ms.saturating_sub(now_ms) > MOST_SKEW_MS {
        return Err(PastError::Misdated { batch: next.batch });
    }
    Ok(())
}

impl Past {
    /// The batch that the exchange gave this id.
    pub async fn with_id(&self, id: BatchId) -> Result<Header, PastError> {
        let mut last = self.reaching(|header| header.id >= id).await?;
        if last.id < id {
            last = self.newest_of_ledger().await?;
        }
        let holds = |header: &Header| header.id <= id;
        match self.last_up_to(last, holds).await? {
            Some(found) if found.id == id => Ok(found),
            earlier => {
                if earlier != Some(last) {
                    self.first_that_fails(earlier, holds).await?;
                }
                Err(PastError::NoSuchBatch(format!("has the id {id}")))
            }
        }
    }

    /// The batch that was in force at an instant: the last that closed before it. Also says whether
    /// a later header shows that, which none does while the ledger is idle or in a long backlog.
    pub async fn before(&self, time_ms: u64, now_ms: u64) -> Result<(Header, bool), PastError> {
        let is_before = |header: &Header| header.time_ms < time_ms;
        let mut newest = self.reaching(|header| !is_before(header)).await?;
        // No later header shows this one to be the last. Another may be on its way, or a whole backlog.
        let began = Instant::now();
        while is_before(&newest) && began.elapsed() < BACKLOG_PATIENCE {
            if matches!(self.source, Source::Nodes { .. }) {
                sleep(PUBLISHING).await;
            }
            let earlier = std::mem::replace(&mut newest, self.newest_of_ledger().await?);
            if newest.batch <= earlier.batch {
                break;
            }
        }
        if is_before(&newest) {
            return Ok((newest, false));
        }
        let found = self.last_up_to(newest, is_before).await?;
        let next = self.first_that_fails(found, is_before).await?;
        let found =
            found.ok_or_else(|| PastError::NoSuchBatch("closed before that time".into()))?;
        require_possible_time(&next, now_ms)?;
        Ok((found, true))
    }

    /// A header that `is_far_enough`, or else the furthest. Asking every node waits for silent ones.
    async fn reaching(&self, is_far_enough: impl Fn(&Header) -> bool) -> Result<Header, PastError> {
        match self.head().await {
            Ok(head) if is_far_enough(&head) => Ok(head),
            _ => self.furthest_held().await,
        }
    }

    /// Offline it looks only among the kept batches, each of which takes one small read.
    async fn last_up_to(
        &self,
        last: Header,
        holds: impl Fn(&Header) -> bool,
    ) -> Result<Option<Header>, PastError> {
        if holds(&last) {
            return Ok(Some(last));
        }
        let found = last_where(last.batch, |from| self.first_searched_from(from), holds).await?;
        Ok(found.map(|signed| signed.header))
    }

    async fn first_searched_from(&self, mut batch: BatchNumber) -> Result<SignedHeader, PastError> {
        if matches!(self.source, Source::StoreAlone { .. }) {
            batch = self.recently_kept().await?.policy.first_kept_from(batch).0;
        }
        self.header(batch).await
    }

    /// The header after `found`, which shows that the search passed over no later one that `holds`.
    async fn first_that_fails(
        &self,
        found: Option<Header>,
        holds: impl Fn(&Header) -> bool,
    ) -> Result<Header, PastError> {
        let batch = found.map_or(BatchNumber::GENESIS, |header| header.batch + 1);
        let next = self.header(batch).await?.header;
        if !holds(&next) {
            return Ok(next);
        }
        let policy = self.recently_kept().await?.policy;
        let end = policy.first_kept_from(batch).0;
        let unkept = last_where(end, |from| self.first_stored_from(from), holds).await?;
        Err(PastError::gone(unkept.map_or(batch, |signed| signed.header.batch), &policy))
    }
}
