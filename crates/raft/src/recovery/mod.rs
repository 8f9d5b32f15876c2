//! Recovery: what a node does at every start before it votes, since it cannot tell that its disk is old.
//!
//! 1. It [polls](poll) every other member for its term and last entry, until two rounds in a row show
//!    that nobody restarted. With over three nodes, a leader's fresh entry is a [`shortcut`].
//! 2. It takes the highest term, and never votes in that term. The highest entry is its *floor*: at or
//!    after everything that it may ever have acknowledged.
//! 3. It [copies](copy) the log up to the floor. Raft starts only then.
//!
//! No committed entry is lost while fewer than half of the disks are old, empty or damaged at once, in
//! every list of voters that the log has had. `tests/model.rs` and `tests/members_model.rs` check that.
//!
//! With an [`Anchor`](crate::Anchor), the newest log of any majority is a floor, if it has all that is
//! anchored. The node copies it and writes a marker, which makes void whatever it may have voted for or
//! acknowledged besides. `crates/ledger/tests/model/anchor.rs` checks that.

mod copy;
mod poll;

use std::collections::BTreeSet;
use std::io;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_io::{Retry, reached};
use tokio::time::{sleep, timeout};

pub use self::copy::{checkpoint_of, piece};
use self::poll::Floor;
pub use self::poll::summary;
use crate::log::State;
use crate::node::Node;
use crate::rpc::ask;
use crate::rpc::messages::{AskLog, MayLead, Vouch};
use crate::{Entry, LogId, Marker};

/// With fewer, a majority without this node is every other node, and the poll works too.
const SHORTCUT_OTHERS: usize = 3;

/// Raft must be stopped. `excused` voters are not waited for. Only this node's own disk can make
/// it fail; other trouble makes it wait.
pub async fn recover(node: &Node, excused: &[String]) -> io::Result<()> {
    if !excused.is_empty() {
        tracing::warn!(?excused, "the operator has given up on whatever only these voters hold");
    }
    let others = poll::others(node, &node.members());
    if let Some(stranger) =
        excused.iter().find(|name| !others.contains(*name) && *name != node.name())
    {
        return Err(io::Error::other(format!("{stranger:?} is named as absent but is no voter")));
    }
    let mut rereading = Retry::doubling(node.settings.stall(), 20 * node.settings.stall());
    loop {
        let floor = tokio::select! {
            biased;
            floor = poll::find_floor(node, excused) => floor,
            floor = shortcut(node) => floor,
            // The disk may only have stumbled, and its peers' with it.
            _ = rereading.pause(), if node.log.look(|state| state.is_damaged) => {
                node.log.load().await?;
                continue;
            }
        };
        reached!("recovery: a floor is found");
        if !may_copy_from(node, &floor.holder).await {
            continue;
        }
        node.log.save_term(floor.term).await?;
        reached!("recovery: the term is saved");

        if copy::reach(node, &floor).await? {
            node.log.flush().await?;
            reached!("recovery: the log has reached the floor");

            if !floor.needs_marker || write_marker(node, &floor).await? {
                node.log.note_joined();
                return Ok(());
            }
        }
        reached!("recovery: the floor has gone");
        sleep(node.settings.heartbeat()).await;
    }
}

/// False if the anchor is away, or has moved past the floor.
async fn write_marker(node: &Node, floor: &Floor) -> io::Result<bool> {
    let anchor = node.reminded_anchor().expect("only an anchor asks for a marker");
    match anchor.mark(floor.id, floor.term).await {
        Ok(marker) => follow_marker(node, marker).await.map(|()| true),
        Err(waiting_for) => {
            node.note_waiting(waiting_for);
            sleep(node.settings.election()).await;
            Ok(false)
        }
    }
}

/// Raft must be stopped, and the log must reach the committed entry that the anchor names.
pub async fn follow_marker(node: &Node, Marker { term, entry }: Marker) -> io::Result<()> {
    node.log.save_term(term).await?;
    let last = node.log.look(|state| state.chain.last());
    let is_next = |entry: &Entry| {
        last.is_some_and(|last| last.term == entry.id.term && last.index + 1 == entry.id.index)
    };
    if let Some(entry) = entry.filter(is_next) {
        reached!("recovery: an entry is taken from the anchor");
        node.log.append(vec![entry.into()], Box::new(drop));
        node.log.flush().await?;
    }
    Ok(())
}

/// Once a disk has a log, its peers count it as whole. So whatever else it has lost comes first.
async fn may_copy_from(node: &Node, holder: &str) -> bool {
    if !(node.settings.awaits_leave_to_refill && node.log.look(State::is_empty)) {
        return true;
    }
    node.note_waiting(format!("a copy of what {holder} keeps beside its log"));
    let mut sources = node.refill_sources.subscribe();
    timeout(node.settings.stall(), sources.wait_for(|it| it.contains(holder))).await.is_ok()
}

/// This node is silent, so an entry made from now on is committed only by a majority of the others.
/// That entry is after all that was committed before, and no candidate that this node may once
/// have voted for can win without it.
async fn shortcut(node: &Node) -> Floor {
    let (mut asking, mut asked) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        tokio::select! {
            biased;
            Some((holder, answer)) = asking.next() => {
                asked.remove(&holder);
                if let Some(id) = answer {
                    reached!("recovery: a leader vouches");
                    return Floor { id, term: id.term, holder, needs_marker: false };
                }
            }
            // The poll gets a head start, since it costs the cluster no entry.
            () = sleep(node.settings.election()) => {
                // Only a leader can vouch, and any node may become one.
                let others = poll::others(node, &node.members());
                let is_shorter = others.len() >= SHORTCUT_OTHERS;
                for name in others.into_iter().filter(|it| is_shorter && asked.insert(it.clone())) {
                    asking.push(async move { (name.clone(), ask_to_vouch(node, &name).await) });
                }
            }
        }
    }
}

/// Most of the other voters must also answer this node, which shows that their rosters have its key.
/// Those who do not could make a second majority with a machine that this one replaces.
async fn ask_to_vouch(node: &Node, leader: &str) -> Option<LogId> {
    let (leader, patience) = (node.transport.peer(leader), node.settings.stall());
    let id = ask(&leader, Vouch, patience).await.ok()?;
    let members = ask(&leader, AskLog, patience).await.ok()?.members;
    let call = |name| async move {
        ask(&node.transport.peer(name), MayLead, patience).await.map(|_| name)
    };
    let others = members.voters().filter(|name| *name != node.name());
    let (mut answers, mut heard) = (FuturesUnordered::from_iter(others.map(call)), BTreeSet::new());
    while !members.is_majority(|name| heard.contains(name)) {
        heard.extend(answers.next().await?);
    }
    Some(id)
}
