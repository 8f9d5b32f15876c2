//! When a run's batches closed and were answered, for whoever watches it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rootbook_io::trace::{Micros, Tracer};
use rootbook_protocol::BatchNumber;

use super::Load;
use super::shared::Shared;

/// What this process saw of a batch.
pub struct Moments {
    /// The scheduled one.
    pub close: Micros,
    pub saved: Option<Micros>,
    pub proved: Option<Micros>,
}

pub struct Timetable(pub(super) Arc<Shared>);

impl Timetable {
    pub fn load(&self) -> &Load {
        &self.0.load
    }

    /// At genesis.
    pub fn entries(&self) -> u64 {
        self.0.oracle.model.books().entries
    }

    pub fn published(&self) -> BatchNumber {
        self.0.published()
    }

    /// By `tracer`'s clock, for a batch that this run submitted.
    pub fn moments(&self, batch: BatchNumber, tracer: &Tracer) -> Moments {
        let moment = |instant: Instant| tracer.moment(instant.into());
        let noted = |times: &Mutex<BTreeMap<_, _>>| times.lock().get(&batch).copied().map(moment);
        Moments {
            close: moment(self.0.schedule.close_of(batch)),
            saved: noted(&self.0.saved_at),
            proved: noted(&self.0.proved_at),
        }
    }
}
