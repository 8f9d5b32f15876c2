//! The members' port: status, other servers' shares of a proof, and their pieces.

use std::sync::Arc;

use rootbook_feed::Pieces;
use rootbook_protocol::Form;
use rootbook_rpc::{Caller, Refusal, Request, Response, Role, Route, Transport, parse, reply};

use crate::prover::routing::serve_shares;
use crate::prover::server::Prover;

pub async fn handle(
    prover: Arc<Prover>,
    transport: Transport,
    caller: Caller,
    request: Request,
) -> Result<Response, Refusal> {
    let uri = request.uri().clone();
    match Route::find(request.method(), uri.path())? {
        (Route::Status, _) => Ok(reply::json(&prover.status(transport.name()).await)),
        (Route::Shares, _) => serve_shares(prover, request),
        // Any other reader of pieces needs their blinders.
        (Route::Piece, ["open", slice, ..]) if caller.role == Role::Prover => {
            prover.pieces.piece(Form::Open, parse(slice, "the slice")?).await.map(reply::stream)
        }
        _ => Err(Refusal::no_route()),
    }
}
