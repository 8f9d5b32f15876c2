//! Single requests for a batch, a slice, the asset list or a snapshot piece.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rootbook_io::Lane;
use rootbook_protocol::{AssetList, BatchNumber, Digest, Encoded, Form, FrameKind, Header};
use rootbook_protocol::{DecodeError, Evidence, Published, SliceRange};
use rootbook_rpc::{CallError, Member, Peer, Reply, Route, StatusCode};
use tokio::time::{sleep, timeout};

use super::{FeedClient, FeedError, Miss, Sources, expect};
use crate::batch::slice_count;
use crate::calls::{CACHED_ONLY, EVIDENCE_BYTES, EVIDENCE_TIMEOUT, MAX_LIST_BYTES};
use crate::{Batch, Chunks};

/// In stalls. That is longer than one silent source takes to fail.
const LONGEST_PATIENCE: usize = 4;
const SLICES_AT_ONCE: usize = 8;

/// A snapshot piece on its way. Nothing in it is checked: only building its tree can do that.
pub struct Piece {
    pub source: String,
    pub chunks: Chunks,
}

impl FeedClient {
    /// The newest batch of the first source that answers, which may be behind others.
    pub async fn head(&self) -> Result<Arc<Published>, FeedError> {
        self.ask(|source| async move { self.head_of(&source).await }).await
    }

    pub(super) async fn head_of(&self, source: &Peer) -> Result<Arc<Published>, Miss> {
        let call =
            self.with_newest_seen(self.get(source, Route::Head.path())).timeout(self.stall());
        self.accept(source, &call.bytes(MAX_LIST_BYTES).await?).await
    }

    pub async fn published(&self, batch: BatchNumber) -> Result<Arc<Published>, FeedError> {
        self.ask(|source| async move {
            let bytes = self.get(&source, &Route::Batch.with(&[&batch])).bytes(MAX_LIST_BYTES);
            let published = self.accept(&source, &bytes.await?).await?;
            expect(published.batch() == batch, "it is another batch")?;
            Ok(published)
        })
        .await
    }

    /// For a caller that can do without old batches, and so need not wait for the store. If `request`
    /// fails or stalls and no cache has `batch`, that counts as gone.
    pub async fn unless_uncached<T>(
        &self,
        batch: BatchNumber,
        request: impl Future<Output = Result<T, FeedError>>,
    ) -> Result<T, FeedError> {
        let stalled = async {
            sleep(self.stall()).await;
            while !self.is_uncached(batch).await {
                sleep(self.stall()).await;
            }
        };
        tokio::select! {
            biased;
            answer = request => match answer {
                Err(FeedError::Unavailable(_)) if self.is_uncached(batch).await => Err(FeedError::Gone),
                answer => answer,
            },
            () = stalled => Err(FeedError::Gone),
        }
    }

