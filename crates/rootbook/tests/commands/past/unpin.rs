//! What `unpin` does when it cannot see the whole archive.

use super::bases::close_on;
use super::*;

/// The ledger node's "gone" was once taken for the relay's too, and the pin ended.
#[test]
fn a_pin_stays_as_a_base_while_the_only_archive_with_its_deltas_is_silent() {
    let shell = Shell::with_cluster(
        "--ledgers 1 --relays 1 --provers 1 --auditors 0 --slice-bits 2 \
         --closed-at 2020-03-01T12:00:00Z",
    );
    configure(&shell, "ledger-1", FOLDS_AT_ONCE);
    configure(&shell, "ledger-1", "settings.feed.archive.keep_bytes = 0");
    // So no scheduled pin lasts as long as the relay's deltas.
    configure(&shell, "ledger-1", "settings.feed.archive.keep_ms = 86_400_000");
    configure(&shell, "prover-1", "settings.pins.every_ms = 0");
    let relay = shell.start("node c/relay-1");
    let _running = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    let has_next = |node| shell.path(&format!("c/{node}/data/archive/000000000002.batch")).exists();
    close_on(&shell, BatchId(1), "03-01");
    shell.run("pin -c c --batch 1").succeeds();
    close_on(&shell, BatchId(2), "03-01");
    eventually("the relay has the next delta", || has_next("relay-1"));
    let mut ids = 3..;
    eventually("the ledger node has dropped it", || {
        close_on(&shell, BatchId(ids.next().unwrap()), "03-01");
        !has_next("ledger-1")
    });
    relay.stop(Signal::TERM);

    let unpinned = shell.run("unpin -c c --batch 1 --json").json(0);
    // Noon on 9 March.
    assert_eq!(unpinned["base_until_ms"], 1_583_755_200_000_u64);
}

/// Its calls once waited for each relay in turn, which came to over a minute.
#[test]
fn unpin_waits_for_a_silent_relay_only_once() {
    let shell =
        Shell::with_cluster("--ledgers 1 --relays 2 --provers 1 --auditors 0 --slice-bits 2");
    let relays = ["relay-1", "relay-2"].map(|node| shell.start(&format!("node c/{node}")));
    let _running = ["ledger-1", "prover-1"].map(|node| start(&shell, node));
    shell.write("credit.csv", "account,asset,change\n1001,BTC,1\n");
    shell.run("submit -c c --id 1 credit.csv").succeeds();
    shell.run("pin -c c --batch 1").succeeds();
    relays.iter().for_each(|relay| relay.signal(Signal::STOP));

    let began = std::time::Instant::now();
    shell.run("unpin -c c --batch 1").succeeds();
    assert!(began.elapsed() < Duration::from_secs(45), "{:?}", began.elapsed());
}
