//! Reading the feed from several sources, none of which is believed.

mod follower;
mod headers;
mod hedge;
mod lanes;
mod outlet;
mod probe;
mod reading;
mod sources;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootbook_io::{Host, Lane, Workers};
use rootbook_protocol::{
    AssetList, BatchNumber, Digest, Encoded, Evidence, Form, FrameKind, Header,
};
use rootbook_protocol::{DecodeError, Published, SliceRange};
use rootbook_rpc::{Call, CallError, Member, Peer, Reply, StatusCode, Transport};
use tokio::time::Instant;

pub use follower::Follower;
use headers::Seen;
pub use sources::Sources;

use crate::batch::slice_count;
use crate::frames::malformed;
use crate::{Batch, Chunks, ClientSettings, LiveTrust, SEEN};

const SLICES_AT_ONCE: usize = 8;
/// Above the longest table and the longest asset list.
const MAX_LIST_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, thiserror::Error)]
pub enum FeedError {
    /// Wait, and ask again.
    #[error("no source has it yet")]
    NotYet,
    /// Start again from pieces.
    #[error("no source keeps it any more")]
    Gone,
    /// Every source was down, refused, or sent bad bytes. Wait, and ask again.
    #[error("no source could supply it: {0}")]
    Unavailable(String),
    /// Halt, and keep the evidence: a signed fault that shows without replay.
    #[error("the ledger has signed a contradiction")]
    Contradiction(Evidence),
}

/// Why one source did not deliver.
enum Miss {
    /// Another source may do better.
    Source(CallError),
    /// None can.
    Ledger(Evidence),
}

impl From<CallError> for Miss {
    fn from(error: CallError) -> Self {
        Self::Source(error)
    }
}

/// A snapshot piece on its way. Nothing in it is checked: only building its tree can do that.
pub struct Piece {
    pub source: String,
    pub chunks: Chunks,
}

/// Cheap to clone. Each request tries every source once, the best first.
#[derive(Clone)]
pub struct FeedClient(Arc<Shared>, Sources);

struct Shared {
    transport: Transport,
    workers: Arc<dyn Workers>,
    trust: LiveTrust,
    settings: ClientSettings,
    /// The ledger node that was last known to lead, if anything is finding that out.
    leader: Mutex<Option<String>>,
    failed: Mutex<BTreeMap<String, Shunned>>,
    seen: Mutex<Seen>,
    /// The longest asset list so far, whose memory the others share.
    assets: Mutex<AssetList>,
}

/// A source that let us down, and is tried after the others for a while.
struct Shunned {
    failed_at: Instant,
    until: Instant,
}

impl FeedClient {
    pub fn new(
        host: &Host,
        transport: Transport,
        trust: LiveTrust,
        sources: Sources,
        settings: ClientSettings,
    ) -> Self {
        let (workers, failed, seen) = (host.workers.clone(), Mutex::default(), Mutex::default());
        let (assets, leader) = Default::default();
        let shared = Shared { transport, workers, trust, settings, leader, failed, seen, assets };
        Self(Arc::new(shared), sources)
    }

    /// A client of other sources, which shares all that this one has seen.
    pub(crate) fn reading(&self, sources: Sources) -> Self {
        Self(self.0.clone(), sources)
    }

    /// Has [`Sources::Upstream`] leave this ledger node for last.
    pub(crate) fn spare(&self, leader: String) {
        *self.0.leader.lock() = Some(leader);
    }

    pub(crate) fn transport(&self) -> &Transport {
        &self.0.transport
    }

    /// The newest batch of the first source that answers, which may be behind others.
    pub async fn head(&self) -> Result<Arc<Published>, FeedError> {
        self.ask(|source| async move { self.head_of(&source).await }).await
    }

    async fn head_of(&self, source: &Peer) -> Result<Arc<Published>, Miss> {
        let call = self.as_witness(self.get(source, "/v1/head")).timeout(self.stall());
        self.accept(source, &call.bytes(MAX_LIST_BYTES).await?).await
    }

    pub async fn published(&self, batch: BatchNumber) -> Result<Arc<Published>, FeedError> {
        self.ask(|source| async move {
            let bytes = self.get(&source, &format!("/v1/batches/{batch}")).bytes(MAX_LIST_BYTES);
            let published = self.accept(&source, &bytes.await?).await?;
            expect(published.batch() == batch, "it is another batch")?;
            Ok(published)
        })
        .await
    }

