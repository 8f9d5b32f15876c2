//! Noticing that a server is much slower than the next, by the client library's rule and once for all
//! its users.

use std::cell::Cell;
use std::time::Duration;

use rootbook_client::prove::ProofServer;
use tokio::time::sleep;

use super::silence::LOOK_EVERY;

#[derive(Default)]
pub struct Slowness {
    is_suspected: Cell<bool>,
    is_slow: Cell<bool>,
}

impl Slowness {
    pub fn is_slow(&self) -> bool {
        self.is_slow.get()
    }

    pub fn note_call(&self, took: Duration) {
        self.is_suspected.update(|was| was || took >= ProofServer::QUIET);
    }

    /// Never ends.
    pub async fn watch(&self, server: &ProofServer, next: &ProofServer) {
        loop {
            sleep(LOOK_EVERY).await;
            if self.is_suspected.take() || self.is_slow() {
                self.is_slow.set(!server.keeps_up_with(next).await);
            }
        }
    }
}
