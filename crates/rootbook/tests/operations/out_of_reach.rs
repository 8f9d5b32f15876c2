//! Every routine job is one command, with each node's folder out of the operator's reach.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rootbook_admin::invitation::Token;
use rootbook_objects::S3Server;
use rootbook_protocol::Digest;
use rustix::process::Signal;
use serde_json::Value;

use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

const FLAGS: &str = "--provers 1 --relays 1 --auditors 2 --slice-bits 2 --compute-threads 2";

pub fn running_out_of_reach(shell: Shell) -> Site {
    let site = Site::stopped(shell);
    fs::create_dir(site.shell.path("machines")).unwrap();
    for name in site.nodes() {
        site.rename(&format!("c/{name}"), &format!("machines/{name}"));
        site.start(&name);
    }
    site.wait_until_level();
    site
}

pub fn invite(shell: &Shell, kind: &str) -> (String, String) {
    let added =
        shell.run(&format!("{kind} add -c c --at 127.0.0.1:{} --invite --json", own_ports()));
    let added = added.json(0);
    (text(&added["name"]), text(&added["token"]))
}

fn text(field: &Value) -> String {
    field.as_str().unwrap().to_owned()
}

pub fn join_and_start(site: &Site, (name, token): (String, String)) {
    let joined = site.shell.run(&format!("join machines/{name} --token {token} --json"));
    assert_eq!(joined.json(0)["name"], name);
    site.start(&name);
    site.shell.wait_for_node(&name, "ready", None);
}

pub fn wait_until_followed(site: &Site, name: &str) {
    let same = |file| {
        site.shell.read(&format!("machines/{name}/{file}"))
            == site.shell.read(&format!("c/monitor/{file}"))
    };
    eventually(name, || ["roster.toml", "trust.json", "ca.pem"].into_iter().all(same));
}

#[test]
fn members_auditors_the_signing_key_and_all_certificates_change_under_load_and_faults() {
    let site = running_out_of_reach(Shell::with_cluster(FLAGS));
    let shell = &site.shell;
    let run = |line: &str| shell.run(&format!("{line} -c c")).succeeds();
    let keygen = shell.run("auditor keygen machines/firm --name firm --json").json(0);
    let first_key = shell.read("machines/ledger-2/key.pem");
    let first_authority = shell.read("c/exchange/ca.pem");

    site.under_load(|| {
        // It misses every change of members and auditors.
        site.stop("ledger-2", Signal::KILL);
        join_and_start(&site, invite(shell, "relay"));
        let enrol = format!(
            "auditor enrol -c c --name firm --key {} --invite --json",
            text(&keygen["key"])
        );
        join_and_start(&site, ("firm".into(), text(&shell.run(&enrol).json(0)["token"])));
        run("auditor revoke --name auditor-2");
        site.stop("auditor-2", Signal::KILL);
        site.start("ledger-2");
        wait_until_followed(&site, "ledger-2");

        join_and_start(&site, invite(shell, "ledger"));
        run("ledger remove ledger-1");
        site.stop("ledger-1", Signal::KILL);
        run("signing-key change");

        run("certificates add --authority");
        site.stop("relay-1", Signal::KILL);
        shell.run("certificates renew -c c").fails_with("relay-1 did not take the change");
        site.start("relay-1");
        wait_until_followed(&site, "relay-1");
        shell.wait_for_node("relay-1", "ready", None);
        run("certificates renew");
    });

    for name in site.nodes() {
        wait_until_followed(&site, &name);
        assert!(!shell.path(&format!("c/{name}/key.pem")).exists());
    }
    assert_ne!(shell.read("machines/ledger-2/key.pem"), first_key);
    assert!(!shell.read("c/exchange/ca.pem").contains(&first_authority));
    for name in site.nodes() {
        site.stop(&name, Signal::KILL);
        site.start(&name);
    }
    site.assert_sound();
}

/// It once had two seconds to write and sync its files, and was then taken for down.
#[test]
fn a_node_with_a_slow_disk_takes_its_certificate() {
    let site = running_out_of_reach(Shell::with_cluster(SMALL));
    let shell = &site.shell;
    let (certificate, slowed) = (shell.path("machines/relay-1/cert.pem"), shell.path("slowed"));
    let delay = "-e trace=/rename -e inject=/rename:delay_enter=3s";
    let strace = format!("strace -D -f -o /dev/null {delay} -P {}", certificate.display());
    fs::write(&slowed, format!("#!/bin/sh\nexec {strace} {THIS_BUILD} \"$@\"\n")).unwrap();
    fs::set_permissions(&slowed, fs::Permissions::from_mode(0o755)).unwrap();
    site.stop("relay-1", Signal::KILL);
    site.start_with(&slowed, "relay-1", |_| {});
    shell.wait_for_node("relay-1", "ready", None);
    shell.run("certificates renew relay-1 -c c").succeeds();
}

#[test]
fn a_token_works_once_and_a_ledger_nodes_needs_the_signing_key() {
    let site = running_out_of_reach(Shell::with_cluster(SMALL));
    let shell = &site.shell;
    let (name, token) = invite(shell, "ledger");
    shell.run(&format!("join other --token {}", &token[..token.len() - 9])).fails_with("cut short");
    shell.run(&format!("join c --token {token}")).fails_with("not empty");
    join_and_start(&site, (name, token.clone()));
    assert_eq!(shell.read("machines/ledger-4/secret"), shell.read("secret"));
    shell.run(&format!("join other --token {token}")).fails_with("has been used");
    assert!(!shell.path("other").exists());

    let (_, token) = invite(shell, "ledger");
    let mut unsigned: Token = token.parse().unwrap();
    unsigned.server.as_mut().unwrap().pass.endorsements.clear();
    shell.run(&format!("join other --token {unsigned}")).fails_with("no signing key in force");
    site.rename("c/offline", "safe");
    let add = format!("ledger add -c c --at 127.0.0.1:{} --invite", own_ports());
    shell.run(&add).fails_with("signing key in force is not here");
}

