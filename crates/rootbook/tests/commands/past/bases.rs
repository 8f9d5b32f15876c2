//! A ledger node keeps the pins that the archive needs as bases, and only if proof servers do not.

use rootbook_history::Order;
use rootbook_protocol::{BatchId, BatchNumber};

use super::outages::{fold_past, has_folded_past};
use super::*;
use crate::shell::ROOT;

/// The batches of which the ledger node has a first slice, and whether it still keeps genesis apart.
fn bases(shell: &Shell) -> (Vec<BatchNumber>, bool) {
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
    let close = |id: BatchId| {
        shell.run(&format!("submit -c c --id {id} {} credit.csv", noon(id.0))).succeeds();
    };
    let _ledger = start(&shell, "ledger-1");
    (1..=6).map(BatchId).for_each(close);
    eventually("it has the two oldest", || {
        bases(&shell) == (vec![BatchNumber(0), BatchNumber(1)], false)
    });

    let _first = start(&shell, "prover-1");
    (0..=5).for_each(|batch| wait_for_pin(&shell, BatchNumber(batch), 1));
    assert_eq!(bases(&shell), (vec![BatchNumber(0), BatchNumber(1)], false));

    let _second = start(&shell, "prover-2");
    eventually("it keeps none", || bases(&shell) == (vec![], false));
    close(BatchId(7));
    wait_for_pin(&shell, BatchNumber(6), 2);
    assert_eq!(bases(&shell), (vec![], false));
    assert_eq!(shell.run("pins -c c --json").json(0)["archived_from"], 0);
}

#[test]
fn workers_keep_the_bases_of_their_own_slices_and_their_head_hands_them_out() {
    let shell = cluster(2, "--auditors 0 --ledger-ranges 2 --closed-at 2020-03-01T12:00:00Z");
    let workers = ["ledger-1-worker-1", "ledger-1-worker-2"];
    let slices = |worker: &str| {
        let mut names = shell.list(&format!("c/{worker}/data/pins"));
        names.retain(|name| name.starts_with("0.") && name.ends_with(".slice"));
        names
    };
    let _workers = workers.map(|worker| {
        configure(&shell, worker, FOLDS_AT_ONCE);
        configure(&shell, worker, "settings.pins.sync_ms = 200");
        shell.start(&format!("node c/{worker}"))
    });
    let _head = start(&shell, "ledger-1");
    let mut id = 0;
    eventually("every piece has moved on", || {
        id += 1;
        close_on(&shell, BatchId(id), "03-02");
        (0..4).all(|slice| {
            let segment =
                format!("c/{}/data/segments/slice-{slice:03}.segment", workers[slice / 2]);
            fs::read(shell.path(&segment)).is_ok_and(|bytes| bytes[8..16] != [0; 8])
        })
    });
    let expected = [["0.000.slice", "0.001.slice"], ["0.002.slice", "0.003.slice"]];
    eventually("each has its share of genesis", || workers.map(slices) == expected);
    assert_eq!(shell.run("rebuild -c c --batch 0 --json").json(0)["root"], ROOT);

    let _provers = ["prover-1", "prover-2"].map(|name| start(&shell, name));
    wait_for_pin(&shell, BatchNumber(0), 2);
    assert_proves(&shell, BatchNumber(0), "prover-1");
    eventually("they keep none", || workers.iter().all(|worker| slices(worker).is_empty()));
}

/// Its segments were once held only by the process.
#[test]
fn genesis_outlives_a_crash_between_its_folding_and_its_pin() {
    let shell = cluster(1, "--auditors 0");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.leave_free_bytes = 1_000_000_000_000_000_000");
    let ledger = start(&shell, "ledger-1");
    fold_past(&shell, &["ledger-1"], BatchNumber(2), BatchId(0));
    ledger.stop(Signal::KILL);
    shell.run("check c/ledger-1").succeeds();

    configure(&shell, "ledger-1", "settings.pins.leave_free_bytes = 0");
    let _ledger = start(&shell, "ledger-1");
    eventually("it has pinned genesis", || bases(&shell) == (vec![BatchNumber(0)], false));
    assert_eq!(shell.run("rebuild -c c --batch 0 --json").json(0)["root"], ROOT);
}

