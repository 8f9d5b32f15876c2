//! How a command reaches the history.

use std::sync::Arc;

use anyhow::Result;
use rootbook_feed::ServedStore;
use rootbook_history::Past;
use rootbook_store::History;
use tokio::sync::watch;

use crate::Cluster;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Read-only, and with no keys to the store.
    ThroughNodes,
    /// The exchange opens its store, and an auditor its own folder.
    Offline,
}

impl Cluster {
    /// Asks nobody anything.
    pub fn history_by(&self, way: Way) -> Result<History> {
        match way {
            Way::ThroughNodes => Ok(History::new(
                Arc::new(ServedStore::new(self.transport()?)),
                self.trust()?.ledger,
            )),
            Way::Offline => self.history(),
        }
    }

    pub async fn past_by(&self, way: Way) -> Result<Past> {
        let trust = watch::channel(Arc::new(self.trust()?)).1;
        Ok(match way {
            Way::ThroughNodes => Past::new(self.transport()?, trust),
            Way::Offline => Past::offline(self.history()?, trust).await?,
        })
    }
}
