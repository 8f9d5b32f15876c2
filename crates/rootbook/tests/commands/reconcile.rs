//! A dump of the books against a published root, while the ledger moves on.

use std::collections::BTreeMap;
use std::fs::File;
use std::process::Command;

use rootbook_exchange::spool::{Format, Name, Spool};
use rootbook_protocol::BatchId;
use serde_json::{Value, json};

use crate::shell::{BOOKS, Shell};

#[test]
fn it_lists_each_difference_at_a_batch_that_has_left_the_window() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 0");
    let _up = shell.up();
    shell.submit(BatchId(5), "kim,ETH,3\nkim,BTC,1\ngone,ETH,4\n007,ETH,1\nzero,ETH,9").json(0);
    let spool = Spool::create(shell.path("s")).unwrap();
    for id in 6..=140 {
        let rows = format!("account,asset,change\nkim,ETH,1\nnew-{id},SOL,1\n");
        spool.add(&Name::new(id, id - 1, Format::Csv).unwrap(), rows.as_bytes()).unwrap();
    }
    shell.run("spool drain -c c s").succeeds();

    let old = "account,asset,balance\n1001,BTC,0.5\n1001,USDT,1250.75\n1002,BTC,2\n";
    let right = format!("{old}kim,ETH,3\nkim,BTC,1\ngone,ETH,4\n007,ETH,1\nzero,ETH,9\n");
    let agreed = shell.pipe(&right, "reconcile -c c - --id 5 --json").json(0);
    assert_eq!((&agreed["outcome"], &agreed["batch"]), (&json!("agrees"), &json!(1)));
    assert!(shell.run("reconcile -c c books.csv --batch 0").succeeds().starts_with("agrees"));

    shell.write("wrong.csv", format!("{old}\nkim,ETH,3\n007,ETH,1.5\n=1+1,ETH,2\nzero,ETH,0\n"));
    let ran = shell.run("reconcile -c c wrong.csv --id 5");
    let without_paths = |line: &str| line.rsplit_once(',').unwrap().0.to_owned();
    assert_eq!(
        ran.stdout.lines().map(without_paths).collect::<Vec<_>>(),
        [
            "account,asset,difference,dump,ledger,line",
            r#""'007","ETH",wrong_balance,1.5,1,7"#,
            r#""'=1+1","ETH",missing_from_ledger,2,,8"#,
            r#""kim","BTC",missing_from_dump,,1,"#,
            r#""zero","ETH",missing_from_dump,,9,"#,
            r#","ETH",missing_from_dump,,4,"#,
        ]
    );
    ran.fails_with("No account was found for 1 entry");
    let named =
        shell.pipe("account\ngone\n", "reconcile -c c wrong.csv --id 5 --accounts - --json");
    assert_eq!(named.json(1)["differences"][4]["account"], "gone");

    let newest = shell.pipe(&right, "reconcile -c c - --json").json(1);
    assert_eq!((&newest["id"], &newest["missing_from_dump"]), (&json!(140), &json!(135)));
    assert_eq!(newest["differences"][0]["ledger"], "138");

    for (line, words) in
        [("books.csv --id 3", "no batch has the id 3"), ("s/saved/6.csv", "line 1")]
    {
        let error =
            shell.run(&format!("reconcile -c c {line} --json")).json(2)["error"].to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn many_differences_are_those_that_two_plain_maps_have() {
    // Two slices, so that each is long enough to go through the scratch files.
    let shell =
        Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 0 --slice-bits 1");
    let _up = shell.up();
    let entry = |n: u32| (format!("u{}", n / 4), format!("A{}", n % 4));
    let ledger: BTreeMap<_, _> =
        (0..30_000).filter(|n| n % 5 != 0).map(|n| (entry(n), 1)).collect();
    let dump: BTreeMap<_, _> =
        (0..30_000).filter(|n| n % 7 != 0).map(|n| (entry(n), 1 + u32::from(n % 3 == 0))).collect();
    let rows = |books: &BTreeMap<(String, String), u32>| -> String {
        books.iter().map(|((account, asset), n)| format!("{account},{asset},{n}\n")).collect()
    };
    shell.submit(BatchId(1), &rows(&ledger)).json(0);
    shell.write("dump.csv", shell.read("books.csv") + &rows(&dump));

    let summary = shell.run("reconcile -c c dump.csv --id 1 --out d.jsonl --json").json(1);
    let sides = |line: &str| {
        let row: Value = serde_json::from_str(line).unwrap();
        let text = |column: &str| row[column].as_str().map(str::to_owned);
        let amount = |column| text(column).map(|amount| amount.parse::<u32>().unwrap());
        ((text("account").unwrap(), text("asset").unwrap()), amount("dump"), amount("ledger"))
    };
    let mut listed: Vec<_> = shell.read("d.jsonl").lines().map(sides).collect();
    let both = (0..30_000).map(entry).map(|key| {
        let (dumped, held) = (dump.get(&key).copied(), ledger.get(&key).copied());
        (key, dumped, held)
    });
    let mut expected: Vec<_> = both.filter(|(_, dumped, held)| dumped != held).collect();
    listed.sort();
    expected.sort();
    assert!(listed == expected, "{} listed, {} expected", listed.len(), expected.len());
    let counts = ["wrong_balance", "missing_from_ledger", "missing_from_dump"];
    let total: u64 = counts.iter().map(|count| summary[count].as_u64().unwrap()).sum();
    assert_eq!(total, expected.len() as u64);
    assert_eq!(summary["differences"].as_array().unwrap().len(), 1000);
}

#[test]
fn missing_entries_are_named_in_as_many_assets_as_an_exchange_has_with_its_debts() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 0");
    let _up = shell.up();
    let rows: String = (0..200).map(|n| format!("1001,A{n},1\n1002,A{n}.DEBT,1\n")).collect();
    shell.submit(BatchId(1), &rows).json(0);

    let summary = shell.run("reconcile -c c books.csv --id 1 --json").json(1);
    let differences = summary["differences"].as_array().unwrap();
    assert_eq!(differences.iter().filter(|it| it["account"].is_string()).count(), 400);
}

