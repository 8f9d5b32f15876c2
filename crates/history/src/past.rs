//! Finding a past batch: its header, its slice table and its assets.

use std::sync::Arc;
use std::time::Duration;

use rootbook_client::status::{furthest, status};
use rootbook_feed::{ClientSettings, FeedClient, FeedError, LiveTrust, Sources};
use rootbook_io::{Host, NoDisk, Workers};
use rootbook_protocol::{BatchId, BatchNumber, Header, SignedHeader};
use rootbook_rpc::Transport;
use rootbook_rpc::newest::{PATIENCE, newest};
use tokio::time::{Instant, sleep};

use crate::catalog::Catalogs;
use crate::{Front, PastError};

/// Time enough for a batch that has closed to be published, even across a change of leader.
const PUBLISHING: Duration = Duration::from_secs(2);
const BACKLOG_PATIENCE: Duration = Duration::from_secs(60);
/// How far a header's time may be ahead of the caller's clock.
const MOST_SKEW_MS: u64 = 60_000;

/// A member's way to the archive and the pinned batches. It needs the right to read open deltas.
#[derive(Clone)]
pub struct Past {
    pub(crate) workers: Arc<dyn Workers>,
    pub(crate) transport: Transport,
    pub(crate) trust: LiveTrust,
    pub(crate) feed: FeedClient,
    /// Set when it reads an auditor's own history, which the ledger may have gone beyond.
    pub(crate) last_kept: Option<BatchNumber>,
}

impl Past {
    pub fn new(workers: Arc<dyn Workers>, transport: Transport, trust: LiveTrust) -> Self {
        let feed = (Sources::RelaysThenLedgers, ClientSettings::default());
        Self::on(&Self::diskless(workers), transport, trust, feed)
    }

    pub(crate) fn diskless(workers: Arc<dyn Workers>) -> Host {
        Host { workers, ..Host::inline(NoDisk) }
    }

    pub(crate) fn on(
        host: &Host,
        transport: Transport,
        trust: LiveTrust,
        (sources, settings): (Sources, ClientSettings),
    ) -> Self {
        let feed = FeedClient::new(host, transport.clone(), trust.clone(), sources, settings);
        Self { workers: host.workers.clone(), transport, trust, feed, last_kept: None }
    }

    /// The way to the nodes that it asks.
    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    /// The newest batch, on the word of most ledger nodes.
    async fn newest_of_ledger(&self) -> Result<Header, PastError> {
        if let Some(last) = self.last_kept {
            return Err(PastError::BeyondOwnHistory { last });
        }
        let batch = newest(&self.transport, PATIENCE).await.map_err(|unknown| {
            PastError::Unavailable(format!("{unknown}. An earlier one can be named with --batch"))
        })?;
        Ok(self.header(batch).await?.header)
    }

    /// The ledger's newest batch, or the last of an auditor's own history.
    pub async fn newest(&self) -> Result<Header, PastError> {
        match self.last_kept {
            Some(last) => Ok(self.header(last).await?.header),
            None => self.newest_of_ledger().await,
        }
    }

    /// The last batch that any node in reach holds. The ledger may be further.
    pub async fn furthest_held(&self) -> Result<Header, PastError> {
        if self.last_kept.is_some() {
            return self.newest().await;
        }
        Ok(match furthest(&status(&self.transport).await.nodes).and_then(|node| node.batch) {
            Some(batch) => self.header(batch).await?.header,
            // A halted node has no position, but may still serve its archive.
            None => *self
                .feed
                .head()
                .await
                .map_err(|error| PastError::of(BatchNumber::GENESIS, error))?
                .header(),
        })
    }

    /// Every header is kept for ever.
    pub async fn header(&self, batch: BatchNumber) -> Result<SignedHeader, PastError> {
        if let Some(last) = self.last_kept.filter(|&last| last < batch) {
            return Err(PastError::BeyondOwnHistory { last });
        }
        Ok(self.feed.headers(batch, 1).await.map_err(|error| PastError::of(batch, error))?[0])
    }

    /// The batch that the exchange gave this id.
    pub async fn with_id(&self, id: BatchId) -> Result<Header, PastError> {
        let mut last = self.furthest_held().await?;
        if last.id < id {
            last = self.newest_of_ledger().await?;
        }
        let found = self.last_where(BatchNumber::GENESIS, last, |header| header.id <= id).await?;
        let found = found.filter(|header| header.id == id);
        found.ok_or_else(|| PastError::NoSuchBatch(format!("has the id {id}")))
    }

