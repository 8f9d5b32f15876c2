//! A request for proofs, from its admission to its answer.

use std::sync::Arc;

use rootbook_protocol::{BatchNumber, ProofAnswer, ProofRequest, SignedHeader, Tag};
use rootbook_rpc::{Refusal, Request, StatusCode, declared_bytes, query, read_body};
use tokio::time::{Instant, timeout_at};

use crate::prover::attestations::Attestation;
use crate::prover::attesting::{Age, Wait, attest};
use crate::prover::format::Format;
use crate::prover::freshness::{ALLOWED_LAG, Freshness};
use crate::prover::gate::{Gate, OwnedPass, Pass};
use crate::prover::routing::{self, Leeway};
use crate::prover::server::{Prover, catching_up};

/// Room for the most tags and their token, as indented JSON.
const BODY_LIMIT_BYTES: usize = 128 * 1024;
const SMALL_BODY_BYTES: u64 = 2048;

pub struct Admitted<'a> {
    pub request: ProofRequest,
    /// To hold until the answer has left.
    pub large: Option<OwnedPass>,
    /// Until it is proved, or waits for the store.
    under_way: Option<Pass<&'a Gate>>,
    catch_up: bool,
    arrived: Instant,
}

pub struct Checked {
    pub answer: ProofAnswer,
    pub attestation: Arc<Attestation>,
}

struct Answered {
    answer: ProofAnswer,
    /// The header that proving began under. It is kept, since its root may leave the window.
    signed: SignedHeader,
    age: Age,
}

impl<'a> Admitted<'a> {
    /// Admits a request or refuses it at once, so that overload makes no queue.
    pub async fn new(
        prover: &'a Prover,
        request: Request,
        format: Format,
    ) -> Result<Self, Refusal> {
        let arrived = Instant::now();
        prover.require_caught_up()?;
        let under_way = Some(prover.requests.enter()?);
        let large = match declared_bytes(&request) {
            Some(..=SMALL_BODY_BYTES) => None,
            Some(bytes) => Some(prover.large_requests.enter_with(format.most_tags_in(bytes))?),
            None => Some(prover.large_requests.enter_owned()?),
        };
        let catch_up = query(request.uri(), "catch_up")?.unwrap_or(false);
        let (request, token) = format.decode(&read_body(request, BODY_LIMIT_BYTES).await?)?;
        prover.tokens.require(token.as_ref(), &request.tags).await?;
        Ok(Self { request, large, under_way, catch_up, arrived })
    }

    pub async fn proof(&mut self, prover: &Prover) -> Result<ProofAnswer, Refusal> {
        let (Answered { mut answer, .. }, freshness) = self.prove(prover).await?;
        self.finish(prover, &mut answer, freshness.is_fresh());
        Ok(answer)
    }

    /// When the wait runs out, it gives the cosignatures that there are.
    pub async fn check(&mut self, prover: &Prover, wait: Wait) -> Result<Checked, Refusal> {
        let (mut checked, freshness) = self.draft_check(prover, wait).await?;
        self.finish(prover, &mut checked.answer, freshness.is_fresh());
        Ok(checked)
    }

    /// [`Self::check`], for a caller that may yet answer otherwise.
    pub async fn draft_check(
        &mut self,
        prover: &Prover,
        wait: Wait,
    ) -> Result<(Checked, Freshness), Refusal> {
        let (Answered { answer, signed, age }, freshness) = self.prove(prover).await?;
        let signed = header_of(prover, &answer, signed).ok_or_else(catching_up)?;
        let attestation = Box::pin(attest(prover, signed, age, wait, self.large.as_mut())).await?;
        Ok((Checked { answer, attestation }, freshness))
    }

    /// Every proof leaves by this, once.
    pub fn finish(&self, prover: &Prover, answer: &mut ProofAnswer, is_fresh: bool) {
        answer.stale = !is_fresh;
        prover.note_answered(answer.batch);
        prover.meters.answered(self.arrived, answer.balances.len(), answer.stale);
    }

    /// At that batch, whichever the user named. It is still to be [finished](Self::finish).
    pub async fn draft_at(
        &mut self,
        prover: &Prover,
        batch: BatchNumber,
    ) -> Result<ProofAnswer, Refusal> {
        Ok(prove_at(prover, batch, self).await?.answer)
    }

