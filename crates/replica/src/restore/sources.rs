//! Where past batches come from: the node's own disk first, then the feed.

use std::future::{pending, ready};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rootbook_feed::{Batch, DeltaCache, FeedClient, FeedError, Follower, WriteError};
use rootbook_io::{Host, Lane, reached};
use rootbook_protocol::{
    AssetList, BatchNumber, Digest, Evidence, Form, Header, Published, SignedHeader, SliceRange,
};
use tokio::time::{sleep, timeout};

use super::kept_table;
use crate::batch_info::{BatchInfo, require_link, require_same};

/// Batches that are read from the archive and checked side by side, unless they are large.
const READ_AHEAD: u64 = 8;
const READ_AHEAD_BYTES: u64 = 128 << 20;

/// How often the archive is asked again for a batch that the feed is slow to give.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// A delta that comes through the store may take this much longer for each byte past the usual. A server
/// that gives up on it must fetch its whole tree instead.
const USUAL_DELTA_BYTES: u64 = 5 << 20;
const SLOWEST_BYTES_PER_S: u64 = 1 << 20;

/// Reads a batch that the follower has saved on its own disk, with the slices of a range. It blocks,
/// and what it gives is yet to be checked.
pub type SavedBatches = Arc<dyn Fn(BatchNumber, SliceRange) -> Option<Batch> + Send + Sync>;

/// The pieces that a tree has fetched since it was last level.
///
/// The caches may drop their deltas while the other pieces come, and would do so again during any new
/// download. So those deltas are read from the store, and awaited for as long as the pieces took.
#[derive(Clone, Default)]
pub struct Download(Arc<Mutex<Option<(BatchNumber, Duration)>>>);

impl Download {
    pub fn note_piece(&self, batch: BatchNumber, took: Duration) {
        let mut download = self.0.lock();
        let (oldest, before) = download.unwrap_or((batch, Duration::ZERO));
        *download = Some((oldest.min(batch), before + took));
    }

    pub fn forget(&self) {
        *self.0.lock() = None;
    }

    fn patience_for(&self, batch: BatchNumber) -> Option<Duration> {
        self.0.lock().filter(|(oldest, _)| *oldest <= batch).map(|(_, took)| took)
    }
}

pub struct Sources<'a> {
    pub feed: &'a FeedClient,
    archive: Option<&'a DeltaCache>,
    form: Form,
    may_skip: bool,
    /// `None` where no wait for a batch ever ends.
    pub download: Option<Download>,
    /// Where a follower [keeps a table](kept_table).
    table_keeper: Option<Host>,
    saved: Option<(Host, SavedBatches, BatchNumber)>,
    last_delta_bytes: AtomicU64,
    /// The list last fetched, which nearly every other batch names too.
    assets: Mutex<Option<Arc<AssetList>>>,
}

#[expect(clippy::boxed_local, reason = "the checks give their evidence boxed")]
pub fn contradiction(evidence: Box<Evidence>) -> FeedError {
    FeedError::Contradiction(*evidence)
}

impl<'a> Sources<'a> {
    pub fn new(feed: &'a FeedClient, archive: Option<&'a DeltaCache>, form: Form) -> Self {
        Self {
            feed,
            archive,
            form,
            may_skip: false,
            download: None,
            table_keeper: None,
            saved: None,
            last_delta_bytes: AtomicU64::new(0),
            assets: Mutex::default(),
        }
    }

    /// If new pieces are as good as a replay, old batches are not waited for while the store is away.
    pub fn skipping_if(self, may_skip: bool) -> Self {
        Self { may_skip, download: may_skip.then(Download::default), ..self }
    }

    /// For the ledger's own trees, which otherwise ask only caches.
    pub fn following(self, download: &Download) -> Self {
        Self { download: Some(download.clone()), ..self }
    }

    fn patience_for(&self, batch: BatchNumber) -> Option<Duration> {
        self.download.as_ref()?.patience_for(batch)
    }

    fn feed_for(&self, batch: BatchNumber) -> FeedClient {
        match self.patience_for(batch) {
            Some(_) => self.feed.reaching_the_store(),
            None => self.feed.clone(),
        }
    }

    pub fn with_table_on(self, host: &Host) -> Self {
        Self { table_keeper: Some(host.clone()), ..self }
    }

    /// For the batches up to the last that the follower has `accepted`.
    pub fn with_saved(
        self,
        host: &Host,
        saved: Option<SavedBatches>,
        accepted: BatchNumber,
    ) -> Self {
        Self { saved: saved.map(|saved| (host.clone(), saved, accepted)), ..self }
    }

    /// A batch from the node's own disk, signed and with the digests that it names.
    async fn kept(&self, number: BatchNumber, range: SliceRange) -> Option<Batch> {
        if let Some(archive) = self.archive {
            return archive.batch(number, self.form, Some(range)).await.ok();
        }
        let (host, saved, _) = self.saved.clone().filter(|(.., accepted)| number <= *accepted)?;
        let read = move || saved(number, range).filter(|batch| has_its_digests(batch, range));
        let batch = host.workers.run(Lane::Disk, read).await?;
        (batch.number() == number && self.is_vouched_for(&batch.published).await).then_some(batch)
    }

