//! One stream of a follower: reads one source at a time, checks, and resumes on the next.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::pending;
use parking_lot::Mutex;
use rootbook_io::reached;
use rootbook_io::trace::Stage;
use rootbook_protocol::{AssetList, BatchNumber, Encoded, Evidence, Form, FrameKind, LinkError};
use rootbook_protocol::{Published, SignedHeader, SliceRange};
use rootbook_rpc::{CallError, Peer, Route};
use tokio::time::{Instant, sleep, timeout};

use super::handle::Round;
use super::merger::{Merger, Slice};
use super::probe::{self, Activity, Lag, Progress, StreamState};
use super::{FeedClient, FeedError, Miss, Sources, expect};
use crate::frames::{Extra, Frames, head_in, malformed};
use crate::short::MAX_SHORT_BYTES;
use crate::{Batch, Inserts};

/// A source that is alive but sends no more of a batch has stalled all the same.
const MAX_HEARTBEATS_BETWEEN_SLICES: usize = 3;
/// What a stream reads on while the streams of earlier slices are not done: its share of a batch of
/// 700,000 changes.
const MOST_WAITING_BYTES: usize = 6 << 20;

/// What all the streams of one follower share.
pub(super) struct Subscription {
    pub(super) client: FeedClient,
    pub(super) form: Form,
    pub(super) extra: Extra,
    pub(super) merger: Merger,
}

pub(super) struct Reading<'a> {
    client: &'a FeedClient,
    form: Form,
    extra: Extra,
    merger: &'a Merger,
    /// The slices that this stream reads, which may be only some of the merger's.
    range: SliceRange,
    /// The batch that the connection is reading on from.
    last: SignedHeader,
    /// The last batch in the middle of which it has moved.
    dropped: Option<BatchNumber>,
    state: &'a StreamState,
    progress: &'a Mutex<Progress>,
}

/// An open stream, between two frames.
struct Connection {
    source: Peer,
    frames: Frames,
    assets: Option<Arc<AssetList>>,
    /// For the batch that comes next.
    inserts: Vec<Inserts>,
}

pub(super) struct Move {
    to: Peer,
    /// The stream that is left, if it is still good.
    from: Option<Connection>,
}

impl<'a> Reading<'a> {
    pub(super) fn new(
        subscription: &'a Subscription,
        range: SliceRange,
        state: &'a StreamState,
    ) -> Self {
        let Subscription { ref client, form, extra, ref merger } = *subscription;
        let (last, progress) = (merger.last(), &state.progress);
        Self { client, form, extra, merger, range, last, dropped: None, state, progress }
    }

    pub(super) async fn run(mut self) -> FeedError {
        let probe = probe::run(self.client, self.state, self.is_one_of_many());
        tokio::select! {
            biased;
            error = self.read_any() => error,
            evidence = probe => FeedError::Contradiction(evidence),
        }
    }

    fn is_one_of_many(&self) -> bool {
        self.range != self.merger.range
    }

