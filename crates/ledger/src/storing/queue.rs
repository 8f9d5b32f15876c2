//! The deltas that wait for the store. They are the newest in the cache, which must not drop them.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{NodeStatus, Peer, Refusal, Role, Route};
use tokio::time::{Instant, sleep, timeout};

use crate::node::Node;

const PERIOD: Duration = Duration::from_millis(100);
const ASKING_PERIOD: Duration = Duration::from_secs(1);

/// Keeps the cache's floor below the queue, and measures the queue.
pub async fn watch(node: &Node) -> Infallible {
    let metrics = &node.host.metrics;
    let bytes_gauge = metrics.gauge("unstored_bytes", "Deltas that wait for the store");
    let stall_gauge =
        metrics.gauge("store_stalled_seconds", "How long batches have waited with none stored");
    let limit = node.settings.max_unstored_bytes as f64;
    metrics
        .gauge("unstored_limit_bytes", "With this much unstored, batches are refused")
        .set(limit);

    let archive = &node.history.archive;
    let newest = || archive.head().map(|head| head.batch());
    let mut changes = node.stored.watch();
    let mut queued_after = newest();
    let mut moved_at = Instant::now();
    loop {
        let stored = *changes.borrow_and_update();
        node.history.keep_unstored(stored);
        if stored > queued_after || stored >= newest() {
            moved_at = Instant::now();
        }
        queued_after = stored.or(queued_after);
        let mut bytes = archive.bytes_after(queued_after.unwrap_or(BatchNumber::GENESIS));
        if stored.is_none() {
            // An earlier process may have left a queue. What it kept past the cache's size shows that.
            let all = archive.bytes_after(BatchNumber::GENESIS);
            bytes = bytes.max(all.saturating_sub(node.settings.feed.archive.keep_bytes));
        }
        node.stored.set_queue(bytes, moved_at.elapsed());
        bytes_gauge.set(bytes as f64);
        stall_gauge.set(moved_at.elapsed().as_secs_f64());
        let _either_way = timeout(PERIOD, changes.changed()).await;
    }
}

/// The cache fetches only its newest missing deltas unasked. While the store fails, this reads each
/// batch of the queue once, so that the cache fetches the older ones too.
pub async fn fetch_missing(node: &Node) -> Infallible {
    let mut read = None;
    loop {
        sleep(ASKING_PERIOD).await;
        let failing_at = node.stored.standing().hindrance().and(node.stored.batch());
        let newest = node.history.newest();
        if let Some(stored) = failing_at {
            for batch in (read.unwrap_or(stored).max(stored) + 1).through(newest) {
                let _fetched_if_missing = node.history.archive.published(batch).await;
            }
        }
        read = failing_at.map(|_| newest);
    }
}

/// While its queue is full and a peer's is not, this node counts as one with a slow disk. So a
/// leader that alone is cut off from the store hands over.
pub async fn give_way(node: &Node) -> Infallible {
    let has_room = |peer: Peer| async move {
        let status =
            peer.get(Route::Status.path()).timeout(ASKING_PERIOD).json::<NodeStatus>().await;
        let stored = status.ok().and_then(|it| it.stored);
        stored.is_some_and(|it| {
            node.history.archive.bytes_after(it) <= node.settings.max_unstored_bytes / 2
        })
    };
    let mut waiting = None;
    loop {
        sleep(ASKING_PERIOD).await;
        let peers = node.transport.peers(Role::Ledger).into_iter();
        let is_worse =
            why_full(node).is_some() && join_all(peers.map(has_room)).await.contains(&true);
        let wait = || node.log.waiting_for_disk("the store to take its queue");
        waiting = is_worse.then(|| waiting.unwrap_or_else(wait));
    }
}

/// Refuses a batch while the queue is full. A client would take a 507 for a full disk, and give up.
pub fn require_room(node: &Node) -> Result<(), Refusal> {
    why_full(node).map_or(Ok(()), |why| Err(Refusal::unavailable(why)))
}

/// What an operator should know of the queue, if anything.
pub fn trouble(node: &Node) -> Option<String> {
    let failure = || node.stored.standing().hindrance();
    why_full(node).or_else(|| failure().map(|why| format!("batches wait for the store: {why}")))
}

fn why_full(node: &Node) -> Option<String> {
    let standing = node.stored.standing();
    let limit = node.settings.max_unstored_bytes;
    (standing.queued_bytes > limit).then(|| {
        let why = standing.hindrance().unwrap_or("the store is too slow".into());
        format!(
            "over {limit} bytes wait for the store, so no batch is taken until it has them: {why}"
        )
    })
}
