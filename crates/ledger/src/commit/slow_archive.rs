//! Counts an archive that falls behind as a slow disk, so that a leader hands over in good time.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use crate::node::Node;

/// A node counts as slow once its archive lags by `max_unarchived` divided by this.
const SHARE_OF_THE_LIMIT: u64 = 4;

pub async fn watch(node: &Node) -> Infallible {
    let (history, settings) = (&node.history, &node.settings);
    loop {
        sleep(Duration::from_millis(settings.consensus.heartbeat_ms)).await;
        let Some(newest) = history.archive.head().map(|head| head.batch()) else { continue };
        let is_far_behind =
            history.unarchived(newest) > settings.max_unarchived / SHARE_OF_THE_LIMIT;
        if is_far_behind || history.archive.is_full() {
            let _waiting = node.log.waiting_for_disk("the archive to be synced");
            history.until_durable(newest).await;
        }
    }
}
