//! Keeps the deltas that a restart needs, if the relays may not.
//!
//! Segments trail the newest batch by hundreds of batches, and relays drop deltas by age. On a slow
//! ledger only ledger nodes would have those between, and a proof server must start without them.
//! The copies are spares, and give way to a pin or a compaction that waits for their room.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::error::Error;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use rootbook_feed::calls::deltas_of;
use rootbook_feed::{FeedClient, FeedError, Follower, OwnDeltas};
use rootbook_history::PinSettings;
use rootbook_protocol::{BatchNumber, Form, OpenRecord, Record, SliceRange};
use rootbook_replica::Reader;
use rootbook_rpc::{Role, Transport};
use tokio::time::{Instant, sleep, timeout};

/// A busy ledger's segments are minutes old, and a relay keeps eight days.
const OLD: Duration = Duration::from_secs(24 * 3600);
const LEAST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Listing their deltas costs relays more as those grow, so each pause is also this many times that.
const PAUSE_FACTOR: u32 = 100;
const SILENCE: Duration = Duration::from_secs(30);

pub struct DeltaKeeper<'a> {
    pub deltas: &'a OwnDeltas,
    pub reader: &'a Reader,
    pub feed: &'a FeedClient,
    pub transport: &'a Transport,
    pub pins: PinSettings,
    pub range: Option<SliceRange>,
    /// See [`rootbook_history::Keeper::wanted_room`].
    pub room_for_a_pin: &'a (dyn Fn() -> Option<u64> + Sync),
}

/// What one round leaves for the next.
#[derive(Default)]
struct Memory {
    /// The oldest segment's batch, its header's time, and when that was read.
    oldest: Option<(BatchNumber, u64, Instant)>,
    /// No source has the deltas before this.
    gone_before: BatchNumber,
    listing_took: Duration,
    /// The copies that have been read whole since the start.
    sound: BTreeSet<BatchNumber>,
}

impl DeltaKeeper<'_> {
    pub async fn run(self) -> Infallible {
        // Apart, since a round can wait long for the feed.
        tokio::join!(self.copy(), self.make_way()).0
    }

    /// `None` until there is a tree.
    fn room_to_leave(&self) -> Option<u64> {
        if self.is_out_of_room() {
            return Some(u64::MAX);
        }
        Some(self.pins.room_to_leave(self.reader.newest()?.published(), self.range))
    }

    fn is_out_of_room(&self) -> bool {
        self.reader.out_of_room().now_or_never().is_some()
    }

    /// For each that now waits for room: the free bytes that it needs, and those that leave it a margin.
    /// A shortage alone is no reason, since it may pass, and the ledger may be down by then.
    fn wanted_room(&self) -> Option<Vec<(u64, u64)>> {
        let (for_a_pin, room_to_leave) = ((self.room_for_a_pin)(), self.room_to_leave()?);
        // Changes that spill from memory can need any amount.
        if self.is_out_of_room() {
            return Some(vec![(0, u64::MAX)]);
        }
        let newest = self.reader.newest()?;
        let published = newest.published();
        let slices = self.range.unwrap_or(published.header().slicing.all()).slices();
        let largest = slices.map(|slice| published.table[slice].subtree.count + 1).max()?;
        let two_slices = 2 * largest * OpenRecord::BYTES as u64;
        let for_compaction = self.reader.cannot_compact().then_some((two_slices, 2 * two_slices));
        let for_a_pin = for_a_pin.map(|needed| (needed, needed.max(room_to_leave)));
        Some(for_compaction.into_iter().chain(for_a_pin).collect())
    }

    async fn make_way(&self) -> Infallible {
        loop {
            sleep(LEAST_PAUSE).await;
            for (needed, ample) in self.wanted_room().unwrap_or_default() {
                match self.deltas.make_way(needed, ample).await {
                    Ok(0) => {}
                    Ok(count) => {
                        tracing::warn!(count, "short of disk: dropped deltas for a restart")
                    }
                    Err(error) => tracing::debug!(%error, "cannot drop the deltas for a restart"),
                }
            }
        }
    }

    async fn copy(&self) -> Infallible {
        let mut memory = Memory::default();
        loop {
            sleep((memory.listing_took * PAUSE_FACTOR).clamp(LEAST_PAUSE, LONGEST_PAUSE)).await;
            if let Err(error) = self.round(&mut memory).await {
                tracing::debug!(%error, "cannot copy the deltas for a restart yet");
            }
        }
    }

    async fn round(&self, memory: &mut Memory) -> Result<(), Box<dyn Error + Send + Sync>> {
        let newest = self.reader.newest().map(|newest| *newest.published().header());
        let (Some(oldest), Some(newest)) = (self.reader.oldest_segment(), newest) else {
            return Ok(());
        };
        // A tree that is being restored may show an earlier batch than it had accepted.
        let kept = self.deltas.keep_only(oldest..=BatchNumber::MAX).await?;
        memory.sound.retain(|batch| kept.contains(batch));
        for batch in &kept - &memory.sound {
            if self.deltas.is_sound(batch).await {
                memory.sound.insert(batch);
            }
        }
        if memory.oldest.is_none_or(|(batch, ..)| batch != oldest) {
            let time_ms = self.feed.headers(oldest, 1).await?[0].header.time_ms;
            memory.oldest = Some((oldest, time_ms, Instant::now()));
        }
        // After a long pause, one batch makes all the earlier deltas old at once.
        let is_old = memory.oldest.is_some_and(|(_, time_ms, since)| {
            Duration::from_millis(newest.time_ms.saturating_sub(time_ms)).max(since.elapsed()) > OLD
        });
        if !is_old && !self.relays_lack(oldest, memory).await {
            return Ok(());
        }

        let mut stream = None::<Follower>;
        for number in BatchNumber::each(oldest.max(memory.gone_before)..=newest.batch) {
            if memory.sound.contains(&number) {
                stream = None;
                continue;
            }
            let next = match &mut stream {
                Some(stream) => timeout(SILENCE, stream.next()).await?,
                None => self.feed.batch(number, Form::Open, None).await,
            };
            match next {
                Err(FeedError::Gone) => (stream, memory.gone_before) = (None, number + 1),
                next => {
                    let batch = next?;
                    let signed = batch.published.signed;
                    self.deltas.keep(batch, self.room_to_leave().unwrap_or(u64::MAX)).await?;
                    if stream.is_none() && number < newest.batch {
                        stream = Some(self.feed.follow(signed, Form::Open, None));
                    }
                }
            }
        }
        Ok(())
    }

    /// As with a short retention or a small disk. Only those that answer count.
    async fn relays_lack(&self, batch: BatchNumber, memory: &mut Memory) -> bool {
        let (relays, began) = (self.transport.peers(Role::Relay), Instant::now());
        let answers = join_all(relays.iter().map(deltas_of)).await;
        memory.listing_took = began.elapsed();
        let lists = Vec::from_iter(answers.into_iter().flatten().flatten());
        !lists.is_empty() && !lists.iter().flatten().any(|run| run.contains(&batch))
    }
}
