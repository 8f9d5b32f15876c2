//! Frees a full disk of the log that the node can do without.
//!
//! Only a checkpoint lets the log shrink, and the state machine needs room to reach one. So a node whose
//! own log has taken that room would wait for ever.

use std::convert::Infallible;
use std::sync::Arc;

use rootbook_io::reached;
use tokio::time::{Instant, sleep};

use crate::log::{Manifest, State};
use crate::members::id_of;
use crate::node::Node;
use crate::rpc::messages::{Fetch, Piece, Vouch};
use crate::rpc::{ask, ask_for_entries};

/// How many stalls a checkpoint may stand still on a full disk.
const STALLS_UNTIL_STUCK: u32 = 3;

/// Raft must be stopped, and the log loaded. Returns once there is room, or the log has failed anew.
pub async fn make_room(node: &Node) {
    let mut may_ask_at = Instant::now();
    loop {
        sleep(node.settings.election()).await;
        if has_room(node).await || node.log.shed().await.is_err() {
            return;
        }
        if may_ask_at <= Instant::now() && has_backlog(node) && !has_room(node).await {
            may_ask_at = Instant::now() + node.settings.stall();
            skip_backlog(node).await;
        }
    }
}

/// On an idle ledger no append would ever meet the full disk, and so begin [`make_room`].
pub async fn watch(node: &Node) -> Infallible {
    let settings = &node.settings;
    loop {
        let before = node.log.look(State::applied);
        sleep(STALLS_UNTIL_STUCK * settings.stall()).await;
        let heard = node.links.heard();
        if node.log.look(State::applied) == before
            && has_backlog(node)
            && node.members().is_majority(|name| heard.contains_key(&id_of(name)))
            && node.log.free_bytes().await < settings.file_bytes.min(settings.reserve_bytes)
        {
            reached!("raft: a backlog has filled the disk");
            node.log.fail_as_full();
        }
    }
}

async fn has_room(node: &Node) -> bool {
    node.log.room().await >= node.settings.message_bytes
}

/// Whether a later checkpoint could free a file.
fn has_backlog(node: &Node) -> bool {
    let (_, bytes) = node
        .log
        .look(|state| state.chain.measure(state.applied().map_or(0, |id| id.index + 1)..u64::MAX));
    bytes > 2 * node.settings.file_bytes
}

async fn skip_backlog(node: &Node) {
    let members = node.members();
    for name in members.voters().filter(|name| *name != node.name()) {
        let Some(manifest) = checkpoint_without_this_node(node, name).await else { continue };
        let offered = manifest.checkpoint.applied;
        // So the log never ends earlier than it did, and its votes stay as strict.
        let loses_nothing = |state: &State| {
            let is_past_the_end = |last| offered > last && offered.index > last.index;
            state.chain.holds(offered) || state.chain.last().is_some_and(is_past_the_end)
        };
        if node.log.look(loses_nothing) && node.log.save_manifest(Arc::new(manifest)).await.is_ok()
        {
            reached!("raft: a full disk gives its backlog up for a checkpoint");
            tracing::warn!(%offered, "the disk is full of log, so it takes {name}'s checkpoint");
            return;
        }
    }
}

/// A batch may have been committed on this node's word. Once `leader` has committed a fresh entry while
/// this node is silent, a majority of the others has all that it would skip.
async fn checkpoint_without_this_node(node: &Node, leader: &str) -> Option<Manifest> {
    let (leader, patience) = (node.transport.peer(leader), node.settings.stall());
    let fetch = Fetch { floor: ask(&leader, Vouch, patience).await.ok()?, after: None };
    let proof = node.settings.proof_of_commit.clone();
    match ask_for_entries(&leader, fetch, proof, patience).await.ok()? {
        (Piece::Checkpoint(manifest), _) => Some(manifest),
        _ => None,
    }
}