    /// Only while a source has reached that batch, so that the disk alone starts no follower.
    async fn is_vouched_for(&self, kept: &Published) -> bool {
        self.feed.head().await.is_ok_and(|head| head.batch() >= kept.batch())
            && self.feed.keyring().check(&kept.signed).is_ok()
    }

    /// The next deltas are taken to be as large.
    pub fn note_size_of(&self, batch: &Batch) {
        self.last_delta_bytes.store(batch.bytes(), Relaxed);
    }

    pub async fn keep_table(&self, published: &Published) {
        if let Some(host) = &self.table_keeper
            && kept_table::read(host).await.as_deref() != Some(published)
        {
            kept_table::write(host, published).await;
        }
    }

    async fn own_table(&self, batch: BatchNumber) -> Option<Arc<Published>> {
        let kept = kept_table::read(self.table_keeper.as_ref()?).await?;
        (kept.batch() == batch && self.is_vouched_for(&kept).await).then_some(kept)
    }

    /// [`Self::published`], for a batch that only a slice which the node already has would need.
    pub async fn old_published(&self, batch: BatchNumber) -> Result<Arc<Published>, FeedError> {
        self.unless_skipped(batch, self.published(batch)).await
    }

    /// [`Self::info`], for such a batch.
    pub async fn old_info(&self, batch: BatchNumber) -> Result<Arc<BatchInfo>, FeedError> {
        self.unless_skipped(batch, self.info(batch)).await
    }

    pub async fn unless_skipped<T>(
        &self,
        batch: BatchNumber,
        request: impl Future<Output = Result<T, FeedError>>,
    ) -> Result<T, FeedError> {
        let Some(least) = self.patience_for(batch).or(self.may_skip.then_some(Duration::ZERO))
        else {
            return request.await;
        };
        let mut request = pin!(request);
        let excess = self.last_delta_bytes.load(Relaxed).saturating_sub(USUAL_DELTA_BYTES);
        let patience = Duration::from_secs(excess / SLOWEST_BYTES_PER_S).max(least);
        let answer = if !patience.is_zero()
            && let Ok(answer) = timeout(patience, &mut request).await
        {
            self.feed.unless_uncached(batch, ready(answer)).await
        } else {
            self.feed.unless_uncached(batch, request).await
        };
        // Or each slice would wait for the store in its turn.
        if matches!(answer, Err(FeedError::Gone)) {
            self.download.iter().for_each(Download::forget);
        }
        answer
    }

    /// Any header of the ledger.
    pub async fn some_header(&self) -> Result<Header, FeedError> {
        match self.archive.and_then(DeltaCache::head) {
            Some(head) => Ok(*head.header()),
            None => Ok(*self.feed.head().await?.header()),
        }
    }

    pub async fn published(&self, batch: BatchNumber) -> Result<Arc<Published>, FeedError> {
        if let Some(archive) = self.archive
            && let Ok(published) = archive.published(batch).await
        {
            return Ok(published);
        }
        match self.feed_for(batch).published(batch).await {
            Err(error @ FeedError::Unavailable(_)) => {
                Box::pin(self.own_table(batch)).await.ok_or(error)
            }
            answer => answer,
        }
    }

    pub async fn info(&self, batch: BatchNumber) -> Result<Arc<BatchInfo>, FeedError> {
        let published = self.published(batch).await?;
        let assets = match self.form {
            Form::Open => self.assets(published.header()).await?,
            Form::Blind => Arc::default(),
        };
        BatchInfo::new(published, assets).map_err(contradiction)
    }

    async fn assets(&self, header: &Header) -> Result<Arc<AssetList>, FeedError> {
        let at_hand =
            self.archive.and_then(DeltaCache::assets).or_else(|| self.assets.lock().clone());
        let earlier = at_hand.and_then(|assets| assets.prefix(header.asset_count));
        if let Some(assets) = earlier.filter(|assets| assets.digest() == header.assets) {
            return Ok(Arc::new(assets));
        }
        let assets = self.feed.assets(header).await?;
        if assets.count() != header.asset_count {
            return Err(FeedError::Unavailable("a header miscounts its asset list".into()));
        }
        *self.assets.lock() = Some(assets.clone());
        Ok(assets)
    }

    /// Checks that an unbroken run of headers leads from `earlier` to `later`.
    pub async fn join(&self, earlier: SignedHeader, later: SignedHeader) -> Result<(), FeedError> {
        let mut reached = earlier;
        while reached.header.batch < later.header.batch {
            let count = later.header.batch - reached.header.batch + 1;
            let count = count.min(rootbook_feed::MAX_HEADERS as u64) as usize;
            // The feed has checked the links within the run.
            let run = self.feed.headers_beyond(reached.header.batch, count).await?;
            require_same(reached, run[0]).map_err(contradiction)?;
            reached = run[run.len() - 1];
        }
        require_same(reached, later).map_err(contradiction)
    }

