//! The client's shared state, and the order in which it tries its sources.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rootbook_io::trace::Tracer;
use rootbook_io::{Host, Workers};
use rootbook_protocol::{AssetList, BatchNumber, KeyId, PublicKey, SignedHeader};
use rootbook_rpc::{Call, CallError, Peer, Role, StatusCode, Transport};
use tokio::time::{Instant, sleep, timeout};

use super::nearness::Nearness;
use super::{FeedError, Miss, Sources};
use crate::calls::CACHED_ONLY;
use crate::{ClientSettings, Failures, LiveTrust};

/// By default 4 MiB, which is Linux's usual send buffer.
const WINDOW_GROUPS: u64 = 16;
const PAUSE_A_SOURCE: Duration = Duration::from_millis(230);
/// The longest is within the time for which an idle connection is kept.
const MEASURING_PAUSES: RangeInclusive<Duration> =
    Duration::from_millis(1130)..=Duration::from_secs(10);

/// Cheap to clone. Each request tries every source once, the best first.
#[derive(Clone)]
pub struct FeedClient(pub(super) Arc<Shared>, pub(super) Sources, Depth);

/// How far back a source looks for a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Depth {
    ByRole,
    Store,
}

pub(super) struct Shared {
    pub(super) transport: Transport,
    pub(super) workers: Arc<dyn Workers>,
    pub(super) tracer: Tracer,
    pub(super) trust: LiveTrust,
    pub(super) settings: ClientSettings,
    /// The ledger node that was last known to lead, if anything is finding that out.
    pub(super) leader: Mutex<Option<String>>,
    nearness: Mutex<Nearness>,
    /// The sources that keep getting their batches later than their rivals.
    pub(super) tardy: Mutex<BTreeSet<String>>,
    /// Where a stream last got a batch.
    pub(super) supplier: Mutex<Option<String>>,
    pub(super) failed: Mutex<BTreeMap<String, Shunned>>,
    /// The sources that left a request unanswered, and have not been heard since. A shun may end while
    /// the next source is being waited for, so single requests ask these last for as long as that lasts.
    pub(super) mute: Mutex<BTreeSet<String>>,
    /// The sources that were silent when the others last said that a batch is gone.
    unheard: Mutex<Failures<String>>,
    pub(super) seen: Mutex<Seen>,
    /// The longest asset list so far, whose memory the others share.
    pub(super) assets: Mutex<AssetList>,
}

#[derive(Default)]
pub(super) struct Seen {
    pub(super) headers: BTreeMap<BatchNumber, SignedHeader>,
    /// The keys that signed headers have named, each after its header's signer, whom the trust file
    /// may yet retire.
    pub(super) keys: BTreeSet<(KeyId, PublicKey)>,
    /// Each relay that is known to have gone on from a stolen key, and that key.
    pub(super) left_behind: BTreeSet<(String, KeyId)>,
    /// A header that is known to be the ledger's, whoever else has its key.
    pub(super) vouched: Option<SignedHeader>,
}

/// A source that failed or lagged, and is tried after the others for a while.
pub(super) struct Shunned {
    failed_at: Instant,
    until: Instant,
}

impl FeedClient {
    pub fn new(
        host: &Host,
        transport: Transport,
        trust: LiveTrust,
        sources: Sources,
        settings: ClientSettings,
    ) -> Self {
        let (workers, failed, seen) = (host.workers.clone(), Mutex::default(), Mutex::default());
        let (assets, leader, nearness, unheard) = Default::default();
        let shared = Shared {
            transport,
            workers,
            tracer: host.metrics.tracer().clone(),
            trust,
            settings,
            leader,
            nearness,
            tardy: Mutex::default(),
            supplier: Mutex::default(),
            failed,
            mute: Mutex::default(),
            unheard,
            seen,
            assets,
        };
        Self(Arc::new(shared), sources, Depth::ByRole)
    }

    /// A client of other sources, which shares all that this one has seen.
    pub(crate) fn reading(&self, sources: Sources) -> Self {
        Self(self.0.clone(), sources, self.2)
    }

