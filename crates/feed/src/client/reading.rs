//! The task behind a follower: reads one source at a time, checks, and resumes on the next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_protocol::{AssetList, Encoded, Evidence, Form, FrameKind, LinkError, Published};
use rootbook_protocol::{SignedHeader, SliceRange};
use rootbook_wire::{CallError, Peer};
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

use super::probe::{self, Activity, Advice, Progress};
use super::{FeedClient, FeedError, Miss, Round, expect};
use crate::Batch;
use crate::frames::{Frames, malformed};

/// A source that is alive but sends no more of a batch has stalled all the same.
const MAX_HEARTBEATS_BETWEEN_SLICES: usize = 3;

/// No part is sent twice, however often the source changes.
pub(super) enum Part {
    /// A batch without its slices.
    Start(Batch),
    Slices(Vec<Bytes>),
}

pub(super) struct Reading {
    client: FeedClient,
    form: Form,
    range: SliceRange,
    /// The last batch that was passed on whole.
    last: SignedHeader,
    /// The header of the batch after it, and how many slices were passed on, if it was started.
    started: Option<(SignedHeader, usize)>,
    parts: mpsc::Sender<Result<Part, FeedError>>,
    progress: Arc<Mutex<Progress>>,
    advised: Arc<Notify>,
}

impl Reading {
    pub(super) fn new(
        client: FeedClient,
        last: SignedHeader,
        form: Form,
        range: SliceRange,
        parts: mpsc::Sender<Result<Part, FeedError>>,
    ) -> Self {
        let progress = Arc::new(Mutex::new(Progress::at(last.header.batch)));
        Self { client, form, range, last, started: None, parts, progress, advised: Arc::default() }
    }

    pub(super) fn progress(&self) -> Arc<Mutex<Progress>> {
        self.progress.clone()
    }

    pub(super) async fn run(mut self) {
        let (client, progress, advised) =
            (self.client.clone(), self.progress(), self.advised.clone());
        let error = match client.remember(&self.last) {
            Err(evidence) => FeedError::Contradiction(evidence),
            Ok(()) => tokio::select! {
                biased;
                error = self.read_any() => error,
                evidence = probe::run(&client, &progress, &advised) => {
                    FeedError::Contradiction(evidence)
                }
            },
        };
        progress.lock().source = None;
        let _the_consumer_may_be_gone = self.parts.send(Err(error)).await;
    }

