//! The checks at the end of a run, once the load has stopped.

use std::sync::Arc;
use std::time::Duration;

use rootbook_client::prove::{FetchError, ProofServer};
use rootbook_protocol::{BatchNumber, Subtree};
use tokio::time::{Instant, sleep};

use super::shared::{Shared, oldest_provable};
use crate::oracle::Failure;
use crate::recompute::recompute;

/// How long a proof server gets to come up or catch up.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const SLOTS_A_BATCH: usize = 8;

/// The model's tree at `head`, which must have the root that the cluster gave.
pub async fn check_root(shared: &Arc<Shared>, head: BatchNumber) -> Subtree {
    let owner = shared.clone();
    let work = move || recompute(&owner.oracle.model.at(head.0).expect("the model keeps the head"));
    let tree = tokio::task::spawn_blocking(work).await.expect("hashing does not panic");
    if let Err(what) = shared.oracle.observe_root(head, tree.root(), "the model") {
        shared.record(|tally| tally.wrong(what));
    }
    tree
}

pub fn check_chain(shared: &Shared) {
    if let Err(what) = shared.oracle.check_chain() {
        shared.record(|tally| tally.wrong(what));
    }
}

/// Asks each live proof server for every root in the window. Returns the fewest that one proved.
pub async fn prove_window(shared: &Shared, head: BatchNumber) -> u64 {
    let counts = shared.servers.iter().map(|server| provable_roots(shared, server, head));
    futures::future::join_all(counts).await.into_iter().flatten().min().unwrap_or(0)
}

/// `None` if the server is not there at all.
async fn provable_roots(shared: &Shared, server: &ProofServer, head: BatchNumber) -> Option<u64> {
    let deadline = Instant::now() + PATIENCE;
    let mut proved = 0;
    for batch in oldest_provable(head).through(head).rev() {
        let slots = shared.telling_slots(batch, SLOTS_A_BATCH);
        while let Err(failure) = shared.oracle.prove(server, Some(batch), &slots).await {
            let what =
                format!("at the end, {} did not prove batch {batch}: {failure}", server.url());
            match failure {
                // A batch that was given up on may have been saved since, and moved the window.
                Failure::Fetch(FetchError::TooOld(_)) if head < shared.schedule.last => {}
                Failure::Wrong(_) | Failure::Fetch(FetchError::TooOld(_)) => {
                    shared.record(|tally| tally.wrong(what));
                }
                Failure::Fetch(FetchError::Failed(_)) if proved == 0 => {
                    shared.record(|tally| tally.trouble(what));
                    return None;
                }
                _ if Instant::now() < deadline => {
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
                _ => shared.record(|tally| tally.trouble(what)),
            }
            return Some(proved);
        }
        proved += 1;
    }
    Some(proved)
}
