//! What a proof server needs to give out lists of changes: places for them, a key and a mandate.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_feed::calls;
use rootbook_protocol::{BatchNumber, Mandate, SigningKey};
use rootbook_rpc::{Refusal, Role, Transport};
use tokio::time::Instant;

use crate::prover::gate::Gate;

/// Each may hold 10 MB.
const LISTS_AT_ONCE: usize = 32;
/// The ledger's key may change, so a mandate is asked for again after this.
const MANDATE_LIFE: Duration = Duration::from_secs(60);

pub struct Lister {
    pub key: SigningKey,
    transport: Transport,
    pub under_way: Arc<Gate>,
    mandate: Mutex<Option<(Instant, Mandate)>>,
}

impl Lister {
    pub fn new(key: SigningKey, transport: Transport) -> Self {
        let under_way = Gate::new(LISTS_AT_ONCE, "lists of changes").into();
        Self { key, transport, under_way, mandate: Mutex::default() }
    }

    pub async fn mandate(&self, closing: BatchNumber) -> Result<Mandate, Refusal> {
        let covers = |mandate: &Mandate| mandate.last_batch >= closing;
        let held = *self.mandate.lock();
        if let Some((_, mandate)) =
            held.filter(|(at, it)| at.elapsed() < MANDATE_LIFE && covers(it))
        {
            return Ok(mandate);
        }
        let ledger_nodes = self.transport.peers(Role::Ledger);
        let mut answers = FuturesUnordered::from_iter(ledger_nodes.iter().map(calls::mandate));
        while let Some(answer) = answers.next().await {
            if let Some(mandate) = answer.ok().filter(covers) {
                *self.mandate.lock() = Some((Instant::now(), mandate));
                return Ok(mandate);
            }
        }
        Err(Refusal::unavailable(
            "no ledger node answers, and a list is signed only by their leave",
        ))
    }
}
