//! Answers from the store, about kept batches that have left the latest roots.
//!
//! Anybody may ask, and a proof costs a thousand times what a recent one does. So the work is cut into
//! steps, which take turns on low-priority threads. A request holds little between its steps.
//! Proofs of a few cells, portfolios and lists of changes each have a line, and none gets every turn.

mod allowance;
mod cells;
mod changes;
mod cosignatures;
mod cosigned;
mod headers;
mod holds;
mod lately;
mod moments;
mod rebuilds;
mod served;
mod snapshots;

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_feed::{FeedClient, LiveTrust, RecentPolicy};
use rootbook_io::{Counter, Host, Lane, Workers, drive};
use rootbook_protocol::{BatchNumber, Header, SignedHeader};
use rootbook_replica::Reader;
use rootbook_rpc::Refusal;
use rootbook_store::{Cell, History, HistoryError, Kept, PastBatch, Run};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

use self::allowance::Allowance;
pub use self::changes::Listed;
pub use self::cosigned::Cosigned;
use self::lately::Lately;
pub use self::moments::Place;
use self::rebuilds::{CellKey, Line};
use self::served::Served;
pub use self::served::{Serving, tend as tend_served};
use crate::prover::gate::Gate;
use crate::prover::settings::{PastSettings, Settings};

/// How long it goes by what the store said of cosignatures.
const RECHECK_AFTER: Duration = Duration::from_secs(1);
const COMPLAINT_PAUSE: Duration = Duration::from_secs(60);
/// More than there can be holds.
const HEADERS_KEPT: usize = 16_384;
/// Each may remember up to 64 MiB.
const OPEN_BATCHES: usize = 4;
/// A small part of the port, so that the past keeps no user from the newest root.
const WAITING_PROOFS: usize = 2_048;
/// Each takes about 20 MB while it is sent.
const SLICES_AT_ONCE: usize = 64;
const COSIGNED_BATCHES_KEPT: usize = 256;
/// A crowd asks about the same few, such as midnights.
const MOMENTS_KEPT: usize = 256;
/// More than so many are a crowd, each of whom is refused only this long after it came.
const QUICK_REFUSALS_PER_S: NonZero<u32> = NonZero::new(50).unwrap();
const SLOW_REFUSAL: Duration = Duration::from_secs(1);

pub struct Past {
    pub served: Served,
    pub history: History,
    workers: Arc<dyn Workers>,
    policy: RecentPolicy,
    reader: Reader,
    feed: FeedClient,
    trust: LiveTrust,
    settings: PastSettings,
    queue: Gate,
    /// Proofs that wait for cells. Their work is counted in the lines, so many may.
    waiting: Gate,
    short_line: Arc<Line>,
    long_line: Arc<Line>,
    slices: Arc<Gate>,
    turns: Arc<Semaphore>,
    list_turns: Arc<Semaphore>,
    /// Where a batch has no cell hashes, a whole slice stands in for a cell.
    large_cells: Semaphore,
    quick_refusals: Allowance,
    complained: Mutex<Option<Instant>>,
    /// The last header before the window that was traced from an accepted one.
    ancestor: Mutex<Option<Header>>,
    headers: Lately<BatchNumber, SignedHeader>,
    batches: Lately<BatchNumber, (Run, PastBatch)>,
    cells: Lately<CellKey, Arc<Cell>>,
    cosignatures: Lately<BatchNumber, (Instant, Cosigned)>,
    /// The first header from each time on.
    moments: Lately<u64, SignedHeader>,
    rebuilt_cells: Counter,
}

