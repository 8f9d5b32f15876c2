//! `anchor found` when the anchor and the store end at different batches.

use std::fs;

use rootbook_protocol::BatchNumber;
use rootbook_store::{Layer, Life, Name};
use rustix::process::Signal;

use crate::shell::eventually;
use crate::site::{SMALL, Site};

fn stop_all(site: &Site) {
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::KILL));
}

fn lose_every_disk(site: &Site) {
    stop_all(site);
    for name in site.nodes() {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    }
}

#[test]
fn batches_that_only_the_anchor_knew_are_restored_after_it_has_moved_twice() {
    restore_after_two_moves(|site| site.unstore_after(2));
}

/// Uploads overlap, and a search for the last batch steps over this gap.
#[test]
fn batches_in_a_gap_of_the_store_are_restored_after_the_anchor_has_moved() {
    restore_after_two_moves(|site| {
        for batch in [3, 5, 6, 7] {
            let path = format!("c/store/{}", Name::Batch(BatchNumber(batch)));
            fs::remove_file(site.shell.path(&path)).unwrap();
        }
    });
}

fn restore_after_two_moves(unstore: impl FnOnce(&Site)) {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    let shell = &site.shell;
    site.pay(12);
    site.wait_until_stored();
    let root = site.status()[0]["root"].clone();
    lose_every_disk(&site);
    unstore(&site);
    shell.run("anchor found -c c").succeeds();
    shell.run("anchor found -c c").succeeds();

    shell.write("pay.csv", "account,asset,change\nkim,BTC,1\n");
    let files = " --batch pay.csv".repeat(10);
    let line = format!("restore -c c --absent relay-1,prover-1,auditor-1 --json{files}");
    assert_eq!(shell.run(&line).json(0)["root"], root);
}

/// A tool copies by name, so a layer's manifest comes before its parts.
#[test]
fn a_move_finishes_what_a_copying_tool_left_half_done() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    let shell = &site.shell;
    site.pay(2);
    site.wait_until_stored();
    stop_all(&site);
    let manifest = Name::Manifest(Layer::Snapshot(Life::Lasting, BatchNumber::GENESIS));
    let copy = shell.path(&format!("other/{manifest}"));
    fs::create_dir_all(copy.parent().unwrap()).unwrap();
    fs::copy(shell.path(&format!("c/store/{manifest}")), copy).unwrap();

    shell.run(&format!("anchor found -c c --store {}", shell.path("other").display())).succeeds();
    shell.run("check c --store").succeeds();
}

/// It ends at batch 1, and the store has `later` batches more.
fn with_a_short_anchor(later: u64) -> Site {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    site.pay(1);
    site.copy("c/store/anchor", "early-anchor");
    site.pay(later);
    site.wait_until_stored();
    lose_every_disk(&site);
    fs::remove_dir_all(site.shell.path("c/store/anchor")).unwrap();
    site.rename("early-anchor", "c/store/anchor");
    site
}

#[test]
fn an_anchor_that_lacks_a_stored_batch_is_not_moved_as_a_sound_one() {
    let site = with_a_short_anchor(1);
    site.shell.run("anchor found -c c").fails_with("the anchor lacks batch 2");
    site.shell.run("anchor found -c c --lost").succeeds();
}

/// One damaged object once hid every header in the store.
#[test]
fn a_damaged_newest_batch_does_not_hide_that_the_anchor_is_short() {
    let site = with_a_short_anchor(2);
    let newest = format!("c/store/{}", Name::Batch(BatchNumber(3)));
    fs::remove_file(site.shell.path(&newest)).unwrap();
    site.shell.write(&newest, "damaged");
    site.shell.run("anchor found -c c").fails_with("the anchor lacks batch 2");
}

/// The store alone cannot show that its end is gone, so `check --store` once passed it.
#[test]
fn a_store_without_its_newest_batch_passes_no_check_until_that_is_put_back_after_a_move() {
    let site = Site::running("--ledgers 1 --provers 0 --relays 0 --auditors 0 --slice-bits 2");
    let shell = &site.shell;
    site.pay(3);
    site.wait_until_stored();
    site.stop("ledger-1", Signal::TERM);
    site.unstore_after(2);
    shell.run(&format!("anchor found -c c --store {}", shell.path("other").display())).succeeds();
    let found = shell.run("check c --store --json").json(2);
    assert_eq!([&found["stored"], &found["saved"]], [2, 3]);

    site.start("ledger-1");
    let last = shell.path(&format!("other/{}", Name::Batch(BatchNumber(3))));
    eventually("the batch is put back", || last.exists());
    assert_eq!(shell.run("check c --store").succeeds(), "No damage in the store, up to batch 3.\n");
}

#[test]
fn a_store_that_is_emptied_with_its_anchor_is_led_to_the_disks_on_other_machines() {
    let site = Site::running("--ledgers 1 --provers 0 --relays 0 --auditors 0 --slice-bits 0");
    let shell = &site.shell;
    site.pay(2);
    site.wait_until_stored();
    site.stop("ledger-1", Signal::TERM);
    fs::remove_dir_all(shell.path("c/store")).unwrap();
    fs::create_dir(shell.path("c/store")).unwrap();
    fs::write(shell.path("c/store/ROOTBOOK-STORE"), "").unwrap();
    site.rename("c/ledger-1/data", "elsewhere");
    let said = shell.run("anchor found -c c --lost").succeeds();
    assert!(said.contains("upgrade --node FOLDER --ahead"), "{said}");
    shell.run("upgrade --node c/ledger-1 --data elsewhere --ahead").succeeds();
    let said = shell.run("anchor found -c c --lost").succeeds();
    assert!(said.contains("every batch from 0 on"), "{said}");
}

#[test]
fn a_check_of_the_store_says_that_it_could_not_read_the_anchor() {
    let site = Site::running("--ledgers 1 --provers 0 --relays 0 --auditors 0 --slice-bits 0");
    site.pay(1);
    site.wait_until_stored();
    site.stop("ledger-1", Signal::TERM);
    fs::remove_dir_all(site.shell.path("c/store/anchor")).unwrap();
    let said = site.shell.run("check c --store").stderr;
    assert!(said.contains("without the anchor"), "{said}");
}
