//! The limits on batches, for a writer that cuts its own.

use std::future::ready;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_client::submit::BatchLimits;
use rootbook_rpc::{Peer, Role, SignedRecord};

use crate::Exchange;

const PATIENCE: Duration = Duration::from_secs(2);

/// Those of the newest control record that has been read. At first there are none.
#[derive(Default)]
pub struct KnownLimits {
    pub limits: BatchLimits,
    /// The number of the first record that has not been read.
    due: u64,
}

impl Exchange {
    /// Reads the control records that are new to `known`. It fails if no ledger node answers.
    pub async fn update_limits(&self, known: &mut KnownLimits) -> Result<()> {
        while let Some(record) = self.newest_of_a_page(known.due).await? {
            known.due = record.number() + 1;
            known.limits = record.rules().map(|rules| rules.limits.clone()).unwrap_or_default();
        }
        Ok(())
    }

    /// It waits for most nodes, since one may be behind and another silent.
    async fn newest_of_a_page(&self, first: u64) -> Result<Option<SignedRecord>> {
        let nodes = self.transport.peers(Role::Ledger);
        let most = nodes.len() / 2 + 1;
        let ask = |node: Peer| async move { node.records_from(first, PATIENCE).await.ok() };
        let asked = FuturesUnordered::from_iter(nodes.into_iter().map(ask));
        let pages: Vec<_> = asked.filter_map(ready).take(most).collect().await;
        ensure!(!pages.is_empty(), "no ledger node gives its control records");
        let records = pages.into_iter().flatten().filter(|record| record.number() >= first);
        Ok(records.max_by_key(SignedRecord::number))
    }
}
