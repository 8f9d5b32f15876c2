//! Stretches of deltas that have been unpacked from blocks, and that all readers share.
//!
//! Unpacking one can take minutes, so it goes on if its reader leaves, and the stretch stays while
//! it is being read. Other readers wait for a place, since taking one would waste that work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Lane, Workers, drive};
use rootbook_protocol::BatchNumber;
use rootbook_store::{HistoryError, HistoryStore, Run, Unpacked};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const PLACES: usize = 2;
/// Where none is set. A ledger node needs its memory for the tree.
const DEFAULT_BYTES: u64 = 1 << 30;
const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// An unread stretch stays for as long as it took to unpack, and at least this.
const LEAST_PATIENCE: Duration = Duration::from_secs(5);
/// Once its last batch has been read, it stays only for that reader's other streams.
const PATIENCE_AT_ITS_END: Duration = Duration::from_secs(1);
/// However it is read, it stays no longer than this many times its patience.
const LONGEST_STAY: u32 = 20;
/// For how long a failure is the answer, so that all who waited hear of it.
const FAILURE_STAY: Duration = Duration::from_secs(1);

pub(super) struct Stretches {
    workers: Arc<dyn Workers>,
    bytes_each: u64,
    places: Arc<Places>,
    tasks: Mutex<JoinSet<()>>,
}

#[derive(Default)]
struct Places {
    by_first_batch: Mutex<BTreeMap<BatchNumber, Stretch>>,
    changed: Notify,
}

enum Stretch {
    Unpacking,
    Failed(HistoryError),
    Ready { deltas: Vec<Unpacked>, read_at: Instant, patience: Duration },
}

impl Stretch {
    fn read(&mut self, place: u64) -> Option<Result<Unpacked, HistoryError>> {
        match self {
            Self::Unpacking => None,
            Self::Failed(failure) => (place == 0).then(|| Err(failure.clone())),
            Self::Ready { deltas, read_at, patience } => {
                let found = deltas.get(place as usize)?.clone();
                *read_at = Instant::now();
                if place + 1 == deltas.len() as u64 {
                    *patience = PATIENCE_AT_ITS_END;
                }
                Some(Ok(found))
            }
        }
    }

    fn is_in_use(&self) -> bool {
        matches!(self, Self::Ready { read_at, patience, .. } if read_at.elapsed() < *patience)
    }
}

impl Stretches {
    pub(super) fn new(workers: Arc<dyn Workers>, most_bytes: u64) -> Self {
        let most_bytes = if most_bytes == 0 { DEFAULT_BYTES } else { most_bytes };
        let bytes_each = most_bytes / PLACES as u64;
        Self { workers, bytes_each, places: Arc::default(), tasks: Mutex::default() }
    }

    pub(super) fn at_hand(&self, batch: BatchNumber) -> Option<Unpacked> {
        find(&mut self.places.by_first_batch.lock(), batch)?.ok()
    }

    /// Safe to cancel.
    pub(super) async fn unpack(
        &self,
        store: &Arc<HistoryStore>,
        run: Run,
        batch: BatchNumber,
    ) -> Result<Unpacked, HistoryError> {
        loop {
            let changed = self.places.changed.notified();
            {
                let mut all = self.places.by_first_batch.lock();
                if let Some(outcome) = find(&mut all, batch) {
                    return outcome;
                }
                // One that is under way may turn out to have the batch.
                let is_busy = all.values().any(|it| matches!(it, Stretch::Unpacking));
                let taken = all.values().filter(|it| matches!(it, Stretch::Ready { .. })).count();
                if !is_busy && taken < PLACES {
                    all.insert(batch, Stretch::Unpacking);
                    self.start(store.clone(), run, batch);
                }
            }
            changed.await;
        }
    }

    fn start(&self, store: Arc<HistoryStore>, run: Run, first: BatchNumber) {
        let workers = self.workers.clone();
        let most_bytes = self.bytes_each;
        let unpacking = drive(workers.clone(), Lane::History, async move {
            let apart = move |read| drive(workers.clone(), Lane::History, read);
            store.unpack(run, first, most_bytes, apart).await
        });
        let mut tasks = self.tasks.lock();
        while tasks.try_join_next().is_some() {}
        tasks.spawn(self.places.clone().hold(first, unpacking));
    }
}

fn find(
    all: &mut BTreeMap<BatchNumber, Stretch>,
    batch: BatchNumber,
) -> Option<Result<Unpacked, HistoryError>> {
    all.range_mut(..=batch).find_map(|(&first, stretch)| stretch.read(batch - first))
}

impl Places {
    /// A stretch's whole life.
    async fn hold(
        self: Arc<Self>,
        first: BatchNumber,
        unpacking: impl Future<Output = Result<Vec<Unpacked>, HistoryError>>,
    ) {
        let began = Instant::now();
        match unpacking.await {
            Ok(deltas) => {
                let patience = began.elapsed().max(LEAST_PATIENCE);
                let end = Instant::now() + patience * LONGEST_STAY;
                self.show(first, Stretch::Ready { deltas, read_at: Instant::now(), patience });
                while Instant::now() < end && self.by_first_batch.lock()[&first].is_in_use() {
                    sleep(LOOK_PERIOD).await;
                }
            }
            Err(failure) => {
                self.show(first, Stretch::Failed(failure));
                sleep(FAILURE_STAY).await;
            }
        }
        self.by_first_batch.lock().remove(&first);
        self.changed.notify_waiters();
    }

    fn show(&self, first: BatchNumber, stretch: Stretch) {
        self.by_first_batch.lock().insert(first, stretch);
        self.changed.notify_waiters();
    }
}
