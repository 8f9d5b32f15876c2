//! Real processes under load are killed: first the leader, then every node at once.
//!
//! The load generator checks every answer against its model, and the chain of headers from end to
//! end. It closes each run by recomputing the root, and by proving every root in the window on
//! every proof server. Nothing here is timed.

#[path = "commands/ports.rs"]
mod ports;

use std::path::Path;
use std::time::Duration;

use rootbook_admin::Cluster;
use rootbook_books::Loading;
use rootbook_client::status::status;
use rootbook_control::Plan;
use rootbook_load::{Books, Load, Report, Run, Traffic, found};
use rootbook_node::Supervisor;
use rootbook_protocol::{BatchNumber, PROVABLE_ROOTS};

const PATIENCE: Duration = Duration::from_secs(120);

/// Small batches close quickly, so that seconds fill the window of 100 roots.
fn load(seconds: u32) -> Load {
    let traffic = Traffic { changes: 200, ..Traffic::KESTREL };
    Load { seconds, interval_ms: 40, traffic, proof_rate: 500, ..Load::KESTREL }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_cluster_resumes_at_its_last_published_root_with_the_whole_window() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster");
    let plan =
        Plan { relays: 1, auditors: 3, base_port: Some(ports::own_ports()), ..Plan::default() };
    found(&path, &Books::new(20_000, 1), &plan, Loading::default()).unwrap();
    let cluster = Cluster::open(&path).unwrap();
    let mut nodes = Supervisor::start(Path::new(env!("CARGO_BIN_EXE_rootbook")), &cluster).unwrap();
    nodes.ready(PATIENCE).await.unwrap();

    // The leader dies, and stays dead while the other two save the rest of the batches.
    let mut run = Run::start(&cluster, load(9)).await.unwrap();
    until_published(&mut run, BatchNumber(PROVABLE_ROOTS + 10)).await;
    let leader = leader(&cluster).await;
    nodes.kill(&leader).unwrap();
    let report = checked(run.finish().await);
    assert_eq!(report.batch, 225, "every batch is saved, once");
    nodes.restart(&leader).unwrap();
    nodes.ready(PATIENCE).await.unwrap();

    // Every node dies, with batches on their way. The exchange is gone too, and retries nothing.
    let mut run = Run::start(&cluster, load(600)).await.unwrap();
    until_published(&mut run, report.batch + 20).await;
    let names = nodes.running();
    nodes.kill_all();
    let (confirmed, root) = run.published();
    drop(run);
    names.iter().for_each(|name| nodes.restart(name).unwrap());
    nodes.ready(PATIENCE).await.unwrap();

    // It may be past `confirmed`: a root can be published and the answer die with the leader.
    let resumed = checked(Run::start(&cluster, load(0)).await.unwrap().finish().await);
    assert!(resumed.batch >= confirmed, "batch {confirmed} was lost");
    let keyring = cluster.trust().unwrap().keyring();
    for (name, server) in cluster.proof_servers().unwrap() {
        let attested = server.root(Some(confirmed), 0, Duration::ZERO).await.unwrap();
        assert_eq!(keyring.check(&attested.header).unwrap().post_root, root, "{name}");
    }

    // And it carries on from there, with every auditor.
    let report = checked(Run::start(&cluster, load(2)).await.unwrap().finish().await);
    assert_eq!(report.batch, resumed.batch + 50);
    assert_eq!((report.auditors, report.counts.unaudited), (3, 0), "{report}");
    assert_eq!(nodes.ended(), []);
}

async fn until_published(run: &mut Run, batch: BatchNumber) {
    while run.published().0 < batch {
        let second = run.next_second().await.expect("the ledger publishes before the run ends");
        assert_eq!(second.counts.wrong, 0, "{:?}", run.so_far().wrong_answers);
    }
}

#[track_caller]
fn checked(report: Report) -> Report {
    assert!(report.passed(), "{report}");
    assert_eq!(report.provable_roots, Some(PROVABLE_ROOTS), "{report}");
    report
}

async fn leader(cluster: &Cluster) -> String {
    let transport = cluster.transport().unwrap();
    let find = async {
        loop {
            if let Some(node) = status(&transport).await.nodes.into_iter().find(|node| node.leader)
            {
                return node.name;
            }
        }
    };
    tokio::time::timeout(PATIENCE, find).await.expect("there is a leader")
}