#[test]
fn an_auditor_is_revoked_through_the_anchor_while_every_ledger_node_is_down() {
    let (server, mut shell) = (S3Server::start(), Shell::new());
    shell.set_variables(server.variables());
    let store = server.location("one");
    let ports = own_ports();
    shell
        .run(&format!("init c --genesis books.csv --store {store} {FLAGS} --base-port {ports}"))
        .succeeds();
    let site = running_out_of_reach(shell);
    site.pay(1);
    site.wait_until_level();
    site.copy_cluster("copy");
    for name in LEDGERS.into_iter().chain(["relay-1", "prover-1"]) {
        site.stop(name, Signal::KILL);
    }
    site.shell
        .run("auditor revoke -c c --name auditor-2 --last-batch 1 --stolen --require 1")
        .succeeds();
    // No server can tell the copy of that.
    site.shell.run("desk remove -c copy").succeeds();
    assert_eq!(site.shell.read("copy/trust.json"), site.shell.read("c/trust.json"));

    LEDGERS.into_iter().chain(["relay-1", "prover-1"]).for_each(|name| site.start(name));
    let newest = site.shell.read("copy/exchange/roster.toml");
    assert!(!newest.contains("name = \"auditor-2\""));
    eventually("the relay has it", || site.shell.read("machines/relay-1/roster.toml") == newest);
    site.stop("auditor-2", Signal::KILL);
    site.assert_sound();
}

/// Each had no connection open while both keys were listed, and so knew no server's key afterwards.
#[test]
fn members_that_slept_through_a_renewal_catch_up() {
    let site = running_out_of_reach(Shell::with_cluster(SMALL));
    let shell = &site.shell;
    ["exchanges", "old"].iter().for_each(|copy| site.copy_cluster(copy));
    site.stop("auditor-1", Signal::KILL);
    shell.run("certificates renew -c c").succeeds();
    site.start("auditor-1");
    let rows = "account,asset,change\nkim,BTC,1\n";
    assert_eq!(shell.pipe(rows, "submit -c exchanges - --id 1 --json").json(0)["batch"], 1);
    site.set_saved(1);
    shell.run("desk remove -c old").succeeds();
    site.assert_sound();
}

#[test]
fn a_used_token_does_not_work_again_under_a_new_anchor() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    let (_, token) = invite(shell, "relay");
    shell.run(&format!("join first --token {token}")).succeeds();
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    shell.run("anchor found -c c").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    shell.run(&format!("join second --token {token}")).fails_with("has expired");
}

/// `move` once needed the node's folder, which the operator of one that has joined never had.
#[test]
fn a_node_whose_folder_is_not_here_is_moved_by_a_token() {
    let site = running_out_of_reach(Shell::with_cluster(&format!("{SMALL} --ledger-ranges 2")));
    let shell = &site.shell;
    site.pay(2);
    for name in ["ledger-2", "relay-1", "ledger-3-worker-1"] {
        let line = format!("move -c c {name} --to 127.0.0.1:{} --json", own_ports());
        let token = text(&shell.run(&line).json(0)["token"]);
        assert_eq!(site.wait_for_exit(name), Some(1));
        fs::remove_dir_all(shell.path(&format!("machines/{name}"))).unwrap();
        join_and_start(&site, (name.into(), token));
        assert!(!shell.path(&format!("c/{name}")).exists());
        site.wait_until_level();
    }
    for name in ["ledger-1", "ledger-1-worker-1", "ledger-1-worker-2"] {
        site.stop(name, Signal::KILL);
    }
    site.assert_sound();
}

/// Each was once shut out in turn, and the operator was told to wipe it.
#[test]
fn no_ledger_node_is_moved_by_a_token_while_no_other_could_take_that() {
    let site = running_out_of_reach(Shell::with_cluster(SMALL));
    let shell = &site.shell;
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    let line = |name| format!("move -c c {name} --to 127.0.0.1:{} --gone", own_ports());
    shell.run(&line("ledger-1")).fails_with("no other ledger node answers");
    site.start("ledger-3");
    shell.wait_for_node("ledger-3", "joining", None);
    ["ledger-1", "ledger-2"].into_iter().for_each(|name| _ = shell.run(&line(name)).succeeds());
    shell.run(&line("ledger-3")).fails_with("no other ledger node answers");
}

/// A repeat was once refused as a thief's, since it had drawn another claim.
#[test]
fn a_join_that_is_killed_once_its_token_is_noted_can_be_repeated() {
    let site = running_out_of_reach(Shell::with_cluster(SMALL));
    let shell = &site.shell;
    let (name, token) = invite(shell, "relay");
    // Its server notes the token, and then has no records to give, so `join` goes on asking.
    let mut stalling: Token = token.parse().unwrap();
    stalling.record = Digest::ZERO;
    let mut join = Command::new(THIS_BUILD);
    join.arg("join").arg(shell.path("machines").join(&name)).arg("--token");
    let mut first = join.arg(stalling.to_string()).spawn().unwrap();
    eventually("the token is noted", || shell.path("c/store/joined").exists());
    eventually("and its note is whole", || {
        shell.list("c/store/joined").iter().any(|name| name.len() == 64)
    });
    first.kill().unwrap();
    assert!(!first.wait().unwrap().success());

    shell.run(&format!("join other --token {token}")).fails_with("has been used");
    join_and_start(&site, (name, token));
}
