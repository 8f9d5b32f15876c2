//! A batch's cell hashes on a split node. Each worker has those of its own slices.

use std::time::Duration;

use futures::future::try_join_all;
use rootbook_protocol::{BatchNumber, Hash, Header};
use rootbook_replica::Reader;
use rootbook_rpc::{Refusal, Response, Route, Transport, parse, reply};
use tokio::time::timeout;

/// A worker publishes a batch just after its head does.
const PUBLISH_PATIENCE: Duration = Duration::from_secs(2);

/// What [`Reader::cells`] would give if the head had the tree.
pub async fn cells_of_workers(transport: &Transport, header: &Header) -> Option<Vec<Vec<Hash>>> {
    let roster = transport.roster();
    let holders =
        header.slicing.all().slices().map(|it| roster.worker_holding(transport.name(), it));
    let mut workers = holders.collect::<Option<Vec<_>>>()?;
    workers.dedup();
    let path = Route::Cells.with(&[&header.batch]);
    let calls = workers.iter().map(|worker| {
        transport.peer(&worker.name).get(&path).timeout(2 * PUBLISH_PATIENCE).bytes(1 << 20)
    });
    let answers = try_join_all(calls).await.ok()?.concat();
    let mut rest = &answers[..];
    let mut slices = Vec::new();
    while let Some((&levels, hashes)) = rest.split_first() {
        let row;
        (row, rest) = hashes.split_at_checked(size_of::<Hash>().checked_shl(levels.into())?)?;
        slices.push(row.as_chunks().0.iter().copied().map(Hash).collect());
    }
    Some(slices)
}

/// For each of the worker's slices, `u8 levels` and then all the hashes that far down.
pub async fn serve_cells(reader: &Reader, batch: &str) -> Result<Response, Refusal> {
    let batch: BatchNumber = parse(batch, "the batch")?;
    let mut newest = reader.subscribe();
    drop(timeout(PUBLISH_PATIENCE, newest.wait_for(|newest| *newest >= Some(batch))).await);
    let slices =
        reader.cells(batch).ok_or_else(|| Refusal::not_found("it has no cells of that batch"))?;
    let mut bytes = Vec::new();
    for row in slices {
        bytes.push(row.len().ilog2() as u8);
        bytes.extend(row.iter().flat_map(|hash| hash.0));
    }
    Ok(reply::bytes(bytes))
}
