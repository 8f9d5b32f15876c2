//! One look at the whole cluster, in bounded time whatever is down.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all};
use rootbook_client::status::{ClusterStatus, status};
use rootbook_feed::recent::{Recent, RecentRoot};
use rootbook_io::{Clock, SystemClock};
use rootbook_protocol::{BatchNumber, Slicing};
use rootbook_rpc::{NodeStatus, Role, Roster, Route, State, Transport};
use serde::Serialize;
use tokio::time::sleep;

const TIMEOUT: Duration = Duration::from_secs(2);
const TIMED_BATCHES: u64 = 100;
/// Time for an auditor that keeps up to replay a batch, and to report it.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(1500);

/// Most of `GET /status.json`.
#[derive(Debug, Serialize)]
pub struct Survey {
    #[serde(flatten)]
    pub status: ClusterStatus,
    /// When the survey began, so that waiting for a silent node makes no root look older.
    pub time_ms: u64,
    /// How long ago the newest batch was published, or closed if no feed server saw that.
    pub root_age_ms: Option<u64>,
    /// Newest first, each with an age. The monitor gives them with their traces.
    #[serde(skip)]
    pub roots: Vec<RecentRoot>,
    /// For each auditor's node, from a batch's arrival at a feed server to its newest cosignature.
    pub latencies_ms: BTreeMap<String, u64>,
    /// As a feed server gives it, since the monitor's folder does not.
    #[serde(skip)]
    pub slicing: Option<Slicing>,
}

impl Survey {
    pub async fn take(transport: &Transport) -> Self {
        let (roster, time_ms) = (transport.roster(), SystemClock.unix_ms());
        let ask =
            |name| transport.peer(name).get(Route::Recent.path()).timeout(TIMEOUT).json::<Recent>();
        // Ledger nodes too, or roots that reach no relay would never show as lacking cosignatures.
        let feed_servers = roster.with_role(Role::Relay).chain(roster.with_role(Role::Ledger));
        let feed_servers = join_all(feed_servers.map(|feed_server| ask(&feed_server.name)));
        let (status, feed_servers) = join(status(transport), feed_servers).await;
        let feed_servers: Vec<Recent> = feed_servers.into_iter().flatten().collect();
        let mut holders = status.nodes.iter().filter(|node| node.batch == status.batch);
        let closed_ago_ms = holders.find_map(|node| Some(time_ms.saturating_sub(node.time_ms?)));
        let (roots, latencies_ms) =
            (roots(&feed_servers, time_ms), latencies(&feed_servers, &roster, status.batch));
        let root_age_ms =
            roots.first().and_then(|root| root.age_ms).into_iter().chain(closed_ago_ms).min();
        let slicing = feed_servers.iter().find_map(|feed_server| feed_server.slice_bits);
        Self { status, time_ms, root_age_ms, roots, latencies_ms, slicing }
    }

    /// One `look` cannot tell an auditor that has fallen behind from one that keeps up with a backlog.
    pub async fn settled(look: impl AsyncFn() -> Self) -> Self {
        let first = look().await;
        let is_doubtful = |node: &NodeStatus| {
            node.role.is_auditor() && node.state == State::Stale && node.batch < first.status.batch
        };
        let Some(due) = first.status.batch.filter(|_| first.status.nodes.iter().any(is_doubtful))
        else {
            return first;
        };
        sleep(SECOND_LOOK_AFTER).await;
        let mut second = look().await;
        second.excuse_auditors_with(due);
        second
    }

    /// Auditors report twice a second, and a backlog comes at hundreds of batches a second. So one
    /// that has what is `due` is keeping up, however many batches have come since.
    pub(super) fn excuse_auditors_with(&mut self, due: BatchNumber) {
        for node in self.status.nodes.iter_mut().filter(|node| node.role.is_auditor()) {
            if node.state == State::Stale && node.batch >= Some(due) {
                node.state = State::Ready;
                node.detail = None;
            }
        }
    }

