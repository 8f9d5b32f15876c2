//! No command takes a flag and ignores it.

use rootbook_protocol::{BatchId, BatchNumber};
use serde_json::json;

use crate::shell::{ROOT, Shell};

#[test]
fn a_flag_that_would_have_no_effect_is_a_wrong_command_line() {
    let mut shell = Shell::new();
    for (line, named) in [
        // Clap lets each of these do without the flag that it requires.
        ("totals -c c --follow --trust t", "--out"),
        ("totals -c c --follow --reveal-balances", "--out"),
        ("totals --desk d --data elsewhere", "--auditor"),
        ("prove -c c kim BTC --from prover-1 --ca ca.pem", "--url"),
        ("backup b -c c --follow --trust t", "--verify"),
        ("statement -c c kim --from-batch 0 --at-once 5", "--accounts"),
        ("upgrade -c c --without relay-1 --data elsewhere", "--node"),
        // Nothing would read these.
        ("totals -c c --auditor a", "--auditor"),
        ("verify r --trust t -c c", "--trust"),
        ("verify r --trust t --desk d", "--desk"),
        ("upgrade -c c --node n", "--node"),
        ("monitor --print rules --log debug", "--log"),
        ("node n --settings --absent ledger-2", "--absent"),
        ("backup b --verify --timeout 5", "--timeout"),
        ("restore -c c --decimal-mark comma", "--batch"),
        ("key -c c kim --columns account=id", "--columns"),
    ] {
        let ran = shell.run(line);
        assert!(ran.code == Some(64) && ran.stderr.contains(named), "{line}: {}", ran.stderr);
    }

    let variables = [("ROOTBOOK_CLUSTER", "c"), ("ROOTBOOK_LOG", "debug")];
    shell.set_variables(variables.map(|(name, value)| (name.into(), value.into())).into());
    shell.run("monitor --print rules").succeeds();
}

#[test]
fn past_totals_are_held_against_the_reserves() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 0 --auditors 1");
    let _up = shell.up();
    for (id, change) in [(1, 100), (2, -100)] {
        shell.submit(BatchId(id), &format!("kim,BTC,{change}")).json(0);
    }
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(2)));
    shell.write("reserves.csv", "asset,reserves,jump\nBTC,10,50%\n");
    for asker in ["-c c", "--auditor c/auditor-1"] {
        let kinds = |batch, code| {
            let line = format!("totals {asker} --batch {batch} --reserves reserves.csv --json");
            let alerts = shell.run(&line).json(code)["alerts"].clone();
            json!(Vec::from_iter(alerts.as_array().unwrap().iter().map(|it| &it["kind"])))
        };
        assert_eq!(kinds(0, 0), json!([]));
        assert_eq!(kinds(1, 1), json!(["over_reserves", "jump"]));
        assert_eq!(kinds(2, 1), json!(["jump"]));
    }
    shell.run("totals -c c --id 1 --reserves reserves.csv").fails_with("ALERT at batch 1");
    shell.run("totals -c c --batch 0 --reserves missing.csv").fails_with("missing.csv");
    // It keeps no history, so it cannot tell of a jump.
    shell.run("totals --auditor c/auditor-1 --offline --reserves reserves.csv --json").json(2);

    shell.write("receipt", shell.run("prove -c c 1001 BTC").succeeds());
    shell.run("verify receipt -c c --opening-trust c/trust.json").fails_with("--opening-trust");
}

#[test]
fn columns_are_taken_wherever_books_are_read() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 0 --auditors 0");
    let _up = shell.up();
    let dump = "--columns account=who,asset=coin,balance=held";
    shell.write(
        "dump.csv",
        shell.read("books.csv").replace("account,asset,balance", "who,coin,held"),
    );
    let root = |line: &str| shell.run(&format!("{line} {dump} --json")).json(0)["root"].clone();
    assert_eq!(root("root dump.csv --secret-file secret"), ROOT);
    assert_eq!(root("init d --genesis dump.csv --secret-file secret --auditors 1 --no-data"), ROOT);
    assert_eq!(root("genesis d/ledger-1 dump.csv"), ROOT);
    assert_eq!(root("reconcile -c c dump.csv --accounts dump.csv"), ROOT);
    for list in ["key -c c", "link -c c"] {
        let listed = shell.run(&format!("{list} --accounts dump.csv {dump}")).succeeds();
        assert!(listed.contains("1001"), "{listed}");
    }

    let batch = "--columns account=user_id";
    shell.write("1.csv", "account,user_id,asset,change\n7,kim,BTC,1.5\n");
    let refused = shell.run("submit -c c 1.csv --id 1 --json").json(1);
    assert!(refused["reason"].to_string().contains("`user_id`"), "{refused}");
    shell.run(&format!("submit -c c 1.csv --id 1 {batch}")).succeeds();
    shell.run("spool add s 1.csv --id 2").fails_with("`user_id`");
    shell.run(&format!("spool add s 1.csv --id 2 {batch}")).succeeds();
    shell.run("spool drain s -c c").succeeds();
    let lines = r#"{"open": 3}
{"user_id": "kim", "asset": "BTC", "change": "1"}
{"close": 3, "rows": 1}
"#;
    shell.pipe(lines, &format!("stream -c c --after 2 {batch}")).succeeds();
    assert_eq!(shell.run("prove -c c kim BTC --json").json(0)["balance"], "4");
    let statements = "statement -c c --accounts 1.csv --from-batch 0 --out statements";
    shell.run(&format!("{statements} {batch}")).succeeds();
    assert!(shell.read("statements/00000001.json").contains("kim"));
}
