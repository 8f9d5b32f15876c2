//! Accounts' statements and `prove --all`, against plain books that share no code with the ledger.

use std::collections::BTreeMap;

use jiff::Timestamp;
use rootbook_protocol::BatchId;
use serde_json::{Value, json};

use crate::past::start;
use crate::shell::{Shell, eventually};

const SMALL: &str = "--ledgers 1 --slice-bits 2 --provers 1 --relays 0 --auditors 1 \
    --closed-at 2021-03-01T00:00:00Z";
const VERIFY: &str = "verify - --trust c/trust.json";
const QUARTERS: f64 = 4.0;

/// When each batch closed, and its changes to account 1001 in quarters of a coin. In Berlin the clocks
/// skipped an hour on 28 March, and had one twice on 31 October.
const BATCHES: [(&str, &[(&str, i64)]); 11] = [
    ("2021-03-27T23:59:59.999+01:00", &[("BTC", 4)]),
    ("2021-03-28T00:00:00+01:00", &[("USDT", -3), ("ADA", 8), ("BTC", 1)]),
    ("2021-03-28T00:00:00+01:00", &[("BTC", 2), ("BTC", -2)]),
    ("2021-03-28T01:59:59+01:00", &[("ADA", -8)]),
    ("2021-03-28T03:00:00+02:00", &[("-A1", 1)]),
    ("2021-03-29T00:00:00+02:00", &[]),
    ("2021-10-31T02:30:00+02:00", &[("BTC", -7)]),
    ("2021-10-31T02:30:00+01:00", &[("BTC", 7)]),
    ("2021-10-31T23:30:00+01:00", &[("-A1", -1), ("ADA", 2)]),
    ("2021-11-01T00:00:00+01:00", &[("USDT", 1)]),
    ("2021-12-01T00:00:00Z", &[]),
];

fn ms(time: &str) -> i64 {
    time.parse::<Timestamp>().unwrap().as_millisecond()
}

fn coins(quarters: i64) -> String {
    (quarters as f64 / QUARTERS).to_string()
}

fn submit_all(shell: &Shell) {
    for ((time, rows), batch) in BATCHES.iter().zip(1..) {
        let row = |(asset, quarters): &(&str, i64)| format!("1001,{asset},{}\n", coins(*quarters));
        let file = format!(
            "account,asset,change\n=1+1,XRP,1\n{}",
            String::from_iter(rows.iter().map(row))
        );
        shell
            .pipe(&file, &format!("submit -c c - --id {} --closed-at {time}", 10 * batch))
            .succeeds();
    }
}

fn expected(from: &str, to: &str) -> Value {
    let listed = |books: &BTreeMap<&str, i64>| {
        let held = books.iter().filter(|(_, quarters)| **quarters != 0);
        Value::from_iter(held.map(|(asset, it)| json!({"asset": asset, "balance": coins(*it)})))
    };
    let mut books = BTreeMap::from([("BTC", 2), ("USDT", 5003)]);
    let mut opening = listed(&books);
    let mut changes = Vec::new();
    for ((time, rows), batch) in BATCHES.iter().zip(1..).filter(|((time, _), _)| ms(time) < ms(to))
    {
        let before = books.clone();
        rows.iter().for_each(|(asset, quarters)| *books.entry(asset).or_default() += quarters);
        if ms(time) < ms(from) {
            opening = listed(&books);
            continue;
        }
        for (asset, now) in books.iter().filter(|(asset, now)| before.get(*asset) != Some(now)) {
            changes.push(json!({
                "batch": batch, "id": 10 * batch, "time_ms": ms(time), "asset": asset, "balance": coins(*now),
            }));
        }
    }
    json!([opening, changes, listed(&books)])
}

fn stated(statement: &Value) -> Value {
    json!([statement["opening"], statement["changes"], statement["closing"]])
}

fn verified(shell: &Shell, statement: &Value) -> Value {
    shell.pipe(&statement.to_string(), &format!("{VERIFY} --json")).json(0)
}

