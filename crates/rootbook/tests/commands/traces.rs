//! `trace`, and the monitor's page and log, when each party in turn holds a batch up.

use std::thread::{scope, sleep};
use std::time::Duration;

use rootbook_objects::EtcdCluster;
use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::monitoring::get;
use crate::shell::{Running, Shell, eventually, own_ports};

const NODES: [&str; 5] = ["ledger-1", "ledger-2", "ledger-3", "relay-1", "auditor-1"];
const DELAY: Duration = Duration::from_secs(4);
const HALF_THE_DELAY_MS: f64 = 2000.0;

struct Traced {
    shell: Shell,
    nodes: [Running; 5],
    monitor: Running,
    monitor_port: u16,
}

impl Traced {
    /// With one batch cosigned.
    fn start(flags: &str) -> Self {
        let shell = Shell::with_cluster(&format!("--provers 0 --relays 1 --auditors 1 {flags}"));
        let nodes = NODES.map(|name| shell.start(&format!("node c/{name}")));
        NODES.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(BatchNumber(0))));
        let monitor_port = own_ports();
        let line = format!("monitor -c c --listen 127.0.0.1:{monitor_port} --json");
        let monitor = shell.start_with_errors(&line);
        while !monitor.next_line().contains("ready") {}
        shell.submit(BatchId(1), "kim,BTC,1").json(0);
        let traced = Self { shell, nodes, monitor, monitor_port };
        traced.trace(1);
        traced
    }

    fn id_of(&self, name: &str) -> u32 {
        self.nodes[NODES.iter().position(|node| *node == name).unwrap()].id()
    }

    fn trace(&self, batch: u64) -> Value {
        let trace = || self.shell.run(&format!("trace -c c --batch {batch} --json")).json(0);
        eventually("the batch is cosigned", || trace()["is_cosigned"] == true);
        trace()
    }

    /// Pauses the `processes` while batch 2 is submitted. All three views must then blame `phase`, and
    /// one of the `machines`.
    fn assert_blames(&self, processes: &[u32], phase: &str, machines: &[&str]) {
        let signal = |signal| {
            let pids = processes.iter().map(|&id| Pid::from_raw(id as i32).unwrap());
            pids.for_each(|pid| kill_process(pid, signal).unwrap());
        };
        signal(Signal::STOP);
        let shell = &self.shell;
        scope(|threads| {
            threads.spawn(|| shell.submit(BatchId(2), "kim,BTC,1").json(0));
            sleep(DELAY);
            signal(Signal::CONT);
        });
        let blames = |said: &Value| {
            said["slowest"] == phase
                && machines.iter().any(|machine| said["machine"] == *machine)
                && said["total_ms"].as_f64() > Some(HALF_THE_DELAY_MS)
        };

        let trace = self.trace(2);
        assert!(blames(&trace), "{trace}");
        let phases = trace["phases"].as_object().unwrap().values().map(|ms| ms.as_f64().unwrap());
        assert!(
            (phases.sum::<f64>() - trace["total_ms"].as_f64().unwrap()).abs() < 0.01,
            "{trace}"
        );
        assert!(self.shell.run("trace -c c").succeeds().contains(&format!("Slowest: {phase}, ")));

        let lines =
            std::iter::repeat_with(|| serde_json::from_str::<Value>(&self.monitor.next_line()));
        let logged = lines.flatten().find(|line| line["fields"]["batch"] == 2).unwrap();
        assert!(blames(&logged["fields"]), "{logged}");
        eventually("the page has the time from the close", || {
            let page: Value =
                serde_json::from_str(&get(self.monitor_port, "/status.json").1).unwrap();
            page["roots"][0]["cosigned_ms"].as_f64() > Some(HALF_THE_DELAY_MS)
                && blames(&page["roots"][0]["trace"])
                && blames(&page["slow_batches"][0])
        });
    }
}

#[test]
fn paused_followers_are_blamed() {
    let traced = Traced::start("");
    let status = traced.shell.run("status -c c --json").json(0);
    let nodes = status["nodes"].as_array().unwrap().iter();
    let followers = nodes.filter(|node| node["role"] == "ledger" && node["leader"] == false);
    let followers = Vec::from_iter(followers.map(|node| node["name"].as_str().unwrap()));
    let processes = Vec::from_iter(followers.iter().map(|name| traced.id_of(name)));
    traced.assert_blames(&processes, "agree", &followers);
}

#[test]
fn a_paused_anchor_is_blamed() {
    let etcd = EtcdCluster::start();
    let traced = Traced::start(&format!("--anchor {}", etcd.location("books")));
    traced.assert_blames(&[0, 1, 2].map(|member| etcd.process_id(member)), "anchor", &["anchor"]);
}

#[test]
fn a_paused_relay_is_blamed() {
    let traced = Traced::start("");
    traced.assert_blames(&[traced.id_of("relay-1")], "relay", &["relay-1"]);
}

#[test]
fn a_paused_auditor_is_blamed() {
    let traced = Traced::start("");
    traced.assert_blames(&[traced.id_of("auditor-1")], "replay", &["auditor-1"]);
}

#[test]
fn a_batch_that_has_no_trace_is_refused_with_the_reason() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    shell.run("trace -c c --batch 1").fails_with("no node of the cluster answers");
    let node = shell.start("node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", None);
    shell.run("trace -c c").fails_with("genesis");
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    assert_eq!(shell.run("trace -c c --batch 1 --json").json(0)["is_cosigned"], true);
    shell.run(&format!("trace -c c --batch {}", u64::MAX)).fails_with("the newest is 1");
    node.stop(Signal::TERM);
    let _node = shell.start("node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", Some(BatchNumber(1)));
    shell.run("trace -c c --batch 1").fails_with("until it restarts");
}
