//! What a running proof server holds, and whether it is fit to answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use rootbook_feed::{CosignatureStore, FeedClient, LiveTrust};
use rootbook_io::{Host, Lane, READ_THREADS, Turns, reached};
use rootbook_protocol::{BatchNumber, ProofRequest, SignedHeader, SigningKey, SliceRange, Tag};
use rootbook_replica::{Follower, Phase, PinError, Pinned, Progress, ProveError, Reader};
use rootbook_rpc::{Exposure, Lack, NodeStatus, Refusal, Role, State, StatusCode, Transport};
use rootbook_store::HistoryStore;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::LastBatches;
use crate::prover::Settings;
use crate::prover::attestations::Attestations;
use crate::prover::freshness::{ALLOWED_LAG, Freshness, FreshnessChecker};
use crate::prover::gate::Gate;
use crate::prover::handovers::Handovers;
use crate::prover::last_cosigned::LastCosigned;
use crate::prover::lister::Lister;
use crate::prover::live_totals::LiveTotals;
use crate::prover::meters::Meters;
use crate::prover::past::Past;
use crate::prover::proving::{Proved, prove, prove_slowly};
use crate::prover::routing::{Holders, Reach};
use crate::prover::tokens::Tokens;

/// A batch further ahead than this is refused without a wait.
const JUST_AHEAD: u64 = 10;
/// A few proofs take less time than handing them to another thread would.
const INLINE_TAGS: usize = 16;
/// Fewer than the lane has threads, so that the sync of the next batch always finds one free.
const LONG_PROOFS_AT_ONCE: usize = 6;
/// With the long proofs, this still leaves that thread free.
const DISK_PROOFS_AT_ONCE: usize = 1;
/// Proofs that are reading a record from the disk, or waiting to. A disk that takes 1 ms clears so many
/// in a tenth of a second.
const COLD_PROOFS_AT_ONCE: usize = 4_096;
/// While the ledger is silent, a patient caller waits only this long to hear that it is back.
const SILENT_LEDGER_WAIT: Duration = Duration::from_millis(20);
const STATUS_WAIT: Duration = Duration::from_millis(1_300);
const CATCH_UP_PAUSE: Duration = Duration::from_millis(50);
const DAMAGED: &str = "the proof server is repairing damaged slices";
/// The detail of a server that drops an auditor's cosignatures.
const LACKS_AN_AUDITOR: &str = "its trust.json lacks an auditor of the roster, so it may give no receipt: copy the newest there";

pub struct Prover {
    pub reader: Reader,
    pub saved_deltas: LastBatches,
    pub cosignature_store: CosignatureStore,
    pub attestations: Attestations,
    pub handovers: Handovers,
    pub last_cosigned: LastCosigned,
    pub freshness_checker: FreshnessChecker,
    pub holders: Holders,
    pub past: Arc<Past>,
    pub lister: Lister,
    pub tokens: Tokens,
    pub totals: LiveTotals,
    pub trust: LiveTrust,
    pub requests: Gate,
    pub large_requests: Arc<Gate>,
    pub large_waits: Arc<Gate>,
    pub large_past_requests: Arc<Gate>,
    pub large_served_requests: Arc<Gate>,
    pub asset_lists: Arc<Gate>,
    pub root_waits: Gate,
    pub batch_wait: Duration,
    pub meters: Meters,
    /// Set while it gives its last answers.
    pub is_stopping: AtomicBool,
    pub transport: Transport,
    slices: Option<SliceRange>,
    reach: Reach,
    largest_batch: u64,
    long_proofs: Turns,
    /// Proofs that wait for the disk have limits of their own, and so crowd out no others.
    disk_requests: Gate,
    disk_proofs: Turns,
    cold_requests: Gate,
    cold_proofs: Turns,
    /// Whether the last round that a patient caller saw end had heard too few ledger nodes.
    was_unheard: AtomicBool,
    progress: watch::Receiver<Progress>,
    has_caught_up: AtomicBool,
    /// The latest batch that it has given an answer at.
    answered: AtomicU64,
}

