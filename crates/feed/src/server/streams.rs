//! The endless answers.
//!
//! A stream is a cursor that its connection pulls on. Nothing is ever pushed to it, so a reader
//! that stops holds one batch, and costs nobody else anything.

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rootbook_protocol::{BatchNumber, Digest, Encoded, Form, FrameKind, SliceRange};
use rootbook_rpc::{Refusal, Role};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::accusations::Standing;
use super::batches::{BatchSource, Lack, Reach};
use super::pace::{Turn, paced};
use super::turns::Place;
use crate::calls::joined;
use crate::delta_cache::{Held, Wanted};
use crate::frames::{Extra, frame, head_frame};
use crate::short::MAX_SHORT_BYTES;
use crate::{Chunks, CosignatureStore, DeltaCache, Inserts};

/// Slices derived ahead of the one being sent.
const SLICES_AHEAD: usize = 8;
/// How long the first batch is waited for. Readers give up on a silent server after three seconds.
const OPENING_PATIENCE: Duration = Duration::from_secs(2);

/// TCP learns of a lost packet from the next that arrives. A batch's last has none, so a heartbeat follows
/// this soon.
const CHASER: Duration = Duration::from_millis(10);

/// How a stream of batches is sent.
pub(super) struct Manner {
    pub(super) reader: Role,
    pub(super) accusations: Standing,
    pub(super) form: Form,
    pub(super) extra: Extra,
    pub(super) reach: Reach,
    pub(super) heartbeat: Duration,
    pub(super) pace_bytes_per_s: u64,
    /// An auditor's.
    pub(super) place: Option<Place>,
}

struct Cursor {
    source: Arc<BatchSource>,
    manner: Manner,
    range: SliceRange,
    next: BatchNumber,
    /// The first batch that has not been fetched ahead.
    unfetched: BatchNumber,
    /// The digest of the asset list that the reader has.
    assets: Option<Digest>,
    /// Until when it gives way to a proof server.
    paused_until: Instant,
    /// Whether a batch was the last thing that it sent.
    has_just_sent: bool,
}

/// Each batch from `from` on, and then each new one as it arrives.
pub(super) async fn batches(
    source: Arc<BatchSource>,
    from: BatchNumber,
    range: Option<SliceRange>,
    manner: Manner,
) -> Result<Chunks, Refusal> {
    let head = source.head()?;
    let range = range.unwrap_or(head.header().slicing.all());
    if from == 0 {
        return Err(Refusal::bad_request("batch 0 has no delta: start from pieces"));
    } else if !range.fits(head.header().slicing) {
        return Err(Refusal::bad_request("the ledger has no such slices"));
    }
    let mut cursor = Cursor {
        source,
        manner,
        range,
        next: from,
        unfetched: from,
        assets: None,
        paused_until: Instant::now(),
        has_just_sent: false,
    };
    // Read before the status is sent, so that a batch that cannot be had gets its 410 or 503.
    let mut first = None;
    if from <= head.batch() && !cursor.is_withheld() {
        first = match cursor.next_batch(OPENING_PATIENCE).await {
            Err(Lack::Unpacking) => None,
            outcome => Some(outcome?),
        };
    }
    // A later batch that is missing ends the stream, and the reader learns why when it asks again.
    // An error would drop the connection, and with it the unsent end of the batch before.
    let rest =
        stream::unfold(
            cursor,
            |mut cursor| async move { Some((cursor.advance().await.ok()?, cursor)) },
        );
    let opening = ready(head_frame(head.batch())).chain(stream::iter(first).flatten());
    Ok(opening.chain(rest.flatten()).boxed())
}

impl Cursor {
    /// The next batch's frames, or a heartbeat.
    async fn advance(&mut self) -> Result<Chunks, Refusal> {
        if Instant::now() < self.paused_until {
            sleep_until(self.paused_until).await;
        }
        let Manner { extra, heartbeat, .. } = self.manner;
        // Readers of the plain feed may count heartbeats as seconds.
        let chases = mem::take(&mut self.has_just_sent) && extra != Extra::None;
        let silence = if chases { CHASER.min(heartbeat) } else { heartbeat };
        let has_come = timeout(silence, self.source.archive.reached(self.next)).await.is_ok();
        if has_come && self.is_withheld() {
            sleep(heartbeat).await;
        } else if has_come {
            match self.next_batch(heartbeat).await {
                Err(Lack::Unpacking | Lack::Unanswered) => {}
                outcome => return Ok(outcome?),
            }
        }
        Ok(ready(head_frame(self.source.head()?.batch())))
    }

