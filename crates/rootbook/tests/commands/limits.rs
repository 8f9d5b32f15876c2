//! The ledger refuses a batch that breaks a limit, however it comes, until just that one is approved.

use std::fs;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{Shell, eventually};

const NO_FOLLOWERS: &str = "--provers 0 --relays 0 --auditors 0";
const CHANGES: &str = "account,asset,change\n";

pub fn set_limits(shell: &Shell, rows: &str) -> Value {
    shell.write("limits.csv", format!("asset,most_in,most_out,most_owed,balanced\n{rows}\n"));
    shell.run("limits -c c --set limits.csv --json").json(0)
}

/// Gives the reason if it is rejected.
fn offer(shell: &Shell, id: u64, file: &str, flows: &str) -> Option<String> {
    shell.write("batch.csv", format!("{file}\n"));
    shell.write("flows.csv", format!("asset,flow\n{flows}\n"));
    let ran = shell.run(&format!("submit -c c batch.csv --flows flows.csv --id {id} --json"));
    let code = i32::from(ran.code != Some(0));
    ran.json(code)["reason"].as_str().map(str::to_owned)
}

#[track_caller]
fn expect_rejected(shell: &Shell, id: u64, rows: &str, flows: &str, words: &str) {
    let reason = offer(shell, id, &format!("{CHANGES}{rows}"), flows).expect("it is rejected");
    assert!(reason.contains(words), "{reason}");
}

#[track_caller]
fn expect_saved(shell: &Shell, id: u64, rows: &str, flows: &str) {
    assert_eq!(offer(shell, id, &format!("{CHANGES}{rows}"), flows), None);
}

fn approve(shell: &Shell, id: u64, rows: &str) {
    shell.pipe(&format!("{CHANGES}{rows}\n"), &format!("approve -c c - --id {id}")).succeeds();
}