impl Prover {
    pub fn new(
        host: &Host,
        (transport, key): (&Transport, SigningKey),
        trust: LiveTrust,
        follower: &Follower,
        cosignature_store: CosignatureStore,
        past: Arc<Past>,
        (settings, exposure): (&Settings, &Exposure),
    ) -> Self {
        let large = |what| {
            Arc::new(
                Gate::new(settings.large_requests_at_once, what)
                    .with_places_of(ProofRequest::MAX_TAGS),
            )
        };
        Self {
            reader: follower.reader(),
            saved_deltas: LastBatches::on(host.disk.clone()),
            attestations: Attestations::new(
                cosignature_store.clone(),
                trust.clone(),
                transport.clone(),
            ),
            cosignature_store,
            handovers: Handovers::default(),
            freshness_checker: FreshnessChecker::new(settings.rounds, exposure),
            last_cosigned: LastCosigned::new(host, transport.clone(), trust.clone()),
            holders: Holders::new(transport.clone(), settings.routing),
            reach: Reach::default(),
            past,
            lister: Lister::new(key, transport.clone()),
            tokens: Tokens::new(host, transport.clone()),
            transport: transport.clone(),
            totals: LiveTotals::default(),
            disk_requests: Gate::new(
                settings.pinned_requests_at_once,
                "requests that read the disk",
            ),
            disk_proofs: Turns::new(host.workers.clone(), Lane::Disk, DISK_PROOFS_AT_ONCE),
            cold_requests: Gate::new(COLD_PROOFS_AT_ONCE, "proofs that wait for its disk"),
            cold_proofs: Turns::new(host.workers.clone(), Lane::Reads, READ_THREADS),
            was_unheard: AtomicBool::new(false),
            trust,
            slices: settings.replica.slices,
            largest_batch: settings.replica.store.largest_batch,
            long_proofs: Turns::new(host.workers.clone(), Lane::Disk, LONG_PROOFS_AT_ONCE),
            requests: Gate::new(settings.requests_at_once, "requests"),
            large_requests: large("large requests"),
            large_waits: large("large checks that await auditors"),
            large_past_requests: large("large requests about past batches"),
            large_served_requests: large("large requests about served pins"),
            asset_lists: large("lists of assets"),
            root_waits: Gate::new(settings.root_waits_at_once, "waits for roots"),
            batch_wait: Duration::from_millis(settings.batch_wait_ms),
            meters: Meters::new(&host.metrics),
            is_stopping: AtomicBool::new(false),
            progress: follower.progress(),
            has_caught_up: AtomicBool::new(false),
            answered: AtomicU64::new(0),
        }
    }

    /// Opens the server once it has reached the feed's head. The feed decides, not the ledger
    /// nodes, so that a server can start while they are down and answer `stale`.
    ///
    /// Its window is full by then, unless its segments were folded by a node that retained fewer
    /// versions. Only new batches can fill it, and they may never come.
    pub async fn catch_up(&self, feed: &FeedClient) {
        // One that has halted gets no further, and its earlier roots are as sound as they were.
        let halted = async {
            let _ = self.progress.clone().wait_for(|it| it.phase == Phase::Halted).await;
            self.until_held(BatchNumber::GENESIS).await;
        };
        tokio::select! {
            biased;
            () = self.reach_head(feed) => {}
            () = halted => {}
        }
        self.tokens.lease.take_later_records(self.store()).await;
        // If its source is behind, it may have given a later batch before it restarted.
        let accepted = self.progress.borrow().accepted.map(|signed| signed.header.batch);
        let held = self.reader.window().map(|held| *held.end());
        accepted.into_iter().filter(|_| accepted > held).for_each(|it| self.note_answered(it));
        self.has_caught_up.store(true, Ordering::Release);
        tracing::info!(batch = held.map(|it| it.0), "caught up, and serving proofs");
    }

    /// For what lies beside the batches. `None` until the server holds a header.
    pub fn store(&self) -> Option<HistoryStore> {
        let slicing = self.reader.newest()?.published().header().slicing;
        Some(self.past.history.unfounded(slicing))
    }

    async fn reach_head(&self, feed: &FeedClient) {
        loop {
            if self.reader.window().is_some()
                && let Ok(head) = feed.head().await
                && let Some(held) = self.reader.window()
                && head.batch().saturating_since(*held.end()) <= ALLOWED_LAG
            {
                self.until_held(head.batch()).await;
                self.handovers.leading_to(head.header()).await;
                return;
            }
            sleep(CATCH_UP_PAUSE).await;
        }
    }

    pub fn require_caught_up(&self) -> Result<(), Refusal> {
        if self.has_caught_up.load(Ordering::Acquire) {
            return Ok(());
        }
        Err(if self.is_halted() { halted() } else { catching_up() })
    }

