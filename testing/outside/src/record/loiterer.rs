//! Batches that are opened and never closed.

use std::{
    future, io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use http_body_util::{Channel, Either};
use rootbook_checker::record::{Abandoned, Ending, Event, Way};
use rootbook_workload::{Batch as Rows, Kind};
use tokio::time::timeout;

use super::{
    batch::{Batch, out_of_turn},
    encoding::{self, Frames},
    files,
    http::BINARY,
    ledger::{self, Ledger, PATIENCE_MS},
    run::{Run, pause},
};

const ROWS: u32 = 2000;
const LINGER_SECONDS: u32 = 11;

/// A second writer, which hangs with other rows under the exchange's id, or under a later one.
pub async fn loiter(run: Arc<Run>, ledger: Ledger) {
    let mut turn = 0;
    while run.is_loading() {
        let id = run.drawn_id.load(Ordering::Relaxed) + [0, 1, 1 << 30][turn % 3];
        let rows = (0..ROWS.min(run.books.slots())).map(|slot| (slot, 1)).collect();
        let batch = out_of_turn(id, Rows { kind: Kind::Changes, rows }, Way::Streamed);
        abandon(&run, &ledger, &batch, [Ending::Silence, Ending::Linger][turn % 2]).await;
        // The exchange's batches also need time with the ledger to themselves.
        pause(run.options.seconds * 1000 / 60).await;
        turn += 1;
    }
}

pub async fn abandon(run: &Run, ledger: &Ledger, batch: &Batch, ending: Ending) {
    let finding = timeout(Duration::from_millis(PATIENCE_MS), ledger.find_leader(batch.id, 0));
    let Ok(leader) = finding.await else { return };
    let (request, start) = if ending == Ending::ShortFile {
        let mut short = batch.rows.clone();
        short.rows.pop();
        (ledger::put(batch, None), files::csv(&run.books, &short).into())
    } else {
        let mut parts = Frames::cut(&run.books, batch).parts(batch, 0, leader.ticket.term, 0);
        parts.pop();
        (ledger::post("/v1/batches", BINARY), parts.concat())
    };
    let began = run.now();
    let (mut sender, body) = Channel::new(2);
    let writing = async move {
        sender.send_data(start.into()).await.ok()?;
        // Time for the rows to be logged and applied.
        pause(fastrand::u64(..=run.options.period_ms / 10)).await;
        match ending {
            Ending::HangUp => return Some(sender),
            Ending::Silence => future::pending().await,
            Ending::Linger => {
                for _ in 0..LINGER_SECONDS {
                    pause(1000).await;
                    sender.send_data(encoding::keep_alive().into()).await.ok()?;
                }
            }
            _ => {}
        }
        if matches!(ending, Ending::Abort | Ending::Linger) {
            sender.send_data(encoding::abort().into()).await.ok()?;
        }
        None
    };
    let status = tokio::select! {
        reply = ledger.call_leader(&leader, batch.id, request, Either::Right(body)) => {
            reply.map(|reply| reply.status)
        }
        Some(sender) = writing => {
            sender.abort(io::ErrorKind::ConnectionAborted.into());
            None
        }
    };
    run.tell(Event::Abandoned(Abandoned { id: batch.id, ending, span: run.since(began), status }));
}
