//! The members' port: status, totals, whole past batches, and other servers' shares of a proof.

use std::sync::Arc;

use rootbook_rpc::{Refusal, Request, Response, Route, Transport, parse, reply};

use crate::prover::routing::serve_shares;
use crate::prover::server::Prover;

pub async fn handle(
    prover: Arc<Prover>,
    transport: Transport,
    request: Request,
) -> Result<Response, Refusal> {
    let uri = request.uri().clone();
    match Route::find(request.method(), uri.path())? {
        (Route::Status, _) => Ok(reply::json(&prover.status(transport.name()).await)),
        (Route::Shares, _) => serve_shares(prover, request),
        (Route::Totals, _) => prover.totals.answer(&prover, request).await,
        (Route::Pins, _) => Ok(reply::json(&prover.past.snapshots().await?)),
        (Route::Pin, [batch, ..]) => {
            Ok(reply::bytes(prover.past.front(parse(batch, "the batch")?).await?))
        }
        (Route::PinSlice, [batch, slice, ..]) => {
            let chunks = prover.past.slice(parse(batch, "the batch")?, parse(slice, "the slice")?);
            Ok(reply::stream(chunks.await?))
        }
        _ => Err(Refusal::no_route()),
    }
}
