//! Gathers each batch's cell hashes from the live tree, and stores them for each small span.
//!
//! Without them a past proof is only slower. So a node that missed part of a span leaves it to the
//! others, and a few spans at most wait for the store.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use rootbook_io::{Lane, drive, reached};
use rootbook_protocol::{BatchNumber, Form, Hash, Header, Subtree};
use rootbook_replica::Reader;
use rootbook_store::{History, HistoryError, Level, Name, cell_depth};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::time::sleep;

use crate::node::Node;
use crate::split::cells_of_workers;

/// Each takes up to 21 MB.
const WAITING_SPANS: usize = 4;
/// A node leaves a span for this long to each whose turn comes before its own.
const TURN: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_secs(2);
const TRIES: usize = 5;

/// Batches in a row, up to the end of a small span.
struct Gathered {
    depth: usize,
    batches: Vec<(Header, Vec<Subtree>)>,
}

pub async fn run(node: Arc<Node>, reader: Reader, history: History) -> Infallible {
    let (sender, receiver) = channel(WAITING_SPANS);
    tokio::select! {
        biased;
        never = gather_each(&node, &reader, sender) => never,
        never = store_each(&node, &history, receiver) => never,
    }
}

async fn gather_each(node: &Node, reader: &Reader, spans: Sender<Gathered>) -> Infallible {
    let span_batches = Level::Small.batches();
    // A restart replays the batches that the tree retains, so the span under way may be whole.
    let newest = node.views.when(|_| true).await.newest.header.batch;
    let mut last = newest.saturating_sub(1).round_down(span_batches);
    loop {
        let first = last
            .max(node.history.newest().saturating_sub(span_batches).round_down(span_batches))
            + 1;
        last = first + (span_batches - 1);
        let mut batches = Vec::new();
        for batch in first.through(last) {
            node.history.until_published(batch).await;
            let header = node.history.header(batch).await.header;
            match rows_of(node, reader, &header).await {
                Some(rows) => batches.push((header, rows)),
                // The rest may still be a whole span, if the store's run begins within this one.
                None => batches.clear(),
            }
        }
        let wanted = wanted_depth(node);
        let level = move || Gathered::at_one_depth(batches, wanted);
        if let Some(gathered) = node.host.workers.run(Lane::History, level).await {
            let _dropped_if_too_many_wait = spans.try_send(gathered);
        }
    }
}

/// A row of hashes for each slice.
async fn rows_of(node: &Node, reader: &Reader, header: &Header) -> Option<Vec<Vec<Hash>>> {
    if !node.workers.is_split() {
        drop(reader.subscribe().wait_for(|newest| *newest >= Some(header.batch)).await);
        reader.cells(header.batch)
    } else if node.workers.why_waiting().is_none() {
        cells_of_workers(&node.transport, header).await
    } else {
        None
    }
}

/// By the ledger's size, and that of its newest deltas.
fn wanted_depth(node: &Node) -> usize {
    let archive = &node.history.archive;
    let Some((head, oldest)) = archive.head().zip(archive.oldest()) else { return 0 };
    let before = head.batch().saturating_sub(Level::Small.batches()).max(oldest.saturating_sub(1));
    let bytes = archive.bytes_after(before) / head.batch().saturating_since(before).max(1);
    let entries = head.table.iter().map(|slice| slice.subtree.count).sum();
    cell_depth(entries, bytes / Form::Open.record_bytes() as u64)
}

impl Gathered {
    /// As near to `wanted` as every row reaches. `None` unless that is below the slices. It hashes.
    fn at_one_depth(batches: Vec<(Header, Vec<Vec<Hash>>)>, wanted: usize) -> Option<Self> {
        let slice_depth = batches.first()?.0.slicing.bits();
        let shortest = batches.iter().flat_map(|(_, rows)| rows).map(Vec::len).min()?;
        let depth = wanted.min(slice_depth + shortest.checked_ilog2()? as usize);
        let levels = depth.checked_sub(slice_depth).filter(|&levels| levels > 0)?;
        let raise = |mut row: Vec<Hash>| {
            while row.len() > 1 << levels {
                row = row
                    .as_chunks()
                    .0
                    .iter()
                    .map(|[left, right]| Hash::inner(left, right))
                    .collect();
            }
            // The tree keeps no counts. If this guess matters, the cells do not give the root.
            row.into_iter().map(|hash| Subtree { hash, count: 2 })
        };
        let cells =
            |(header, rows): (_, Vec<_>)| (header, rows.into_iter().flat_map(raise).collect());
        Some(Self { depth, batches: batches.into_iter().map(cells).collect() })
    }

    fn last(&self) -> BatchNumber {
        self.batches[self.batches.len() - 1].0.batch
    }

    /// It hashes.
    async fn store(self: Arc<Self>, history: History) -> Result<(), HistoryError> {
        let kept = history.current().await?;
        if let Some(span) = kept.policy.newest_run().span_of(Level::Small, self.last())
            && let Some(spare) = self.batches.len().checked_sub(span.count() as usize)
            && !kept.store.has(Name::Cells(span.first)).await?
        {
            kept.store.put_cells(span, self.depth, &self.batches[spare..]).await?;
            reached!("store: a span's cells are written");
        }
        Ok(())
    }
}

async fn store_each(node: &Node, history: &History, mut spans: Receiver<Gathered>) -> Infallible {
    loop {
        let gathered = Arc::new(spans.recv().await.expect("the gathering never ends"));
        let last = gathered.last();
        drop(node.stored.watch().wait_for(|stored| *stored >= Some(last)).await);
        sleep(TURN * node.turn() as u32).await;
        for _ in 0..TRIES {
            let storing = gathered.clone().store(history.clone());
            let Err(error) = drive(node.host.workers.clone(), Lane::History, storing).await else {
                break;
            };
            tracing::info!(last = last.0, %error, "cannot store a span's cells");
            sleep(RETRY).await;
        }
    }
}
