//! The feed server's parts, and how it is made.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_io::Host;
use rootbook_protocol::{Encoded, Evidence};
use rootbook_rpc::Refusal;
use rootbook_store::CosignedRun;
use tokio_util::sync::CancellationToken;

use super::Pieces;
use super::accusations::Accusations;
use super::batches::BatchSource;
use super::inbox::Inbox;
use super::latencies::Latencies;
use super::obstacles::Obstacles;
use super::turns::Turns;
use crate::evidence_files::member_of;
use crate::{CosignatureStore, DeltaCache, FeedClient, LEAVE_FREE_BYTES, ServerSettings};

/// Cheap to clone.
#[derive(Clone)]
pub struct FeedServer(pub(super) Arc<Shared>);

pub(super) struct Shared {
    pub(super) source: Arc<BatchSource>,
    pub(super) cosignatures: CosignatureStore,
    pub(super) inbox: Arc<Inbox>,
    pub(super) accusations: Accusations,
    pub(super) latencies: Arc<Latencies>,
    pub(super) turns: Arc<Turns>,
    pub(super) pieces: Arc<dyn Pieces>,
    pub(super) settings: ServerSettings,
    /// By member and kind of request. Each request under way holds a clone of its entry.
    pub(super) slots: Mutex<BTreeMap<String, Arc<()>>>,
    /// Each reader of cosignatures that wants every auditor's from this server holds a clone.
    pub(super) all_wanted: Arc<()>,
    pub(super) obstacles: Arc<Obstacles>,
    pub(super) streams_end: CancellationToken,
}

impl FeedServer {
    /// Serves what `archive` and its store have.
    pub fn new(
        host: &Host,
        archive: DeltaCache,
        cosignatures: CosignatureStore,
        pieces: Arc<dyn Pieces>,
        settings: ServerSettings,
    ) -> Self {
        Self::over(host, BatchSource::new(archive, None), cosignatures, pieces, settings)
    }

    /// Also asks `upstream` for the older batches that those lack.
    pub(crate) fn relaying(
        host: &Host,
        archive: DeltaCache,
        upstream: FeedClient,
        cosignatures: CosignatureStore,
        pieces: Arc<dyn Pieces>,
        settings: ServerSettings,
    ) -> Self {
        Self::over(host, BatchSource::new(archive, Some(upstream)), cosignatures, pieces, settings)
    }

    fn over(
        host: &Host,
        source: BatchSource,
        cosignatures: CosignatureStore,
        pieces: Arc<dyn Pieces>,
        settings: ServerSettings,
    ) -> Self {
        let latencies = Latencies::start(host, source.archive.clone(), cosignatures.clone());
        let latencies = Arc::new(latencies);
        let inbox = Arc::new(Inbox::new(host, cosignatures.history(), LEAVE_FREE_BYTES));
        let accusations =
            Accusations::start(inbox.clone(), source.archive.clone(), cosignatures.clone());
        let (source, slots) = (Arc::new(source), Mutex::default());
        let streams_end = CancellationToken::new();
        Self(Arc::new(Shared {
            source,
            cosignatures,
            inbox,
            accusations,
            turns: Turns::new(settings.quickest_first.then(|| latencies.clone())),
            latencies,
            pieces,
            settings,
            slots,
            all_wanted: Arc::default(),
            obstacles: Arc::default(),
            streams_end,
        }))
    }

    /// For a node that will publish no more, whose heartbeats would pass for an idle ledger's.
    pub fn end_streams(&self) {
        self.0.streams_end.cancel();
    }

    pub fn pieces(&self) -> Arc<dyn Pieces> {
        self.0.pieces.clone()
    }

    /// Durably keeps evidence that the node `name` found itself.
    pub async fn keep_evidence(&self, name: &str, evidence: &Evidence) -> Result<(), Refusal> {
        self.0.inbox.keep_evidence(name, evidence.encode().into()).await
    }

    /// Says so if evidence that holds keeps it from feeding auditors.
    pub fn accusation(&self) -> Option<String> {
        self.0.accusations.standing().describe()
    }

    /// Whether the member `name` has left any evidence here.
    pub(crate) async fn has_evidence_from(&self, name: &str) -> Result<bool, Refusal> {
        let names = self.0.inbox.evidence_names().await?;
        Ok(names.iter().any(|kept| member_of(kept) == name))
    }

    pub(crate) async fn unstored_cosignatures(&self) -> Vec<CosignedRun> {
        self.0.cosignatures.unstored().await
    }
}
