//! `totals --follow`, as the exchange and as an open auditor.

use super::asking::stream;
use super::*;

fn next(follower: &Running) -> Value {
    serde_json::from_str(&follower.next_line()).unwrap()
}

#[test]
fn each_batch_gets_a_line_through_a_backlog_and_a_restart() {
    let shell = cluster(2, "--auditors 1");
    let [_ledger, auditor, first, _second] =
        ["ledger-1", "auditor-1", "prover-1", "prover-2"].map(|node| start(&shell, node));
    submit(&shell, 1..=2);
    for node in ["auditor-1", "prover-1", "prover-2"] {
        shell.wait_for_node(node, "ready", Some(BatchNumber(2)));
    }
    let followers = ["-c c", "--auditor c/auditor-1"]
        .map(|asker| shell.start(&format!("totals {asker} --follow --json")));
    let rebuilt = shell.run("totals -c c --json").json(0);
    for follower in &followers {
        assert_eq!(
            std::iter::repeat_with(|| next(follower)).find(|it| it["batch"] == 2).unwrap(),
            rebuilt
        );
    }
    let expect = |batch: u64| {
        for line in followers.iter().map(next) {
            assert_eq!(line["batch"], batch);
            assert_eq!(
                line["totals"][0],
                json!({ "asset": "BTC", "total": format!("{}.5", batch + 2) })
            );
        }
    };
    stream(&shell, 3..=100);
    (3..=100).for_each(expect);
    drop((auditor, first));
    submit(&shell, 101..=103);
    let _auditor = start(&shell, "auditor-1");
    (101..=103).for_each(expect);
}

#[test]
fn a_mistaken_credit_is_remarked_on_though_each_proof_server_holds_a_range() {
    let flags = "--ledgers 1 --relays 0 --slice-bits 2 --auditors 0 --provers 2 --prover-ranges 2";
    let shell = Shell::with_cluster(flags);
    shell.write("reserves.csv", "asset,reserves,jump\nBTC,10,0.5\n");
    let command = "totals -c c --follow --reserves reserves.csv";
    shell.run(command).fails_with("reserves.csv: line 2");
    shell.write("reserves.csv", "asset,reserves,jump\nBTC,10,50%\n");
    let _up = shell.up();
    let follower = shell.start(&format!("{command} --json"));
    let for_people = shell.start_with_errors(command);
    assert_eq!(next(&follower)["alerts"], json!([]));
    assert!(for_people.next_line().ends_with(": BTC 2.5, USDT 1250.75"));

    let crowd = String::from_iter((0..100).map(|it| format!("u{it},BTC,10000\n")));
    shell.submit(BatchId(1), &crowd).json(0);
    let total = "1000002.5";
    let expected = json!([
        { "kind": "over_reserves", "asset": "BTC", "total": total, "reserves": "10" },
        { "kind": "jump", "asset": "BTC", "total": total, "before": "2.5" },
    ]);
    assert_eq!(next(&follower)["alerts"], expected);
    assert!(for_people.next_line().contains("ALERT at batch 1: 1000002.5 BTC is owed"));

    shell.write("reserves.csv", "asset,reserves\nBTC,2000000\n");
    submit(&shell, 2..=2);
    assert_eq!(next(&follower)["alerts"], json!([]));
}

#[test]
fn the_reserves_are_watched_while_no_batch_comes() {
    let shell = cluster(1, "--auditors 0");
    shell.write("reserves.csv", "asset,reserves\nBTC,10\n");
    let _up = shell.up();
    let follower = shell.start_with_errors("totals -c c --follow --reserves reserves.csv");
    let says = |text: &str| while !follower.next_line().contains(text) {};
    says("batch 0 ");
    shell.write("reserves.csv", "asset,reserves\nBTC,2\n");
    says("ALERT at batch 0: 2.5 BTC is owed, and the reserves are 2");
    shell.write("reserves.csv", "asset,reserves\nBTC,2\nUSTD,5\n");
    says("nothing is owed in USTD");
    fs::remove_file(shell.path("reserves.csv")).unwrap();
    says("cannot read reserves.csv");
}

fn paused_through(shell: &Shell, ids: std::ops::RangeInclusive<u64>) -> Vec<Value> {
    shell.write("reserves.csv", "asset,reserves,jump\nBTC,1000000,50%\n");
    let follower = shell.start("totals -c c --follow --reserves reserves.csv --json");
    assert_eq!(next(&follower)["batch"], 0);
    follower.signal(Signal::STOP);
    let last = *ids.end();
    stream(shell, ids);
    for server in shell.list("c").iter().filter(|name| name.starts_with("prover")) {
        shell.wait_for_node(server, "ready", Some(BatchNumber(last)));
    }
    follower.signal(Signal::CONT);
    std::iter::repeat_with(|| next(&follower)).take_while(|line| line["batch"] != last).collect()
}

#[test]
fn a_reader_that_was_paused_misses_no_batch_over_key_ranges() {
    let flags = "--ledgers 1 --relays 0 --slice-bits 2 --auditors 0 --provers 2 --prover-ranges 2";
    let shell = Shell::with_cluster(flags);
    let _up = shell.up();
    assert_eq!(paused_through(&shell, 1..=300).len(), 299);
}

#[test]
fn missed_batches_make_no_jump() {
    let shell = cluster(1, "--auditors 0");
    let _up = shell.up();
    let lines = paused_through(&shell, 1..=1200);
    assert!(lines.len() < 1199, "none was missed");
    lines.iter().for_each(|line| assert_eq!(line["alerts"], json!([]), "{line}"));

    // It cannot tell this growth from one batch's jump, and once said nothing of either.
    assert!(lines.iter().any(|line| line["moved_while_missed"][0]["asset"] == "BTC"));
}

#[test]
fn totals_come_from_the_last_proof_server_while_all_others_are_down() {
    let shell = cluster(4, "--auditors 0");
    let _running = ["ledger-1", "prover-4"].map(|node| start(&shell, node));
    let follower = shell.start("totals -c c --follow --json");
    assert_eq!(next(&follower)["batch"], 0);
}