#[test]
fn out_replaces_neither_standard_input_nor_what_standard_output_adds_to() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 0");
    let books = shell.read("books.csv");
    shell.write("log", "earlier\n");
    for out in ["/dev/stdout", "/dev/fd/2"] {
        let log = File::options().append(true).open(shell.path("log")).unwrap();
        let mut key = Command::new(env!("CARGO_BIN_EXE_rootbook"));
        key.args(["key", "-c", "c", "--accounts", "books.csv", "--out", out]);
        key.current_dir(shell.path("")).stdout(log.try_clone().unwrap()).stderr(log);
        assert!(key.status().unwrap().success());
    }
    let ran = shell.redirect("books.csv", "key -c c --accounts - --out books.csv");
    let log = shell.read("log");
    let lists = log.matches("account,proof_key").count();
    assert_eq!((log.starts_with("earlier\n"), lists, shell.read("books.csv")), (true, 2, books));
    ran.fails_with("--out would replace");
}

#[test]
fn rebuild_marks_an_asset_as_text_where_reconcile_does() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 0");
    let _up = shell.up();
    shell.submit(BatchId(1), "kim,1E5,3").json(0);
    let entries = shell.run("rebuild -c c --id 1 --out -").succeeds();
    assert!(entries.contains(",'1E5,3\n") && entries.contains(",BTC,2\n"), "{entries}");
}

/// The PostgreSQL recipe may ask this before it sends a batch, and roots go on without the store.
/// But its daily job frees a batch's rows once that agrees.
#[test]
fn a_dump_agrees_with_a_recent_batch_that_the_store_cannot_give_only_if_that_is_asked_for() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let _up = shell.up();
    std::fs::remove_dir_all(shell.path("c/store/recent")).ok();
    shell.write("c/store/recent", "no folder");
    shell.submit(BatchId(1), "kim,ETH,3").json(0);
    let books = format!("{BOOKS}kim,ETH,3\n");
    let reconcile = |flag| shell.pipe(&books, &format!("reconcile -c c - --id 1 --json {flag}"));
    assert_eq!(reconcile("--unstored").json(0)["outcome"], "agrees");
    assert_eq!(reconcile("").code, Some(2));
}
