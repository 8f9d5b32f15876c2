//! The support desk asks about any account with its folder alone, and can do nothing else.

use std::fs;

use rootbook_control::Desk;
use rootbook_protocol::{BatchId, BatchNumber, Digest};
use rootbook_rpc::{Method, Route, StatusCode};
use rootbook_store::{Document, Name};
use serde_json::json;

use crate::shell::{Running, Shell, eventually};

const SMALL: &str = "--ledgers 1 --slice-bits 2 --provers 1 --relays 1 --auditors 1 \
    --closed-at 2021-03-01T00:00:00Z";
const STATEMENT: &str = "statement 1001 --from-batch 0";

fn hand_out(shell: &Shell, to: &str) {
    fs::create_dir_all(shell.path(to)).unwrap();
    for file in shell.list("c/desk") {
        shell.write(&format!("{to}/{file}"), shell.read(&format!("c/desk/{file}")));
    }
}

fn with_desk() -> (Shell, Running) {
    let shell = Shell::with_cluster(SMALL);
    hand_out(&shell, "d");
    let up = shell.up();
    for day in 2..=4 {
        let submit = format!("submit -c c - --id {day} --closed-at 2021-03-0{day}T12:00:00Z");
        shell.pipe("account,asset,change\n1001,ZEC,1\n", &submit).succeeds();
    }
    (shell, up)
}

#[test]
fn the_desk_gets_the_exchanges_answers() {
    let (shell, _up) = with_desk();
    assert_eq!(
        shell.list("d"),
        ["ca.pem", "cert.pem", "control-0.json", "key.pem", "roster.toml", "trust.json"]
    );
    let ask =
        |line: &str| ["--desk d", "-c c"].map(|who| shell.run(&format!("{line} {who}")).succeeds());
    let verify = |text: String| shell.pipe(&text, "verify - --trust c/trust.json --json").json(0);
    for what in ["ZEC", "XRP", "ZEC --at 2021-03-04T00:00Z", "--all", "--all --absences --batch 1"]
    {
        let [desks, exchanges] = ask(&format!("prove 1001 {what}")).map(verify);
        assert_eq!(desks, exchanges, "{what}");
    }
    for line in
        ["totals", "totals --at 2021-03-03T00:00Z", "pins", &format!("{STATEMENT} --format csv")]
    {
        let [desks, exchanges] = ask(line);
        assert_eq!(desks, exchanges, "{line}");
    }
    let [desks, _] = ask(STATEMENT).map(verify);
    assert_eq!(
        [&desks["signers"][0]["kind"], &desks["change_count"]],
        [&json!("delegate"), &json!(3)]
    );
    let accounts = String::from_iter((872..=1001).map(|account| format!("{account}\n")));
    shell.write("accounts.csv", format!("account\n{accounts}"));
    shell.run("statement --desk d --accounts accounts.csv --from-batch 0 --out many").succeeds();
    assert_eq!(verify(shell.read("many/00000130.json")), desks);
    assert!(shell.start("totals --desk d --follow --json").next_line().contains("BTC"));
}

#[test]
fn the_desk_can_change_nothing() {
    let (shell, _up) = with_desk();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _inside = runtime.enter();
    let desk = Desk::open(&shell.path("d")).unwrap();
    let only_reads = [Route::Credentials, Route::StoredRanges];
    let writes = Route::all().filter(|it| it.method() != Method::GET && !only_reads.contains(it));
    let private = [Route::EvidenceNames, Route::Metrics, Route::Blinder, Route::RaftStream];
    let call = |route: Route| (route.method(), route.path().replace(['{', '}'], ""));
    let mut calls = Vec::from_iter(writes.chain(private).map(call));
    let evidence = Name::Document(Document::Evidence, BatchNumber(1), Digest::ZERO);
    calls.push((Method::GET, format!("{}?name={evidence}", Route::StoredObject.path())));
    for node in ["ledger-1", "relay-1"].map(|name| desk.transport.peer(name)) {
        for (method, path) in &calls {
            let reply =
                runtime.block_on(node.request(method.clone(), path, Vec::new()).send_unchecked());
            assert_eq!(reply.unwrap().status(), StatusCode::FORBIDDEN, "{method} {path}");
        }
    }

    hand_out(&shell, "posing/exchange");
    for file in ["trust.json", "exchange/exchange.toml"] {
        shell.write(&format!("posing/{file}"), shell.read(&format!("c/{file}")));
    }
    shell.run("key -c posing 1001").fails_with("has no key");
    shell.run("desk remove -c posing").fails_with("nothing is changed");
    let submitted = shell.pipe("account,asset,change\n1001,BTC,1\n", "submit -c posing - --id 9");
    assert!(submitted.stdout.contains("the desk's key may not"), "{submitted:?}");
    assert_eq!(shell.run("totals -c c --json").json(0)["batch"], 3);
    shell.run("totals --desk c/monitor").fails_with("not a support desk's");
    assert_eq!(shell.run("totals --desk d --out totals.json").code, Some(64));
}

#[test]
fn a_desk_that_is_removed_learns_no_more_and_its_statements_hold_unless_it_was_robbed() {
    let (shell, _up) = with_desk();
    shell.run(&format!("{STATEMENT} --desk d --out old.json")).succeeds();
    shell.run("desk remove -c c").succeeds();
    eventually("it is shut out", || shell.run("totals --desk d --batch 1").code != Some(0));
    for line in ["prove 1002 BTC --batch 1", &format!("{STATEMENT} --to-batch 1")] {
        let ran = shell.run(&format!("{line} --desk d"));
        assert!(ran.code != Some(0) && ran.stdout.is_empty(), "{ran:?}");
    }
    shell.run("verify old.json --trust c").succeeds();
    shell.run("desk remove -c c --stolen").succeeds();
    for flags in ["--trust c", "-c c"] {
        shell.run(&format!("verify old.json {flags}")).fails_with("signed");
    }

    shell.run("desk add -c c").succeeds();
    hand_out(&shell, "next");
    shell.run("desk add -c c").succeeds();
    assert_ne!(shell.read("next/key.pem"), shell.read("d/key.pem"));
    shell.submit(BatchId(9), "1001,BTC,1").json(0);
    shell.run(&format!("{STATEMENT} --desk next --out new.json")).succeeds();
    shell.run("verify new.json --trust c/trust.json").succeeds();
}
