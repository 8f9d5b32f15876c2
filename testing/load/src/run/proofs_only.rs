//! A run that only asks for proofs, beside another generator that submits.
//!
//! Batches follow from the seed alone, so this one makes them too, for its own model. It learns
//! how far the ledger has got as any user can, from the signed headers that proof servers give.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures::executor::block_on;
use rootbook_client::prove::ProofServer;
use rootbook_protocol::BatchNumber;

use super::shared::Shared;
use crate::oracle::Failure;
use crate::recipe::Recipe;

/// How many batches the model is ahead of the newest header, so that no answer waits for it.
pub const MODEL_LEAD: u64 = 8;
/// How long a proof server is asked to wait for the next header.
const WAIT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub fn start(shared: &Arc<Shared>, recipe: Recipe) {
    // All at once, or the model would stand still whenever it was a silent server's turn.
    for server in &shared.servers {
        let following = follow_headers(shared.clone(), server.clone());
        tokio::spawn(shared.stop.clone().run_until_cancelled_owned(following));
    }
    let shared = shared.clone();
    thread::spawn(move || {
        let model = &shared.oracle.model;
        let is_due = || shared.until_published(BatchNumber(model.newest_batch() + 1 - MODEL_LEAD));
        while block_on(shared.stop.run_until_cancelled(is_due())).is_some() {
            recipe.extend(model).expect("the batch before had its traffic, and so has this");
            model.forget_before(shared.published().saturating_sub(shared.remembered_batches()).0);
        }
    });
}

async fn follow_headers(shared: Arc<Shared>, server: ProofServer) {
    loop {
        match observe_next(&shared, &server).await {
            Ok(()) => {}
            Err(Failure::Wrong(what)) => return shared.record(|tally| tally.wrong(what)),
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}

async fn observe_next(shared: &Shared, server: &ProofServer) -> Result<(), Failure> {
    let attested = match server.root(Some(shared.published() + 1), 0, WAIT).await {
        Ok(next) => next,
        // We may have fallen out of its window.
        Err(_) => server.root(None, 0, Duration::ZERO).await?,
    };
    let batch = attested.header.header.batch;
    shared.oracle.observe_header(batch, &attested).map_err(Failure::Wrong)?;
    shared.note_published(batch);
    Ok(())
}