/// Starts the ledger node again on a disk that is nearly full, with genesis in its segments alone.
fn restart_short_of_room(shell: &Shell, ledger: Running) -> Running {
    fold_past(shell, &["ledger-1"], BatchNumber(2), BatchId(0));
    ledger.stop(Signal::TERM);
    assert_eq!(bases(shell), (vec![], true));
    configure(shell, "ledger-1", "settings.consensus.reserve_bytes = 1_000_000_000_000_000_000");
    shell.start("node c/ledger-1")
}

fn cluster_with_no_room_for_bases() -> Shell {
    let shell = cluster(1, "--auditors 0");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.leave_free_bytes = 1_000_000_000_000_000_000");
    shell
}

/// With no room for the pin, they once stayed until every batch was rejected, for good.
#[test]
fn the_segments_of_genesis_give_way_on_a_disk_that_is_nearly_full() {
    let shell = cluster_with_no_room_for_bases();
    let [ledger, _server] = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    wait_for_pin(&shell, BatchNumber(0), 1);
    let _ledger = restart_short_of_room(&shell, ledger);
    eventually("they have gone", || bases(&shell) == (vec![], false));
}

#[test]
fn the_last_copy_of_genesis_stays_on_a_disk_that_is_nearly_full() {
    let shell = cluster_with_no_room_for_bases();
    let ledger = start(&shell, "ledger-1");
    let front = shell.path("c/ledger-1/data/pins/0.front.copy");
    eventually("it wants genesis pinned", || front.exists());
    fs::remove_file(&front).unwrap();
    let ledger = restart_short_of_room(&shell, ledger);
    eventually("it has been through its pins", || front.exists());
    ledger.stop(Signal::TERM);

    configure(&shell, "ledger-1", "settings.consensus.reserve_bytes = 0");
    configure(&shell, "ledger-1", "settings.pins.leave_free_bytes = 0");
    let _ledger = start(&shell, "ledger-1");
    eventually("it has pinned genesis", || bases(&shell) == (vec![BatchNumber(0)], false));
    assert_eq!(shell.run("rebuild -c c --batch 0 --json").json(0)["root"], ROOT);
}

#[test]
fn a_new_ledger_disk_waits_for_no_second_proof_server_that_the_roster_lacks() {
    const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];
    let shell = Shell::with_cluster("--relays 0 --slice-bits 2 --provers 1 --auditors 0");
    for node in LEDGERS {
        configure(&shell, node, FOLDS_AT_ONCE);
        configure(&shell, node, "settings.pins.sync_ms = 200");
    }
    let [first, _second, _third] = LEDGERS.map(|node| shell.start(&format!("node c/{node}")));
    let _server = start(&shell, "prover-1");
    wait_for_pin(&shell, BatchNumber(0), 1);
    fold_past(&shell, &LEDGERS, BatchNumber(2), BatchId(0));
    shell.run("can-stop -c c ledger-1 --wait 60").succeeds();
    first.stop(Signal::TERM);
    fs::remove_dir_all(shell.path("c/ledger-1/data")).unwrap();
    let _first = start(&shell, "ledger-1");
    eventually("it has genesis again", || shell.path("c/ledger-1/data/pins/0.003.slice").exists());
}

pub fn close_on(shell: &Shell, id: BatchId, day: &str) {
    let submit = format!("submit -c c --id {id} --closed-at 2020-{day}T12:00:00Z -");
    shell.pipe("account,asset,change\n1001,BTC,1\n", &submit).succeeds();
}

/// Closes batches on the `day` of batch `id`, until these nodes would replay none of an earlier day
/// at a start. A new clock begins at the first header that it sees.
pub fn fold_up_to(shell: &Shell, nodes: &[&str], id: BatchId, day: &str) {
    let mut last = id;
    eventually("every piece has moved on", || {
        last.0 += 1;
        close_on(shell, last, day);
        nodes.iter().all(|node| has_folded_past(shell, node, BatchNumber(id.0)))
    });
}

