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

/// Batches wait while compaction could free this many times the room that is left.
const MOST_TIMES_THE_ROOM: u64 = 4;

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
        reader.compaction().set_urgent(gain > room);
        node.stored.set_crowding(match reader.compaction().is_failing() {
            true => Some(Crowding::CompactionFails),
            false => (gain / MOST_TIMES_THE_ROOM > room).then_some(Crowding::CompactionLags),
        });
    }
}
