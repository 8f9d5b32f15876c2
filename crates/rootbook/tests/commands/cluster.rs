//! The main path: `init`, `up`, `submit`, `prove`, `verify`.

use std::fs::File;
use std::io::Write;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{ROOT, SECRET, Shell, eventually, own_ports};

fn reason(printed: &Value) -> &str {
    assert_eq!(printed["outcome"], "rejected");
    printed["reason"].as_str().unwrap()
}

fn has_stopped(log: &str) -> bool {
    log.trim_end().ends_with("stopped")
}

#[test]
fn a_batch_becomes_a_receipt_that_verifies_offline() {
    let shell = Shell::with_cluster("--provers 2 --relays 2 --auditors 3 --genesis-id 40");
    let up = shell.up();
    let saved = shell.submit(BatchId(41), "1001,BTC,-0.5\nkim,eth,3\nkim,ETH,-1E-8").json(0);
    let after = "account,asset,balance\n1001,USDT,1250.75\n1002,BTC,2\nkim,ETH,2.99999999\n";
    let root = &shell.pipe(after, "root - --secret-file secret --json").json(0)["root"];
    assert_eq!(
        (&saved["outcome"], &saved["batch"], &saved["root"]),
        (&json!("saved"), &json!(1), root)
    );

    let status = shell.run("status -c c --json").json(0);
    assert_eq!((&status["batch"], &status["id"], &status["root"]), (&json!(1), &json!(41), root));
    let nodes = status["nodes"].as_array().unwrap();
    assert_eq!((nodes.len(), nodes.iter().filter(|node| node["leader"] == true).count()), (10, 1));
    assert!(shell.start("status -c c --watch").next_line().starts_with("batch 1, id 41"));

    let present = shell.run("prove -c c kim eth --from prover-2").json(0);
    let absent = shell.run("prove -c c 1001 BTC").json(0);
    let earlier = shell.run("prove -c c 1001 BTC --batch 0").json(0);
    assert_eq!(present["stale"], false);
    assert_eq!(up.stop(Signal::TERM), Some(0));

    let verify =
        |receipt: &Value| shell.pipe(&receipt.to_string(), "verify - --trust c/trust.json --json");
    for (receipt, balance, root) in [
        (&present, json!("2.99999999"), root),
        (&absent, json!(null), root),
        (&earlier, json!("0.5"), &json!(ROOT)),
    ] {
        let facts = verify(receipt).json(0);
        assert_eq!((&facts["balance"], &facts["root"]), (&balance, root));
        assert!(facts["cosigners"].as_u64() >= Some(2));
    }
    for (field, lie) in
        [("balance", json!("3")), ("account", json!("Kim")), ("cosignatures", json!([]))]
    {
        let mut forged = present.clone();
        forged[field] = lie;
        verify(&forged).fails_with("does not hold");
    }
    for node in nodes {
        let log = shell.read(&format!("c/{}/node.log", node["name"].as_str().unwrap()));
        assert!(has_stopped(&log) && !log.contains("abandoned"), "{log}");
        assert!(!log.contains(SECRET) && !log.contains("kim"), "{log}");
    }
}

#[test]
fn a_user_proves_with_a_key_and_no_cluster_folder() {
    let shell = Shell::new();
    let nodes = "--ledgers 1 --provers 1 --relays 0 --auditors 1";
    let made = shell
        .run(&format!("init c --genesis books.csv {nodes} --base-port {} --json", own_ports()));
    let url = made.json(0)["urls"][0].as_str().unwrap().to_owned();
    let _up = shell.up();
    let key = shell.run("key -c c 1001").succeeds();
    shell.write("key.json", shell.run("key -c c 1001 --json").succeeds());
    let prove = |what: &str, key: &str| {
        shell.run(&format!("prove {what} --url {url} --trust c/trust.json --proof-key {key}"))
    };
    assert_eq!(prove("1001 USDT", &key).json(0)["balance"], "1250.75");
    assert_eq!(prove("1001 DOGE", "key.json").json(0)["balance"], json!(null));
    prove("1002 BTC", &key).fails_with("another account");
    let mistyped =
        format!("{}{}{}", &key[..20], if &key[20..21] == "0" { 1 } else { 0 }, &key[21..]);
    prove("1001 BTC", &mistyped).fails_with("mistyped");
}