/// `can-stop` once saw only pins, and let the last disk that had genesis go.
#[test]
fn the_last_ledger_node_with_the_segments_of_genesis_is_no_spare() {
    const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];
    let shell = Shell::with_cluster("--relays 0 --slice-bits 2 --provers 0 --auditors 0");
    for node in LEDGERS {
        configure(&shell, node, FOLDS_AT_ONCE);
        configure(&shell, node, "settings.pins.leave_free_bytes = 1_000_000_000_000_000_000");
    }
    let [first, second, _third] = LEDGERS.map(|node| shell.start(&format!("node c/{node}")));
    fold_past(&shell, &LEDGERS, BatchNumber(2), BatchId(0));
    let _replaced = [("ledger-1", first), ("ledger-2", second)].map(|(node, running)| {
        shell.run(&format!("can-stop -c c {node} --wait 60")).succeeds();
        running.stop(Signal::TERM);
        fs::remove_dir_all(shell.path(&format!("c/{node}/data"))).unwrap();
        start(&shell, node)
    });
    eventually("genesis is all that is in the way", || {
        let refused = shell.run("can-stop -c c ledger-3 --json").json(1);
        refused["reason"].as_str().unwrap().contains("only ledger-3 has all of pinned batch 0")
    });
}

/// A lost slice once kept the later ones from being copied, so their holder could never be removed.
#[test]
fn what_is_left_of_a_pin_is_copied_though_its_first_slice_is_lost() {
    let shell = cluster(2, "--auditors 0");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.sync_ms = 200");
    let holders = ["ledger-1", "prover-1"];
    let running = holders.map(|node| start(&shell, node));
    wait_for_pin(&shell, BatchNumber(0), 1);
    fold_past(&shell, &holders, BatchNumber(2), BatchId(0));
    eventually("it has pinned genesis", || bases(&shell) == (vec![BatchNumber(0)], false));
    for (node, running) in holders.into_iter().zip(running) {
        running.stop(Signal::TERM);
        fs::remove_file(shell.path(&format!("c/{node}/data/pins/0.000.slice"))).unwrap();
    }
    let _running = ["ledger-1", "prover-1", "prover-2"].map(|node| start(&shell, node));
    eventually("the rest is copied", || shell.path("c/prover-2/data/pins/0.003.slice").exists());
    eventually("it is not needed", || shell.run("prover remove -c c prover-1").code == Some(0));
}

#[test]
fn a_slice_that_cannot_be_read_holds_up_no_other_and_keeps_its_server_needed() {
    hide_a_slice(false);
}

#[test]
fn a_slice_that_cannot_be_opened_at_a_start_is_not_forgotten() {
    hide_a_slice(true);
}

fn hide_a_slice(at_a_start: bool) {
    let shell = cluster(2, "--auditors 0");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins = { every_ms = 0, sync_ms = 200 }");
    let holders = ["ledger-1", "prover-1"];
    let [ledger, mut _first] = holders.map(|node| start(&shell, node));
    wait_for_pin(&shell, BatchNumber(0), 1);
    fold_past(&shell, &holders, BatchNumber(2), BatchId(0));
    eventually("it has pinned genesis", || !bases(&shell).1);
    ledger.stop(Signal::TERM);
    let _it_may_have_no_pin = fs::remove_dir_all(shell.path("c/ledger-1/data/pins"));
    let [file, away] = ["c/prover-1/data/pins/0.001.slice", "away"].map(|name| shell.path(name));
    fs::rename(&file, &away).unwrap();
    if at_a_start {
        _first.stop(Signal::TERM);
        std::os::unix::fs::symlink(&file, &file).unwrap();
        _first = shell.start("node c/prover-1");
    }

    let _others = ["ledger-1", "prover-2"].map(|node| start(&shell, node));
    eventually("the rest is copied", || shell.path("c/prover-2/data/pins/0.003.slice").exists());
    let remove = || shell.run("prover remove -c c prover-1");
    remove().fails_with("only prover-1 has all of pinned batch 0");
    fs::rename(&away, &file).unwrap();
    eventually("it is not needed", || remove().code == Some(0));
}

