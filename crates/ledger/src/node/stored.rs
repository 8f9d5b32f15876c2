//! How far this node knows the store to be right. The uploader writes this, and other tasks read it.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Gauge, Metrics};
use rootbook_protocol::{BatchId, BatchNumber, Header};
use tokio::sync::watch;

const LONG_STALL: Duration = Duration::from_secs(10);

pub struct Stored {
    batch: watch::Sender<Option<BatchNumber>>,
    standing: Mutex<StoreStanding>,
    batch_gauge: Gauge,
    is_failing: Gauge,
    pub heard: Mutex<Heard>,
}

/// The ledger nodes whose pins and retention this process has taken in.
#[derive(Default)]
pub struct Heard {
    names: BTreeSet<String>,
    /// A node that is added afterwards knows of no others.
    is_everybody: bool,
    /// Whether an expiry has had to wait.
    pub is_awaited: bool,
}

impl Heard {
    pub fn note(&mut self, name: &str) {
        self.names.insert(name.into());
    }

    pub fn lacking<'a>(&mut self, peers: impl Iterator<Item = &'a str>) -> Vec<String> {
        let unheard = peers.filter(|&name| !self.is_everybody && !self.names.contains(name));
        let unheard = Vec::from_iter(unheard.map(String::from));
        self.is_everybody = unheard.is_empty();
        unheard
    }
}

#[derive(Clone, Default)]
pub struct StoreStanding {
    /// The store has every batch up to this one. `None` until it has answered, and once it has
    /// turned out to hold no history of this ledger.
    pub newest: Option<(BatchNumber, BatchId)>,
    /// Until the store first answers: how far it reached by a note's or a peer's word.
    pub presumed: Option<BatchNumber>,
    has_answered: bool,
    /// Why the last upload or check failed, until one succeeds.
    trouble: Option<String>,
    /// Of the deltas that wait for the store.
    pub queued_bytes: u64,
    /// How long batches have waited with none stored.
    pub stall: Duration,
    /// Whether batches wait, and the disk can take few more files.
    pub lacks_inodes: bool,
    pub crowding: Option<Crowding>,
}

/// Why deltas that are stored stay on the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Crowding {
    /// They have nearly filled it.
    CompactionLags,
    CompactionFails,
}

impl StoreStanding {
    /// Why batches wait. A call to a folder that hangs never fails.
    pub fn hindrance(&self) -> Option<String> {
        let silence = || format!("the store has taken no batch for {} s", self.stall.as_secs());
        self.trouble.clone().or_else(|| (self.stall >= LONG_STALL).then(silence))
    }
}

impl Stored {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            batch: watch::Sender::default(),
            standing: Mutex::default(),
            heard: Mutex::default(),
            batch_gauge: metrics.gauge("stored_batch", "The store has every batch up to this one"),
            is_failing: metrics.gauge("store_failing", "1 while this node cannot store batches"),
        }
    }

    /// It falls if the store is put back.
    pub fn watch(&self) -> watch::Receiver<Option<BatchNumber>> {
        self.batch.subscribe()
    }

    pub fn batch(&self) -> Option<BatchNumber> {
        *self.batch.borrow()
    }

    pub fn standing(&self) -> StoreStanding {
        self.standing.lock().clone()
    }

    pub fn presume(&self, batch: Option<BatchNumber>) {
        let mut standing = self.standing.lock();
        if !standing.has_answered {
            standing.presumed = batch.max(standing.presumed);
        }
    }

    pub fn set(&self, newest: Option<&Header>) {
        let mut standing = self.standing.lock();
        standing.newest = newest.map(|header| (header.batch, header.id));
        standing.presumed = None;
        standing.has_answered = true;
        drop(standing);
        let batch = newest.map(|header| header.batch);
        self.batch_gauge.set(batch.map_or(0.0, |batch| batch.0 as f64));
        self.batch.send_if_modified(|old| std::mem::replace(old, batch) != batch);
    }

    pub fn set_trouble(&self, trouble: Option<String>) {
        self.is_failing.set(trouble.is_some().into());
        let earlier = std::mem::replace(&mut self.standing.lock().trouble, trouble.clone());
        match (earlier, trouble) {
            (None, Some(trouble)) => tracing::warn!("batches wait for the store: {trouble}"),
            (Some(_), None) => tracing::info!("the store takes batches again"),
            _ => {}
        }
    }

    pub fn set_lacks_inodes(&self, lacks_inodes: bool) {
        self.standing.lock().lacks_inodes = lacks_inodes;
    }

    pub fn set_crowding(&self, crowding: Option<Crowding>) {
        self.standing.lock().crowding = crowding;
    }

    pub fn set_queue(&self, bytes: u64, stall: Duration) {
        let mut standing = self.standing.lock();
        standing.queued_bytes = bytes;
        standing.stall = stall;
    }
}
