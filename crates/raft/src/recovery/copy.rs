//! Copying a log straight from the voter that holds the floor, with Raft stopped.
//!
//! It needs no leader, and after a power cut there can be none until it is done.

use std::io;
use std::sync::Arc;

use rootbook_io::reached;

use super::poll::Floor;
use crate::log::{Log, Logged, Manifest, State};
use crate::node::Node;
use crate::rpc::messages::{Fetch, Piece};
use crate::rpc::{ask, ask_for_entries};
use crate::{Anchor, Checkpoint, LogId, NewestFlagged};

/// False if the holder, or its floor, has gone: poll again.
pub async fn reach(node: &Node, floor: &Floor) -> io::Result<bool> {
    let (log, peer) = (&node.log, node.transport.peer(&floor.holder));
    let mut after = log.look(|state| state.chain.last());
    let mut step_back = 1;
    // This node may have acted on the one entry that the holder lacks, and that the anchor will give.
    let is_completed = |anchor: &Arc<dyn Anchor>| anchor.holds_entry_after(floor.id);
    let is_short = floor.needs_marker && node.anchor.as_ref().is_some_and(is_completed);
    while after < Some(floor.id) {
        node.note_waiting(format!("the log up to {} from {}", floor.id, floor.holder));
        let fetch = Fetch { floor: floor.id, after };
        let proof = node.settings.proof_of_commit.clone().filter(|_| !is_short);
        match ask_for_entries(&peer, fetch, proof, node.settings.stall()).await {
            Ok((Piece::Entries, entries)) if Logged::follow(after, &entries) => {
                let Some(last) = entries.last() else { return Ok(false) };
                after = Some(last.id);
                append_missing(log, entries).await?;
                reached!("recovery: entries are copied");
            }
            Ok((Piece::Checkpoint(manifest), _)) => {
                after = Some(manifest.checkpoint.applied);
                log.install(Arc::new(manifest)).await?;
                reached!("recovery: a checkpoint is copied");
            }
            Ok((Piece::Mismatch, _)) => {
                reached!("recovery: the holder has another entry there");

                let Some(earlier) = log.look(|state| retreat(state, after?, step_back)) else {
                    let holder = &floor.holder;
                    return Err(io::Error::other(format!(
                        "{holder} holds a log that contradicts this node's checkpoint"
                    )));
                };
                after = Some(earlier);
                step_back *= 2;
            }
            Ok((Piece::Entries | Piece::FloorGone, _)) | Err(_) => return Ok(false),
        }
    }
    Ok(true)
}

/// That peer's checkpoint, if its log has this node's newest commit.
pub async fn checkpoint_of(node: &Node, name: &str) -> Option<Checkpoint> {
    let fetch = Fetch { floor: node.log.look(|state| state.committed)?, after: None };
    match ask(&node.transport.peer(name), fetch, node.settings.stall()).await.ok()? {
        Piece::Checkpoint(Manifest { checkpoint, .. }) => Some(checkpoint),
        _ => None,
    }
}

/// An earlier entry to try, but none before the checkpoint, which every log must agree with.
fn retreat(state: &State, from: LogId, steps: u64) -> Option<LogId> {
    let applied = state.applied().filter(|applied| applied.index < from.index)?;
    state.chain.id_at(from.index.saturating_sub(steps).max(applied.index))
}

/// Entries that are here already stay untouched: rewriting one would drop those after it, which
/// this node may have acknowledged. One piece is synced while the next is fetched.
async fn append_missing(log: &Arc<Log>, mut entries: Vec<Logged>) -> io::Result<()> {
    log.flush().await?;
    log.look(|state| entries.retain(|entry| !state.chain.holds(entry.id)));
    log.append(entries, Box::new(drop));
    Ok(())
}

/// The holder's side. Each piece is cut from a log that holds the floor, so all are of one history.
pub async fn piece(
    log: &Arc<Log>,
    Fetch { floor, after }: Fetch,
    may_copy: impl FnOnce(NewestFlagged) -> bool,
) -> io::Result<(Piece, Vec<Logged>)> {
    let (piece, slots) = log.look(|state| {
        let is_fit = state.chain.holds(floor) && state.newest_flagged().is_some_and(may_copy);
        let Some(manifest) = state.manifest.as_ref().filter(|_| is_fit) else {
            return (Piece::FloorGone, Vec::new());
        };
        let first_known = state.chain.base().map_or(0, |base| base.index);
        match after.filter(|after| after.index >= first_known) {
            None => (Piece::Checkpoint((**manifest).clone()), Vec::new()),
            Some(after) if !state.chain.holds(after) => (Piece::Mismatch, Vec::new()),
            Some(after) => {
                (Piece::Entries, log.first_slots(state, after.index + 1..floor.index + 1))
            }
        }
    });
    Ok((piece, log.clone().read(slots).await?))
}
