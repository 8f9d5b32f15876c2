//! An open auditor answers from its own folder, with every other node stopped.

use rootbook_protocol::{BatchId, BatchNumber};

use super::bases::close_on;
use super::outages::fold_past;
use super::*;

const OFFLINE: &str = "--auditor c/auditor-1 --offline";

fn btc_total(totals: &Value) -> &str {
    let mut owed = totals["totals"].as_array().unwrap().iter();
    owed.find(|owed| owed["asset"] == "BTC").unwrap()["total"].as_str().unwrap()
}

fn wait_until_kept(shell: &Shell, runs: Value) {
    eventually(&format!("the auditor can rebuild {runs}"), || {
        let ran = shell.run(&format!("pins {OFFLINE} --json"));
        ran.code == Some(0) && ran.json(0)["rebuildable"] == runs
    });
}

fn offline_receipt(shell: &Shell, when: &str) -> Option<Value> {
    let ran = shell.run(&format!("prove 1001 BTC --proof-key key {OFFLINE} {when}"));
    let verify = |receipt: String| shell.pipe(&receipt, "verify - --trust c/trust.json --json");
    (ran.code == Some(0)).then(|| verify(ran.succeeds()).json(0))
}

#[test]
fn by_default_it_states_its_newest_totals_running_or_stopped() {
    let shell = cluster(0, "--auditors 1");
    let [ledger, auditor] = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    let totals = format!("totals {OFFLINE} --json");
    let states = |expected: &Value| {
        let ran = shell.run(&totals);
        ran.code == Some(0) && ran.json(0) == *expected
    };
    let at_genesis = shell.run("totals -c c --json").json(0);
    eventually("it states those of genesis", || states(&at_genesis));
    submit(&shell, 1..=3);
    let expected = shell.run("totals -c c --json").json(0);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(3)));
    ledger.stop(Signal::TERM);

    eventually("it states them while it runs", || states(&expected));
    assert_eq!(auditor.stop(Signal::TERM), Some(0));
    assert!(states(&expected));
    shell.run(&format!("totals {OFFLINE} --batch 1")).fails_with("history_days");

    let file = "c/auditor-1/data/totals";
    let mut saved: Value = serde_json::from_str(&shell.read(file)).unwrap();
    saved["slices"].as_array_mut().unwrap().rotate_left(1);
    shell.write(file, saved.to_string());
    shell.run(&totals).fails_with("damaged");
}

#[test]
fn its_own_history_outlasts_a_crash_and_every_other_node() {
    let shell = cluster(0, "--auditors 2 --closed-at 2020-03-01T00:00:00Z");
    configure(&shell, "auditor-1", "settings.history_days = 30");
    shell.write("key", shell.run("key -c c 1001").succeeds());
    let [ledger, auditor, blind] =
        ["ledger-1", "auditor-1", "auditor-2"].map(|node| start(&shell, node));
    wait_until_kept(&shell, json!([[0, 0]]));
    (1..=2).for_each(|id| close_on(&shell, BatchId(id), "03-01"));
    auditor.stop(Signal::KILL);
    (3..=4).for_each(|id| close_on(&shell, BatchId(id), "03-02"));
    let auditor = start(&shell, "auditor-1");
    close_on(&shell, BatchId(5), "03-03");
    wait_until_kept(&shell, json!([[0, 5]]));
    let totals =
        |asker, batch| shell.run(&format!("totals {asker} --batch {batch} --json")).json(0);
    let expected = Vec::from_iter((0..=5).map(|batch| totals("-c c", batch)));
    let rows = shell.run("rebuild -c c --batch 3 --out -").succeeds();
    for batch in [3, 5] {
        let when = format!("--batch {batch}");
        eventually("it has the cosignatures", || offline_receipt(&shell, &when).is_some());
    }
    drop((ledger, blind));
    assert_eq!(totals(OFFLINE, 1), expected[1]);
    assert_eq!(auditor.stop(Signal::TERM), Some(0));

    for (batch, expected) in expected.iter().enumerate() {
        assert_eq!(totals(OFFLINE, batch), *expected);
    }
    assert_eq!(shell.run(&format!("rebuild {OFFLINE} --id 3 --out -")).succeeds(), rows);
    for (when, batch) in
        [("--batch 1", 1), ("--id 3", 3), ("--at 2020-03-03T00:00:00Z", 4), ("", 5)]
    {
        let shown = offline_receipt(&shell, when).unwrap();
        assert_eq!(
            (&shown["batch"], &shown["balance"]),
            (&json!(batch), &json!(format!("{batch}.5")))
        );
    }
    shell.run(&format!("totals {OFFLINE} --id 3 --out statement.json")).succeeds();
    let verified = shell.run("verify statement.json --trust c/trust.json --json").json(0);
    assert_eq!(btc_total(&verified), btc_total(&expected[3]));
    for later in ["--batch 6", "--id 6", "--at 2020-03-04T00:00:00Z"] {
        shell.run(&format!("totals {OFFLINE} {later}")).fails_with("ends at batch 5");
    }

    shell.run("check c/auditor-1").succeeds();
    let folder = "c/auditor-1/data/pins";
    for name in shell.list(folder).iter().filter(|name| name.ends_with(".slice")) {
        let mut bytes = fs::read(shell.path(&format!("{folder}/{name}"))).unwrap();
        bytes[20] ^= 1;
        shell.write(&format!("{folder}/{name}"), bytes);
    }
    shell.run(&format!("totals {OFFLINE} --batch 0")).fails_with("what the ledger signed");
    shell.run("check c/auditor-1 --json").json(1);
}

#[test]
fn an_outage_longer_than_the_feed_keeps_leaves_a_gap_that_is_listed_and_refused() {
    let shell = cluster(0, "--auditors 1");
    configure(&shell, "auditor-1", "settings.history_days = 30");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    let [ledger, auditor] = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    wait_until_kept(&shell, json!([[0, 0]]));
    submit(&shell, 1..=2);
    wait_until_kept(&shell, json!([[0, 2]]));
    auditor.stop(Signal::TERM);

    let last = fold_past(&shell, &["ledger-1"], BatchNumber(6), BatchId(2));
    ledger.stop(Signal::TERM);
    let archive = "c/ledger-1/data/archive";
    let lost = shell.list(archive).into_iter().find(|name| name.contains("0003.batch")).unwrap();
    fs::remove_file(shell.path(&format!("{archive}/{lost}"))).unwrap();
    let auditor = shell.start("node c/auditor-1");
    let ledger = start(&shell, "ledger-1");
    submit(&shell, last.0 + 1..=last.0 + 1);
    eventually("a second run reaches the newest batch", || {
        let runs = &shell.run(&format!("pins {OFFLINE} --json")).json(0)["rebuildable"];
        runs[0] == json!([0, 2]) && runs[1][1] == last.0 + 1
    });
    // This once failed too: the pin of genesis was near, so no piece past the gap was asked for.
    let expected = shell.run("totals -c c --json").json(0);
    drop((ledger, auditor));

    assert!(shell.run(&format!("pins {OFFLINE}")).succeeds().contains("So can 0 to 2."));
    assert_eq!(
        shell.run(&format!("totals {OFFLINE} --id {} --json", last.0 + 1)).json(0),
        expected
    );
    shell.run(&format!("totals {OFFLINE} --batch 2")).succeeds();
    for batch in [3, 4] {
        shell.run(&format!("totals {OFFLINE} --batch {batch}")).fails_with("no longer reaches");
    }
}
