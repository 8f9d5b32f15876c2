//! A restore keeps the newest note of a batch, or says that it is lost.

use std::fs;

use rootbook_admin::Cluster;
use rootbook_exchange::{Exchange, Kind, LastNote, Note, Outcome, Row, SavedNote, Sign};
use rootbook_protocol::{Amount, BatchId, BatchNumber};
use rootbook_store::Name;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::site::{LEDGERS, SMALL, Site};

const RESTORE: &str = "restore -c c --absent auditor-1,prover-1,relay-1";

fn note_of(batch: u64) -> SavedNote {
    let note = Note::new(format!("offset {batch}")).unwrap();
    SavedNote { batch: BatchNumber(batch), id: BatchId(batch), note }
}

/// As [`Site::pay`] does.
fn pay_with_note(site: &Site) {
    let id = site.saved() + 1;
    let outcome = Runtime::new().unwrap().block_on(async {
        let exchange = Exchange::open(site.shell.path("c")).unwrap();
        let mut batch = exchange.open_batch(id, Some(id - 1), Kind::Changes);
        let asset = "BTC".parse().unwrap();
        let Amount(amount) = "1".parse().unwrap();
        batch.push(Row { account: "kim", asset, sign: Sign::Plus, amount }).unwrap();
        batch.set_note(note_of(id).note);
        batch.close().await
    });
    assert!(matches!(outcome, Outcome::Saved { .. }), "{outcome:?}");
    site.set_saved(id);
}

fn lose_every_disk(site: &Site) {
    site.wait_until_stored();
    let nodes = site.nodes();
    nodes.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    for name in nodes {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    }
}

fn last_note_after(site: &Site, restore: &str) -> LastNote {
    site.shell.run(restore).succeeds();
    site.nodes().iter().for_each(|name| site.start(name));
    let exchange = Exchange::open(site.shell.path("c")).unwrap();
    let position = Runtime::new().unwrap().block_on(exchange.last_note()).unwrap();
    assert_eq!(position.last_id, BatchId(site.saved()));
    position.note
}

#[test]
fn a_moved_anchor_keeps_the_notes_of_unstored_batches_and_gives_a_restore_the_newest() {
    let site = Site::running(SMALL);
    pay_with_note(&site);
    pay_with_note(&site);
    site.pay(1);
    lose_every_disk(&site);
    site.unstore_after(0);
    site.shell.run("anchor found -c c").succeeds();

    let anchor = Cluster::open(&site.shell.path("c")).unwrap().anchor().unwrap();
    let notes = Runtime::new()
        .unwrap()
        .block_on(async { anchor.notes_after(BatchNumber(0), &anchor.last(0).await?).await });
    assert_eq!(notes.unwrap(), [note_of(1), note_of(2)]);
    site.shell.write("payment.csv", "account,asset,change\nkim,BTC,1\n");
    let restore = format!("{RESTORE}{}", " --batch payment.csv".repeat(3));
    assert_eq!(last_note_after(&site, &restore), LastNote::Saved(note_of(2)));
}

#[test]
fn without_the_anchor_only_the_last_batchs_own_note_counts() {
    let site = Site::running(SMALL);
    let from_a_backup = |store: &str| {
        site.wait_until_stored();
        site.shell.run("backup -c c copy").succeeds();
        lose_every_disk(&site);
        fs::remove_dir_all(site.shell.path(store)).unwrap();
        site.shell.run("anchor found -c c --lost").succeeds();
        last_note_after(&site, &format!("{RESTORE} copy"))
    };
    pay_with_note(&site);
    assert_eq!(from_a_backup("c/store"), LastNote::Saved(note_of(1)));
    site.pay(1);
    assert_eq!(from_a_backup("c/store"), LastNote::Lost);
}

/// As the runbook has it, after the loss of a store that has the anchor.
fn lose_the_store(site: &Site) {
    site.wait_until_stored();
    site.wait_until_level();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_dir_all(site.shell.path("c/store")).unwrap();
}

fn remove_logs(site: &Site) {
    for name in LEDGERS {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data/raft"))).unwrap();
    }
}

/// The refilled batches had no notes, and the restore then replaced the disks that had them.
#[test]
fn a_restore_after_a_lost_store_takes_the_last_note_from_the_old_disks() {
    let site = Site::running(SMALL);
    pay_with_note(&site);
    site.pay(1);
    lose_the_store(&site);
    site.shell.run("anchor found -c c --lost").succeeds();
    assert_eq!(last_note_after(&site, RESTORE), LastNote::Saved(note_of(1)));
}

#[test]
fn a_refill_stores_the_note_with_its_batch() {
    let site = Site::running(SMALL);
    pay_with_note(&site);
    lose_the_store(&site);
    site.shell.run("anchor found -c c --lost").succeeds();
    remove_logs(&site);
    assert_eq!(last_note_after(&site, RESTORE), LastNote::Saved(note_of(1)));
}

#[test]
fn a_batch_that_was_refilled_without_its_note_does_not_hide_the_backups() {
    let site = Site::running(SMALL);
    pay_with_note(&site);
    site.shell.run("backup -c c copy").succeeds();
    lose_the_store(&site);
    remove_logs(&site);
    site.shell.run("anchor found -c c --lost").succeeds();
    assert_eq!(last_note_after(&site, &format!("{RESTORE} copy")), LastNote::Saved(note_of(1)));
}

#[test]
fn a_damaged_note_fails_every_check_and_is_mended() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    let spoil = |place: &str| {
        let file = shell.path(&format!("{place}/{}", Name::Batch(BatchNumber(1))));
        let mut bytes = fs::read(&file).unwrap();
        let last_of_note = bytes.len() - 5;
        bytes[last_of_note] ^= 1;
        fs::write(file, bytes).unwrap();
    };
    pay_with_note(&site);
    shell.run("backup -c c copy").succeeds();
    spoil("copy");
    shell.run("backup --verify copy").fails_with("its note is damaged");
    shell.run("backup -c c copy --mend").succeeds();
    shell.run("backup --verify copy").succeeds();

    lose_every_disk(&site);
    spoil("c/store");
    assert!(shell.run("check c --store --json").json(1).to_string().contains("note is damaged"));
    fs::remove_dir_all(shell.path("c/store")).unwrap();
    shell.run("anchor found -c c --lost").succeeds();
    assert_eq!(last_note_after(&site, &format!("{RESTORE} copy")), LastNote::Saved(note_of(1)));
}
