//! No proof server or auditor holds the whole ledger, and machines come and go under load.
//!
//! The load generator checks every answer against its model. It closes each run by recomputing the
//! root, and by proving every root in the window through every proof server. Nothing here is timed.

#[path = "commands/ports.rs"]
mod ports;

use std::path::Path;
use std::time::Duration;

use rootbook_books::Loading;
use rootbook_control::{Control, Plan};
use rootbook_load::{Books, Load, Run, Traffic, found};
use rootbook_node::Supervisor;
use rootbook_protocol::{BatchNumber, PROVABLE_ROOTS};

const PATIENCE: Duration = Duration::from_secs(120);

fn load(seconds: u32) -> Load {
    let traffic = Traffic { changes: 200, ..Traffic::KESTREL };
    Load { seconds, interval_ms: 50, traffic, proof_rate: 500, ..Load::KESTREL }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_is_added_and_a_machine_is_lost_under_load() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster");
    // prover-1 and prover-3 hold 0-31, and prover-2 alone holds 32-63.
    let plan = Plan {
        provers: 3,
        prover_ranges: 2,
        relays: 1,
        auditors: 3,
        auditor_ranges: 2,
        base_port: Some(ports::own_ports()),
        ..Plan::default()
    };
    found(&path, &Books::new(20_000, 1), &plan, Loading::default()).unwrap();
    let cluster = Control::open(&path).unwrap();
    let mut nodes = Supervisor::start(Path::new(env!("CARGO_BIN_EXE_rootbook")), &cluster).unwrap();
    nodes.ready(PATIENCE).await.unwrap();

    // The upper range is split in two, on new servers that join while batches and proofs go on.
    let run = Run::start(&cluster, load(6)).await.unwrap();
    for slices in ["32-47", "48-63"] {
        let at = format!("127.0.0.1:{}", ports::own_ports());
        let (name, _) = cluster.add_prover(&at, slices.parse().ok(), false).await.unwrap();
        nodes.restart(&name).unwrap();
        let (_, server) = cluster.proof_servers().unwrap().pop().unwrap();
        let ready = async {
            while server.ready().await.is_err() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(PATIENCE, ready).await.expect("the new server catches up");
    }
    let report = run.finish().await;
    assert!(report.passed(), "{report}");
    assert_eq!((report.auditors, report.counts.unaudited), (3, 0), "{report}");

    // A machine dies with that range's first server and half of an auditor on it. Users ask only
    // the others, whose rosters still list the dead server, so every failure here is routing's.
    let roster = std::fs::read(path.join("prover-1/roster.toml")).unwrap();
    let routers = ["prover-1", "prover-2", "prover-3", "prover-4", "prover-5"];
    let spare = async {
        while cluster.can_stop("prover-2").await.unwrap().is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, spare).await.expect("the new servers copy the pins");
    cluster.remove_prover("prover-2").await.unwrap();
    for name in routers {
        std::fs::write(path.join(name).join("roster.toml"), &roster).unwrap();
    }
    let mut run = Run::start(&cluster, load(6)).await.unwrap();
    run.next_second().await;
    run.next_second().await;
    nodes.kill("prover-2").unwrap();
    nodes.kill("auditor-2-part-1").unwrap();
    let report = run.finish().await;
    assert!(report.passed(), "{report}");
    assert_eq!(
        (report.counts.failed_proofs, report.provable_roots),
        (0, Some(PROVABLE_ROOTS)),
        "{report}"
    );
    assert_eq!((report.batch, report.auditors), (BatchNumber(240), 2), "{report}");
    assert_eq!(nodes.ended(), []);
}
