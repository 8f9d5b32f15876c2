//! Snapshot pieces on a split node. The segments are with the workers, and the secret with the head.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rootbook_feed::{Chunks, Pieces};
use rootbook_protocol::{BatchNumber, Blinder, Form, LedgerId};
use rootbook_replica::Blinders;
use rootbook_rpc::{Peer, Refusal, Response, Route, Transport, parse, reply};

use crate::node::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const SILENCE: Duration = Duration::from_secs(10);

/// A head passes its workers' pieces on to followers that do not ask those themselves.
pub struct WorkersPieces(pub Transport);

impl Pieces for WorkersPieces {
    fn piece(&self, form: Form, slice: usize) -> BoxFuture<'_, Result<Chunks, Refusal>> {
        async move {
            let (transport, roster) = (&self.0, self.0.roster());
            let holder = roster.worker_holding(transport.name(), slice);
            let name =
                &holder.ok_or_else(|| Refusal::unavailable("no worker holds the slice"))?.name;
            let call = transport.peer(name).get(&Route::Piece.with(&[&form, &slice]));
            let reply = call.timeout(CALL_TIMEOUT).send().await;
            let reply = reply.map_err(|error| Refusal::unavailable(format!("{name}: {error}")))?;
            Ok(reply.into_stream(SILENCE))
        }
        .boxed()
    }
}

/// A worker's head.
pub struct HeadsBlinders(pub Peer);

impl Blinders for HeadsBlinders {
    fn of(
        &self,
        _: LedgerId,
        batch: BatchNumber,
        slice: usize,
    ) -> BoxFuture<'_, Result<Blinder, Refusal>> {
        let call = self.0.get(&Route::Blinder.with(&[&batch, &slice])).timeout(CALL_TIMEOUT);
        let failed = |error| Refusal::unavailable(format!("{}: {error}", self.0.name()));
        call.json().map(move |blinder| blinder.map_err(failed)).boxed()
    }
}

/// A head gives its workers a slice's blinder at a published batch.
pub fn serve_blinder(node: &Node, batch: &str, slice: &str) -> Result<Response, Refusal> {
    let (batch, slice) = (parse(batch, "the batch")?, parse(slice, "the slice")?);
    let head = node.history.archive.head().filter(|head| head.batch() >= batch);
    let head = head.ok_or_else(|| Refusal::not_found("this node has no such batch yet"))?;
    if slice >= head.table.len() {
        return Err(Refusal::bad_request("the ledger has no such slice"));
    }
    Ok(reply::json(&node.keys.secret.blinder(&head.header().ledger, batch, slice)))
}
