//! Asking every other voter how far it has come.

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rootbook_host::reached;
use rootbook_wire::Role;
use tokio::time::sleep;

use super::Floor;
use crate::log::State;
use crate::node::Node;
use crate::rpc::ask;
use crate::rpc::messages::{Presence, RollCall};

/// The answers, by voter name.
type Round<'a> = Vec<(&'a str, Presence)>;

pub fn presence(state: &State) -> Presence {
    Presence {
        boot: state.boot,
        term: state.term,
        voters: state.manifest.as_ref().map(|it| it.voters.clone()).unwrap_or_default(),
        last: state.chain.last(),
        lost_up_to: state.lost_up_to,
    }
}

/// An empty disk learns the voters from a ledger node that has a log. It never makes them up.
pub async fn find_voters(node: &Node) -> Vec<String> {
    let mut voters = node.log.look(presence).voters;
    while voters.is_empty() {
        reached!("roll call: the disk is empty");
        node.note_waiting("a ledger node that has a log: this one has none".into());
        sleep(node.settings.heartbeat()).await;
        let peers = node.transport.peers(Role::Ledger);
        let answers = peers.iter().map(|it| ask(it, RollCall, node.settings.stall()));
        let mut answers = FuturesUnordered::from_iter(answers);
        while voters.is_empty()
            && let Some(answer) = answers.next().await
        {
            voters = answer.map(|presence| presence.voters).unwrap_or_default();
        }
    }
    voters
}

/// One round is not enough: an entry can move to a voter that has answered, from one that then
/// loses it before it is asked. Equal boot ids in two rounds show that nobody restarted meanwhile.
pub async fn call(node: &Node, others: &[String], excused: &[String]) -> Floor {
    let mut earlier_boots = None;
    loop {
        let decided = match ask_everyone(node, others, excused).await {
            Ok(mut round) => {
                let boots: Vec<_> = round.iter().map(|(name, it)| (*name, it.boot)).collect();
                if earlier_boots.replace(boots.clone()) != Some(boots) {
                    continue;
                }
                reached!("roll call: two rounds agree");
                round.push((node.name(), node.log.look(presence)));
                decide(&round, others.len() + 1, excused)
            }
            Err(silent) => {
                earlier_boots = None;
                Err(format!("{} to answer the roll call", silent.join(" and ")))
            }
        };
        match decided {
            Ok(floor) => return floor,
            Err(waiting_for) => node.note_waiting(waiting_for),
        }
        sleep(node.settings.heartbeat()).await;
    }
}

/// Fails with the names of those who had to answer and did not.
async fn ask_everyone<'a>(
    node: &Node,
    others: &'a [String],
    excused: &[String],
) -> Result<Round<'a>, Vec<&'a str>> {
    let answers = join_all(others.iter().map(async |name| {
        let settings = &node.settings;
        let patience = if excused.contains(name) { settings.election() } else { settings.stall() };
        ask(&node.transport.peer(name), RollCall, patience).await
    }));
    let (mut round, mut silent) = (Vec::new(), Vec::new());
    for (name, answer) in others.iter().zip(answers.await) {
        match answer {
            Ok(presence) => round.push((name.as_str(), presence)),
            Err(_) if excused.contains(name) => {}
            Err(_) => silent.push(name.as_str()),
        }
    }
    if silent.is_empty() { Ok(round) } else { Err(silent) }
}

/// The floor, or what to wait for.
///
/// The rule holds while only a minority of disks is old. An old disk cannot be told from a good
/// one, but an empty or damaged one can, so a majority of those is refused rather than trusted.
fn decide(round: &Round, voters: usize, excused: &[String]) -> Result<Floor, String> {
    let highest = round.iter().filter_map(|(name, it)| Some((it.last?, *name))).max();
    let (id, holder) = highest.ok_or("a voter that has a log")?;
    let lost: Vec<_> = round
        .iter()
        .filter(|(_, presence)| presence.last.is_none() || presence.lost_up_to > Some(id))
        .map(|(name, _)| *name)
        .filter(|name| !excused.iter().any(|excused| excused == name))
        .collect();
    if lost.len() > voters / 2 {
        let lost = lost.join(" and ");
        return Err(format!("an operator: {lost} lost entries that no other voter may have"));
    }
    let term = round.iter().map(|(_, presence)| presence.term).fold(id.term, u64::max);
    Ok(Floor { id, term, holder: holder.to_owned() })
}
