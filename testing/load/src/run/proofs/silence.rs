//! Noticing that a server has fallen silent, by the client library's rule and once for all its users.

use std::cell::Cell;
use std::time::Duration;

use rootbook_client::prove::ProofServer;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Silence {
    /// Since when the server has owed an answer, if it does.
    owed_since: Cell<Option<Instant>>,
    is_silent: Cell<bool>,
    fallen: Notify,
}

impl Silence {
    pub fn is_silent(&self) -> bool {
        self.is_silent.get()
    }

    /// Gives up on `call` if the server falls silent meanwhile.
    pub async fn unless_fallen<T>(&self, call: impl Future<Output = T>) -> Option<T> {
        if self.owed_since.get().is_none() {
            self.owed_since.set(Some(Instant::now()));
        }
        tokio::select! {
            biased;
            ended = call => {
                self.owed_since.set(None);
                Some(ended)
            }
            () = self.fallen.notified() => None,
        }
    }

    /// Never ends. A silent server is back once it is ready.
    pub async fn watch(&self, server: &ProofServer) {
        loop {
            sleep(LOOK_EVERY).await;
            if self.owed_since.get().is_none_or(|since| since.elapsed() < ProofServer::QUIET) {
                continue;
            }
            self.owed_since.set(None);
            if server.shows_life().await {
                continue;
            }
            self.is_silent.set(true);
            self.fallen.notify_waiters();
            while server.ready().await.is_err() {
                sleep(LOOK_EVERY).await;
            }
            self.is_silent.set(false);
        }
    }
}
