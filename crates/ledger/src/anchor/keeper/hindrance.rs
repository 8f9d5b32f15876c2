//! A node that waits for slots which are written already. It leaves the lead to others, and if those
//! slots are gone, it goes on from a peer's checkpoint. One whose HSM is away, whose archive is far
//! behind, or whose entries would halt most voters, leaves the lead too.

use std::convert::Infallible;
use std::time::Duration;

use rootbook_io::reached;
use rootbook_raft::Checkpoint;
use tokio::time::sleep;

use crate::node::Node;
use crate::rules::chain::Standing;
use crate::rules::format::Format;
use crate::rules::state::State;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// More than a busy pipeline explains.
const SLOTS_BEHIND: u64 = 8;
/// A checkpoint may cost a restore of the tree, so a moment's failure is waited out.
const STUCK_AFTER: Duration = Duration::from_secs(2);

pub async fn watch(node: &Node) -> Infallible {
    tokio::select! {
        biased;
        never = tell_the_log(node) => never,
        never = get_past_lost_slots(node) => never,
    }
}

/// The written slot without which the node reads no more of its log.
fn lacked_slot(node: &Node) -> Option<u64> {
    match &*node.anchor.standing.borrow() {
        Standing::Unread { slot } => Some(*slot),
        Standing::Level(level) if level.was_written => Some(level.last.number + 1),
        Standing::Level(_) | Standing::Behind { .. } => None,
    }
}

/// Peers that know of such a slot tell of it only after their rollback check, which waits for its seal.
/// Those that have released its batch write no slot for a node that holds it back.
fn may_miss_an_early_slot(node: &Node) -> bool {
    let inherits = matches!(&*node.anchor.standing.borrow(), Standing::Level(it) if it.inherits);
    inherits && node.anchor.trouble().is_some()
}

/// As leader it would take no batch. A leader's own batches never bring it so far, so disks that are
/// all slow do not pass the lead round.
fn is_archive_past_its_limit(node: &Node) -> bool {
    let most = node.settings.max_unarchived + node.settings.max_unsealed as u64;
    node.view().is_some_and(|view| node.history.unarchived(view.state.batch) > most)
}

/// In a rolling upgrade, its first entry halts every voter of the earlier release.
fn would_halt_most_voters(node: &Node) -> bool {
    let in_checkpoint = || Format::of_checkpoint(&node.log.newest_flagged()?.1.state);
    let format = node.view().map(|view| view.state.format).or_else(in_checkpoint);
    let going_on = 1 + node.reports.up_to_date.lock().len();
    format.is_some_and(|format| format < Format::NEWEST)
        && going_on <= node.log.members().borrow().voters().count() / 2
}

async fn tell_the_log(node: &Node) -> Infallible {
    let mut lacked_before = None;
    loop {
        let lacked = lacked_slot(node);
        let reached = node.anchor.standing.borrow().slot();
        let is_far_behind =
            node.anchor.news().borrow().range(reached + SLOTS_BEHIND..).next().is_some();
        let is_stuck = lacked.is_some() && lacked == lacked_before;
        let cannot_save = node.trouble_with_signing().is_some()
            || is_archive_past_its_limit(node)
            || would_halt_most_voters(node);
        node.log
            .set_hindered(is_far_behind || is_stuck || may_miss_an_early_slot(node) || cannot_save);
        lacked_before = lacked;
        sleep(LOOK_EVERY).await;
    }
}

/// etcd drops old slots. Raft goes on filling this node's log, and so would never send a checkpoint.
async fn get_past_lost_slots(node: &Node) -> Infallible {
    loop {
        let lacked = lacked_slot(node);
        sleep(STUCK_AFTER).await;
        let is_stuck = || node.view().is_some() && lacked_slot(node) == lacked;
        let Some(slot) = lacked.filter(|_| is_stuck()) else { continue };
        let is_past_it = |checkpoint: &Checkpoint| {
            let tip = State::decode(checkpoint).and_then(|state| state.anchored);
            is_stuck() && tip.is_some_and(|tip| tip.anchor == node.anchor.id() && tip.slot > slot)
        };
        if node.anchor.has_lost(slot).await && node.log.take_peers_checkpoint(is_past_it).await {
            reached!("anchor: a peer's checkpoint stands in for lost slots");
            tracing::warn!(slot, "the anchor no longer gives that slot: taking a peer's state");
            node.anchor.overtaken.notify_one();
        }
    }
}
