//! Somebody within reach knows of a later batch, or may. Each test once went on as if nobody did.

use std::fs;
use std::os::unix::fs::symlink;

use rootbook_admin::Cluster;
use rootbook_io::ReadOnlyDisk;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_replica::newest_accepted;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::leaked_keys::hand_over;
use crate::released;
use crate::shell::{eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site};

const FOLLOWERS: [&str; 3] = ["relay-1", "prover-1", "auditor-1"];

fn start(site: &Site, names: &[&str]) {
    names.iter().for_each(|name| site.start(name));
}

fn stop(site: &Site, names: &[&str]) {
    names.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
}

fn keep_copies(site: &Site, names: &[&str]) {
    site.snapshot_store();
    names.iter().for_each(|name| site.copy(&format!("c/{name}/data"), &format!("old-{name}")));
}

fn put_back(site: &Site, names: &[&str]) {
    site.put_store_back();
    for name in names {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
        site.rename(&format!("old-{name}"), &format!("c/{name}/data"));
    }
}

/// Everything is stopped, `later` batches followed batch 1, and the disks of `old` are back before them.
fn rolled_back(old: &[&str], later: u64) -> Site {
    let (site, everybody) = (Site::running(SMALL), [LEDGERS, FOLLOWERS].concat());
    site.pay(1);
    site.wait_until_audited();
    stop(&site, &everybody);
    keep_copies(&site, old);
    start(&site, &everybody);
    site.pay(later);
    site.wait_until_level();
    stop(&site, &everybody);
    put_back(&site, old);
    site
}

fn forget_seen(site: &Site) {
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
}

#[track_caller]
fn assert_signs_nothing(site: &Site, seconds: u32) {
    let line = format!("submit -c c - --id 9 --timeout {seconds} --json");
    site.shell.pipe("account,asset,change\neve,BTC,9\n", &line).json(2);
}

fn until_a_ledger_node(site: &Site, what: &str, holds: impl Fn(&Value) -> bool) {
    eventually(&format!("a ledger node {what}"), || {
        site.status().iter().any(|node| node["role"] == "ledger" && holds(node))
    });
}

fn awaits_witnesses(node: &Value) -> bool {
    node["detail"].as_str().is_some_and(|detail| detail.contains("waits for witnesses"))
}

#[test]
fn what_a_ledger_node_was_shown_before_the_others_started_still_halts_them() {
    let site = rolled_back(&[LEDGERS, FOLLOWERS].concat(), 1);
    // It can be called but reaches neither peer, so it never gets to judge the header itself.
    let mut roster = site.shell.read("c/ledger-1/roster.toml");
    for rest in roster.clone().split("address = ").skip(2).take(2) {
        let nowhere = format!("\"127.0.0.1:{}\"", own_ports());
        roster = roster.replace(rest.lines().next().unwrap(), &nowhere);
    }
    site.shell.write("c/ledger-1/roster.toml", roster);
    site.start("ledger-1");
    site.shell.wait_for_node("ledger-1", "joining", None);
    assert_signs_nothing(&site, 2);
    forget_seen(&site);

    start(&site, &[&LEDGERS[1..], &FOLLOWERS].concat());
    until_a_ledger_node(&site, "halts or goes on", |node| {
        node["state"] == "halted" || node["state"] == "ready"
    });
    assert_signs_nothing(&site, 2);
}

#[test]
fn a_ledger_node_that_does_not_lead_judges_the_exchanges_header_too() {
    let everybody = [LEDGERS, FOLLOWERS].concat();
    let site = rolled_back(&everybody, 1);
    let seen = site.shell.read("c/exchange/seen");
    forget_seen(&site);
    start(&site, &everybody);
    LEDGERS.iter().for_each(|name| site.shell.wait_for_node(name, "ready", Some(BatchNumber(1))));
    let follows = |node: &Value| node["role"] == "ledger" && node["leader"] != true;
    let follower = site.status().into_iter().find(follows).unwrap();
    let transport = Cluster::open(&site.shell.path("c")).unwrap().transport().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let follower = transport.peer(follower["name"].as_str().unwrap());
        let call = follower.post_json("/v1/ticket", &json!({ "id": 3 }));
        assert!(call.header("rootbook-seen", seen.trim().to_owned()).send().await.is_err());
    });
    LEDGERS.iter().for_each(|name| site.shell.wait_for_node(name, "halted", Some(BatchNumber(1))));
}

