//! The members' port: status, and other servers' shares of a proof.

use std::sync::Arc;

use rootbook_rpc::{Refusal, Request, Response, Route, Transport, reply};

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
        _ => Err(Refusal::no_route()),
    }
}
