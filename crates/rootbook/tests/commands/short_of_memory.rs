//! Nodes whose memory does not hold the latest 100 roots.

use std::fs;

use rustix::process::Signal;

use crate::past::{assert_proves, configure, start};
use crate::shell::{Running, Shell, eventually};

const TINY: &str = "settings.replica.store = { memory_mib = 1, fold_cycle_batches = 2 }";

/// A ledger node and a proof server, after twelve batches that are too large for them.
fn pressed() -> (Shell, [Running; 2]) {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 0 --slice-bits 2 --provers 1 --auditors 0");
    let nodes = ["ledger-1", "prover-1"].map(|node| {
        configure(&shell, node, TINY);
        start(&shell, node)
    });
    let crowd: String = (0..2000).map(|it| format!("u{it},BTC,1\n")).collect();
    (1..=12).for_each(|id| drop(shell.submit(id, &format!("{crowd}1001,BTC,1")).json(0)));
    shell.wait_for_node("prover-1", "ready", Some(12));
    (shell, nodes)
}

#[test]
fn a_server_proves_fewer_roots_and_calls_none_of_the_latest_too_old() {
    let (shell, _nodes) = pressed();
    assert_proves(&shell, 12, "prover-1");
    assert_proves(&shell, 9, "prover-1");
    shell.run("prove -c c 1001 BTC --batch 2").fails_with("short of memory");
    assert!(shell.run("status -c c").succeeds().contains("short of memory"));
}

/// Its segments were too recent to give 100 roots. It once refused every proof until more batches came.
#[test]
fn a_server_that_restarts_on_a_quiet_ledger_proves_the_roots_that_it_has() {
    let (shell, [_ledger, server]) = pressed();
    let has_left_genesis = |slice: usize| {
        let segment = shell.path(&format!("c/prover-1/data/segments/slice-{slice:03}.segment"));
        fs::read(segment).is_ok_and(|bytes| bytes[8..16] != [0; 8])
    };
    eventually("a slice is folded", || (0..4).any(has_left_genesis));
    server.stop(Signal::TERM);
    let _server = shell.start("node c/prover-1");
    eventually("it proves", || shell.run("prove -c c 1001 BTC").code == Some(0));
    assert_proves(&shell, 12, "prover-1");
    assert!(shell.run("status -c c").stdout.contains("holds only the latest"));
}
