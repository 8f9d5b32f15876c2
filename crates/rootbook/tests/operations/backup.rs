//! Backups, and every way in which a restore could sign a second header for a batch.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;
use std::process::Command;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::Value;

use crate::shell::{Ran, Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site};

pub fn back_up(site: &Site) -> BatchNumber {
    BatchNumber(site.shell.run("backup -c c b --json").json(0)["batch"].as_u64().unwrap())
}

pub fn restore(site: &Site, flags: &str) -> Ran {
    site.shell.run(&format!("restore -c c b --json {flags}"))
}

/// A backup of batch 1, and a cluster that is level at batch 3.
pub fn with_stale_backup() -> Site {
    let site = Site::running(SMALL);
    site.pay(1);
    assert_eq!(back_up(&site), 1);
    site.pay(2);
    site.wait_until_level();
    site
}

pub fn resume(site: &Site, flags: &str) {
    assert_eq!(restore(site, flags).json(0)["batch"], site.saved());
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

#[test]
fn a_backup_under_load_is_brought_up_to_date_and_checked_offline() {
    let site = Site::running(SMALL);
    let mut first = 0;
    site.under_load(|| first = back_up(&site).0);
    let second = back_up(&site);
    assert!(first < second.0 && second == site.saved());
    let root = site.shell.run("status -c c --json").json(0)["root"].clone();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    let shell = &site.shell;
    assert_eq!(shell.run("backup b --verify --trust c/trust.json --json").json(0)["root"], root);
    shell.run("backup -c c b").fails_with("no ledger node answers");
    shell.run("backup -c c c/ledger-1").fails_with("a node's folder");

    let other = Shell::with_cluster(SMALL);
    shell.write("other.json", other.read("c/trust.json"));
    shell.run("backup b --verify --trust other.json").fails_with("another ledger");
    shell
        .run(&format!("backup b --verify -c {}", other.path("c").display()))
        .fails_with("another ledger");
    let files =
        tool(&site, "find", &["b/recent", "b/kept/snapshots", "b/forever/assets", "-type", "f"]);
    for file in files.lines() {
        damage(&site, file);
        shell.run("backup b --verify").fails_with("cannot be used");
        damage(&site, file);
    }
    fs::remove_file(shell.path("b/kept/snapshots/000000/000/000/part-000000")).unwrap();
    shell.run("backup b --verify").fails_with("missing");
}

#[test]
fn a_stale_backup_catches_up_from_the_relay_each_time_it_is_restored() {
    let site = with_stale_backup();
    let receipt = site.shell.run("prove -c c kim BTC").succeeds();
    for old in ["first", "second"] {
        site.lose_ledger(old);
        site.unstore_after(1);
        resume(&site, "");
    }
    // Ids that were saved before are still known, with their rows.
    assert_eq!(site.shell.submit(BatchId(2), "kim,BTC,1").json(0)["batch"], 2);
    assert_eq!(site.shell.submit(BatchId(2), "kim,BTC,7").json(1)["outcome"], "rejected");
    site.shell.pipe(&receipt, "verify - --trust c/trust.json").succeeds();
}

#[test]
fn a_split_ledger_is_backed_up_and_restored_with_each_part_where_it_belongs() {
    let site = Site::running(&format!("{SMALL} --ledger-ranges 2"));
    site.pay(1);
    assert_eq!(back_up(&site), 1);
    site.pay(2);
    site.wait_until_level();
    let workers = LEDGERS.map(|head| [1, 2].map(|number| format!("{head}-worker-{number}")));
    let (outliving, lost) = workers.as_flattened().split_first().unwrap();
    site.lose_ledger("old");
    site.unstore_after(1);
    for name in lost {
        site.stop(name, Signal::KILL);
        site.rename(&format!("c/{name}"), &format!("old/{name}"));
    }
    restore(&site, "").fails_with("ledger-1-worker-1 is still running");
    site.stop(outliving, Signal::KILL);

    assert_eq!(restore(&site, "").json(0)["batch"], 3);
    let list = |folder: &str| site.shell.list(&format!("c/{folder}"));
    assert_eq!(list("ledger-2-worker-2/data/segments"), ["slice-002.segment", "slice-003.segment"]);
    assert!(!list("ledger-2/data").contains(&"segments".into()));
    assert!(
        list("ledger-2-worker-2").iter().all(|name| name != "secret" && !name.contains("signing"))
    );
    LEDGERS.iter().for_each(|name| site.start(name));
    workers.as_flattened().iter().for_each(|name| site.start(name));
    site.assert_sound();
}

#[test]
fn nothing_is_restored_beside_a_ledger_node_that_runs() {
    let site = with_stale_backup();
    let roster = site.shell.read("c/exchange/roster.toml");
    restore(&site, "").fails_with("the ledger is running");
    ["ledger-1", "ledger-2"].iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    site.shell.wait_for_node("ledger-3", "stale", None);
    restore(&site, "").fails_with("ledger-3 is still running");
    assert_eq!(site.shell.read("c/exchange/roster.toml"), roster);

    // Now only the relay can reach it.
    let address = roster.split("address = ").nth(3).unwrap().lines().next().unwrap();
    let elsewhere = format!("\"127.0.0.1:{}\"", own_ports());
    site.shell.write("c/exchange/roster.toml", roster.replace(address, &elsewhere));
    site.rename("c/ledger-3", "far");
    site.shell.wait_for_node("relay-1", "ready", None);
    restore(&site, "--timeout 2").fails_with("relay-1 hears from it");
    site.shell.write("c/exchange/roster.toml", roster);
    site.stop("ledger-3", Signal::KILL);
    resume(&site, "");
}

#[test]
fn the_old_ledger_comes_back_and_signs_nothing_even_for_an_old_copy_of_the_exchange() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    site.copy("c/admin", "old/admin");
    site.copy("c/exchange", "old/exchange");
    site.copy("c/trust.json", "old/trust.json");
    site.copy("c/store", "old/store");
    restore(&site, "").json(0);
    site.shell.run("restore -c old b").fails_with("restored from another copy");

    let old = LEDGERS.map(|name| format!("../old/{name}"));
    old.iter().for_each(|name| site.start(name));
    eventually("the old ledger has a leader", || {
        let status = site.shell.run("status -c old --json").json(0);
        status["nodes"].as_array().unwrap().iter().any(|node| node["leader"] == true)
    });
    for cluster in ["c", "old"] {
        let line = format!("submit -c {cluster} - --id 4 --timeout 2 --json");
        site.shell.pipe("account,asset,change\neve,BTC,9\n", &line).json(2);
    }
    assert_eq!(site.shell.run("status -c old --json").json(0)["batch"], 3);
    old.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

#[test]
fn a_restore_waits_for_a_relay_that_is_down() {
    let site = with_stale_backup();
    site.stop("relay-1", Signal::TERM);
    site.lose_ledger("old");
    site.unstore_after(1);
    site.lose_provers_tree();
    restore(&site, "--timeout 1").fails_with("no answer from");
    // Giving up on the relay does not give up on the headers that others hold.
    restore(&site, "--timeout 1 --absent relay-1,auditor-1").fails_with("would fork");
    assert!(!site.shell.path("c/ledger-1/data").exists());
    site.start("relay-1");
    resume(&site, "");
}

#[test]
fn a_relay_on_another_machine_must_have_shut_the_old_ledger_out() {
    let site = with_stale_backup();
    site.stop("relay-1", Signal::TERM);
    site.rename("c/relay-1", "far");
    site.start("../far");
    site.wait_until_level();
    site.shell.wait_for_node("relay-1", "ready", Some(BatchNumber(3)));
    site.lose_ledger("old");
    site.shell.wait_for_node("relay-1", "stale", None);
    site.wait_for_followers();
    // With neither, it can check no new roster.
    site.rename("far/control-0.json", "first-record");
    site.shell.write("far/ca.pem", "");
    let refused = restore(&site, "--timeout 3");
    assert!(refused.stderr.contains("relay-1"), "{refused:?}");
    refused.fails_with("Copy ca.pem and each control-N.json");
    site.rename("first-record", "far/control-0.json");
    site.copy("c/exchange/ca.pem", "far/ca.pem");
    resume(&site, "");
    assert_eq!(site.shell.read("far/roster.toml"), site.shell.read("c/exchange/roster.toml"));
}

#[test]
fn a_batch_whose_delta_is_lost_is_never_signed_again_but_can_be_made_from_its_rows() {
    let site = with_stale_backup();
    let followers = ["relay-1", "prover-1"];
    followers.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.pay(1);
    site.lose_ledger("old");
    site.unstore_after(1);
    site.start("relay-1");
    site.start("prover-1");
    site.wait_for_followers();
    restore(&site, "--timeout 4").fails_with("the exchange knows of batch 4");
    site.shell.write("wrong.csv", "account,asset,change\nkim,BTC,2\n");
    restore(&site, "--batch wrong.csv").fails_with("not the rows of batch 4");
    site.shell.write("right.csv", "account,asset,change\nkim,BTC,1\n");
    resume(&site, "--batch right.csv");
}

#[test]
fn an_old_disk_gives_the_batches_that_no_follower_got() {
    let site = with_stale_backup();
    ["relay-1", "prover-1"].iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.pay(2);
    site.shell.wait_for_node("ledger-2", "ready", Some(BatchNumber(5)));
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.unstore_after(1);
    for lost in ["c/ledger-1", "c/ledger-3"] {
        fs::remove_dir_all(site.shell.path(lost)).unwrap();
    }
    ["relay-1", "prover-1"].iter().for_each(|name| site.start(name));
    resume(&site, "");
    assert!(site.shell.path("c/ledger-2/data.old-1").exists());
}

/// A second call undoes it.
pub fn damage(site: &Site, file: &str) {
    let mut bytes = fs::read(site.shell.path(file)).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    site.shell.write(file, bytes);
}

pub fn tool(site: &Site, program: &str, arguments: &[&str]) -> String {
    let ran =
        Command::new(program).args(arguments).current_dir(site.shell.path("")).output().unwrap();
    assert!(ran.status.success());
    String::from_utf8(ran.stdout).unwrap()
}

/// Permissions do not bind the superuser, so this also looks for any change.
#[test]
fn a_read_only_backup_is_checked_and_restored_where_it_lies() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    // Or the store would give all, and the backup never be read.
    fs::remove_dir_all(site.shell.path("c/store/kept/snapshots")).unwrap();
    tool(&site, "chmod", &["-R", "a-w", "b"]);
    let listing = || tool(&site, "find", &["b", "-printf", "%p %s %T@\n"]);
    let before = listing();
    assert_eq!(site.shell.run("backup b --verify --json").json(0)["batch"], 1);
    resume(&site, "");
    assert_eq!(listing(), before);
    let headers = fs::metadata(site.shell.path("c/ledger-1/data/archive/000000000000.headers"));
    assert_eq!(headers.unwrap().mode() & 0o777, 0o600);
    tool(&site, "chmod", &["-R", "u+w", "b"]);
}

