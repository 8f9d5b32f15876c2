//! `POST /v1/checks?cosigned=true`: a check under the newest root that has its cosignatures.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rootbook_protocol::{BatchNumber, Header};
use rootbook_replica::Pinned;
use rootbook_rpc::Refusal;

use crate::prover::answering::{Admitted, Checked};
use crate::prover::attestations::Attestation;
use crate::prover::attesting::Wait;
use crate::prover::routing::{self, Leeway};
use crate::prover::server::Prover;

/// One of the latest roots, with all the cosignatures that are wanted.
struct Cosigned {
    pinned: Pinned,
    attestation: Arc<Attestation>,
}

/// Also says how many later batches this server has. If there are any, the answer is stale.
///
/// It waits for the newest root's cosignatures as any check does. With no cosigned root among the
/// latest, it gives what any check would.
pub async fn check(
    prover: &Prover,
    admitted: &mut Admitted<'_>,
    wait: Wait,
) -> Result<(Checked, u64), Refusal> {
    if admitted.request.batch.is_some() {
        return Err(Refusal::bad_request("name a batch or ask for cosigned=true, and not both"));
    }
    let newest = *prover.newest()?.published().header();
    let earlier = newest_cosigned(prover, newest.batch, wait);
    if let Some(earlier) = earlier.filter(|it| is_hopeless(prover, it, &newest, wait)) {
        return under(prover, earlier, admitted).await;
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
fn is_hopeless(prover: &Prover, cosigned: &Cosigned, newest: &Header, wait: Wait) -> bool {
    let owed = prover.reader.pin(cosigned.pinned.published().batch() + 1);
    let owed = owed.map(|owed| *owed.published().header());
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
    let mut answer = proved.map_err(|refusal| Refusal::unavailable(refusal.message))?;
    answer.stale = true;
    admitted.count(prover, &answer);
    let behind = prover.newest()?.published().batch().saturating_since(answer.batch);
    Ok((Checked { answer, attestation }, behind))
}