    /// It takes the word of the last tier, the ledger nodes, since new pieces must come from those.
    fn is_uncached(&self, batch: BatchNumber) -> BoxFuture<'_, bool> {
        let ask = move |source: String| async move {
            let call = self.get(&self.0.transport.peer(&source), &Route::Batch.with(&[&batch]));
            let answer = call.header(CACHED_ONLY, "1").timeout(self.stall()).bytes(MAX_LIST_BYTES);
            answer.await.map(drop).map_err(|error| error.status())
        };
        Box::pin(async move {
            // One call settles it while the ledger is idle.
            if !self.head().await.is_ok_and(|head| head.batch() > batch) {
                return false;
            }
            let tiers = self.tiers().into_iter().map(|tier| join_all(tier.into_iter().map(ask)));
            let answers = join_all(tiers).await;
            let is_gone = |answer: &&Result<_, _>| **answer == Err(Some(StatusCode::GONE));
            answers.iter().flatten().all(Result::is_err)
                && answers
                    .last()
                    .is_some_and(|all| 2 * all.iter().filter(is_gone).count() >= all.len())
        })
    }

    /// A slice with the digest that `published` gives for it.
    pub async fn slice(
        &self,
        published: &Published,
        form: Form,
        slice: usize,
    ) -> Result<Bytes, FeedError> {
        let path = Route::BatchSlice.with(&[&published.batch(), &form, &slice]);
        self.with_digest(&path, published.table[slice].digest(form)).await
    }

    /// The list that `header` names.
    pub async fn assets(&self, header: &Header) -> Result<Arc<AssetList>, FeedError> {
        let differs = AtomicBool::new(false);
        let list = self.fetch_assets(header, &differs).await;
        if list.is_err()
            && differs.into_inner()
            && let Ok(Some(evidence)) = self.find_rewritten_list(header).await
        {
            return Err(FeedError::Contradiction(evidence));
        }
        list
    }

    /// Sets `differs` if a source sends another list.
    async fn fetch_assets(
        &self,
        header: &Header,
        differs: &AtomicBool,
    ) -> Result<Arc<AssetList>, FeedError> {
        let path = &Route::Assets.with(&[&header.asset_count]);
        let bytes = self.ask(|source| async move {
            let bytes = self.get(&source, path).bytes(MAX_LIST_BYTES).await?;
            let checked = self.check_digest(bytes, header.assets).await;
            Ok(checked.inspect_err(|_| differs.store(true, Relaxed))?)
        });
        self.decode_assets(&bytes.await?).map_err(|error| FeedError::Unavailable(error.to_string()))
    }

    /// Sources send the start of their newest list. If that is not `old`'s, some batch since has
    /// rewritten it, and bisection finds which.
    async fn find_rewritten_list(&self, old: &Header) -> Result<Option<Evidence>, FeedError> {
        let head = self.head().await?;
        let newest = self.fetch_assets(head.header(), &AtomicBool::default()).await?;
        let list_of = |header: &Header| {
            newest.prefix(header.asset_count).filter(|it| it.digest() == header.assets)
        };
        if old.batch >= head.batch() || list_of(old).is_some() {
            return Ok(None);
        }
        let (mut before, mut after) = (old.batch, head.signed);
        while before + 1 < after.header.batch {
            let middle = self.headers(before.midpoint(after.header.batch), 1).await?[0];
            match list_of(&middle.header) {
                Some(_) => after = middle,
                None => before = middle.header.batch,
            }
        }
        let headers = Box::new([self.headers(before, 1).await?[0], after]);
        let evidence =
            list_of(&after.header).map(|it| Evidence::BadAssets { headers, list: it.encode() });
        Ok(evidence.filter(|evidence| evidence.check(&self.keyring()).is_ok()))
    }

    /// The evidence that any of the sources pass on. None of it is checked.
    pub async fn contradictions(&self) -> Vec<Evidence> {
        let ask = async |source: Peer| {
            let call = self.get(&source, Route::RelayEvidence.path());
            // A silent source is soon given up, but one that answers has time to send a large slice.
            let answer = timeout(self.stall(), call.timeout(EVIDENCE_TIMEOUT).send()).await;
            Evidence::decode(&answer.ok()?.ok()?.bytes(EVIDENCE_BYTES).await.ok()?).ok()
        };
        join_all(self.order().into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// The name under which it calls.
    pub fn member(&self) -> &str {
        self.0.transport.name()
    }

    /// The feed sends the whole list whenever it grows.
    pub(super) fn decode_assets(&self, encoded: &[u8]) -> Result<Arc<AssetList>, DecodeError> {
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
        let path = &Route::Piece.with(&[&form, &slice]);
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

    /// Starts a piece from the store, at the kept batch nearest to `near`. It is gone only if every
    /// source says that it has no store. With `may_skip`, a later one stands in for one that is damaged.
    pub async fn stored_piece(
        &self,
        form: Form,
        slice: usize,
        near: BatchNumber,
        may_skip: bool,
        attempt: usize,
    ) -> Result<Piece, FeedError> {
        let path = &format!("{}?near={near}&skip={may_skip}", Route::Piece.with(&[&form, &slice]));
        let order = self.order();
        let silence = Duration::from_millis(self.0.settings.request_ms);
        let mut failure = FeedError::Gone;
        // No source is shunned for this, since a store that is away says nothing of its feed.
        for turn in 0..order.len() {
            let source = &order[(attempt + turn) % order.len()];
            match self.get(source, path).send().await {
                Ok(reply) => {
                    return Ok(Piece {
                        source: source.name().into(),
                        chunks: reply.into_stream(silence),
                    });
                }
                Err(error) if error.status() == Some(StatusCode::GONE) => {}
                Err(error) => {
                    failure = FeedError::Unavailable(format!("{}: {error}", source.name()))
                }
            }
        }
        Err(failure)
    }

    /// The [newest piece](Self::piece), or a [stored one](Self::stored_piece) if that fails or is late.
    pub async fn any_piece(
        &self,
        form: Form,
        slice: usize,
        near: BatchNumber,
        may_skip: bool,
        attempt: usize,
    ) -> Result<Piece, FeedError> {
        // It varies, so that a store with useless pieces cannot always come before a slow ledger.
        let patience = self.stall() * (1 + attempt % LONGEST_PATIENCE) as u32;
        let stored = || self.stored_piece(form, slice, near, may_skip, attempt);
        let refusal = tokio::select! {
            biased;
            answer = self.piece(form, slice, attempt) => match answer {
                Ok(piece) => return Ok(piece),
                Err(refusal) => refusal,
            },
            Ok(piece) = sleep(patience).then(|()| stored()) => return Ok(piece),
        };
        stored().await.or(Err(refusal))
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
    pub(super) async fn check_digest(
        &self,
        bytes: Bytes,
        digest: Digest,
    ) -> Result<Bytes, CallError> {
        // A job waits until replay has a thread to spare, and nothing is received meanwhile. So a slice of
        // a flood is checked here, in under a millisecond.
        let is_small = bytes.len() <= self.0.settings.check_bytes.saturating_mul(4);
        let check =
            move || expect(Digest::of(&bytes) == digest, "bytes fail their digest").map(|()| bytes);
        if is_small { check() } else { self.0.workers.run(Lane::Compute, check).await }
    }
}
