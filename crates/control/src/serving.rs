//! Waiting for the proof servers to take up a served pin, or to let it go.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rootbook_follower::prover::Serving;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Peer, Role, Route};
use tokio::time::{Instant, sleep};

use crate::Control;

const PAUSE: Duration = Duration::from_millis(200);
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
/// For a server that is silent, or that keeps failing.
const PATIENCE: Duration = Duration::from_secs(30);
const NOTE_PAUSE: Duration = Duration::from_secs(10);

async fn ask(server: &Peer, batch: BatchNumber) -> Serving {
    let call = server.get(&Route::Served.with(&[&batch])).timeout(ANSWER_PATIENCE);
    call.json().await.unwrap_or_else(|error| Serving::Failing { reason: error.to_string() })
}

/// Whether it serves. One that is set to serve no pin does not, and that is no failure.
async fn until_settled(
    server: &Peer,
    batch: BatchNumber,
    progress: impl Fn(&str, u8),
) -> Result<bool, String> {
    let name = server.name();
    let mut advanced = Instant::now();
    let mut noted = Instant::now();
    let mut copied = 0;
    loop {
        let trouble = match ask(server, batch).await {
            Serving::Ready => return Ok(true),
            Serving::Declined => return Ok(false),
            Serving::NoRoom { reason } => return Err(format!("{name} has no room: {reason}")),
            Serving::Failing { reason } => Some(reason),
            Serving::Unasked => Some("it has not read the order in the store".into()),
            Serving::Copying { percent } => {
                copied = percent;
                advanced = Instant::now();
                None
            }
        };
        if let Some(trouble) = trouble.filter(|_| advanced.elapsed() > PATIENCE) {
            return Err(format!("{name}: {trouble}"));
        }
        if noted.elapsed() > NOTE_PAUSE {
            noted = Instant::now();
            progress(name, copied);
        }
        sleep(PAUSE).await;
    }
}

impl Control {
    /// Gives the names of the servers that serve `batch`. Now and then it tells `progress` what percent
    /// one has copied.
    pub async fn until_served(
        &self,
        batch: BatchNumber,
        progress: impl Fn(&str, u8),
    ) -> Result<Vec<String>> {
        let servers = self.transport()?.peers(Role::Prover);
        let outcomes = join_all(servers.iter().map(|it| until_settled(it, batch, &progress))).await;
        let mut serving = Vec::new();
        let mut failures = Vec::new();
        for (server, outcome) in servers.iter().zip(outcomes) {
            match outcome {
                Ok(is_serving) => serving.extend(is_serving.then(|| server.name().to_owned())),
                Err(failure) => failures.push(failure),
            }
        }
        let stands = format!(
            "The pin stands, and each server serves it once it can, until `rootbook unpin --batch {batch} --serving`"
        );
        ensure!(
            failures.is_empty(),
            "batch {batch} is not served by every proof server. {}. {stands}",
            failures.join(". ")
        );
        ensure!(
            !serving.is_empty(),
            "no proof server serves pins: each has `settings.served.index_mib = 0`. {stands}"
        );
        Ok(serving)
    }

    /// Has each proof server look at the policy now. One that is silent finds out by itself.
    pub async fn tell_servers_about(&self, batch: BatchNumber) -> Result<()> {
        let servers = self.transport()?.peers(Role::Prover);
        join_all(servers.iter().map(|server| ask(server, batch))).await;
        Ok(())
    }
}