/// Batches 4 and 5 are published, and then all is lost but `c/ledger-2`, which has them in its log
/// alone: its archive and checkpoint are written behind. `c/exchange/seen` is of batch 5.
pub fn with_batches_only_in_a_log() -> Site {
    let site = with_stale_backup();
    ["relay-1", "prover-1", "ledger-2"].iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    let config = site.shell.read("c/ledger-2/node.toml");
    site.shell.write("c/ledger-2/node.toml", config + "\n[settings]\ncheckpoint_ms = 3_600_000\n");
    site.copy("c/ledger-2/data/archive", "archive");
    site.snapshot_store();
    site.start("ledger-2");
    site.shell.wait_for_node("ledger-2", "ready", Some(BatchNumber(3)));
    site.pay(2);
    for id in [4, 5] {
        let told = site.shell.run(&format!("outcome -c c --id {id} --json")).json(0);
        site.shell.write(&format!("root-{id}"), told["root"].as_str().unwrap());
    }
    site.shell.wait_for_node("ledger-2", "ready", Some(BatchNumber(5)));
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    for lost in ["c/ledger-1", "c/ledger-3", "c/ledger-2/data/archive"] {
        fs::remove_dir_all(site.shell.path(lost)).unwrap();
    }
    site.rename("archive", "c/ledger-2/data/archive");
    site.put_store_back();
    ["relay-1", "prover-1"].iter().for_each(|name| site.start(name));
    site.wait_for_followers();
    site
}