/// Only a base's next delta was once looked for. So no later base was kept, and `pins` said that
/// every batch could be rebuilt.
#[test]
fn a_gap_in_the_middle_of_a_day_calls_for_a_new_base() {
    let shell = cluster(1, "--auditors 0 --closed-at 2020-03-01T12:00:00Z");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.sync_ms = 200");
    let ledger = start(&shell, "ledger-1");
    close_on(&shell, BatchId(1), "03-01");
    let mut last = 1;
    eventually("it needs no early delta", || {
        last += 1;
        close_on(&shell, BatchId(last), "03-02");
        has_folded_past(&shell, "ledger-1", BatchNumber(10))
    });
    eventually("it has two bases", || bases(&shell).0 == [0, 1]);
    ledger.stop(Signal::TERM);
    fs::remove_file(shell.path("c/ledger-1/data/archive/000000000003.batch")).unwrap();

    let _ledger = start(&shell, "ledger-1");
    let server = start(&shell, "prover-1");
    let archived_from = || shell.run("pins -c c --json").json(0)["archived_from"].as_u64();
    assert!(archived_from().is_none_or(|first| first > 3));
    eventually("a base leads to the newest batch", || archived_from().is_some_and(|it| it > 3));
    close_on(&shell, BatchId(last + 1), "03-02");
    server.stop(Signal::TERM);
    close_on(&shell, BatchId(last + 2), "03-03");
    eventually("it has a base past the gap", || bases(&shell).0.contains(&BatchNumber(last + 1)));
}

/// It once went by the newest header's time, and said that they were not pinned.
#[test]
fn servers_that_join_after_a_long_backlog_pin_its_days() {
    let shell = cluster(2, "--auditors 0 --closed-at 2020-03-01T12:00:00Z");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    let _ledger = start(&shell, "ledger-1");
    eventually("it has pinned genesis", || bases(&shell).0 == [0]);
    close_on(&shell, BatchId(1), "03-02");
    close_on(&shell, BatchId(2), "03-03");
    fold_past(&shell, &["ledger-1"], BatchNumber(4), BatchId(2));

    let _servers = [1, 2].map(|number| {
        let name = format!("prover-{number}");
        fs::remove_dir_all(shell.path(&format!("c/{name}/data"))).ok();
        let server = start(&shell, &name);
        (0..=2).for_each(|batch| wait_for_pin(&shell, BatchNumber(batch), number));
        server
    });
    assert_proves(&shell, BatchNumber(1), "prover-2");
    shell.run("can-stop -c c prover-1 --wait 60").succeeds();
}

/// It once kept only the two oldest, which ended together and left no base for the last seven days.
#[test]
fn the_last_seven_days_keep_a_base_when_the_clock_takes_up_a_backlog() {
    let shell = cluster(0, "--auditors 0 --closed-at 2020-03-01T12:00:00Z");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.sync_ms = 200");
    let ledger = start(&shell, "ledger-1");
    eventually("it has pinned genesis", || bases(&shell).0 == [0]);
    (1..=12).for_each(|id| close_on(&shell, BatchId(id), &format!("03-{id:02}")));
    eventually("it has two bases by each time", || {
        bases(&shell)
            == (vec![BatchNumber(0), BatchNumber(1), BatchNumber(4), BatchNumber(5)], false)
    });

    // A new clock is at the newest header's time, as the old would be after a week or two.
    fold_up_to(&shell, &["ledger-1"], BatchId(12), "03-12");
    ledger.stop(Signal::TERM);
    fs::remove_file(shell.path("c/ledger-1/data/pins.clock")).unwrap();
    let _ledger = start(&shell, "ledger-1");
    eventually("the old bases go", || bases(&shell).0 == [4, 5]);
    assert_eq!(shell.run("totals -c c --batch 6 --json").json(0)["totals"][0]["total"], "8.5");
}

