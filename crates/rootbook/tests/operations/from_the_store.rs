//! Restores with no server left, drills, and backups as copies of the store.

use std::fs;
use std::io::Write;
use std::ops::RangeInclusive;

use rootbook_objects::S3Server;
use rootbook_protocol::BatchId;
use rustix::process::Signal;
use serde_json::json;

use crate::backup::{back_up, damage, tool, with_stale_backup};
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

const SERVERS: [&str; 5] = ["ledger-1", "ledger-2", "ledger-3", "relay-1", "prover-1"];
const PAYMENT: &str = "account,asset,change\nkim,BTC,1\n";

/// As [`Site::pay`] does, but through one process.
pub fn stream(site: &Site, ids: RangeInclusive<u64>) {
    let (stream, mut input) =
        site.shell.start_piped(&format!("stream -c c --after {} --json", site.saved()));
    let row = json!({ "account": "kim", "asset": "BTC", "change": "1" });
    for id in ids.clone() {
        let close = json!({ "close": id, "rows": 1 });
        writeln!(input, "{}\n{row}\n{close}", json!({ "open": id })).unwrap();
    }
    for _ in ids.clone() {
        while !stream.next_line().contains("\"saved\"") {}
    }
    site.set_saved(*ids.end());
}

fn wipe(site: &Site, names: &[impl AsRef<str>]) {
    names.iter().for_each(|name| _ = site.stop(name.as_ref(), Signal::KILL));
    for name in names {
        fs::remove_dir_all(site.shell.path(&format!("c/{}/data", name.as_ref()))).unwrap();
    }
}

fn assert_proves(site: &Site, batch: u64) {
    let receipt = site.shell.run(&format!("prove -c c kim BTC --batch {batch}"));
    assert_eq!(receipt.json(0)["balance"], batch.to_string());
    site.shell.pipe(&receipt.stdout, "verify - --trust c/trust.json").succeeds();
}

fn on_a_bucket(server: &S3Server) -> Site {
    let mut shell = Shell::new();
    shell.set_variables(server.variables());
    let flags = format!("{SMALL} --store {} --base-port {}", server.location("main"), own_ports());
    shell.run(&format!("init c --genesis books.csv {flags}")).succeeds();
    Site::run_by(THIS_BUILD, shell)
}

/// A pin for seven years once went with the servers' disks.
#[test]
fn with_every_disk_lost_the_store_gives_back_the_ledger_its_holds_and_old_receipts() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    stream(&site, 1..=140);
    shell.run("pin -c c --batch 2 --keep 7years").succeeds();
    site.wait_until_stored();
    eventually("its cosignature is stored", || {
        shell.run("prove -c c kim BTC --batch 2 --offline").code == Some(0)
    });
    let root = shell.run("status -c c --json").json(0)["root"].clone();
    let nodes = site.nodes();
    wipe(&site, &nodes);

    // A copy's store may be from any time, so there the silent must be named.
    site.copy("c", "copy");
    shell.run("restore -c copy --timeout 1").fails_with("no answer from");
    let restored = shell.run("restore -c c --absent auditor-1,prover-1,relay-1 --json").json(0);
    assert_eq!(
        [&restored["batch"], &restored["id"], &restored["root"]],
        [&json!(140), &json!(140), &root]
    );
    shell.run("check c").succeeds();
    fs::remove_file(shell.path("c/exchange/seen")).unwrap();
    nodes.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    assert_eq!(shell.run("pins -c c --json").json(0)["pins"][0]["batch"], 2);
    [2, 41, 140].into_iter().for_each(|batch| assert_proves(&site, batch));
    assert_eq!(shell.submit(BatchId(3), "kim,BTC,1").json(0)["batch"], 3);
    site.assert_sound();

    site.pay(1);
    let statement = shell.run("statement -c c kim --from-batch 2");
    let changes = statement.json(0)["changes"].as_array().unwrap().clone();
    let lines = changes.iter().map(|line| json!([line["batch"], line["balance"]]));
    assert!(lines.eq((3..=site.saved()).map(|batch| json!([batch, batch.to_string()]))));
    shell.pipe(&statement.stdout, "verify - --trust c/trust.json").succeeds();
}

