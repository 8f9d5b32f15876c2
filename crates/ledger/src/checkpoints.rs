//! Moves the line behind which the log may be trimmed and changes may be folded.
//!
//! A restart rebuilds the checkpoint's batch from segments and the archive, then replays the log.
//! So the order is: the archive syncs a batch, a checkpoint names it, and only then may the log
//! forget it or a segment absorb it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use rootbook_consensus::Checkpoint;
use rootbook_replica::Reader;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::node::Node;

/// A saved checkpoint that the log has not been trimmed to.
struct Mark {
    index: u64,
    request_bytes: u64,
}

pub async fn run(node: &Node, reader: Reader, fold_limit: watch::Sender<u64>) -> Infallible {
    let settings = &node.settings;
    let mut marks = VecDeque::<Mark>::new();
    let mut saved = None;
    loop {
        sleep(Duration::from_millis(settings.checkpoint_ms)).await;
        let view = node.view_when(|view| saved != Some(view.sealed)).await;
        node.history.until_durable(view.state.batch).await;
        let checkpoint = Checkpoint { applied: view.sealed, state: view.state.encode() };
        if let Err(error) = node.log.save_checkpoint(checkpoint).await {
            tracing::warn!(%error, "cannot save a checkpoint");
            continue;
        }
        saved = Some(view.sealed);
        fold_limit.send_replace(view.state.batch);
        if let Some(batch) = reader.oldest_segment() {
            node.history.archive.set_floor(batch);
        }
        marks.push_back(Mark { index: view.sealed.index, request_bytes: view.request_bytes });
        let is_old = |mark: &mut Mark| {
            view.sealed.index - mark.index >= settings.log_kept_entries
                || view.request_bytes - mark.request_bytes >= settings.log_kept_bytes
        };
        while let Some(mark) = marks.pop_front_if(is_old) {
            node.log.purge(mark.index);
        }
    }
}
