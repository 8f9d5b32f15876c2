//! A server that cannot tell whether a batch is kept does not call it gone, for ten minutes.

use rootbook_feed::*;
use rootbook_io::MemoryDisk;
use rootbook_protocol::{BatchNumber, Form};

use crate::support::*;

/// What an auditor hears of batch 2 from its relay.
async fn second_batch(cluster: &Cluster) -> Result<Batch, FeedError> {
    cluster.client("auditor-1", Sources::FeedServers).batch(BatchNumber(2), Form::Open, None).await
}

/// Asks as an auditor does, and expects to be kept waiting for ten minutes and no longer.
async fn assert_gone_after_ten_minutes(cluster: &Cluster) {
    let began = tokio::time::Instant::now();
    while let Err(FeedError::Unavailable(_)) = second_batch(cluster).await {
        assert!(began.elapsed().as_secs() < 660, "it is kept waiting for ever");
        pass_seconds(5).await;
    }
    assert!(began.elapsed().as_secs() >= 590, "it is given up too soon");
    assert!(matches!(second_batch(cluster).await, Err(FeedError::Gone)));
}

#[tokio::test(start_paused = true)]
async fn a_relay_waits_for_a_silent_ledger_node_before_it_calls_a_batch_gone() {
    let (cluster, chain) = (Cluster::new(3, 1), Chain::new(BatchNumber(9)));
    let _first = cluster.feed_server("ledger-1", &chain, BatchNumber(7)..=BatchNumber(9)).await;
    let _second = cluster.feed_server("ledger-2", &chain, BatchNumber(7)..=BatchNumber(9)).await;
    let _relay = cluster.relay("relay-1", &MemoryDisk::new());
    pass_seconds(5).await;
    assert_gone_after_ten_minutes(&cluster).await;

    let _third = cluster.feed_server("ledger-3", &chain, BatchNumber(1)..=BatchNumber(9)).await;
    chain.assert_has(BatchNumber(2), &second_batch(&cluster).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_needed_file_that_cannot_be_read_is_waited_for_and_one_that_is_wrong_is_not() {
    const FILE: &str = "archive/000000000002.batch";
    let (mut cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(9)));
    cluster.settings.archive.cache_bytes = 0;
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(9)).await;
    ledger.kept.archive.set_floor(BatchNumber(1));
    let disk = &ledger.disk;
    pass_seconds(5).await;

    // Each fault gets its own ten minutes, whether or not the front of the file can be read.
    for byte in [0, 1500] {
        disk.set_unreadable(FILE, Some(byte));
        assert_gone_after_ten_minutes(&cluster).await;
        disk.set_unreadable(FILE, None);
        chain.assert_has(BatchNumber(2), &second_batch(&cluster).await.unwrap());
        pass_seconds(601).await;
    }
    disk.flip_bit(FILE, 8 * 1500);
    assert!(matches!(second_batch(&cluster).await, Err(FeedError::Gone)));
}