/// Such a batch once needed the file that was submitted.
#[test]
fn a_batch_that_no_follower_got_outlives_the_ledgers_disks() {
    let site = Site::running(SMALL);
    let followers = ["relay-1", "prover-1", "auditor-1"];
    followers.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    site.pay(2);
    site.wait_until_stored();
    wipe(&site, &LEDGERS);
    followers.iter().for_each(|name| site.start(name));
    assert_eq!(site.shell.run("restore -c c --json").json(0)["batch"], 2);
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

#[test]
fn on_a_stopped_machine_each_followers_disk_shows_that_the_store_went_back() {
    let site = Site::running(SMALL);
    site.snapshot_store();
    site.pay(2);
    site.wait_until_level();
    let followers = ["relay-1", "prover-1", "auditor-1"];
    followers.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    wipe(&site, &LEDGERS);
    site.put_store_back();
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    site.lose_last_batches();
    followers.iter().for_each(|name| site.rename(&format!("c/{name}/data"), name));
    let restore = format!("restore -c c --absent {}", followers.join(","));
    for name in &followers[1..] {
        site.rename(name, &format!("c/{name}/data"));
        site.shell.run(&restore).fails_with(&format!("{name} knows of batch 2"));
        site.rename(&format!("c/{name}/data"), name);
    }
    site.rename("relay-1", "c/relay-1/data");
    assert_eq!(
        site.shell.run("restore -c c --absent auditor-1,prover-1 --json").json(0)["batch"],
        2
    );
    site.rename("auditor-1", "c/auditor-1/data");
    site.nodes().iter().for_each(|name| site.start(name));
    site.assert_sound();
}

/// Each of these once restored to batch 6 unasked, and batch 7 then got a second header.
#[test]
fn emptied_disks_must_be_named_whatever_became_of_seen() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    site.pay(1);
    let early_seen = shell.read("c/exchange/seen");
    stream(&site, 2..=6);
    site.wait_until_level();
    site.wait_until_stored();
    site.stop("prover-1", Signal::TERM);
    site.snapshot_store();
    tool(&site, "cp", &["-a", "c/exchange", "old-exchange"]);
    site.pay(1);
    site.wait_until_level();
    wipe(&site, &["ledger-1", "ledger-2", "ledger-3", "relay-1", "auditor-1"]);
    site.put_store_back();
    let asks_for = |names: &str| {
        shell.run("restore -c c --timeout 1").fails_with(&format!("add --absent {names}"));
    };

    // Only `seen` was put back, onto a file that is older than the copy.
    tool(&site, "cp", &["-a", "old-exchange/seen", "c/exchange/seen"]);
    asks_for("auditor-1");

    // A follower that had stopped early is level with the old store.
    fs::remove_file(shell.path("c/exchange/seen")).unwrap();
    asks_for("auditor-1");
    fs::remove_dir_all(shell.path("c/prover-1/data")).unwrap();
    asks_for("auditor-1,prover-1,relay-1");

    // The exchange went on from another copy of its folder.
    shell.write("c/exchange/seen", early_seen);
    asks_for("auditor-1");

    // Its folder was put back with the store.
    for flag in ["-a", "-R"] {
        fs::remove_dir_all(shell.path("c/exchange")).unwrap();
        tool(&site, "cp", &[flag, "old-exchange", "c/exchange"]);
        asks_for("auditor-1");
    }
}

/// A volume's snapshot puts back the store and `seen` with their times, so no file shows it.
#[test]
fn emptied_disks_must_be_named_though_seen_is_level_with_the_store() {
    for (flags, emptied) in [
        (SMALL.to_owned(), "auditor-1,prover-1,relay-1"),
        (SMALL.replace("--auditors 1", "--auditors 0"), "prover-1,relay-1"),
    ] {
        let site = Site::running(&flags);
        site.pay(1);
        site.wait_until_stored();
        wipe(&site, &site.nodes());
        site.shell.run("restore -c c").fails_with(&format!("add --absent {emptied}"));
        site.shell.run(&format!("restore -c c --absent {emptied}")).succeeds();
        site.nodes().iter().for_each(|name| site.start(name));
        site.assert_sound();
    }
}

