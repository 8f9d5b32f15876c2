//! Asking every other member how far it has come.
//!
//! An old disk remembers old members. So who must answer is taken from the newest log that any
//! answer shows, and the poll goes on until all of those have answered and shown none newer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all};
use rootbook_io::reached;
use rootbook_rpc::{Peer, Role, StatusCode};
use tokio::time::{Instant, sleep};

use crate::log::State;
use crate::node::Node;
use crate::rpc::messages::{AskLog, HowReady, LogSummary, Readiness};
use crate::rpc::{ask, ask_for_entries};
use crate::{LogId, Members, Term};

pub struct Floor {
    pub id: LogId,
    pub term: Term,
    /// A voter whose log holds `id`.
    pub holder: String,
    /// The floor rests on the anchor, and not on having heard everybody who matters.
    pub needs_marker: bool,
}

/// The answers, by name, with this node's own.
type Round = BTreeMap<String, LogSummary>;

pub fn summary(state: &State) -> LogSummary {
    LogSummary {
        boot: state.boot,
        term: state.term,
        members: state.members(),
        last: state.chain.last(),
        lost_up_to: state.lost_up_to,
    }
}

/// Every other node that `members` or the roster names. Those of an old disk may all be gone.
pub fn others(node: &Node, members: &Members) -> BTreeSet<String> {
    let roster = node.transport.roster();
    let listed = roster.with_role(Role::Ledger).map(|member| member.name.as_str());
    members.polled().chain(listed).filter(|name| *name != node.name()).map(Into::into).collect()
}

/// One round is not enough: an entry can move to a member that has answered, from one that then
/// loses it before it is asked. Equal boot ids in two rounds show that nobody restarted meanwhile.
pub async fn find_floor(node: &Node, excused: &[String]) -> Floor {
    let (mut members, mut earlier_boots) = (node.log.look(State::members), None);
    let mut is_stuck = false;
    let began = Instant::now();
    loop {
        let round = ask_everyone(node, &members, excused, is_stuck).await;
        let newest = round.iter().filter_map(|(name, it)| Some((it.last?, name))).max();
        let waiting_for = if let Some((id, holder)) = newest {
            if std::mem::replace(&mut members, round[holder].members.clone()) != members {
                reached!("recovery: a newer log has other members");
            }
            let term = round.values().map(|it| it.term).fold(id.term, Term::max);
            let floor = Floor { id, term, holder: holder.clone(), needs_marker: false };
            let lacking = match boots(node, &round, &members, excused) {
                Ok(boots) if earlier_boots.replace(boots.clone()).as_ref() != Some(&boots) => {
                    continue;
                }
                Ok(_) => {
                    reached!("recovery: two rounds agree");
                    refusal(&round, &members, &floor, excused)
                }
                Err(waiting_for) => {
                    earlier_boots = None;
                    Some(waiting_for)
                }
            };
            let heard = match lacking {
                None => Heard::Everybody,
                Some(lacking)
                    if began.elapsed() >= node.settings.stall()
                        && has_heard_most(node, &round, &members) =>
                {
                    Heard::Most { lacking }
                }
                Some(lacking) => Heard::TooFew { lacking },
            };
            match needs_marker(node, heard, id).await {
                Ok(needs_marker) => return Floor { needs_marker, ..floor },
                Err(waiting_for) => waiting_for,
            }
        } else {
            // It never makes the members up.
            reached!("recovery: the disk is empty");
            earlier_boots = None;
            "a ledger node that has a log: this one has none".into()
        };
        is_stuck = earlier_boots.is_none();
        node.note_waiting(waiting_for);
        sleep(node.settings.heartbeat()).await;
    }
}

/// How far a poll has got, with what it would take to do without an anchor.
enum Heard {
    Everybody,
    Most { lacking: String },
    TooFew { lacking: String },
}

/// An empty disk may replace a machine that still runs, so it does not count itself. Otherwise each of
/// the two could find a majority.
fn has_heard_most(node: &Node, round: &Round, members: &Members) -> bool {
    let is_empty = round[node.name()].last.is_none();
    let counts = |name: &str| round.contains_key(name) && !(is_empty && name == node.name());
    members.polled().any(|name| name == node.name()) && members.is_majority(counts)
}

