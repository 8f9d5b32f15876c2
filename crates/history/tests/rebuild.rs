//! Rebuilding from the ledger's pieces, behind a mock relay.

#[path = "../../replica/tests/replica/support/mod.rs"]
mod support;

use std::sync::Arc;

use rootbook_history::Past;
use rootbook_host::Inline;

use support::*;

/// A relay asks the ledger's nodes in turn, and they fold at different batches. When the piece that
/// came was older than the one for which deltas had been fetched, it was blamed for the wrong root.
#[tokio::test(start_paused = true)]
async fn each_piece_may_be_older_than_the_last() {
    let world = World::new(Chain::new(1, 200), 1).await;
    let head = world.grow(12);
    world.hub().next_pieces = [11, 10, 8, 7, 5, 4, 2].into();
    let past = Past::new(Arc::new(Inline), world.transport(), trust());
    let entries = past.rebuild(head).await.unwrap().entries(0).await.unwrap();
    let records = Vec::from_iter(entries.into_iter().map(|(_, record)| record));
    assert_eq!(records, world.chain().entries(head, 0));
}
