//! Requests for proofs, which go in the record.

use rootbook_checker::Rule;
use rootbook_checker::record::{Ask, Reply, Setup};
use rootbook_checker::spec::tag_of;
use rootbook_client::prove::{FetchError, ProofServer};
use rootbook_protocol::{BatchNumber, Encoded, ProofRequest, Tag};
use rootbook_workload::Slot;

use crate::clock::now;
use crate::observer::since;
use crate::world::World;

/// Gives whether the answer was stale.
pub async fn prove(
    world: &World,
    name: &str,
    server: &ProofServer,
    batch: Option<u64>,
    slots: Vec<Slot>,
) -> Result<bool, FetchError> {
    let asked_at = now();
    let tags = tags_of(world, &slots);
    let answer = server.fetch(&ProofRequest { batch: batch.map(BatchNumber), tags }).await;
    if let (Err(FetchError::TooOld(_)), Some(batch)) = (&answer, batch) {
        require_let_go(world, name, batch);
    }
    let reply = match &answer {
        Ok(answer) => Reply::Raw(answer.encode()),
        Err(FetchError::TooOld(words)) => Reply::Refused(410, words.clone()),
        Err(FetchError::NotYet(words)) => Reply::Refused(404, words.clone()),
        Err(FetchError::Unavailable(words)) => Reply::Refused(503, words.clone()),
        Err(FetchError::Failed(error)) => {
            error.status().map_or(Reply::Silence, |it| Reply::Refused(it.into(), error.to_string()))
        }
    };
    let (prover, span) = (name.to_owned(), since(asked_at));
    world.observer.lock().asks.push(Ask { prover, slots, batch, catch_up: false, span, reply });
    Ok(answer?.stale)
}

pub fn tags_of(world: &World, slots: &[Slot]) -> Vec<Tag> {
    let Setup { books, secret, .. } = &world.setup;
    slots.iter().map(|&slot| Tag(tag_of(books, secret, slot))).collect()
}

/// For a batch that `who` has said is gone for good.
pub fn require_let_go(world: &World, who: &str, batch: u64) {
    if !world.chronicle().let_go.contains(&batch) {
        let detail = format!("{who} says that batch {batch} is gone, though it is kept");
        world.observer.lock().fail(Rule::HistoryLost, detail);
    }
}
