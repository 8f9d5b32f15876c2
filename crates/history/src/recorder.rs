//! An open auditor's own history: the deltas, cosignatures and daily pins that a relay and a proof
//! server would keep, in the same files. [`Past::offline`](crate::Past::offline) reads them.
//!
//! A batch can be rebuilt if some earlier batch is pinned and every delta since is in the archive.
//! So wherever the run of deltas starts, at first or after an outage longer than the feed keeps
//! them, that batch is pinned. The order to pin it is durable before its delta is, so no crash
//! leaves a run with no base.

use std::convert::Infallible;
use std::error::Error;
use std::time::Duration;

use rootbook_feed::{Archive, ArchiveSettings, ClientSettings, CosignatureStore};
use rootbook_feed::{FeedClient, FeedError, LiveTrust};
use rootbook_io::{Host, Retry};
use rootbook_protocol::{BatchNumber, Form, PROVABLE_ROOTS, SignedHeader};
use rootbook_replica::Reader;
use rootbook_rpc::Transport;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::catalog::Order;
use crate::past::cosignatures_at;
use crate::pins::{Duty, Keeper, PinSettings, Pins};

const DAY_MS: u64 = 24 * 3_600_000;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

type Failure = Box<dyn Error + Send + Sync>;

/// Records every batch that an open auditor accepts. It reads the feed on a stream of its own, so
/// that a slow or full disk here never delays a cosignature.
pub struct Recorder {
    pub host: Host,
    pub transport: Transport,
    pub trust: LiveTrust,
    /// The auditor's own client, which notices if the two streams fork.
    pub feed: FeedClient,
    pub feed_settings: ClientSettings,
    /// The auditor's tree, which has every slice.
    pub reader: Reader,
    pub keep_days: u32,
}

impl Recorder {
    /// Runs until `shutdown`. After a failure of the disk it starts again from what is there.
    pub async fn run(self, shutdown: CancellationToken) {
        while let Err(error) = self.open_and_record(shutdown.child_token()).await {
            tracing::error!(%error, "cannot keep this auditor's own history; will try again");
            if shutdown.run_until_cancelled(sleep(LONGEST_PAUSE)).await.is_none() {
                return;
            }
        }
    }

    fn keep_ms(&self) -> u64 {
        u64::from(self.keep_days) * DAY_MS
    }

    async fn open_and_record(&self, stop: CancellationToken) -> Result<(), Failure> {
        let Self { host, transport, trust, feed, feed_settings, reader, .. } = self;
        // One day more, back to the pin before the oldest batch that is promised.
        let (keep_ms, keep_bytes) = (self.keep_ms() + DAY_MS, u64::MAX);
        let settings = ArchiveSettings { keep_ms, keep_bytes, ..Default::default() };
        let archive = Archive::open(host, settings).await?;
        archive.set_floor(BatchNumber::MAX);
        let cosignatures =
            CosignatureStore::open_beside(&archive, host, trust.clone(), Default::default())
                .await?;
        let pins = Pins::open(host, trust.clone()).await?;
        let keeper = Keeper::new(
            host,
            transport.clone(),
            pins.clone(),
            (reader.clone(), Duty::OwnHistory),
            cosignatures.clone(),
            (PinSettings { keep_ms: self.keep_ms(), ..Default::default() }, *feed_settings),
        );
        let head = archive.watch_head();
        let oldest_wanted = move || {
            head.borrow()
                .as_ref()
                .map_or(BatchNumber::GENESIS, |it| it.batch().saturating_sub(PROVABLE_ROOTS))
        };
        let (written, ..) = tokio::join!(
            async {
                let _stop_the_rest = stop.clone().drop_guard();
                archive.run(stop.clone()).await
            },
            cosignatures.run(stop.clone()),
            stop.run_until_cancelled(self.record(&archive, &cosignatures, &pins)),
            stop.run_until_cancelled(archive.mend(feed)),
            stop.run_until_cancelled(keeper.run()),
            stop.run_until_cancelled(cosignatures.follow_feed_servers(
                transport,
                *feed_settings,
                oldest_wanted
            )),
        );
        Ok(written?)
    }

    async fn record(
        &self,
        archive: &Archive,
        cosignatures: &CosignatureStore,
        pins: &Pins,
    ) -> Infallible {
        let mut must_start = archive.head().is_none();
        let mut retry = Retry::doubling(FIRST_PAUSE, LONGEST_PAUSE);
        loop {
            let outcome = match archive.head().filter(|_| !must_start) {
                Some(head) => self.follow(head.signed, archive, cosignatures).await,
                None => self.start(archive, cosignatures, pins).await,
            };
            match outcome {
                Ok(()) => {
                    must_start = !must_start;
                    retry.reset();
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot add to this auditor's own history yet");
                    retry.pause().await;
                }
            }
        }
    }

    /// Begins a run of deltas at the auditor's newest batch, once that is past the archive's.
    async fn start(
        &self,
        archive: &Archive,
        cosignatures: &CosignatureStore,
        pins: &Pins,
    ) -> Result<(), Failure> {
        let last = archive.head().map(|head| head.batch());
        let newest = *self.reader.subscribe().wait_for(|newest| *newest > last).await?;
        let batch = newest.expect("it is greater than something");
        let first = self.feed.batch(batch, Form::Open, None).await?;
        let time_ms = first.published.header().time_ms;
        let until_ms = time_ms.saturating_add(self.keep_ms() + DAY_MS);
        pins.take_orders(vec![Order { batch, revision: 1, until_ms }]).await?;
        archive.append(first).await?;
        archive.learn_time(time_ms).await;
        self.fetch_cosignatures(batch, cosignatures).await;
        match last {
            Some(last) => {
                tracing::warn!(last = last.0, next = batch.0, "this auditor's history has a gap")
            }
            None => tracing::info!(batch = batch.0, "this auditor's own history begins"),
        }
        Ok(())
    }

    /// Appends each batch after `last`. Returns once the feed no longer has the next.
    async fn follow(
        &self,
        last: SignedHeader,
        archive: &Archive,
        cosignatures: &CosignatureStore,
    ) -> Result<(), Failure> {
        let (mut batches, mut accepted) =
            (self.feed.follow(last, Form::Open, None), self.reader.subscribe());
        // A crash may have kept the last few deltas and lost their cosignatures.
        let newest = last.header.batch;
        for back in 0..PROVABLE_ROOTS {
            let Some(batch) = newest.checked_sub(back) else { break };
            self.fetch_cosignatures(batch, cosignatures).await;
        }
        loop {
            let batch = match batches.next().await {
                Err(FeedError::Gone) => return Ok(()),
                next => next?,
            };
            let (number, header) = (batch.number(), *batch.published.header());
            accepted.wait_for(|newest| *newest >= Some(number)).await?;
            archive.append(batch).await?;
            // Feed servers stream the cosignatures of recent batches only.
            let held = cosignatures.cosignatures(&header);
            if self.trust.borrow().count_cosigners(&header, &held).is_err() {
                self.fetch_cosignatures(number, cosignatures).await;
            }
        }
    }

    async fn fetch_cosignatures(&self, batch: BatchNumber, store: &CosignatureStore) {
        let _the_sound_ones_are_kept =
            store.add(cosignatures_at(&self.transport, batch).await).await;
    }
}