#[test]
fn statements_match_the_books_over_midnights_idle_months_and_changes_of_clocks() {
    let shell = Shell::with_cluster(SMALL);
    let _up = shell.up();
    submit_all(&shell);
    let moments = [
        "2021-03-01T00:00:00.001Z",
        "2021-03-28T00:00+01:00",
        "2021-03-28T03:00+02:00",
        "2021-03-29T00:00+02:00",
        "2021-06-01T00:00Z",
        "2021-07-01T00:00Z",
        "2021-07-01T00:00Z",
        "2021-10-31T02:45+02:00",
        "2021-10-31T02:45+01:00",
        "2021-11-01T00:00+01:00",
    ];
    let whole = [moments[0], moments[9]];
    for &[from, to] in moments.array_windows().chain([&whole]) {
        let statement = shell.run(&format!("statement -c c 1001 --from {from} --to {to}")).json(0);
        assert_eq!(stated(&statement), expected(from, to), "{from} to {to}");
        let shown = verified(&shell, &statement);
        assert_eq!(shown["signers"], json!([{"kind": "exchange", "name": "exchange"}]));
        assert_eq!([&shown["from_ms"], &shown["all_assets"]], [&json!(ms(from)), &json!(true)]);
    }

    let run = |flags: &str| shell.run(&format!("statement -c c {flags}"));
    let one_asset = run("1001 usdt USDT --from-batch 0 --json").succeeds();
    assert!(one_asset.lines().count() == 1 && !one_asset.contains("BTC"));
    let words = shell.pipe(&format!("\u{feff}{one_asset}"), VERIFY).succeeds();
    assert!(words.contains("only USDT") && !words.contains("proof key"), "{words}");
    let nobody = run("nobody --from-batch 0").json(0);
    assert_eq!(
        (stated(&nobody), &verified(&shell, &nobody)["to_batch"]),
        (json!([[], [], []]), &json!(11))
    );

    assert_eq!(
        run("=1+1 --from-batch 1 --to-batch 2 --format csv").succeeds(),
        "account,line,batch,id,time,asset,change,balance\n\
         \"'=1+1\",opening,1,\"10\",2021-03-27T22:59:59.999Z,\"XRP\",,1\n\
         \"'=1+1\",change,2,\"20\",2021-03-27T23:00:00.000Z,\"XRP\",1,2\n\
         \"'=1+1\",closing,2,\"20\",2021-03-27T23:00:00.000Z,\"XRP\",,2\n"
    );
    run("1001 --from-batch 0 --out all.csv").succeeds();
    assert!(shell.read("all.csv").contains(",\"'-A1\",-0.25,0\n"));
    shell.run("verify all.csv --trust c/trust.json").fails_with("only the JSON form");

    shell.write("accounts.csv", "account\n1001\nnobody\n1001\n=1+1\n");
    let bulk = "--accounts accounts.csv --from-batch 0 --out many --at-once 2 --json";
    assert_eq!(run(bulk).json(0)["statements"], 3);
    run("--accounts accounts.csv --from-batch 0 --out copied --scratch .").succeeds();
    let printed = run("--accounts accounts.csv --from-batch 0 --out -").succeeds();
    assert_eq!(printed.lines().count(), 3);
    for (account, number) in ["1001", "nobody", "=1+1"].into_iter().zip(1..) {
        let alone = run(&format!("{account} --from-batch 0")).succeeds();
        assert_eq!(shell.read(&format!("many/{number:08}.json")), alone);
        assert_eq!(shell.read(&format!("copied/{number:08}.json")), alone);
        let alone = run(&format!("{account} --from-batch 0 --json")).succeeds();
        assert!(printed.lines().any(|line| line == alone.trim_end()));
    }
    assert_eq!(shell.read("copied/index.csv"), shell.read("many/index.csv"));
    run("--accounts accounts.csv --from-batch 0 --out - --scratch absent").fails_with("absent");
    assert!(shell.read("many/index.csv").ends_with("\"'=1+1\",00000003.json,11\n"));
    run(bulk).fails_with("cannot make the folder");

    run("1001 --from 2021-03-01T00:00Z").fails_with("no batch closed before");
    run("1001 --from 2021-01-01T00:00Z").fails_with("--from-batch 0");
    run("1001 --from 2021-06-02T00:00Z --to 2021-06-01T00:00Z").fails_with("is before --from");
    run("1001 --from-batch 3 --to-batch 2").fails_with("before it opens");
    run("1001 --from-batch 0 --to 9000-01-01T00:00Z").fails_with("--to: 9000");
    let unsettled = run("1001 --from-batch 0 --to 2021-12-02T00:00Z");
    assert!(unsettled.code == Some(2) && unsettled.stdout.is_empty(), "{unsettled:?}");
    assert!(unsettled.stderr.contains("--to-batch 11"), "{unsettled:?}");
}

