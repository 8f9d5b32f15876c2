//! Rebuilding from the ledger's pieces, behind a mock relay.

#[path = "../../replica/tests/replica/support/mod.rs"]
mod support;

use std::sync::Arc;

use rootbook_history::{Past, PastError};
use rootbook_io::Inline;
use rootbook_protocol::BatchNumber;

use support::*;

/// A relay asks the ledger's nodes in turn, and they fold at different batches.
async fn rebuilds(
    batch: BatchNumber,
    kept_from: BatchNumber,
    pieces: &[BatchNumber],
) -> Result<(), PastError> {
    let world = World::new(Chain::new(1, 200), 1).await;
    world.grow(12.max(batch.0) as _);
    world.feed_server().next_pieces = pieces.iter().copied().collect();
    world.feed_server().kept_from = kept_from;
    let past = Past::new(Arc::new(Inline), world.transport(), trust());
    let entries = past.rebuild(batch).await?.entries(0).await?;
    let records = Vec::from_iter(entries.into_iter().map(|(_, record)| record));
    assert_eq!(records, world.chain().entries(batch, 0));
    Ok(())
}

/// One that was older than the deltas fetched so far was once blamed for the wrong root.
#[tokio::test(start_paused = true)]
async fn each_piece_may_be_older_than_the_last() {
    rebuilds(BatchNumber(12), BatchNumber(0), &[11, 10, 8, 7, 5, 4, 2].map(BatchNumber))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn pieces_that_are_later_than_the_batch_are_passed_over() {
    rebuilds(BatchNumber(10), BatchNumber(0), &[12, 12, 8, 12, 12, 8].map(BatchNumber))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_piece_from_before_the_archive_does_not_end_the_search() {
    rebuilds(BatchNumber(12), BatchNumber(7), &[8, 2, 9].map(BatchNumber)).await.unwrap();
    let hopeless = rebuilds(BatchNumber(12), BatchNumber(7), &[8, 2, 2].map(BatchNumber)).await;
    assert!(matches!(hopeless, Err(PastError::Gone { batch: BatchNumber(12) })), "{hopeless:?}");
}

/// The spans of a long run are read side by side, so an older change can arrive after a newer one.
#[tokio::test(start_paused = true)]
async fn the_newest_change_wins_whichever_span_brings_it() {
    for batch in [18, 19, 66, 67, 101] {
        rebuilds(BatchNumber(batch), BatchNumber(0), &[BatchNumber(2); 2]).await.unwrap();
    }
}
