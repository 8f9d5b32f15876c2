//! An open auditor's own history: a store in `data/history`, laid out and tended like the ledger's.
//!
//! It takes only what an accepted header binds. It reads the feed on a stream of its own, on a thread
//! of low priority, so that a slow or full disk here never delays a cosignature.

mod beginning;
mod cosignatures;
mod mending;
mod own_cosignatures;
mod recording;
mod room;
mod trail;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::error::Error;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rootbook_feed::{FeedClient, ServedStore};
use rootbook_io::{Inline, Job, Lane, Retry, Workers};
use rootbook_objects::Folder;
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, History, HistoryError, Keeper};
use tokio::sync::{Notify, watch};

pub use self::beginning::{HISTORY_FOLDER, beginning};
use self::room::LeavingRoom;
use crate::auditor::outbox::Outbox;

const DAY_MS: u64 = 24 * 3_600_000;
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

type Failure = Box<dyn Error + Send + Sync>;

struct OwnHistory {
    auditor: Outbox,
    own: History,
    /// The ledger's store, as the feed servers offer it. Nothing in it is trusted.
    theirs: History,
    /// For old batches, from which the auditor's own client must learn no keys.
    old_feed: FeedClient,
    stored: watch::Sender<Option<BatchNumber>>,
    /// A batch is lost here, and the ledger no longer keeps it.
    found_a_hole: Notify,
    /// At the last batch that was added.
    entries: AtomicU64,
    /// For each group: how many packs the ledger's store had, and up to which batch they were taken.
    copied: Mutex<BTreeMap<BatchNumber, (usize, BatchNumber)>>,
    /// Each batch before this one is known to have this auditor's own cosignature, if it can give one.
    cosigned_before: Mutex<BatchNumber>,
}

/// Keeps the store's reads and writes off the threads that sync each accepted header.
struct HistoryLane(Arc<dyn Workers>);

impl Workers for HistoryLane {
    fn spawn(&self, _: Lane, job: Job) {
        self.0.spawn(Lane::History, job);
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        Inline.for_each(count, task);
    }

    fn compute_threads(&self) -> usize {
        1
    }
}

/// Runs until it is dropped.
pub async fn keep(auditor: Outbox, beginning: BatchNumber) -> Infallible {
    let workers = auditor.host.workers.clone();
    let task = async move {
        match persist("open", || OwnHistory::open(&auditor, beginning)).await {
            Some(history) => Arc::new(history).run().await,
            None => pending().await,
        }
    };
    workers.apart("own-history", task.boxed()).await
}

async fn persist<T, F>(verb: &str, attempt: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, Failure>>,
{
    let mut retry = Retry::doubling(FIRST_PAUSE, LONGEST_PAUSE);
    loop {
        match attempt().await {
            Ok(done) => return done,
            Err(error) => tracing::warn!(%error, "cannot {verb} this auditor's own history yet"),
        }
        retry.pause().await;
    }
}

impl OwnHistory {
    /// `None` if the auditor is to keep none.
    async fn open(auditor: &Outbox, beginning: BatchNumber) -> Result<Option<Self>, Failure> {
        let Outbox { host, transport, trust, settings, .. } = auditor;
        let data = host.disk.clone();
        let is_asked_for = settings.history_days > 0;
        let goes_on = !settings.is_history_stated;
        let find = move || match (is_asked_for, goes_on) {
            (true, _) => data.folder(HISTORY_FOLDER).map(Some),
            (false, true) => data.existing_folder(HISTORY_FOLDER),
            (false, false) => Ok(None),
        };
        let Some(disk) = host.workers.run(Lane::Disk, find).await? else { return Ok(None) };
        let folder =
            Folder::on(disk, Arc::new(HistoryLane(host.workers.clone())), host.entropy.clone());
        folder.make().await?;
        let ledger = trust.borrow().ledger;
        let sources = rootbook_feed::Sources::FeedServers;
        let history = Self {
            auditor: auditor.clone(),
            own: History::with_reserve(
                Arc::new(LeavingRoom { folder, auditor: auditor.clone() }),
                ledger,
            ),
            theirs: History::new(Arc::new(ServedStore::new(transport.clone())), ledger),
            old_feed: FeedClient::new(
                host,
                transport.clone(),
                trust.clone(),
                sources,
                settings.feed,
            ),
            stored: watch::Sender::new(None),
            found_a_hole: Notify::new(),
            entries: AtomicU64::default(),
            copied: Mutex::default(),
            cosigned_before: Mutex::default(),
        };

        let asked_ms = u64::from(settings.history_days) * DAY_MS;
        match history.own.current().await {
            Err(HistoryError::Unfounded) if is_asked_for => {
                history.found(beginning, asked_ms).await?
            }
            Err(HistoryError::Unfounded) => return Ok(None),
            kept => {
                let kept_ms = kept?.policy.keep_ms();
                if goes_on && asked_ms < kept_ms {
                    tracing::error!(
                        "`settings.history_days` stays {}, since node.toml may have been cut short. \
                         To change it, give it a line of its own, with a line break at the end",
                        kept_ms / DAY_MS
                    );
                } else {
                    history.own.change(&Command::Keep { ms: asked_ms }).await??;
                }
            }
        }
        Ok(Some(history))
    }

    async fn run(self: Arc<Self>) -> Infallible {
        let Outbox { host, settings, .. } = &self.auditor;
        let keeper = Keeper::new(host, self.own.clone(), self.clone(), settings.keeper);
        tokio::select! {
            biased;
            never = persist("add to", || self.record()) => never,
            never = persist("add cosignatures to", || self.keep_new_cosignatures()) => never,
            never = persist("add late cosignatures to", || self.copy_late_cosignatures()) => never,
            never = persist("cosign in", || self.keep_own_cosignatures()) => never,
            never = keeper.run() => never,
        }
    }

    async fn stored_so_far(&self) -> BatchNumber {
        let mut stored = self.stored.subscribe();
        let known = *stored.wait_for(Option::is_some).await.expect("the sender is ours");
        known.expect("it was waited for")
    }
}
