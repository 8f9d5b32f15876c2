//! Nobody reads what a command prints, as when a log collector hangs.

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;

use crate::shell::{Shell, eventually};

/// Each node once hung on its next line, with its heartbeats and its signals.
#[test]
fn ledger_nodes_elect_a_new_leader_and_stop_when_told() {
    let shell = Shell::with_cluster("--provers 0 --relays 0 --auditors 0");
    let start = |number| shell.start_unread(&format!("node c/ledger-{number}"));
    let mut nodes = Vec::from_iter((1..=3).map(start));
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    (1..=3).for_each(|number| {
        shell.wait_for_node(&format!("ledger-{number}"), "ready", Some(BatchNumber(1)))
    });

    let mut leader = None;
    eventually("one leads", || {
        let status = shell.run("status -c c --json").json(0);
        leader = status["nodes"].as_array().unwrap().iter().position(|it| it["leader"] == true);
        leader.is_some()
    });
    nodes.remove(leader.unwrap()).0.stop(Signal::KILL);
    assert_eq!(shell.submit(BatchId(2), "1001,BTC,1").json(0)["batch"], 2);
    nodes.iter().for_each(|(node, _)| node.signal(Signal::TERM));
    assert!(nodes.into_iter().all(|(node, _unread)| node.wait() == Some(0)));
}

#[test]
fn commands_go_on_working_and_fail_at_the_end_if_a_result_went_unread() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let add = |id| {
        let rows = "account,asset,change\n1001,BTC,1\n";
        shell.pipe(rows, &format!("spool add s - --id {id}")).succeeds();
    };
    add(1);
    let [up, spool] = ["up c", "spool follow -c c s"].map(|line| shell.start_unread(line));
    for id in 2..=4 {
        add(id);
        shell.wait_for_node("ledger-1", "ready", Some(BatchNumber(id)));
    }
    assert_eq!(spool.0.stop(Signal::TERM), Some(1));
    // It may not have come to print that it is ready, and so either code is right.
    assert!(up.0.stop(Signal::TERM).is_some());
}
