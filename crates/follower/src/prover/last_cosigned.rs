//! Which batch before the latest roots was the last to be cosigned.
//!
//! A feed server knows each auditor's gaps. It is only a hint: the cosignatures come from the store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rootbook_feed::LiveTrust;
use rootbook_io::{Host, Workers};
use rootbook_protocol::{BatchNumber, Requirement, Slicing, Trust};
use rootbook_rpc::Transport;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::prover::attestations::Wanted;
use crate::receipts::Demand;

/// A crowd shares one answer for so long.
const ANSWER_LASTS: Duration = Duration::from_secs(2);
const FEED_PATIENCE: Duration = Duration::from_secs(1);

pub struct LastCosigned {
    workers: Arc<dyn Workers>,
    transport: Transport,
    trust: LiveTrust,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    batches: BTreeMap<Wanted, (Instant, Option<BatchNumber>)>,
    /// Counts the feed servers that have failed, so that the next look begins with another.
    failures: usize,
}

impl LastCosigned {
    pub fn new(host: &Host, transport: Transport, trust: LiveTrust) -> Self {
        Self { workers: host.workers.clone(), transport, trust, known: Mutex::default() }
    }

    /// While no feed server answers, it gives what one said last.
    pub async fn before(
        &self,
        oldest: BatchNumber,
        wanted: Wanted,
        slicing: Slicing,
    ) -> Option<BatchNumber> {
        let own = self.trust.borrow().clone();
        // This also bounds what is remembered.
        if matches!(wanted, Wanted::Cosigners(count) if count > own.auditors.len()) {
            return None;
        }
        let mut known = self.known.lock().await;
        let mut batch = match known.batches.get(&wanted) {
            Some(&(asked, batch)) if asked.elapsed() < ANSWER_LASTS => return batch,
            earlier => earlier.and_then(|(_, batch)| *batch),
        };
        let mut trust = Trust::clone(&own);
        if let Wanted::Cosigners(at_least) = wanted {
            trust.require = vec![Requirement { at_least, open: false, group: None }];
        }
        let demand = Demand { files: trust.into(), slicing };
        let (roster, last) = (self.transport.roster(), oldest.checked_sub(1)?);
        let servers = Vec::from_iter(roster.feed_servers());
        for _ in 0..servers.len() {
            let server = self.transport.peer(&servers[known.failures % servers.len()].name);
            let all = vec![BatchNumber::GENESIS..=last];
            let unmet = demand.clone().unmet(all, &server, &roster, &*self.workers);
            if let Ok(Ok(unmet)) = timeout(FEED_PATIENCE, unmet).await {
                batch = unmet.iter().rev().try_fold(last, |last, run| match run.contains(&last) {
                    true => run.start().checked_sub(1),
                    false => Some(last),
                });
                break;
            }
            known.failures += 1;
        }
        known.batches.insert(wanted, (Instant::now(), batch));
        batch
    }
}
