//! Keeps a batch to the events that would have made one, had they been taken as they came.
//!
//! Limits hold a batch's net change. So in a batch of a whole backlog, later withdrawals would hide a
//! deposit that is far over its limit.

use std::time::Duration;

/// How often a batch closes, even with no events, so that a standby can tell that all is well.
pub const PERIOD: Duration = Duration::from_millis(500);
pub(super) const PERIOD_MS: i64 = PERIOD.as_millis() as i64;

/// The times that one batch may span.
#[derive(Default)]
pub(super) struct Period {
    /// It begins no earlier. Otherwise a partition whose producer's clock is behind would begin every
    /// batch, and hold the others back by as much.
    least_ms: i64,
    first_ms: Option<i64>,
    /// By partition, since that one's backlog lies before `least_ms`.
    firsts_ms: Vec<Option<i64>>,
    /// Of the newest event that was offered, even if it was too late.
    newest_ms: i64,
}

impl Period {
    /// Whether the batch may take an event of that time.
    pub fn admits(&mut self, partition: usize, time_ms: i64) -> bool {
        if self.firsts_ms.len() <= partition {
            self.firsts_ms.resize(partition + 1, None);
        }
        self.newest_ms = self.newest_ms.max(time_ms);
        let first_ms = *self.first_ms.get_or_insert(time_ms.max(self.least_ms));
        let own_first_ms = *self.firsts_ms[partition].get_or_insert(time_ms);
        time_ms < first_ms.min(own_first_ms).saturating_add(PERIOD_MS)
    }

    /// That of the next batch, once all that was admitted is saved.
    pub fn next(&self) -> Self {
        Self { least_ms: self.least_ms.max(self.newest_ms), ..Self::default() }
    }
}