    fn is_withheld(&self) -> bool {
        self.manner.accusations.withholds(self.manner.reader, self.next)
    }

    async fn next_batch(&mut self, patience: Duration) -> Result<Chunks, Lack> {
        let Manner { reader, form, extra, reach, pace_bytes_per_s, .. } = self.manner;
        let held = self.source.batch(self.next, Wanted::Range(self.range), reach, patience).await?;
        self.unfetched = self.source.fetch_ahead(&held, self.unfetched);
        self.next += 1;
        self.has_just_sent = true;

        let mut front = Vec::new();
        if extra == Extra::Inserts
            && let Some(inserts) = held.inserts.get(self.range.first()..=self.range.last())
        {
            front.extend(frame(FrameKind::Inserts, Inserts::join(inserts)));
        }
        front.extend(frame(FrameKind::Published, held.published.encode()));
        let assets = held.published.header().assets;
        if form == Form::Open && self.assets.replace(assets) != Some(assets) {
            front.extend(frame(FrameKind::Assets, held.assets.encode()));
        }
        let head = self.source.head()?;
        let [batch, newest] = [&held.published, &head].map(|it| it.header().into());
        self.paused_until = Instant::now() + self.source.precedence.pause(reader, batch, newest);
        // A reader that is behind keeps its connection busy, and TCP then finds the pace itself.
        let is_newest = self.next > head.batch();
        let place = self.manner.place.as_ref().filter(|_| is_newest);
        let pace = place.map_or(0, |place| pace_bytes_per_s / place.streams() as u64);
        let turn = place.map_or(Turn::WHOLE, Place::turn);
        let slices = slices(held, form, self.range, extra);
        let slices = paced(slices, self.range.slices().count(), pace, turn);
        Ok(ready(front).chain(slices.map_ok(ready).try_flatten()).boxed())
    }
}

fn slices(
    held: Arc<Held>,
    form: Form,
    range: SliceRange,
    extra: Extra,
) -> impl Stream<Item = io::Result<[Bytes; 2]>> {
    let slice = move |slice| {
        let held = held.clone();
        async move {
            if extra == Extra::ShortSlices
                && let Some(short) = held.short_slice(form, slice).await
                && short.len() <= MAX_SHORT_BYTES
            {
                return Ok(frame(FrameKind::ShortSlice, short));
            }
            let plain = held.slice(form, slice).await.map_err(io::Error::other)?;
            io::Result::Ok(frame(FrameKind::Slice, plain))
        }
    };
    stream::iter(range.slices()).map(slice).buffered(SLICES_AHEAD)
}

/// The newest batch's number: now, whenever it changes, and as a heartbeat.
pub(super) fn heads(archive: &DeltaCache, heartbeat: Duration) -> Chunks {
    let mut head = archive.watch_head();
    head.mark_changed();
    let next = stream::unfold(head, move |mut head| async move {
        timeout(heartbeat, head.changed()).await.unwrap_or(Ok(())).ok()?;
        let batch =
            head.borrow_and_update().as_ref().map_or(BatchNumber::GENESIS, |head| head.batch());
        Some((ready(head_frame(batch)), head))
    });
    next.flatten().boxed()
}

pub(super) fn cosignatures(
    cosignatures: CosignatureStore,
    source: Arc<BatchSource>,
    from: BatchNumber,
    heartbeat: Duration,
) -> Chunks {
    let head =
        move || head_frame(source.archive.head().map_or(BatchNumber::GENESIS, |head| head.batch()));
    let opening = ready(head());
    let rest = stream::unfold(
        (cosignatures, head, 0),
        move |(cosignatures, head, mut cursor)| async move {
            let next = match timeout(heartbeat, cosignatures.next(&mut cursor, from)).await {
                Ok(some) => frame(FrameKind::Cosignatures, joined(&some)),
                Err(_) => head(),
            };
            Some((ready(next), (cosignatures, head, cursor)))
        },
    );
    opening.chain(rest.flatten()).boxed()
}

fn ready(chunks: impl IntoIterator<Item = Bytes, IntoIter: Send + 'static>) -> Chunks {
    stream::iter(chunks).map(Ok).boxed()
}
