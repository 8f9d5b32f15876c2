//! A node with a new disk takes over all the history that the old ones kept.

use rootbook_protocol::{BatchId, BatchNumber};

use super::bases::{close_on, fold_up_to};
use super::outages::{fold_past, wait_until};
use super::*;

/// Removes the files and folders of a node's data whose names start so.
fn forget(shell: &Shell, node: &str, start: &str) {
    let data = format!("c/{node}/data");
    for name in shell.list(&data).iter().filter(|name| name.starts_with(start)) {
        let path = shell.path(&format!("{data}/{name}"));
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
    }
}

/// It once went by the shorter schedule alone, and said that they were not pinned.
#[test]
fn a_new_server_copies_the_pins_that_were_promised_before_the_schedule_was_shortened() {
    let shell = cluster(2, "--auditors 0 --closed-at 2020-03-01T12:00:00Z");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    let [ledger, first] = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    (1..=6).for_each(|id| close_on(&shell, BatchId(id), &format!("03-{id:02}")));
    (0..=5).for_each(|batch| wait_for_pin(&shell, BatchNumber(batch), 1));
    fold_up_to(&shell, &["ledger-1", "prover-1"], BatchId(6), "03-06");
    let promised = until_ms(&shell, BatchNumber(1));
    for (node, running) in [("prover-1", first), ("ledger-1", ledger)] {
        running.stop(Signal::TERM);
        // A new clock is at the newest header's time, as it would be had the days really passed.
        forget(&shell, node, "pins.clock");
    }
    fs::remove_dir_all(shell.path("c/prover-2/data")).ok();
    for server in ["prover-1", "prover-2"] {
        configure(&shell, server, "settings.pins.keep_ms = 86_400_000");
    }
    let _ledger = start(&shell, "ledger-1");
    let [first, _second] = ["prover-1", "prover-2"].map(|node| start(&shell, node));
    (0..=5).for_each(|batch| wait_for_pin(&shell, BatchNumber(batch), 2));
    shell.run("can-stop -c c prover-1 --wait 60").succeeds();
    first.stop(Signal::TERM);
    assert_proves(&shell, BatchNumber(1), "prover-2");
    assert_eq!(until_ms(&shell, BatchNumber(1)), promised);
}

/// It once took its saved clock for one that had been set, and pinned none of the backlog's days.
#[test]
fn a_new_server_that_restarts_before_anybody_answers_still_takes_the_time_from_the_others() {
    let shell = Shell::with_cluster(
        "--ledgers 1 --relays 1 --slice-bits 2 --provers 1 --auditors 0 \
         --closed-at 2020-03-01T12:00:00Z",
    );
    configure(&shell, "prover-1", FORGETFUL);
    configure(&shell, "prover-1", "settings.pins.every_ms = 0");
    let [ledger, _relay, server] =
        ["ledger-1", "relay-1", "prover-1"].map(|node| start(&shell, node));
    eventually("it has a base", || shell.path("c/ledger-1/data/pins/0.003.slice").exists());
    close_on(&shell, BatchId(1), "03-02");
    close_on(&shell, BatchId(2), "03-03");
    fold_past(&shell, &["prover-1"], BatchNumber(4), BatchId(2));
    server.stop(Signal::TERM);
    ledger.stop(Signal::TERM);
    forget(&shell, "prover-1", "pins");
    configure(&shell, "prover-1", "settings.pins.every_ms = 86_400_000");

    let server = shell.start("node c/prover-1");
    eventually("it has saved a time", || shell.path("c/prover-1/data/pins.clock").exists());
    server.stop(Signal::KILL);

    let _ledger = shell.start("node c/ledger-1");
    let _server = start(&shell, "prover-1");
    wait_for_pin(&shell, BatchNumber(1), 1);
    assert_proves(&shell, BatchNumber(1), "prover-1");
}

