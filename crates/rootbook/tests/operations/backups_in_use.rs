//! Backups beside the other things that an operator does: moving the store, and changing keys.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use rootbook_protocol::BatchNumber;
use rootbook_store::Name;
use rustix::process::Signal;

use crate::backup::{back_up, damage};
use crate::shell::eventually;
use crate::site::Site;

const ALONE: &str = "--ledgers 1 --provers 1 --relays 0 --auditors 1 --slice-bits 0";

/// The move once swept all that only the backup had.
#[test]
fn the_store_is_not_moved_onto_a_backup() {
    let site = Site::running(ALONE);
    site.pay(1);
    back_up(&site);
    site.stop("ledger-1", Signal::TERM);
    site.shell.run("anchor found -c c --store b").fails_with("it holds a backup");
    site.shell.run("anchor found -c c --store next").succeeds();
}

/// Both once went on with the old store, and succeeded.
#[test]
fn an_offline_backup_follows_a_moved_store_or_fails() {
    let site = Site::running(&format!("{ALONE} --store first --anchor apart"));
    let shell = &site.shell;
    let holds = |batch| shell.path(&format!("b/{}", Name::Batch(BatchNumber(batch)))).exists();
    site.pay(1);
    site.copy_cluster("old");
    let _following = shell.start("backup -c c b --offline --follow");
    eventually("the backup has batch 1", || holds(1));
    site.stop("ledger-1", Signal::TERM);
    shell.run("anchor found -c c --store first --anchor elsewhere").succeeds();
    shell.run("backup -c old hourly --offline --last-saved-id 1").succeeds();
    shell.run("anchor found -c c --store second").succeeds();
    site.start("ledger-1");
    site.pay(1);
    shell.run("backup -c old hourly --offline").fails_with("has been moved");
    // As if an earlier release had moved it, or it had taken no write.
    fs::rename(shell.path("first/left"), shell.path("marks")).unwrap();
    shell.run("backup -c old hourly --offline").fails_with("has been moved");
    fs::rename(shell.path("marks"), shell.path("first/left")).unwrap();
    eventually("the backup has batch 2", || holds(2));

    site.stop("ledger-1", Signal::TERM);
    shell.run("anchor found -c c --store first").succeeds();
    shell.run("backup -c c hourly --offline --last-saved-id 2").succeeds();
}

#[test]
fn an_offline_backup_of_a_store_that_was_given_up_fails() {
    let site = Site::running(&format!("{ALONE} --store first"));
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_stored();
    site.copy_cluster("old");
    shell.run("backup -c old hourly --offline").succeeds();
    site.stop("ledger-1", Signal::TERM);
    site.rename("first", "away");
    shell.run("anchor found -c c --store second --lost --gone first").succeeds();
    site.rename("away", "first");
    site.start("ledger-1");
    site.pay(1);
    site.wait_until_stored();
    let offline = "backup -c old hourly --offline";
    eventually("it fails", || shell.run(offline).stderr.contains("has stored batch 2"));
    site.stop("ledger-1", Signal::TERM);
    // It once succeeded, with no node to contradict it.
    shell.run(offline).fails_with("no ledger node that is ready confirms");
    shell.run(&format!("{offline} --last-saved-id 2")).fails_with("ends at id 1");
    shell.run("backup -c c current --offline").fails_with("holds batch 2");
    assert_eq!(shell.run("backup --verify current --json").json(0)["batch"], 2);
    shell.run("backup -c c current --offline --last-saved-id 1").fails_with("ends at id 2");
    shell.run("backup -c c current --offline --last-saved-id 2").succeeds();
}

fn let_expire_past(site: &Site, batch: u64) {
    site.pay(batch + 110);
    site.shell.run("retention -c c --keep 1s --drop-older").succeeds();
    eventually("the floor rises", || {
        site.shell.run("pins -c c --json").json(0)["rebuildable"][0][0].as_u64() > Some(batch)
    });
}

/// It once copied the backup's editions, and so raised the floor again.
#[test]
fn a_store_that_was_put_back_to_undo_a_retention_keeps_its_batches_in_a_restore() {
    let site = Site::running(&format!("{ALONE} --store first --anchor apart"));
    let shell = &site.shell;
    site.pay(2);
    site.wait_until_stored();
    shell.run("backup -c c earlier").succeeds();
    let_expire_past(&site, 5);
    shell.run("retention -c c --keep 7years").succeeds();
    back_up(&site);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    for folder in Name::TOP_FOLDERS {
        let [earlier, store] = ["earlier", "first"].map(|top| shell.path(top).join(folder));
        fs::remove_dir_all(&store).unwrap();
        fs::rename(earlier, store).unwrap();
    }
    shell.run("restore -c c b").succeeds();
    for batch in [1, site.saved()] {
        let books = shell.run(&format!("totals -c c --offline --json --batch {batch}"));
        assert_eq!(books.json(0)["totals"][0]["total"], format!("{}.5", batch + 2));
    }
    shell.run("check c --store").succeeds();
}