/// The books have 2.5 BTC and 1250.75 USDT.
fn every_limit_holds(flags: &str) {
    let shell = Shell::with_cluster(&format!("{NO_FOLLOWERS} {flags}"));
    let _up = shell.up();
    assert_eq!(shell.run("limits -c c --json").json(0)["limits"], json!([]));
    expect_saved(&shell, 1, "kim,OLD,5", "");
    let set = set_limits(&shell, "BTC,10,1,20,yes\nusdt,,,1000,no\nNEW,7");
    let btc = json!({
        "asset": "BTC", "most_in": "10", "most_out": "1", "most_owed": "20", "balanced": true,
    });
    assert_eq!(set["limits"][0], btc);
    assert_eq!(shell.run("limits -c c --json").json(0), set);

    for (rows, flows, words) in [
        ("kim,BTC,1", "", r#"BTC moves by "1", but its stated flow is "0""#),
        ("", "BTC,-1", r#"BTC moves by "0", but its stated flow is "-1""#),
        ("kim,BTC,620000", "BTC,620000", r#"adds "620000" BTC, and the most is "10""#),
        ("1002,BTC,-1.5", "BTC,-1.5", r#"removes "1.5" BTC, and the most is "1""#),
        ("kim,USDT,0.25", "", r#""1251" USDT would be owed, and the most is "1000""#),
        ("kim,NEW,4\nlee,NEW,4", "", r#"adds "8" NEW"#),
        ("kim,NEW,1\nkim,BTCC,1", "", "line 3: limit: BTCC is not among"),
        ("kim,OLD,-1\nlee,OLD,1", "", "line 2: limit: OLD is not among"),
    ] {
        expect_rejected(&shell, 2, rows, flows, words);
    }
    // An approval waives every breach, and only the first was once named.
    for words in [
        "line 3: limit: AAA is not among",
        "pass these too: BBB is not among the assets that the limits list; the total of BTC moves by",
        r#"; the batch adds "30" BTC, and the most is "10"; "32.5" BTC would be owed"#,
        r#"; the batch adds "5000000" NEW, and the most is "7""#,
    ] {
        let rows = "kim,BTC,30\nkim,AAA,1\nkim,BBB,1\nlee,AAA,1\nkim,NEW,5000000";
        expect_rejected(&shell, 2, rows, "", words);
    }
    let new_balance = offer(&shell, 2, "account,asset,balance\n1002,BTC,3", "BTC,3").unwrap();
    assert!(new_balance.contains(r#"moves by "1", but"#), "{new_balance}");
    let recalled = new_balance + ". It may break other limits too, which a new submit would list";
    assert_eq!(shell.run("outcome -c c --id 2 --json").json(1)["reason"], recalled);
    let status = shell.run("status -c c --json").succeeds();
    assert!(status.contains(r#"BTC moves by \"...\", but"#), "{status}");

    expect_saved(&shell, 2, "kim,BTC,10\n1001,USDT,-0.75\n1002,BTC,-2\nlee,BTC,2", "BTC,10");
    expect_rejected(&shell, 3, "kim,BTC,7.500000000000000001", "BTC,7.500000000000000001", "owed");
    expect_saved(&shell, 3, "kim,BTC,7.5", "BTC,7.5");

    let large = "kim,BTC,600\nlee,BTCC,20";
    approve(&shell, 5, "lee,BTCC,20\nkim,btc,600.0");
    expect_rejected(&shell, 4, large, "", "limit");
    expect_rejected(&shell, 5, "kim,BTC,600\nmax,BTCC,20", "", "limit");
    expect_saved(&shell, 5, large, "");
    expect_saved(&shell, 5, large, "");
    expect_rejected(&shell, 6, large, "", "limit");
    shell.run("approve -c c batch.csv --id 5").fails_with("the last saved id is 5");

    assert_eq!(set_limits(&shell, "")["limits"], json!([]));
    expect_saved(&shell, 6, large, "");
    for node in ["ledger-1", "ledger-2", "ledger-3"] {
        shell.wait_for_node(node, "ready", Some(BatchNumber(5)));
    }
}

#[test]
fn every_limit_holds_on_whole_nodes() {
    every_limit_holds("");
}

#[test]
fn every_limit_holds_on_split_nodes() {
    every_limit_holds("--ledger-ranges 2");
}

#[test]
fn a_batch_that_is_dropped_from_a_spool_takes_its_flows_along() {
    let shell = Shell::with_cluster(&format!("{NO_FOLLOWERS} --ledgers 1"));
    let _up = shell.up();
    set_limits(&shell, "*,10,,,yes");
    shell.write("batch.csv", format!("{CHANGES}kim,BTC,620\n"));
    shell.write("flows.csv", "asset,flow\nBTC,620\n");
    shell.run("spool add spool batch.csv --id 1 --flows flows.csv").succeeds();
    assert_eq!(shell.run("spool drain -c c spool").code, Some(1));
    shell.pipe(CHANGES, "spool add spool - --id 1 --replace").succeeds();
    shell.run("spool drain -c c spool").succeeds();
}

/// Makes `ann` the one who gives commands.
fn need_two_people(shell: &mut Shell) {
    for name in ["ann", "bo"] {
        let key = shell.run(&format!("control keygen {name} --json")).json(0)["key"].clone();
        let key = key.as_str().unwrap();
        shell.run(&format!("control signers -c c --add {name}={key}")).succeeds();
    }
    shell.run("control signers -c c --need 2").succeeds();
    shell.set_variables(vec![("ROOTBOOK_SIGNER".into(), "ann".into())]);
}

/// She was told only that the limits change.
#[test]
fn the_second_person_is_shown_each_limit_with_its_old_and_new_value() {
    let mut shell = Shell::with_cluster(&format!("{NO_FOLLOWERS} --ledgers 1"));
    let _up = shell.up();
    set_limits(&shell, "BTC,500,7,,yes\nETH,1,2\nSAME,3");
    let log = shell.run("control log -c c").succeeds();
    for words in ["most_in of BTC from unlimited to 500", "rejects batches in every other asset"] {
        assert!(log.contains(words), "{log}");
    }
    need_two_people(&mut shell);
    let looser = "asset,most_in,most_out,balanced\nBTC,620000,7,no\nSAME,3,,no\n*,1,,no\n";
    shell.pipe(looser, "limits -c c --set -").fails_with("takes a second person");
    let proposal = shell.list("c").into_iter().find(|file| file.starts_with("proposal")).unwrap();
    let shown = shell.run(&format!("control sign -c c c/{proposal} --show --json")).json(0);
    let expected = [
        "changes the limits on batches",
        "changes most_in of BTC from 500 to 620000",
        "changes balanced of BTC from yes to no",
        "changes most_out of ETH from 2 to unlimited",
        "allows batches in every other asset, with most_in 1, most_out unlimited, most_owed \
         unlimited, balanced no",
    ];
    assert_eq!(shown["what"], json!(expected));
}

#[test]
fn a_withdrawal_ends_the_approvals_of_its_id_alone_and_outlasts_a_restart() {
    let shell = Shell::with_cluster(&format!("{NO_FOLLOWERS} --ledgers 1"));
    let node = shell.start("node c/ledger-1");
    set_limits(&shell, "*,10");
    for (id, rows) in [(1, "kim,BTC,11"), (1, "kim,BTC,12"), (2, "kim,BTC,13")] {
        approve(&shell, id, rows);
    }
    assert_eq!(shell.run("approve -c c --id 1 --withdraw --json").json(0)["approved"], json!([2]));
    node.stop(Signal::KILL);
    let _node = shell.start("node c/ledger-1");
    expect_rejected(&shell, 1, "kim,BTC,11", "", "limit");
    expect_rejected(&shell, 1, "kim,BTC,12", "", "limit");
    approve(&shell, 1, "kim,BTC,11");
    expect_saved(&shell, 1, "kim,BTC,11", "");
    expect_saved(&shell, 2, "kim,BTC,13", "");
    shell.run("approve -c c --id 2 --withdraw").fails_with("too late for id 2");
    let kept = shell.run("limits -c c --approvals").succeeds();
    let withdrawals = Vec::from_iter(kept.lines().map(|line| line.contains("withdrawn")));
    assert_eq!(withdrawals, [false, false, false, true, false, false], "{kept}");
    assert!(kept.ends_with("In force: none.\n"), "{kept}");
}

/// The list once went by the store alone.
#[test]
fn the_approvals_in_force_are_listed_after_a_lost_store_and_not_after_a_restore() {
    let shell = Shell::with_cluster(&format!("{NO_FOLLOWERS} --ledgers 1"));
    let node = shell.start("node c/ledger-1");
    set_limits(&shell, "*,10");
    approve(&shell, 7, "kim,BTC,11");
    for folder in ["approvals", "traces-of-approvals"] {
        fs::remove_dir_all(shell.path(&format!("c/store/forever/{folder}"))).unwrap();
    }
    approve(&shell, 8, "kim,BTC,12");
    let listed = || shell.run("limits -c c --approvals --json").json(0);
    assert_eq!(listed()["in_force"], json!([7, 8]));
    assert!(shell.run("limits -c c --approvals").succeeds().contains("id 7, approved, but"));

    node.stop(Signal::TERM);
    assert_eq!(listed()["in_force"], Value::Null);
    assert!(shell.run("restore -c c").succeeds().contains("Every approval has ended"));
    let _node = shell.start("node c/ledger-1");
    eventually("none is in force", || listed()["in_force"] == json!([]));
}

#[test]
fn where_a_looser_limit_takes_two_people_so_does_a_new_key_for_the_approver() {
    let mut shell = Shell::with_cluster(&format!("{NO_FOLLOWERS} --ledgers 1"));
    let _up = shell.up();
    set_limits(&shell, "*,10,,,no");
    need_two_people(&mut shell);
    shell.run("certificates add -c c approver").fails_with("takes a second person");
    let proposal = shell.list("c").into_iter().find(|file| file.starts_with("proposal")).unwrap();
    shell.set_variables(vec![("ROOTBOOK_SIGNER".into(), "bo".into())]);
    shell.run(&format!("control sign -c c c/{proposal}")).succeeds();
    shell.run("certificates use -c c").succeeds();
    shell.run("certificates retire -c c").succeeds();

    shell.write("batch.csv", format!("{CHANGES}kim,BTC,620\n"));
    shell.run("approve -c c batch.csv --id 1").succeeds();
    shell.run("submit -c c batch.csv --id 1").succeeds();
}

#[test]
fn a_stream_and_a_spool_state_flows_and_the_spool_goes_on_once_the_approver_agrees() {
    let shell = Shell::with_cluster(&format!("{NO_FOLLOWERS} --ledgers 1"));
    let _up = shell.up();
    set_limits(&shell, "*,10,,,yes");
    let batch = |id: u64, flows: &str| {
        let row = json!({ "account": "kim", "asset": "BTC", "change": "1" });
        format!("{{\"open\": {id}}}\n{row}\n{{\"close\": {id}, \"rows\": 1{flows}}}\n")
    };
    let input = batch(1, r#", "flows": {"BTC": "1"}"#) + &batch(2, "");
    let ran = shell.pipe(&input, "stream -c c --after 0");
    let lines = Vec::from_iter(ran.stdout.lines());
    assert!(lines[0].starts_with("saved") && lines[1].contains("stated flow"), "{lines:?}");
    let ran = shell.pipe(&batch(2, "").replace(r#""1""#, r#""11""#), "stream -c c --after 1");
    assert!(ran.stdout.contains(r#"these too: the batch adds "11" BTC"#), "{}", ran.stdout);

    for (id, amount) in [(2, 2), (3, 30), (4, 4)] {
        shell.write("batch.csv", format!("{CHANGES}kim,BTC,{amount}\n"));
        shell.write("flows.csv", format!("asset,flow\nBTC,{amount}\n"));
        shell.run(&format!("spool add spool batch.csv --id {id} --flows flows.csv")).succeeds();
    }
    shell.run("spool add spool batch.csv --id 4 --replace").succeeds();
    shell.write("flows.csv", "asset,flow\nBTC,5\n");
    shell.run("spool add spool batch.csv --id 4 --flows flows.csv").fails_with("with other flows");
    let _following = shell.start("spool follow -c c spool");
    eventually("the spool stops", || shell.path("spool/STOPPED").exists());
    assert!(shell.read("spool/STOPPED").starts_with(r#"3.csv: limit: the batch adds "30" BTC"#));

    // The approver's machine has only its own folder, and the submitter's lacks that.
    fs::create_dir(shell.path("far")).unwrap();
    fs::rename(shell.path("c/approver"), shell.path("far/approver")).unwrap();
    shell.run("approve -c c spool/3.csv --id 3").fails_with("approving needs c/approver/");
    shell.run("approve -c far spool/3.csv --id 3").succeeds();
    shell.wait_for_node("ledger-1", "ready", Some(BatchNumber(4)));
    let kept = shell.run("limits -c c --approvals --json").json(0);
    assert!(kept["approvals"][0]["id"] == 3 && kept["approvals"][0]["by"] == "approver", "{kept}");
}

#[test]
fn limits_outlast_a_restart_and_a_restore_and_an_approval_a_restart() {
    let shell = Shell::with_cluster(&format!("{NO_FOLLOWERS} --ledgers 1"));
    let node = shell.start("node c/ledger-1");
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    set_limits(&shell, "*,10");
    approve(&shell, 2, "kim,BTC,11");
    node.stop(Signal::KILL);
    let node = shell.start("node c/ledger-1");
    expect_rejected(&shell, 2, "kim,BTC,12", "", "limit");
    expect_saved(&shell, 2, "kim,BTC,11", "");
    eventually("it is stored", || shell.run("status -c c --json").json(0)["stored"] == 2);

    node.stop(Signal::KILL);
    fs::remove_dir_all(shell.path("c/ledger-1/data")).unwrap();
    shell.run("restore -c c").succeeds();
    let _node = shell.start("node c/ledger-1");
    expect_rejected(&shell, 3, "kim,BTC,11", "", "limit");
    approve(&shell, 3, "kim,BTC,11");
    expect_saved(&shell, 3, "kim,BTC,11", "");
}