/// The other relay once passed for its copy, since it had all that it would keep.
#[test]
fn the_only_relay_that_is_set_to_keep_old_batches_is_no_spare() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 2 --slice-bits 2 --provers 0 --auditors 0");
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.feed.archive = { keep_ms = 1, cache_bytes = 0 }");
    configure(&shell, "relay-2", "settings.archive = { keep_ms = 1, cache_bytes = 0 }");
    let [_ledger, first, second] =
        ["ledger-1", "relay-1", "relay-2"].map(|node| start(&shell, node));
    let has_it = |feed_server| {
        shell.path(&format!("c/{feed_server}/data/archive/000000000001.batch")).exists()
    };
    let mut id = 0;
    eventually("only relay-1 has batch 1", || {
        id += 1;
        submit(&shell, id..=id);
        shell.wait_for_node("relay-1", "ready", Some(BatchNumber(id)));
        id > 3 && ["relay-1", "relay-2", "ledger-1"].map(has_it) == [true, false, false]
    });
    shell.run("can-stop -c c relay-2 --wait 60").succeeds();
    eventually("its old batches are all that is in the way", || {
        let refused = shell.run("can-stop -c c relay-1 --json").json(1);
        refused["reason"].as_str().unwrap().contains("relay-2 is set to keep less than relay-1")
    });

    first.stop(Signal::TERM);
    shell.run("rebuild -c c --batch 1").fails_with("no answer from relay-1");
    let _first = start(&shell, "relay-1");

    second.stop(Signal::TERM);
    configure(&shell, "relay-2", "settings.archive.keep_ms = 691_200_000");
    let _second = start(&shell, "relay-2");
    shell.run("can-stop -c c relay-1 --wait 60").succeeds();
    assert!(has_it("relay-2"));
}

#[test]
fn a_new_server_takes_the_time_for_orders_from_the_others() {
    let shell = cluster(2, "--auditors 0");
    // As if every clock had jumped an hour since this one was saved.
    let before_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() - 3_600_000;
    let [_ledger, first] = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    first.stop(Signal::TERM);
    shell.write("c/prover-1/data/orders.clock", format!("{before_ms} {before_ms} 0\n"));
    let _first = start(&shell, "prover-1");
    submit(&shell, 1..=1);
    let pinned = shell.run("pin -c c --batch 1 --keep 1s --json").json(0);
    wait_until(pinned["until_ms"].as_u64().unwrap());
    submit(&shell, 2..=6);

    let _second = start(&shell, "prover-2");
    wait_for_pin(&shell, BatchNumber(1), 2);
}

/// The time by which the others end their pins may be weeks behind the newest header's.
#[test]
fn a_new_server_calls_no_batch_unpinned_until_the_others_have_given_their_time() {
    const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];
    let shell = Shell::with_cluster("--relays 1 --slice-bits 2 --provers 1 --auditors 0");
    configure(&shell, "prover-1", FORGETFUL);
    let run = |node: &str| shell.start(&format!("node c/{node}"));
    let ledgers = LEDGERS.map(run);
    let [_relay, server] = ["relay-1", "prover-1"].map(run);
    shell.wait_for_node("prover-1", "ready", None);
    submit(&shell, 1..=8);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(8)));
    server.stop(Signal::TERM);
    forget(&shell, "prover-1", "pins");
    drop(ledgers);

    let _alone = run("ledger-1");
    eventually("it answers", || {
        let status: Value = shell.run("status -c c --json").stdout.parse().unwrap();
        let is_up = |one: &Value| one["name"] == "ledger-1" && one["state"] != "down";
        status["nodes"].as_array().unwrap().iter().any(is_up)
    });
    let _server = run("prover-1");
    eventually("it knows a schedule", || shell.path("c/prover-1/data/pins/0.front").exists());
    shell.run("prove -c c 1001 BTC --batch 1 --from prover-1").fails_with("cannot tell whether");

    let _others = ["ledger-2", "ledger-3"].map(run);
    wait_until_old(&shell, BatchNumber(1), "prover-1");
}