    /// The batches after `last`, with at least the slices in `range`.
    pub fn after(&self, last: SignedHeader, range: SliceRange) -> Deltas<'_> {
        let ahead = FuturesOrdered::new();
        Deltas { sources: self, last, range, stream: None, ahead, fetched_bytes: 0 }
    }

    /// Makes sure that the archive, if there is one, has `batch`.
    pub async fn archive(&self, batch: BatchNumber) -> Result<(), FeedError> {
        match self.archive {
            Some(archive) if archive.published(batch).await.is_err() => {
                let feed = self.feed_for(batch);
                self.keep(&self.unless_skipped(batch, feed.batch(batch, Form::Open, None)).await?)
                    .await
            }
            _ => Ok(()),
        }
    }

    pub async fn flush(&self) {
        if let Some(archive) = self.archive {
            let _or_the_next_append_fails = archive.flush().await;
        }
    }

    async fn keep(&self, batch: &Batch) -> Result<(), FeedError> {
        let Some(archive) = self.archive else { return Ok(()) };
        archive.append(batch.clone()).await.map_err(|error| match error {
            WriteError::Fork(headers) => FeedError::Contradiction(Evidence::Fork(headers)),
            stopped => FeedError::Unavailable(stopped.to_string()),
        })
    }
}

fn has_its_digests(batch: &Batch, range: SliceRange) -> bool {
    let is_sound = |slice| {
        let (bytes, signed) = (batch.slice(slice), batch.published.table.get(slice));
        bytes.zip(signed).is_some_and(|(bytes, signed)| Digest::of(bytes) == signed.open)
    };
    batch.assets.digest() == batch.header().assets && range.slices().all(is_sound)
}

/// Batches in order, each linked to the one before and with the digests that it names.
pub struct Deltas<'a> {
    sources: &'a Sources<'a>,
    last: SignedHeader,
    range: SliceRange,
    stream: Option<Follower>,
    /// Reads of the disk's next batches.
    ahead: FuturesOrdered<BoxFuture<'a, Option<Batch>>>,
    fetched_bytes: u64,
}

impl Deltas<'_> {
    pub async fn next(&mut self) -> Result<Batch, FeedError> {
        let batch = loop {
            if let Some(batch) = self.next_kept().await {
                self.stream = None;
                require_link(self.last, batch.published.signed).map_err(contradiction)?;
                break batch;
            } else if let Some(batch) = self.next_fetched().await? {
                break batch;
            }
        };
        self.last = batch.published.signed;
        self.sources.note_size_of(&batch);
        Ok(batch)
    }

    /// `None` if the archive has come by the batch meanwhile. A stream waits for its sources for ever,
    /// while the archive is mended from the store too.
    async fn next_fetched(&mut self) -> Result<Option<Batch>, FeedError> {
        let Sources { archive, form, .. } = *self.sources;
        let (number, range) = (self.last.header.batch + 1, self.range);
        let regained = async {
            let Some(archive) = archive else { return pending().await };
            sleep(LOOK_AGAIN_AFTER).await;
            while archive.batch(number, form, Some(range)).await.is_err() {
                sleep(LOOK_AGAIN_AFTER).await;
            }
        };
        // An archive takes only whole batches.
        let range = archive.is_none().then_some(range);
        let follow = || self.sources.feed_for(number).follow(self.last, form, range);
        let stream = self.stream.get_or_insert_with(follow);
        let batch = tokio::select! {
            biased;
            batch = self.sources.unless_skipped(number, stream.next()) => batch?,
            () = regained => return Ok(None),
        };
        self.sources.keep(&batch).await?;
        self.fetched_bytes += batch.bytes();
        Ok(Some(batch))
    }

    /// Whether those that were fetched since it last said so are a third of the archive's room. They
    /// can leave it only once they have been applied, and compacted.
    pub fn must_be_applied(&mut self) -> bool {
        let archive = self.sources.archive.filter(|_| self.fetched_bytes > 0);
        let are_many = archive.is_some_and(|it| 2 * self.fetched_bytes > it.room_bytes());
        if are_many {
            self.fetched_bytes = 0;
        }
        are_many
    }

    async fn next_kept(&mut self) -> Option<Batch> {
        let (sources, range) = (self.sources, self.range);
        let read = |number| sources.kept(number, range).boxed();
        let number = self.last.header.batch + 1;
        let batch = match self.ahead.next().await.flatten() {
            Some(batch) if batch.number() == number => batch,
            // It may have come since it was asked for.
            _ => {
                self.ahead = FuturesOrdered::new();
                read(number).await?
            }
        };
        if sources.archive.is_none() {
            // A file may be left from before the ledger was restored. Only the feed's batches accuse it.
            require_link(self.last, batch.published.signed).ok()?;
            reached!("replica: it replays a batch that it saved");
        }
        let last = number + READ_AHEAD.min(READ_AHEAD_BYTES / batch.bytes());
        let unasked = (number + 1 + self.ahead.len() as u64).through(last);
        self.ahead.extend(unasked.map(read));
        Some(batch)
    }
}