/// Whether going on from the floor `id` takes a marker, or else what to wait for.
async fn needs_marker(node: &Node, heard: Heard, id: LogId) -> Result<bool, String> {
    let without_anchor = match heard {
        Heard::Everybody => Ok(false),
        Heard::Most { lacking } => Err(lacking),
        Heard::TooFew { lacking } => return Err(lacking),
    };
    let Some(anchor) = node.reminded_anchor() else { return without_anchor };
    // Joining a ledger that runs should cost it no election, and need no anchor.
    if without_anchor.is_ok() && is_any_peer_ready(node).await {
        return without_anchor;
    }
    match anchor.vouches_for(id).await {
        Ok(true) => Ok(true),
        Ok(false) if without_anchor.is_ok() => without_anchor,
        answer => {
            // A bucket charges for each request.
            sleep(node.settings.election()).await;
            answer.and(without_anchor)
        }
    }
}

async fn is_any_peer_ready(node: &Node) -> bool {
    let answers = join_all(others(node, &node.members()).into_iter().map(async |name| {
        ask(&node.transport.peer(&name), HowReady, node.links.patience()).await.ok()
    }));
    answers.await.contains(&Some(Readiness::Ready))
}

/// Those who need not answer get little time, unless the last round failed and they may know better.
async fn ask_everyone(node: &Node, members: &Members, excused: &[String], is_stuck: bool) -> Round {
    let answers = join_all(others(node, members).into_iter().map(async |name| {
        let is_member = members.polled().any(|called| called == name);
        let is_awaited = (is_member || is_stuck) && !excused.contains(&name);
        let patience = if is_awaited { node.settings.stall() } else { node.settings.election() };
        let peer = node.transport.peer(&name);
        let asked = ask_for_entries(&peer, AskLog, node.settings.proof_of_commit.clone(), patience);
        let (answer, roster) = join(asked, take_up_roster(node, &peer, patience)).await;
        Some((name, roster.and(answer.ok())?.0))
    }));
    let answers = answers.await.into_iter().flatten();
    answers.chain([(node.name().to_owned(), node.log.look(summary))]).collect()
}

/// An old roster may lead to a machine that `move` has replaced. The next round then asks the true
/// one, whose boot id differs. `None` if `peer` is silent.
async fn take_up_roster(node: &Node, peer: &Peer, patience: Duration) -> Option<()> {
    let own = node.transport.roster_sync();
    match peer.later_roster(own.edition(), patience).await {
        Ok(Some(text)) => _ = own.offer(text).await,
        Ok(None) => {}
        // It has answered. One that was left at 0.3.0 is then named by the status, and not just awaited.
        Err(error) => _ = error.status().filter(StatusCode::is_client_error)?,
    }
    Some(())
}

/// The boot id of each member, or what to wait for.
fn boots(
    node: &Node,
    round: &Round,
    members: &Members,
    excused: &[String],
) -> Result<Vec<(String, u64)>, String> {
    if members.polled().all(|name| name != node.name()) {
        return Err("the leader to admit this node, unless it was removed".into());
    }
    let is_silent =
        |name: &&str| !round.contains_key(*name) && !excused.iter().any(|it| it == name);
    let silent = Vec::from_iter(members.polled().filter(is_silent));
    if !silent.is_empty() {
        return Err(format!("{} to say how far the log reaches", silent.join(" and ")));
    }
    Ok(members.polled().filter_map(|name| Some((name.to_owned(), round.get(name)?.boot))).collect())
}

/// The rule holds while only a minority of disks is old. An old disk cannot be told from a good
/// one, but an empty or damaged one can, so a majority of those is refused rather than trusted.
fn refusal(round: &Round, members: &Members, floor: &Floor, excused: &[String]) -> Option<String> {
    let has_lost = |name: &str| {
        let has_lost = |it: &LogSummary| it.last.is_none() || it.lost_up_to > Some(floor.id);
        round.get(name).is_some_and(has_lost) && !excused.iter().any(|excused| excused == name)
    };
    let lost = Vec::from_iter(members.voters().filter(|name| has_lost(name))).join(" and ");
    members
        .is_majority(has_lost)
        .then(|| format!("an operator: {lost} lost entries that no other voter may have"))
}