impl Past {
    pub fn new(
        host: &Host,
        history: History,
        reader: Reader,
        feed: FeedClient,
        trust: LiveTrust,
        settings: &Settings,
    ) -> Arc<Self> {
        let help = "Cells rebuilt from the store, for proofs under past batches";
        let turns = usize::from(settings.past.at_once.get());
        let rate = settings.past.entries_per_s;
        let cells = settings.past.cells_in_line.get();
        Arc::new(Self {
            served: Served::new(host),
            workers: host.workers.clone(),
            policy: RecentPolicy::of(history.clone()),
            history,
            reader,
            feed,
            trust,
            settings: settings.past,
            queue: Gate::new(settings.pinned_requests_at_once, "requests about past batches"),
            waiting: Gate::new(WAITING_PROOFS, "proofs under past batches"),
            short_line: Line::new(
                cells.div_ceil(4),
                "cells to rebuild for short proofs",
                turns,
                rate,
            ),
            long_line: Line::new(
                cells,
                "cells to rebuild for portfolios",
                (turns * 3 / 4).max(1),
                rate,
            ),
            slices: Arc::new(Gate::new(SLICES_AT_ONCE, "slices of past batches")),
            turns: Arc::new(Semaphore::new(turns)),
            list_turns: Arc::new(Semaphore::new(turns.isqrt())),
            large_cells: Semaphore::new(1),
            quick_refusals: Allowance::new(QUICK_REFUSALS_PER_S),
            complained: Mutex::default(),
            ancestor: Mutex::default(),
            headers: Lately::new(HEADERS_KEPT),
            batches: Lately::new(OPEN_BATCHES),
            cells: Lately::new(settings.past.cache_mib.saturating_mul(1 << 20)),
            cosignatures: Lately::new(COSIGNED_BATCHES_KEPT),
            moments: Lately::new(MOMENTS_KEPT),
            rebuilt_cells: host.metrics.counter("rebuilt_cells", help),
        })
    }

    pub async fn in_turn<T, F>(
        self: &Arc<Self>,
        step: impl FnOnce(Arc<Self>) -> F,
    ) -> Result<T, Refusal>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Refusal>> + Send + 'static,
    {
        let _place = self.queue.enter()?;
        self.take_turn(step).await
    }

    /// For work that has been admitted.
    async fn take_turn<T, F>(
        self: &Arc<Self>,
        step: impl FnOnce(Arc<Self>) -> F,
    ) -> Result<T, Refusal>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Refusal>> + Send + 'static,
    {
        let work = async {
            let turn = self.turns.clone().acquire_owned().await;
            let step = step(self.clone());
            // The turn ends with the work, which may be after its caller has left.
            let step = async move {
                let _turn = turn;
                step.await
            };
            drive(self.workers.clone(), Lane::History, step).await
        };
        timeout(self.patience(), work).await.map_err(|_| late())?
    }

    /// Whoever is refused asks again at once, and a crowd's handshakes would then take the cores from the
    /// newest proofs. One who waits costs only a connection.
    pub async fn before_refusing(&self, arrived: Instant) {
        if !self.quick_refusals.try_spend() {
            sleep_until(arrived + SLOW_REFUSAL).await;
        }
    }

    fn patience(&self) -> Duration {
        Duration::from_millis(self.settings.wait_ms)
    }

    async fn kept(&self) -> Result<Kept, Refusal> {
        self.policy.recent().await.map_err(|error| self.unreadable(error))
    }

    async fn kept_now(&self) -> Result<Kept, Refusal> {
        self.policy.current().await.map_err(|error| self.unreadable(error))
    }

    /// For a failure to read `batch`, which the floor may have passed meanwhile.
    async fn explain(&self, batch: BatchNumber, error: HistoryError) -> Refusal {
        if matches!(error, HistoryError::Missing(_))
            && let Ok(kept) = self.kept_now().await
            && let Err(gone) = run_of(&kept, batch)
        {
            return gone;
        }
        self.unreadable(error)
    }

    /// The cause names buckets and objects, which are not for users.
    fn unreadable(&self, cause: impl std::fmt::Display) -> Refusal {
        let mut complained = self.complained.lock();
        if complained.is_none_or(|at| at.elapsed() > COMPLAINT_PAUSE) {
            *complained = Some(Instant::now());
            tracing::warn!(%cause, "cannot answer about a past batch");
        }
        Refusal::unavailable("the ledger's history cannot be read now")
    }
}

fn late() -> Refusal {
    Refusal::unavailable("the ledger's history was not read in time")
}

fn run_of(kept: &Kept, batch: BatchNumber) -> Result<Run, Refusal> {
    let gone = || Refusal::gone(format!("batch {batch} is too old to prove: it is no longer kept"));
    kept.policy.run_of(batch).ok_or_else(gone)
}
