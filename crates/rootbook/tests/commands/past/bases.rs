//! A ledger node keeps the pins that the archive needs as bases, and only if proof servers do not.

use super::outages::fold_past;
use super::*;
use crate::shell::ROOT;

/// The batches of which the ledger node has a first slice, and whether it still keeps genesis apart.
fn bases(shell: &Shell) -> (Vec<u64>, bool) {
    let batch_of = |name: &String| name.strip_suffix(".000.slice")?.parse().ok();
    let pinned = shell.list("c/ledger-1/data/pins").iter().filter_map(batch_of).collect();
    (pinned, shell.list("c/ledger-1/data/segments").iter().any(|name| name.ends_with(".genesis")))
}

/// It once wrote every day's, and kept nine.
#[test]
fn a_ledger_node_keeps_two_bases_until_two_proof_servers_have_them_and_then_none() {
    let noon = |day: u64| format!("--closed-at 2020-03-{day:02}T12:00:00Z");
    let shell = cluster(2, &format!("--auditors 0 {}", noon(1)));
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.sync_ms = 200");
    shell.write("credit.csv", "account,asset,change\n1001,BTC,1\n");
    let close = |id: u64| {
        shell.run(&format!("submit -c c --id {id} {} credit.csv", noon(id))).succeeds();
    };
    let _ledger = start(&shell, "ledger-1");
    (1..=6).for_each(close);
    eventually("it has the two oldest", || bases(&shell) == (vec![0, 1], false));

    let _first = start(&shell, "prover-1");
    (0..=5).for_each(|batch| wait_for_pin(&shell, batch, 1));
    assert_eq!(bases(&shell), (vec![0, 1], false));

    let _second = start(&shell, "prover-2");
    eventually("it keeps none", || bases(&shell) == (vec![], false));
    close(7);
    wait_for_pin(&shell, 6, 2);
    assert_eq!(bases(&shell), (vec![], false));
    assert_eq!(shell.run("pins -c c --json").json(0)["archived_from"], 0);
}

/// Its segments were once held only by the process.
#[test]
fn genesis_outlives_a_crash_between_its_folding_and_its_pin() {
    let shell = cluster(1, "--auditors 0");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.leave_free_bytes = 1_000_000_000_000_000_000");
    let ledger = start(&shell, "ledger-1");
    fold_past(&shell, &["ledger-1"], 2, 0);
    ledger.stop(Signal::KILL);
    shell.run("check c/ledger-1").succeeds();

    configure(&shell, "ledger-1", "settings.pins.leave_free_bytes = 0");
    let _ledger = start(&shell, "ledger-1");
    eventually("it has pinned genesis", || bases(&shell) == (vec![0], false));
    assert_eq!(shell.run("rebuild -c c --batch 0 --json").json(0)["root"], ROOT);
}