    /// Whether a load balancer should send users here.
    pub fn readiness(&self) -> Result<(), Refusal> {
        self.require_caught_up()?;
        match (self.is_halted(), self.reader.holds_full_window()) {
            (true, _) => Err(halted()),
            _ if self.reader.is_damaged() => Err(Refusal::unavailable(DAMAGED)),
            (false, false) => Err(catching_up()),
            (false, true) => Ok(()),
        }
    }

    pub async fn require_every_range(&self) -> Result<(), Refusal> {
        let all = self.newest()?.published().header().slicing.all();
        let lacked = all.slices().filter(|&slice| !self.holds_slice(slice)).collect();
        self.reach.require(&self.holders, lacked).await
    }

    /// A `patient` caller waits for a round even while the last ones failed.
    pub async fn freshness(&self, patient: bool) -> Freshness {
        // After a fork, the ledger's batch numbers say nothing about our batches.
        if self.is_halted() || self.has_no_room_to_wait() {
            Freshness::Stale
        } else if patient {
            self.patient_round().await
        } else {
            self.freshness_checker.check().await
        }
    }

    /// Those who wait for a slow anchor get half of the places, so that nobody is refused for their sake.
    fn has_no_room_to_wait(&self) -> bool {
        let gates = [&self.requests, &*self.large_requests, &self.root_waits];
        self.freshness_checker.is_anchor_slow() && gates.into_iter().any(Gate::is_half_full)
    }

    /// An operator's question does not wait for a slow anchor, or the server would seem to be down.
    async fn is_stale(&self) -> bool {
        match timeout(STATUS_WAIT, self.freshness(false)).await {
            Ok(freshness) => !freshness.is_fresh(),
            Err(_) => self.freshness_checker.is_out_of_touch(),
        }
    }

    /// A server that is behind is worth the wait, since it is catching up. A silent ledger is not.
    async fn patient_round(&self) -> Freshness {
        let round = self.freshness_checker.next_round();
        let was_unheard = self.was_unheard.load(Ordering::Relaxed);
        let freshness = if was_unheard && self.freshness_checker.is_out_of_touch() {
            Box::pin(timeout(SILENT_LEDGER_WAIT, round)).await.unwrap_or(Freshness::Stale)
        } else {
            round.await
        };
        // Every core reads it, so it is written only when it changes.
        if was_unheard != (freshness == Freshness::Stale) {
            self.was_unheard.store(!was_unheard, Ordering::Relaxed);
        }
        freshness
    }

    pub fn answered(&self) -> BatchNumber {
        BatchNumber(self.answered.load(Ordering::Acquire))
    }

    pub fn note_answered(&self, batch: BatchNumber) {
        // Every core reads it, so it is written only once for each batch.
        if batch > self.answered() {
            self.answered.fetch_max(batch.0, Ordering::AcqRel);
        }
    }

    pub fn newest(&self) -> Result<Pinned, Refusal> {
        self.reader.newest().ok_or_else(catching_up)
    }

    /// [`Self::recent`], but it waits until `deadline` for a batch that is just ahead.
    pub async fn recent_by(
        &self,
        batch: BatchNumber,
        deadline: Instant,
    ) -> Result<Pinned, Refusal> {
        self.wait_if_just_ahead(batch, deadline).await;
        self.recent(batch)
    }

    /// One of the latest roots, or why it cannot be had. Its 410 is for other proof servers: a user's
    /// request goes on to [`Self::past_header`].
    pub fn recent(&self, batch: BatchNumber) -> Result<Pinned, Refusal> {
        self.reader.pin(batch).map_err(|error| self.refuse(batch, error))
    }

    /// The header of a batch that has left the latest roots.
    pub async fn past_header(&self, batch: BatchNumber) -> Result<SignedHeader, Refusal> {
        match self.past.header(batch).await {
            // It may well be among the latest roots, and another server will have it.
            Err(gone) if gone.status == StatusCode::GONE && !self.reader.holds_full_window() => {
                Err(catching_up())
            }
            header => header,
        }
    }

    pub async fn wait_if_just_ahead(&self, batch: BatchNumber, deadline: Instant) {
        let ahead = self.reader.window().map_or(0, |held| batch.saturating_since(*held.end()));
        if (1..=JUST_AHEAD).contains(&ahead) && !self.is_halted() {
            let _ = timeout_at(deadline, self.until_held(batch)).await;
        }
    }

