//! Whether some server answers for every key range that this one lacks.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_protocol::{BatchNumber, Tag};
use rootbook_rpc::Refusal;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::holders::Holders;
use super::share::Question;

/// Under the second that balancers and Kubernetes give a health check.
const PATIENCE: Duration = Duration::from_millis(800);
/// Anybody can ask whether a server is ready, and not each such request may reach the holders.
const LIFETIME: Duration = Duration::from_millis(250);

/// The last finding, and when it was made.
#[derive(Default)]
pub struct Reach(Mutex<Option<(Instant, Result<(), Refusal>)>>);

impl Reach {
    pub async fn require(&self, holders: &Holders, slices: Vec<usize>) -> Result<(), Refusal> {
        let mut last = self.0.lock().await;
        if let Some((_, found)) = last.as_ref().filter(|(at, _)| at.elapsed() < LIFETIME) {
            return found.clone();
        }
        let found = ask_holders(holders, slices).await;
        last.insert((Instant::now(), found)).1.clone()
    }
}

/// Over the links that users' requests take. A holder that serves says at once that it lacks the batch.
async fn ask_holders(holders: &Holders, mut unreached: Vec<usize>) -> Result<(), Refusal> {
    let holders = holders.now();
    let tags = vec![Tag([0; 32])];
    let question = &Question { batch: BatchNumber::MAX, at_least: BatchNumber::GENESIS, tags };
    let mut asked = FuturesUnordered::new();
    for holder in holders.iter().filter(|it| unreached.iter().any(|&slice| it.holds(slice))) {
        asked.push(async move { (holder, holder.ask(question).await) });
    }
    let deadline = Instant::now() + PATIENCE;
    while let Some(&first) = unreached.first() {
        let Ok(Some((holder, answer))) = timeout_at(deadline, asked.next()).await else {
            return Err(Refusal::unavailable(format!(
                "no server that holds slice {first} answers"
            )));
        };
        unreached.retain(|&slice| answer.is_err() || !holder.holds(slice));
    }
    Ok(())
}
