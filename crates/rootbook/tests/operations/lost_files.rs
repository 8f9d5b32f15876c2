//! Files that go missing are named by `check`, and fetched from whoever has them.

use std::fs;

use rustix::process::Signal;

use crate::shell::eventually;
use crate::site::{LEDGERS, SMALL, Site};

fn delta(name: &str, batch: u64) -> String {
    format!("c/{name}/data/archive/{batch:012}.batch")
}

/// Pays six batches, and waits until these nodes have filed them all.
fn pay_and_file(site: &Site, names: &[&str]) {
    site.pay(6);
    site.wait_until_level();
    for name in names {
        eventually("it is filed", || (0..=6).all(|it| site.shell.path(&delta(name, it)).exists()));
    }
}

/// Heads copied nothing from a relay until their workers were level, which took those very deltas.
#[test]
fn heads_that_have_all_lost_a_delta_that_their_workers_need_get_it_from_a_relay() {
    let site = Site::running(&format!("{SMALL} --ledger-ranges 2"));
    pay_and_file(&site, &[&LEDGERS[..], &["relay-1"]].concat());
    let names = Vec::from_iter(site.nodes().into_iter().filter(|it| it.starts_with("ledger")));
    names.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    LEDGERS.iter().for_each(|head| fs::remove_file(site.shell.path(&delta(head, 3))).unwrap());
    names.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    site.pay(1);
}

#[test]
fn check_names_a_ledger_nodes_lost_log_and_a_relays_lost_deltas_cost_nothing() {
    let site = Site::running(SMALL);
    pay_and_file(&site, &["ledger-1", "relay-1"]);
    site.wait_until_audited();
    let shell = &site.shell;
    let assert_missed = |name: &str, files: &[String], named: &str| {
        shell.run(&format!("check c/{name}")).succeeds();
        let moves = || files.iter().zip(0..).map(|(file, number)| (file, format!("away-{number}")));
        moves().for_each(|(file, away)| site.rename(file, &away));
        let found = shell.run(&format!("check c/{name} --json")).json(1);
        assert!(found["damage"][0]["file"].as_str().unwrap().ends_with(named), "{found}");
        moves().for_each(|(file, away)| site.rename(&away, file));
    };
    site.stop("relay-1", Signal::TERM);
    site.rename(&delta("relay-1", 3), "lost");
    shell.run("check c/relay-1").succeeds();

    let (log, checkpoint) = ("c/ledger-1/data/raft", "c/ledger-1/data/raft/checkpoint");
    let earlier = fs::read(shell.path(checkpoint)).unwrap();
    site.pay(1);
    eventually("it saves a checkpoint", || fs::read(shell.path(checkpoint)).unwrap() != earlier);
    site.stop("ledger-1", Signal::TERM);
    let files = shell.list(log).into_iter().filter(|name| name.starts_with("log-"));
    assert_missed("ledger-1", &Vec::from_iter(files.map(|it| format!("{log}/{it}"))), checkpoint);
}

#[test]
fn check_names_an_auditors_small_files_once_they_are_emptied() {
    let site = Site::running(SMALL);
    site.assert_sound();
    site.assert_sound();
    site.stop("auditor-1", Signal::TERM);
    let shell = &site.shell;
    for name in ["sums.0", "sums.1", "blinders", "owner"] {
        shell.run("check c/auditor-1").succeeds();
        let file = format!("c/auditor-1/data/{name}");
        let whole = fs::read(shell.path(&file)).unwrap();
        shell.write(&file, "");
        let found = shell.run("check c/auditor-1 --json").json(1);
        assert!(found["damage"][0]["file"].as_str().unwrap().ends_with(name), "{found}");
        shell.write(&file, whole);
    }
}

/// Each ends in room that it may not use yet, or is written in place, where a crash can tear it.
#[test]
fn check_names_small_files_that_are_cut_in_half() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    site.assert_sound();
    site.assert_sound();
    let shell = &site.shell;
    eventually("it saves a checkpoint", || shell.path("c/ledger-1/data/raft/ends").exists());
    site.stop("auditor-1", Signal::TERM);
    site.stop("ledger-1", Signal::TERM);
    let of_auditor = ["sums.0", "sums.1", "blinders", "accepted", "accepted.spare"];
    let files = of_auditor.map(|name| ("auditor-1", name));
    for (node, name) in files.into_iter().chain([("ledger-1", "raft/ends")]) {
        shell.run(&format!("check c/{node}")).succeeds();
        let file = format!("c/{node}/data/{name}");
        let whole = fs::read(shell.path(&file)).unwrap();
        shell.write(&file, &whole[..whole.len() / 2]);
        let found = shell.run(&format!("check c/{node} --json")).json(1);
        assert!(found["damage"][0]["file"].as_str().unwrap().ends_with(name), "{found}");
        shell.write(&file, whole);
    }
}