#[test]
fn a_ledger_that_waits_for_witnesses_calls_no_proof_fresh() {
    let old = [&LEDGERS[..], &["relay-1", "prover-1"]].concat();
    let site = rolled_back(&old, 3);
    start(&site, &old);
    until_a_ledger_node(&site, "waits", awaits_witnesses);
    let mut receipt = Value::Null;
    eventually("the proof server answers", || {
        let answers = |node: &Value| node["name"] == "prover-1" && node["batch"] == 1;
        site.status().iter().any(answers) && {
            let ran = site.shell.run("prove -c c kim BTC");
            receipt = serde_json::from_str(&ran.stdout).unwrap_or_default();
            !receipt.is_null()
        }
    });
    assert_eq!((&receipt["batch"], &receipt["stale"]), (&1.into(), &true.into()));
}

/// `restore` leaves them in the cluster folder, from where they are easily copied out again.
#[test]
fn the_disks_that_a_restore_made_wait_for_witnesses_when_they_are_put_back() {
    let site = Site::running(SMALL);
    site.pay(1);
    site.shell.run("backup -c c b").succeeds();
    site.wait_until_level();
    site.lose_ledger("lost");
    site.shell.run("restore -c c b").succeeds();
    keep_copies(&site, &LEDGERS);
    start(&site, &LEDGERS);
    site.assert_sound();

    stop(&site, &[LEDGERS, FOLLOWERS].concat());
    put_back(&site, &LEDGERS);
    forget_seen(&site);
    start(&site, &LEDGERS);
    until_a_ledger_node(&site, "waits or goes on", |node| {
        awaits_witnesses(node) || node["state"] == "ready"
    });
    assert_signs_nothing(&site, 2);
}

#[test]
fn a_restore_heeds_a_signed_header_from_a_member_that_was_named_absent() {
    let site = Site::running(SMALL);
    site.shell.run("backup -c c b").succeeds();
    site.pay(2);
    site.wait_until_level();
    site.lose_ledger("lost");
    forget_seen(&site);
    site.unstore_after(0);
    stop(&site, &["relay-1", "auditor-1"]);
    site.lose_provers_tree();
    let line = "restore -c c b --timeout 2 --absent relay-1,prover-1,auditor-1";
    site.shell.run(line).fails_with("prover-1 knows of batch 2");
}

/// Each restore begins a new log, so the older log can have the higher entry.
#[test]
fn a_log_from_before_an_earlier_restore_does_not_hide_a_later_ones_batches() {
    let site = Site::running(SMALL);
    // Each start raises the term.
    for _ in 0..3 {
        site.pay(1);
        site.wait_until_level();
        stop(&site, &LEDGERS);
        start(&site, &LEDGERS);
    }
    site.wait_until_level();
    site.lose_ledger("first");
    site.shell.run("restore -c c first/ledger-1").succeeds();
    let config = site.shell.read("c/ledger-2/node.toml");
    site.shell.write("c/ledger-2/node.toml", config + "\n[settings]\ncheckpoint_ms = 3_600_000\n");
    site.copy("c/ledger-2/data/archive", "archive");
    site.snapshot_store();
    start(&site, &LEDGERS);
    site.wait_until_level();
    stop(&site, &FOLLOWERS);
    site.pay(1);
    site.wait_until_level();
    stop(&site, &LEDGERS);
    for lost in ["c/ledger-1", "c/ledger-3", "c/ledger-2/data/archive"] {
        fs::remove_dir_all(site.shell.path(lost)).unwrap();
    }
    site.rename("archive", "c/ledger-2/data/archive");
    site.put_store_back();
    forget_seen(&site);
    start(&site, &FOLLOWERS);
    site.shell.run("restore -c c first/ledger-1").fails_with("only ledger-2's log holds the ids 4");
    site.shell.write("c/ledger-2/data/raft/checkpoint", "damaged");
    site.shell.run("restore -c c first/ledger-1").fails_with("ledger-2's log is damaged");
}

#[test]
fn a_seen_that_links_to_a_missing_volume_is_not_taken_for_none() {
    let site = Site::running(SMALL);
    symlink(site.shell.path("unmounted/seen"), site.shell.path("c/exchange/seen")).unwrap();
    let unknown = site.shell.submit(BatchId(1), "kim,BTC,1").json(2);
    assert!(unknown["reason"].as_str().unwrap().contains("exchange/seen"), "{unknown}");
}