#[test]
fn rejections_name_the_line_and_ids_make_retries_safe() {
    let shell = Shell::with_cluster("--provers 0 --relays 0 --auditors 0");
    let _up = shell.up();
    assert!(
        reason(&shell.submit(BatchId(1), "kim,BTC,1\n\n1002,BTC,-2.1").json(1))
            .contains("line 4: overdraft")
    );
    let twice = shell.pipe("account,asset,balance\na,A,1\na,a,2\n", "submit -c c - --id 1 --json");
    assert!(reason(&twice.json(1)).contains("line 3: duplicate of line 2"));
    assert_eq!(shell.run("outcome -c c --id 1 --json").json(1)["outcome"], "rejected");

    let empty = shell.submit(BatchId(1), "").json(0);
    assert_eq!((&empty["batch"], &empty["root"]), (&json!(1), &json!(ROOT)));
    let saved = shell.submit(BatchId(5), "kim,BTC,1").json(0);
    assert_eq!(shell.submit(BatchId(5), "kim,BTC,1").json(0), saved);
    assert_eq!(shell.run("outcome -c c --id 5 --json").json(0), saved);
    assert!(reason(&shell.submit(BatchId(5), "kim,BTC,2").json(1)).contains("different rows"));
    assert!(reason(&shell.submit(BatchId(4), "kim,BTC,2").json(1)).contains("last saved id is 5"));
    assert!(
        reason(&shell.run("submit -c c books.csv --id 7 --after 6 --json").json(1))
            .contains("follow")
    );
    assert_eq!(shell.run("submit -c c books.csv --id 7 --after 5 --json").json(0)["batch"], 3);
}

#[test]
fn nodes_do_not_outlive_up_and_a_second_up_does_no_harm() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 1");
    let up = shell.up();
    shell.run("up c").fails_with("in use by another process");
    let saved = shell.submit(BatchId(1), "kim,BTC,1").json(0);

    up.stop(Signal::KILL);
    for name in ["ledger-1", "ledger-2", "ledger-3", "prover-1", "relay-1", "auditor-1"] {
        let data = shell.path(&format!("c/{name}/data"));
        eventually("the node has let go of its data", || {
            // Closing is not enough: a child that another test is starting may share the file.
            let folder = File::open(&data).unwrap();
            folder.try_lock().is_ok() && folder.unlock().is_ok()
        });
    }
    shell.run("check c").succeeds();
    let up = shell.up();
    assert_eq!(shell.run("prove -c c kim BTC").json(0)["root"], saved["root"]);
    assert_eq!(up.stop(Signal::INT), Some(0));
}

/// Every address in 127/8 is this machine, on Linux alone.
#[cfg(target_os = "linux")]
#[test]
fn each_machine_makes_the_same_genesis_from_its_own_copy_of_the_books() {
    let hosts = "--hosts 127.0.0.1,127.0.0.2,127.0.0.3";
    let shell =
        Shell::with_cluster(&format!("--provers 1 --relays 1 --auditors 1 --no-data {hosts}"));
    shell.run("node c/ledger-1").fails_with("rootbook genesis");
    shell.pipe("account,asset,balance\n", "genesis c/ledger-1 -").fails_with("not the books");
    let reordered = "asset,account,balance\nBTC,1002,2\nUSDT,1001,1250.75\nBTC,1001,0.5\nX,9,0\n";
    shell.pipe(reordered, "genesis c/ledger-1 -").succeeds();
    shell.run("genesis c/ledger-2 books.csv").succeeds();
    shell.run("genesis c/ledger-3 books.csv").succeeds();
    shell
        .run("genesis c/ledger-3 books.csv")
        .fails_with("not a ledger node or a worker that is waiting");

    let _up = shell.up();
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    for name in ["ledger-1", "ledger-2", "ledger-3"] {
        shell.wait_for_node(name, "ready", Some(BatchNumber(1)));
    }
}

