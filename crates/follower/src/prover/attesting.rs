//! Gathers what vouches for a header: its cosignatures, and the changes of key that lead to it.

use std::sync::Arc;
use std::time::Duration;

use rootbook_protocol::{Attested, SignedHeader};
use rootbook_rpc::{Refusal, Request, query};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::prover::attestations::{Attestation, Wanted};
use crate::prover::gate::OwnedPass;
use crate::prover::past::Cosigned;
use crate::prover::server::{Prover, catching_up};

const LONGEST_WAIT_MS: u64 = 10_000;
const STORE_PAUSE: Duration = Duration::from_millis(250);

/// Whether a header is one of the latest roots, or came from the store.
#[derive(Clone, Copy)]
pub enum Age {
    Recent,
    Past,
}

#[derive(Clone, Copy)]
pub struct Wait {
    pub wanted: Wanted,
    pub longest: Duration,
    pub deadline: Instant,
}

impl Wait {
    /// From `?cosigners=K&wait_ms=W`, with the route's defaults for what is left out.
    pub fn of(request: &Request, wanted: Wanted, wait_ms: u64) -> Result<Self, Refusal> {
        let wanted = query(request.uri(), "cosigners")?.map_or(wanted, Wanted::Cosigners);
        let wait_ms = query(request.uri(), "wait_ms")?.unwrap_or(wait_ms).min(LONGEST_WAIT_MS);
        let longest = Duration::from_millis(wait_ms);
        Ok(Self { wanted, longest, deadline: Instant::now() + longest })
    }

    /// Whether whoever asks the same later could do with this answer, though more may sign.
    pub fn is_settled_by(&self, attestation: &Attestation) -> bool {
        self.wanted != Wanted::Cosigners(0)
            && attestation.meets(self.wanted)
            && attestation.meets(Wanted::ByTrustFile)
    }
}

/// When the wait runs out, it gives the cosignatures that there are. A `large` request that has to
/// wait swaps its place for one among the waiting, so that absent auditors keep no others out.
pub async fn attest(
    prover: &Prover,
    signed: SignedHeader,
    age: Age,
    wait: Wait,
    large: Option<&mut OwnedPass>,
) -> Result<Arc<Attestation>, Refusal> {
    let handovers = timeout(prover.batch_wait, prover.handovers.leading_to(&signed.header)).await;
    let handovers = handovers.map_err(|_| catching_up())?;
    match age {
        Age::Recent => recent(prover, &signed, &handovers, wait, large).await,
        Age::Past => Box::pin(past(prover, signed, handovers, wait)).await,
    }
}

async fn recent(
    prover: &Prover,
    signed: &SignedHeader,
    handovers: &[SignedHeader],
    wait: Wait,
    large: Option<&mut OwnedPass>,
) -> Result<Arc<Attestation>, Refusal> {
    let now = || prover.attestations.now(signed, handovers);
    let held = now();
    if held.meets(wait.wanted) || Instant::now() >= wait.deadline {
        return Ok(held);
    }
    // Only now, so that a crowd that awaits slow auditors keeps nobody from older roots.
    let _waiting = prover.root_waits.enter()?;
    if let Some(pass) = large {
        pass.move_to(&prover.large_waits)?;
    }
    let enough = prover.attestations.once_met(signed, handovers, wait.wanted);
    Ok(timeout_at(wait.deadline, enough).await.unwrap_or_else(|_| now()))
}

/// Late ones reach this server's memory some seconds before they reach the store.
async fn past(
    prover: &Prover,
    signed: SignedHeader,
    handovers: Vec<SignedHeader>,
    wait: Wait,
) -> Result<Arc<Attestation>, Refusal> {
    loop {
        let Cosigned { checked: mut cosignatures, doubt } =
            prover.past.cosignatures(signed.header).await?;
        cosignatures.extend(prover.cosignature_store.cosignatures(&signed.header));
        cosignatures.sort_by_key(|one| (one.auditor, one.signature.0));
        cosignatures.dedup();
        let attested = Attested { header: signed, handovers: handovers.clone(), cosignatures };
        let held = prover.attestations.of_past(attested);
        if held.meets(wait.wanted) || Instant::now() >= wait.deadline {
            // Too few would tell the user that the auditors never signed.
            let is_short = !held.meets(wait.wanted) || !held.meets(Wanted::ByTrustFile);
            return doubt.filter(|_| is_short).map_or(Ok(held), Err);
        }
        let _waiting = prover.root_waits.enter()?;
        sleep_until(wait.deadline.min(Instant::now() + STORE_PAUSE)).await;
    }
}
