//! Keeps the deltas that only a restart needs from filling the disk.
//!
//! They go once the segments have absorbed them. Batches bring that due, and a full disk takes none,
//! so this hurries compaction in good time. It waits for no checkpoint, and for no restore to end.

use std::convert::Infallible;
use std::time::Duration;

use rootbook_protocol::BatchNumber;
use rootbook_replica::{Compaction, Reader};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::node::{Crowding, Node};

/// Twenty seconds of a million changes a second.
const AMPLE_BYTES: u64 = 1 << 30;

/// Of the room that the deltas of a cycle could have, what they should leave free.
fn reserve(bytes: u64) -> u64 {
    (bytes / 2).min(AMPLE_BYTES.max(bytes / 8))
}

pub async fn keep(
    node: &Node,
    reader: Reader,
    fold_limit: watch::Sender<BatchNumber>,
) -> Infallible {
    let history = &node.history;
    loop {
        sleep(Compaction::LOOK.min(Duration::from_millis(node.settings.checkpoint_ms))).await;
        // A head restores no tree, and so ends here.
        let Some(archived) = history.restored_to().min(history.durable()) else { continue };
        fold_limit.send_modify(|limit| *limit = archived.max(*limit));
        let oldest = match reader.oldest_segment() {
            None => history.oldest_segment_on_disk(&node.host).await,
            shown => shown,
        };
        let Some(oldest) = oldest else { continue };
        history.keep_for_restart(oldest);

        let window = node.settings.replica.retained_versions() as u64;
        let stored = node.stored.batch().unwrap_or(BatchNumber::GENESIS);
        let end = history.newest().saturating_sub(window).min(*fold_limit.borrow()).min(stored);
        let gain = history.archive.bytes_in(oldest..end);
        let room = history.archive.room_bytes();
        let whole = gain.saturating_add(room);
        let reserve = reserve(whole);
        // An even pace then stays clear of the reserve. Bursts would take the cores from batches.
        reader.compaction().fit_deltas_in(whole - reserve - reserve / 4);
        reader.compaction().set_urgent(room < reserve);
        node.stored.set_crowding(match reader.compaction().is_failing() {
            true => Some(Crowding::CompactionFails),
            false => (room < reserve / 5 * 2).then_some(Crowding::CompactionLags),
        });
    }
}