/// Nobody once pinned anything until the next day, so that day's batches could never be rebuilt.
#[test]
fn batches_after_the_loss_of_every_pin_get_a_base_of_their_own() {
    const NODES: [&str; 2] = ["ledger-1", "prover-1"];
    let shell = cluster(1, "--auditors 0 --closed-at 2020-03-01T12:00:00Z");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.sync_ms = 200");
    let running = NODES.map(|node| start(&shell, node));
    eventually("it has pinned genesis", || bases(&shell) == (vec![BatchNumber(0)], false));
    fold_up_to(&shell, &NODES, BatchId(0), "03-01");
    for (node, running) in NODES.into_iter().zip(running) {
        running.stop(Signal::TERM);
        fs::remove_dir_all(shell.path(&format!("c/{node}/data/pins"))).unwrap();
    }

    let _running = NODES.map(|node| start(&shell, node));
    let listed = || shell.run("pins -c c --json").json(0);
    eventually("a base leads to the newest batch", || listed()["archived_from"].is_u64());
    let asked = listed()["newest"].as_u64().unwrap() + 1;
    close_on(&shell, BatchId(asked), "03-01");
    fold_up_to(&shell, &NODES, BatchId(asked), "03-01");
    shell.run(&format!("rebuild -c c --batch {asked}")).succeeds();
    // The ledger node's is not the only copy.
    wait_for_pin(&shell, BatchNumber(listed()["archived_from"].as_u64().unwrap()), 1);
}

/// A ledger node and a proof server, whose segments have moved on from genesis.
fn cluster_past_genesis() -> (Shell, [Running; 2]) {
    let shell = cluster(1, "--auditors 0 --closed-at 2020-03-01T12:00:00Z");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.pins.sync_ms = 200");
    let running = KEEPERS.map(|node| start(&shell, node));
    eventually("it has pinned genesis", || bases(&shell) == (vec![BatchNumber(0)], false));
    fold_up_to(&shell, &KEEPERS, BatchId(0), "03-01");
    (shell, running)
}

const KEEPERS: [&str; 2] = ["ledger-1", "prover-1"];

/// `pins` does not show the order for a base whose batch the exchange has pinned for longer.
fn newest_ordered_base(shell: &Shell) -> Option<u64> {
    let file = fs::read(shell.path("c/prover-1/data/pins/orders")).ok()?;
    let orders: Vec<Order> = serde_json::from_slice(&file[4..file.len() - 4]).unwrap();
    orders.iter().rfind(|order| order.revision == 0).map(|order| order.batch.0)
}

/// Starts both again without those files of their pins whose names begin with `prefix`.
fn lose_files(shell: &Shell, running: [Running; 2], prefix: &str) -> [Running; 2] {
    for (node, running) in KEEPERS.into_iter().zip(running) {
        running.stop(Signal::TERM);
        let folder = format!("c/{node}/data/pins");
        for name in shell.list(&folder).iter().filter(|name| name.starts_with(prefix)) {
            fs::remove_file(shell.path(&format!("{folder}/{name}"))).unwrap();
        }
    }
    KEEPERS.map(|node| start(shell, node))
}

/// Loses the pin of genesis, and waits for the base that replaces it.
fn lose_genesis(shell: &Shell, running: [Running; 2]) -> ([Running; 2], u64) {
    let running = lose_files(shell, running, "0.");
    let mut base = None;
    eventually("a base is pinned", || {
        base = newest_ordered_base(shell);
        pins(shell).iter().any(|pin| pin["batch"].as_u64() == base && pin["copies"] == 1)
    });
    (running, base.unwrap())
}

/// Pins one more batch and unpins it, so that both nodes are seen to have acted on earlier orders.
fn assert_rebuilds_after_unpin(shell: &Shell, unpinned: u64) {
    let asked = shell.run("pins -c c --json").json(0)["newest"].as_u64().unwrap() + 1;
    (asked..=asked + 1).for_each(|id| close_on(shell, BatchId(id), "03-01"));
    shell.run(&format!("pin -c c --batch {}", asked + 1)).succeeds();
    let has_last =
        |node| shell.path(&format!("c/{node}/data/pins/{}.000.slice", asked + 1)).exists();
    eventually("both have the last pin", || KEEPERS.into_iter().all(has_last));
    fold_up_to(shell, &KEEPERS, BatchId(asked + 1), "03-01");
    for batch in [unpinned, asked + 1] {
        shell.run(&format!("unpin -c c --batch {batch}")).succeeds();
    }
    eventually("the last pin has gone", || !KEEPERS.into_iter().any(has_last));
    shell.run(&format!("rebuild -c c --batch {asked}")).succeeds();
}

