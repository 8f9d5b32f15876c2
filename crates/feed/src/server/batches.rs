//! Where a server finds batches: its cache, the store and, on a relay, the ledger nodes behind it.
//!
//! What it fetches for a reader stays briefly in memory, and never enters the cache.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, ready};
use parking_lot::Mutex;
use rootbook_protocol::{BatchNumber, Evidence, Published, SignedHeader};
use rootbook_rpc::{Refusal, StatusCode, newest};
use tokio::sync::watch;
use tokio::time::timeout;

use super::precedence::Precedence;
use crate::delta_cache::{Held, Unfetched, Unstored, Wanted};
use crate::{DeltaCache, FeedClient, FeedError, ReadError, Sources};

/// Old batches that are being fetched, or wait for their turn.
const MOST_FETCHES: usize = 1024;
/// Fetched batches are kept for their other slices, and for readers who are close behind.
const FETCHED_BYTES: u64 = 64 << 20;
/// How far ahead of a stream they are fetched, which hides the store's round trips.
const AHEAD_BATCHES: u64 = 16;
/// Large batches that were fetched one at a time would come more slowly than the ledger makes them. So
/// there is room for some of those, up to a limit.
const LARGE_AHEAD_BATCHES: u64 = 3;
const LARGE_FETCHED_BYTES: u64 = 384 << 20;

fn room_bytes(held: &Held) -> u64 {
    (2 * LARGE_AHEAD_BATCHES * held.memory_bytes).clamp(FETCHED_BYTES, LARGE_FETCHED_BYTES)
}

type Fetch = Shared<BoxFuture<'static, Result<Arc<Held>, Lack>>>;

/// How far a caller wants a server to look.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    /// For one who would sooner skip ahead than replay the distant past, or wait for the store.
    Cache,
    Store,
}

/// Why a batch is not at hand.
#[derive(Clone)]
pub(super) enum Lack {
    /// The store has it, in a block.
    Unpacking,
    /// Its fetch goes on.
    Unanswered,
    Refused(Refusal),
}

pub(super) struct BatchSource {
    pub(super) archive: DeltaCache,
    pub(super) precedence: Precedence,
    upstream: Option<FeedClient>,
    fetches: Mutex<Fetches>,
    contradiction: watch::Sender<Option<Evidence>>,
}

#[derive(Default)]
struct Fetches {
    under_way: BTreeMap<BatchNumber, Fetch>,
    done: BTreeMap<BatchNumber, Arc<Held>>,
    /// Those, in the order that they came.
    order: VecDeque<BatchNumber>,
    bytes: u64,
}

impl Fetches {
    fn keep(&mut self, held: &Arc<Held>) {
        self.bytes += held.memory_bytes;
        while self.bytes > room_bytes(held)
            && let Some(oldest) = self.order.pop_front()
        {
            self.bytes -= self.done.remove(&oldest).map_or(0, |it| it.memory_bytes);
        }
        self.order.push_back(held.published.batch());
        self.done.insert(held.published.batch(), held.clone());
    }
}

impl BatchSource {
    pub(super) fn new(archive: DeltaCache, upstream: Option<FeedClient>) -> Self {
        Self {
            archive,
            precedence: Precedence::default(),
            upstream,
            fetches: Mutex::default(),
            contradiction: Default::default(),
        }
    }

    pub(super) fn head(&self) -> Result<Arc<Published>, Refusal> {
        self.archive.head().ok_or_else(|| Refusal::unavailable("this node has no batch yet"))
    }

    /// Only a relay has one.
    pub(super) fn upstream(&self) -> Result<&FeedClient, Refusal> {
        self.upstream.as_ref().ok_or_else(Refusal::no_route)
    }

    pub(super) async fn contradicted(&self) -> Evidence {
        let mut found = self.contradiction.subscribe();
        let found = found.wait_for(Option::is_some).await.expect("we hold the sender");
        found.clone().expect("it was waited for")
    }

    /// A relay finds it out for auditors, who may have no way to the ledger nodes.
    pub(super) async fn newest(&self) -> Result<BatchNumber, Refusal> {
        let transport = self.upstream()?.transport();
        newest::newest(transport, newest::PATIENCE).await.map_err(Refusal::unavailable)
    }

    /// `patience` is only for a fetch, which goes on after that.
    pub(super) async fn batch(
        self: &Arc<Self>,
        batch: BatchNumber,
        wanted: Wanted,
        reach: Reach,
        patience: Duration,
    ) -> Result<Arc<Held>, Lack> {
        let own = match self.archive.held(batch, wanted).await {
            Ok(held) => return Ok(held),
            Err(own) => own,
        };
        // What the floor wants is being repaired, and the caller may have no other way to it.
        let is_in_reach = reach == Reach::Store || self.archive.may_need(batch);
        if matches!(own, ReadError::NotYet(_)) || !is_in_reach {
            return Err(Lack::Refused(own.into()));
        }
        match timeout(patience, self.fetch(batch, wanted)).await.unwrap_or(Err(Lack::Unanswered)) {
            Err(_) if reach == Reach::Cache => Err(Lack::Refused(own.into())),
            Err(Lack::Refused(refusal)) => Err(Lack::Refused(in_doubt_if_unread(refusal, own))),
            outcome => outcome,
        }
    }