    async fn read_any(&mut self) -> FeedError {
        let mut better: Option<Move> = None;
        'rounds: loop {
            let (mut round, began_at) = (Round::default(), self.merger.last().header.batch);
            let mut untried = VecDeque::from(self.client.order());
            while let Some(Move { to: source, from }) =
                better.take().or_else(|| Some(Move { to: untried.pop_front()?, from: None }))
            {
                untried.retain(|other| other.name() != source.name());
                let overlap = self.overlap(from);
                let ended = tokio::select! {
                    biased;
                    ended = self.read(&source) => ended,
                    evidence = overlap => Err(Miss::Ledger(evidence)),
                };
                self.progress.lock().source = None;
                let has_idled = mem::take(&mut self.progress.lock().has_idled);
                match ended {
                    // A server hangs up on a reader that has stopped, as one does while it restores.
                    Err(Miss::Source(CallError::Broken(_))) if has_idled => {
                        better = Some(Move { to: source, from: None })
                    }
                    // A source that is far ahead looks best, and may be the one that pruned the
                    // batch. Going back to it would keep the round from ever reaching a conclusion.
                    Ok(advice) => {
                        better = Some(advice).filter(|it| !round.gone.contains(it.to.name()))
                    }
                    Err(Miss::Ledger(evidence)) => return FeedError::Contradiction(evidence),
                    Err(Miss::Source(error)) => round.note(self.client, &source, error),
                }
                // What the other sources said was about an earlier batch.
                if self.merger.last().header.batch > began_at {
                    continue 'rounds;
                }
            }
            if let FeedError::Gone = round.conclude(self.client) {
                return FeedError::Gone;
            }
            sleep(Duration::from_millis(self.client.0.settings.retry_ms)).await;
        }
    }

    /// Goes on reading the stream that is left until the next is level with it. A new connection
    /// takes several round trips over its first batch, and a new relay moves most followers at once.
    /// Ends only on a contradiction.
    fn overlap(&self, left: Option<Connection>) -> impl Future<Output = Evidence> + use<'a> {
        let Self { client, form, extra, merger, range, last, state: main, .. } = *self;
        async move {
            let Some(left) = left else { return pending().await };
            reached!("feed: a follower goes back to its own source");
            let state = &StreamState::at(last.header.batch);
            let progress = &state.progress;
            let mut old = Reading {
                client,
                form,
                extra,
                merger,
                range,
                last,
                dropped: None,
                state,
                progress,
            };
            let level = async {
                main.finished(last.header.batch + 1).await;
                while !main.has_finished(merger.last().header.batch) {
                    main.finished(merger.last().header.batch).await;
                }
            };
            tokio::select! {
                biased;
                _ = timeout(client.stall(), level) => {}
                Err(Miss::Ledger(evidence)) = old.read_on(left) => return evidence,
            }
            pending().await
        }
    }

    /// Reads one source until it fails, or the probe names a better one.
    pub(super) async fn read(&mut self, source: &Peer) -> Result<Move, Miss> {
        self.last = self.merger.last();
        let (form, from, range) = (self.form, self.last.header.batch + 1, self.range);
        let extra = self.extra.query();
        let path = Route::Stream.with(&[&form]);
        let call = self.client.get(source, &format!("{path}?from={from}&slices={range}{extra}"));
        let reply = self.client.with_newest_seen(call).timeout(self.client.stall()).send().await?;
        let frames = Frames::new(reply, self.client.stall());
        self.progress.lock().connect(source, from - 1);
        self.state.connected.notify_one();
        tracing::debug!(source = source.name(), from = from.0, "following");
        self.read_on(Connection { source: source.clone(), frames, assets: None, inserts: vec![] })
            .await
    }

    async fn read_on(&mut self, mut connection: Connection) -> Result<Move, Miss> {
        loop {
            if let Some(to) = self.take_advice(|lag| lag.is_none()) {
                // A near source finds its window sooner than a large batch could come twice.
                let is_large = self.progress.lock().last_batch_bytes > self.client.window_bytes();
                let overlaps = self.client.1 == Sources::FeedServers || !is_large;
                return Ok(Move { to, from: overlaps.then_some(connection) });
            }
            let Connection { source, frames, assets, inserts } = &mut connection;
            // Moving between batches wastes no bytes, so even a follower that moves at every such
            // chance gets somewhere.
            let (kind, payload) = tokio::select! {
                biased;
                to = self.advice(|lag| lag.is_some()) => return Ok(Move { to, from: None }),
                frame = frames.next() => frame?,
            };
            match kind {
                FrameKind::Head => {
                    let (head, mut progress) = (head_in(&payload)?, self.progress.lock());
                    (progress.announced, progress.head) = (head, head);
                }
                FrameKind::Inserts if self.extra == Extra::Inserts => {
                    let split = Inserts::split(payload, self.range.slices().count());
                    *inserts = split.ok_or_else(|| malformed("the inserts are of other slices"))?;
                }
                FrameKind::Published => {
                    let published = self.client.accept(source, &payload).await?;
                    self.client.0.tracer.reach(published.batch().0, Stage::Announced);
                    self.start(source, frames, &published, assets, mem::take(inserts)).await?;
                    if let Some(to) = self.read_slices(source, frames, &published).await? {
                        return Ok(Move { to, from: None });
                    }
                }
                _ => return Err(malformed("a frame is out of place").into()),
            }
        }
    }

    fn take_advice(&self, is_heeded: impl Fn(Option<Lag>) -> bool) -> Option<Peer> {
        let advice = self.progress.lock().advice.take_if(|advice| is_heeded(advice.lag))?;
        let has_come =
            matches!(advice.lag, Some(Lag::Outrun(batch)) if batch <= self.last.header.batch);
        (!has_come).then_some(advice.better)
    }

    async fn advice(&self, is_heeded: impl Fn(Option<Lag>) -> bool) -> Peer {
        loop {
            if let Some(better) = self.take_advice(&is_heeded) {
                return better;
            }
            self.state.advised.notified().await;
        }
    }

    /// Takes a signed header as the next batch's, with the asset list that it names.
    async fn start(
        &mut self,
        source: &Peer,
        frames: &mut Frames,
        published: &Arc<Published>,
        assets: &mut Option<Arc<AssetList>>,
        inserts: Vec<Inserts>,
    ) -> Result<(), Miss> {
        let (signed, header) = (published.signed, published.header());
        let link = header.check_follows(&self.last.header);
        expect(link != Err(LinkError::NotNext), "it is not the next batch")?;
        self.progress.lock().announced = header.batch;

        let mut fault = None;
        if link.is_err() {
            fault = Some(self.explain_broken_link(source, signed).await);
        } else if !published.is_coherent() {
            // The table alone shows it, and a ledger that lies may never send the slices.
            fault = Some(Evidence::Incoherent(Box::new(Published::clone(published))));
        } else if self.form == Form::Open
            && (assets.is_none() || header.asset_count != self.last.header.asset_count)
        {
            let list = match assets {
                // A list is not sent twice, even if the header now gives it another count.
                Some(held) if header.assets == self.last.header.assets => held.encode().into(),
                _ => {
                    let (kind, list) = next_part(frames).await?;
                    expect(kind == FrameKind::Assets, "a frame is out of place")?;
                    self.client.check_digest(list, header.assets).await?
                }
            };
            *assets = self.client.decode_assets(&list).ok();
            let headers = Box::new([self.last, signed]);
            let evidence = Evidence::BadAssets { headers, list: list.into() };
            fault = evidence.check(&self.client.keyring()).is_ok().then_some(evidence);
        }

        // Even a faulty start is passed on, so that a relay shows it to its auditors.
        let (published, assets) = (published.clone(), assets.clone().unwrap_or_default());
        let batch = Batch::new(published, assets, self.form, self.merger.range, Vec::new());
        self.pass_on(self.merger.start(self.last, Batch { inserts, ..batch })).await?;
        fault.map_or(Ok(()), |evidence| Err(Miss::Ledger(evidence)))
    }

    /// If the source has another header for our last batch, the fault is a fork there.
    async fn explain_broken_link(&self, source: &Peer, signed: SignedHeader) -> Evidence {
        match self.client.unchecked_header(source, self.last.header.batch).await {
            Ok(theirs)
                if theirs.header != self.last.header
                    && self.client.keyring().check(&theirs).is_ok() =>
            {
                Evidence::Fork(Box::new([self.last, theirs]))
            }
            _ => Evidence::BrokenLink(Box::new([self.last, signed])),
        }
    }

    /// Gives a better source if the batch is to be finished there.
    async fn read_slices(
        &mut self,
        source: &Peer,
        frames: &mut Frames,
        published: &Published,
    ) -> Result<Option<Peer>, Miss> {
        let (mut group, mut group_bytes, mut batch_bytes) = (Vec::new(), 0, 0);
        let (mut waiting, mut waiting_bytes) = (VecDeque::new(), 0);
        for slice in self.range.slices() {
            // One stream that trickles holds up all the others. It gives up under half of its share, and
            // only once, so it still gets somewhere.
            let may_drop = self.is_one_of_many()
                && self.dropped != Some(published.batch())
                && 2 * slice <= self.range.first() + self.range.last();
            let is_heeded = |lag| lag == Some(Lag::Slowed) || may_drop && lag == Some(Lag::Behind);
            let (kind, bytes) = tokio::select! {
                biased;
                better = self.advice(is_heeded) => {
                    self.dropped = Some(published.batch());
                    return Ok(Some(better));
                }
                frame = next_part(frames) => frame?,
            };
            self.progress.lock().receive(bytes.len());
            group_bytes += bytes.len();
            group.push(match kind {
                FrameKind::ShortSlice if self.extra == Extra::ShortSlices => {
                    expect(bytes.len() <= MAX_SHORT_BYTES, "a short slice is over 1 MiB")?;
                    Slice::Short(bytes)
                }
                FrameKind::Slice => {
                    self.progress.lock().begin(Activity::Checking);
                    let digest = published.table[slice].digest(self.form);
                    let checked = self.client.check_digest(bytes, digest).await;
                    self.progress.lock().begin(Activity::Receiving);
                    Slice::Checked(checked?)
                }
                _ => return Err(malformed("a frame is out of place").into()),
            });
            let is_last = slice == self.range.last();
            if group_bytes >= self.client.0.settings.check_bytes || is_last {
                batch_bytes += group_bytes as u64;
                waiting_bytes += group_bytes;
                let first = slice + 1 - group.len();
                waiting.push_back((first, mem::take(&mut group), mem::take(&mut group_bytes)));
            }
            if is_last {
                *self.client.0.supplier.lock() = Some(source.name().into());
                self.client.0.tracer.delivered(published.batch().0, source.name(), batch_bytes);
            }
            // A stream that stopped for the earlier ones would shut its window, and leave its link idle.
            while let Some((first, group, bytes)) = waiting.pop_front_if(|(first, ..)| {
                is_last
                    || waiting_bytes > MOST_WAITING_BYTES
                    || self.merger.has_reached(published.batch(), *first)
            }) {
                waiting_bytes -= bytes;
                self.pass_on(self.merger.slices(published.signed, first, group)).await?;
            }
        }
        self.last = published.signed;
        self.state.finish(published.batch(), batch_bytes);
        Ok(None)
    }

    async fn pass_on(&self, offer: impl Future<Output = Result<(), Evidence>>) -> Result<(), Miss> {
        let mut offer = std::pin::pin!(tokio::task::coop::unconstrained(offer));
        if let Some(taken) = offer.as_mut().now_or_never() {
            return taken.map_err(Miss::Ledger);
        }
        self.progress.lock().begin(Activity::WaitingForConsumer);
        let began = Instant::now();
        let taken = offer.await;
        let mut progress = self.progress.lock();
        progress.begin(Activity::Receiving);
        progress.has_idled |= began.elapsed() > self.client.stall();
        taken.map_err(Miss::Ledger)
    }
}

/// The next frame that is not a heartbeat.
async fn next_part(frames: &mut Frames) -> Result<(FrameKind, Bytes), CallError> {
    for _ in 0..=MAX_HEARTBEATS_BETWEEN_SLICES {
        match frames.next().await? {
            (FrameKind::Head, _) => {}
            part => return Ok(part),
        }
    }
    Err(CallError::TimedOut)
}
