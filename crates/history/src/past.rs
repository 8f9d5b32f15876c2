//! The way to the store, and opening one batch in it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rootbook_feed::{ClientSettings, FeedClient, LiveTrust, ServedStore, Sources};
use rootbook_io::{Host, NoDisk, Retry};
use rootbook_protocol::{Asset, BatchNumber, Header, ProofAnswer, SignedHeader, Tag};
use rootbook_rpc::Transport;
use rootbook_store::{History, HistoryError, Kept, Name, PastBatch, Policy, Run};
use tokio::sync::{Mutex, OnceCell};

use crate::error::PastError;

/// A batch is stored within a second, unless its ledger node has just failed.
const STORING_PATIENCE: Duration = Duration::from_secs(15);
const STORING_PAUSE: Duration = Duration::from_millis(50);

/// It needs the right to read the open form, and hashes on its runtime's threads. Cheap to clone.
#[derive(Clone)]
pub struct Past {
    pub(crate) trust: LiveTrust,
    pub(crate) source: Source,
    /// As the store has them, once they have been searched for.
    pub(crate) stored_handovers: StoredHeaders,
    /// Those that searches have looked into, by their first batch. One may take hundreds of reads.
    groups: Arc<Mutex<BTreeMap<BatchNumber, StoredHeaders>>>,
    history: History,
}

type StoredHeaders = Arc<OnceCell<Vec<SignedHeader>>>;

#[derive(Clone)]
pub(crate) enum Source {
    /// Headers come from feed servers, which notice a fork and are ahead of the store.
    Nodes { transport: Transport, feed: FeedClient, store: Arc<ServedStore> },
    /// The ledger may have gone beyond `last`.
    StoreAlone { last: BatchNumber },
}

impl Past {
    /// Reads through the nodes. It asks them nothing yet.
    pub fn new(transport: Transport, trust: LiveTrust) -> Self {
        // A search would wait at each step for a thread of low priority to check its headers.
        let host = Host::inline(NoDisk);
        let sources = Sources::RelaysThenLedgers;
        let settings = ClientSettings::default();
        let feed = FeedClient::new(&host, transport.clone(), trust.clone(), sources, settings);
        let store = Arc::new(ServedStore::new(transport.clone()));
        let history = History::new(store.clone(), trust.borrow().ledger);
        let source = Source::Nodes { transport, feed, store };
        Self::of(trust, source, history)
    }

    /// Reads the exchange's store or an auditor's own, as far as it reaches now, with no node.
    pub async fn offline(history: History, trust: LiveTrust) -> Result<Self, HistoryError> {
        let last = history.current().await?.last_batch().await?;
        Ok(Self::of(trust, Source::StoreAlone { last }, history))
    }

    fn of(trust: LiveTrust, source: Source, history: History) -> Self {
        Self { trust, source, stored_handovers: Arc::default(), groups: Arc::default(), history }
    }

    pub fn is_offline(&self) -> bool {
        matches!(self.source, Source::StoreAlone { .. })
    }

    /// With every command that took effect before the call.
    pub async fn kept(&self) -> Result<Kept, PastError> {
        self.recently_kept().await?;
        Ok(self.history.current().await?)
    }

    /// Batches may have expired since, or come back in a restore. Only the first call asks anybody.
    pub async fn recently_kept(&self) -> Result<Kept, PastError> {
        if let Some(kept) = self.history.last_known() {
            return Ok(kept);
        }
        if let Source::Nodes { store, .. } = &self.source {
            let edition = store.recent_edition().await.map_err(HistoryError::from)?;
            match self.history.at_least(edition).await {
                // Only the newest edition need be sound.
                Err(HistoryError::Missing(_) | HistoryError::Damaged { .. }) => {}
                answer => return Ok(answer?),
            }
        }
        Ok(self.history.current().await?)
    }

    /// The run that has every batch from `first` to `last`. Only the newest policy says that one is gone.
    pub(crate) async fn run_through(
        &self,
        first: BatchNumber,
        last: BatchNumber,
    ) -> Result<(Kept, Run), PastError> {
        let recent = self.recently_kept().await?;
        if let Ok(run) = run_in(&recent.policy, first, last) {
            return Ok((recent, run));
        }
        let current = self.history.current().await?;
        run_in(&current.policy, first, last).map(|run| (current, run))
    }

    /// The first of `batches` whose header is stored in the group where they start. Unchecked.
    pub(crate) async fn first_in_group(
        &self,
        kept: &Kept,
        batches: Range<BatchNumber>,
    ) -> Result<Option<SignedHeader>, HistoryError> {
        let first = batches.start.round_down(Name::HEADER_BATCHES);
        let group = self.groups.lock().await.entry(first).or_default().clone();
        let group = group.get_or_try_init(|| kept.claimed_headers(first)).await?;
        Ok(group.iter().find(|signed| batches.contains(&signed.header.batch)).copied())
    }

    /// What a proof server would answer for `tags`, which are not empty.
    pub async fn prove(&self, header: &Header, tags: &[Tag]) -> Result<ProofAnswer, PastError> {
        match self.open(header).await?.answer(tags).await {
            Ok(answer) => Ok(answer),
            Err(failure) => Err(self.explain(header.batch, failure).await),
        }
    }

    pub async fn assets(&self, header: &Header) -> Result<Vec<Asset>, PastError> {
        Ok(self.open(header).await?.assets().names())
    }

    /// Waits a while for a batch that is on its way to the store.
    pub(crate) async fn open(&self, header: &Header) -> Result<PastBatch, PastError> {
        let batch = header.batch;
        let (mut kept, _) = self.run_through(batch, batch).await?;
        let mut retry = Retry::every(STORING_PAUSE).within(STORING_PATIENCE);
        let mut was_packed = false;
        loop {
            let run = run_in(&kept.policy, batch, batch)?;
            let missing = match kept.store.past_batch(run, header).await {
                Err(missing @ HistoryError::Missing(_)) if !was_packed => missing,
                opened => return Ok(opened?),
            };
            kept = self.history.current().await?;
            was_packed = batch <= kept.last_packed().await?;
            let may_come = matches!(self.source, Source::Nodes { .. });
            if !(was_packed || may_come && retry.again().await) {
                return Err(match kept.last_batch().await? {
                    stored if stored < batch => PastError::NotStored { batch, stored },
                    _ => missing.into(),
                });
            }
        }
    }

    /// The floor may have passed `batch` while it was being read.
    pub(crate) async fn explain(&self, batch: BatchNumber, failure: HistoryError) -> PastError {
        if matches!(failure, HistoryError::Missing(_))
            && let Ok(kept) = self.history.current().await
            && kept.policy.run_of(batch).is_none()
        {
            return PastError::gone(batch, &kept.policy);
        }
        failure.into()
    }
}

fn run_in(policy: &Policy, first: BatchNumber, last: BatchNumber) -> Result<Run, PastError> {
    let run = policy.run_of(first).ok_or_else(|| PastError::gone(first, policy))?;
    match run.last {
        Some(end) if end < last && policy.run_of(end + 1).is_some() => {
            Err(PastError::ChangesGone { after: end })
        }
        Some(end) if end < last => Err(PastError::gone(end + 1, policy)),
        _ => Ok(run),
    }
}
