//! The ledger's secret and its signing keys.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_protocol::{KeyId, PublicKey, Secret};
use rootbook_signer::Signer;
use tokio::time::sleep;

/// So an HSM that goes away or comes back is noticed while no batch comes.
const TRY_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Keys {
    pub secret: Secret,
    /// The key that the chain is under, and any that it may move to.
    pub signing: Vec<Signer>,
    /// Those that the node has been given since it started.
    pub added: Arc<Mutex<Vec<Signer>>>,
    /// Held for an HSM's signature on anything but a header, which so waits behind one at most.
    pub(crate) turn: Arc<tokio::sync::Mutex<()>>,
}

impl Keys {
    pub fn new(secret: Secret, signing: Vec<Signer>) -> Self {
        Self { secret, signing, added: Arc::default(), turn: Arc::default() }
    }

    /// Oldest first.
    fn all(&self) -> Vec<Signer> {
        self.signing.iter().chain(self.added.lock().iter()).cloned().collect()
    }

    /// Of the signing keys, oldest first.
    pub(crate) fn public(&self) -> Vec<PublicKey> {
        self.all().iter().map(Signer::public).collect()
    }

    /// Those that it can sign with now.
    pub(crate) fn usable(&self) -> Vec<PublicKey> {
        self.all().iter().filter(|key| key.trouble().is_none()).map(Signer::public).collect()
    }

    pub(crate) fn with_id(&self, id: KeyId) -> Option<Signer> {
        self.all().into_iter().find(|key| key.public().id() == id)
    }

    /// Tries each key that is in an HSM. Gives why the newest cannot sign, if it cannot.
    pub async fn try_out(&self) -> Option<String> {
        let keys = self.all();
        for key in keys.iter().rev() {
            key.try_out().await;
        }
        keys.last()?.trouble()
    }

    pub(crate) async fn watch(&self) -> Infallible {
        loop {
            self.try_out().await;
            sleep(TRY_EVERY).await;
        }
    }
}
