//! What is submitted.

use std::time::{SystemTime, UNIX_EPOCH};

use super::Rows;

/// Ids are plain numbers here and in an [`Outcome`](super::Outcome), as an exchange's code has them.
#[derive(Clone)]
pub struct Batch {
    /// The exchange's own increasing number.
    pub id: u64,
    /// Save the batch only if this is the last saved id. Without it, a batch follows the submit
    /// before it if that has a lower id and its outcome has not been taken yet.
    pub after: Option<u64>,
    pub rows: Rows,
}

/// A batch, and when the exchange closed it. A plain [`Batch`] closed when it was submitted.
#[derive(Clone)]
pub struct Dated {
    pub batch: Batch,
    /// In milliseconds since 1970.
    pub closed_ms: Option<u64>,
}

impl Batch {
    /// `time` goes in the batch's header, unless it is before the previous header's or in the future.
    pub fn closed_at(self, time: SystemTime) -> Dated {
        Dated { batch: self, closed_ms: Some(unix_ms(time)) }
    }
}

pub(super) fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
}

impl From<Batch> for Dated {
    fn from(batch: Batch) -> Self {
        Self { batch, closed_ms: None }
    }
}
