//! What commits dcf91ee, 2124f31e, 61ff8d5d and 76499c28 stored still opens, and their logs give the same results.
//! `../fixtures/README.md` tells the fixtures' story.

use std::fs;

use rootbook_protocol::{BatchId, BatchNumber};
use serde_json::{Value, json};

use crate::released::fixture;
use crate::shell::Shell;

/// Each with the batch of its last checkpoint.
const RELEASES: [(&str, u64); 4] =
    [("dcf91ee", 0), ("2124f31e", 3), ("61ff8d5d", 3), ("76499c28", 3)];
const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];
const FOLLOWERS: [&str; 3] = ["relay-1", "prover-1", "auditor-1"];

/// What the exchange was told of each saved id, oldest first.
fn saved(shell: &Shell) -> Vec<Value> {
    shell.read("saved.jsonl").lines().map(|line| line.parse().unwrap()).collect()
}

/// Leaves the batches from `first` on in the log alone.
fn forget_archived(shell: &Shell, node: &str, first: u64) {
    for batch in first..=6 {
        fs::remove_file(shell.path(&format!("c/{node}/data/archive/{batch:012}.batch"))).unwrap();
    }
}

fn assert_remembers_and_goes_on(shell: &Shell) {
    for told in saved(shell) {
        let now = shell.run(&format!("outcome -c c --id {} --json", told["id"])).json(0);
        assert_eq!((&now["batch"], &now["root"]), (&told["batch"], &told["root"]));
    }
    assert_eq!(shell.submit(BatchId(110), "3000,ETH,1").json(0)["batch"], 7);
    FOLLOWERS.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(BatchNumber(7))));
    assert_eq!(shell.run("prove -c c 3000 ETH").json(0)["balance"], "3");
    assert_eq!(shell.run("prove -c c 1002 A301").json(0)["balance"], "1");
}

#[test]
fn its_cluster_opens_whole() {
    for (release, _) in RELEASES {
        let shell = fixture(release);
        let batch = fs::read(shell.path("c/ledger-1/data/archive/000000000006.batch")).unwrap();
        assert!(batch.starts_with(b"RBd\x02"));
        assert_eq!(shell.run("check c --json").json(0)["damage"], json!([]));
        assert_eq!(
            shell.run("verify receipt.json --trust c/trust.json --json").json(0)["balance"],
            "2"
        );
        let _up = shell.up();
        assert_remembers_and_goes_on(&shell);
    }
}

/// A node halts if it computes any other result than the one that was sealed.
#[test]
fn its_log_replays_to_the_same_results() {
    for (release, checkpoint) in RELEASES {
        let shell = fixture(release);
        LEDGERS.iter().for_each(|name| forget_archived(&shell, name, checkpoint + 1));
        let _up = shell.up();
        LEDGERS.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(BatchNumber(6))));
        let reason =
            |id| shell.run(&format!("outcome -c c --id {id} --json")).json(1)["reason"].take();
        assert!(reason(90).as_str().unwrap().contains("overdraft"));
        assert!(!reason(100).as_str().unwrap().contains("overdraft"));
        assert_remembers_and_goes_on(&shell);
    }
}

/// With no deltas on the relay, the batches since the backup can come only from the old log.
#[test]
fn its_backup_and_its_log_restore_the_last_saved_root() {
    for (release, _) in RELEASES {
        let shell = fixture(release);
        let held = shell.run("backup --verify backup --trust c/trust.json --json").json(0);
        assert_eq!(held["root"], saved(&shell)[2]["root"]);
        ["ledger-1", "relay-1"].iter().for_each(|name| forget_archived(&shell, name, 4));
        for name in &LEDGERS[1..] {
            fs::remove_dir_all(shell.path(&format!("c/{name}/data"))).unwrap();
        }
        let _running = FOLLOWERS.map(|name| shell.start(&format!("node c/{name}")));
        let restored = shell.run("restore -c c backup --json");
        assert_eq!(restored.json(0)["root"], saved(&shell)[5]["root"]);
        let _ledger = LEDGERS.map(|name| shell.start(&format!("node c/{name}")));
        assert_remembers_and_goes_on(&shell);
    }
}