    async fn read_any(&mut self) -> FeedError {
        let mut better: Option<Peer> = None;
        'rounds: loop {
            let (mut round, began_at) = (Round::default(), self.last.header.batch);
            let mut untried = VecDeque::from(self.client.order());
            while let Some(source) = better.take().or_else(|| untried.pop_front()) {
                untried.retain(|other| other.name() != source.name());
                let ended = self.read(&source).await;
                self.progress.lock().source = None;
                match ended {
                    // A source that is far ahead looks best, and may be the one that pruned the
                    // batch. Going back to it would keep the round from ever reaching a verdict.
                    Ok(advice) => {
                        better = Some(advice).filter(|it| !round.gone.contains(it.name()))
                    }
                    Err(Miss::Ledger(evidence)) => return FeedError::Contradiction(evidence),
                    Err(Miss::Source(error)) => round.note(&self.client, &source, error),
                }
                // What the other sources said was about an earlier batch.
                if self.last.header.batch > began_at {
                    continue 'rounds;
                }
            }
            if let FeedError::Gone = round.verdict(&self.client) {
                return FeedError::Gone;
            }
            sleep(Duration::from_millis(self.client.0.settings.retry_ms)).await;
        }
    }

    /// Reads one source until it fails, or the probe names a better one.
    async fn read(&mut self, source: &Peer) -> Result<Peer, Miss> {
        let (form, from, range) = (self.form, self.last.header.batch + 1, self.range);
        let call = source.get(&format!("/v1/stream/{form}?from={from}&slices={range}"));
        let reply = self.client.as_witness(call).timeout(self.client.stall()).send().await?;
        let mut frames = Frames::new(reply, self.client.stall());
        self.progress.lock().connect(source);
        tracing::debug!(source = source.name(), from, "following");

        let mut assets = None;
        loop {
            // Moving between batches wastes no bytes, so even a follower that moves at every such
            // chance gets somewhere.
            let (kind, payload) = tokio::select! {
                biased;
                better = self.advice(|_| true) => return Ok(better),
                frame = frames.next() => frame?,
            };
            match kind {
                FrameKind::Head => {
                    let head = <[u8; 8]>::try_from(&payload[..]).map_err(malformed)?;
                    self.progress.lock().announced = u64::from_be_bytes(head);
                }
                FrameKind::Published => {
                    let published = self.client.accept(source, &payload).await?;
                    self.start(source, &mut frames, &published, &mut assets).await?;
                    if let Some(better) = self.read_slices(&mut frames, &published).await? {
                        return Ok(better);
                    }
                }
                _ => return Err(malformed("a frame is out of place").into()),
            }
        }
    }

    async fn advice(&self, is_heeded: impl Fn(&Advice) -> bool) -> Peer {
        loop {
            if let Some(advice) = self.progress.lock().advice.take_if(|it| is_heeded(it)) {
                return advice.better;
            }
            self.advised.notified().await;
        }
    }

    /// Takes a signed header as the next batch's, with the asset list that it names.
    async fn start(
        &mut self,
        source: &Peer,
        frames: &mut Frames,
        published: &Arc<Published>,
        assets: &mut Option<Arc<AssetList>>,
    ) -> Result<(), Miss> {
        let (signed, header) = (published.signed, published.header());
        let link = header.check_follows(&self.last.header);
        expect(link != Err(LinkError::NotNext), "it is not the next batch")?;
        self.progress.lock().announced = header.batch;
        if let Some((started, _)) = self.started.filter(|(started, _)| started.header != *header) {
            return Err(Miss::Ledger(Evidence::Fork(Box::new([started, signed]))));
        }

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
                    let list = next_of_kind(frames, FrameKind::Assets).await?;
                    self.client.check_digests(vec![(list, header.assets)]).await?.remove(0)
                }
            };
            *assets = self.client.decode_assets(&list).ok();
            let headers = Box::new([self.last, signed]);
            let evidence = Evidence::BadAssets { headers, list: list.into() };
            fault = evidence.check(&self.client.keyring()).is_ok().then_some(evidence);
        }

        // Even a faulty start is passed on, so that a relay shows it to its auditors.
        if self.started.is_none() {
            let (published, assets) = (published.clone(), assets.clone().unwrap_or_default());
            let (form, range) = (self.form, self.range);
            self.pass_on(Part::Start(Batch { published, assets, form, range, slices: Vec::new() }))
                .await;
            self.started = Some((signed, 0));
        }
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
        frames: &mut Frames,
        published: &Published,
    ) -> Result<Option<Peer>, Miss> {
        let passed_on = self.started.map_or(0, |(_, passed_on)| passed_on);
        let (mut unchecked, mut unchecked_bytes) = (Vec::new(), 0);
        for (index, slice) in self.range.slices().enumerate() {
            let bytes = tokio::select! {
                biased;
                better = self.advice(|advice| advice.is_urgent) => return Ok(Some(better)),
                bytes = next_of_kind(frames, FrameKind::Slice) => bytes?,
            };
            self.progress.lock().received_bytes += bytes.len() as u64;
            if index < passed_on {
                continue;
            }
            unchecked_bytes += bytes.len();
            unchecked.push((bytes, published.table[slice].digest(self.form)));
            if unchecked_bytes >= self.client.0.settings.check_bytes || slice == self.range.last() {
                self.progress.lock().begin(Activity::Checking);
                let checked = self.client.check_digests(std::mem::take(&mut unchecked)).await;
                self.progress.lock().begin(Activity::Receiving);
                unchecked_bytes = 0;
                self.pass_on(Part::Slices(checked?)).await;
                self.started = Some((published.signed, index + 1));
            }
        }
        (self.last, self.started) = (published.signed, None);
        self.progress.lock().finished = published.batch();
        Ok(None)
    }

    async fn pass_on(&self, part: Part) {
        if self.parts.capacity() == 0 {
            self.progress.lock().begin(Activity::WaitingForConsumer);
        }
        // If the consumer is gone, this task is being aborted.
        let _ = self.parts.send(Ok(part)).await;
        self.progress.lock().begin(Activity::Receiving);
    }
}

async fn next_of_kind(frames: &mut Frames, expected: FrameKind) -> Result<Bytes, CallError> {
    for _ in 0..=MAX_HEARTBEATS_BETWEEN_SLICES {
        match frames.next().await? {
            (FrameKind::Head, _) => {}
            (kind, payload) if kind == expected => return Ok(payload),
            _ => return Err(malformed("a frame is out of place")),
        }
    }
    Err(CallError::TimedOut)
}
