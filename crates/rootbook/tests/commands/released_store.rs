//! The store, anchor, backups and caches of `19374bec` and `76499c28` still open. `../fixtures/README.md` tells their story.

use std::fs;

use rootbook_protocol::{BatchId, BatchNumber};
use serde_json::{Value, json};

use crate::released::old_fixture;
use crate::shell::{Shell, eventually};

const RELEASES: [&str; 2] = ["19374bec", "76499c28-store"];

fn assert_proves(shell: &Shell, batch: u64) {
    eventually(&format!("batch {batch} is proved"), || {
        let ran = shell.run(&format!("prove -c c 1001 BTC --batch {batch}"));
        ran.code == Some(0) && ran.json(0)["balance"] == batch.to_string().as_str()
    });
}

#[test]
fn the_cluster_goes_on_with_its_history_pins_and_rejections() {
    for shell in RELEASES.map(old_fixture) {
        assert_eq!(shell.run("check c --json").json(0)["damage"], json!([]));
        let _up = shell.up();
        let before: Value = serde_json::from_str(&shell.read("pins.json")).unwrap();
        let pins = shell.run("pins -c c --json").json(0);
        assert_eq!(pins["rebuildable"], before["rebuildable"]);
        assert_eq!(pins["pins"][0]["root"], before["pins"][0]["root"]);
        assert_eq!(shell.run("outcome -c c --id 2005 --json").json(1)["outcome"], "rejected");

        assert_eq!(shell.submit(BatchId(2010), "1001,BTC,1").json(0)["batch"], 201);
        for batch in [10, before["archived_from"].as_u64().unwrap(), 140, 201] {
            assert_proves(&shell, batch);
        }
    }
}

#[test]
fn the_auditors_own_history_proves_offline() {
    for shell in RELEASES.map(old_fixture) {
        for batch in [1, 70, 200] {
            let from = "--proof-key proof-key --auditor c/auditor-1 --offline";
            let receipt = shell.run(&format!("prove 1001 BTC {from} --batch {batch}")).json(0);
            assert_eq!(receipt["balance"], batch.to_string());
        }
    }
}

#[test]
fn a_backup_keeps_what_it_spared_through_another_run_and_a_restore() {
    for shell in RELEASES.map(old_fixture) {
        for backup in ["backup", "young-backup"] {
            assert_eq!(
                shell.run(&format!("backup --verify {backup} --json")).json(0)["batch"],
                200
            );
        }
        shell.run("backup -c c backup --offline --last-saved-id 2000").succeeds();

        let ledgers = ["ledger-1", "ledger-2", "ledger-3"];
        for name in ledgers {
            fs::remove_dir_all(shell.path(&format!("c/{name}/data"))).unwrap();
        }
        let start = |name| shell.start(&format!("node c/{name}"));
        let _followers = ["relay-1", "prover-1", "auditor-1"].map(start);
        shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(200)));
        assert_eq!(shell.run("restore -c c backup --json").json(0)["batch"], 200);
        let _ledgers = ledgers.map(start);
        assert_eq!(shell.submit(BatchId(2010), "1001,BTC,1").json(0)["batch"], 201);
        [1, 10, 20, 201].into_iter().for_each(|batch| assert_proves(&shell, batch));
    }
}