/// Its new disk showed the relay's last header, as if it had kept up until the loss.
#[test]
fn a_proof_server_that_a_lagging_relay_has_refilled_is_no_witness_for_a_restore() {
    let site = Site::running(&SMALL.replace("--auditors 1", "--auditors 0"));
    site.pay(1);
    site.wait_until_level();
    site.wait_until_stored();
    site.stop("relay-1", Signal::TERM);
    site.snapshot_store();
    site.pay(1);
    site.wait_until_level();
    site.lose_ledger("lost");
    site.put_store_back();
    forget_seen(&site);
    site.stop("prover-1", Signal::KILL);
    site.rename("c/prover-1/data", "lost-disk");
    ["relay-1", "prover-1"].iter().for_each(|name| site.start(name));
    site.shell.wait_for_node("prover-1", "stale", Some(BatchNumber(1)));

    assert_restore_asks_about(&site, "prover-1", &["relay-1", "prover-1"]);
}

/// The ledger went back to the relay's last header, and took the proof server for a second witness.
#[test]
fn a_server_with_a_new_disk_is_no_witness_for_a_start() {
    let site = Site::running(&SMALL.replace("--auditors 1", "--auditors 0"));
    let servers = ["relay-1", "prover-1"];
    site.pay(1);
    site.wait_until_level();
    site.wait_until_stored();
    site.wait_until_servers_are_witnesses();
    let until_each_awaits = |ending: &str| {
        let awaits_it = |node: &Value| {
            assert_ne!(node["state"], "ready");
            node["detail"].as_str().is_some_and(|detail| detail.ends_with(ending))
        };
        eventually("each awaits it", || site.status().iter().take(3).all(awaits_it));
    };

    stop(&site, &[&LEDGERS[..], &servers].concat());
    site.rename("c/relay-1/data", "relays-disk");
    start(&site, &[&servers[..], &LEDGERS].concat());
    // It is called empty only until the proof server has shown it a header.
    until_each_awaits(" on relay-1");

    stop(&site, &[&LEDGERS[..], &servers].concat());
    fs::remove_dir_all(site.shell.path("c/relay-1/data")).unwrap();
    site.rename("relays-disk", "c/relay-1/data");
    site.rename("c/prover-1/data", "lost-disk");
    start(&site, &servers);
    site.shell.wait_for_node("prover-1", "stale", Some(BatchNumber(1)));
    start(&site, &LEDGERS);
    until_each_awaits("has yet to be level with the ledger, on prover-1");
    site.shell.run("dismiss -c c prover-1").succeeds();
    site.assert_sound();
    let mark = site.shell.path("c/prover-1/data/unconfirmed");
    eventually("it is a witness again", || !mark.exists());
}