#[test]
fn an_auditor_signs_from_its_own_history_and_no_line_can_be_changed() {
    let shell = Shell::with_cluster(SMALL);
    shell.configure("auditor-1", "settings.history_days = 30");
    let up = shell.up();
    shell.write("key", shell.run("key -c c 1001").succeeds());
    let own = "statement --auditor c/auditor-1 1001 --proof-key key";
    let succeeds = |period: &str| shell.run(&format!("{own} {period}")).code == Some(0);
    eventually("its history has begun", || succeeds("--from-batch 0"));
    submit_all(&shell);
    let [from, to] = ["2021-03-02T00:00Z", "2021-11-15T00:00Z"];
    let period = format!("--from {from} --to {to}");
    shell.run(&format!("statement -c c 1001 {period} --out theirs.json")).succeeds();
    eventually("it has the whole period", || succeeds(&period));
    drop(up);

    let auditor = json!({"kind": "auditor", "name": "auditor-1"});
    let alone = shell.run(&format!("{own} {period}")).json(0);
    assert_eq!(stated(&alone), expected(from, to));
    assert_eq!(verified(&shell, &alone)["signers"], json!([auditor]));
    let both = shell.run("statement --auditor c/auditor-1 --join theirs.json").json(0);
    assert_eq!(stated(&both), stated(&alone));
    let words = shell.pipe(&both.to_string(), VERIFY).succeeds();
    assert!(
        words.contains("signed by the exchange, and the open auditor \"auditor-1\""),
        "{words}"
    );

    let edits: [fn(&mut Vec<Value>); 3] = [
        |lines| _ = lines.remove(0),
        |lines| lines[0]["balance"] = json!("9"),
        |lines| {
            lines.insert(0, lines[0].clone());
            lines[0]["asset"] = json!("ADA");
        },
    ];
    for edit in edits {
        let mut forged = both.clone();
        edit(forged["changes"].as_array_mut().unwrap());
        shell.pipe(&forged.to_string(), VERIFY).fails_with("changed, added or taken out");
    }
}

#[test]
fn a_statement_across_a_change_of_key_needs_the_earlier_trust_file_for_its_opening() {
    let shell = Shell::with_cluster(SMALL);
    shell.write("old-trust.json", shell.read("c/trust.json"));
    shell.run("signing-key add -c c").succeeds();
    let _up = shell.up();
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    shell.run("signing-key use -c c").succeeds();
    (2..=3).for_each(|id| _ = shell.submit(BatchId(id), "1001,BTC,1").json(0));
    shell.run("signing-key retire -c c").succeeds();
    let earlier = "c/earlier-trust/up-to-batch-2.json";

    let before = shell.run("statement -c c 1001 --from-batch 0 --to-batch 1").succeeds();
    shell.pipe(&before, &format!("verify - --trust {earlier}")).succeeds();
    let across = shell.run("statement -c c 1001 --from-batch 0").succeeds();
    shell.pipe(&across, VERIFY).fails_with("--opening-trust");
    shell.pipe(&across, &format!("{VERIFY} --opening-trust {earlier}")).succeeds();
    shell.pipe(&across, "verify - --trust old-trust.json").succeeds();
}

#[test]
fn offline_and_with_no_end_it_closes_at_the_last_batch_whose_cosignatures_are_stored() {
    let shell = Shell::with_cluster(SMALL);
    let [_ledger, auditor] = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    let pay = |id| _ = shell.submit(BatchId(id), "1001,BTC,1").json(0);
    let run = |period: &str| shell.run(&format!("statement -c c 1001 --offline {period}"));
    (1..=3).for_each(pay);
    eventually("they are stored", || run("--from-batch 1 --to-batch 3").code == Some(0));
    drop(auditor);
    (4..=8).for_each(pay);
    let lacks_cosignatures = |period| run(period).stderr.contains("batch 8 has no receipt");
    eventually("the rest is stored", || lacks_cosignatures("--from-batch 1 --to-batch 8"));

    let open_ended = run("--from-batch 1");
    assert!(open_ended.stderr.contains("closes at batch 3"), "{open_ended:?}");
    assert_eq!(verified(&shell, &open_ended.json(0))["to_batch"], 3);
    run("--from-batch 3").fails_with("about a minute");
}

#[test]
fn prove_all_finds_what_a_link_leaves_out_among_more_assets_than_one_request_takes() {
    let shell = Shell::with_cluster(SMALL);
    let _up = shell.up();
    let others = String::from_iter((0..1100).map(|number| format!("1002,C{number},1\n")));
    shell.submit(BatchId(1), &others).json(0);
    shell.submit(BatchId(2), "1001,ZEC,7").json(0);
    let link = shell.run("link -c c 1001 BTC").succeeds();
    shell.write("link", &link);
    let url = link.split("/#").next().unwrap();
    let as_user = format!("--url {url} --trust c/trust.json --proof-key link");
    let prove = |flags: &str| shell.run(&format!("prove {flags}")).json(0);

    let named = prove("-c c 1001 BTC USDT ZEC");
    assert_eq!(prove(&format!("1001 --all {as_user}")), named);
    assert_eq!(prove("-c c 1001 --all"), named);
    assert_eq!(prove("-c c 1001 --all --id 0"), prove("-c c 1001 BTC USDT --batch 0"));
    let mut perhaps_stale = named.clone();
    perhaps_stale["stale"] = true.into();
    eventually("the store alone gives it too", || {
        let ran = shell.run("prove -c c 1001 --all --offline");
        ran.code == Some(0) && ran.json(0) == perhaps_stale
    });
    let words = |receipt: Value| shell.pipe(&receipt.to_string(), VERIFY).succeeds();
    assert!(!words(named).contains("every asset"));
    assert!(words(prove("-c c 1001 --all --absences")).contains("every asset"));
    assert!(words(prove("-c c nobody --all --batch 0")).contains("no BTC, no USDT"));
}
