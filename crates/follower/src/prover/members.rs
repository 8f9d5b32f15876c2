//! The members' port: status, totals, whole past batches, and other servers' shares of a proof.

use std::sync::Arc;

use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Refusal, Request, Response, Route, Transport, parse, query, reply};

use crate::prover::held::{self, Held, Records};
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
        (Route::LinkKeys, _) => Ok(prover.tokens.keys()),
        (Route::Shares, _) => serve_shares(prover, request),
        (Route::Totals, _) => totals(&prover, query(&uri, "from")?).await,
        (Route::Pins, _) => Ok(reply::json(&prover.past.snapshots().await?)),
        (Route::Pin, [batch, ..]) => {
            Ok(reply::bytes(prover.past.front(parse(batch, "the batch")?).await?))
        }
        (Route::PinSlice, [batch, slice, ..]) => {
            let chunks = prover.past.slice(parse(batch, "the batch")?, parse(slice, "the slice")?);
            Ok(reply::stream(chunks.await?))
        }
        (Route::Served, [batch, ..]) => {
            Ok(reply::json(&prover.past.served.state_of(parse(batch, "the batch")?).await))
        }
        (Route::Held, _) => Ok(reply::json(&Held {
            batches: prover.reader.window(),
            saved: held::saved_batches(&prover).await,
        })),
        (Route::HeldBatch, [batch, ..]) => held::front(&prover, parse(batch, "the batch")?).await,
        (route @ (Route::HeldEntries | Route::HeldChanges), [batch, slice, ..]) => {
            let which =
                if route == Route::HeldEntries { Records::Entries } else { Records::Changes };
            held::records(&prover, which, parse(batch, "the batch")?, parse(slice, "the slice")?)
                .await
        }
        _ => Err(Refusal::no_route()),
    }
}

async fn totals(prover: &Prover, first: Option<BatchNumber>) -> Result<Response, Refusal> {
    prover.require_caught_up()?;
    let found = prover.totals.since(first).await;
    let rows = found.iter().map(|sums| sums.totals.len()).sum();
    let write = move || serde_json::to_vec(&Vec::from_iter(found.iter().map(Arc::as_ref)));
    Ok(reply::typed(reply::JSON, prover.work(rows, write).await.expect("sums have string keys")))
}
