//! A question about the past gets the answer to that question, or is told why it cannot.

use rootbook_protocol::{Cosignature, Header, SignedHeader, SigningKey};
use rootbook_rpc::NodeKey;

use super::*;

/// Many batches, quickly. Each credits `1001 BTC` with one.
pub fn stream(shell: &Shell, ids: std::ops::RangeInclusive<u64>) {
    let row = json!({ "account": "1001", "asset": "BTC", "change": "1" });
    let batch = |id| format!("{{\"open\":{id}}}\n{row}\n{{\"close\":{id},\"rows\":1}}\n");
    let command = format!("stream -c c --after {}", ids.start() - 1);
    shell.write("batches", String::from_iter(ids.map(batch)));
    shell.redirect("batches", &command).succeeds();
}

fn start_ledger_without(shell: &Shell, absent: &str) -> Running {
    let ledger = shell.start("node c/ledger-1");
    eventually("the ledger goes on", || {
        shell.run(&format!("dismiss -c c {absent}"));
        shell.run("status -c c --json").json(0)["nodes"][0]["state"] == "ready"
    });
    ledger
}

fn copy(shell: &Shell, from: &str, to: &str) {
    let _may_be_absent = fs::remove_dir_all(shell.path(to));
    let mut command = std::process::Command::new("cp");
    assert!(
        command.arg("-a").args([from, to].map(|it| shell.path(it))).status().unwrap().success()
    );
}

fn close_at(shell: &Shell, id: u64, time: &str) {
    let submit = format!("submit -c c --id {id} --closed-at 2020-03-{time}Z -");
    shell.pipe("account,asset,change\n1001,BTC,1\n", &submit).succeeds();
}

#[test]
fn a_time_is_answered_only_once_a_later_batch_settles_it() {
    let shell = cluster(0, "--auditors 0 --closed-at 2020-03-01T00:00:00Z");
    let _ledger = start(&shell, "ledger-1");
    let ask = || shell.run("totals -c c --at 2020-03-01T04:00:00Z --json");
    close_at(&shell, 1, "01T01:00:00");
    assert_eq!(ask().json(2)["totals"], Value::Null);
    close_at(&shell, 2, "01T02:00:00");
    close_at(&shell, 3, "01T04:00:00");
    assert_eq!(ask().json(0)["batch"], 2);
}

#[test]
fn parts_of_a_millisecond_count() {
    let shell = cluster(0, "--auditors 0 --closed-at 2020-03-01T00:00:00Z");
    let _ledger = start(&shell, "ledger-1");
    let ask = |at: &str| shell.run(&format!("totals -c c --at 2020-03-01T{at}Z --json"));
    close_at(&shell, 1, "01T23:59:59.999");
    close_at(&shell, 2, "02T00:00:00");
    assert_eq!(ask("23:59:59.999").json(0)["batch"], 0);
    assert_eq!(ask("23:59:59.999999").json(0)["batch"], 1);
}

/// No slice has few holders, but with a second statement it would show single changes.
#[test]
fn the_exchange_opens_no_slice_unless_it_is_told_to() {
    let shell = cluster(0, "--auditors 1");
    let _nodes = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    let crowd: String = (0..400).map(|it| format!("u{it},BTC,1\nu{it},USDT,2\n")).collect();
    shell.submit(BatchId(1), &crowd).json(0);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(1)));
    shell.run("totals -c c --out opened.json").fails_with("--reveal-balances");
    assert!(!shell.path("opened.json").exists());
    shell.run("totals -c c --out opened.json --reveal-balances").succeeds();
}

#[test]
fn an_auditor_gives_no_answer_from_a_history_that_it_did_not_accept() {
    let shell = cluster(0, "--auditors 1");
    let folders = ["ledger-1", "exchange", "store"];
    folders.iter().for_each(|it| copy(&shell, &format!("c/{it}"), it));
    let nodes = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=1);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(1)));
    shell.run("totals --auditor c/auditor-1").succeeds();
    drop(nodes);

    folders.iter().for_each(|it| copy(&shell, it, &format!("c/{it}")));
    let _ledger = start_ledger_without(&shell, "auditor-1");
    (1..=2).for_each(|id| drop(shell.submit(BatchId(id), "1001,BTC,7").json(0)));
    shell.run("totals --auditor c/auditor-1 --batch 0").succeeds();
    for question in ["totals --batch 1", "rebuild --batch 1", "totals --batch 2"] {
        shell.run(&format!("{question} --auditor c/auditor-1")).fails_with("The auditor halts");
    }
    let explained = shell.run("explain c/auditor-1/data/evidence --trust c/trust.json --json");
    assert_eq!(explained.json(0)["wrong"], "ledger");
}

#[test]
fn heads_that_have_left_the_recent_ones_are_compared_with_no_other_node() {
    let shell = cluster(0, "--auditors 1");
    let [ledger, auditor] = ["ledger-1", "auditor-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(2)));
    shell.write("theirs", shell.run("auditor heads c/auditor-1").succeeds());
    let honest: SignedHeader = shell.read("c/exchange/seen").trim().parse().unwrap();
    stream(&shell, 3..=140);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(140)));
    auditor.stop(Signal::TERM);
    drop(ledger);

    let compare = || shell.run("auditor compare c/auditor-1 theirs --json");
    assert_eq!(compare().json(0)["agreed"], 2);
    let key = NodeKey::from_pem(&shell.read("c/ledger-1/signing-key-1.pem")).unwrap();
    let twin = Header { id: BatchId(99), ..honest.header }.sign(&SigningKey::from_seed(key.seed()));
    shell.write("theirs", twin.to_string());
    assert_eq!(compare().json(1)["batch"], 2);
}

#[test]
fn an_old_batch_has_a_statement_under_its_own_cosignatures() {
    let shell = cluster(1, "--auditors 1");
    let [_ledger, auditor, _prover] =
        ["ledger-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    assert_proves(&shell, BatchNumber(2), "prover-1");
    drop(auditor);
    stream(&shell, 3..=270);
    shell.run("totals --auditor c/auditor-1 --id 2 --out statement.json").succeeds();
    shell.run("verify statement.json --trust c/trust.json").succeeds();
}

fn prove_as_auditor(shell: &Shell, id: u64) -> crate::shell::Ran {
    shell.write("key", shell.run("key -c c 1001").succeeds());
    shell.run(&format!("prove 1001 BTC --auditor c/auditor-1 --proof-key key --id {id}"))
}

#[test]
fn with_the_relays_down_a_ledger_node_has_the_cosignatures_or_the_silence_is_named() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 1 --slice-bits 2 --provers 1 --auditors 1");
    let [_ledger, relay, auditor, _prover] =
        ["ledger-1", "relay-1", "auditor-1", "prover-1"].map(|node| start(&shell, node));
    submit(&shell, 1..=1);
    eventually("the ledger node has copied those of both batches", || {
        let window = fs::metadata(shell.path("c/ledger-1/data/board/cosignatures"));
        window.is_ok_and(|it| it.len() >= 2 * Cosignature::BYTES as u64)
    });
    drop((auditor, relay));
    submit(&shell, 2..=2);
    assert_eq!(prove_as_auditor(&shell, 1).json(0)["balance"], "1.5");
    prove_as_auditor(&shell, 2).fails_with("no answer from relay-1");
}
