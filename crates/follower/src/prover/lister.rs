//! What a proof server needs to give out lists of changes: places for them, a key and a mandate.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_feed::calls;
use rootbook_protocol::{Header, KeyId, Mandate, SigningKey};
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
    /// With when it came, and the key that it was asked to be under.
    mandate: Mutex<Option<(Instant, KeyId, Mandate)>>,
}

impl Lister {
    pub fn new(key: SigningKey, transport: Transport) -> Self {
        let under_way = Gate::new(LISTS_AT_ONCE, "lists of changes").into();
        Self { key, transport, under_way, mandate: Mutex::default() }
    }

    pub async fn mandate(&self, closing: &Header) -> Result<Mandate, Refusal> {
        if let Some((at, key_id, mandate)) = *self.mandate.lock()
            && at.elapsed() < MANDATE_LIFE
            && key_id == closing.key_id
            && mandate.last_batch >= closing.batch
        {
            return Ok(mandate);
        }
        let mandate = calls::mandate(&self.transport.peers(Role::Ledger), closing).await;
        let mandate = mandate.map_err(|_| {
            Refusal::unavailable("no ledger node answers, and a list is signed only by their leave")
        })?;
        *self.mandate.lock() = Some((Instant::now(), closing.key_id, mandate));
        Ok(mandate)
    }
}
