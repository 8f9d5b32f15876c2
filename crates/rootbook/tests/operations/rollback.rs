//! Whole folders are put back, keys and trust files with them. Each test once got a second header.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::backup::{back_up, restore};
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

const SERVERS: [&str; 2] = ["relay-1", "prover-1"];

/// Stops everything, does `later` on the running cluster, and leaves it stopped with `old` put back.
fn put_back(site: &Site, old: &[&str], later: impl FnOnce()) {
    let nodes = site.nodes();
    let stop_all = || nodes.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.pay(1);
    site.wait_until_audited();
    stop_all();
    site.snapshot_store();
    old.iter().for_each(|name| site.copy(&format!("c/{name}"), &format!("old-{name}")));
    nodes.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    later();
    stop_all();
    site.put_store_back();
    for name in old {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}"))).unwrap();
        site.rename(&format!("old-{name}"), &format!("c/{name}"));
    }
}

fn start(site: &Site, names: &[&str]) {
    names.iter().for_each(|name| site.start(name));
}

/// The reason why another batch 2 is not saved.
#[track_caller]
fn refusal(site: &Site) -> String {
    let line = "submit -c c - --id 9 --timeout 3 --json";
    let unknown = site.shell.pipe("account,asset,change\neve,BTC,9\n", line).json(2);
    unknown["reason"].as_str().unwrap().to_owned()
}

fn until_every_ledger_node(site: &Site, what: &str, holds: impl Fn(&Value) -> bool) {
    eventually(&format!("every ledger node {what}"), || {
        site.status().iter().filter(|node| node["role"] == "ledger").all(&holds)
    });
}

fn until_they_await(site: &Site, whom: &str) {
    let awaits = |node: &Value| node["detail"].as_str().is_some_and(|it| it.ends_with(whom));
    until_every_ledger_node(site, &format!("says {whom:?}"), awaits);
}

fn until_all_halt(site: &Site) {
    until_every_ledger_node(site, "halts", |node| node["state"] == "halted" && node["batch"] == 1);
}

#[test]
fn a_later_header_under_a_key_that_the_old_folders_lack_is_not_passed_over() {
    let site = Site::running(SMALL);
    put_back(&site, &[&LEDGERS[..], &["relay-1"]].concat(), || {
        site.shell.run("signing-key add -c c").succeeds();
        for name in LEDGERS {
            site.stop(name, Signal::TERM);
            site.start(name);
            site.wait_until_level();
        }
        site.shell.run("signing-key use -c c").succeeds();
        site.pay(3);
        site.wait_until_level();
    });
    site.rename("c/exchange/seen", "seen");
    start(&site, &[&LEDGERS[..], &SERVERS, &["auditor-1"]].concat());
    refusal(&site);
    // A follower may also show the handover, which is under a key that they do know.
    until_every_ledger_node(&site, "halts or waits", |node| {
        let detail = node["detail"].as_str().unwrap_or_default();
        node["state"] == "halted" || detail.contains("a later header that cannot be checked from")
    });
    site.rename("seen", "c/exchange/seen");
    refusal(&site);
    until_all_halt(&site);
}

#[test]
fn a_header_that_halts_the_leader_halts_the_others() {
    let site = Site::running(SMALL);
    let everybody = [&LEDGERS[..], &SERVERS, &["auditor-1"]].concat();
    put_back(&site, &everybody, || site.pay(1));
    site.rename("c/exchange/seen", "seen");
    start(&site, &everybody);
    // Nobody who is running knows of batch 2, so this is like any restart.
    until_every_ledger_node(&site, "is ready", |node| node["state"] == "ready");
    site.rename("seen", "c/exchange/seen");
    // The command would go on to show it to the next leader.
    let mut submit = Some(site.shell.start("outcome -c c --id 2"));
    eventually("the leader halts", || {
        let has_halted = |name| site.shell.path(&format!("c/{name}/data/contradiction")).exists();
        submit.take_if(|_| LEDGERS.into_iter().any(has_halted)).is_some()
    });
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    refusal(&site);
    until_all_halt(&site);
}

