//! The published batches: this node's archive, with its peers' behind it.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::time::Duration;

use futures::TryFutureExt;
use parking_lot::Mutex;
use rootbook_feed::{
    Batch, DeltaCache, FeedClient, FeedError, Follower, LiveTrust, ReadError, Sources,
};
use rootbook_io::{Host, Lane, Retry};
use rootbook_protocol::{
    BatchId, BatchNumber, Encoded, Form, Header, Reader, Secret, SignedHeader, SliceHead,
};
use rootbook_replica::{Replica, RestoreError, oldest_segment};
use rootbook_rpc::{Refusal, Role, Transport};
use rootbook_store::History;
use tokio::time::sleep;

use crate::Settings;
use crate::halt::Halt;

const SIGNATURE_TRIES: u32 = 100;

pub struct PublishedBatches {
    pub archive: DeltaCache,
    peers: FeedClient,
    relays: FeedClient,
    transport: Transport,
    retry: Duration,
    floors: Mutex<Floors>,
    restored_to: Mutex<Option<BatchNumber>>,
}

/// The cache drops nothing until both are known.
#[derive(Default)]
struct Floors {
    restart: Option<BatchNumber>,
    unstored: Option<BatchNumber>,
    queue: Option<BatchNumber>,
}

impl PublishedBatches {
    pub async fn open(
        host: &Host,
        transport: &Transport,
        store: History,
        trust: LiveTrust,
        settings: &Settings,
    ) -> io::Result<Self> {
        let client = settings.feed.client;
        let archive = DeltaCache::open_over(host, settings.feed.archive, store).await?;
        // Its log would pass for this ledger's, and could replace that of the sound nodes.
        archive.require_ledger(trust.borrow().ledger)?;
        let batches = Self {
            archive,
            peers: FeedClient::new(
                host,
                transport.clone(),
                trust.clone(),
                Sources::Ledgers,
                client,
            ),
            relays: FeedClient::new(host, transport.clone(), trust, Sources::FeedServers, client),
            transport: transport.clone(),
            retry: Duration::from_millis(client.retry_ms),
            floors: Mutex::default(),
            restored_to: Mutex::default(),
        };
        // On a full disk the log cannot start until old deltas give way, nor the tree before the log.
        if settings.workers.is_empty() {
            let oldest = batches.oldest_segment_on_disk(host).await;
            batches.floors.lock().restart = oldest;
        }
        Ok(batches)
    }

    /// `None` unless every slice has a segment that can be read.
    pub async fn oldest_segment_on_disk(&self, host: &Host) -> Option<BatchNumber> {
        let slicing = self.archive.head()?.header().slicing;
        let data = host.disk.clone();
        host.workers.run(Lane::Disk, move || oldest_segment(&*data, slicing)).await.ok()
    }

    /// The goal of the latest restore, which may be under way.
    pub fn restored_to(&self) -> Option<BatchNumber> {
        *self.restored_to.lock()
    }

    /// A restart would replay the deltas from `batch` on.
    pub fn keep_for_restart(&self, batch: BatchNumber) {
        self.move_floor(|floors| floors.restart = Some(batch));
    }

    /// If it is not known how far the store reaches, all that is here stays.
    ///
    /// A start looks for every batch since the last block again. Those that an earlier process
    /// `had_stored` and dropped are not fetched back meanwhile.
    pub fn keep_unstored(&self, stored: Option<BatchNumber>, had_stored: Option<BatchNumber>) {
        let oldest = self.archive.oldest();
        let undropped = had_stored.map(|batch| batch + 1).min(oldest);
        let first = stored.map(|batch| batch + 1).max(undropped.filter(|_| stored.is_some()));
        let first = first.or(oldest);
        self.move_floor(|floors| floors.unstored = first);
    }

    /// While the store fails, copies those of the deltas `on_offer` that are from `first` on. Until
    /// then it is not ready.
    pub fn copy_queue(&self, first: BatchNumber, on_offer: Option<Vec<Range<BatchNumber>>>) {
        let queued = on_offer.iter().flatten().filter(|it| it.end > first);
        let start = queued.map(|it| it.start.max(first)).min();
        self.archive.set_on_offer(on_offer);
        self.archive.set_queue_start(start);
        self.move_floor(|floors| floors.queue = start);
    }

