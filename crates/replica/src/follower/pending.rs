//! Batches that have been replayed, and are waiting for their headers to be durable.
//!
//! Replay goes on during a sync, and the next sync covers all that it staged meanwhile. So a slow
//! disk delays each cosignature, but does not keep a follower from catching up.

use std::collections::VecDeque;

use tokio_util::task::AbortOnDropHandle;

use super::accepted_log::{Accepted, MAX_GROUP};
use super::files::Files;
use super::sums::BatchTotals;

pub type Replayed = (Accepted, BatchTotals);

#[derive(Default)]
pub struct Pending {
    /// Oldest first.
    replayed: VecDeque<Replayed>,
    /// The size of each one's delta.
    sizes: VecDeque<u64>,
    /// On an open auditor of every slice, for the batches that no sync has taken yet.
    totals: Vec<BatchTotals>,
    /// The sync under way, and how many of the oldest it covers.
    syncing: Option<(AbortOnDropHandle<()>, usize)>,
}

impl Pending {
    pub fn is_full(&self) -> bool {
        self.replayed.len() >= MAX_GROUP
    }

    pub fn bytes(&self) -> u64 {
        self.sizes.iter().sum()
    }

    pub fn push(
        &mut self,
        replayed: Replayed,
        bytes: u64,
        totals: Option<BatchTotals>,
        files: &Files,
    ) {
        self.sizes.push_back(bytes);
        self.totals.extend(totals);
        self.replayed.push_back(replayed);
        self.start_sync(files);
    }

    /// The next batches to become durable, or `None` if none is waiting. Safe to cancel.
    pub async fn durable(&mut self, files: &Files) -> Option<Vec<Replayed>> {
        let (sync, _) = self.syncing.as_mut()?;
        if sync.await.is_err() {
            // The runtime is shutting down. The headers may not be durable, so nothing may follow.
            std::future::pending::<()>().await;
        }
        let (_, count) = self.syncing.take()?;
        let durable = self.replayed.drain(..count).collect();
        self.sizes.drain(..count);
        self.start_sync(files);
        Some(durable)
    }

    fn start_sync(&mut self, files: &Files) {
        if self.syncing.is_none() && !self.replayed.is_empty() {
            let group = self.replayed.iter().map(|(accepted, _)| *accepted).collect();
            let totals = std::mem::take(&mut self.totals);
            let sync = AbortOnDropHandle::new(tokio::spawn(files.accept(group, totals)));
            self.syncing = Some((sync, self.replayed.len()));
        }
    }
}
