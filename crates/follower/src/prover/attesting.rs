//! Gathers what vouches for a header: its cosignatures, and the changes of key that lead to it.

use std::time::Duration;

use futures::FutureExt;
use rootbook_protocol::{Attested, Cosignature, Header, SignedHeader, Trust};
use rootbook_rpc::{Refusal, Request, query};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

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

/// The cosignatures that a caller waits for.
#[derive(Clone, Copy)]
pub enum Wanted {
    Cosigners(usize),
    /// Those that this server's own trust file demands.
    ByTrustFile,
}

impl Wanted {
    fn is_met(self, trust: &Trust, header: &Header, held: &[Cosignature]) -> bool {
        match self {
            Self::Cosigners(count) => held.len() >= count && trust.cosigners(header, held) >= count,
            Self::ByTrustFile => trust.count_cosigners(header, held).is_ok(),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Wait {
    wanted: Wanted,
    pub deadline: Instant,
}

impl Wait {
    /// From `?cosigners=K&wait_ms=W`, with the route's defaults for what is left out.
    pub fn of(request: &Request, wanted: Wanted, wait_ms: u64) -> Result<Self, Refusal> {
        let wanted = query(request.uri(), "cosigners")?.map_or(wanted, Wanted::Cosigners);
        let wait_ms = query(request.uri(), "wait_ms")?.unwrap_or(wait_ms).min(LONGEST_WAIT_MS);
        Ok(Self { wanted, deadline: Instant::now() + Duration::from_millis(wait_ms) })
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
) -> Result<Attested, Refusal> {
    let header = &signed.header;
    let handovers = timeout(prover.batch_wait, prover.handovers.leading_to(header)).await;
    let handovers = handovers.map_err(|_| catching_up())?;
    let cosignatures = match age {
        Age::Recent => recent(prover, header, wait, large).await?,
        Age::Past => Box::pin(past(prover, header, wait)).await?,
    };
    Ok(Attested { header: signed, handovers, cosignatures })
}

async fn recent(
    prover: &Prover,
    header: &Header,
    wait: Wait,
    large: Option<&mut OwnedPass>,
) -> Result<Vec<Cosignature>, Refusal> {
    let is_enough = |held: &[Cosignature]| wait.wanted.is_met(&prover.trust.borrow(), header, held);
    let store = &prover.cosignature_store;
    let mut enough = std::pin::pin!(store.wait_for(header, is_enough));
    let held = match enough.as_mut().now_or_never() {
        Some(held) => held,
        None if Instant::now() >= wait.deadline => store.cosignatures(header),
        None => {
            // Only now, so that a crowd that awaits slow auditors keeps nobody from older roots.
            let _waiting = prover.root_waits.enter()?;
            if let Some(pass) = large {
                *pass = prover.large_waits.enter_owned()?;
            }
            timeout_at(wait.deadline, enough).await.unwrap_or_else(|_| store.cosignatures(header))
        }
    };
    Ok(held)
}

/// Late ones reach this server's memory some seconds before they reach the store.
async fn past(prover: &Prover, header: &Header, wait: Wait) -> Result<Vec<Cosignature>, Refusal> {
    loop {
        let Cosigned { checked: mut held, doubt } = prover.past.cosignatures(*header).await?;
        held.extend(prover.cosignature_store.cosignatures(header));
        held.sort_by_key(|one| (one.auditor, one.signature.0));
        held.dedup();
        let is_met = |wanted: Wanted| wanted.is_met(&prover.trust.borrow(), header, &held);
        if is_met(wait.wanted) || Instant::now() >= wait.deadline {
            // Too few would tell the user that the auditors never signed.
            let is_short = !is_met(wait.wanted) || !is_met(Wanted::ByTrustFile);
            return doubt.filter(|_| is_short).map_or(Ok(held), Err);
        }
        let _waiting = prover.root_waits.enter()?;
        sleep_until(wait.deadline.min(Instant::now() + STORE_PAUSE)).await;
    }
}
