//! Which batch was in force at a time: the last that closed before it.
//!
//! Times never fall along the chain, so two headers in a row settle that, one on each side of the time.

use serde::{Deserialize, Serialize};

use crate::{Attested, BatchNumber, Header};

/// What a proof server says of a time. Only a settled one can be checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Moment {
    /// `next` is the first batch that closed at that time or later.
    Settled {
        next: Box<Attested>,
    },
    /// No batch has closed since, so one that is on its way may still belong before it.
    Unsettled {
        newest: Dated,
    },
    BeforeGenesis {
        genesis: Dated,
    },
    /// Retention has passed it.
    Expired {
        next_kept: Dated,
    },
    InGap {
        next_kept: Dated,
    },
}

/// A batch, and when it closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dated {
    pub batch: BatchNumber,
    pub time_ms: u64,
}

impl From<Header> for Dated {
    fn from(Header { batch, time_ms, .. }: Header) -> Self {
        Self { batch, time_ms }
    }
}

impl Header {
    /// Whether `next` shows that this is the last batch that closed before `time_ms`. The ledger
    /// could sign a second successor with a later time, so `next` must be a cosigned one.
    #[must_use]
    pub fn is_last_before(&self, time_ms: u64, next: &Self) -> bool {
        next.check_follows(self).is_ok() && self.time_ms < time_ms && time_ms <= next.time_ms
    }
}