#[test]
fn a_restore_makes_a_damaged_pin_again_from_a_backup_that_has_only_its_run() {
    let site = Site::running(ALONE);
    let shell = &site.shell;
    site.pay(2);
    shell.run("retention -c c --keep 1s --drop-older").succeeds();
    shell.run("pin -c c --batch 1").succeeds();
    back_up(&site);
    let_expire_past(&site, 5);
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    damage(&site, "c/store/kept/snapshots/000000/000/001/part-000000");
    shell.run("restore -c c b").succeeds();
    let books = shell.run("totals -c c --offline --json --batch 1");
    assert_eq!(books.json(0)["totals"][0]["total"], "3.5");
    shell.run("check c --store").succeeds();
}

#[test]
fn a_move_does_not_call_expired_batches_a_gap() {
    let site = Site::running(ALONE);
    let shell = &site.shell;
    let_expire_past(&site, 0);
    site.stop("ledger-1", Signal::TERM);
    let said = shell.run("anchor found -c c --store second").succeeds();
    assert!(said.contains("Expired: every batch before") && !said.contains("Gap"), "{said}");
}

#[test]
fn a_relay_that_was_not_restarted_after_a_move_serves_nothing_of_the_old_store() {
    let site = Site::running("--ledgers 1 --provers 0 --relays 1 --auditors 0 --slice-bits 2");
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_stored();
    site.stop("ledger-1", Signal::TERM);
    shell.run("anchor found -c c --store second").succeeds();
    site.start("ledger-1");
    site.pay(1);
    shell.run("pin -c c --batch 1").succeeds();
    eventually("the pin is listed", || {
        shell.run("pins -c c --json").json(0)["pins"][0]["batch"] == 1
    });
    shell.run("backup -c c b").succeeds();
}

/// Its own copying once used up the time that the store has to catch up.
#[test]
fn a_backup_that_copies_for_longer_than_its_timeout_looks_at_the_store_again() {
    let site = Site::running(ALONE);
    let shell = &site.shell;
    site.pay(60);
    let newest = shell.path(&format!("c/store/{}", Name::Batch(BatchNumber(61))));
    site.wait_until_stored();
    site.stop("prover-1", Signal::TERM);
    site.pay(1);
    site.wait_until_stored();
    // To the backup, the last batch is not stored yet.
    let last = fs::read(&newest).unwrap();
    fs::remove_file(&newest).unwrap();
    let mut running = shell.start("backup -c c b --timeout 10");
    while !shell.path("b/kept").exists() && running.is_running() {
        sleep(Duration::from_millis(1));
    }
    running.signal(Signal::STOP);
    fs::write(&newest, last).unwrap();
    sleep(Duration::from_secs(10));
    running.signal(Signal::CONT);
    assert_eq!(running.wait(), Some(0));
}

/// The published trust file lacks retired keys, and each header under one once counted as damage.
#[test]
fn a_backups_newest_header_vouches_for_those_under_retired_keys() {
    let site = Site::running(ALONE);
    let shell = &site.shell;
    shell.run("backup -c c early").succeeds();
    for _ in 0..2 {
        shell.run("signing-key add -c c").succeeds();
        site.stop("ledger-1", Signal::TERM);
        site.start("ledger-1");
        shell.wait_for_node("ledger-1", "ready", None);
        shell.run("signing-key use -c c").succeeds();
        eventually("a batch hands over", || {
            site.pay(1);
            shell.run("signing-key retire -c c").code == Some(0)
        });
    }
    site.pay(1);
    back_up(&site);
    site.copy("c/trust.json", "published.json");
    shell.run("backup b --verify --trust published.json").succeeds();
    shell.run("backup early --verify --trust published.json").fails_with("earlier-trust/");
    damage(&site, "b/kept/snapshots/000000/000/000/part-000000");
    shell.run("backup b --verify --trust published.json").fails_with("cannot be used");
}

/// With `--lost` it was refused for its sound anchor, and without for its silent store.
#[test]
fn a_store_that_is_gone_for_good_is_replaced_though_its_anchor_is_sound() {
    for flags in ["--anchor apart", ""] {
        let site = Site::running(&format!("{ALONE} --store first --anchor apart"));
        let shell = &site.shell;
        site.pay(2);
        site.wait_until_stored();
        site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
        let line = format!("anchor found -c c --lost --gone first --store second {flags}");
        shell.run(&line).fails_with("the anchor is not lost");
        fs::remove_dir_all(shell.path("first")).unwrap();
        // A missing folder would be waited for.
        shell.write("first", "not a folder");
        shell.run(&line).succeeds();
        site.nodes().iter().for_each(|name| site.start(name));
        site.assert_sound();
        site.wait_until_stored();
    }
}