    /// Whether this server's own slices are enough to prove `tag`.
    pub fn holds(&self, pinned: &Pinned, tag: &Tag) -> bool {
        self.slices.is_none() || self.holds_slice(pinned.slice_to_prove(&tag.path()))
    }

    fn holds_slice(&self, slice: usize) -> bool {
        self.slices.is_none_or(|range| range.contains(slice))
    }

    fn refuse(&self, batch: BatchNumber, error: PinError) -> Refusal {
        match error {
            PinError::NotYet { .. } => {
                Refusal::not_found(format!("batch {batch} is not here yet: {error}"))
            }
            PinError::TooOld { .. } => {
                Refusal::gone(format!("batch {batch} has left the latest roots: {error}"))
            }
            PinError::Empty => catching_up(),
        }
    }

    /// Runs a `job` whose cost grows with its number of `tags`.
    pub async fn work<T: Send + 'static>(
        &self,
        tags: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // Not the compute lane: a flood of these must not delay the next batch.
        if tags <= INLINE_TAGS { job() } else { Box::pin(self.long_proofs.run(job)).await }
    }

    /// From this server's own slices.
    pub async fn prove(&self, pinned: Pinned, tags: Vec<Tag>) -> Result<Proved, Refusal> {
        let (batch, count) = (pinned.published().batch(), tags.len());
        let is_cold = count <= INLINE_TAGS && tags.iter().any(|it| pinned.reads_disk(&it.path()));
        let quickly = move || (prove(&pinned, &tags), pinned, tags);
        let (mut proved, pinned, tags) = if is_cold {
            let _under_way = self.cold_requests.enter()?;
            Box::pin(self.cold_proofs.run(quickly)).await
        } else {
            self.work(count, quickly).await
        };
        if let Err(ProveError::Slow) = proved {
            reached!("prover: a recent root is proved from its records");
            let _under_way = self.disk_requests.enter()?;
            proved = Box::pin(self.disk_proofs.run(move || prove_slowly(&pinned, &tags))).await;
        }
        proved.map_err(|error| match (error, self.reader.pin(batch)) {
            (ProveError::Pruned, Err(unheld)) => self.refuse(batch, unheld),
            _ => Refusal::unavailable(format!("{error}: ask another proof server")),
        })
    }

    pub async fn until_held(&self, batch: BatchNumber) {
        let _ = self.reader.subscribe().wait_for(|held| *held >= Some(batch)).await;
    }

    pub async fn status(&self, name: &str) -> NodeStatus {
        let state = match self.readiness() {
            Err(_) if self.is_halted() => State::Halted,
            Err(_) => State::Joining,
            Ok(()) if self.is_stale().await => State::Stale,
            Ok(()) => State::Ready,
        };
        let header = self.reader.newest().map(|pinned| *pinned.published().header());
        NodeStatus {
            batch: header.map(|header| header.batch),
            root: header.map(|header| header.post_root.to_hex()),
            id: header.map(|header| header.id),
            time_ms: header.map(|header| header.time_ms),
            detail: self
                .progress
                .borrow()
                .detail
                .clone()
                .or_else(|| self.reader.is_damaged().then(|| DAMAGED.into()))
                .or_else(|| self.lacks_an_auditor().then(|| LACKS_AN_AUDITOR.into()))
                .or_else(|| self.tokens.trouble())
                .or_else(|| self.shortage())
                .or_else(|| self.past.served.trouble()),
            lacks: self.lacks_an_auditor().then_some(Lack::Auditor),
            largest_batch: Some(self.largest_batch),
            ..NodeStatus::new(name, Role::Prover, state)
        }
    }

    /// Rosters spread by themselves, and trust files do not.
    fn lacks_an_auditor(&self) -> bool {
        let (roster, trust) = (self.transport.roster(), self.trust.borrow().clone());
        let mut auditors = roster.members().iter().filter(|member| member.role.is_auditor());
        auditors.any(|member| trust.auditors.iter().all(|known| known.key.0 != member.key))
    }

    fn shortage(&self) -> Option<String> {
        let held =
            BatchNumber::each(self.reader.window().filter(|_| !self.reader.holds_full_window())?)
                .count();
        Some(format!("it holds only the latest {held} roots, until more batches come"))
    }

    fn is_halted(&self) -> bool {
        self.progress.borrow().phase == Phase::Halted
    }
}

pub fn catching_up() -> Refusal {
    Refusal::unavailable("the proof server is catching up with the ledger")
}

fn halted() -> Refusal {
    Refusal::unavailable("the proof server has halted: its operator can tell why")
}