    fn move_floor(&self, change: impl FnOnce(&mut Floors)) {
        let mut floors = self.floors.lock();
        change(&mut floors);
        if let Some(floor) = floors.restart.min(floors.unstored) {
            self.archive.set_floor(floor.min(floors.queue.unwrap_or(floor)));
        }
    }

    /// The newest batch here, or genesis if there is none yet.
    pub fn newest(&self) -> BatchNumber {
        self.archive.head().map_or(BatchNumber::GENESIS, |head| head.batch())
    }

    pub async fn until_published(&self, batch: BatchNumber) {
        let mut heads = self.archive.watch_head();
        let reached = heads.wait_for(|head| head.as_ref().is_some_and(|it| it.batch() >= batch));
        drop(reached.await.expect("the archive holds the sender"));
    }

    /// A restore may take every other ledger node off the roster while this one runs.
    fn knows_any(&self, role: Role) -> bool {
        let roster = self.transport.roster();
        roster.with_role(role).any(|member| member.name != self.transport.name())
    }

    /// A published batch's open delta, from this node's cache, a peer's or a relay's.
    pub async fn delta(&self, batch: BatchNumber) -> Result<Batch, FeedError> {
        let found = match self.archive.batch(batch, Form::Open, None).await {
            Ok(found) => Ok(found),
            Err(_) if self.knows_any(Role::Ledger) => {
                self.peers.batch(batch, Form::Open, None).await
            }
            Err(error) => Err(FeedError::Unavailable(error.to_string())),
        };
        match found {
            Err(failure) if self.knows_any(Role::Relay) => self.relayed(batch).await.ok_or(failure),
            found => found,
        }
    }

    /// A relay may have followed a thief, so only this node's own header counts.
    async fn relayed(&self, batch: BatchNumber) -> Option<Batch> {
        let own = self.archive.header(batch).await.ok()?;
        let found = self.relays.batch(batch, Form::Open, None).await.ok()?;
        (*found.header() == own.header).then_some(found)
    }

    /// Scrubs the archive, and fetches from peers the headers and deltas that it lacks.
    pub async fn mend(&self) -> Infallible {
        self.archive.mend(&self.peers).await
    }

    /// Brings the tree to batch `at_least` or a later one, and the archive at least as far. The
    /// archive then fetches any older headers that it lacks by itself.
    pub async fn restore(
        &self,
        replica: &mut Replica,
        at_least: BatchNumber,
    ) -> Result<SignedHeader, Halt> {
        *self.restored_to.lock() = Some(at_least);
        let newest =
            replica.restore(&self.peers, Some(&self.archive), at_least).await?.published().signed;
        self.keep_for_restart(replica.reader().oldest_segment().unwrap_or(BatchNumber::GENESIS));
        tracing::info!(batch = newest.header.batch.0, root = %newest.header.post_root, "restored");
        Ok(newest)
    }

    /// For a head, which has no tree to hold its secret against: whether `secret` gives the blinder in
    /// the newest delta. The archive must be past genesis.
    pub async fn is_blinded_with(&self, secret: &Secret) -> bool {
        let head = self.archive.head().expect("the archive has a delta");
        let newest_slice = || async {
            match self.archive.slice(head.batch(), Form::Open, 0).await {
                Ok(slice) => Ok(slice),
                Err(_damaged) => self.peers.slice(&*self.peers.head().await?, Form::Open, 0).await,
            }
        };
        let slice = Retry::every(self.retry).run(newest_slice).await.expect("it has no deadline");
        SliceHead::read(&mut Reader::new(&slice)).is_ok_and(|it| {
            it.blinder == Some(secret.blinder(&head.header().ledger, it.batch, it.slice))
        })
    }

    /// For a head, which has no tree: brings the archive to the sealed `batch`, and gives its header.
    /// If no peer keeps that batch any more, it goes on to a later one.
    pub async fn reach(&self, mut batch: BatchNumber) -> Result<SignedHeader, Halt> {
        while self.archive.head().is_none_or(|head| head.batch() < batch) {
            match self.peers.batch(batch, Form::Open, None).await {
                Ok(found) => self.archive.append(found).await?,
                Err(FeedError::Contradiction(evidence)) => {
                    return Err(RestoreError::Contradicted(Box::new(evidence)).into());
                }
                Err(error) => {
                    tracing::debug!(batch = batch.0, %error, "waiting for a batch");
                    if let (FeedError::Gone, Ok(head)) = (error, self.peers.head().await) {
                        batch = batch.max(head.batch());
                    }
                    sleep(self.retry).await;
                }
            }
        }
        Ok(self.header(batch).await)
    }

