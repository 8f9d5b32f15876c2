//! What an operator's tools see of a running cluster, as it works and as it fails.

use std::io::{Read, Write};
use std::net::TcpStream;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::Value;

use crate::shell::{Running, Shell, eventually, own_ports};

const NODES: [&str; 7] =
    ["ledger-1", "ledger-2", "ledger-3", "prover-1", "relay-1", "auditor-1", "auditor-2"];

struct Watched {
    shell: Shell,
    nodes: Vec<Option<Running>>,
    first_port: u16,
    monitor_port: u16,
    _monitor: Running,
}

impl Watched {
    fn start() -> Self {
        let first_port = own_ports();
        let shell = Shell::with_cluster(&format!(
            "--provers 1 --relays 1 --auditors 2 --monitor-port {first_port}"
        ));
        let nodes = NODES.map(|name| Some(shell.start(&format!("node c/{name}")))).into();
        NODES.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(BatchNumber(0))));
        let monitor_port = first_port + NODES.len() as u16;
        let monitor = shell.start(&format!("monitor -c c --listen 127.0.0.1:{monitor_port}"));
        assert!(monitor.next_line().starts_with("ready"));
        Self { shell, nodes, first_port, monitor_port, _monitor: monitor }
    }

    fn stop(&mut self, name: &str) {
        assert_eq!(self.nodes[place(name)].take().unwrap().stop(Signal::TERM), Some(0));
    }

    fn own(&self, name: &str, path: &str) -> (u16, String) {
        get(self.first_port + place(name) as u16, path)
    }

    fn monitor(&self, path: &str) -> (u16, String) {
        get(self.monitor_port, path)
    }

    #[track_caller]
    fn wait_for(&self, path: &str, sample: &str) {
        eventually(sample, || self.monitor(path).1.lines().any(|line| line == sample));
    }
}

fn place(name: &str) -> usize {
    NODES.iter().position(|node| *node == name).unwrap()
}

