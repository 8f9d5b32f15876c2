//! A submitter that lives in a cluster folder, and is a witness to the ledger's history.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rootbook_client::submit::{Batch, Outcome, Submitter, SubmitterSettings};
use rootbook_cluster::Cluster;
use rootbook_wire::Transport;

use crate::Issuer;

/// The exchange's way into its ledger. Keep one for the life of the process; clones share it.
///
/// It keeps the newest header that it was answered with in `exchange/seen`, and shows that to the
/// ledger. So a ledger whose disks were rolled back halts, and signs no second history.
#[derive(Clone)]
pub struct Exchange {
    pub(crate) cluster: Cluster,
    pub(crate) transport: Transport,
    submitter: Submitter,
    /// Held while `seen` is written, so that an older header never replaces a newer.
    writing_seen: Arc<Mutex<()>>,
}

impl Exchange {
    /// `folder` needs only `trust.json` and `exchange/`. Nothing is dialled yet.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        Self::with_patience(folder, SubmitterSettings::default().patience)
    }

    /// Calls keep trying for `patience`, in place of 30 s, before the outcome is unknown.
    pub fn with_patience(folder: impl AsRef<Path>, patience: Duration) -> Result<Self> {
        let cluster = Cluster::open(folder.as_ref())?;
        let transport = cluster.transport()?;
        let settings = SubmitterSettings { patience, ..SubmitterSettings::default() };
        let submitter = Submitter::new(transport.clone(), settings);
        if let Some(seen) = cluster.seen() {
            submitter.remember(seen);
        }
        Ok(Self { cluster, transport, submitter, writing_seen: Arc::default() })
    }

    /// Starts to submit `batch` now, and rides through changes of leader. Calling this again before
    /// the first is saved pipelines the two, in that order.
    pub fn submit(&self, batch: Batch) -> impl Future<Output = Outcome> + Send + use<> {
        let (exchange, outcome) = (self.clone(), self.submitter.submit(batch));
        async move { exchange.noted(outcome.await).await }
    }

    /// Says for certain what became of `id`, after ending every submit of it that is under way.
    pub async fn outcome(&self, id: u64) -> Outcome {
        self.noted(self.submitter.outcome(id).await).await
    }

    /// Reads the secret and the signing key. Get a new one after a signing key is retired.
    pub fn issuer(&self) -> Result<Issuer> {
        Issuer::of(&self.cluster)
    }

    /// The outcome stands even if the folder cannot be read or written.
    async fn noted(&self, outcome: Outcome) -> Outcome {
        let (exchange, is_unknown) = (self.clone(), matches!(outcome, Outcome::Unknown { .. }));
        let note = tokio::task::spawn_blocking(move || {
            if is_unknown { exchange.reread_roster() } else { exchange.keep_seen() }
        });
        if let Ok(Err(error)) = note.await {
            tracing::warn!("{error:#}");
        }
        outcome
    }

    fn keep_seen(&self) -> Result<()> {
        let _writing = self.writing_seen.lock();
        self.submitter.newest_header().map_or(Ok(()), |seen| self.cluster.keep_seen(seen))
    }

    /// The ledger may be out of reach because its nodes have moved.
    fn reread_roster(&self) -> Result<()> {
        self.cluster.roster().map(|roster| self.transport.set_roster(roster))
    }
}
