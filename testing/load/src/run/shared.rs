//! The state that all the threads and tasks of a run share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rootbook_checker::spec::WINDOW;
use rootbook_client::prove::ProofServer;
use rootbook_client::status::auditors;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::NodeStatus;
use rootbook_workload::Slot;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::load::{Load, Schedule};
use crate::oracle::Oracle;
use crate::tally::Tally;

/// How long after its scheduled time a request for a proof is no longer sent.
pub const PROOF_PATIENCE: Duration = Duration::from_secs(5);
/// Bounds our memory when the ledger is stuck. Later batches wait, and their wait is timed.
pub const UNDER_WAY: usize = 64;
/// The model keeps about this many changes, at 10 bytes each, for the sake of stale servers.
const REMEMBERED_CHANGES: u64 = 20_000_000;

/// What the parts of a run have in common.
pub struct Shared {
    pub load: Load,
    pub schedule: Schedule,
    pub oracle: Oracle,
    pub servers: Vec<ProofServer>,
    /// The newest batch that is known to be saved.
    pub published: watch::Sender<BatchNumber>,
    pub waiting: Mutex<Waiting>,
    pub saved_at: Mutex<BTreeMap<BatchNumber, Instant>>,
    /// When a cosigned proof under each root had been checked.
    pub proved_at: Mutex<BTreeMap<BatchNumber, Instant>>,
    pub nodes: Mutex<Vec<NodeStatus>>,
    pub tally: Mutex<Tally>,
    pub tasks: TaskTracker,
    pub stop: CancellationToken,
}

/// The batches that have yet to reach each stage. None can slip out of the count unseen.
pub struct Waiting {
    pub published: BTreeSet<BatchNumber>,
    pub cosigned: BTreeSet<BatchNumber>,
    pub audited: BTreeSet<BatchNumber>,
}

impl Shared {
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    pub fn record(&self, write: impl FnOnce(&mut Tally)) {
        write(&mut self.tally.lock());
    }

    pub fn published(&self) -> BatchNumber {
        *self.published.borrow()
    }

    pub fn note_published(&self, batch: BatchNumber) {
        self.published.send_modify(|newest| *newest = batch.max(*newest));
    }

    /// How far back from the newest published batch the model must reach.
    pub fn remembered_batches(&self) -> u64 {
        let while_waiting = PROOF_PATIENCE.div_duration_f64(self.schedule.interval) as u64;
        (WINDOW + UNDER_WAY as u64 + while_waiting)
            .max(REMEMBERED_CHANGES / u64::from(self.load.traffic.changes).max(1))
    }

    pub async fn until_published(&self, batch: BatchNumber) {
        let mut published = self.published.subscribe();
        drop(published.wait_for(|&newest| newest >= batch).await.expect("we hold the sender"));
    }

    pub fn leader(&self) -> Option<String> {
        self.nodes.lock().iter().find(|node| node.leader).map(|node| node.name.clone())
    }

    pub fn live_auditors(&self) -> Vec<String> {
        let nodes = self.nodes.lock();
        let live = auditors(&nodes).into_iter().filter(|&(_, is_live)| is_live);
        live.map(|(name, _)| name.to_owned()).collect()
    }

    /// Slots whose balances tell `batch` from the batches on either side of it.
    pub fn telling_slots(&self, batch: BatchNumber, each: usize) -> Vec<Slot> {
        let written = self.oracle.model.at(batch.0).map(|books| books.written_nearby(each));
        let slots: BTreeSet<_> = written.into_iter().flatten().chain([0]).collect();
        slots.into_iter().collect()
    }

    /// How many batches have closed by `time` that not every live auditor has cosigned. One that
    /// a later batch has overtaken is not counted: an auditor that joined since may never cosign it.
    pub fn backlog(&self, time: Instant) -> u64 {
        let waiting = self.waiting.lock();
        let closed =
            BatchNumber::each(self.schedule.before + 1..=self.schedule.closed_by(time)).rev();
        closed.take_while(|batch| waiting.audited.contains(batch)).count() as u64
    }

    /// Counts the batches that never reached a stage, and times them up to now.
    pub fn give_up(&self) {
        let now = Instant::now();
        let waited =
            |batch: &BatchNumber| now.checked_duration_since(self.schedule.close_of(*batch));
        let (waiting, mut tally) = (self.waiting.lock(), self.tally.lock());
        let Tally { counts, published, cosigned, audited, .. } = &mut *tally;
        let stages = [
            (&waiting.published, published, &mut counts.unpublished),
            (&waiting.cosigned, cosigned, &mut counts.uncosigned),
            (&waiting.audited, audited, &mut counts.unaudited),
        ];
        for (batches, times, count) in stages {
            for time in batches.iter().filter_map(waited) {
                times.record(time);
                *count += 1;
            }
        }
        counts.late_roots += counts.unpublished;
    }
}

pub fn oldest_provable(newest: BatchNumber) -> BatchNumber {
    (newest + 1).saturating_sub(WINDOW)
}
