//! The deltas that wait for the store. They are the newest in the cache, which must not drop them.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use futures::future::{join_all, try_join};
use parking_lot::Mutex;
use rootbook_io::Lane;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Peer, Refusal, Role, Route};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};

use super::queue_note::{QUEUED_AFTER, QueueNote, STORED_EARLIER};
use crate::node::{Crowding, Node};

const PERIOD: Duration = Duration::from_millis(100);
const ASKING_PERIOD: Duration = Duration::from_secs(1);
const NOTING_PERIOD: Duration = Duration::from_secs(30);
/// After this a node stops waiting for a queue that no peer can give it.
const MOST_SILENT_ROUNDS: u64 = 10;
/// A queue leaves these to the log and the segments. The cache has dropped all that it can by then.
const FEWEST_FREE_FILES: u64 = 256;

/// Keeps the cache's floor below the queue, and measures the queue.
pub async fn watch(node: &Node) -> Infallible {
    let note = QueueNote::read(&node.host, QUEUED_AFTER).await;
    let at_start = note.batch().or(node.history.archive.head().map(|head| head.batch()));
    let queued_after = Mutex::new(at_start);
    let earlier = QueueNote::read(&node.host, STORED_EARLIER).await;
    node.stored.presume(earlier.batch());
    let had_stored = earlier.batch();
    tokio::select! {
        biased;
        never = measure(node, &queued_after, had_stored) => never,
        never = tend_disk(node, note, &queued_after) => never,
        never = note_stored(node, earlier) => never,
    }
}

async fn note_stored(node: &Node, mut note: QueueNote<'_>) -> Infallible {
    loop {
        sleep(NOTING_PERIOD).await;
        note.set(node.stored.batch().or(node.stored.standing().presumed)).await;
    }
}

/// While batches wait, notes where the queue begins, and whether the disk has files left for it.
async fn tend_disk(
    node: &Node,
    mut note: QueueNote<'_>,
    queued_after: &Mutex<Option<BatchNumber>>,
) -> Infallible {
    loop {
        sleep(ASKING_PERIOD).await;
        let standing = node.stored.standing();
        let is_held_up = standing.hindrance().is_some();
        if is_held_up || standing.newest.is_some() {
            let batch = queued_after.lock().filter(|_| is_held_up);
            note.set(batch).await;
        }
        let disk = node.host.disk.clone();
        let has_few = move || disk.free_files().is_ok_and(|free| free < FEWEST_FREE_FILES);
        let lacks_inodes = is_held_up && node.host.workers.run(Lane::Disk, has_few).await;
        node.stored.set_lacks_inodes(lacks_inodes);
    }
}

async fn measure(
    node: &Node,
    beginning: &Mutex<Option<BatchNumber>>,
    mut had_stored: Option<BatchNumber>,
) -> Infallible {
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
    let mut queued_after = *beginning.lock();
    let mut moved_at = Instant::now();
    loop {
        let stored = *changes.borrow_and_update();
        // From then on `stored` falls only if the store has lost something.
        had_stored.take_if(|batch| stored >= Some(*batch));
        node.history.keep_unstored(stored, had_stored);
        if stored > queued_after || stored >= newest() {
            moved_at = Instant::now();
        }
        queued_after = stored.or(queued_after);
        *beginning.lock() = queued_after;
        let mut bytes = archive.bytes_after(queued_after.unwrap_or(BatchNumber::GENESIS));
        if stored.is_none() {
            // An earlier process may have left a queue and no note. What it kept past the cache's size shows that.
            let all = archive.bytes_after(BatchNumber::GENESIS);
            bytes = bytes.max(all.saturating_sub(node.settings.feed.archive.keep_bytes));
        }
        node.stored.set_queue(bytes, moved_at.elapsed());
        bytes_gauge.set(bytes as f64);
        stall_gauge.set(moved_at.elapsed().as_secs_f64());
        let _either_way = timeout(PERIOD, changes.changed()).await;
    }
}

