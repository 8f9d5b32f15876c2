//! Which batches a node pins, for how long, and how gently.

use std::time::Duration;

use rootbook_protocol::{OpenRecord, Published, Record, SliceRange};
use serde::{Deserialize, Serialize};

/// The live store folds only while the disk has room for two slices.
pub(super) const SLICES_LEFT_FREE: u64 = 4;
const MIB: u64 = 1 << 20;
const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PinSettings {
    /// The last batch before each multiple of this since 1970 is pinned, and so is genesis. With 0,
    /// only batches that the exchange orders are.
    pub every_ms: u64,
    /// How long such a pin outlives the period that it starts.
    pub keep_ms: u64,
    /// No pin is written that would leave the disk with less than this, and room for four slices.
    pub leave_free_bytes: u64,
    pub write_bytes_per_s: u64,
    pub scrub_bytes_per_s: u64,
    /// The pause between one pass of the scrub and the next.
    pub scrub_pause_ms: u64,
    /// How often it looks for a batch to pin, and for new cosignatures.
    pub tend_ms: u64,
    /// How often it asks the other proof servers what they hold. Also the first pause after a
    /// failure to write a pin, which doubles up to 64 times.
    pub sync_ms: u64,
}

impl Default for PinSettings {
    fn default() -> Self {
        Self {
            every_ms: DAY_MS,
            keep_ms: 35 * DAY_MS,
            leave_free_bytes: 512 * MIB,
            write_bytes_per_s: 64 * MIB,
            scrub_bytes_per_s: 8 * MIB,
            scrub_pause_ms: HOUR_MS,
            tend_ms: 250,
            sync_ms: 5_000,
        }
    }
}

impl PinSettings {
    /// What spare files must leave free, for a tree like that of `newest` to be compacted and
    /// pinned. A pin needs twice its size, and the third time is for growth until they make way.
    pub fn room_to_leave(&self, newest: &Published, range: Option<SliceRange>) -> u64 {
        let slices = || range.unwrap_or(newest.header().slicing.all()).slices();
        let counts = || slices().map(|slice| newest.table[slice].subtree.count + 1);
        let records = 3 * counts().sum::<u64>() + SLICES_LEFT_FREE * counts().max().unwrap_or(0);
        self.leave_free_bytes.saturating_add(records * OpenRecord::BYTES as u64)
    }

    /// `every_ms` is not 0.
    pub(super) fn end_of_period(&self, time_ms: u64) -> u64 {
        (time_ms - time_ms % self.every_ms).saturating_add(self.every_ms)
    }
}

/// How long `bytes` take at `bytes_per_s`.
pub fn time_for(bytes: u64, bytes_per_s: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64)
}

pub fn pause(ms: u64) -> Duration {
    Duration::from_millis(ms.max(1))
}
