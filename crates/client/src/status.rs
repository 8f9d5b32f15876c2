//! Every node's position, in bounded time whatever is down.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all};
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_rpc::{
    CallError, Member, NodeStatus, Peer, REFUSED_RECORD_HEADER, Role, Route, State, Transport,
};
use serde::{Deserialize, Serialize};

/// All nodes are asked at once, so this bounds the whole survey.
const TIMEOUT: Duration = Duration::from_secs(2);
/// Auditors report twice a second.
pub const SILENT_AFTER: Duration = Duration::from_secs(3);
/// Nodes answer at slightly different moments, so a smaller lag may be none.
const READY_WITHIN_BATCHES: u64 = 4;

/// Serializes as `rootbook status --json` prints it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ClusterStatus {
    /// The newest batch that a ledger node holds, or that any server does if none of those says.
    pub batch: Option<BatchNumber>,
    pub root: Option<String>,
    pub id: Option<BatchId>,
    /// The store has every batch up to this one, if any ledger node can tell.
    pub stored: Option<BatchNumber>,
    pub stored_id: Option<BatchId>,
    /// In the roster's order.
    #[serde(serialize_with = "serialize_nodes")]
    pub nodes: Vec<NodeStatus>,
}

/// Each auditor, by its name in the trust file, and whether all of its nodes are running.
pub fn auditors(nodes: &[NodeStatus]) -> BTreeMap<&str, bool> {
    let mut auditors = BTreeMap::new();
    for node in nodes.iter().filter(|node| node.role.is_auditor()) {
        *auditors.entry(node.auditor_name()).or_insert(true) &=
            matches!(node.state, State::Ready | State::Stale);
    }
    auditors
}

/// The server that holds the newest batch, whatever its role.
pub fn furthest(nodes: &[NodeStatus]) -> Option<&NodeStatus> {
    servers(nodes).max_by_key(|node| node.batch)
}

/// Those whose position is known, and counts.
fn servers(nodes: &[NodeStatus]) -> impl Iterator<Item = &NodeStatus> {
    let is_sound = |node: &&NodeStatus| node.state != State::Halted && node.batch.is_some();
    nodes.iter().filter(|node| !node.role.is_auditor()).filter(is_sound)
}

/// One entry of a feed server's `GET /v1/reports`.
#[derive(Deserialize)]
struct Report {
    name: String,
    age_ms: u64,
    state: State,
    batch: Option<BatchNumber>,
    root: Option<String>,
    detail: Option<String>,
    version: Option<String>,
}

/// Asks every node that listens for its position, and the feed servers for the auditors'.
pub async fn status(transport: &Transport) -> ClusterStatus {
    status_within(transport, SILENT_AFTER).await
}

/// Like [`status`], where an auditor is down unless its report is no older than `age`.
pub async fn status_within(transport: &Transport, age: Duration) -> ClusterStatus {
    let roster = transport.roster();
    let members = || roster.members().iter().filter(|member| member.role != Role::Exchange);
    let asked = members().map(|member| async {
        if member.role.is_auditor() { None } else { Some(ask(transport, member).await) }
    });
    // Auditors still report to the ledger nodes while the first relay has yet to start.
    let feed_servers = roster.with_role(Role::Relay).chain(roster.with_role(Role::Ledger));
    let (answers, reports) = join(join_all(asked), reports_at(transport, feed_servers)).await;
    let nodes = members()
        .zip(answers)
        .map(|(member, answer)| NodeStatus {
            part: member.part.clone(),
            ..answer.unwrap_or_else(|| reported(member, &reports, age))
        })
        .collect();
    summarize(nodes)
}

/// The auditors as only these feed servers have heard them.
pub async fn auditors_heard_by(transport: &Transport, feed_servers: &[&Member]) -> Vec<NodeStatus> {
    let reports = reports_at(transport, feed_servers.iter().copied()).await;
    let roster = transport.roster();
    let auditors = roster.members().iter().filter(|member| member.role.is_auditor());
    auditors.map(|auditor| reported(auditor, &reports, SILENT_AFTER)).collect()
}

async fn reports_at(
    transport: &Transport,
    feed_servers: impl Iterator<Item = &Member>,
) -> Vec<Report> {
    let ask = |server: &Member| {
        let call = transport.peer(&server.name).get(Route::Reports.path());
        call.timeout(TIMEOUT).json::<Vec<Report>>()
    };
    join_all(Vec::from_iter(feed_servers.map(ask))).await.into_iter().flatten().flatten().collect()
}

/// The last id that a ledger node knows to be stored.
pub async fn stored_id(transport: &Transport) -> Option<BatchId> {
    #[derive(Deserialize)]
    struct Stored {
        stored_id: BatchId,
    }
    let ask = |peer: &Peer| peer.get(Route::Status.path()).timeout(TIMEOUT).json::<Stored>();
    let answers = join_all(transport.peers(Role::Ledger).iter().map(ask)).await;
    answers.into_iter().flatten().map(|answer| answer.stored_id).max()
}

fn summarize(mut nodes: Vec<NodeStatus>) -> ClusterStatus {
    // An operator goes by the id to tell whether the ledger's disks are old, so a follower's must not
    // pass for theirs.
    let newest =
        servers(&nodes).max_by_key(|node| (node.role == Role::Ledger, node.batch, node.id));
    let (batch, root, id) =
        newest.map_or((None, None, None), |node| (node.batch, node.root.clone(), node.id));
    let furthest = furthest(&nodes).and_then(|node| node.batch);
    let (stored, stored_id) =
        servers(&nodes).map(|node| (node.stored, node.stored_id)).max().unwrap_or_default();
    nodes.iter_mut().for_each(|node| note_lag(node, furthest));
    ClusterStatus { batch, root, id, stored, stored_id, nodes }
}

