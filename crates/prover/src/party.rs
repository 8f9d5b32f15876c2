//! Small requests that reach one thread together are answered together.
//!
//! A party waits for one freshness round, so the round wakes one task on that thread, and its proofs
//! are checked side by side. Nobody waits for company: a party closes as soon as its thread has
//! read the requests that were already there.
//!
//! A party only ever gives answers. A request that meets any trouble is dropped from it and goes on
//! alone, where it is waited for, routed or refused.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use rootbook_protocol::{ProofAnswer, ProofRequest};
use thread_local::ThreadLocal;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use crate::freshness::Verdict;
use crate::prover::Prover;
use crate::proving::prove_together;

/// Enough to fill the hashing lanes twice, and few enough that their proofs stay in the cache.
const MOST_GUESTS: usize = 32;

/// Each thread's latest party.
#[derive(Default)]
pub struct Parties(ThreadLocal<RefCell<Weak<Party>>>);

/// Held by its guests, so its work ends when the last of them hangs up.
struct Party {
    door: mpsc::Sender<Guest>,
    _host: AbortOnDropHandle<()>,
}

struct Guest {
    request: ProofRequest,
    reply: oneshot::Sender<ProofAnswer>,
}

/// `None` if the request must go on alone.
pub async fn answer(prover: &Arc<Prover>, request: &ProofRequest) -> Option<ProofAnswer> {
    if !prover.is_at_hand(request) {
        return None;
    }
    let (reply, answer) = oneshot::channel();
    let _party = join(prover, Guest { request: request.clone(), reply });
    answer.await.ok()
}

fn join(prover: &Arc<Prover>, mut guest: Guest) -> Arc<Party> {
    let mut latest = prover.parties.0.get_or_default().borrow_mut();
    if let Some(party) = latest.upgrade() {
        match party.door.try_send(guest).map_err(TrySendError::into_inner) {
            Ok(()) => return party,
            Err(turned_away) => guest = turned_away,
        }
    }
    let (door, arrivals) = mpsc::channel(MOST_GUESTS);
    door.try_send(guest).expect("a new party has room");
    let _host = AbortOnDropHandle::new(tokio::spawn(host(prover.clone(), arrivals)));
    let party = Arc::new(Party { door, _host });
    *latest = Arc::downgrade(&party);
    party
}

/// Shuts the door, and waits for a guest on another thread who is halfway through it.
async fn admit<T>(mut arrivals: mpsc::Receiver<T>) -> Vec<T> {
    arrivals.close();
    let mut guests = Vec::new();
    while arrivals.recv_many(&mut guests, MOST_GUESTS).await > 0 {}
    guests
}

async fn host(prover: Arc<Prover>, arrivals: mpsc::Receiver<Guest>) {
    // Before the round is asked for, so that it begins after every guest's request arrived.
    let guests = admit(arrivals).await;
    let others = guests.len() - 1;
    let (named, newest) = guests.into_iter().partition(|guest| guest.request.batch.is_some());

    // Proved before the round, during which the oldest root could leave the window.
    let named = prove(&prover, named);
    prover.freshness.expect_company(others);
    let verdict = prover.verdict(false).await;
    for (guest, answer) in named {
        guest.send(answer, verdict);
    }
    for (guest, answer) in prove(&prover, newest) {
        // A repair may have set the server back since the round.
        let verdict = verdict.holding(answer.batch);
        guest.send(answer, verdict);
    }
}

fn prove(prover: &Prover, guests: Vec<Guest>) -> Vec<(Guest, ProofAnswer)> {
    let pin = |guest: Guest| match guest.request.batch {
        Some(batch) => Some((guest, prover.reader.pin(batch).ok()?)),
        None => Some((guest, prover.reader.newest()?)),
    };
    let pinned: Vec<_> = guests.into_iter().filter_map(pin).collect();
    let wanted: Vec<_> = pinned.iter().map(|(guest, at)| (at, &guest.request.tags[..])).collect();
    let answers = prove_together(&wanted);
    pinned
        .into_iter()
        .zip(answers)
        .filter_map(|((guest, _), answer)| Some((guest, answer?)))
        .collect()
}

impl Guest {
    fn send(self, answer: ProofAnswer, verdict: Verdict) {
        let _unless_it_hung_up =
            self.reply.send(ProofAnswer { stale: verdict == Verdict::Stale, ..answer });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_guest_who_has_a_place_when_the_door_shuts_is_not_left_outside() {
        let (door, arrivals) = mpsc::channel(MOST_GUESTS);
        door.try_send("early").unwrap();
        let place = door.try_reserve().unwrap();
        let admitting = tokio::spawn(admit(arrivals));
        door.closed().await;
        place.send("halfway");
        assert_eq!(admitting.await.unwrap(), ["early", "halfway"]);
    }
}