    async fn prove(&mut self, prover: &Prover) -> Result<(Answered, Freshness), Refusal> {
        let catch_up = self.catch_up;
        let proved = match self.request.batch {
            // Proved before the round, during which the oldest root could leave the window. `stale` is
            // then about this server, and not about the batch that was named.
            Some(batch) => (prove_at(prover, batch, self).await?, prover.freshness(catch_up).await),
            None => prove_newest(prover, self.request.tags.clone(), catch_up).await?,
        };
        self.under_way = None;
        Ok(proved)
    }
}

/// Another range's holder may have set the answer back from the batch that it began under.
fn header_of(prover: &Prover, answer: &ProofAnswer, first: SignedHeader) -> Option<SignedHeader> {
    let signed = if first.header.batch == answer.batch {
        first
    } else {
        prover.reader.pin(answer.batch).ok()?.published().signed
    };
    (signed.header.post_root == answer.root).then_some(signed)
}

/// At the batch that the user named: one of the latest roots, or else from the store.
async fn prove_at(
    prover: &Prover,
    batch: BatchNumber,
    admitted: &mut Admitted<'_>,
) -> Result<Answered, Refusal> {
    let Admitted { request: ProofRequest { tags, .. }, under_way, large, arrived, .. } = admitted;
    let recent = async {
        let recent = match prover.reader.pin(batch) {
            Ok(recent) => recent,
            // Boxed, like every rare wait here, so that the usual request does not carry its state.
            Err(_) => Box::pin(prover.recent_by(batch, Instant::now() + prover.batch_wait)).await?,
        };
        let signed = recent.published().signed;
        let answer = routing::prove(prover, recent, tags.clone(), Leeway::None).await?;
        Ok::<_, Refusal>(Answered { answer, signed, age: Age::Recent })
    };
    match recent.await {
        Err(refusal) if refusal.status == StatusCode::GONE => {}
        answered => return answered,
    }
    // It may take long, so it gives up its places among the recent ones.
    *under_way = None;
    let answered = Box::pin(prove_past(prover, batch, tags, large.as_mut())).await;
    if answered.as_ref().is_err_and(|refusal| refusal.status == StatusCode::SERVICE_UNAVAILABLE) {
        *large = None;
        Box::pin(prover.past.before_refusing(*arrived)).await;
    }
    answered
}

async fn prove_past(
    prover: &Prover,
    batch: BatchNumber,
    tags: &[Tag],
    large: Option<&mut OwnedPass>,
) -> Result<Answered, Refusal> {
    if let Some(pass) = large {
        let is_served = prover.past.served.pin(batch).is_some();
        let past = &prover.large_past_requests;
        pass.move_to(if is_served { &prover.large_served_requests } else { past })?;
    }
    let signed = prover.past_header(batch).await?;
    let served = prover.past.served.prove(batch, tags).await?;
    let answer = match served {
        Some(answer) => answer,
        None => prover.past.prove(signed.header, tags.to_vec()).await?,
    };
    Ok(Answered { answer, signed, age: Age::Past })
}

/// At this server's newest batch, picked after the freshness round so that it is as new as can be.
async fn prove_newest(
    prover: &Prover,
    tags: Vec<Tag>,
    catch_up: bool,
) -> Result<(Answered, Freshness), Refusal> {
    let (answered, deadline) = (prover.answered(), Instant::now() + prover.batch_wait);
    let freshness = prover.freshness(catch_up).await;
    if catch_up && let Some(ledger_at_most) = freshness.ledger_at_most() {
        // That seal may never commit, and the answer may be fresh without it.
        let _ = Box::pin(timeout_at(deadline, prover.until_held(ledger_at_most))).await;
    }
    let pinned = prover.newest()?;
    let signed = pinned.published().signed;
    let held = signed.header.batch;
    let oldest = match freshness.holding(held) {
        Freshness::Fresh { ledger_at_most } if catch_up => ledger_at_most,
        Freshness::Fresh { ledger_at_most } => ledger_at_most.saturating_sub(ALLOWED_LAG),
        Freshness::Behind { .. } | Freshness::Stale => held.saturating_sub(ALLOWED_LAG),
    };
    let answer = routing::prove(prover, pinned, tags, Leeway::BackTo(oldest.max(answered))).await?;
    // A repair, or another range's holder, may have set the answer back since the round, or to
    // before an earlier answer.
    let has_gone_back = answer.batch < answered;
    let freshness = if has_gone_back { Freshness::Stale } else { freshness.holding(answer.batch) };
    Ok((Answered { answer, signed, age: Age::Recent }, freshness))
}
