//! A submitter that takes its keys from a cluster folder, and keeps the newest header there.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use rootbook_books::without_amounts;
use rootbook_client::folder::{ClusterFolder, SeenKeeper};
use rootbook_client::status::stored_id;
use rootbook_client::submit::api::{Bounds, Position};
use rootbook_client::submit::{Dated, Outcome, Pending, Submitter, SubmitterSettings};
use rootbook_protocol::BatchId;
use rootbook_rpc::Transport;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::Issuer;

/// The exchange's way into its ledger. Keep one for the life of the process; clones share it.
///
/// It keeps the newest header that it was answered with in `exchange/seen`, and shows that to the
/// ledger. So a ledger whose disks were rolled back halts, and signs no second history. It also takes up
/// each change to the folder's roster and certificates.
#[derive(Clone)]
pub struct Exchange {
    pub(crate) cluster: ClusterFolder,
    pub(crate) transport: Transport,
    submitter: Submitter,
    /// Started by the first call, since opening needs no runtime.
    watcher: Arc<OnceLock<AbortOnDropHandle<()>>>,
}

impl Exchange {
    /// `folder` needs only `trust.json` and `exchange/`. Nothing is dialled yet.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        Self::with_patience(folder, SubmitterSettings::default().patience)
    }

    /// Calls keep trying for `patience`, in place of 30 s, before the outcome is unknown.
    pub fn with_patience(folder: impl AsRef<Path>, patience: Duration) -> Result<Self> {
        let settings = SubmitterSettings { patience, ..SubmitterSettings::default() };
        Self::of(ClusterFolder::open(folder.as_ref())?, settings)
    }

    /// Calls wait out any outage, a full disk and a slow clock included.
    pub fn waiting(cluster: impl Into<ClusterFolder>) -> Result<Self> {
        let settings = SubmitterSettings {
            patience: Duration::MAX,
            waits_for_room: true,
            waits_for_clocks: true,
            ..SubmitterSettings::default()
        };
        Self::of(cluster, settings)
    }

    /// For a folder that is open already, with a say in every setting.
    pub fn of(cluster: impl Into<ClusterFolder>, settings: SubmitterSettings) -> Result<Self> {
        // Nothing tells it what became of the ledger before now.
        Self::of_process(cluster, settings).inspect(|exchange| exchange.submitter.note_restore())
    }

    /// For a command that is one submit, and opens its folder as it starts.
    #[doc(hidden)]
    pub fn of_process(
        cluster: impl Into<ClusterFolder>,
        settings: SubmitterSettings,
    ) -> Result<Self> {
        let cluster = cluster.into();
        let transport = cluster.transport()?;
        let submitter = cluster.submitter_on(transport.clone(), settings)?;
        submitter.keep_headers_in(Arc::new(SeenKeeper::new(cluster.clone())));
        Ok(Self { cluster, transport, submitter, watcher: Arc::default() })
    }

    /// Connects to the ledger now, so that the first batch need not.
    pub fn warm_up(&self) {
        self.submitter().warm_up();
    }

    /// Starts to submit `batch` now, and rides through changes of leader. Calling this again before
    /// the first's outcome is taken pipelines the two, and the second is saved only behind the first.
    ///
    /// The batch closed now, unless [`Batch::closed_at`](crate::Batch::closed_at) says otherwise.
    pub fn submit<B: Into<Dated>>(
        &self,
        batch: B,
    ) -> impl Future<Output = Outcome> + Send + use<B> {
        self.outliving(self.submitter().submit(batch))
    }

    /// Like [`Self::submit`], for one that `began` before its rows were ready. An `outcome` since
    /// then has ended it. Open the exchange before `began`, or the outcome is unknown.
    pub fn submit_since<B: Into<Dated>>(
        &self,
        began: Instant,
        batch: B,
    ) -> impl Future<Output = Outcome> + Send + use<B> {
        self.outliving(self.submitter().submit_since(began, batch))
    }

    /// Keeps the folder watched until `pending` has its outcome, even if the exchange is dropped.
    pub(crate) fn outliving(
        &self,
        pending: Pending,
    ) -> impl Future<Output = Outcome> + Send + use<> {
        let watcher = self.watcher.clone();
        async move {
            let _watcher = watcher;
            pending.await
        }
    }

    /// Says for certain what became of `id`, after ending every submit of it that is under way.
    pub async fn outcome(&self, id: u64) -> Outcome {
        self.submitter().outcome(BatchId(id)).await
    }

    /// The last saved id.
    pub async fn last_id(&self) -> Result<u64> {
        let submitter = self.submitter();
        submitter.last_id().await.map(u64::from).with_context(|| submitter.trouble())
    }

    /// The last saved id, and the newest [note](crate::OpenBatch::set_note) that was saved.
    pub async fn last_note(&self) -> Result<Position> {
        let submitter = self.submitter();
        submitter.last_note().await.with_context(|| submitter.trouble())
    }

    /// The most rows that the ledger takes in a batch, and whether it has limits.
    pub async fn bounds(&self) -> Result<Bounds> {
        let submitter = self.submitter();
        submitter.bounds().await.with_context(|| submitter.trouble())
    }

    /// Whether its key or its folder's is not in its roster, as after a restore. Only one that is opened
    /// anew takes up that key.
    pub fn has_lost_its_key(&self) -> bool {
        self.transport.is_shut_out() || !self.cluster.is_key_known_to(&self.transport)
    }

    /// The newest reason why a call failed, for a caller who is still waiting.
    pub fn trouble(&self) -> String {
        self.submitter().trouble()
    }

    /// The last id up to which the store has every batch. Keep later ones, though they are saved:
    /// if every server is lost, `restore` needs them. `None` if no ledger node says within 2 s.
    pub async fn stored_id(&self) -> Option<u64> {
        stored_id(&self.transport).await.map(u64::from)
    }

    /// Has the status page say "Nothing is saved since" and then `reason`, until the next batch is
    /// closed. It is for a fault that the ledger never sees, and must name no account.
    pub async fn report_stop(&self, reason: &str) {
        self.submitter().report_stop(Some(&without_amounts(reason))).await;
    }

    /// Reads the secret and the certifying key. Get a new one after `signing-key retire --stolen`.
    pub fn issuer(&self) -> Result<Issuer> {
        Issuer::of(&self.cluster)
    }

    pub(crate) fn submitter(&self) -> &Submitter {
        self.watcher.get_or_init(|| {
            let watching = self.cluster.keep_current(self.transport.clone());
            // A restore replaces the exchange's key. The watcher refuses such a change from now on,
            // but cannot see one that was made since the exchange was opened.
            if !self.cluster.is_key_known_to(&self.transport) {
                self.submitter.note_restore();
            }
            AbortOnDropHandle::new(tokio::spawn(watching))
        });
        &self.submitter
    }
}