/// The new anchor knows of no batch, so nothing shows how old the backup is.
#[test]
fn emptied_disks_do_not_vouch_for_a_backup_when_the_store_is_lost_too() {
    let site = with_stale_backup();
    wipe(&site, &site.nodes());
    fs::remove_dir_all(site.shell.path("c/store")).unwrap();
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    site.shell.run("anchor found -c c --lost").succeeds();
    let names = "auditor-1,prover-1,relay-1";
    site.shell.run("restore -c c b --timeout 1").fails_with(&format!("add --absent {names}"));
    let said = site.shell.run(&format!("restore -c c b --absent {names}")).succeeds();
    assert!(said.contains(&format!("rootbook dismiss -c c {names}")), "{said}");
}

/// One that was 1,720 batches old was once refused.
#[test]
fn an_old_backup_and_the_files_since_refill_a_lost_store() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    let servers = ["ledger-1", "relay-1", "prover-1"];
    let shell = &site.shell;
    site.pay(1);
    shell.run("pin -c c --batch 1 --keep 7years").succeeds();
    back_up(&site);
    stream(&site, 2..=1721);
    site.wait_until_level();
    wipe(&site, &servers);
    // The auditor keeps every delta until it has heard that the store has packed it.
    site.lose_last_batches();
    // Only the anchor is left, as when it has a bucket of its own.
    for folder in ["recent", "kept", "forever"] {
        fs::remove_dir_all(shell.path(&format!("c/store/{folder}"))).unwrap();
    }
    shell.run("restore -c c").fails_with("Name a backup");
    shell
        .run("restore -c c b --absent prover-1,relay-1")
        .fails_with("the last 1720 batches (all after id 1)");
    assert!(!shell.path("c/store/kept").exists());

    shell.write("pay.csv", PAYMENT);
    let line = format!(
        "restore -c c b --absent prover-1,relay-1 --json{}",
        " --batch pay.csv".repeat(1720)
    );
    assert_eq!(shell.run(&line).json(0)["batch"], 1721);
    shell.run("backup -c c b --offline --last-saved-id 1721").succeeds();
    assert_eq!(shell.run("backup b --verify --json").json(0)["batch"], 1721);
    servers.iter().for_each(|name| site.start(name));
    site.assert_sound();
    assert_eq!(shell.run("pins -c c --json").json(0)["pins"][0]["batch"], 1);
}

#[test]
fn a_backup_mends_what_the_store_has_damaged() {
    let site = Site::running(SMALL);
    site.pay(3);
    back_up(&site);
    let nodes = site.nodes();
    wipe(&site, &nodes);
    damage(&site, "c/store/kept/snapshots/000000/000/000/part-000000");
    damage(&site, "c/store/recent/batches/000000/000/003");
    site.shell
        .run("restore -c c --absent auditor-1,prover-1,relay-1")
        .fails_with("knows of batch 3");
    site.shell.run("restore -c c b --no-data --absent auditor-1,prover-1,relay-1").succeeds();
    fs::remove_dir_all(site.shell.path("b")).unwrap();
    nodes.iter().for_each(|name| site.start(name));
    site.assert_sound();
    assert_eq!(site.shell.run("restore -c c --drill --json").json(0)["batch"], 4);
}

/// Nothing else needs that edition, but the restore once stopped at it.
#[test]
fn a_backup_serves_though_the_store_has_damaged_the_old_edition_at_which_it_ends() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    site.pay(2);
    shell.run("pin -c c --batch 1 --keep 7years").succeeds();
    back_up(&site);
    shell.run("pin -c c --batch 2 --keep 7years").succeeds();
    wipe(&site, &LEDGERS);
    let editions = tool(&site, "find", &["b/forever/policy", "-type", "f", "-printf", "%P\n"]);
    let last = editions.lines().max().unwrap().split('.').next().unwrap();
    let copies = format!("c/store/forever/policy/{last}*");
    let copies = tool(&site, "find", &["c/store", "-path", &copies]);
    assert_ne!(copies, "");
    copies.lines().for_each(|copy| damage(&site, copy));

    assert_eq!(shell.run("restore -c c b --json").json(0)["batch"], 2);
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
    assert_eq!(shell.run("pins -c c --json").json(0)["pins"].as_array().unwrap().len(), 2);
}

