//! Moves the line behind which the log may be trimmed and changes may be folded.
//!
//! A restart rebuilds the checkpoint's batch from segments and the archive, then replays the log.
//! So the order is: the archive syncs a batch, a checkpoint names it, and only then may the log
//! forget it or a segment absorb it.

use std::convert::Infallible;
use std::time::Duration;

use rootbook_protocol::BatchNumber;
use rootbook_raft::Checkpoint;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::node::Node;

pub async fn run(node: &Node, fold_limit: watch::Sender<BatchNumber>) -> Infallible {
    let settings = &node.settings;
    let mut saved = None;
    loop {
        let period = Duration::from_millis(settings.checkpoint_ms);
        sleep(period * 3 / 4).await;
        // Just after a command, its syncs are least likely to hold up the next one's.
        let applied = node.view().map(|view| view.applied);
        let next_command = node.views.when(|view| applied != Some(view.applied));
        let _none_may_come = timeout(period / 2, next_command).await;
        let view = node.views.when(|view| saved != Some(view.applied)).await;
        node.history.until_durable(view.state.batch).await;
        let checkpoint = Checkpoint { applied: view.applied, state: view.state.encode() };
        if let Err(error) = node.log.save_checkpoint(checkpoint).await {
            tracing::warn!(%error, "cannot save a checkpoint");
            continue;
        }
        saved = Some(view.applied);
        fold_limit.send_replace(view.state.batch);
        if let Some(batch) = node.workers.oldest_segment(view.state.batch) {
            node.history.keep_for_restart(batch);
        }
        node.log.keep_behind_checkpoint(settings.log_kept_entries, settings.log_kept_bytes);
    }
}
