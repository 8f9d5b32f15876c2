//! When the archive no longer leads on from a base that the ledger ordered, and what replaces it.

use rootbook_history::Order;

use super::bases::{close_on, fold_up_to};
use super::*;

const NODES: [&str; 2] = ["ledger-1", "prover-1"];

fn listed(shell: &Shell) -> Value {
    shell.run("pins -c c --json").json(0)
}

fn newest(shell: &Shell) -> u64 {
    listed(shell)["newest"].as_u64().unwrap()
}

/// Closes one more batch on `day`, and others until no segment is as old. Gives that batch.
fn move_on(shell: &Shell, day: &str) -> u64 {
    let batch = newest(shell) + 1;
    close_on(shell, BatchId(batch), day);
    fold_up_to(shell, &NODES, BatchId(batch), day);
    batch
}

fn cluster_with(settings: &str) -> (Shell, [Running; 2]) {
    let shell = cluster(1, "--auditors 0 --closed-at 2020-03-01T12:00:00Z");
    for settings in [FOLDS_AT_ONCE, "settings.pins.sync_ms = 200", settings] {
        configure(&shell, "ledger-1", settings);
    }
    let running = NODES.map(|node| start(&shell, node));
    wait_for_pin(&shell, BatchNumber(0), 1);
    (shell, running)
}

/// The first base's order was once taken for the sign of an archive that is too small, so nothing
/// that was saved after the second restore could be rebuilt.
#[test]
fn each_restore_of_a_day_gets_a_base() {
    let (shell, [mut ledger, _server]) = cluster_with("");
    let mut passed = move_on(&shell, "03-01");
    for backup in ["first", "second", "third"] {
        shell.run(&format!("backup -c c {backup}")).succeeds();
        ledger.stop(Signal::KILL);
        fs::remove_dir_all(shell.path("c/ledger-1/data")).unwrap();
        shell.run(&format!("restore -c c {backup}")).succeeds();
        ledger = start(&shell, "ledger-1");

        let base = || listed(&shell)["archived_from"].as_u64();
        eventually(&format!("the {backup} restore has a base"), || base() >= Some(passed));
        passed = move_on(&shell, "03-01");
        shell.run(&format!("rebuild -c c --batch {passed}")).succeeds();
    }
}

#[test]
fn an_archive_that_is_too_small_gets_one_base_a_day() {
    let (shell, _running) = cluster_with("settings.feed.archive.keep_bytes = 0");
    // The batches that the ledger node keeps for an order of its own.
    let bases = || {
        let file = fs::read(shell.path("c/ledger-1/data/pins/orders")).ok()?;
        let orders: Vec<Order> = serde_json::from_slice(&file[4..file.len() - 4]).unwrap();
        Some(Vec::from_iter(orders.iter().map(|order| order.batch.0)))
    };
    let has_delta =
        |batch: u64| shell.path(&format!("c/ledger-1/data/archive/{batch:012}.batch")).exists();
    for (earlier, day) in ["03-01", "03-02"].into_iter().enumerate() {
        let leave_behind = |base: u64| {
            eventually("the archive has moved on", || {
                move_on(&shell, day) > base && !has_delta(base + 1)
            });
            // Ten rounds, of which two would order a base.
            sleep(Duration::from_secs(2));
        };
        leave_behind(newest(&shell));
        eventually("the day has a base", || bases().is_some_and(|it| it.len() > earlier));
        for _ in 0..2 {
            leave_behind(newest(&shell));
            assert_eq!(bases().unwrap().len(), earlier + 1);
        }
    }
}