    /// A client that has its sources read old batches from the store, whatever this node's role.
    pub fn reaching_the_store(&self) -> Self {
        Self(self.0.clone(), self.1, Depth::Store)
    }

    /// Has [`Sources::Upstream`] leave this ledger node for last.
    pub(crate) fn spare(&self, leader: String) {
        *self.0.leader.lock() = Some(leader);
    }

    pub(crate) fn transport(&self) -> &Transport {
        &self.0.transport
    }

    /// The source that last sent it a batch.
    pub fn supplier(&self) -> Option<String> {
        self.0.supplier.lock().clone()
    }

    /// The sources that did not answer when a batch was last found [gone](FeedError::Gone).
    pub fn unheard(&self) -> Vec<String> {
        self.0.unheard.lock().keys().cloned().collect()
    }

    /// Says whether any of them may yet be expected back.
    fn note_unheard(&self, silent: BTreeSet<String>) -> bool {
        let mut unheard = self.0.unheard.lock();
        unheard.retain(|name| silent.contains(name));
        silent.into_iter().for_each(|name| unheard.note(name));
        unheard.keys().any(|name| unheard.is_awaited(name))
    }

    /// Tries each source in turn.
    pub(super) async fn ask<T, F>(&self, request: impl Fn(Peer) -> F) -> Result<T, FeedError>
    where
        F: Future<Output = Result<T, Miss>>,
    {
        self.ask_in(self.order(), 0, request).await
    }

    /// Tries each source of `order` in turn, but begins after the first `skip` that are not shunned.
    pub(super) async fn ask_in<T, F>(
        &self,
        mut order: Vec<Peer>,
        skip: usize,
        request: impl Fn(Peer) -> F,
    ) -> Result<T, FeedError>
    where
        F: Future<Output = Result<T, Miss>>,
    {
        let sound = order.iter().filter(|it| !self.0.failed.lock().contains_key(it.name())).count();
        order[..sound].rotate_left(skip.checked_rem(sound).unwrap_or(0));
        let mut round = Round::default();
        order.sort_by_cached_key(|source| self.0.mute.lock().contains(source.name()));
        for source in order {
            let answer = request(source.clone()).await;
            match &answer {
                Err(Miss::Source(CallError::TimedOut | CallError::Unreachable(_))) => {
                    self.0.mute.lock().insert(source.name().into())
                }
                _ => self.0.mute.lock().remove(source.name()),
            };
            match answer {
                Ok(answer) => return Ok(answer),
                Err(Miss::Ledger(evidence)) => return Err(FeedError::Contradiction(evidence)),
                Err(Miss::Source(error)) => round.note(self, &source, error),
            }
        }
        Err(round.conclude(self))
    }

    pub(super) fn tiers(&self) -> Vec<Vec<String>> {
        let Shared { transport, leader, nearness, .. } = &*self.0;
        self.1.tiers(
            &transport.roster(),
            transport.name(),
            leader.lock().as_deref(),
            &nearness.lock(),
        )
    }

    /// Its own source and the next few that are like it, or none if it has no such choice.
    pub(super) fn rivals(&self) -> Vec<String> {
        let best = self.tiers().into_iter().next().unwrap_or_default();
        self.1.rivals(&self.0.transport.roster(), best, self.0.leader.lock().as_deref())
    }

    pub(super) fn round_trip_to(&self, source: &str) -> Option<Duration> {
        self.0.nearness.lock().round_trip_to(source)
    }

    /// Keeps timing a round trip to each source, even an only one, since traces need its clock.
    pub(super) async fn measure_sources(&self) -> Infallible {
        let measure = async |source: String| {
            let took = timeout(self.stall(), self.0.transport.peer(&source).round_trip()).await;
            Some((source, took.ok()?.ok()?))
        };
        loop {
            let sources = self.tiers().concat();
            let pause = PAUSE_A_SOURCE * sources.len() as u32;
            let answered = join_all(sources.into_iter().map(measure)).await;
            self.0.nearness.lock().note(answered.into_iter().flatten().collect());
            sleep(pause.clamp(*MEASURING_PAUSES.start(), *MEASURING_PAUSES.end())).await;
        }
    }