    /// A slice with the digest that `published` gives for it.
    pub async fn slice(
        &self,
        published: &Published,
        form: Form,
        slice: usize,
    ) -> Result<Bytes, FeedError> {
        let path = format!("/v1/batches/{}/{form}/{slice}", published.batch());
        self.with_digest(&path, published.table[slice].digest(form)).await
    }

    /// The list that `header` names.
    pub async fn assets(&self, header: &Header) -> Result<Arc<AssetList>, FeedError> {
        let path = format!("/v1/assets/{}", header.asset_count);
        let list = self.decode_assets(&self.with_digest(&path, header.assets).await?);
        list.map_err(|error| FeedError::Unavailable(error.to_string()))
    }

    /// The feed sends the whole list whenever it grows.
    fn decode_assets(&self, encoded: &[u8]) -> Result<Arc<AssetList>, DecodeError> {
        let list = AssetList::decode(encoded)?;
        let mut longest = self.0.assets.lock();
        let list = list.sharing(&longest);
        if list.count() > longest.count() {
            *longest = list.clone();
        }
        Ok(Arc::new(list))
    }

    /// One batch, checked against its own header. With no `range`, every slice.
    pub async fn batch(
        &self,
        batch: BatchNumber,
        form: Form,
        range: Option<SliceRange>,
    ) -> Result<Batch, FeedError> {
        let published = self.published(batch).await?;
        let header = published.header();
        let assets = if form == Form::Open { self.assets(header).await? } else { Arc::default() };
        let range = range.unwrap_or(header.slicing.all());
        let slices = stream::iter(range.slices().take(slice_count(header)))
            .map(|slice| self.slice(&published, form, slice));
        let slices = slices.buffered(SLICES_AT_ONCE).try_collect().await?;
        Ok(Batch::new(published, assets, form, range, slices))
    }

    /// Starts a slice's newest piece. Each `attempt` begins with another source, so count it up
    /// after a piece breaks off or fails its check.
    pub async fn piece(
        &self,
        form: Form,
        slice: usize,
        attempt: usize,
    ) -> Result<Piece, FeedError> {
        let path = &format!("/v1/pieces/{form}/{slice}");
        let (mut order, mut skip, roster) = (self.order(), attempt, self.0.transport.roster());
        // A worker's head may only ask it back. It draws on all the others, whose roots need their links.
        let head = roster.named(self.0.transport.name()).and_then(Member::head);
        if let Some(head) = head.filter(|_| order.len() > 1) {
            order.retain(|source| source.name() != head);
            skip += slice;
        }
        self.ask_in(order, skip, |source| async move {
            let reply = match self.piece_of_worker(&source, slice, path).await {
                Some(reply) => reply,
                None => self.get(&source, path).send().await?,
            };
            let silence = Duration::from_millis(self.0.settings.request_ms);
            Ok(Piece { source: source.name().into(), chunks: reply.into_stream(silence) })
        })
        .await
    }

    /// Asks a split node's worker, so that the bytes need not pass through its head.
    async fn piece_of_worker(&self, head: &Peer, slice: usize, path: &str) -> Option<Reply> {
        let (transport, roster) = (&self.0.transport, self.0.transport.roster());
        let worker = roster.worker_holding(head.name(), slice)?;
        (self.1 == Sources::Ledgers && worker.name != transport.name()).then_some(())?;
        transport.peer(&worker.name).get(path).timeout(self.stall()).send().await.ok()
    }

    async fn with_digest(&self, path: &str, digest: Digest) -> Result<Bytes, FeedError> {
        self.ask(|source| async move {
            let bytes = self.get(&source, path).bytes(FrameKind::MAX_PAYLOAD_BYTES).await?;
            Ok(self.check_digest(bytes, digest).await?)
        })
        .await
    }

    /// The hashing threads may all be replaying, and a socket that is not read meanwhile stops its
    /// sender. So only what would hold up the network's other tasks goes to them.
    async fn check_digest(&self, bytes: Bytes, digest: Digest) -> Result<Bytes, CallError> {
        let is_small = bytes.len() <= self.0.settings.check_bytes;
        let check =
            move || expect(Digest::of(&bytes) == digest, "bytes fail their digest").map(|()| bytes);
        if is_small { check() } else { self.0.workers.run(Lane::Compute, check).await }
    }

