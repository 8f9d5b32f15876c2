//! `POST /v1/checks?cosigned=true`: a check under the newest root that has its cosignatures.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rootbook_protocol::{BatchNumber, Header, SignedHeader};
use rootbook_rpc::Refusal;
use tokio::time::{Instant, timeout};

use crate::prover::answering::{Admitted, Checked};
use crate::prover::attestations::{Attestation, Wanted};
use crate::prover::attesting::{Age, Wait, attest};
use crate::prover::format::Lag;
use crate::prover::server::Prover;

/// How long the store may keep a user from a served pin.
const STORE_PATIENCE: Duration = Duration::from_secs(1);

/// It waits for the newest root's cosignatures as any check does, and then goes back to the newest root
/// that has them. If it finds none, it gives what any check would.
pub async fn check(
    prover: &Prover,
    admitted: &mut Admitted<'_>,
    wait: Wait,
) -> Result<(Checked, Lag), Refusal> {
    if admitted.request.batch.is_some() {
        return Err(Refusal::bad_request("name a batch or ask for cosigned=true, and not both"));
    }
    let (mut checked, was_newest) = newest_cosigned(prover, admitted, wait).await?;
    let behind = prover.newest()?.published().batch().saturating_since(checked.answer.batch);
    admitted.finish(prover, &mut checked.answer, was_newest && behind == 0);
    Ok((checked, Lag { behind, was_newest }))
}

/// Also says whether it was the newest of all.
async fn newest_cosigned(
    prover: &Prover,
    admitted: &mut Admitted<'_>,
    wait: Wait,
) -> Result<(Checked, bool), Refusal> {
    let newest = *prover.newest()?.published().header();
    let is_hopeless = is_hopeless(prover, &newest, wait);
    if is_hopeless && let Some(earlier) = go_back(prover, newest.batch, admitted, wait).await? {
        return Ok((earlier, false));
    }
    let checked = admitted.draft_check(prover, wait).await;
    let before = match &checked {
        Ok((checked, _)) if is_hopeless || checked.attestation.meets(wait.wanted) => None,
        Ok((checked, _)) => checked.answer.batch.checked_sub(1),
        // As when too many are waiting.
        Err(_) => newest.batch.checked_sub(1),
    };
    if let Some(before) = before
        && let Some(earlier) = go_back(prover, before, admitted, wait).await?
    {
        return Ok((earlier, false));
    }
    let (checked, freshness) = checked?;
    let was_newest = freshness.ledger_at_most().is_some_and(|it| it <= checked.answer.batch);
    Ok((checked, was_newest))
}

/// Whether the auditors are further behind than the caller would wait, going by the first of the latest
/// roots that they owe. So while they are away, nobody waits.
fn is_hopeless(prover: &Prover, newest: &Header, wait: Wait) -> bool {
    let owed = match in_memory(prover, newest.batch, wait.wanted) {
        Some(cosigned) => Some(batch_of(&cosigned) + 1),
        None => oldest_after_others(prover),
    };
    let owed = owed.and_then(|owed| Some(*prover.reader.pin(owed).ok()?.published().header()));
    owed.is_some_and(|owed| {
        owed.batch <= newest.batch
            && Duration::from_millis(newest.time_ms.saturating_sub(owed.time_ms)) >= wait.longest
    })
}

/// Under the newest cosigned root up to `last`. A stale answer needs no word from the ledger.
async fn go_back(
    prover: &Prover,
    last: BatchNumber,
    admitted: &mut Admitted<'_>,
    wait: Wait,
) -> Result<Option<Checked>, Refusal> {
    if let Some(recent) = in_memory(prover, last, wait.wanted) {
        return under(prover, recent, admitted).await.map(Some);
    }
    let Some(oldest) = oldest_after_others(prover) else { return Ok(None) };
    let at_once = Wait { deadline: Instant::now(), ..wait };
    let pin = served_pin(prover, oldest, at_once).await;
    let stored = Box::pin(in_store(prover, oldest, at_once));
    let stored = match pin {
        Some(_) => timeout(STORE_PATIENCE, stored).await.ok().flatten(),
        None => stored.await,
    };
    let stored = stored.filter(|it| Some(batch_of(it)) > pin.as_deref().map(batch_of));
    // That one has to be rebuilt, so a crowd there may be refused.
    let mut checked = Ok(None);
    for attestation in stored.into_iter().chain(pin) {
        checked = under(prover, attestation, admitted).await.map(Some);
        if checked.is_ok() {
            break;
        }
    }
    checked
}

async fn under(
    prover: &Prover,
    attestation: Arc<Attestation>,
    admitted: &mut Admitted<'_>,
) -> Result<Checked, Refusal> {
    let proved = admitted.draft_at(prover, batch_of(&attestation)).await;
    // The user named no batch, so none is too old or still to come.
    let answer = proved.map_err(|refusal| Refusal::unavailable(refusal.message))?;
    Ok(Checked { answer, attestation })
}

fn in_memory(prover: &Prover, last: BatchNumber, wanted: Wanted) -> Option<Arc<Attestation>> {
    let oldest = *prover.reader.window()?.start();
    oldest.through(last).rev().find_map(|batch| {
        let signed = prover.reader.pin(batch).ok()?.published().signed;
        let handovers = prover.handovers.leading_to(&signed.header).now_or_never()?;
        Some(prover.attestations.now(&signed, &handovers)).filter(|it| it.meets(wanted))
    })
}

async fn in_store(prover: &Prover, oldest: BatchNumber, wait: Wait) -> Option<Arc<Attestation>> {
    let slicing = prover.newest().ok()?.published().header().slicing;
    let batch = prover.last_cosigned.before(oldest, wait.wanted, slicing).await?;
    if_cosigned(prover, prover.past_header(batch).await.ok()?, wait).await
}

async fn served_pin(prover: &Prover, oldest: BatchNumber, wait: Wait) -> Option<Arc<Attestation>> {
    for signed in prover.past.served.headers_before(oldest) {
        if let Some(attestation) = if_cosigned(prover, signed, wait).await {
            return Some(attestation);
        }
    }
    None
}

async fn if_cosigned(prover: &Prover, past: SignedHeader, wait: Wait) -> Option<Arc<Attestation>> {
    attest(prover, past, Age::Past, wait, None).await.ok().filter(|it| it.meets(wait.wanted))
}

/// The oldest of the latest roots, if earlier ones have left them.
fn oldest_after_others(prover: &Prover) -> Option<BatchNumber> {
    let oldest = *prover.reader.window()?.start();
    (oldest > BatchNumber::GENESIS && prover.reader.holds_full_window()).then_some(oldest)
}

fn batch_of(attestation: &Attestation) -> BatchNumber {
    attestation.attested.header.header.batch
}
