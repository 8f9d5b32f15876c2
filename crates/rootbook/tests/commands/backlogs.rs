//! An auditor is far behind the ledger.

use rootbook_admin::Cluster;
use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::Value;

use crate::shell::{Shell, eventually, own_ports};

const NODES: [&str; 3] = ["ledger-1", "relay-1", "auditor-1"];
const BATCHES: u64 = 160;

fn status_of(shell: &Shell, name: &str) -> Value {
    let status = shell.run("status -c c --json").json(0);
    status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
}

/// The relay was once sent only the last hundred when it came back.
#[test]
fn every_batch_is_cosigned_though_the_only_relay_restarts_in_the_backlog() {
    let shell =
        Shell::with_cluster("--ledgers 1 --provers 0 --relays 1 --auditors 1 --slice-bits 1");
    for id in 1..=BATCHES {
        let rows = "account,asset,change\n1001,BTC,1\n";
        shell.pipe(rows, &format!("spool add s - --id {id}")).succeeds();
    }
    shell.configure("auditor-1", "settings.repost_ms = 500");
    let start = |name| shell.start(&format!("node c/{name} --log warn"));
    let [ledger, relay, auditor] = NODES.map(start);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(0)));

    // The backlog waits in the auditor's socket, and is replayed while there is no relay.
    auditor.signal(Signal::STOP);
    shell.run("spool drain -c c s").succeeds();
    shell.wait_for_node("relay-1", "ready", Some(BatchNumber(BATCHES)));
    relay.stop(Signal::KILL);
    auditor.signal(Signal::CONT);
    let relay = start("relay-1");
    wait_until_all_are_cosigned(&shell);

    // Nobody stores them now, so they can only be signed again.
    drop([ledger, relay, auditor]);
    for feed_server in ["ledger-1", "relay-1"] {
        std::fs::remove_dir_all(shell.path(&format!("c/{feed_server}/data/board"))).unwrap();
    }
    let _nodes = NODES.map(start);
    wait_until_all_are_cosigned(&shell);
}

fn wait_until_all_are_cosigned(shell: &Shell) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let relay = Cluster::open(&shell.path("c")).unwrap().transport().unwrap().peer("relay-1");
    for batch in (0..=BATCHES).rev() {
        eventually(&format!("batch {batch} is cosigned"), || {
            let kept =
                runtime.block_on(relay.get(&format!("/v1/cosignatures/{batch}")).bytes(4096));
            kept.is_ok_and(|kept| !kept.is_empty())
        });
    }
}

/// An auditor was once taken at its word, and it knows only of the batches that reach it.
#[test]
fn status_and_can_stop_go_by_the_ledgers_newest_batch() {
    let port = own_ports();
    let flags = format!("--ledgers 1 --provers 0 --relays 1 --auditors 7 --base-port {port}");
    let shell = Shell::with_cluster(&flags);
    let start = |name: &str| shell.start(&format!("node c/{name} --log warn"));
    let (_ledger, relay) = (start("ledger-1"), start("relay-1"));
    let names = Vec::from_iter((1..=7).map(|number| format!("auditor-{number}")));
    let _auditors = Vec::from_iter(names.iter().map(|name| start(name)));
    shell.run("can-stop -c c auditor-2 --wait 60").succeeds();
    names.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(BatchNumber(0))));

    relay.stop(Signal::TERM);
    let roster = shell.read("c/relay-1/roster.toml");
    let cut_off = roster.replace(&format!(":{port}"), &format!(":{}", port + 19));
    shell.write("c/relay-1/roster.toml", cut_off);
    let _relay = start("relay-1");
    (1..=8).for_each(|id| drop(shell.submit(BatchId(id), "1001,BTC,1").json(0)));
    for name in &names {
        eventually("it reports", || status_of(&shell, name)["state"] != "down");
        let auditor = status_of(&shell, name);
        assert_eq!([&auditor["state"], &auditor["detail"]], ["stale", "8 batches behind"]);
    }
    assert_eq!(shell.run("can-stop -c c auditor-2 --json").json(1)["can_stop"], false);
}