/// The flags for what the exchange was told of `id`.
pub fn last_saved(site: &Site, id: u64) -> String {
    format!("--last-saved-id {id} --last-saved-root {}", site.shell.read(&format!("root-{id}")))
}

/// A restore once stopped at batch 3, and the next submit got a second header for batch 4.
#[test]
fn an_old_log_gives_the_published_batches_that_nobody_else_knows_of() {
    let site = with_batches_only_in_a_log();
    site.rename("c/exchange/seen", "seen");
    site.rename("c/ledger-2", "disk");
    let line = format!("restore -c c disk --json {}", last_saved(&site, 5));
    site.shell.run(&line.replace("id 5", "id 6")).fails_with("ends at id 5");
    let restored = site.shell.run(&line).json(0);
    assert_eq!(restored["ids_only_in_log"], serde_json::json!([4, 5]));
    // The ledger halts if the header that the exchange was given is not its own.
    site.rename("seen", "c/exchange/seen");
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

/// A leader that dies with a seal that only it has leaves such a log, and `outcome` then says
/// rejected. A restore once applied that batch.
#[test]
fn a_batch_that_only_a_log_holds_is_applied_on_the_operators_word_alone() {
    let site = with_batches_only_in_a_log();
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    let roster = site.shell.read("c/exchange/roster.toml");
    restore(&site, "").fails_with("only ledger-2's log holds the ids 4, 5");
    assert_eq!(site.shell.read("c/exchange/roster.toml"), roster);
    let restored = restore(&site, &last_saved(&site, 4)).json(0);
    assert_eq!((&restored["id"], &restored["ids_only_in_log"]), (&4.into(), &vec![4].into()));
    LEDGERS.iter().for_each(|name| site.start(name));
    assert_eq!(site.shell.run("outcome -c c --id 5 --json").json(1)["outcome"], "rejected");
}

/// A folder from 0.3.0 has no `secret-check`, and the next batch once got a wrong root.
#[test]
fn a_restore_holds_the_secret_against_the_signed_history() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    for check in ["c/exchange/secret-check", "c/exchange/secret-ledger"] {
        fs::remove_file(site.shell.path(check)).unwrap();
    }
    let (secret, roster) =
        (site.shell.read("c/exchange/secret"), site.shell.read("c/exchange/roster.toml"));
    site.shell.write("c/exchange/secret", format!("1{}", &secret[1..]));
    restore(&site, "").fails_with("exchange/secret is not this ledger's secret");
    assert_eq!(site.shell.read("c/exchange/roster.toml"), roster);
    site.shell.write("c/exchange/secret", secret);
    resume(&site, "");
}