#[test]
fn each_worker_fetches_its_own_range_when_the_restore_has_left_it_out() {
    let site = Site::running(&format!("{SMALL} --ledger-ranges 2"));
    stream(&site, 1..=110);
    site.wait_until_stored();
    let nodes = site.nodes();
    wipe(&site, &nodes);
    site.shell.run("restore -c c --no-data --absent auditor-1,prover-1,relay-1").succeeds();
    assert_eq!(tool(&site, "find", &["c", "-name", "*.segment"]), "");
    nodes.iter().for_each(|name| site.start(name));
    site.assert_sound();
    let mut segments = site.shell.list("c/ledger-2-worker-2/data/segments");
    segments.retain(|name| name.ends_with(".segment"));
    assert_eq!(segments, ["slice-002.segment", "slice-003.segment"]);
}

#[test]
fn a_drill_reaches_the_root_beside_a_running_ledger_and_changes_nothing() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    site.pay(1);
    back_up(&site);
    site.under_load(|| _ = shell.run("restore -c c --drill").succeeds());
    site.wait_until_stored();
    let said = shell.run("restore -c c --drill b").succeeds();
    assert!(said.contains("The backup alone reaches batch 1."), "{said}");
    let root = shell.run("status -c c --json").json(0)["root"].clone();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.unstore_after(site.saved() - 1);
    site.lose_last_batches();
    shell.write("pay.csv", PAYMENT);

    let listing = || tool(&site, "find", &["c", "b", "-printf", "%p %s %T@\n"]);
    let before = listing();
    for backup in ["", " b"] {
        let line = format!("restore -c c --drill --timeout 1{backup}");
        shell.run(&line).fails_with(&format!("the files (id {})", site.saved()));
        assert_eq!(shell.run(&format!("{line} --json --batch pay.csv")).json(0)["root"], root);
    }
    assert_eq!(listing(), before);
    for (place, backup) in [("b", " b"), ("c/store", "")] {
        damage(&site, &format!("{place}/kept/snapshots/000000/000/000/part-000000"));
        shell
            .run(&format!("restore -c c --drill --batch pay.csv{backup}"))
            .fails_with("no sound copy");
    }
}

#[test]
fn a_backup_that_follows_takes_each_batch_and_the_metrics_know_of_it() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    let says =
        |line| eventually(line, || LEDGERS.iter().all(|name| site.metrics(name).contains(line)));
    says("rootbook_backup_missing 1");
    let following = shell.start("backup -c c b --follow");
    assert!(following.next_line().contains("holds batch 0"));
    says("rootbook_backup_missing 0");
    for _ in 0..2 {
        site.pay(2);
        eventually("it has them", || {
            shell.run("backup b --verify --json").json(0)["batch"] == site.saved()
        });
        SERVERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
        SERVERS.iter().for_each(|name| site.start(name));
        site.wait_until_level();
    }
    says("rootbook_backup_missing 0");
    assert_eq!(following.stop(Signal::TERM), Some(0));
}

#[test]
fn a_ledger_is_restored_from_its_bucket_and_then_from_a_second_one_into_a_third() {
    let server = S3Server::start();
    let site = on_a_bucket(&server);
    let shell = &site.shell;
    let nodes = site.nodes();
    site.pay(3);
    site.wait_until_stored();
    wipe(&site, &nodes);
    assert_eq!(shell.run("restore -c c --json").json(0)["batch"], 3);
    nodes.iter().for_each(|name| site.start(name));
    site.assert_sound();

    let second = server.location("second");
    shell.run(&format!("backup -c c {}", server.location("main"))).fails_with("a ledger's store");
    shell.run(&format!("backup -c c {second}")).succeeds();
    assert_eq!(shell.run(&format!("backup {second} --verify --json")).json(0)["batch"], 4);
    site.assert_sound();
    wipe(&site, &LEDGERS);
    // The files now name a prefix that has nothing.
    for file in SERVERS
        .map(|it| format!("c/{it}/node.toml"))
        .iter()
        .chain([&"c/exchange/store.toml".into()])
    {
        shell.write(file, shell.read(file).replace("/main", "/gone"));
    }
    shell.run(&format!("anchor found -c c --lost --store {}", server.location("third"))).succeeds();
    assert_eq!(shell.run(&format!("restore -c c {second} --json")).json(0)["batch"], 5);
    SERVERS[3..].iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    SERVERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
    assert_eq!(shell.run("restore -c c --drill --json").json(0)["batch"], 6);
}
