//! `POST /v1/checks?cosigned=true`: a check under the newest root that has its cosignatures.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rootbook_protocol::{BatchNumber, Header};
use rootbook_replica::Pinned;
use rootbook_rpc::Refusal;
use tokio::time::Instant;

use crate::prover::answering::{Admitted, Checked};
use crate::prover::attestations::Attestation;
use crate::prover::attesting::{Age, Wait, attest};
use crate::prover::routing::{self, Leeway};
use crate::prover::server::Prover;

/// One of the latest roots, with all the cosignatures that are wanted.
struct Cosigned {
    pinned: Pinned,
    attestation: Arc<Attestation>,
}

impl Cosigned {
    fn batch(&self) -> BatchNumber {
        self.pinned.published().batch()
    }
}

/// Also says how many later batches this server has. If there are any, the answer is stale.
///
/// It waits for the newest root's cosignatures as any check does. With no cosigned root among the
/// latest, it goes back to a served pin, or else gives what any check would.
pub async fn check(
    prover: &Prover,
    admitted: &mut Admitted<'_>,
    wait: Wait,
) -> Result<(Checked, u64), Refusal> {
    if admitted.request.batch.is_some() {
        return Err(Refusal::bad_request("name a batch or ask for cosigned=true, and not both"));
    }
    let newest = *prover.newest()?.published().header();
    match newest_cosigned(prover, newest.batch, wait) {
        Some(earlier) if is_hopeless(prover, earlier.batch() + 1, &newest, wait) => {
            return under(prover, earlier, admitted).await;
        }
        Some(_) => {}
        None => {
            if let Some(checked) = under_pin(prover, &newest, admitted, wait).await? {
                return stale(prover, checked, admitted);
            }
        }
    }
    let checked = admitted.check(prover, wait).await;
    let before = match &checked {
        Ok(checked) if checked.attestation.meets(wait.wanted) => None,
        Ok(checked) => checked.answer.batch.checked_sub(1),
        // As when too many are waiting.
        Err(_) => newest.batch.checked_sub(1),
    };
    match before.and_then(|before| newest_cosigned(prover, before, wait)) {
        Some(earlier) => under(prover, earlier, admitted).await,
        None => Ok((checked?, 0)),
    }
}

fn newest_cosigned(prover: &Prover, last: BatchNumber, wait: Wait) -> Option<Cosigned> {
    let oldest = *prover.reader.window()?.start();
    oldest.through(last).rev().find_map(|batch| {
        let pinned = prover.reader.pin(batch).ok()?;
        let signed = pinned.published().signed;
        let handovers = prover.handovers.leading_to(&signed.header).now_or_never()?;
        let attestation = prover.attestations.now(&signed, &handovers);
        attestation.meets(wait.wanted).then_some(Cosigned { pinned, attestation })
    })
}

/// Whether the auditors are further behind than the caller would wait, going by the first batch that
/// they owe. So while they are away, nobody waits.
fn is_hopeless(prover: &Prover, owed: BatchNumber, newest: &Header, wait: Wait) -> bool {
    let owed = prover.reader.pin(owed).map(|owed| *owed.published().header());
    owed.is_ok_and(|owed| {
        owed.batch <= newest.batch
            && Duration::from_millis(newest.time_ms.saturating_sub(owed.time_ms)) >= wait.longest
    })
}

/// A stale answer needs no word from the ledger.
async fn under(
    prover: &Prover,
    Cosigned { pinned, attestation }: Cosigned,
    admitted: &Admitted<'_>,
) -> Result<(Checked, u64), Refusal> {
    let tags = admitted.request.tags.clone();
    let proved = routing::prove(prover, pinned, tags, Leeway::None).await;
    // The user named no batch, so none is too old or still to come.
    let answer = proved.map_err(|refusal| Refusal::unavailable(refusal.message))?;
    stale(prover, Checked { answer, attestation }, admitted)
}

/// Under the latest served pin that has its cosignatures, if the auditors owe every root in memory.
/// Any other past batch would have to be rebuilt, and a crowd there would only be refused.
async fn under_pin(
    prover: &Prover,
    newest: &Header,
    admitted: &mut Admitted<'_>,
    wait: Wait,
) -> Result<Option<Checked>, Refusal> {
    let oldest = prover.reader.window().map(|window| *window.start());
    let oldest = oldest.filter(|_| prover.reader.holds_full_window());
    let Some(oldest) = oldest.filter(|&oldest| is_hopeless(prover, oldest, newest, wait)) else {
        return Ok(None);
    };
    let at_once = Wait { deadline: Instant::now(), ..wait };
    for signed in prover.past.served.headers_before(oldest) {
        let attested = attest(prover, signed, Age::Past, at_once, None).await;
        let Some(attestation) = attested.ok().filter(|it| it.meets(wait.wanted)) else { continue };
        if let Some(pass) = &mut admitted.large {
            pass.move_to(&prover.large_served_requests)?;
        }
        let proved = prover.past.served.prove(signed.header.batch, &admitted.request.tags);
        if let Some(answer) = proved.await? {
            return Ok(Some(Checked { answer, attestation }));
        }
    }
    Ok(None)
}

fn stale(
    prover: &Prover,
    mut checked: Checked,
    admitted: &Admitted<'_>,
) -> Result<(Checked, u64), Refusal> {
    checked.answer.stale = true;
    admitted.count(prover, &checked.answer);
    let behind = prover.newest()?.published().batch().saturating_since(checked.answer.batch);
    Ok((checked, behind))
}
