//! An auditor counts once, whatever its keys.

use rootbook_protocol::BatchNumber;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::released;
use crate::shell::{Shell, eventually};
use crate::site::Site;

const THREE: &str = "--ledgers 1 --provers 1 --relays 1 --auditors 3 --slice-bits 2";
const VERIFY: &str = "verify receipt.json --trust c/trust.json --json";

fn trust(shell: &Shell) -> Value {
    serde_json::from_str(&shell.read("c/trust.json")).unwrap()
}

/// Makes a new key for an open auditor, enrols it, and starts its node from `next`.
fn enrol_and_start(site: &Site, name: &str, flags: &str) {
    let shell = &site.shell;
    let made = shell.run(&format!("auditor keygen next --name {name} --open --json")).json(0);
    let key = made["key"].as_str().unwrap();
    let enrol = format!("auditor enrol -c c --name {name} --open --key {key} {flags}");
    (0..2).for_each(|_| _ = shell.run(&enrol).succeeds());
    for file in ["ca.pem", "roster.toml", "trust.json"] {
        site.copy(&format!("c/{name}/{file}"), "next");
    }
    site.start("../next");
}

/// A receipt for the newest batch with two cosignatures, whoever they are from.
fn receipt_with_two_keys(shell: &Shell) {
    let mut lax = trust(shell);
    lax["require"] = json!([{ "at_least": 1 }]);
    shell.write("lax.json", lax.to_string());
    eventually("two keys have cosigned", || {
        let receipt = shell.run("prove -c c kim BTC --trust lax.json").json(0);
        shell.write("receipt.json", receipt.to_string());
        receipt["cosignatures"].as_array().unwrap().len() == 2
    });
}

fn assert_counted_once(shell: &Shell) {
    for verdict in [shell.run(VERIFY), released::run(shell, VERIFY)] {
        verdict.fails_with("1 of the 2 cosignatures");
    }
}

/// The runbook once gave the new key a new name, so one auditor alone met "2 of 3".
#[test]
fn an_auditor_that_changes_its_key_counts_once_throughout() {
    let site = Site::running(THREE);
    let shell = &site.shell;
    site.pay(1);
    shell.write("before.json", shell.run("prove -c c kim BTC").succeeds());
    ["auditor-2", "auditor-3"].iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    let old = trust(shell)["auditors"][0]["key"].as_str().unwrap().to_owned();
    enrol_and_start(&site, "auditor-1", "");
    site.pay(1);
    receipt_with_two_keys(shell);
    assert_counted_once(shell);

    // A change of the cluster's own keys meanwhile leaves both of the auditor's alone.
    for step in ["add -c c exchange", "use -c c", "retire -c c"] {
        shell.run(&format!("certificates {step}")).succeeds();
    }
    shell.run(&format!("auditor revoke -c c --name auditor-2 --key {old}")).fails_with("that key");
    shell.run(&format!("auditor revoke -c c --name auditor-1 --key {old}")).succeeds();
    assert!(!shell.read("c/relay-1/roster.toml").contains(&old));
    assert_counted_once(shell);
    shell.run("verify before.json --trust c/trust.json").succeeds();

    // The new key is the only open one that is left, so this needs it.
    site.stop("auditor-1", Signal::KILL);
    site.start("auditor-2");
    site.pay(1);
    shell.wait_for_node("auditor-2", "ready", Some(BatchNumber(3)));
    shell.run("prove -c c kim BTC").succeeds();
}

#[test]
fn an_auditor_that_was_enrolled_under_two_names_is_made_one() {
    let site = Site::running(THREE);
    let shell = &site.shell;
    ["auditor-2", "auditor-3"].iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    enrol_and_start(&site, "renamed", "--require 2");
    site.pay(1);
    receipt_with_two_keys(shell);
    let revoke = |flags| shell.run(&format!("auditor revoke -c c --name auditor-1 {flags}"));
    revoke("").succeeds();
    // The newcomer now starts after that batch, which a verifier of 0.3.0 does not see.
    shell.run(VERIFY).fails_with("1 of the 2 cosignatures");
    assert_eq!(released::run(shell, VERIFY).json(0)["cosigners"], 2);

    revoke("--same-as nobody").fails_with("no other auditor");
    revoke("--same-as renamed --last-batch 9 --stolen").succeeds();
    assert_counted_once(shell);
    let old = &trust(shell)["auditors"][0];
    assert_eq!((&old["name"], &old["last_batch"]), (&json!("renamed"), &json!(1)));
}

/// The node was once passed over, and went on admitting the revoked key when its volume came back.
#[test]
fn a_revocation_does_not_pass_over_a_node_whose_volume_is_not_mounted() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 3");
    let (link, volume) = (shell.path("c/relay-1"), shell.path("volume"));
    std::fs::rename(&link, shell.path("unmounted")).unwrap();
    std::os::unix::fs::symlink(&volume, &link).unwrap();
    let revoke = "auditor revoke -c c --name auditor-2 --last-batch 0 --require 1";
    shell.run(revoke).fails_with("relay-1");

    std::fs::rename(shell.path("unmounted"), &volume).unwrap();
    shell.run(revoke).succeeds();
    assert_eq!(shell.read("c/relay-1/roster.toml"), shell.read("c/exchange/roster.toml"));
    assert!(!shell.read("c/relay-1/roster.toml").contains("auditor-2"));
}

/// The roster loses a part before the trust file ends its key, and only a roster names parts.
#[test]
fn one_part_of_an_auditor_is_revoked_by_its_own_name() {
    let site = Site::running(&format!("{THREE} --auditor-ranges 2"));
    let shell = &site.shell;
    let ends = || {
        let trust = trust(shell);
        trust["auditors"].as_array().unwrap().iter().filter(|it| it["last_batch"].is_u64()).count()
    };
    site.stop("auditor-3-part-1", Signal::KILL);
    std::fs::remove_dir_all(shell.path("c/auditor-3-part-1")).unwrap();
    shell.run("auditor revoke -c c --name auditor-3-part-1 --require 2").succeeds();
    assert_eq!(ends(), 1);

    let revoke = "auditor revoke -c c --name auditor-3-part-2";
    let cut_short = shell.start(revoke);
    eventually("it is shut out", || !shell.read("c/exchange/roster.toml").contains("3-part-2"));
    drop(cut_short);
    shell.run(revoke).succeeds();
    assert_eq!(ends(), 2);
}

#[test]
fn an_old_key_is_not_revoked_until_the_new_one_cosigns_which_takes_a_restart() {
    let site = Site::running(THREE);
    let shell = &site.shell;
    let old = trust(shell)["auditors"][0]["key"].as_str().unwrap().to_owned();
    let made = shell.run("auditor keygen next --name auditor-1 --open --json").json(0);
    let key = made["key"].as_str().unwrap();
    shell.run(&format!("auditor enrol -c c --name auditor-1 --open --key {key}")).succeeds();
    let revoke = format!("auditor revoke -c c --name auditor-1 --key {old}");
    shell.run(&revoke).fails_with("has not cosigned");

    ["cert.pem", "key.pem"]
        .iter()
        .for_each(|file| site.copy(&format!("next/{file}"), "c/auditor-1"));
    eventually("it asks for a restart", || shell.read("auditor-1.log").contains("restart it"));
    site.stop("auditor-1", Signal::TERM);
    site.start("auditor-1");
    site.pay(1);
    eventually("the old key is revoked", || shell.run(&revoke).code == Some(0));
    site.assert_sound();
}