    /// [`Self::reach`] for the batch after `last`, as soon as any peer has it. `stream` is for the next
    /// call, if that is for the batch after this one.
    pub async fn after(
        &self,
        last: SignedHeader,
        stream: &mut Option<Follower>,
    ) -> Result<SignedHeader, Halt> {
        let (batch, earlier) = (last.header.batch + 1, stream.take());
        if self.archive.head().is_none_or(|head| head.batch() < batch) {
            let mut follower = earlier.unwrap_or_else(|| self.peers.follow(last, Form::Open, None));
            match follower.next().await {
                Ok(found) => {
                    assert_eq!(found.number(), batch, "the stream is in step");
                    self.archive.append(found).await?;
                    *stream = Some(follower);
                }
                Err(FeedError::Contradiction(evidence)) => {
                    return Err(RestoreError::Contradicted(Box::new(evidence)).into());
                }
                Err(_gone) => {}
            }
        }
        self.reach(batch).await
    }

    /// A sealed header's signature from this node's archive or a peer's. A node that replays its
    /// log needs this once the key of the time has been destroyed.
    pub async fn signed_earlier(&self, header: &Header) -> Result<SignedHeader, Halt> {
        let mut tries = 0;
        while tries < SIGNATURE_TRIES {
            match self.signed_by_anyone(header).await {
                Ok(signed) if signed.header == *header => return Ok(signed),
                // A silent peer may have it.
                Err(FeedError::Unavailable(_)) if self.knows_any(Role::Ledger) => {}
                _ => tries += 1,
            }
            sleep(self.retry).await;
        }
        Err(Halt::MissingKey { key: header.key_id })
    }

    /// What this node's archive has under that header's number, or else a peer's.
    pub async fn signed_by_anyone(&self, header: &Header) -> Result<SignedHeader, FeedError> {
        match self.archive.header(header.batch).await {
            Ok(signed) => Ok(signed),
            Err(_) => self.peers.headers(header.batch, 1).await.map(|found| found[0]),
        }
    }

    /// The header of a published batch. Waits while a missing or damaged one is fetched.
    pub async fn header(&self, batch: BatchNumber) -> SignedHeader {
        self.patiently(|| self.archive.header(batch)).await
    }

    /// The header that has the exchange's `id`. A result rests on this, so it waits as long as
    /// it takes to be sure.
    pub async fn header_with_id(&self, id: BatchId) -> Option<SignedHeader> {
        self.patiently(|| self.archive.header_by_id(id)).await
    }

    /// Refuses a command for `id` that would wait for a header, and hold up every batch behind it.
    pub async fn require_header_of(&self, id: BatchId) -> Result<(), Refusal> {
        self.archive.header_by_id(id).await.map(drop).map_err(Refusal::unavailable)
    }

    /// What it is still copying from its peers, whose disks until then have the only copies.
    pub fn uncopied(&self) -> Option<&'static str> {
        self.archive.uncopied().filter(|_| self.knows_any(Role::Ledger))
    }

    /// The newest batch that a power cut cannot take from the archive.
    pub fn durable(&self) -> Option<BatchNumber> {
        *self.archive.durable().borrow()
    }

    /// How many of the batches up to `newest` a power cut could still take.
    pub fn unarchived(&self, newest: BatchNumber) -> u64 {
        newest.saturating_since(self.durable().unwrap_or(BatchNumber::GENESIS))
    }

    pub async fn until_durable(&self, batch: BatchNumber) {
        let mut durable = self.archive.durable();
        drop(
            durable
                .wait_for(|durable| *durable >= Some(batch))
                .await
                .expect("the archive holds the sender"),
        );
    }

    async fn patiently<T, F>(&self, read: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        let note = |error: &ReadError| tracing::debug!(%error, "waiting for a header");
        let found = Retry::every(self.retry).run(|| read().inspect_err(note)).await;
        found.expect("it has no deadline")
    }
}
