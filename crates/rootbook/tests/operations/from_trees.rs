//! The ledger nodes and the relay are lost with batches that were not stored. A proof server has them.

use std::fs;

use rootbook_protocol::{BatchId, BatchNumber, SignedHeader};
use rustix::process::Signal;

use crate::lost_majority::kill;
use crate::shell::{Shell, eventually};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

const RESTORE: &str = "restore -c c --json --absent relay-1,auditor-1 --timeout 3";

fn lose_all_after_batch_1(site: &Site) {
    site.wait_until_level();
    site.wait_until_stored();
    site.lose_ledger("lost");
    kill(site, &["relay-1"]);
    fs::remove_dir_all(site.shell.path("c/relay-1/data")).unwrap();
    site.unstore_after(1);
}

fn go_on(site: &Site) {
    LEDGERS.iter().chain(&["relay-1"]).for_each(|name| site.start(name));
    site.assert_sound();
    site.wait_until_stored();
    site.shell.run("check c --store").succeeds();
}

#[test]
fn the_deltas_of_the_latest_batches_come_back_from_proof_servers_with_key_ranges() {
    let site = Site::running(&SMALL.replace("--provers 1", "--provers 2 --prover-ranges 2"));
    let shell = &site.shell;
    site.pay(1);
    let rows =
        ["ann,ETH,5\nbob,ETH,1\n1001,BTC,1", "1002,BTC,-2\nann,ETH,-5", "bob,ETH,-1\nann,ETH,2"];
    for (id, rows) in (2..).zip(rows) {
        shell.submit(BatchId(id), &format!("kim,BTC,1\n{rows}")).succeeds();
        site.set_saved(id);
    }
    lose_all_after_batch_1(&site);
    assert_eq!(shell.run("restore -c c --drill --json --timeout 1").json(0)["batch"], 4);
    let said = shell.run(&RESTORE.replace("--json", "--last-saved-id 3")).succeeds();
    assert!(said.contains("batch 4 (") && said.contains("after id 3 were saved too"), "{said}");
    go_on(&site);
    assert!(shell.run("totals -c c --offline --batch 2").succeeds().contains("ETH"));
}

#[test]
fn a_proof_server_that_was_restarted_still_gives_its_latest_batches() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    site.pay(2);
    shell.submit(BatchId(3), "kim,BTC,1\nann,ETH,5\n1002,BTC,-2").succeeds();
    site.set_saved(3);
    lose_all_after_batch_1(&site);
    let is_saved = |batch| shell.path(&format!("c/prover-1/data/last-batches/{batch}")).exists();
    eventually("it has saved them", || is_saved(2) && is_saved(3));
    for signal in [Signal::KILL, Signal::TERM] {
        site.stop("prover-1", signal);
        site.start("prover-1");
        shell.wait_for_node("prover-1", "joining", None);
    }
    assert_eq!(shell.run(RESTORE).json(0)["batch"], 3);
    go_on(&site);
}

/// Nobody can call an auditor, so its batches were once given up.
#[test]
fn an_open_auditors_folder_gives_every_batch_that_the_store_lacks() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    shell.submit(BatchId(1), "kim,BTC,1").succeeds();
    site.stop("prover-1", Signal::KILL);
    fs::remove_dir_all(shell.path("c/prover-1/data")).unwrap();
    site.set_saved(1);
    site.pay(4);
    site.wait_until_stored();
    eventually("it has saved them", || shell.path("c/auditor-1/data/last-batches/5").exists());
    site.lose_ledger("lost");
    kill(&site, &["relay-1", "auditor-1"]);
    fs::remove_dir_all(shell.path("c/relay-1/data")).unwrap();
    site.unstore_after(1);

    let restore = RESTORE.replace("relay-1,", "relay-1,prover-1,");
    site.rename("c/auditor-1/data/last-batches", "elsewhere");
    shell.run(&restore).fails_with("copy its data/last-batches");
    site.rename("elsewhere", "c/auditor-1/data/last-batches");
    // A bad bit in the header of another follower's copy must not hide the sound one.
    let mut damaged = fs::read(shell.path("c/auditor-1/data/last-batches/3")).unwrap();
    damaged[4 + SignedHeader::BYTES - 1] ^= 1;
    fs::create_dir_all(shell.path("c/prover-1/data/last-batches")).unwrap();
    shell.write("c/prover-1/data/last-batches/3", damaged);
    assert_eq!(shell.run(&restore).json(0)["batch"], 5);
    ["prover-1", "auditor-1"].iter().for_each(|name| site.start(name));
    go_on(&site);
}