/// The ledger's notes go by name, so a name given again would raise doubts about a first disk.
#[test]
fn a_server_that_replaces_a_removed_one_has_a_new_name_and_holds_up_no_start() {
    let site = Site::running("--ledgers 3 --relays 2 --provers 1 --auditors 0 --slice-bits 0");
    site.wait_until_servers_are_witnesses();
    eventually("it is removed", || site.shell.run("relay remove -c c relay-1").code == Some(0));
    site.stop("relay-1", Signal::TERM);
    fs::remove_dir_all(site.shell.path("c/relay-1")).unwrap();
    site.shell.run(&format!("relay add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
    assert!(!site.shell.path("c/relay-1").exists());
    stop(&site, &LEDGERS);
    site.start("relay-3");
    start(&site, &LEDGERS);
    site.pay(1);
    site.wait_until_level();
}

/// It keeps no note of a new disk, so it looked like one that had kept up until the loss.
#[test]
fn an_auditor_of_an_earlier_release_is_no_witness_for_a_restore() {
    let site = Site::running(SMALL);
    site.stop("auditor-1", Signal::TERM);
    site.rename("c/auditor-1/data", "lost-disk");
    site.start_with(released::command(), "auditor-1", |_| {});
    site.pay(1);
    site.wait_until_level();
    site.wait_until_stored();
    site.lose_ledger("lost");
    let refusal = "cannot say whether its disk is new on auditor-1";
    site.shell.run("restore -c c").fails_with(refusal);
    site.shell.run("restore -c c --absent auditor-1").succeeds();
}

/// `restore` advised `--absent` for it, under which a header counts only if its key is known.
#[test]
fn an_earlier_releases_auditor_that_is_ahead_under_a_lost_key_stops_a_restore() {
    let (site, everybody) = (Site::running(SMALL), [LEDGERS, FOLLOWERS].concat());
    let start_old_auditor = || site.start_with(released::command(), "auditor-1", |_| {});
    site.stop("auditor-1", Signal::TERM);
    site.rename("c/auditor-1/data", "lost-disk");
    start_old_auditor();
    site.pay(1);
    site.wait_until_level();
    site.wait_until_stored();
    stop(&site, &everybody);
    site.copy("c", "old-c");
    fs::remove_dir_all(site.shell.path("old-c/auditor-1/data")).unwrap();
    site.pass_for_a_snapshot("old-c/store");
    start(&site, &everybody[..5]);
    start_old_auditor();
    site.wait_until_level();
    hand_over(&site);
    site.pay(2);
    let disk = ReadOnlyDisk::unlocked(&site.shell.path("c/auditor-1/data"));
    eventually(
        "its disk has the last batch",
        || matches!(newest_accepted(&disk), Ok(Some(it)) if it.header.batch == BatchNumber(4)),
    );

    stop(&site, &everybody);
    site.rename("c/auditor-1/data", "old-c/auditor-1/data");
    site.rename("c", "later-c");
    site.rename("old-c", "c");
    start(&site, &FOLLOWERS[..2]);
    start_old_auditor();
    eventually("the relay has its report", || {
        site.status().iter().any(|node| node["name"] == "auditor-1" && node["batch"] == 4)
    });
    site.shell.run("restore -c c --timeout 6").fails_with("auditor-1 knows of batch 4");
}

/// The two that died may have gone further, and users may hold receipts that it cosigned for them.
fn stopped_with_an_auditor_that_one_ledger_node_has_refilled() -> Site {
    let site = Site::running(SMALL);
    site.pay(1);
    site.wait_until_audited();
    site.wait_until_stored();
    stop(&site, &["ledger-1", "ledger-2", "auditor-1"]);
    site.rename("c/auditor-1/data", "lost-disk");
    site.start("auditor-1");
    // The relay may still show the report from before.
    let disk = ReadOnlyDisk::unlocked(&site.shell.path("c/auditor-1/data"));
    eventually("it has joined", || matches!(newest_accepted(&disk), Ok(Some(_))));
    site.shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(1)));
    stop(&site, &["ledger-3"]);
    site
}

#[test]
fn an_auditor_that_one_ledger_node_of_three_has_refilled_is_no_witness_for_a_start() {
    let site = stopped_with_an_auditor_that_one_ledger_node_has_refilled();
    start(&site, &LEDGERS);
    let awaits_it = |node: &Value| {
        let detail = node["detail"].as_str().unwrap_or_default();
        assert_ne!(node["state"], "ready");
        detail.ends_with("has yet to be level with the ledger, on auditor-1")
    };
    eventually("each awaits it", || site.status().iter().take(3).all(awaits_it));
    site.shell.run("dismiss -c c auditor-1").succeeds();
    site.assert_sound();
    let mark = site.shell.path("c/auditor-1/data/unconfirmed");
    eventually("it is a witness again", || !mark.exists());
}

#[test]
fn an_auditor_that_one_ledger_node_of_three_has_refilled_is_no_witness_for_a_restore() {
    let site = stopped_with_an_auditor_that_one_ledger_node_has_refilled();
    LEDGERS.iter().for_each(|name| site.rename(&format!("c/{name}"), &format!("lost-{name}")));
    assert_restore_asks_about(&site, "auditor-1", &FOLLOWERS);
}

/// Both while the `followers` run, and once they are stopped.
fn assert_restore_asks_about(site: &Site, refilled: &str, followers: &[&str]) {
    let refusal = format!("has yet to be level with the ledger, on {refilled}");
    site.shell.run("restore -c c --timeout 1").fails_with(&refusal);
    stop(site, followers);
    site.shell.run("restore -c c --timeout 1").fails_with(&refusal);
    site.shell.run(&format!("restore -c c --absent {refilled}")).succeeds();
}
