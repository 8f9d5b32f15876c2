//! `GET /v1/totals` on the members' port: this server's sums at its latest batches, for the exchange.

use std::sync::Arc;
use std::time::Duration;

use rootbook_io::Host;
use rootbook_replica::BatchTotals;
use rootbook_rpc::{Refusal, Request, Response, query, reply};
use tokio::sync::{broadcast, watch};
use tokio::time::timeout;

use crate::prover::server::Prover;
use crate::recent_totals::{RecentTotals, Sums};

/// Short, so that a caller soon turns from a server that is cut off.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct LiveTotals(watch::Sender<RecentTotals>);

impl LiveTotals {
    pub async fn keep(&self, host: &Host, mut accepted: broadcast::Receiver<BatchTotals>) {
        while let Some(sums) = Sums::next(host, &mut accepted).await {
            self.0.send_modify(|recent| recent.push(Arc::new(sums)));
        }
    }

    /// Those from `?from=N` on, or else the newest. It waits a moment for there to be any.
    pub async fn answer(&self, prover: &Prover, request: Request) -> Result<Response, Refusal> {
        prover.require_caught_up()?;
        let first = query(request.uri(), "from")?;
        let mut recent = self.0.subscribe();
        let _ = timeout(LONGEST_WAIT, recent.wait_for(|it| !it.since(first).is_empty())).await;
        let found = self.0.borrow().since(first);
        let rows = found.iter().map(|sums| sums.totals.len()).sum();
        let write = move || serde_json::to_vec(&Vec::from_iter(found.iter().map(Arc::as_ref)));
        Ok(reply::typed(
            reply::JSON,
            prover.work(rows, write).await.expect("sums have string keys"),
        ))
    }
}