pub fn get(port: u16, path: &str) -> (u16, String) {
    let mut stream = TcpStream::connect(("127.0.0.1", port)).unwrap();
    let request =
        format!("GET {path} HTTP/1.1\r\nhost: 127.0.0.1:{port}\r\nconnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), body.to_owned())
}

fn value(metrics: &str, series: &str) -> Option<f64> {
    metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

#[test]
fn every_role_tells_of_a_batch_on_its_way_to_a_proof() {
    let watched = Watched::start();
    let (shell, account) = (&watched.shell, "someone-in-particular");
    let saved = shell.submit(BatchId(7), &format!("{account},BTC,1")).json(0);
    shell.run(&format!("prove -c c {account} BTC")).succeeds();

    for name in NODES {
        shell.wait_for_node(name, "ready", Some(BatchNumber(1)));
        assert_eq!(watched.own(name, "/healthz").0, 200);
        assert_eq!(watched.own(name, "/readyz").0, 200);
        assert_eq!(watched.own(name, "/v1/status").0, 404);
        let metrics = watched.own(name, "/metrics").1;
        assert_eq!(value(&metrics, "rootbook_batch"), Some(1.0), "{metrics}");
        for gauge in ["disk_free_bytes", "memory_resident_bytes", "member_sent_bytes_total"] {
            assert!(value(&metrics, &format!("rootbook_{gauge}")) > Some(0.0), "{name}: {gauge}");
        }
        assert!(!metrics.contains(account));
    }
    let sum = |names: &[&str], series: &str| -> f64 {
        names.iter().filter_map(|name| value(&watched.own(name, "/metrics").1, series)).sum()
    };
    assert_eq!(sum(&NODES[..3], "rootbook_batch_publish_seconds_count"), 1.0);
    assert_eq!(sum(&NODES[..3], r#"rootbook_batch_stage_seconds_count{stage="computed"}"#), 3.0);
    assert_eq!(sum(&NODES[3..], r#"rootbook_batch_age_seconds_count{stage="accepted"}"#), 3.0);
    assert!(sum(&["prover-1"], "rootbook_proved_entries_total") >= 1.0);
    for sample in [
        r#"rootbook_batch_age_seconds_count{stage="cosigned"} 1"#,
        r#"rootbook_auditor_latency_seconds_count{auditor="auditor-2"} 1"#,
    ] {
        watched.wait_for("/nodes/relay-1/metrics", sample);
    }

    let survey = || serde_json::from_str::<Value>(&watched.monitor("/status.json").1).unwrap();
    eventually("the survey has the root, cosigned", || {
        let (survey, root) = (survey(), &saved["root"]);
        let newest = &survey["roots"][0];
        (&newest["root"], &newest["id"], &newest["cosigners"]) == (root, &7.into(), &2.into())
            && survey["latencies_ms"]["auditor-2"].is_u64()
    });
    let targets: Vec<Value> = serde_json::from_str(&watched.monitor("/targets").1).unwrap();
    assert_eq!(Vec::from_iter(targets.iter().map(|it| &it["labels"]["node"])), NODES);
    assert_eq!(watched.monitor("/nodes/relay-1/reports").0, 404);
    assert!(shell.run("status -c c").succeeds().contains("batch 1 was cosigned after"));
}

#[test]
fn an_open_auditor_shows_its_totals_beside_its_file_of_reserves() {
    let watched = Watched::start();
    let shows = |sample: &str| {
        let has = |line: &str| line.strip_prefix("rootbook_") == Some(sample);
        eventually(sample, || watched.own("auditor-1", "/metrics").1.lines().any(has));
    };
    let write = |text: &str| watched.shell.write("c/auditor-1/reserves.csv", text);
    shows(r#"asset_owed{asset="BTC"} 2.5"#);
    write("asset,reserves,jump\nBTC,3,25%\n");
    shows(r#"asset_jump_limit{asset="BTC"} 0.25"#);
    watched.shell.submit(BatchId(1), "1001,BTC,1000000").json(0);
    shows(r#"asset_owed{asset="BTC"} 1000002.5"#);
    shows(r#"asset_jump{asset="BTC"} 400000.0"#);
    assert!(!watched.own("auditor-2", "/metrics").1.contains("asset_"));

    write("asset,reserves\nBTC,plenty\n");
    shows("reserves_unreadable 1.0");
    shows(r#"asset_reserves{asset="BTC"} 3.0"#);
    write("asset,reserves\nETH,1\n");
    shows(r#"asset_reserves{asset="BTC"} NaN"#);
    shows("reserves_unreadable 0.0");
}

#[test]
fn faults_show_in_readiness_metrics_and_a_watched_status() {
    let mut watched = Watched::start();
    let watch = watched.shell.start("status -c c --watch --json");
    watched.shell.write("c/auditor-2/data/evidence", "left by an earlier halt");
    let state = |node: &str, state: &str| {
        let role = node.split('-').next().unwrap();
        format!(r#"rootbook_member_state{{node="{node}",role="{role}",state="{state}"}} 1.0"#)
    };
    watched.wait_for("/metrics", &state("auditor-2", "halted"));
    assert_eq!(watched.own("auditor-2", "/healthz").0, 200);
    for (code, reason) in
        [watched.own("auditor-2", "/readyz"), watched.monitor("/nodes/auditor-2/readyz")]
    {
        assert!(code == 503 && reason.contains("halted"), "{code} {reason}");
    }

    // Neither watcher gives up on a roster that somebody is in the middle of editing.
    for folder in ["exchange", "monitor"] {
        watched.shell.write(&format!("c/{folder}/roster.toml"), "[[members");
    }
    watched.stop("ledger-1");
    watched.stop("ledger-2");
    watched.wait_for("/metrics", &state("ledger-1", "down"));
    watched.wait_for("/metrics", &state("prover-1", "stale"));
    watched.wait_for("/metrics", "rootbook_cluster_leaders 0.0");
    assert_eq!(watched.monitor("/nodes/ledger-1/healthz").0, 503);
    eventually("the last ledger node is not ready", || watched.own("ledger-3", "/readyz").0 == 503);
    assert_eq!(watched.monitor("/nodes/prover-1/readyz").0, 200);
    eventually("the watch shows the outage", || {
        serde_json::from_str::<Value>(&watch.next_line()).unwrap()["nodes"][1]["state"] == "down"
    });
}

#[test]
fn roots_that_reach_no_relay_show_as_waiting_for_cosignatures() {
    let mut watched = Watched::start();
    watched.stop("relay-1");
    watched.shell.submit(BatchId(7), "kim,BTC,1").json(0);
    eventually("the new root has waited", || {
        value(&watched.monitor("/metrics").1, "rootbook_cluster_uncosigned_age_seconds") > Some(0.0)
    });
    eventually("the survey has the root, not cosigned", || {
        let survey: Value = serde_json::from_str(&watched.monitor("/status.json").1).unwrap();
        survey["roots"][0]["id"] == 7 && survey["roots"][0]["is_cosigned"] == false
    });
}

#[test]
fn an_auditor_of_the_first_slices_alone_does_not_make_up_for_a_whole_one() {
    let mut watched = Watched::start();
    let shell = &watched.shell;
    let made = shell.run("auditor keygen half --name half --json").json(0);
    let key = made["key"].as_str().unwrap();
    let enrol = format!("auditor enrol -c c --name half --key {key} --slices 0-1 --require 2");
    shell.run(&enrol).succeeds();
    for file in ["ca.pem", "roster.toml", "trust.json"] {
        let [from, to] = ["c/half", "half"].map(|folder| shell.path(&format!("{folder}/{file}")));
        std::fs::copy(from, to).unwrap();
    }
    let _half = shell.start("node half");
    let says = |watched: &Watched, can_cosign: bool| {
        let survey: Value = serde_json::from_str(&watched.monitor("/status.json").1).unwrap();
        let is_ready = |node: &Value| node["name"] == "half" && node["state"] == "ready";
        survey["nodes"].as_array().unwrap().iter().any(is_ready)
            && survey["can_cosign"] == can_cosign
    };
    eventually("two whole auditors are enough", || says(&watched, true));
    watched.stop("auditor-2");
    eventually("one and a part are too few", || says(&watched, false));
}

#[test]
fn a_segment_that_was_damaged_while_its_node_was_down_is_counted() {
    let mut watched = Watched::start();
    watched.stop("prover-1");
    let mut segments = std::fs::read_dir(watched.shell.path("c/prover-1/data/segments")).unwrap();
    let segment = segments.next().unwrap().unwrap().path();
    let mut bytes = std::fs::read(&segment).unwrap();
    bytes[10] ^= 1;
    std::fs::write(segment, bytes).unwrap();
    let _again = watched.shell.start("node c/prover-1");
    watched.shell.wait_for_node("prover-1", "ready", Some(BatchNumber(0)));
    let metrics = watched.own("prover-1", "/metrics").1;
    assert_eq!(value(&metrics, "rootbook_damaged_slices_total"), Some(1.0));
}
