//! Finding the ledger nodes that have outlived a majority.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join, join_all};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_client::status::status;
use rootbook_control::lacks_a_worker;
use rootbook_io::Retry;
use rootbook_ledger::{Survivor, Survivors};
use rootbook_raft::LogSummary;
use rootbook_rpc::{Member, NodeStatus, Peer, Role, Route, State};

use crate::Recovery;
use crate::work::WorkFolder;

const ASK_EVERY: Duration = Duration::from_millis(200);
const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
/// Longer than a node takes to give up on a leader, and a leader on its followers.
const LEADER_PATIENCE: Duration = Duration::from_secs(15);

/// Whether `member` stays in the roster.
pub fn stays(survivors: &Survivors, member: &Member) -> bool {
    match member.role {
        Role::Ledger => survivors.include(&member.name),
        Role::Worker => member.head().is_some_and(|head| survivors.include(head)),
        _ => true,
    }
}

/// `None` unless most ledger nodes are lost, and some that can carry on still run.
pub async fn find(cluster: &Recovery, absent: &BTreeSet<String>) -> Result<Option<Survivors>> {
    let transport = cluster.transport()?;
    let roster = transport.roster();
    let edition = cluster.folder(EXCHANGE).signed_roster()?;
    let ever = edition.ledger_nodes_ever();
    // A run that was cut short may have replaced the key that they know.
    let mut transports = WorkFolder::of(cluster).former_transports(cluster)?;
    transports.push(transport);
    let mut peers = Vec::from_iter(transports.iter().flat_map(|it| it.peers(Role::Ledger)));
    peers.retain(|peer| !absent.contains(peer.name()));
    let ask = async |peer: &Peer| {
        let call = peer.get(Route::LogSummary.path()).timeout(ANSWER_PATIENCE);
        Some((peer.name().to_owned(), call.json::<LogSummary>().await.ok()?))
    };
    let mut retry = Retry::every(ASK_EVERY).within(LEADER_PATIENCE);
    loop {
        let statuses = join_all(transports.iter().map(status));
        let (logs, statuses) = join(join_all(peers.iter().map(ask)), statuses).await;
        let mut nodes = Vec::from_iter(statuses.into_iter().flat_map(|status| status.nodes));
        nodes.sort_by_key(|node| (node.name.clone(), node.state == State::Down));
        nodes.dedup_by(|one, other| one.name == other.name);
        let answers = BTreeMap::from_iter(logs.into_iter().flatten().map(|(name, log)| {
            let can_compute = !lacks_a_worker(&roster, &name, &nodes);
            (name, Survivor { log, can_compute })
        }));
        let Some(survivors) = Survivors::among(&answers, &ever) else { return Ok(None) };
        let is_any = |state| {
            let is_asked = |node: &NodeStatus| peers.iter().any(|peer| peer.name() == node.name);
            nodes.iter().any(|node| is_asked(node) && node.state == state)
        };
        // One whose disk is here is only stopped.
        let is_stopped =
            |peer: &Peer| !answers.contains_key(peer.name()) && cluster.runs_from_here(peer.name());
        if is_any(State::Halted) || peers.iter().any(is_stopped) {
            return Ok(None);
        } else if !is_any(State::Ready) {
            return Ok(Some(survivors));
        }
        ensure!(
            retry.again().await,
            "the ledger is running, though this machine reaches too few of its nodes"
        );
    }
}
