//! A node's write to the anchor has the right of way over its reads for freshness.
//!
//! A MinIO of several servers locks each name, and a write that meets a reader sleeps before it tries
//! again. Steady reads of the next slot would therefore stop roots. Only time depends on this file.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// A write that hangs must not make proofs stale, so its slot is read once in each such time.
const WRITE_IS_OVERDUE: Duration = Duration::from_millis(150);
/// The longest that a write waits for reads that were sent before it.
const CLEARING: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct RightOfWay {
    /// The slots that are being written, and from when each may be read all the same.
    writes: watch::Sender<BTreeMap<u64, Instant>>,
    /// How many are under way of each slot, or under `None` of any.
    reads: watch::Sender<BTreeMap<Option<u64>, usize>>,
}

pub struct Writing<'a> {
    way: &'a RightOfWay,
    slot: u64,
}

pub struct Reading<'a> {
    way: &'a RightOfWay,
    slot: Option<u64>,
}

impl RightOfWay {
    /// `clears` has it wait a moment for the reads that are under way.
    pub async fn write(&self, slot: u64, clears: bool) -> Writing<'_> {
        let overdue = Instant::now() + WRITE_IS_OVERDUE;
        self.writes.send_modify(|writes| _ = writes.insert(slot, overdue));
        let writing = Writing { way: self, slot };
        if clears {
            let mut reads = self.reads.subscribe();
            let clear =
                reads.wait_for(|it| !it.contains_key(&None) && !it.contains_key(&Some(slot)));
            drop(timeout(CLEARING, clear).await);
        }
        writing
    }

    /// `None` if the slot is being written.
    pub fn try_read(&self, slot: u64) -> Option<Reading<'_>> {
        // First, so that a write which begins meanwhile sees it.
        let reading = self.begin_reading(Some(slot));
        (!self.writes.borrow().contains_key(&slot)).then_some(reading)
    }

    /// Lets one caller read the slot all the same, if its write is overdue.
    pub fn try_intruding(&self, slot: u64) -> Option<Reading<'_>> {
        let now = Instant::now();
        let is_let_in = self.writes.send_if_modified(|writes| {
            let overdue = writes.get_mut(&slot).filter(|overdue| **overdue <= now);
            overdue.map(|overdue| *overdue = now + WRITE_IS_OVERDUE).is_some()
        });
        is_let_in.then(|| self.begin_reading(Some(slot)))
    }

    /// For a read of all the slots around the end.
    pub async fn read_between_writes(&self) -> Reading<'_> {
        drop(timeout(WRITE_IS_OVERDUE, self.writes.subscribe().wait_for(BTreeMap::is_empty)).await);
        self.begin_reading(None)
    }

    /// Whether the write has ended in good time, in success or not.
    pub async fn until_written(&self, slot: u64) -> bool {
        let mut writes = self.writes.subscribe();
        timeout(WRITE_IS_OVERDUE, writes.wait_for(|it| !it.contains_key(&slot))).await.is_ok()
    }

    fn begin_reading(&self, slot: Option<u64>) -> Reading<'_> {
        self.reads.send_modify(|reads| *reads.entry(slot).or_default() += 1);
        Reading { way: self, slot }
    }
}

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        self.way.writes.send_modify(|writes| _ = writes.remove(&self.slot));
    }
}

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        self.way.reads.send_modify(|reads| {
            reads.entry(self.slot).and_modify(|count| *count -= 1);
            reads.retain(|_, count| *count > 0);
        });
    }
}