/// Users may hold receipts that it cosigned before it lost its disk.
#[test]
fn a_restore_does_not_take_an_emptied_auditor_for_one_that_is_behind() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    site.stop("auditor-1", Signal::KILL);
    site.rename("c/auditor-1/data", "forgotten");
    site.start("auditor-1");
    site.shell.wait_for_node("auditor-1", "joining", None);
    restore(&site, "--timeout 1").fails_with("an empty disk on auditor-1");
    assert_eq!(restore(&site, "--absent auditor-1").json(0)["batch"], site.saved());
    // Nor does the restored ledger, until it is told.
    LEDGERS.iter().for_each(|name| site.start(name));
    let awaits_it = |node: &Value| {
        let detail = node["detail"].as_str().unwrap_or_default();
        node["state"] == "joining" && detail.ends_with(": an empty disk on auditor-1")
    };
    eventually("each awaits it alone", || site.status().iter().take(3).all(awaits_it));
    site.shell.run("dismiss -c c auditor-1").succeeds();
    site.assert_sound();
}

/// `data/` was once renamed, which fails for a mount point, and leaves a link's volume behind.
#[test]
fn a_restore_keeps_each_nodes_data_on_its_volume() {
    let site = with_stale_backup();
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    // Another file system, the same one, and one that is new.
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    let volumes = [elsewhere.path().join("one"), site.shell.path("two"), site.shell.path("three")];
    for (name, volume) in LEDGERS.iter().zip(&volumes) {
        let data = site.shell.path(&format!("c/{name}/data"));
        fs::create_dir_all(volume.join("lost+found")).unwrap();
        if *name != "ledger-3" {
            tool(&site, "cp", &["-R", &format!("c/{name}/data/."), volume.to_str().unwrap()]);
        }
        fs::remove_dir_all(&data).unwrap();
        symlink(volume, data).unwrap();
    }
    site.rename("three", "unmounted");
    let roster = site.shell.read("c/exchange/roster.toml");
    restore(&site, "").fails_with("cannot reach c/ledger-3/data");
    assert_eq!(site.shell.read("c/exchange/roster.toml"), roster);
    site.rename("unmounted", "three");

    resume(&site, "");
    for (name, volume) in LEDGERS.iter().zip(&volumes) {
        assert_eq!(fs::read_link(site.shell.path(&format!("c/{name}/data"))).unwrap(), *volume);
        assert!(volume.join("raft").is_dir() && volume.join("lost+found").is_dir());
    }
    let is_kept = |place: &Path| place.join("data.old-1/raft").is_dir();
    assert!(is_kept(&volumes[0]) || is_kept(&site.shell.path("c/ledger-1")));
    assert!(is_kept(&site.shell.path("c/ledger-2")));
}