/// A new anchor knows of no batch, and to sign these again would fork the history.
#[test]
fn copied_last_batches_are_not_passed_over_when_the_anchor_is_lost_too() {
    let site = Site::running(&format!("{SMALL} --anchor apart"));
    let shell = &site.shell;
    site.pay(4);
    site.wait_until_stored();
    eventually("it has saved them", || shell.path("c/auditor-1/data/last-batches/4").exists());
    site.lose_ledger("lost");
    kill(&site, &["relay-1", "prover-1", "auditor-1"]);
    site.rename("c/auditor-1/data/last-batches", "copied");
    for gone in ["c/relay-1/data", "c/prover-1/data", "c/auditor-1/data", "apart"] {
        fs::remove_dir_all(shell.path(gone)).unwrap();
    }
    fs::remove_file(shell.path("c/exchange/seen")).unwrap();
    site.unstore_after(1);
    fs::create_dir(shell.path("c/auditor-1/data")).unwrap();
    site.rename("copied", "c/auditor-1/data/last-batches");
    shell.run("anchor found -c c --lost --gone apart --anchor second").succeeds();

    // The drill once went by the anchor alone.
    assert_eq!(shell.run("restore -c c --drill --timeout 1 --json").json(0)["batch"], 4);
    shell.run("restore -c c --timeout 1").fails_with("No relay is up");
    let restore = RESTORE.replace("relay-1,", "relay-1,prover-1,");
    site.rename("c/auditor-1/data/last-batches/2", "second-batch");
    shell.run(&restore).fails_with("auditor-1's data/last-batches knows of batch 4");
    site.rename("second-batch", "c/auditor-1/data/last-batches/2");
    let last = "c/auditor-1/data/last-batches/4";
    let sound = fs::read(shell.path(last)).unwrap();
    let mut damaged = sound.clone();
    damaged[4 + SignedHeader::BYTES - 1] ^= 1;
    shell.write(last, damaged);
    shell.run(&restore).fails_with("auditor-1's data/last-batches knows of batch 4");
    shell.write(last, sound);
    assert_eq!(shell.run(&restore).json(0)["batch"], 4);
}

#[test]
fn behind_a_gap_the_entries_come_from_a_proof_server_and_the_headers_from_an_auditor() {
    let shell = Shell::with_cluster(SMALL);
    shell.configure("prover-1", "[settings.replica.store]\nretained_versions = 3");
    let site = Site::run_by(THIS_BUILD, shell);
    let shell = &site.shell;
    site.pay(7);
    lose_all_after_batch_1(&site);
    site.lose_last_batches();
    shell.run(RESTORE).fails_with("give up the history of batches 2 to 4 with --accept-gap");

    let accepting = format!("{RESTORE} --accept-gap");
    site.rename("c/auditor-1/data/headers", "headers");
    shell.run(&accepting).fails_with("nobody shows the header of batch 2");
    site.rename("headers", "c/auditor-1/data/headers");
    assert_eq!(shell.run(&accepting).json(0)["batch"], 7);
    go_on(&site);
    assert_eq!(shell.submit(BatchId(3), "kim,BTC,1").json(0)["batch"], 3);
    for batch in [1, 5, 6] {
        shell.run(&format!("totals -c c --offline --batch {batch}")).succeeds();
    }
    shell.run("backup -c c b").succeeds();
    shell.run("restore -c c --drill b").succeeds();
}

#[test]
fn a_proof_server_that_lags_only_shortens_the_gap() {
    let shell = Shell::with_cluster(&SMALL.replace("--provers 1", "--provers 2"));
    shell.configure("prover-1", "[settings.replica.store]\nretained_versions = 3");
    let site = Site::run_by(THIS_BUILD, shell);
    let shell = &site.shell;
    site.pay(2);
    site.wait_until_level();
    // The relay's restart ends the stream, whose later batches would wait in the socket.
    site.signal("prover-2", Signal::STOP);
    for name in LEDGERS.into_iter().chain(["relay-1"]) {
        site.stop(name, Signal::KILL);
        site.start(name);
        shell.wait_for_node(name, "ready", None);
    }
    site.pay(5);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(7)));
    site.lose_ledger("lost");
    kill(&site, &["relay-1"]);
    site.unstore_after(1);
    site.lose_last_batches();
    site.signal("prover-2", Signal::CONT);
    shell.run(RESTORE).fails_with("give up the history of batches 3 to 4 with --accept-gap");
}
