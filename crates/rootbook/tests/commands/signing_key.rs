//! Everybody crosses a change of the ledger's signing key.

use std::fs;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;

use crate::shell::Shell;

#[test]
fn followers_and_receipts_cross_a_change_of_key() {
    let shell = Shell::with_cluster("--provers 2 --relays 1 --auditors 3");
    let start = |name: &str| shell.start(&format!("node c/{name}"));
    let ledgers = ["ledger-1", "ledger-2", "ledger-3"];
    let mut running = Vec::from(ledgers.map(start));
    let _steady = ["relay-1", "prover-1", "auditor-1", "auditor-2"].map(start);
    let sleepers = ["prover-2", "auditor-3"];
    let sleeping = sleepers.map(start);
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    for name in ["prover-1", "auditor-1", "auditor-2"].iter().chain(&sleepers).chain(&ledgers) {
        shell.wait_for_node(name, "ready", Some(BatchNumber(1)));
    }
    shell.write("old-trust.json", shell.read("c/trust.json"));
    shell.write("old-key", shell.run("key -c c kim").succeeds());
    let mut receipts = Vec::new();
    let mut prove = |flags: &str| {
        // An absence rests on the certificate too, which a ledger key signs.
        for asset in ["BTC", "ETH"] {
            receipts.push(shell.run(&format!("prove -c c kim {asset} {flags}")).succeeds());
        }
    };
    prove("");
    for node in sleeping {
        node.stop(Signal::KILL);
    }

    assert!(shell.run("signing-key use -c c").succeeds().starts_with("No key is changing"));
    let added = shell.run("signing-key add -c c --json").json(0);
    assert_eq!(shell.run("signing-key add -c c --json").json(0), added);
    let mut restart_ledgers = |batch| {
        for name in ledgers {
            running.remove(0).stop(Signal::TERM);
            running.push(start(name));
            shell.wait_for_node(name, "ready", Some(batch));
        }
    };
    assert_eq!(shell.run("signing-key use -c c --json").json(0)["key"], added["key"]);
    restart_ledgers(BatchNumber(1));
    assert!(shell.run("signing-key use -c c").succeeds().starts_with("The next batch hands over"));
    shell.run("signing-key retire -c c").fails_with("submit a batch");
    for id in [2, 3].map(BatchId) {
        shell.submit(id, "kim,BTC,1").json(0);
        prove("");
    }

    // One follower slept through the change, and the other has lost its disk too. Neither has been
    // told of the new key.
    fs::remove_dir_all(shell.path("c/prover-2/data")).unwrap();
    let _woken = sleepers.map(start);
    sleepers.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(BatchNumber(3))));
    prove("--from prover-2");

    for _ in 0..2 {
        assert_eq!(shell.run("signing-key retire -c c --json").json(0)["last_batch"], 2);
    }
    for name in ledgers.iter().chain(&["offline"]) {
        fs::remove_file(shell.path(&format!("c/{name}/signing-key-1.pem"))).unwrap();
    }
    restart_ledgers(BatchNumber(3));
    shell.submit(BatchId(4), "kim,BTC,1").json(0);
    sleepers.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(BatchNumber(4))));
    prove("");
    prove("--proof-key old-key --trust old-trust.json");
    let earlier = "c/earlier-trust/up-to-batch-2.json";
    for receipt in &receipts {
        let batch = serde_json::from_str::<serde_json::Value>(receipt).unwrap()["batch"].as_u64();
        for trust in ["old-trust.json", if batch <= Some(2) { earlier } else { "c/trust.json" }] {
            shell.pipe(receipt, &format!("verify - --trust {trust}")).succeeds();
        }
    }
    let newest: serde_json::Value = serde_json::from_str(receipts.last().unwrap()).unwrap();
    assert_eq!((&newest["batch"], newest["handovers"].as_array().unwrap().len()), (&4.into(), 1));

    // The old key turns out to be stolen. Balances stand, and absences need a new certificate.
    shell.run("signing-key retire -c c --stolen").succeeds();
    shell.run("signing-key retire -c c").succeeds();
    shell.pipe(&receipts[0], &format!("verify - --trust {earlier}")).succeeds();
    shell.run("prove -c c kim BTC --proof-key old-key").succeeds();
    shell.run("prove -c c kim ETH --proof-key old-key").fails_with("withdrawn");
    shell.write("new-key", shell.run("key -c c/issuer kim").succeeds());
    shell.run("prove -c c kim ETH --proof-key new-key").succeeds();
    shell.run("signing-key retire -c c --stolen").succeeds();
    shell.run("prove -c c kim ETH --proof-key new-key").fails_with("withdrawn");
    assert_eq!(shell.run("signing-key add -c c --json").json(0)["file"], "signing-key-3.pem");
}

/// As after the folder is put back from a backup, or on a machine that missed the new key's file.
#[test]
fn a_folder_that_lacks_the_key_in_force_neither_uses_the_old_one_nor_replaces_the_new() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let old_trust = shell.read("c/trust.json");
    shell.run("signing-key add -c c").succeeds();
    let _up = shell.up();
    shell.run("signing-key use -c c").succeeds();
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    shell.run("signing-key retire -c c --stolen").succeeds();
    fs::remove_file(shell.path("c/issuer/certifying-key-2.pem")).unwrap();
    shell.run("key -c c kim").fails_with("copy the newest");

    let in_force = shell.read("c/ledger-1/signing-key-2.pem");
    for folder in ["offline", "ledger-1"] {
        fs::remove_file(shell.path(&format!("c/{folder}/signing-key-2.pem"))).unwrap();
    }
    for step in ["add", "use", "retire"] {
        shell.run(&format!("signing-key {step} -c c")).fails_with("copy the newest");
    }

    // An old trust file changes nothing, since commands go by the control record.
    shell.write("c/ledger-1/signing-key-2.pem", &in_force);
    shell.write("c/trust.json", old_trust);
    let withdrawn = shell.read("c/ledger-1/trust.json");
    shell.run("signing-key retire -c c").succeeds();
    assert_eq!(shell.read("c/ledger-1/trust.json"), withdrawn);
    assert_eq!(shell.run("signing-key add -c c --json").json(0)["file"], "signing-key-3.pem");
    assert_eq!(shell.read("c/ledger-1/signing-key-2.pem"), in_force);
    assert!(!shell.path("c/offline/signing-key-2.pem").exists());
    shell.write("c/offline/signing-key-2.pem", shell.read("c/offline/signing-key-1.pem"));
    shell.run("signing-key add -c c").fails_with("is not the key");
}