    /// Tries each source in turn.
    async fn ask<T, F>(&self, request: impl Fn(Peer) -> F) -> Result<T, FeedError>
    where
        F: Future<Output = Result<T, Miss>>,
    {
        self.ask_in(self.order(), 0, request).await
    }

    /// It passes over the first `skip` of those in good standing.
    async fn ask_in<T, F>(
        &self,
        mut order: Vec<Peer>,
        skip: usize,
        request: impl Fn(Peer) -> F,
    ) -> Result<T, FeedError>
    where
        F: Future<Output = Result<T, Miss>>,
    {
        let sound = order.iter().filter(|it| !self.0.failed.lock().contains_key(it.name())).count();
        order[..sound].rotate_left(skip.checked_rem(sound).unwrap_or(0));
        let mut round = Round::default();
        for source in order {
            match request(source.clone()).await {
                Ok(answer) => return Ok(answer),
                Err(Miss::Ledger(evidence)) => return Err(FeedError::Contradiction(evidence)),
                Err(Miss::Source(error)) => round.note(self, &source, error),
            }
        }
        Err(round.verdict(self))
    }

    fn tiers(&self) -> Vec<Vec<String>> {
        let Shared { transport, leader, .. } = &*self.0;
        self.1.tiers(&transport.roster(), transport.name(), leader.lock().as_deref())
    }

    /// Every source, the best first. Those that failed of late come last, the latest very last.
    fn order(&self) -> Vec<Peer> {
        let mut names = self.tiers().concat();
        let mut failed = self.0.failed.lock();
        failed.retain(|_, shunned| Instant::now() < shunned.until);
        names.sort_by_key(|name| failed.get(name).map(|shunned| shunned.failed_at));
        names.iter().map(|name| self.0.transport.peer(name)).collect()
    }

    /// Says whether the source was in good standing until now.
    fn shun(&self, source: &Peer) -> bool {
        self.shun_for(source, 1)
    }

    fn shun_for(&self, source: &Peer, periods: u32) -> bool {
        let period = Duration::from_millis(self.0.settings.shun_ms);
        let mut failed = self.0.failed.lock();
        let failed_at = Instant::now();
        let until = failed_at + period * periods;
        let until = failed.get(source.name()).map_or(until, |earlier| until.max(earlier.until));
        failed.insert(source.name().into(), Shunned { failed_at, until }).is_none()
    }

    fn get(&self, source: &Peer, path: &str) -> Call {
        source.get(path).timeout(Duration::from_millis(self.0.settings.request_ms))
    }

    /// Shows the newest header that we have seen, so that a ledger that has lost it halts.
    fn as_witness(&self, call: Call) -> Call {
        match self.newest_seen() {
            Some(signed) => call.header(SEEN, signed.to_string()),
            None => call,
        }
    }

    fn stall(&self) -> Duration {
        Duration::from_millis(self.0.settings.stall_ms)
    }
}

fn expect(holds: bool, otherwise: &str) -> Result<(), CallError> {
    if holds { Ok(()) } else { Err(malformed(otherwise)) }
}

/// What the sources said in one pass over them.
#[derive(Default)]
struct Round {
    gone: BTreeSet<String>,
    not_yet: bool,
    failure: Option<String>,
}

impl Round {
    fn note(&mut self, client: &FeedClient, source: &Peer, error: CallError) {
        match error.status() {
            Some(StatusCode::GONE) => _ = self.gone.insert(source.name().into()),
            Some(StatusCode::NOT_FOUND) => self.not_yet = true,
            _ => {
                if client.shun(source) {
                    tracing::info!(source = source.name(), %error, "a source of the feed failed");
                }
                self.failure = Some(format!("{}: {error}", source.name()));
            }
        }
    }

    /// Giving up on a batch is costly, so one source's word does not do while the others are out
    /// of reach. Nor can it take them all, or a dead one would block a follower for ever.
    fn verdict(self, client: &FeedClient) -> FeedError {
        let agrees = |tier: &Vec<String>| {
            2 * tier.iter().filter(|name| self.gone.contains(*name)).count() >= tier.len()
        };
        if client.tiers().iter().any(agrees) {
            FeedError::Gone
        } else if self.not_yet {
            FeedError::NotYet
        } else {
            FeedError::Unavailable(self.failure.unwrap_or("the roster names no source".into()))
        }
    }
}