#[test]
fn an_old_log_gives_the_deltas_of_batches_that_the_exchange_knows_of_unless_it_is_damaged() {
    let site = with_batches_only_in_a_log();
    let checkpoint = site.shell.path("c/ledger-2/data/raft/checkpoint");
    let sound = fs::read(&checkpoint).unwrap();
    fs::write(&checkpoint, &sound[1..]).unwrap();
    restore(&site, "").fails_with("ledger-2's log is damaged");
    restore(&site, "--accept-damaged-log --timeout 3").fails_with("the exchange knows of batch 5");
    fs::write(&checkpoint, sound).unwrap();
    resume(&site, "--timeout 4");
}

#[test]
fn an_old_log_whose_seals_were_superseded_adds_nothing() {
    let site = with_batches_only_in_a_log();
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    site.rename("c/ledger-2", "disk");
    assert_eq!(restore(&site, "").json(0)["batch"], 3);
    LEDGERS.iter().for_each(|name| site.start(name));
    let root = site.shell.submit(BatchId(4), "kim,BTC,9").json(0)["root"].clone();
    site.shell.wait_for_node("relay-1", "ready", Some(BatchNumber(4)));
    site.lose_ledger("old");
    let restored = site.shell.run("restore -c c disk --json").json(0);
    assert_eq!((&restored["batch"], &restored["root"]), (&4.into(), &root));
}

/// A proof server that has no source cannot rebuild its tree, so its status names no batch.
#[test]
fn a_proof_server_that_has_restarted_still_holds_a_restore_to_its_header() {
    let site = with_stale_backup();
    ["relay-1", "prover-1"].iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    site.lose_ledger("old");
    site.unstore_after(1);
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    site.lose_last_batches();
    site.start("prover-1");
    site.shell.wait_for_node("prover-1", "joining", None);
    restore(&site, "--timeout 2 --absent relay-1,auditor-1")
        .fails_with("prover-1 knows of batch 3");
}

/// A batch that is sent again after a failover has the root of the voided seal, and another time.
#[test]
fn a_voided_seal_is_not_signed_because_a_proof_server_has_its_root() {
    let site = with_batches_only_in_a_log();
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    site.rename("c/ledger-2", "disk");
    assert_eq!(restore(&site, "").json(0)["batch"], 3);
    LEDGERS.iter().for_each(|name| site.start(name));
    site.shell.submit(BatchId(4), "kim,BTC,1").json(0);
    site.shell.wait_for_node("prover-1", "ready", Some(BatchNumber(4)));
    site.stop("relay-1", Signal::KILL);
    site.lose_ledger("old");
    site.unstore_after(1);
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    site.lose_provers_tree();
    let line = "restore -c c disk --json --timeout 2 --absent relay-1,auditor-1";
    site.shell.run(line).fails_with("prover-1 knows of batch 4");
}

/// A halted auditor shows a relay its header only in its reports.
#[test]
fn a_voided_seal_is_not_signed_because_an_auditor_has_its_root() {
    let site = with_batches_only_in_a_log();
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    site.rename("c/ledger-2", "disk");
    assert_eq!(restore(&site, "").json(0)["batch"], 3);
    LEDGERS.iter().for_each(|name| site.start(name));
    site.shell.submit(BatchId(4), "kim,BTC,1").json(0);
    site.shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(4)));
    ["auditor-1", "relay-1", "prover-1"].iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    site.lose_ledger("old");
    site.unstore_after(1);
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    fs::remove_dir_all(site.shell.path("c/relay-1/data")).unwrap();
    site.lose_last_batches();
    site.shell.write("c/auditor-1/data/evidence", "about something else");
    ["relay-1", "auditor-1"].iter().for_each(|name| site.start(name));
    site.shell.wait_for_node("auditor-1", "halted", Some(BatchNumber(4)));
    let line = "restore -c c disk --json --timeout 2 --absent prover-1,relay-1";
    site.shell.run(line).fails_with("auditor-1 knows of batch 4");
}

/// It was passed over in silence, though it may be the only word of the last batches.
#[test]
fn a_restore_refuses_an_exchanges_header_that_was_cut_short() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    let whole = site.shell.read("c/exchange/seen");
    site.shell.write("c/exchange/seen", &whole[..100]);
    restore(&site, "").fails_with("copy exchange/seen again");
    site.shell.write("c/exchange/seen", whole);
    assert_eq!(restore(&site, "").json(0)["batch"], 3);
}
