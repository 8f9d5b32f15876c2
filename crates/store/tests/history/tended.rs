//! A store that a model's ledger fills, and the keepers that tend it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rootbook_io::{Entropy, Host, Metrics, NoDisk};
use rootbook_model::LEDGER;
use rootbook_objects::Objects;
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_store::{Command, History, Keeper, KeeperSettings, Kept, Name, Owner, Policy};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::ledger::Ledger;

pub const SECOND: Duration = Duration::from_secs(1);
pub const NO_SCRUB: KeeperSettings = KeeperSettings { scrub_bytes_per_s: 0, scrub_pause_ms: 0 };
pub const QUICK_SCRUB: KeeperSettings =
    KeeperSettings { scrub_bytes_per_s: 1 << 28, scrub_pause_ms: 20_000 };

#[derive(Clone)]
pub struct Tended {
    pub ledger: Arc<Ledger>,
    /// With no faults of its own.
    pub history: History,
    pub stored: Arc<Mutex<BatchNumber>>,
    rank: u32,
}

/// Dropping it kills the keeper.
pub struct Running {
    metrics: Metrics,
    _task: JoinSet<Infallible>,
}

#[async_trait]
impl Owner for Tended {
    fn stored(&self) -> Option<BatchNumber> {
        Some(*self.stored.lock())
    }

    async fn trusts(&self, signed: &SignedHeader) -> bool {
        *self.ledger.header(signed.header.batch) == signed.header
    }

    fn rank(&self) -> u32 {
        self.rank
    }
}

impl Entropy for Tended {
    fn next_u64(&self) -> u64 {
        self.stored.lock().0
    }
}

impl Tended {
    pub async fn found(ledger: &Arc<Ledger>, objects: Arc<dyn Objects>, keep_ms: u64) -> Self {
        let history = History::new(objects, LEDGER);
        let slicing = ledger.header(ledger.run.base).slicing;
        ledger.put_base(&history.unfounded(slicing)).await.unwrap();
        history.found(slicing, Policy::new(vec![ledger.run], keep_ms)).await.unwrap();
        Self { ledger: ledger.clone(), history, stored: Arc::new(ledger.run.base.into()), rank: 0 }
    }

    pub async fn kept(&self) -> Kept {
        self.history.current().await.unwrap()
    }

    pub async fn change(&self, command: Command) {
        self.history.change(&command).await.unwrap().unwrap();
    }

    pub async fn store_through(&self, last: BatchNumber) {
        let store = self.kept().await.store;
        for batch in (self.stored().unwrap() + 1).through(last) {
            self.ledger.put_batch(&store, batch).await.unwrap();
        }
        *self.stored.lock() = last;
    }

    pub async fn catch_up(&self) {
        let host = Host::inline(NoDisk);
        let keeper = Keeper::new(&host, self.history.clone(), Arc::new(self.clone()), NO_SCRUB);
        keeper.catch_up().await.unwrap();
    }

    pub fn start(&self, way: Arc<dyn Objects>, rank: u32, settings: KeeperSettings) -> Running {
        self.start_on(Host::inline(NoDisk), way, rank, settings)
    }

    pub fn start_on(
        &self,
        host: Host,
        way: Arc<dyn Objects>,
        rank: u32,
        settings: KeeperSettings,
    ) -> Running {
        let owner = Arc::new(Self { rank, ..self.clone() });
        let host = Host { entropy: owner.clone(), ..host };
        let keeper = Keeper::new(&host, History::with_reserve(way, LEDGER), owner, settings);
        Running { metrics: host.metrics, _task: JoinSet::from_iter([keeper.run()]) }
    }

    pub async fn names(&self, folder: &str) -> Vec<String> {
        self.history.objects().list(folder, None, usize::MAX).await.unwrap()
    }

    /// Waits for the floor to reach `batch`, and for all that is not kept to go.
    pub async fn until_swept_to(&self, batch: BatchNumber) {
        let deadline = Instant::now() + 300 * SECOND;
        loop {
            let policy = self.kept().await.policy;
            let mut left = self.names("").await;
            left.retain(|text| Name::parse(text).is_some_and(|name| !policy.keeps(name)));
            if policy.floor() == batch && left.is_empty() {
                return;
            }
            assert!(Instant::now() < deadline, "{policy:?} has left {left:?}");
            sleep(SECOND / 2).await;
        }
    }

    /// Proves the held batches and the ends of each run.
    pub async fn check_ends(&self) {
        let Kept { store, policy, .. } = self.kept().await;
        let ends = policy.runs().into_iter().flat_map(|run| [Some(run.base), run.last]).flatten();
        for batch in ends.chain(self.stored()).chain(policy.holds().map(|(batch, _)| batch)) {
            self.ledger.check_batch(&store, policy.run_of(batch).unwrap(), batch).await.unwrap();
        }
    }

    pub async fn check_all(&self) {
        self.check_ends().await;
        let kept = self.kept().await;
        let stored = self.stored().unwrap();
        assert_eq!(kept.last_batch().await, Ok(stored));
        for run in kept.policy.runs().into_iter().filter(|run| run.last != Some(run.base)) {
            let last = run.last.unwrap_or(stored);
            self.ledger.check_changes(&kept.store, run, run.base + 1, last).await.unwrap();
        }
        assert_eq!(self.history.verify(self).await.unwrap().faults, []);
    }

    /// The batches whose true headers the store has.
    pub async fn headers(&self) -> Vec<BatchNumber> {
        let first = self.ledger.run.base.round_down(Name::HEADER_BATCHES);
        let mut batches = Vec::new();
        for group in first.through(self.ledger.last()).step_by(Name::HEADER_BATCHES as usize) {
            for signed in self.kept().await.claimed_headers(group).await.unwrap() {
                assert!(self.trusts(&signed).await);
                batches.push(signed.header.batch);
            }
        }
        batches
    }
}

impl Running {
    pub fn metric(&self, name: &str) -> f64 {
        let text = Metrics::encode(&[&self.metrics]);
        let value = text.lines().find_map(|line| line.strip_prefix(&format!("rootbook_{name} ")));
        value.unwrap().parse().unwrap()
    }
}