/// A node knows only of the batches that have reached it, so its own word on its lag falls short.
fn note_lag(node: &mut NodeStatus, newest: Option<BatchNumber>) {
    let lag = newest.zip(node.batch).map_or(0, |(newest, own)| newest.saturating_since(own));
    let is_behind = match node.state {
        // A proof server asks the ledger whether it is stale, and tells its users the same.
        State::Ready => lag > READY_WITHIN_BATCHES && node.role != Role::Prover,
        State::Stale => lag > 0,
        State::Joining | State::Halted | State::Down => false,
    };
    if is_behind {
        // Auditors of release 0.3.0 give a count of their own.
        let cause = node.detail.take().filter(|detail| !detail.ends_with(" batches behind"));
        let cause = cause.map_or(String::new(), |cause| format!("; {cause}"));
        let batches = if lag == 1 { "batch" } else { "batches" };
        (node.state, node.detail) = (State::Stale, Some(format!("{lag} {batches} behind{cause}")));
    }
}

async fn ask(transport: &Transport, member: &Member) -> NodeStatus {
    let asked = async {
        let reply =
            transport.peer(&member.name).get(Route::Status.path()).timeout(TIMEOUT).send().await?;
        let refused = reply.headers().get(REFUSED_RECORD_HEADER);
        let refused = refused.and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
        let mut status: NodeStatus = reply.json().await?;
        if let Some(number) = refused {
            let rest = status.detail.map_or(String::new(), |it| format!("; {it}"));
            status.detail = Some(format!("it refuses control record {number}: see its log{rest}"));
        }
        Ok::<_, CallError>(NodeStatus { name: member.name.clone(), role: member.role, ..status })
    };
    asked.await.unwrap_or_else(|error| down(member, error.to_string()))
}

fn reported(auditor: &Member, reports: &[Report], age: Duration) -> NodeStatus {
    let own = reports.iter().filter(|report| report.name == auditor.name);
    let Some(report) = own.min_by_key(|report| report.age_ms) else {
        return down(auditor, "no report from it".into());
    };
    // A halt outlives the auditor's process, and must not be mistaken for an outage.
    let status = if Duration::from_millis(report.age_ms) <= age || report.state == State::Halted {
        let status = NodeStatus::new(&auditor.name, auditor.role, report.state);
        NodeStatus { detail: report.detail.clone(), version: report.version.clone(), ..status }
    } else {
        down(auditor, format!("silent for {} s", report.age_ms / 1000))
    };
    NodeStatus { batch: report.batch, root: report.root.clone(), ..status }
}

fn down(member: &Member, detail: String) -> NodeStatus {
    NodeStatus {
        detail: Some(detail),
        version: None,
        ..NodeStatus::new(&member.name, member.role, State::Down)
    }
}

/// To users both kinds of auditor have the role `auditor`, and differ in `form`.
fn serialize_nodes<S: serde::Serializer>(nodes: &[NodeStatus], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(nodes.iter().map(|node| {
        let mut fields = serde_json::json!(node);
        fields["role"] = node.role.kind().into();
        match node.role {
            Role::OpenAuditor => fields["form"] = "open".into(),
            Role::BlindAuditor => fields["form"] = "blind".into(),
            _ => {}
        }
        fields
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_id_is_a_followers_only_if_no_ledger_node_gives_one() {
        let node = |role, state, batch: Option<u64>| NodeStatus {
            batch: batch.map(BatchNumber),
            id: batch.map(BatchId),
            ..NodeStatus::new("node", role, state)
        };
        let relay = node(Role::Relay, State::Stale, Some(6));
        for (ledger, id) in [(Some(3), 3), (None, 6)] {
            let found = summarize(vec![node(Role::Ledger, State::Joining, ledger), relay.clone()]);
            assert_eq!(found.id, Some(BatchId(id)));
            assert_eq!(furthest(&found.nodes), Some(&relay));
        }
    }

    #[test]
    fn a_nodes_lag_is_counted_from_the_newest_batch_whatever_it_says_itself() {
        use {Role::*, State::*};
        for (role, batch, said, shown) in [
            (
                BlindAuditor,
                76,
                (Stale, Some("5 batches behind")),
                (Stale, Some("724 batches behind")),
            ),
            (OpenAuditor, 76, (Ready, None), (Stale, Some("724 batches behind"))),
            (Relay, 799, (Stale, Some("cut off")), (Stale, Some("1 batch behind; cut off"))),
            (Ledger, 795, (Ready, None), (Stale, Some("5 batches behind"))),
            (Ledger, 796, (Ready, None), (Ready, None)),
            (Prover, 790, (Ready, None), (Ready, None)),
            (BlindAuditor, 76, (Halted, Some("a fork")), (Halted, Some("a fork"))),
        ] {
            let (batch, detail) = (Some(batch), said.1.map(String::from));
            let mut node = NodeStatus {
                batch: batch.map(BatchNumber),
                detail,
                ..NodeStatus::new("node", role, said.0)
            };
            note_lag(&mut node, Some(BatchNumber(800)));
            assert_eq!((node.state, node.detail.as_deref()), shown);
        }
    }
}
