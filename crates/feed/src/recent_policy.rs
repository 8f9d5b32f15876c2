//! What the store keeps, for a process that runs long.
//!
//! A restore can bring batches back. So an old answer may say "kept", and never "gone".

use std::time::Duration;

use parking_lot::Mutex;
use rootbook_store::{History, HistoryError, Kept};
use tokio::time::Instant;

/// Anybody can ask for a batch that is gone, and not each such request may reach the store.
const LIFETIME: Duration = Duration::from_secs(1);

pub struct RecentPolicy {
    history: History,
    asked: Mutex<Option<Instant>>,
}

impl RecentPolicy {
    pub fn of(history: History) -> Self {
        Self { history, asked: Mutex::default() }
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// If the store has said so within the last second.
    pub fn at_hand(&self) -> Option<Kept> {
        self.asked.lock().filter(|at| at.elapsed() < LIFETIME)?;
        self.history.last_known()
    }

    /// As of a second ago, or later.
    pub async fn recent(&self) -> Result<Kept, HistoryError> {
        match self.at_hand() {
            Some(kept) => Ok(kept),
            None => self.current().await,
        }
    }

    pub async fn current(&self) -> Result<Kept, HistoryError> {
        let asked = Instant::now();
        let kept = self.history.current().await?;
        *self.asked.lock() = Some(asked);
        Ok(kept)
    }
}
