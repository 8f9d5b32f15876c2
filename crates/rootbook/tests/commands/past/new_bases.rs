//! When the archive no longer leads on from a base that the ledger ordered, and what replaces it.

use rootbook_history::Order;

use super::bases::{close_on, fold_up_to};
use super::outages::has_folded_past;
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

/// The ledger node's, which are all for bases here.
fn own_orders(shell: &Shell) -> Option<Vec<Order>> {
    let file = fs::read(shell.path("c/ledger-1/data/pins/orders")).ok()?;
    Some(serde_json::from_slice(&file[4..file.len() - 4]).unwrap())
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
    let bases = || own_orders(&shell);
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

/// Both once went by the ledger node's own archive: it ordered none, or one that ended too soon.
#[test]
fn a_base_lasts_as_long_as_the_longest_archive() {
    const DAY_MS: u64 = 86_400_000;
    const MARCH_1_MS: u64 = 18_322 * DAY_MS;
    // `pins.keep_ms` is 35 days, counted from the end of the day.
    for (ledger_days, relay_days, base_days) in [(0, 8, 8), (1, 1, 1), (8, 20, 20), (8, 99, 36)] {
        let shell = Shell::with_cluster(
            "--ledgers 1 --relays 1 --provers 0 --auditors 0 --slice-bits 2 \
             --closed-at 2020-03-01T12:00:00Z",
        );
        let keep = |days| format!("archive.keep_ms = {}", days * DAY_MS);
        configure(&shell, "relay-1", &format!("settings.{}", keep(relay_days)));
        configure(&shell, "ledger-1", &format!("settings.feed.{}", keep(ledger_days)));
        configure(&shell, "ledger-1", FOLDS_AT_ONCE);
        configure(&shell, "ledger-1", "settings.pins.sync_ms = 200");
        let _relay = shell.start("node c/relay-1");
        let ledger = start(&shell, "ledger-1");
        let mut ids = 1..;
        let mut pass_a_batch = || {
            let first = ids.start;
            eventually("every piece has moved on", || {
                close_on(&shell, BatchId(ids.next().unwrap()), "03-01");
                ids.start > first + 1 && has_folded_past(&shell, "ledger-1", BatchNumber(first))
            });
            first
        };
        pass_a_batch();
        shell.run("backup -c c b").succeeds();
        ledger.stop(Signal::KILL);
        fs::remove_dir_all(shell.path("c/ledger-1/data")).unwrap();
        shell.run("restore -c c b").succeeds();
        let _ledger = start(&shell, "ledger-1");

        eventually("there is a base", || own_orders(&shell).is_some_and(|it| !it.is_empty()));
        let base = own_orders(&shell).unwrap()[0];
        assert_eq!(base.until_ms, MARCH_1_MS + base_days * DAY_MS);
        let passed = pass_a_batch();
        shell.run(&format!("rebuild -c c --batch {passed}")).succeeds();
    }
}

/// The only scheduled pin is the ledger node's, and ends a week before the relay's deltas.
#[test]
fn unpin_keeps_a_base_for_the_longest_archive() {
    let shell = Shell::with_cluster(
        "--ledgers 1 --relays 1 --provers 1 --auditors 0 --slice-bits 2 \
         --closed-at 2020-03-01T12:00:00Z",
    );
    configure(&shell, "ledger-1", "settings.feed.archive.keep_ms = 86_400_000");
    configure(&shell, "prover-1", "settings.pins.every_ms = 0");
    let _relay = shell.start("node c/relay-1");
    let _running = NODES.map(|node| start(&shell, node));
    (1..=2).for_each(|id| close_on(&shell, BatchId(id), "03-01"));
    shell.run("pin -c c --batch 1").succeeds();

    let unpinned = shell.run("unpin -c c --batch 1 --json").json(0);
    // Noon on 9 March.
    assert_eq!(unpinned["base_until_ms"], 1_583_755_200_000_u64);
}