/// The new machine once refused to start until somebody removed its `genesis.json`.
#[test]
fn a_machine_that_is_replaced_from_the_original_folder_copies_from_its_peers() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 1 --no-data");
    let (order, ledgers) = ("c/ledger-3/genesis.json", ["ledger-1", "ledger-2", "ledger-3"]);
    let original = shell.read(order);
    ledgers
        .iter()
        .for_each(|name| _ = shell.run(&format!("genesis c/{name} books.csv")).succeeds());
    let [_first, _second, lost] = ledgers.map(|name| shell.start(&format!("node c/{name}")));
    ledgers.iter().for_each(|name| shell.go_on_without_servers(name));
    shell.submit(BatchId(1), "kim,BTC,1").json(0);

    lost.stop(Signal::KILL);
    std::fs::remove_dir_all(shell.path("c/ledger-3/data")).unwrap();
    shell.write(order, original);
    let _replacement = shell.start("node c/ledger-3");
    shell.wait_for_node("ledger-3", "ready", Some(BatchNumber(1)));
    assert!(!shell.path(order).exists());
}

#[test]
fn a_long_log_is_rotated_while_its_node_runs() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 1");
    let up = shell.up();
    let log = File::options().append(true).open(shell.path("c/relay-1/node.log")).unwrap();
    log.set_len(65 << 20).unwrap();
    eventually("the log is short again", || log.metadata().unwrap().len() < 1 << 20);
    assert_eq!(up.stop(Signal::TERM), Some(0));
    assert!(shell.read("c/relay-1/node.log.1").contains("starting"));
    assert!(has_stopped(&shell.read("c/relay-1/node.log")));
}

#[test]
fn a_batch_as_a_spreadsheet_saves_it_is_the_same_batch() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let _up = shell.up();
    let clean = shell.submit(BatchId(1), "1001,USDT,-1200.25\nkim,ETH,0.00000001").json(0);
    let saved = "\u{feff}Trades\r\n\r\nAsset;Note;ACCOUNT;Change\r\n\
                 eth;new;kim;1E-8\r\n;;;\r\nUSDT;;1001;(1.200,25)\r\n";
    // A saved id is `saved` again only with the very same rows.
    assert_eq!(shell.pipe(saved, "submit -c c - --id 1 --json").json(0), clean);
    let lines = r#"{"account": "1001", "asset": "USDT", "change": "-1200.25"}
                   {"change": "1E-8", "asset": "eth", "account": "kim"}"#;
    shell.write("batch.jsonl", lines);
    assert_eq!(shell.run("submit -c c batch.jsonl --id 1 --json").json(0), clean);
    assert_eq!(shell.pipe(lines, "submit -c c - --id 1 --json").json(0), clean);
    let ambiguous =
        shell.pipe("account;asset;change\nkim;ETH;1,200\n", "submit -c c - --id 2 --json");
    assert!(ambiguous.json(1)["reason"].as_str().unwrap().contains("line 2"));
}

/// The submit once counted as begun only when it had read its file, and so was saved afterwards.
#[test]
fn outcome_ends_a_submit_that_is_still_reading_its_file() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let _up = shell.up();
    rustix::fs::mkfifoat(rustix::fs::CWD, shell.path("slow.csv"), 0o600.into()).unwrap();
    let submit = shell.start("submit -c c slow.csv --id 1");
    // This returns once the submit has opened the other end.
    let mut slow = File::create(shell.path("slow.csv")).unwrap();
    shell.run("outcome -c c --id 1 --json").json(1);

    slow.write_all(b"account,asset,change\nkim,BTC,1\n").unwrap();
    drop(slow);
    assert_eq!(submit.wait(), Some(1));
    assert_eq!(shell.submit(BatchId(1), "kim,BTC,2").json(0)["batch"], 1);
}