    pub fn batches_behind(&self, node: &NodeStatus) -> Option<u64> {
        Some(self.status.batch?.saturating_since(node.batch?))
    }
}

/// Proof servers listen to every feed server, so for each batch the feed server that did best is
/// what users get.
fn roots(feed_servers: &[Recent], now_ms: u64) -> Vec<RecentRoot> {
    let mut roots = BTreeMap::<BatchNumber, RecentRoot>::new();
    for seen in feed_servers.iter().flat_map(|feed_server| &feed_server.roots) {
        let best = roots.entry(seen.batch).or_insert(*seen);
        best.cosigners = best.cosigners.max(seen.cosigners);
        best.age_ms = best.age_ms.max(seen.age_ms);
        best.is_cosigned |= seen.is_cosigned;
        best.cosigned_ms = best.cosigned_ms.into_iter().chain(seen.cosigned_ms).min();
    }
    let shown = feed_servers.iter().map(|feed_server| feed_server.roots.len()).max().unwrap_or(0);
    let with_age = |root: RecentRoot| RecentRoot {
        age_ms: root.age_ms.or(Some(now_ms.saturating_sub(root.time_ms))),
        ..root
    };
    roots.into_values().rev().take(shown).map(with_age).collect()
}

fn latencies(
    feed_servers: &[Recent],
    roster: &Roster,
    newest: Option<BatchNumber>,
) -> BTreeMap<String, u64> {
    let mut times: Vec<_> =
        feed_servers.iter().flat_map(|feed_server| &feed_server.auditors).collect();
    // The last for each name stays: the newest batch, at the feed server that had it soonest.
    times.sort_by_key(|time| (time.batch, std::cmp::Reverse(time.latency_ms)));
    // Feed servers time only recent batches, so an auditor that is further behind would keep a good
    // figure.
    let oldest = newest.unwrap_or(BatchNumber::GENESIS).saturating_sub(TIMED_BATCHES - 1);
    let times = times.into_iter().filter(|time| time.batch >= oldest);
    times.filter_map(|it| Some((roster.admit(&it.key.0)?.name, it.latency_ms))).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[tokio::test]
    async fn only_an_auditor_that_falls_behind_a_backlog_is_stale() {
        let looks = std::cell::Cell::new(0);
        let look = async || {
            let newest = 100 * (looks.replace(looks.get() + 1) + 1);
            let auditor = |batch| NodeStatus {
                batch: Some(BatchNumber(batch)),
                ..NodeStatus::new("auditor", Role::OpenAuditor, State::Stale)
            };
            let (batch, nodes) =
                (Some(BatchNumber(newest)), vec![auditor(newest - 50), auditor(50)]);
            let (root, id, stored, stored_id) = Default::default();
            let status = ClusterStatus { batch, root, id, stored, stored_id, nodes };
            let (time_ms, root_age_ms, roots, latencies_ms, slicing) = Default::default();
            Survey { status, time_ms, root_age_ms, roots, latencies_ms, slicing }
        };
        let nodes = Survey::settled(look).await.status.nodes;
        assert_eq!([nodes[0].state, nodes[1].state], [State::Ready, State::Stale]);
    }

    #[test]
    fn an_auditor_that_is_far_behind_keeps_no_latency_from_before() {
        let key = "01".repeat(32);
        let member = json!({ "name": "auditor-1", "role": Role::OpenAuditor, "key": key });
        let roster = Roster::new(vec![from_value(member).unwrap()]).unwrap();
        let time = from_value(json!({ "key": key, "batch": 76, "latency_ms": 20 })).unwrap();
        let feed_servers = [Recent { auditors: vec![time], ..Recent::default() }];
        assert_eq!(latencies(&feed_servers, &roster, Some(BatchNumber(175)))["auditor-1"], 20);
        assert!(latencies(&feed_servers, &roster, Some(BatchNumber(800))).is_empty());
    }
}