#[test]
fn a_damaged_seen_is_refused_by_name_and_left_as_it_is() {
    let site = Site::running(SMALL);
    let everybody = [&LEDGERS[..], &SERVERS, &["auditor-1"]].concat();
    put_back(&site, &everybody, || site.pay(1));
    start(&site, &everybody);
    let whole = site.shell.read("c/exchange/seen");
    let with_digit_changed = |at: usize| {
        let digit = if &whole[at..=at] == "0" { "1" } else { "0" };
        format!("{}{digit}{}", &whole[..at], &whole[at + 1..])
    };
    // In the ledger's id, the batch's number and the signature.
    let changed = [10, 87, 700].map(with_digit_changed);
    for damaged in changed.iter().map(|it| &**it).chain([&whole[..whole.len() - 3], ""]) {
        site.shell.write("c/exchange/seen", damaged);
        assert!(refusal(&site).contains("exchange/seen"));
        assert_eq!(site.shell.read("c/exchange/seen"), damaged);
    }
    site.shell.write("c/exchange/seen", whole);
    refusal(&site);
    until_all_halt(&site);
}

/// All of the exchange's own machines are back at batch 1, and a user holds a receipt of batch 2.
fn with_only_auditors_ahead() -> Site {
    let site = Site::running(&SMALL.replace("--auditors 1", "--auditors 3"));
    let own = [&LEDGERS[..], &SERVERS].concat();
    put_back(&site, &[&own[..], &["exchange"]].concat(), || site.assert_sound());
    start(&site, &own);
    site
}

#[test]
fn auditors_are_awaited_while_enough_are_unheard_to_have_made_a_receipt() {
    let site = with_only_auditors_ahead();
    until_they_await(&site, "no answer from auditor-1,auditor-2,auditor-3");
    assert!(refusal(&site).contains("no answer from auditor-1"));
    site.start("auditor-3");
    until_all_halt(&site);
}

#[test]
fn an_auditor_that_has_lost_its_disk_is_unheard_until_the_operator_dismisses_it() {
    let site = with_only_auditors_ahead();
    for name in ["auditor-1", "auditor-2"] {
        site.rename(&format!("c/{name}/data"), name);
        site.start(name);
    }
    until_they_await(&site, "no answer from auditor-3; an empty disk on auditor-1,auditor-2");
    site.shell.run("dismiss -c c relay-1").fails_with("no ledger node says that it waits");
    let dismissed = site.shell.run("dismiss -c c auditor-3 --json").json(0);
    assert_eq!(dismissed, json!({ "dismissed": ["auditor-3"] }));
    until_they_await(&site, ": an empty disk on auditor-1,auditor-2");
    refusal(&site);
    site.shell.run("dismiss -c c auditor-1,auditor-2").succeeds();
    until_every_ledger_node(&site, "is ready", |node| node["state"] == "ready");
}

#[test]
fn followers_from_the_same_snapshot_do_not_speak_for_a_silent_proof_server() {
    let site = Site::running(SMALL);
    let old = [&LEDGERS[..], &["relay-1", "auditor-1"]].concat();
    put_back(&site, &[&old[..], &["exchange"]].concat(), || site.assert_sound());
    start(&site, &old);
    until_they_await(&site, ": no answer from prover-1");
    refusal(&site);
    site.start("prover-1");
    until_all_halt(&site);
}

/// Its key is not in the old rosters, and every server that those list has gone back too.
/// An old node that hears of it before recovering copies its log, and has lost nothing.
#[test]
fn a_ledger_node_that_was_added_since_the_snapshot_halts_the_old_ones_or_gives_them_its_log() {
    put_back_all_but_an_added_ledger_node(false);
}

/// Whether they wait or halt, the manual's steps must bring the saved batch back.
#[test]
fn with_the_store_put_back_too_its_log_may_leave_them_waiting_for_an_anchor() {
    put_back_all_but_an_added_ledger_node(true);
}

