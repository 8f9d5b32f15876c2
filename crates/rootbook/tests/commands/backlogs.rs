//! An auditor is far behind the ledger.

use std::collections::BTreeSet;
use std::sync::Arc;

use rootbook_admin::Cluster;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_store::{Document, HistoryStore, Name};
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

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let store = runtime.block_on(open_store(&shell));
    for batch in (0..=BATCHES).map(BatchNumber) {
        eventually("it is stored", || {
            !runtime.block_on(store.cosignatures(batch)).found.is_empty()
        });
    }
    let remove = |folder: &str| std::fs::remove_dir_all(shell.path(folder)).unwrap();

    // Only the store has them now.
    drop([ledger, relay, auditor]);
    remove("c/ledger-1/data/board");
    remove("c/relay-1/data/board");
    let relay = start("relay-1");
    wait_until_all_are_cosigned(&shell);

    // Nobody has them now, so they can only be signed again.
    drop(relay);
    remove("c/relay-1/data/board");
    remove("c/store/kept/cosignatures");
    let _nodes = NODES.map(start);
    wait_until_all_are_cosigned(&shell);
}

#[test]
fn the_store_gets_each_roster_and_trust_file_once() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 3");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let store = runtime.block_on(open_store(&shell));
    let stored = |kind| runtime.block_on(store.documents(kind, None)).unwrap();
    let files = [(Document::Roster, "roster.toml"), (Document::Trust, "trust.json")];
    let wait_for_both = || {
        for (kind, file) in files {
            let text = shell.read(&format!("c/ledger-1/{file}")).into();
            eventually(file, || stored(kind).contains(&text));
        }
    };
    let ledger = shell.start("node c/ledger-1");
    let _auditors = [1, 2, 3].map(|number| shell.start(&format!("node c/auditor-{number}")));
    wait_for_both();
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    eventually("the batch is stored", || {
        runtime.block_on(store.has(Name::Batch(BatchNumber(1)))).unwrap()
    });
    drop(ledger);
    let _ledger = shell.start("node c/ledger-1");
    shell.submit(BatchId(2), "1001,BTC,1").json(0);

    shell.run("auditor revoke -c c --name auditor-3 --require 1").succeeds();
    wait_for_both();
    for (kind, file) in files {
        let editions = stored(kind);
        let is_once = BTreeSet::from_iter(&editions).len() == editions.len();
        assert!(editions.len() > 1 && is_once, "{file}: {editions:?}");
    }
    let earlier = shell.read("c/trust.json");
    std::fs::create_dir_all(shell.path("c/earlier-trust")).unwrap();
    shell.write("c/earlier-trust/up-to-batch-1.json", &earlier);
    eventually("the earlier file is stored", || {
        stored(Document::EarlierTrust).contains(&earlier.clone().into())
    });
}

async fn open_store(shell: &Shell) -> Arc<HistoryStore> {
    Cluster::open(&shell.path("c")).unwrap().history().unwrap().current().await.unwrap().store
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
