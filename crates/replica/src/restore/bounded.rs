//! A restore for a command, which must end, and must not give up the copy that it started with.

use std::time::Duration;

use rootbook_feed::{Archive, FeedClient};
use rootbook_io::Retry;
use rootbook_protocol::BatchNumber;

use super::{AttemptError, Goal, Restore, RestoreError, Sources};
use crate::{Pinned, Replica};

#[derive(Debug, thiserror::Error)]
pub enum BoundedRestoreError {
    /// What was fetched is kept, so another try goes on from there.
    #[error("{0}")]
    Unavailable(String),
    /// Only a fresh copy will do.
    #[error("no source keeps the next delta any more")]
    Outdated,
    #[error(transparent)]
    Final(#[from] RestoreError),
}

impl Replica {
    /// Once this returns, no compaction is under way, and none begins before the next restore.
    pub async fn stop_upkeep(&self) {
        self.upkeep.maintain_only(Vec::new()).await;
    }

    /// Like [`Self::restore`], but it fails once it has got no further for `patience`, and where
    /// that would replace outdated slices.
    pub async fn restore_within(
        &mut self,
        feed: &FeedClient,
        archive: &Archive,
        at_least: BatchNumber,
        patience: Duration,
    ) -> Result<Pinned, BoundedRestoreError> {
        let goal = Goal { merge_until: BatchNumber::GENESIS, ..Goal::at_least(at_least) };
        let sources = Sources::new(feed, Some(archive), rootbook_protocol::Form::Open)
            .with_patience(patience);
        let mut restore = Restore {
            replica: self,
            sources: &sources,
            goal: &goal,
            tell: &drop,
            without_segment: Default::default(),
            unread: Default::default(),
            is_outdated: false,
            failed_merge: BatchNumber::GENESIS,
        };
        let mut retry = Retry::every(restore.replica.settings.retry()).within(patience);
        let mut reached = 0;
        loop {
            let cause = match restore.attempt().await {
                Ok(()) => return Ok(self.show()),
                Err(AttemptError::Final(error)) => return Err(error.into()),
                Err(AttemptError::Outdated) => return Err(BoundedRestoreError::Outdated),
                Err(AttemptError::Transient(cause)) => cause,
            };
            let now: u64 = restore.replica.slices.values().map(|slice| slice.batch().0 + 1).sum();
            if now > reached {
                (reached, retry) = (now, retry.within(patience));
            }
            if !retry.again().await {
                return Err(BoundedRestoreError::Unavailable(cause));
            }
        }
    }
}
