//! What the reader of the topic and the maker of batches have in common.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::cutting::{Cutter, Stop};

pub(crate) struct Shared {
    pub cutter: Mutex<Cutter>,
    pub has_read: Notify,
    /// The cutter has another last cut.
    pub has_moved: Notify,
    began: Instant,
}

impl Shared {
    pub fn new(cutter: Cutter) -> Self {
        Self {
            cutter: Mutex::new(cutter),
            has_read: Notify::new(),
            has_moved: Notify::new(),
            began: Instant::now(),
        }
    }

    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }
}

/// Why one of them has ended.
pub(crate) enum Ended {
    /// Forget all that was read, and start from the ledger's last cut.
    Afresh(String),
    Stopped(Stop),
    Failed(anyhow::Error),
}

impl From<Stop> for Ended {
    fn from(stop: Stop) -> Self {
        Self::Stopped(stop)
    }
}

impl From<anyhow::Error> for Ended {
    fn from(error: anyhow::Error) -> Self {
        Self::Failed(error)
    }
}
