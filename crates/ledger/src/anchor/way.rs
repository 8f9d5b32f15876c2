//! A node's write to the anchor has the right of way over its reads for freshness.
//!
//! A MinIO of several servers locks each name, and a write that meets a reader sleeps before it tries
//! again. Steady reads of the next slot would therefore stop roots. The slower that store is, the longer
//! each call holds the lock, so every wait here grows with a read's time. Only time depends on this file.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// A write that hangs must not make proofs stale, so its slot is read once in each such time.
const WRITE_IS_OVERDUE: Duration = Duration::from_millis(150);
/// A write waits this long, or for one read's time, for reads that were sent before it.
const CLEARING: Duration = Duration::from_millis(10);
/// A slot is three calls in turn, which may each sleep on a lock. If five nodes read its name once in the
/// time of this many reads, it is still free for most of the time.
const READS_IN_A_SLOW_WRITE: u32 = 16;
/// The writer's own node reads it sooner, or proofs would be stale during most writes.
const READS_BETWEEN_OWN_LOOKS: u32 = 4;
/// This and a read must fit a proof server's round of 500 ms.
const OWN_LOOK_WITHIN: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(4);
const TIMES_KEPT: usize = 5;

#[derive(Default)]
pub struct RightOfWay {
    /// The slots that are being written.
    writes: watch::Sender<BTreeMap<u64, Write>>,
    /// How many are under way of each slot, or under `None` of any.
    reads: watch::Sender<BTreeMap<Option<u64>, usize>>,
    /// Newest first. There are none unless the anchor locks names.
    read_times: Mutex<VecDeque<Duration>>,
}

struct Write {
    /// From when its slot may be read all the same.
    overdue: Instant,
    /// Between two such reads.
    gap: Duration,
    holders: usize,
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
    pub fn note_read(&self, took: Duration) {
        let mut times = self.read_times.lock();
        times.push_front(took);
        times.truncate(TIMES_KEPT);
    }

    /// Zero unless the anchor locks names. It takes several slow reads to raise it, and one quick one to lower it.
    pub fn usual_read(&self) -> Duration {
        let mut times = Vec::from(self.read_times.lock().clone());
        let Some(&newest) = times.first() else { return Duration::ZERO };
        times.sort_unstable();
        newest.min(times[times.len() / 2])
    }

    /// How long to leave a write alone, which is `least` unless the anchor is slow.
    pub fn time_for_a_write(&self, least: Duration) -> Duration {
        (self.usual_read() * READS_IN_A_SLOW_WRITE).clamp(least, LONGEST_WAIT)
    }

    /// Some node is about to write the slot.
    pub fn expect(&self, slot: u64) -> Writing<'_> {
        self.hold(slot, self.time_for_a_write(WRITE_IS_OVERDUE))
    }

    fn hold(&self, slot: u64, gap: Duration) -> Writing<'_> {
        self.writes.send_modify(|writes| {
            let holders = writes.get(&slot).map_or(1, |write| write.holders + 1);
            writes.insert(slot, Write { overdue: Instant::now() + gap, gap, holders });
        });
        Writing { way: self, slot }
    }

    /// `clears` has it wait a moment for the reads that are under way.
    pub async fn write(&self, slot: u64, clears: bool) -> Writing<'_> {
        let gap =
            (self.usual_read() * READS_BETWEEN_OWN_LOOKS).clamp(WRITE_IS_OVERDUE, OWN_LOOK_WITHIN);
        let writing = self.hold(slot, gap);
        if clears {
            let mut reads = self.reads.subscribe();
            let clear =
                reads.wait_for(|it| !it.contains_key(&None) && !it.contains_key(&Some(slot)));
            drop(timeout(CLEARING.max(self.usual_read()), clear).await);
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
            let late = writes.get_mut(&slot).filter(|write| write.overdue <= now);
            late.map(|write| write.overdue = now + write.gap).is_some()
        });
        is_let_in.then(|| self.begin_reading(Some(slot)))
    }

    /// For a read of all the slots around the end.
    pub async fn read_between_writes(&self) -> Reading<'_> {
        let patience = self.time_for_a_write(WRITE_IS_OVERDUE);
        drop(timeout(patience, self.writes.subscribe().wait_for(BTreeMap::is_empty)).await);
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
        self.way.writes.send_modify(|writes| {
            writes.entry(self.slot).and_modify(|write| write.holders -= 1);
            writes.retain(|_, write| write.holders > 0);
        });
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
