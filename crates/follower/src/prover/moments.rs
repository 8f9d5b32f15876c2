//! `GET /v1/moments/MS`: which batch was in force at a time.

use rootbook_protocol::{BatchNumber, Moment, SignedHeader};
use rootbook_rpc::{Refusal, Request, Response, parse, reply};
use tokio::time::timeout;

use crate::prover::attestations::Wanted;
use crate::prover::attesting::{Age, Wait, attest};
use crate::prover::past::Place;
use crate::prover::server::{Prover, catching_up};

/// How long it waits for cosignatures, unless its caller says.
const WAIT_MS: u64 = 5_000;

pub async fn answer(
    prover: &Prover,
    time_ms: &str,
    request: &Request,
) -> Result<Response, Refusal> {
    prover.require_caught_up()?;
    let wait = Wait::of(request, Wanted::ByTrustFile, WAIT_MS)?;
    let moment = match place(prover, parse(time_ms, "the time")?).await? {
        Place::UpTo(next) => {
            prover.note_answered(next.header.batch);
            let is_recent = prover.reader.pin(next.header.batch).is_ok();
            let age = if is_recent { Age::Recent } else { Age::Past };
            Moment::Settled {
                next: Box::new(attest(prover, *next, age, wait, None).await?.attested.clone()),
            }
        }
        Place::Nowhere(moment) => moment,
    };
    Ok(reply::json(&moment))
}

/// A time among the latest roots needs no store, and so no turn.
pub async fn place(prover: &Prover, time_ms: u64) -> Result<Place, Refusal> {
    let is_before = |signed: &SignedHeader| signed.header.time_ms < time_ms;
    let is_fresh = !is_before(&prover.newest()?.published().signed) || catch_up(prover).await?;
    let window = BatchNumber::each(prover.reader.window().ok_or_else(catching_up)?);
    let header_of = |batch| Some(prover.reader.pin(batch).ok()?.published().signed);
    let latest = Vec::from_iter(window.filter_map(header_of));
    match latest.split_at(latest.partition_point(is_before)) {
        ([.., last], [next, ..]) if last.header.batch + 1 == next.header.batch => {
            Ok(Place::UpTo(Box::new(*next)))
        }
        (_, [later, ..]) => prover.past.place(time_ms, *later).await,
        ([.., newest], []) if is_fresh => {
            prover.note_answered(newest.header.batch);
            Ok(Place::Nowhere(Moment::Unsettled { newest: newest.header.into() }))
        }
        // Another server may well have a later batch.
        _ => Err(Refusal::unavailable("this proof server is stale, and has no batch since then")),
    }
}

/// Waits a while for all that is published by now, and says whether the server is then fresh.
pub async fn catch_up(prover: &Prover) -> Result<bool, Refusal> {
    let _waiting = prover.root_waits.enter()?;
    let freshness = prover.freshness(true).await;
    if let Some(published) = freshness.ledger_at_most() {
        // That seal may never commit.
        let _ = timeout(prover.batch_wait, prover.until_held(published)).await;
    }
    Ok(freshness.holding(prover.newest()?.published().batch()).is_fresh())
}