/// The cache fetches only its newest missing deltas unasked. While the store fails, this has it fetch
/// the whole queue, so that disks which are lost one at a time lose none of it.
pub async fn fetch_missing(node: &Node) -> Infallible {
    let mut silent_rounds = 0;
    loop {
        let standing = node.stored.standing();
        if standing.newest.is_some() && standing.hindrance().is_none() {
            node.history.copy_queue(BatchNumber::MAX, None);
        } else {
            let peers = node.transport.peers(Role::Ledger).into_iter();
            let answers =
                Vec::from_iter(join_all(peers.map(holdings_of)).await.into_iter().flatten());
            silent_rounds = if answers.is_empty() { silent_rounds + 1 } else { 0 };
            // A node that starts during the outage has only its peers' word, and the notes, for
            // where the queue begins.
            let queues = || answers.iter().map(|(queue, _)| queue);
            let stored = queues().map(|it| it.stored).fold(node.stored.batch(), Ord::max);
            node.stored.presume(stored.or(queues().filter_map(|it| it.stored_earlier).max()));
            let first = stored.or(node.stored.standing().presumed).unwrap_or_default() + 1;
            if silent_rounds == 0 || silent_rounds > MOST_SILENT_ROUNDS {
                let held = answers.into_iter().flat_map(|(_, held)| held).collect();
                node.history.copy_queue(first, Some(held));
            }
        }
        sleep(ASKING_PERIOD).await;
    }
}

/// How far a peer knows the store to reach, and which deltas it has.
async fn holdings_of(peer: Peer) -> Option<(PeersQueue, Vec<Range<BatchNumber>>)> {
    let get = |route: Route| peer.get(route.path()).timeout(ASKING_PERIOD);
    let answers = try_join(get(Route::Status).json::<PeersQueue>(), get(Route::Deltas).json());
    answers.await.ok()
}

/// A part of a ledger node's status.
#[derive(Deserialize)]
struct PeersQueue {
    stored: Option<BatchNumber>,
    stored_earlier: Option<BatchNumber>,
    #[serde(default)]
    queue_lacks_inodes: bool,
}

/// While its queue is full and a peer's is not, this node counts as one with a slow disk. So a
/// leader that alone is cut off from the store hands over.
pub async fn give_way(node: &Node) -> Infallible {
    let has_room = |peer: Peer| async move {
        let status =
            peer.get(Route::Status.path()).timeout(ASKING_PERIOD).json::<PeersQueue>().await;
        let stored = status.ok().filter(|it| !it.queue_lacks_inodes).and_then(|it| it.stored);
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
    why_full(node)
        .or_else(|| why_crowded(node))
        .map_or(Ok(()), |why| Err(Refusal::unavailable(why)))
}

/// What an operator should know of the queue and the store, if anything.
pub fn trouble(node: &Node) -> Option<String> {
    let failure = || node.stored.standing().hindrance();
    let cannot_compact = node.stored.standing().crowding == Some(Crowding::CompactionFails);
    why_full(node)
        .or_else(|| failure().map(|why| format!("batches wait for the store: {why}")))
        .or_else(|| why_crowded(node))
        .or_else(|| {
            cannot_compact.then(|| "its disk takes no new segment, so deltas pile up".into())
        })
        .or_else(|| super::promises::trouble(node))
}

fn why_crowded(node: &Node) -> Option<String> {
    let lags = node.stored.standing().crowding == Some(Crowding::CompactionLags);
    lags.then(|| "its disk is nearly full, so no batch is taken until it has compacted".into())
}

fn why_full(node: &Node) -> Option<String> {
    let standing = node.stored.standing();
    let limit = node.settings.max_unstored_bytes;
    let what = match standing {
        _ if standing.queued_bytes > limit => format!("over {limit} bytes"),
        _ if standing.lacks_inodes => "as many batches as its disk has inodes for".to_owned(),
        _ => return None,
    };
    let why = standing.hindrance().unwrap_or("the store is too slow".into());
    Some(format!("{what} wait for the store, so no batch is taken until it has them: {why}"))
}
