//! The feed server's parts, and how it is made.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use rootbook_io::Host;
use rootbook_protocol::{BatchNumber, Encoded, Evidence};
use rootbook_rpc::Refusal;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use super::Pieces;
use super::batches::BatchSource;
use super::inbox::Inbox;
use super::latencies::Latencies;
use crate::calls::Backfilled;
use crate::evidence_files::member_of;
use crate::{Archive, CosignatureStore, FeedClient, ServerSettings};

/// Cheap to clone.
#[derive(Clone)]
pub struct FeedServer(pub(super) Arc<Shared>);

pub(super) struct Shared {
    pub(super) source: Arc<BatchSource>,
    pub(super) cosignatures: CosignatureStore,
    pub(super) inbox: Inbox,
    pub(super) latencies: Latencies,
    pub(super) pieces: Arc<dyn Pieces>,
    pub(super) settings: ServerSettings,
    /// By member and kind of request. Each request under way holds a clone of its entry.
    pub(super) slots: Mutex<BTreeMap<String, Arc<()>>>,
    pub(super) streams_end: CancellationToken,
    pub(super) rounds: Rounds,
}

/// How far the backfill's rounds have got.
#[derive(Default)]
pub(super) struct Rounds {
    pub(super) begun: Mutex<u64>,
    /// The last to have ended: its number, and what it came to.
    pub(super) ended: watch::Sender<(u64, Backfilled)>,
    pub(super) wanted: Notify,
    /// Whether somebody will act on the next round's outcome.
    pub(super) is_asked: AtomicBool,
    /// The batch whose delta is being copied.
    pub(super) copying: Mutex<Option<BatchNumber>>,
}

impl FeedServer {
    /// Serves what `archive` has, and no more.
    pub fn new(
        host: &Host,
        archive: Archive,
        cosignatures: CosignatureStore,
        pieces: Arc<dyn Pieces>,
        settings: ServerSettings,
    ) -> Self {
        Self::over(host, BatchSource::new(archive, None), cosignatures, pieces, settings)
    }

    /// Fetches from `upstream` the older batches that `archive` lacks.
    pub(crate) fn relaying(
        host: &Host,
        archive: Archive,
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
        let inbox =
            Inbox::new(host, cosignatures.history(), source.archive.settings().leave_free_bytes);
        let (source, slots) = (Arc::new(source), Mutex::default());
        let streams_end = CancellationToken::new();
        Self(Arc::new(Shared {
            source,
            cosignatures,
            inbox,
            latencies,
            pieces,
            settings,
            slots,
            streams_end,
            rounds: Default::default(),
        }))
    }

    /// For a node that will publish no more, whose heartbeats would pass for an idle ledger's.
    pub fn end_streams(&self) {
        self.0.streams_end.cancel();
    }

    /// Durably keeps evidence that the node `name` found itself.
    pub async fn keep_evidence(&self, name: &str, evidence: &Evidence) -> Result<(), Refusal> {
        self.0.inbox.keep_evidence(name, evidence.encode().into()).await
    }

    /// Whether the member `name` has left any evidence here.
    pub(crate) async fn has_evidence_from(&self, name: &str) -> Result<bool, Refusal> {
        let names = self.0.inbox.evidence_names().await?;
        Ok(names.iter().any(|kept| member_of(kept) == name))
    }
}