    /// For a stream that has come to `held`: if that was fetched, starts on the next few, from `first`
    /// on. Gives the `first` for the next call.
    pub(super) fn fetch_ahead(self: &Arc<Self>, held: &Held, first: BatchNumber) -> BatchNumber {
        let batch = held.published.batch();
        if !self.archive.lacks(batch) {
            return first;
        }
        let end = batch + 1 + (room_bytes(held) / 2 / held.memory_bytes).min(AHEAD_BATCHES);
        let ahead = BatchNumber::each(first.max(batch + 1)..end);
        for later in ahead.filter(|&later| self.archive.lacks(later)) {
            let _it_goes_on_unwatched = self.fetch(later, Wanted::Whole);
        }
        first.max(end)
    }

    pub(super) async fn headers(
        &self,
        from: BatchNumber,
        count: usize,
        may_skip: bool,
    ) -> Result<Vec<SignedHeader>, Refusal> {
        match self.archive.run_of_headers(from, count, may_skip).await {
            Ok(run) => Ok(run),
            Err(error) => {
                let upstream = self.upstream_for(error.clone())?;
                let fetched = upstream.run_of_headers(from, count, may_skip).await;
                fetched.map_err(|missed| in_doubt_if_unread(missed.into(), error))
            }
        }
    }

    pub(super) async fn handovers(&self) -> Result<Vec<SignedHeader>, Refusal> {
        self.head()?;
        match self.archive.handovers().await {
            Ok(handovers) => Ok(handovers),
            Err(error) => Ok(self.upstream_for(error)?.handovers().await?),
        }
    }

    fn upstream_for(&self, error: ReadError) -> Result<&FeedClient, Refusal> {
        match (&self.upstream, &error) {
            (
                Some(upstream),
                ReadError::Gone(_) | ReadError::Damaged(_) | ReadError::Unreadable(_),
            ) => Ok(upstream),
            _ => Err(error.into()),
        }
    }

    /// Fetches a delta once for all who want it, in a task that outlives any of them.
    fn fetch(self: &Arc<Self>, batch: BatchNumber, wanted: Wanted) -> Fetch {
        let mut fetches = self.fetches.lock();
        if let Some(held) = fetches.done.get(&batch) {
            return ready(Ok(held.clone())).boxed().shared();
        } else if matches!(wanted, Wanted::Front) {
            return self.clone().fetch_now(batch, wanted).boxed().shared();
        } else if let Some(shared) = fetches.under_way.get(&batch) {
            return shared.clone();
        } else if fetches.under_way.len() >= MOST_FETCHES {
            let refusal = Refusal::unavailable("too many old batches are being fetched");
            return ready(Err(refusal.into())).boxed().shared();
        }
        let source = self.clone();
        let task = tokio::spawn(self.clone().fetch_now(batch, wanted).inspect(move |outcome| {
            let mut fetches = source.fetches.lock();
            fetches.under_way.remove(&batch);
            outcome.iter().for_each(|held| fetches.keep(held));
        }));
        let shared = task.map(|joined| joined.map_err(Refusal::unavailable)?).boxed().shared();
        fetches.under_way.insert(batch, shared.clone());
        shared
    }

    async fn fetch_now(
        self: Arc<Self>,
        batch: BatchNumber,
        wanted: Wanted,
    ) -> Result<Arc<Held>, Lack> {
        let ledgers = self.upstream.as_ref().map(|it| it.reading(Sources::LedgersForFollowers));
        let Unfetched { store, peers } =
            match self.archive.fetch(batch, wanted, ledgers.as_ref()).await {
                Ok(found) => return Ok(self.archive.hold_fetched(&found)),
                Err(unfetched) => unfetched,
            };
        if let FeedError::Contradiction(evidence) = &peers {
            self.contradiction.send_replace(Some(evidence.clone()));
        }
        Err(match store {
            Unstored::Unpacking => Lack::Unpacking,
            Unstored::Gone => Lack::Refused(peers.into()),
            // The cause is in the log. It may name the bucket, which is no outsider's business.
            _ => Refusal::unavailable("this node cannot read it from the store just now").into(),
        })
    }
}

impl From<Refusal> for Lack {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Lack> for Refusal {
    fn from(lack: Lack) -> Self {
        match lack {
            Lack::Unpacking => Self::unavailable(Unstored::Unpacking),
            Lack::Unanswered => Self::unavailable("the store has yet to give it"),
            Lack::Refused(refusal) => refusal,
        }
    }
}

/// What is gone upstream is not gone while this node may have the only copy.
fn in_doubt_if_unread(upstream: Refusal, own: ReadError) -> Refusal {
    match (upstream.status, &own) {
        (StatusCode::GONE, ReadError::Unreadable(_)) => own.into(),
        _ => upstream,
    }
}

impl From<ReadError> for Refusal {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::NotYet(_) => Self::not_found(error),
            // A damaged batch is of no more use to a follower than a pruned one.
            ReadError::Gone(_) => Self::gone(error),
            ReadError::Damaged(_) => Self::gone("this node's copy is damaged"),
            ReadError::Unreadable(_) => {
                Self::unavailable("this node cannot read its copy just now")
            }
            ReadError::NoSuchSlice { .. } => Self::bad_request(error),
        }
    }
}

impl From<FeedError> for Refusal {
    fn from(error: FeedError) -> Self {
        match error {
            FeedError::NotYet => Self::not_found(error),
            FeedError::Gone => Self::gone(error),
            FeedError::Unavailable(_) | FeedError::Contradiction(_) => Self::unavailable(error),
        }
    }
}