    /// The batch that was in force at an instant: the last that closed before it. Also says whether
    /// a later header shows that, which none does while the ledger is idle or in a long backlog.
    pub async fn before(&self, time_ms: u64, now_ms: u64) -> Result<(Header, bool), PastError> {
        let is_before = |header: &Header| header.time_ms < time_ms;
        let mut newest = self.furthest_held().await?;
        // No later header shows this one to be the last. Another may be on its way, or a whole backlog.
        let began = Instant::now();
        while is_before(&newest) && began.elapsed() < BACKLOG_PATIENCE {
            sleep(PUBLISHING).await;
            let earlier = std::mem::replace(&mut newest, self.newest_of_ledger().await?);
            if newest.batch <= earlier.batch {
                break;
            }
        }
        let found = self.last_where(BatchNumber::GENESIS, newest, is_before).await?;
        let found =
            found.ok_or_else(|| PastError::NoSuchBatch("closed before that time".into()))?;
        // Only the next header's time shows that it came too late, so that must be a possible one.
        let batch = found.batch + 1;
        if batch <= newest.batch
            && self.header(batch).await?.header.time_ms.saturating_sub(now_ms) > MOST_SKEW_MS
        {
            return Err(PastError::Misdated { batch });
        }
        Ok((found, batch <= newest.batch))
    }

    /// The last header from `first` to `last` that `holds`, which is true up to some batch only.
    pub(crate) async fn last_where(
        &self,
        mut first: BatchNumber,
        last: Header,
        holds: impl Fn(&Header) -> bool,
    ) -> Result<Option<Header>, PastError> {
        if holds(&last) {
            return Ok(Some(last));
        }
        let (mut found, mut end) = (None, last.batch);
        while first < end {
            let middle = self.header(first.midpoint(end)).await?.header;
            if holds(&middle) {
                (found, first) = (Some(middle), middle.batch + 1);
            } else {
                end = middle.batch;
            }
        }
        Ok(found)
    }

    /// Whether the archive still has the delta after `batch`, so that a replay can start there.
    pub(crate) async fn replays_from(&self, batch: BatchNumber) -> Result<bool, PastError> {
        match self.feed.published(batch + 1).await {
            Ok(_) | Err(FeedError::NotYet) => Ok(true),
            Err(FeedError::Gone) => Ok(false),
            Err(error) => Err(PastError::of(batch, error)),
        }
    }

    pub(crate) async fn catalogs(&self) -> Catalogs {
        Catalogs::gather(&self.transport).await
    }

    /// A signed and coherent front, with no cosignatures: from the archive, or else from a pin.
    pub(crate) async fn front(
        &self,
        batch: BatchNumber,
        catalogs: &Catalogs,
    ) -> Result<Front, PastError> {
        let front = match self.archived_front(batch).await {
            Ok(front) => front,
            Err(error) => self
                .pinned_front(batch, catalogs)
                .await?
                .ok_or(catalogs.qualify(error, &self.feed))?,
        };
        front.published.is_coherent().then_some(front).ok_or(PastError::Contradicted)
    }

    async fn archived_front(&self, batch: BatchNumber) -> Result<Front, PastError> {
        let explain = |error| PastError::of(batch, error);
        let published = self.feed.published(batch).await.map_err(explain)?;
        let assets = self.feed.assets(published.header()).await.map_err(explain)?;
        Ok(Front { published, assets, cosignatures: Vec::new() })
    }

    async fn pinned_front(
        &self,
        batch: BatchNumber,
        catalogs: &Catalogs,
    ) -> Result<Option<Front>, PastError> {
        let mut outcome = Ok(None);
        for (server, _) in catalogs.iter().filter(|(_, it)| it.pin(batch).is_some()) {
            match Front::fetch(server, batch).await {
                Ok(front) if front.published.signed == self.header(batch).await? => {
                    return Ok(Some(Front { cosignatures: Vec::new(), ..front }));
                }
                Ok(_of_another_history) => {}
                Err(error) => {
                    outcome = Err(PastError::Unavailable(format!("{}: {error}", server.name())));
                }
            }
        }
        outcome
    }
}
