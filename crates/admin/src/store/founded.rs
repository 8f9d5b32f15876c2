//! Telling a store that has a history from one that has none yet.

use anyhow::Result;
use rootbook_store::{History, HistoryError, Kept};

use crate::Cluster;

impl Cluster {
    /// `None` while the store has no history.
    pub async fn kept(&self) -> Result<Option<Kept>> {
        Ok(if_founded(&self.history()?).await?)
    }
}

/// `None` if it has no policy yet.
pub async fn if_founded(history: &History) -> Result<Option<Kept>, HistoryError> {
    match history.current().await {
        Err(HistoryError::Unfounded) => Ok(None),
        kept => kept.map(Some),
    }
}
