//! How far behind each chore is: how long its oldest job has been due.
//!
//! A block falls due when its last batch is stored. A keeper that never rests may so be level all the
//! same. What was due before this process started counts from the start.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Gauge, Labelled, Metrics};
use rootbook_protocol::BatchNumber;
use tokio::time::Instant;

use super::chore::Chore;
use crate::spans::Level;

pub(super) struct Delays {
    /// When the store was first seen to have all of each small block's batches, by the last of them.
    stored_at: Mutex<BTreeMap<BatchNumber, Instant>>,
    due_since: Mutex<[Option<Instant>; Chore::LABELS.len()]>,
    seconds: Labelled<Gauge>,
}

impl Delays {
    pub(super) fn new(metrics: &Metrics) -> Self {
        let help = "How long a chore's oldest job in the store has been due";
        let seconds = metrics.gauges("keeper_behind_seconds", help, ["chore"]);
        Self { stored_at: Mutex::default(), due_since: Mutex::default(), seconds }
    }

    /// Every block up to `merged` has been made.
    pub(super) fn note_stored(&self, stored: BatchNumber, merged: BatchNumber) {
        let last = stored.round_down(Level::Small.batches());
        let mut stored_at = self.stored_at.lock();
        stored_at.entry(last).or_insert_with(Instant::now);
        stored_at.retain(|&batch, _| merged < batch && batch <= last);
    }

    /// A job that has no `last_batch` counts from when it was first found.
    pub(super) fn note_job(&self, chore: Chore, last_batch: Option<BatchNumber>) {
        let stored_at =
            last_batch.and_then(|last| Some(*self.stored_at.lock().range(last..).next()?.1));
        let since = &mut self.due_since.lock()[chore as usize];
        *since = stored_at.or(*since).or(Some(Instant::now()));
    }

    /// Gives how far behind the chore now is.
    pub(super) fn note_failure(&self, chore: Chore) -> Duration {
        self.due_since.lock()[chore as usize].get_or_insert_with(Instant::now).elapsed()
    }

    pub(super) fn clear(&self, chore: Chore) {
        self.due_since.lock()[chore as usize] = None;
    }

    pub(super) fn show(&self) {
        for (label, since) in Chore::LABELS.into_iter().zip(*self.due_since.lock()) {
            let seconds = since.map_or(0.0, |since| since.elapsed().as_secs_f64());
            self.seconds.of([label]).set(seconds);
        }
    }
}
