//! The members' port: status, other servers' shares of a proof, and pins.

use std::sync::Arc;

use rootbook_rpc::{Caller, Method, Refusal, Request, Response, Role, Transport, reply};

use crate::prover::routing::{serve_shares, share};
use crate::prover::server::Prover;

pub async fn handle(
    prover: Arc<Prover>,
    transport: Transport,
    caller: Caller,
    request: Request,
) -> Result<Response, Refusal> {
    match (request.method(), request.uri().path()) {
        (&Method::GET, "/v1/status") => Ok(reply::json(&prover.status(transport.name()).await)),
        (&Method::GET, share::PATH) => {
            caller.require(&[Role::Prover])?;
            serve_shares(prover, request)
        }
        _ => prover.pinned.pins.handle(caller, request).await,
    }
}
