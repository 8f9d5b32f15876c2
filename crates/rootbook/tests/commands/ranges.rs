//! Key ranges and joint receipts, as they are typed.

use std::fs;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::Shell;

const SMALL: &str = "--ledgers 1 --relays 0";

fn verified(shell: &Shell, receipt: &str) -> Value {
    shell.pipe(receipt, "verify - --trust c/trust.json --json").json(0)
}

/// With four entries or fewer in 64 slices, most walks end on a leaf lifted out of another range.
#[test]
fn every_server_gives_the_same_proof_as_a_tiny_tree_empties() {
    let shell = Shell::with_cluster(&format!(
        "{SMALL} --provers 4 --prover-ranges 4 --auditors 1 --auditor-ranges 3"
    ));
    let _up = shell.up();
    let absent: String = (0..40).map(|number| format!(" X{number}")).collect();
    for (id, (change, held)) in (1..).zip([
        ("1002,BTC,1", json!(["0.5", "1250.75"])),
        ("1002,BTC,-3", json!(["0.5", "1250.75"])),
        ("1001,BTC,-0.5", json!([null, "1250.75"])),
        ("1001,USDT,-1250.75", json!([null, null])),
    ]) {
        shell.submit(BatchId(id), change).json(0);
        let proofs = [1, 2, 3, 4].map(|server| {
            let receipt =
                shell.run(&format!("prove -c c 1001 BTC USDT{absent} --from prover-{server}"));
            let shown = verified(&shell, &receipt.stdout);
            let balances = [0, 1].map(|place| &shown["entries"][place]["balance"]);
            assert_eq!(
                (json!(balances), &shown["batch"], &shown["cosigners"]),
                (held.clone(), &json!(id), &json!(1))
            );
            receipt.json(0)["proof"].clone()
        });
        assert!(proofs.iter().all(|proof| *proof == proofs[0]));
    }
    let status = shell.run("status -c c").succeeds();
    assert!(status.contains("slices 21-41 for auditor-1"), "{status}");
    assert!(status.contains("every slice has a proof server, 1 of 1 auditors"), "{status}");
}

#[test]
fn a_joint_receipt_separates_into_the_receipts_of_its_assets() {
    let shell = Shell::with_cluster(&format!("{SMALL} --provers 1 --auditors 1"));
    let _up = shell.up();
    let held = shell.run("prove -c c 1001 BTC USDT").json(0);
    assert_eq!((&held["reveals_proof_key"], &held["proof_key"]), (&json!(false), &Value::Null));
    let joint = shell.run("prove -c c 1001 USDT ETH BTC").succeeds();
    let entries = json!([
        { "asset": "USDT", "balance": "1250.75" },
        { "asset": "ETH", "balance": null },
        { "asset": "BTC", "balance": "0.5" },
    ]);
    assert_eq!(verified(&shell, &joint)["entries"], entries);
    shell
        .pipe(&joint.replace("\"0.5\"", "\"0.6\""), "verify - --trust c/trust.json")
        .fails_with("does not hold");

    let separate = shell.run("prove -c c 1001 USDT ETH BTC --separate").succeeds();
    let alone = ["USDT", "ETH", "BTC"]
        .map(|asset| shell.run(&format!("prove -c c 1001 {asset} --json")).succeeds());
    assert_eq!(separate, alone.concat());
    shell.run(&format!("prove -c c 1001{}", " BTC".repeat(1001))).fails_with("1 to 1000 assets");
}

#[test]
fn an_outside_auditor_counts_once_its_parts_cover_every_slice() {
    let shell = Shell::with_cluster(&format!("{SMALL} --provers 1 --auditors 1"));
    let _up = shell.up();
    let enrol = |name: &str, flags: &str| {
        let made = shell.run(&format!("auditor keygen {name} --name {name} --json")).json(0);
        let key = made["key"].as_str().unwrap();
        let enrol = format!("auditor enrol -c c --name {name} --key {key} --part-of maker");
        shell.run(&format!("{enrol} --slices 0-64")).fails_with("slices 0-63");
        shell.run(&format!("{enrol} --slices 1-9 --require 2")).fails_with("would be 1");
        shell.run(&format!("{enrol} {flags}")).succeeds();
        for file in shell.list(&format!("c/{name}")) {
            fs::copy(
                shell.path(&format!("c/{name}/{file}")),
                shell.path(&format!("{name}/{file}")),
            )
            .unwrap();
        }
        shell.start(&format!("node {name}"))
    };
    let _low = enrol("low", "--slices 0-40 --require 1");
    let high = enrol("high", "--slices 41-63 --require 2");
    shell.wait_for_node("high", "ready", Some(BatchNumber(0)));
    shell.wait_for_node("low", "ready", Some(BatchNumber(0)));
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    let receipt = shell.run("prove -c c kim BTC");
    assert_eq!(receipt.json(0)["cosignatures"].as_array().unwrap().len(), 3);
    assert_eq!(verified(&shell, &receipt.stdout)["cosigners"], 2);

    high.stop(Signal::KILL);
    shell.submit(BatchId(2), "kim,BTC,1").json(0);
    let fallen_back = shell.run("prove -c c kim BTC");
    assert!(fallen_back.stderr.contains("1 of the 2"), "{}", fallen_back.stderr);
    assert_eq!(fallen_back.older_receipt()["batch"], 1);
    shell.run("auditor revoke -c c --name high").fails_with("--require");
    shell.run("auditor revoke -c c --name maker --require 1").succeeds();
    assert!(!shell.run("status -c c").succeeds().contains("maker"));
    assert_eq!(verified(&shell, &receipt.stdout)["cosigners"], 2);
}

#[test]
fn no_command_leaves_a_slice_without_a_proof_server() {
    let shell =
        Shell::with_cluster(&format!("{SMALL} --prover-ranges 2 --auditors 0 --base-port 32500"));
    shell.run("init d --genesis books.csv --prover-ranges 3").fails_with("at most --provers");
    shell.run("prover remove -c c prover-2").fails_with("slices 32-63");
    shell.run("prover remove -c c ledger-1").fails_with("not a proof server");
    shell.run("prover add -c c --at 127.0.0.1:32504").fails_with("address of prover-2");
    shell.run("prover add -c c --at 127.0.0.1:32510 --slices 60-64").fails_with("slices 0-63");
    let added = shell.run("prover add -c c --at 127.0.0.1:32510 --slices 30-59 --json").json(0);
    assert_eq!(added["name"], "prover-3");
    assert!(shell.run("node c/prover-3 --settings").succeeds().contains("slices = \"30-59\""));
    shell.run("prover remove -c c prover-2").fails_with("slices 60-63");
    shell.run("prover add -c c --at 127.0.0.1:32512").succeeds();
    shell.run("prover remove -c c prover-2").succeeds();
}
