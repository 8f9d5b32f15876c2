//! Answering for cosignatures that were posted only to other feed servers, and are not yet stored.

use std::time::Duration;

use futures::future::join_all;
use rootbook_protocol::{Auditor, BatchNumber, Cosignature};
use tokio::time::timeout;

use super::CosignatureStore;
use crate::calls::{COSIGNATURE_COPIES, cosignatures_of};

/// With the time that the store may take, it is less than callers wait.
const PATIENCE: Duration = Duration::from_millis(400);

impl CosignatureStore {
    /// Adds to `kept` what the first feed servers have of `batch`, since all auditors post to those.
    pub(crate) async fn add_those_posted_elsewhere(
        &self,
        batch: BatchNumber,
        kept: &mut Vec<Cosignature>,
    ) {
        let Some(transport) = self.0.beside.as_ref().map(|beside| &beside.transport) else {
            return;
        };
        let roster = transport.roster();
        let servers = Vec::from_iter(roster.feed_servers().map(|it| it.name.as_str()));
        if servers.len() <= COSIGNATURE_COPIES {
            return;
        }
        let (first, rest) = servers.split_at(COSIGNATURE_COPIES - 1);
        let is_lacking =
            |it: &Auditor| it.ever_counts_at(batch) && kept.iter().all(|one| one.auditor != it.key);
        if !rest.contains(&transport.name()) || !self.trust().auditors.iter().any(is_lacking) {
            return;
        }
        let ask = async |name: &&str| {
            timeout(PATIENCE, cosignatures_of(&transport.peer(name), batch)).await.ok()?.ok()
        };
        kept.extend(join_all(first.iter().map(ask)).await.into_iter().flatten().flatten());
        kept.sort_unstable_by_key(|one| (one.auditor, one.signature.0));
        kept.dedup();
    }
}
