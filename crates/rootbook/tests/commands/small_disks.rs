//! What a node's own disk and settings no longer decide: how much history is kept.

use std::path::Path;

use rootbook_protocol::{BatchId, BatchNumber};

use crate::past_proofs::stream;
use crate::shell::{Shell, eventually};

const ALONE: &str = "--ledgers 1 --provers 0 --relays 0 --auditors 0 --slice-bits 2";

/// The disk has less than a cache leaves free. Its deltas were once the only copies.
#[test]
fn a_ledger_on_a_small_disk_goes_on_and_can_rebuild_what_it_has_dropped() {
    let shell = Shell::with_cluster(ALONE);
    let sooner = "[settings]\ncheckpoint_ms = 100\nreplica.store.fold_cycle_batches = 2";
    shell.configure("ledger-1", sooner);
    let node = shell.start_on_small_disk("node c/ledger-1", "c/ledger-1/data", 400 << 20);
    shell.wait_for_node("ledger-1", "ready", None);
    let mut ids = 1..;
    let mut submit = || shell.submit(BatchId(ids.next().unwrap()), "1001,BTC,1").json(0);
    submit();
    let second = submit();
    let file = shell.path("c/ledger-1/data/archive/000000000002.batch");
    let file = format!("/proc/{}/root{}", node.id(), file.display());
    eventually("the delta is written", || Path::new(&file).exists());
    (0..100).for_each(|_| drop(submit()));
    eventually("the cache has dropped it", || {
        submit();
        !Path::new(&file).exists()
    });
    assert_eq!(shell.run("rebuild -c c --id 2 --json").json(0)["root"], second["root"]);
}

/// It once refused the very command that would make room in it.
#[test]
fn a_full_store_takes_a_shorter_retention_and_so_has_room_again() {
    let shell = Shell::with_cluster(ALONE);
    let node = shell.start_on_small_disk("node c/ledger-1", "c/store", 16 << 20);
    shell.wait_for_node("ledger-1", "ready", None);
    let store = format!("/proc/{}/root{}", node.id(), shell.path("c/store").display());
    let store = Path::new(&store);
    stream(&shell, 1..=260);
    eventually("it is packed", || {
        store.join("recent/small-blocks/000000/000/193/manifest").exists()
    });
    std::fs::write(store.join("Other"), vec![0; 16 << 20]).unwrap_err();

    shell.run("retention -c c --keep 2s --drop-older").succeeds();
    eventually("the first batches go", || !store.join("recent/batches/000000/000/128").exists());
    stream(&shell, 261..=261);
    eventually("it is stored", || shell.run("status -c c --json").json(0)["stored"] == 261);
}

/// Two notes in `data/` once guarded the retention in `node.toml`, and damage to both stopped a node.
#[test]
fn a_relay_keeps_no_note_of_its_settings() {
    let shell = Shell::with_cluster(&ALONE.replace("--relays 0", "--relays 1"));
    shell.configure("relay-1", "settings.archive.keep_bytes = 9_000_000_000");
    let _up = shell.up();
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    shell.wait_for_node("relay-1", "ready", Some(BatchNumber(1)));
    let files = shell.list("c/relay-1/data");
    assert!(!files.iter().any(|file| file.starts_with("retention")), "{files:?}");
}