/// The withdrawal once ended the ledger's order too, and no batch since could be rebuilt.
#[test]
fn a_base_outlasts_a_pin_and_unpin_of_its_batch() {
    let (shell, running) = cluster_past_genesis();
    let (_running, base) = lose_genesis(&shell, running);
    shell.run(&format!("pin -c c --batch {base}")).succeeds();
    assert_rebuilds_after_unpin(&shell, base);
    assert_eq!(shell.run("pins -c c --json").json(0)["archived_from"], base);
}

/// No base was once ordered while the exchange's pin led to the newest batch.
#[test]
fn a_pin_that_the_exchange_can_end_stands_in_for_no_base() {
    let (shell, running) = cluster_past_genesis();
    shell.run("pin -c c --batch 1").succeeds();
    let (_running, _) = lose_genesis(&shell, running);
    assert_rebuilds_after_unpin(&shell, 1);
}

/// Only a recent batch was once made a base, so `unpin` lost the batches before that one.
#[test]
fn the_batches_between_the_exchanges_pin_and_a_new_base_outlast_unpin() {
    let (shell, running) = cluster_past_genesis();
    shell.run("pin -c c --batch 1").succeeds();
    (1..=3).for_each(|id| close_on(&shell, BatchId(id), "03-01"));
    fold_up_to(&shell, &KEEPERS, BatchId(3), "03-01");
    let (_running, base) = lose_genesis(&shell, running);
    assert!(base > 2);
    assert_rebuilds_after_unpin(&shell, 1);
    shell.run("rebuild -c c --batch 2").succeeds();
}

/// Then both nodes have acted on every earlier withdrawal.
fn see_a_pin_come_and_go(shell: &Shell) {
    let last = shell.run("pins -c c --json").json(0)["newest"].as_u64().unwrap();
    let has_last = |node| shell.path(&format!("c/{node}/data/pins/{last}.000.slice")).exists();
    shell.run(&format!("pin -c c --batch {last}")).succeeds();
    eventually("both have the last pin", || KEEPERS.into_iter().all(has_last));
    shell.run(&format!("unpin -c c --batch {last}")).succeeds();
    eventually("the last pin has gone", || !KEEPERS.into_iter().any(has_last));
}

/// The next day's pin leads to the newest batch, so no ledger node orders a base.
#[test]
fn unpin_keeps_the_only_base_of_an_earlier_day() {
    let (shell, running) = cluster_past_genesis();
    let pinned = shell.run("pins -c c --json").json(0)["newest"].as_u64().unwrap();
    shell.run(&format!("pin -c c --batch {pinned}")).succeeds();
    (1..=3).for_each(|later| close_on(&shell, BatchId(pinned + later), "03-01"));
    fold_up_to(&shell, &KEEPERS, BatchId(pinned + 3), "03-02");
    wait_for_pin(&shell, BatchNumber(pinned + 3), 1);
    let _running = lose_files(&shell, running, "0.");

    let unpinned = shell.run(&format!("unpin -c c --batch {pinned} --json")).json(0);
    see_a_pin_come_and_go(&shell);
    shell.run(&format!("rebuild -c c --batch {}", pinned + 1)).succeeds();
    // Noon on 9 March, when its deltas go.
    assert_eq!(unpinned["base_until_ms"], 1_583_755_200_000_u64);
}

/// With the orders lost, a base looks like a pin of the exchange's.
#[test]
fn a_base_outlasts_the_loss_of_all_orders_and_unpin() {
    let (shell, running) = cluster_past_genesis();
    let (running, base) = lose_genesis(&shell, running);
    let asked = shell.run("pins -c c --json").json(0)["newest"].as_u64().unwrap() + 1;
    close_on(&shell, BatchId(asked), "03-01");
    fold_up_to(&shell, &KEEPERS, BatchId(asked), "03-01");
    // Or a new base, which also keeps this one, could be ordered before the withdrawal.
    configure(&shell, "ledger-1", "settings.pins.sync_ms = 3_600_000");
    let _running = lose_files(&shell, running, "orders");
    shell.run(&format!("unpin -c c --batch {base}")).succeeds();
    see_a_pin_come_and_go(&shell);
    shell.run(&format!("rebuild -c c --batch {asked}")).succeeds();
}