    /// Every source, the best first. Tardy ones come last in their tier, and those that failed of late
    /// last of all, the latest very last.
    pub(super) fn order(&self) -> Vec<Peer> {
        let mut tiers = self.tiers();
        if let Some(best) = tiers.first_mut() {
            let tardy = self.0.tardy.lock();
            best.sort_by_key(|name| tardy.contains(name));
        }
        let mut names = tiers.concat();
        let mut failed = self.0.failed.lock();
        failed.retain(|_, shunned| Instant::now() < shunned.until);
        names.sort_by_key(|name| failed.get(name).map(|shunned| shunned.failed_at));
        names.iter().map(|name| self.0.transport.peer(name)).collect()
    }

    /// Has the source tried last for a while, and says whether that is new.
    pub fn shun(&self, source: &Peer) -> bool {
        self.shun_for(source, 1)
    }

    pub(super) fn shun_for(&self, source: &Peer, periods: u32) -> bool {
        let period = Duration::from_millis(self.0.settings.shun_ms);
        let mut failed = self.0.failed.lock();
        let failed_at = Instant::now();
        let until = failed_at + period * periods;
        let until = failed.get(source.name()).map_or(until, |earlier| until.max(earlier.until));
        failed.insert(source.name().into(), Shunned { failed_at, until }).is_none()
    }

    pub(super) fn get(&self, source: &Peer, path: &str) -> Call {
        let call = source.get(path).timeout(Duration::from_millis(self.0.settings.request_ms));
        // These have nothing to gain from the distant past, and no root may wait for the store.
        let transport = &self.0.transport;
        match transport.roster().named(transport.name()).map(|member| member.role) {
            Some(Role::Ledger | Role::Worker | Role::Relay) if self.2 == Depth::ByRole => {
                call.header(CACHED_ONLY, "1")
            }
            _ => call,
        }
    }

    /// A larger batch takes one distant connection more than a round trip.
    pub(super) fn window_bytes(&self) -> u64 {
        WINDOW_GROUPS * self.0.settings.check_bytes as u64
    }

    pub(super) fn stall(&self) -> Duration {
        Duration::from_millis(self.0.settings.stall_ms)
    }
}

/// What the sources said in one pass over them.
#[derive(Default)]
pub(super) struct Round {
    pub(super) gone: BTreeSet<String>,
    pub(super) not_yet: bool,
    pub(super) failure: Option<String>,
    silent: BTreeSet<String>,
}

impl Round {
    pub(super) fn note(&mut self, client: &FeedClient, source: &Peer, error: CallError) {
        match error.status() {
            Some(StatusCode::GONE) => _ = self.gone.insert(source.name().into()),
            Some(StatusCode::NOT_FOUND) => self.not_yet = true,
            _ => {
                if client.shun(source) {
                    tracing::info!(source = source.name(), %error, "a source of the feed failed");
                }
                self.silent.insert(source.name().into());
                self.failure = Some(format!("{}: {error}", source.name()));
            }
        }
    }

    /// Giving up on a batch is costly, so one source's word does not do while the others are out
    /// of reach. Nor can it take them all, or a dead one would block a follower for ever. But
    /// an auditor never goes back to a batch that it has skipped, so it waits a while for them all,
    /// and so does a relay that asks for it.
    pub(super) fn conclude(self, client: &FeedClient) -> FeedError {
        let agrees = |tier: &Vec<String>| {
            2 * tier.iter().filter(|name| self.gone.contains(*name)).count() >= tier.len()
        };
        if client.tiers().iter().any(agrees) {
            let is_in_doubt = client.note_unheard(self.silent)
                && matches!(client.1, Sources::FeedServers | Sources::LedgersForFollowers);
            self.failure.filter(|_| is_in_doubt).map_or(FeedError::Gone, FeedError::Unavailable)
        } else if self.not_yet {
            FeedError::NotYet
        } else {
            FeedError::Unavailable(self.failure.unwrap_or("the roster names no source".into()))
        }
    }
}
