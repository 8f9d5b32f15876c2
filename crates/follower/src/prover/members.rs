//! The members' port: status, other servers' shares of a proof, and pins.

use std::sync::Arc;

use rootbook_rpc::{Caller, Refusal, Request, Response, Route, Transport, reply};

use crate::prover::routing::serve_shares;
use crate::prover::server::Prover;

pub async fn handle(
    prover: Arc<Prover>,
    transport: Transport,
    caller: Caller,
    request: Request,
) -> Result<Response, Refusal> {
    match Route::find(request.method(), request.uri().path())?.0 {
        Route::Status => Ok(reply::json(&prover.status(transport.name()).await)),
        Route::Shares => serve_shares(prover, request),
        _ => prover.pins.handle(caller, request).await,
    }
}
