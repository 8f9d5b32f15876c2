//! Proof servers on the store: the past on the public port, and starts with the ledger down.

use std::fs;
use std::ops::RangeInclusive;

use rootbook_protocol::BatchNumber;
use rustix::process::Signal;
use serde_json::json;

use crate::shell::{Shell, eventually};

/// For a ledger node, which then keeps only the deltas that its own restart needs.
pub const SMALL_CACHE: &str =
    "settings.feed.archive.keep_bytes = 1\nsettings.replica.store.fold_cycle_batches = 1";

/// Each batch adds 1 BTC to account 1001.
pub fn stream(shell: &Shell, ids: RangeInclusive<u64>) {
    let row = json!({ "account": "1001", "asset": "BTC", "change": "1" });
    let batch = |id| format!("{{\"open\":{id}}}\n{row}\n{{\"close\":{id},\"rows\":1}}\n");
    let command = format!("stream -c c --after {}", ids.start() - 1);
    shell.write("batches", String::from_iter(ids.map(batch)));
    shell.redirect("batches", &command).succeeds();
}

pub fn wait_until_stored(shell: &Shell, batch: u64) {
    let object = format!("c/store/{}", rootbook_store::Name::Batch(BatchNumber(batch)));
    eventually("the store has the batch", || shell.path(&object).exists());
}

/// A held asset and an absent one, verified offline.
fn wait_until_proved(shell: &Shell, batch: u64, server: &str) {
    eventually(&format!("{server} proves batch {batch}"), || {
        let ran = shell.run(&format!("prove -c c 1001 BTC ETH --batch {batch} --from {server}"));
        if ran.code != Some(0) {
            return false;
        }
        let shown = shell.pipe(&ran.stdout, "verify - --trust c/trust.json --json").json(0);
        let balances = [0, 1].map(|place| &shown["entries"][place]["balance"]);
        assert_eq!(json!(balances), json!([format!("{batch}.5"), null]));
        true
    });
}

#[test]
fn empty_old_and_damaged_servers_start_with_the_ledger_down_and_prove_any_batch() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 1 --provers 3 --auditors 1 --slice-bits 2");
    shell.configure("relay-1", "settings.archive.keep_bytes = 1");
    let names = ["ledger-1", "relay-1", "auditor-1", "prover-1", "prover-2", "prover-3"];
    let [ledger, relay, _auditor, empty, old, damaged] =
        names.map(|node| shell.start(&format!("node c/{node}")));
    names.iter().for_each(|node| shell.wait_for_node(node, "ready", None));
    old.stop(Signal::TERM);
    stream(&shell, 1..=150);
    shell.wait_for_node("prover-3", "ready", Some(BatchNumber(150)));
    wait_until_stored(&shell, 150);
    for batch in [1, 150] {
        wait_until_proved(&shell, batch, "prover-1");
    }
    let packs = rootbook_store::Name::Document(
        rootbook_store::Document::Cosignatures,
        BatchNumber(0),
        Default::default(),
    )
    .to_string();
    let packs = shell.path(&format!("c/store/{packs}"));
    eventually("the first cosignatures are stored", || packs.parent().unwrap().exists());
    for node in [ledger, relay, empty, damaged] {
        node.stop(Signal::TERM);
    }
    fs::remove_dir_all(shell.path("c/prover-1/data")).unwrap();
    for name in shell.list("c/prover-3/data/segments").iter().take(2) {
        shell.write(&format!("c/prover-3/data/segments/{name}"), "rot");
    }

    let _relay = shell.start("node c/relay-1");
    // One at a time, so that none has another to lean on.
    for server in &names[3..] {
        let _running = shell.start(&format!("node c/{server}"));
        for batch in [150, 51, 50, 1] {
            wait_until_proved(&shell, batch, server);
        }
        let held = shell.list(&format!("c/{server}/data"));
        assert!(!held.iter().any(|name| name == "pins" || name == "deltas"), "{held:?}");
    }
}

#[test]
fn more_assets_are_proved_than_a_server_takes_at_once_of_an_old_batch() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 0 --provers 1 --auditors 1 --slice-bits 2");
    shell.configure("prover-1", "settings.past.cells_per_request = 1");
    let _up = shell.up();
    stream(&shell, 1..=130);
    wait_until_stored(&shell, 130);
    let prove = |assets: &str| {
        shell.run(&format!("prove -c c 1001 BTC {assets} --batch 1 --from prover-1"))
    };
    eventually("one asset is proved", || prove("").code == Some(0));
    let absent = String::from_iter((0..20).map(|number| format!("A{number} ")));
    let shown = shell.pipe(&prove(&absent).succeeds(), "verify - --trust c --json").json(0);
    assert_eq!(shown["entries"][0], json!({ "asset": "BTC", "balance": "1.5" }));
    assert_eq!(shown["entries"][20], json!({ "asset": "A19", "balance": null }));
}
