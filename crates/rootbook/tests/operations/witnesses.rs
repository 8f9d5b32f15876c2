//! A ledger that has been wholly stopped cannot know that its disks are its newest.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::shell::eventually;
use crate::site::{LEDGERS, SMALL, Site};

const FOLLOWERS: [&str; 3] = ["relay-1", "prover-1", "auditor-1"];

/// At batch 1, with each ledger node aware that a relay follows it.
fn followed() -> Site {
    let site = Site::running(SMALL);
    site.pay(1);
    site.wait_until_level();
    let is_aware = |name: &&str| site.shell.path(&format!("c/{name}/data/relayed")).exists();
    eventually("the relay has answered", || LEDGERS.iter().all(is_aware));
    site
}

fn forget_seen(site: &Site) {
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
}

/// Everything is stopped, batch 2 was published, and the ledger's disks are back at batch 1.
fn rolled_back() -> Site {
    rolled_back_with(&[])
}

/// The same, and so are the disks of `followers`.
fn rolled_back_with(followers: &[&str]) -> Site {
    let (site, old) = (followed(), [&LEDGERS, followers].concat());
    for name in &old {
        site.stop(name, Signal::TERM);
        site.copy(&format!("c/{name}/data"), name);
    }
    old.iter().for_each(|name| site.start(name));
    site.assert_sound();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    for name in old {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
        site.rename(name, &format!("c/{name}/data"));
    }
    forget_seen(&site);
    site
}

fn start_at_batch_1(site: &Site, names: &[&str]) {
    names.iter().for_each(|name| site.start(name));
    names.iter().for_each(|name| site.shell.wait_for_node(name, "ready", Some(1)));
}

#[track_caller]
fn assert_signs_nothing(site: &Site) {
    let line = "submit -c c - --id 9 --timeout 3 --json";
    site.shell.pipe("account,asset,change\neve,BTC,9\n", line).json(2);
}

fn wait_for_a_halt(site: &Site) {
    let has_halted = |node: &Value| node["role"] == "ledger" && node["state"] == "halted";
    eventually("the ledger halts", || site.status().iter().any(has_halted));
}

/// It once joined at the old disks' newest header, and showed that back.
#[test]
fn an_emptied_relay_is_no_witness() {
    let site = rolled_back();
    site.rename("c/relay-1/data", "forgotten");
    site.start("relay-1");
    start_at_batch_1(&site, &LEDGERS);
    site.shell.run("backup -c c backup").succeeds();
    assert_signs_nothing(&site);
}

/// The relay answered first, and the ledger once went on without hearing anybody else.
#[test]
fn a_relay_that_is_rolled_back_too_does_not_speak_for_other_followers() {
    for other in ["prover-1", "auditor-1"] {
        let site = rolled_back_with(&["relay-1"]);
        site.start(other);
        LEDGERS.iter().for_each(|name| site.start(name));
        site.start("relay-1");
        assert_signs_nothing(&site);
        wait_for_a_halt(&site);
    }
}

#[test]
fn followers_that_are_behind_count_only_once_all_have_answered() {
    let site = followed();
    FOLLOWERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.pay(6);
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    forget_seen(&site);
    LEDGERS.iter().chain(&["relay-1"]).for_each(|name| site.start(name));
    let awaits_it =
        |node: &Value| node["detail"].as_str().is_some_and(|it| it.ends_with("from prover-1"));
    eventually("the ledger says whom it awaits", || site.status().iter().any(awaits_it));
    assert_signs_nothing(&site);

    site.start("prover-1");
    site.pay(1);
    site.wait_until_level();
}

/// It once said only who the leader was.
#[test]
fn a_submit_that_gives_up_says_whom_the_ledger_awaits() {
    let site = rolled_back();
    start_at_batch_1(&site, &LEDGERS);
    let awaits = |text: &Value| text.as_str().is_some_and(|it| it.contains("or it hears from"));
    let waiting = || site.status().iter().filter(|node| awaits(&node["detail"])).count();
    eventually("every ledger node waits", || waiting() == LEDGERS.len());
    // Any of the three may have been the last to refuse.
    for _ in 0..3 {
        let line = "submit -c c - --id 9 --timeout 1 --json";
        let unknown = site.shell.pipe("account,asset,change\n", line).json(2);
        assert!(awaits(&unknown["reason"]), "{unknown}");
    }
}

/// With nobody left who could show a header, the ledger once waited for ever.
#[test]
fn emptied_followers_are_awaited_to_the_last_auditor_and_no_further() {
    let site = followed();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    FOLLOWERS.iter().for_each(|name| site.rename(&format!("c/{name}/data"), name));
    forget_seen(&site);
    ["relay-1", "prover-1"].iter().for_each(|name| site.start(name));
    start_at_batch_1(&site, &LEDGERS);
    assert_signs_nothing(&site);

    site.start("auditor-1");
    site.assert_sound();
}

/// A backup read the old disks' newest header and showed it back, which once passed for a witness.
#[test]
fn a_command_that_reads_the_feed_is_no_witness() {
    let site = rolled_back();
    start_at_batch_1(&site, &LEDGERS);
    site.shell.run("backup -c c backup").succeeds();
    assert_signs_nothing(&site);
}

/// It knew of no relay that had followed, and once vouched for the others on that ground.
#[test]
fn a_node_with_an_empty_disk_or_one_from_before_any_relay_is_no_witness() {
    for forgotten in ["data", "data/relayed"] {
        let site = rolled_back();
        site.rename(&format!("c/ledger-3/{forgotten}"), "forgotten");
        start_at_batch_1(&site, &LEDGERS);
        assert_signs_nothing(&site);
    }
}

/// It once signed a second header for batch 2 here.
#[test]
fn rolled_back_disks_sign_nothing_while_no_witness_answers() {
    let site = rolled_back();
    start_at_batch_1(&site, &LEDGERS);
    assert_signs_nothing(&site);

    site.start("relay-1");
    wait_for_a_halt(&site);
    // The way out: any of the old disks serves as a backup.
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    ["prover-1", "auditor-1"].iter().for_each(|name| site.start(name));
    assert_eq!(site.shell.run("restore -c c c/ledger-1 --json").json(0)["batch"], 2);
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

#[test]
fn with_no_follower_running_a_peer_or_the_exchange_is_witness_enough() {
    let site = followed();
    FOLLOWERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    for name in LEDGERS {
        site.stop(name, Signal::TERM);
        site.start(name);
        site.wait_until_level();
        forget_seen(&site);
        site.pay(1);
    }
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    LEDGERS.iter().for_each(|name| site.start(name));
    site.pay(1);
}
