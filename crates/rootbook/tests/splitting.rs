//! A running ledger is split, split further and joined again, one node at a time.
//!
//! The load generator checks every answer against its model, and ends by recomputing the root.
//! Nothing here is timed.

#[path = "commands/ports.rs"]
mod ports;

use std::path::Path;
use std::time::Duration;

use rootbook_books::Loading;
use rootbook_client::status::status;
use rootbook_control::{Control, Plan};
use rootbook_load::{Books, Load, Run, Traffic, found};
use rootbook_node::Supervisor;
use rootbook_rpc::{NodeStatus, State};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(100);

fn free_addresses(count: usize) -> Vec<String> {
    (ports::own_ports()..).take(count).map(|port| format!("127.0.0.1:{port}")).collect()
}

/// The steps that `ledger split` prints.
async fn split(cluster: &Control, nodes: &mut Supervisor, head: &str, workers: usize) {
    // An earlier yes from `can-stop` need not last: under load any node or worker may fall behind.
    let may_pass =
        |said: String| said.contains("cannot do without") || said.contains("finish with");
    let addresses = free_addresses(workers);
    let split = loop {
        match cluster.split(head, &addresses).await {
            Err(refusal) if may_pass(refusal.to_string()) => sleep(POLL).await,
            split => break split.unwrap(),
        }
    };
    split.workers.iter().for_each(|new| nodes.restart(&new.name).unwrap());
    let transport = cluster.transport().unwrap();
    let until_all = async |names: &[&str], holds: &dyn Fn(&NodeStatus) -> bool| {
        let all_hold = |nodes: Vec<NodeStatus>| {
            nodes.iter().filter(|node| names.contains(&&*node.name)).all(holds)
        };
        while !all_hold(status(&transport).await.nodes) {
            sleep(POLL).await;
        }
    };
    let new = Vec::from_iter(split.workers.iter().map(|new| &*new.name));
    let newest = status(&transport).await.batch;
    until_all(&new, &|worker| worker.batch >= newest).await;
    if workers > 0 {
        // It still gives results, so the ledger has had its spare all along.
        until_all(&[head], &|head| head.state == State::Ready).await;
        assert!(cluster.finish_split(head).await.is_err());
    }

    nodes.restart(head).unwrap();
    until_all(&[&new[..], &[head]].concat(), &|node| node.state == State::Ready).await;
    let mut old = split.replaced;
    while split.in_use && old.is_empty() {
        old = cluster.finish_split(head).await.unwrap_or_default();
    }
    old.iter().for_each(|old| nodes.kill(old).unwrap());
    let unused = if old.is_empty() { vec![format!("{head}/data/segments")] } else { old };
    unused.iter().for_each(|it| std::fs::remove_dir_all(cluster.path().join(it)).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_node_is_split_and_split_anew_under_load() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster");
    let plan = Plan {
        provers: 1,
        relays: 1,
        auditors: 2,
        base_port: Some(ports::own_ports()),
        ..Plan::default()
    };
    found(&path, &Books::new(20_000, 1), &plan, Loading::default()).unwrap();
    let cluster = Control::open(&path).unwrap();
    let mut nodes = Supervisor::start(Path::new(env!("CARGO_BIN_EXE_rootbook")), &cluster).unwrap();
    nodes.ready(PATIENCE).await.unwrap();

    let traffic = Traffic { changes: 200, ..Traffic::KESTREL };
    let load = Load { seconds: 10, interval_ms: 50, traffic, proof_rate: 500, ..Load::KESTREL };
    for counts in [[2, 2, 2], [4, 3, 0]] {
        let run = Run::start(&cluster, load.clone()).await.unwrap();
        for (head, workers) in ["ledger-1", "ledger-2", "ledger-3"].into_iter().zip(counts) {
            let splitting = split(&cluster, &mut nodes, head, workers);
            timeout(PATIENCE, splitting).await.expect("the node comes back");
        }
        let report = run.finish().await;
        assert!(report.passed(), "{report}");
    }
    let roster = cluster.roster().unwrap();
    let counts = ["ledger-1", "ledger-2", "ledger-3"].map(|head| roster.workers_of(head).count());
    assert_eq!(counts, [4, 3, 0]);
    assert_eq!(nodes.ended(), []);
}