/// The history was once copied only before the old anchor was closed.
#[test]
fn a_move_takes_along_what_was_confirmed_while_it_copied() {
    let site = Site::running(ALONE);
    let shell = &site.shell;
    site.pay(60);
    site.stop("ledger-1", Signal::TERM);
    let mut moving = shell.start("anchor found -c c --store next");
    while !shell.path("next/kept").exists() && moving.is_running() {
        sleep(Duration::from_millis(1));
    }
    moving.signal(Signal::STOP);
    // A busy machine may have let it get too far for the ledger to start.
    let is_in_time = !shell.path("next/forever/policy").exists();
    if is_in_time {
        site.start("ledger-1");
        site.pay(1);
        shell.run("pin -c c --batch 61").succeeds();
        site.stop("ledger-1", Signal::TERM);
    }
    moving.signal(Signal::CONT);
    assert_eq!(moving.wait(), Some(0));
    let pins = shell.run("pins -c c --offline --json").json(0)["pins"].clone();
    assert_eq!(pins[0]["batch"] == 61, is_in_time);
}

/// It was once called no backup, for want of a folder's marker.
#[test]
fn a_backup_that_was_downloaded_from_a_bucket_is_read_as_it_is() {
    let site = Site::running(ALONE);
    let shell = &site.shell;
    site.pay(1);
    shell.run("backup -c c b").succeeds();
    fs::remove_file(shell.path("b/ROOTBOOK-STORE")).unwrap();
    assert_eq!(shell.run("backup --verify b --json").json(0)["batch"], 1);
    site.stop("ledger-1", Signal::TERM);
    fs::remove_dir_all(shell.path("c/ledger-1/data")).unwrap();
    for folder in ["recent", "kept", "forever"] {
        fs::remove_dir_all(shell.path(&format!("c/store/{folder}"))).unwrap();
    }
    assert_eq!(shell.run("restore -c c b --absent auditor-1 --json").json(0)["batch"], 1);
    assert!(!shell.path("b/ROOTBOOK-STORE").exists());
}

#[test]
fn a_restore_says_when_the_store_can_no_longer_bring_its_backup_up_to_date() {
    const ADVICE: &str = "take later backups in an empty place";
    let site = Site::running(ALONE);
    let shell = &site.shell;
    site.pay(1);
    // A refill gives back only the last, and so makes other editions.
    for years in 8..=10 {
        shell.run(&format!("retention -c c --keep {years}years")).succeeds();
    }
    shell.run("backup -c c b").succeeds();
    site.stop("ledger-1", Signal::TERM);
    for folder in ["recent", "kept", "forever"] {
        fs::remove_dir_all(shell.path(&format!("c/store/{folder}"))).unwrap();
    }
    shell.run("anchor found -c c --lost").succeeds();
    assert!(shell.run("restore -c c b --absent auditor-1").succeeds().contains(ADVICE));
    site.start("ledger-1");
    site.wait_until_level();
    shell.run("backup -c c b").fails_with("in an empty place");
    shell.run("backup -c c new").succeeds();
    site.stop("ledger-1", Signal::TERM);
    assert!(!shell.run("restore -c c new --absent auditor-1").succeeds().contains(ADVICE));
}

/// It once stayed at 0 without a backup, as after a lost store, so no alert could fire for a bucket.
#[test]
fn the_backups_age_grows_in_a_store_that_has_had_none() {
    let site = Site::running(ALONE);
    site.shell.run("retention -c c --keep 16s --drop-older").succeeds();
    site.pay(1);
    eventually("it grows", || {
        let metrics = site.metrics("ledger-1");
        let age = metrics.lines().find_map(|it| it.strip_prefix("rootbook_backup_age_seconds "));
        age.unwrap().parse::<f64>().unwrap() > 0.0
    });
}

/// It once named a file that does not exist.
#[test]
fn a_move_says_what_to_do_for_a_server_that_has_no_folder_here() {
    let site = Site::running(ALONE);
    site.stop("ledger-1", Signal::TERM);
    site.stop("prover-1", Signal::TERM);
    site.rename("c/prover-1", "joined");
    let said = site.shell.run("anchor found -c c --store next").succeeds();
    assert!(said.contains("In prover-1's node.toml") && !said.contains("c/prover-1"), "{said}");
}
