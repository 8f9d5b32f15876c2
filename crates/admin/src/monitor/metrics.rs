//! A survey as metrics: what no single node can say, such as who is down or behind.

use rootbook_io::Metrics;
use rootbook_rpc::State;

use crate::monitor::Survey;

const STATES: [State; 5] = [State::Joining, State::Ready, State::Stale, State::Halted, State::Down];

/// From a new registry each time, so that a member's series end when it leaves the roster.
pub fn of(survey: &Survey) -> Metrics {
    let metrics = Metrics::default();
    let set = |name, help, value: Option<f64>| value.map(|it| metrics.gauge(name, help).set(it));
    let (status, roots) = (&survey.status, &survey.roots);
    set("cluster_batch", "The newest published batch", status.batch.map(|batch| batch.0 as f64));
    let stored = status.stored.map(|batch| batch.0 as f64);
    set("cluster_stored_batch", "The store has every batch up to this one", stored);
    set(
        "cluster_root_age_seconds",
        "How long ago the newest batch was published",
        survey.root_age_ms.map(seconds),
    );
    let leaders = status.nodes.iter().filter(|it| it.leader && it.state == State::Ready).count();
    set("cluster_leaders", "Ledger nodes that are ready and lead", Some(leaders as f64));
    let uncosigned = roots.iter().take_while(|root| !root.is_cosigned);
    let help = "How many of the 20 newest roots came after the last that has enough cosignatures";
    set("cluster_uncosigned_roots", help, roots.first().map(|_| uncosigned.clone().count() as f64));
    let waited_ms = uncosigned.filter_map(|root| root.age_ms).max().unwrap_or(0);
    set(
        "cluster_uncosigned_age_seconds",
        "The age of the oldest recent root since the last one that has enough cosignatures",
        roots.first().map(|_| seconds(waited_ms)),
    );

    let help = "1 for the state that a member is in";
    let states = metrics.gauges("member_state", help, ["node", "role", "state"]);
    let help = "How far a member is behind the newest published batch";
    let behind = metrics.gauges("member_batches_behind", help, ["node", "role"]);
    let help = "From a batch's arrival at a feed server until an auditor's newest cosignature";
    let latency = metrics.gauges("member_latency_seconds", help, ["node", "role"]);
    for node in &status.nodes {
        let (name, role) = (node.name.as_str(), node.role.kind());
        for state in STATES {
            states.of([name, role, &state.to_string()]).set((node.state == state).into());
        }
        if let Some(batches) = survey.batches_behind(node) {
            behind.of([name, role]).set(batches as f64);
        }
        if let Some(&latency_ms) = survey.latencies_ms.get(name) {
            latency.of([name, role]).set(seconds(latency_ms));
        }
    }
    metrics
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1e3
}

#[cfg(test)]
mod tests {
    use rootbook_client::status::ClusterStatus;
    use rootbook_rpc::{NodeStatus, Role};

    use super::*;

    #[test]
    fn a_leader_that_waits_for_witnesses_counts_as_none() {
        for (state, leaders) in [(State::Ready, 1.0), (State::Joining, 0.0)] {
            let node =
                NodeStatus { leader: true, ..NodeStatus::new("ledger-1", Role::Ledger, state) };
            let status = ClusterStatus { nodes: vec![node], ..Default::default() };
            let (root_age_ms, roots, latencies_ms) = Default::default();
            let metrics =
                of(&Survey { status, time_ms: 0, root_age_ms, roots, latencies_ms, slicing: None });
            let text = Metrics::encode(&[&metrics]);
            let gauge =
                text.lines().find_map(|line| line.strip_prefix("rootbook_cluster_leaders "));
            assert_eq!(gauge.unwrap().parse(), Ok(leaders));
        }
    }
}