#[test]
fn old_nodes_that_recover_before_they_hear_the_added_one_halt_and_can_be_restored() {
    let (site, old, holder) = with_an_added_ledger_node(true);
    site.stop("ledger-4", Signal::TERM);
    start(&site, &old);
    // They may halt at once, if the added node has put its batch back in the store.
    let has_recovered = |node: &Value| node["state"] == "ready" || node["state"] == "halted";
    eventually("most have recovered", || are_most_old_nodes(&site, has_recovered));
    site.start("ledger-4");
    eventually("most have halted", || are_most_old_nodes(&site, |node| node["state"] == "halted"));
    bring_the_saved_batch_back(&site, &holder["root"]);
}

fn are_most_old_nodes(site: &Site, holds: impl Fn(&Value) -> bool) -> bool {
    site.status().iter().filter(|node| is_old(node) && holds(node)).count() > LEDGERS.len() / 2
}

fn is_old(node: &Value) -> bool {
    LEDGERS.iter().any(|name| node["name"] == *name)
}

/// Gives the nodes that were put back, which are stopped, and the status of the added one.
fn with_an_added_ledger_node(is_store_old: bool) -> (Site, Vec<&'static str>, Value) {
    let site = Site::running(SMALL);
    let old = [&LEDGERS[..], &SERVERS, &["auditor-1"]].concat();
    put_back(&site, &old, || {
        site.shell.run(&format!("ledger add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
        site.start("ledger-4");
        site.assert_sound();
        if !is_store_old {
            fs::remove_dir_all(site.shell.path("old-store")).unwrap();
            site.snapshot_store();
        }
    });
    let holder = site.status().into_iter().find(|node| node["name"] == "ledger-4").unwrap();
    assert_eq!(holder["batch"], site.saved());
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    (site, old, holder)
}

fn put_back_all_but_an_added_ledger_node(is_store_old: bool) {
    let (site, old, holder) = with_an_added_ledger_node(is_store_old);
    start(&site, &old);
    let lacks_slots = |node: &Value| {
        node["state"] != "ready" && node["detail"].to_string().contains("lacks slot")
    };
    eventually("most old nodes have halted, or the rest hold the saved batch or wait", || {
        let mut rest = site.status();
        rest.retain(|node| is_old(node) && node["state"] != "halted");
        let is_level = |node: &Value| node["state"] == "ready" && node["root"] == holder["root"];
        // One that has the log need not publish the batch while the anchor lacks it.
        let waits = |node: &Value| is_store_old && lacks_slots(node);
        matches!(&rest[..], [last] if last["state"] != "ready")
            || rest.iter().all(|node| is_level(node) || waits(node))
    });
    let line = "submit -c c - --id 9 --timeout 3 --json";
    let answer = site.shell.pipe("account,asset,change\neve,BTC,9\n", line);
    let is_next = || answer.json(0)["batch"] == site.saved() + 1;
    assert!(answer.code == Some(2) || is_next(), "{}", answer.stdout);

    if is_store_old {
        bring_the_saved_batch_back(&site, &holder["root"]);
    }
}

/// Restores the ledger if a node has halted, and otherwise founds the anchor that they ask for.
fn bring_the_saved_batch_back(site: &Site, root: &Value) {
    let advice_in = |words: &str| {
        let flags = words.split_once("`rootbook anchor found")?.1.split_once('`')?.0;
        Some(format!("anchor found{flags} -c c"))
    };
    let has_halted = |name| site.shell.path(&format!("c/{name}/data/contradiction")).exists();
    let is_back =
        |node: &Value| node["state"] == "ready" && node["batch"].as_u64() >= Some(site.saved());
    let mut advice = None;
    eventually("a node has halted, or the added one is ready or says what to run", || {
        let added = site.status().into_iter().find(|node| node["name"] == "ledger-4").unwrap();
        advice = added["detail"].as_str().and_then(advice_in);
        advice.is_some() || is_back(&added) || LEDGERS.into_iter().any(has_halted)
    });
    let names = [&LEDGERS[..], &["ledger-4"]].concat();
    names.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    if LEDGERS.into_iter().any(has_halted) {
        site.shell.run("restore -c c").succeeds();
    } else if let Some(advice) = advice {
        site.shell.run(&advice).succeeds();
    }
    start(site, &names);
    until_every_ledger_node(site, "has the saved batch", is_back);
    let outcome = site.shell.run(&format!("outcome -c c --id {} --json", site.saved()));
    assert_eq!(outcome.json(0)["root"], *root);
}

#[test]
fn folders_from_before_the_first_start_listen_for_a_server_that_was_added_since() {
    let shell = Shell::with_cluster(SMALL);
    assert!(
        Command::new("cp")
            .arg("-R")
            .args(["c", "old"].map(|it| shell.path(it)))
            .status()
            .unwrap()
            .success()
    );
    let site = Site::run_by(THIS_BUILD, shell);
    site.shell.run(&format!("relay add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
    site.start("relay-2");
    site.pay(1);
    site.wait_until_level();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    let old = [&LEDGERS[..], &SERVERS].concat();
    for name in old.iter().chain(&["exchange", "store"]) {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}"))).unwrap();
        site.rename(&format!("old/{name}"), &format!("c/{name}"));
    }
    // So that the relay is in time however busy the machine is.
    LEDGERS.iter().for_each(|name| site.shell.configure(name, "settings.canvass_ms = 30000"));
    start(&site, &old);
    refusal(&site);
    site.start("relay-2");
    until_every_ledger_node(&site, "halts", |node| node["state"] == "halted" && node["batch"] == 0);
}

/// No header shows that these disks are old. They once went on, and saved the call that was rejected.
#[test]
fn disks_that_lack_only_a_rejection_wait_for_a_restore() {
    let site = Site::running(SMALL);
    site.pay(1);
    site.wait_until_audited();
    back_up(&site);
    let stop = || LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    stop();
    site.snapshot_store();
    LEDGERS.iter().for_each(|name| site.copy(&format!("c/{name}"), &format!("old-{name}")));
    start(&site, &LEDGERS);
    assert_eq!(site.shell.run("outcome -c c --id 2 --json").json(1)["outcome"], "rejected");

    // The disks that have it go on by themselves.
    stop();
    start(&site, &LEDGERS);
    site.wait_until_level();

    stop();
    site.put_store_back();
    for name in LEDGERS {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}"))).unwrap();
        site.rename(&format!("old-{name}"), &format!("c/{name}"));
    }
    start(&site, &LEDGERS);
    until_they_await(&site, "they lack a rejection known to relay-1");
    assert!(refusal(&site).contains("need `restore`"));

    // The relay still knows of that rejection, which must not hold up the restored ledger.
    stop();
    restore(&site, "").succeeds();
    start(&site, &LEDGERS);
    site.wait_until_level();
    site.assert_sound();
}

/// The store is as old as the ledger's disks, so a server that took its word would seem level.
#[test]
fn a_server_that_refills_from_an_old_store_does_not_speak_for_a_silent_auditor() {
    let site = Site::running(&SMALL.replace("--auditors 1", "--auditors 3"));
    let behind = ["relay-1", "auditor-1", "auditor-2"];
    // They await the servers with new disks too.
    let awaits_the_auditor = |node: &Value| {
        let mut reasons = node["detail"].as_str().unwrap_or_default().split(';');
        reasons.any(|reason| reason.ends_with("no answer from auditor-3"))
    };
    site.pay(1);
    site.wait_until_audited();
    behind.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.pay(8);
    site.wait_until_stored();
    for name in LEDGERS.iter().chain(&["prover-1", "auditor-3"]) {
        site.stop(name, Signal::TERM);
    }
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    let empty =
        |name: &str| fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    empty("prover-1");
    start(&site, &[&behind[..], &["prover-1"]].concat());
    eventually("it has refilled", || {
        site.status().iter().any(|node| node["name"] == "prover-1" && node["batch"] == 1)
    });
    start(&site, &LEDGERS);
    until_every_ledger_node(&site, "awaits auditor-3", awaits_the_auditor);
    assert!(refusal(&site).contains("auditor-3"));

    for name in SERVERS {
        site.stop(name, Signal::TERM);
        empty(name);
    }
    start(&site, &SERVERS);
    until_every_ledger_node(&site, "awaits auditor-3", awaits_the_auditor);
    assert!(refusal(&site).contains("auditor-3"));
}
