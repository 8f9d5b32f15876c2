//! Whoever is moved, revoked or removed is out, or the command says to repeat it.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::control_record::{refuse_records, take_records_again};
use crate::rosters::{WITH_SPARES, copy_without_nodes, send_far};
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site};

const NEWEST: &str = "c/exchange/roster.toml";
const REVOKE: &str = "auditor revoke --name auditor-2 --require 1 --last-batch 0";

/// Like [`send_far`], and leaves its keys in the cluster folder.
pub fn send_copy_far(site: &Site, name: &str) {
    send_far(site, name);
    fs::create_dir(site.shell.path(&format!("c/{name}"))).unwrap();
    for file in site.shell.list(&format!("far-{name}")).iter().filter(|file| *file != "data") {
        site.copy(&format!("far-{name}/{file}"), &format!("c/{name}/{file}"));
    }
}

/// Leaves the far relay on the key that it had before `change`.
pub fn undone_at_the_relay(site: &Site, change: impl FnOnce()) {
    let files = ["far-relay-1/key.pem", "far-relay-1/cert.pem"];
    let old = files.map(|file| site.shell.read(file));
    change();
    site.stop("../far-relay-1", Signal::TERM);
    files.iter().zip(old).for_each(|(file, text)| site.shell.write(file, text));
    site.start("../far-relay-1");
    site.shell.wait_for_node("relay-1", "ready", None);
}

fn move_node(shell: &Shell, name: &str) {
    shell.run(&format!("move -c c {name} --to 127.0.0.1:{}", own_ports())).succeeds();
}

#[test]
fn a_moved_machine_stops_even_if_it_was_paused_and_cannot_start_again() {
    let site = Site::running(SMALL);
    for (name, is_paused) in [("ledger-2", false), ("relay-1", true)] {
        let far = format!("../far-{name}");
        send_copy_far(&site, name);
        if is_paused {
            site.signal(&far, Signal::STOP);
        }
        move_node(&site.shell, name);
        if is_paused {
            site.signal(&far, Signal::CONT);
        }
        assert_eq!(site.wait_for_exit(&far), Some(1));
        site.shell.run(&format!("node far-{name}")).fails_with("not the key that the roster lists");
        site.start(name);
        site.assert_sound();
    }
}

#[test]
fn an_auditor_leaves_a_relay_that_was_removed_and_still_answers() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    send_far(&site, "auditor-1");
    send_far(&site, "relay-1");
    // It loses touch with everybody who could bring it news.
    let nowhere = ["ledger-1", "ledger-2", "ledger-3", "prover-1", "relay-2"];
    let nowhere = String::from_iter(nowhere.map(|name| format!("{name} = \"127.0.0.1:1\"\n")));
    site.stop("../far-relay-1", Signal::TERM);
    shell.write("far-relay-1/addresses.toml", nowhere);
    shell.run(&format!("relay add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
    site.stop("../far-auditor-1", Signal::TERM);
    shell.run("relay remove -c c relay-1").succeeds();
    shell.write("far-auditor-1/roster.toml", shell.read("far-relay-1/roster.toml"));
    site.start("../far-relay-1");
    eventually("the old relay answers", || {
        shell.read("far-relay-1.log").matches("starting name").count() > 1
    });

    site.start("../far-auditor-1");
    eventually("it has the newest", || {
        shell.read("far-auditor-1/roster.toml") == shell.read(NEWEST)
    });
}

#[test]
fn with_a_folder_anchor_a_change_needs_a_ledger_node_unless_it_moves_one_that_is_gone() {
    let site = Site::running(WITH_SPARES);
    let (shell, before) = (&site.shell, site.shell.read(NEWEST));
    LEDGERS.iter().for_each(|name| send_copy_far(&site, name));
    let add = format!("relay add --at 127.0.0.1:{}", own_ports());
    for name in ["../far-ledger-1", "../far-ledger-2", "../far-ledger-3"] {
        site.stop(name, Signal::TERM);
    }
    for others in [&[][..], &["relay-1", "prover-1", "prover-2"]] {
        others.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
        for change in [REVOKE, &add] {
            shell.run(&format!("{change} -c c")).fails_with("no word from ledger-1, ledger-2");
        }
        assert_eq!(shell.read(NEWEST), before);
    }
    site.start("relay-1");
    move_node(shell, "ledger-1 --gone");
}

/// They once went on as a second ledger. Their `data/` from `init` is still in the cluster folder.
#[test]
fn a_ledger_node_is_not_moved_while_it_may_be_in_a_majority_behind_a_cut() {
    for count in [3, 5] {
        let site = Site::stopped(Shell::with_cluster(&format!("{SMALL} --ledgers {count}")));
        let shell = &site.shell;
        fs::create_dir(shell.path("machines")).unwrap();
        for name in site.nodes() {
            site.copy(&format!("c/{name}"), "machines");
            site.start(&name);
        }
        site.pay(1);
        site.wait_until_level();
        let far = &LEDGERS[..count / 2 + 1];
        far.iter().for_each(|name| site.signal(name, Signal::STOP));
        let files = || [NEWEST, "c/ledger-2/key.pem"].map(|file| shell.read(file));
        let (before, line) =
            (files(), format!("move -c c ledger-2 --to 127.0.0.1:{}", own_ports()));
        shell.run(&line).fails_with("add --gone");
        assert_eq!(files(), before);

        // Nor does it pass for a ledger that has yet to start, when no server answers at all.
        let near = Vec::from_iter(site.nodes().into_iter().filter(|name| !far.contains(&&**name)));
        near.iter().for_each(|name| site.signal(name, Signal::STOP));
        shell.run(&line).fails_with("add --gone");
        near.iter().for_each(|name| site.signal(name, Signal::CONT));

        site.signal("ledger-1", Signal::CONT);
        eventually("the old machine would be in a minority", || shell.run(&line).code == Some(0));
    }
}

#[test]
fn nodes_can_be_moved_while_no_server_runs_only_if_the_ledger_awaits_a_start() {
    let shell = Shell::with_cluster(SMALL);
    LEDGERS.iter().for_each(|name| shell.configure(name, "host = \"elsewhere.invalid\""));
    move_node(&shell, "relay-1");
    move_node(&shell, "ledger-1");
    shell.run(&format!("{REVOKE} -c c")).fails_with("there is no word from");

    for name in LEDGERS {
        fs::remove_dir_all(shell.path(&format!("c/{name}/data"))).unwrap();
    }
    let again = format!("move -c c ledger-2 --to 127.0.0.1:{}", own_ports());
    shell.run(&again).fails_with("there is no word from");
}

#[test]
fn a_change_that_one_ledger_node_has_ordered_reaches_the_others_once_they_run() {
    let site = Site::running(WITH_SPARES);
    let shell = &site.shell;
    LEDGERS.iter().for_each(|name| send_copy_far(&site, name));
    let away = ["../far-ledger-1", "../far-ledger-2"];
    away.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    shell.run("certificates add -c c --authority").succeeds();
    let revoked = shell.run(&format!("{REVOKE} -c c"));
    assert!(revoked.stderr.contains("not reached ledger-1, ledger-2"), "{}", revoked.stderr);
    revoked.succeeds();
    // It would shut most of them out.
    shell.run("certificates use -c c").fails_with("no word from ledger-1, ledger-2");
    away.iter().for_each(|name| site.start(name));
    for name in LEDGERS {
        let file = format!("far-{name}/roster.toml");
        eventually("it is there", || shell.read(&file) == shell.read(NEWEST));
    }
}

#[test]
fn a_change_that_most_ledger_nodes_did_not_take_fails_until_they_do() {
    let site = Site::running(WITH_SPARES);
    let shell = &site.shell;
    LEDGERS.iter().for_each(|name| send_copy_far(&site, name));
    let refusing = ["far-ledger-1", "far-ledger-2"];
    refusing.iter().for_each(|folder| refuse_records(&site, folder));
    shell.run(&format!("{REVOKE} -c c")).fails_with("ledger-1, ledger-2 did not take it");
    let move_relay = format!("move -c c relay-1 --to 127.0.0.1:{}", own_ports());
    shell.run(&move_relay).fails_with("run this again");
    refusing.iter().for_each(|folder| take_records_again(&site, folder));
    shell.run(&format!("{REVOKE} -c c")).succeeds();
    assert_eq!(shell.read("far-ledger-1/roster.toml"), shell.read(NEWEST));
    assert_eq!(shell.read("far-ledger-1/trust.json"), shell.read("c/trust.json"));
}

#[test]
fn adding_an_authority_calls_no_healthy_server_unreached() {
    let site = Site::running(SMALL);
    send_copy_far(&site, "relay-1");
    let added = site.shell.run("certificates add -c c --authority");
    assert_eq!((added.code, &*added.stderr), (Some(0), ""));
    assert_eq!(site.shell.read("far-relay-1/roster.toml"), site.shell.read(NEWEST));
}

#[test]
fn a_removal_that_reached_only_the_exchanges_folder_can_be_repeated() {
    let site = Site::running(&format!("{WITH_SPARES} --ledger-ranges 2"));
    let shell = &site.shell;
    for (change, gone) in
        [("prover remove prover-2", "prover-2"), ("ledger unsplit ledger-1", "ledger-1-worker-")]
    {
        let mut roster: toml::Table = shell.read(NEWEST).parse().unwrap();
        let members = roster["members"].as_array_mut().unwrap();
        members.retain(|member| !member["name"].as_str().unwrap().starts_with(gone));
        let newest = shell.read(NEWEST);
        let comments = newest.split_inclusive('\n').take_while(|line| line.starts_with('#'));
        shell.write(NEWEST, String::from_iter(comments) + &roster.to_string());

        shell.run(&format!("{change} -c c")).succeeds();
        assert!(!shell.read("c/relay-1/roster.toml").contains(gone));
    }
    shell.run("prover remove -c c prover-3").fails_with("not a proof server");
}

#[test]
fn an_old_copy_of_the_folder_does_not_count_a_revoked_auditor_again() {
    let site = Site::running(WITH_SPARES);
    let (shell, add) = (&site.shell, format!("relay add -c copy --at 127.0.0.1:{}", own_ports()));
    copy_without_nodes(&site);
    shell.run(&format!("{REVOKE} -c c")).succeeds();
    let revoked = shell.read("c/relay-1/trust.json");
    shell.run(&add).succeeds();
    assert_eq!(shell.read("c/relay-1/trust.json"), revoked);
    assert_eq!(shell.read("copy/trust.json"), revoked);
}

#[test]
fn an_old_copy_of_the_folder_does_not_change_which_cosignatures_a_receipt_needs() {
    let site = Site::running(WITH_SPARES);
    let (shell, add) = (&site.shell, format!("relay add -c copy --at 127.0.0.1:{}", own_ports()));
    let made = shell.run("auditor keygen outside --name maker --json").json(0);
    let key = made["key"].as_str().unwrap();
    let enrol = |require| format!("auditor enrol --name maker --key {key} --require {require}");
    let revoke = "auditor revoke --name maker --last-batch 0".to_owned();
    copy_without_nodes(&site);
    let is_kept = |changes: &[String]| {
        changes.iter().for_each(|change| _ = shell.run(&format!("{change} -c c")).succeeds());
        let newest = shell.read("c/trust.json");
        shell.run(&format!("relay add -c copy --at 127.0.0.1:{}", own_ports())).succeeds();
        assert_eq!(shell.read("c/relay-1/trust.json"), newest);
    };
    is_kept(&[enrol(2), revoke]);
    for require in [1, 2] {
        is_kept(&[format!("auditor revoke --name maker --last-batch 0 --require {require}")]);
    }

    let mut edited: Value = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    edited["auditors"][0]["groups"] = json!(["regulators"]);
    shell.write("copy/trust.json", edited.to_string());
    shell.run(&add).fails_with("control apply");
    assert!(!shell.read("c/relay-1/trust.json").contains("regulators"));
    shell.run("control apply -c copy copy/trust.json.edited").succeeds();
    shell.run("split-keys -c c").succeeds();
    assert!(shell.read("c/trust.json").contains("regulators"));
}

#[test]
fn a_next_key_that_a_moved_machine_had_is_never_used() {
    let shell = Shell::with_cluster(SMALL);
    shell.run("certificates add -c c ledger-2").succeeds();
    let left_behind = shell.read("c/ledger-2/next-key.pem");
    move_node(&shell, "ledger-2");
    shell.run("certificates add -c c ledger-2").succeeds();
    assert_ne!(shell.read("c/ledger-2/next-key.pem"), left_behind);
}

#[test]
fn a_node_behind_a_gateway_is_not_taken_for_down_when_its_key_is_retired() {
    let site = Site::running(SMALL);
    let (shell, gateway) = (&site.shell, format!("127.0.0.1:{}", own_ports()));
    site.stop("relay-1", Signal::TERM);
    shell.configure("relay-1", &format!("listen = \"{gateway}\""));
    for name in LEDGERS.into_iter().chain(["exchange"]) {
        shell.write(&format!("c/{name}/addresses.toml"), format!("relay-1 = \"{gateway}\"\n"));
    }
    site.start("relay-1");
    send_copy_far(&site, "relay-1");
    shell.run("certificates add -c c relay-1").succeeds();
    undone_at_the_relay(&site, || {
        assert!(!shell.run("certificates use -c c").succeeds().contains("not checked"));
    });
    shell.run("certificates retire -c c").fails_with("a node has its old key");
}

#[test]
fn a_monitor_that_slept_through_the_overlap_takes_up_its_new_key() {
    let site = Site::running(SMALL);
    let (shell, address) = (&site.shell, format!("127.0.0.1:{}", own_ports()));
    let monitor = shell.start_with_errors(&format!("monitor -c c --listen {address}"));
    let wait_for_line = |part: &str| while !monitor.next_line().contains(part) {};
    wait_for_line(&address);
    shell.run("certificates add monitor -c c").succeeds();
    wait_for_line("the roster has changed");
    monitor.signal(Signal::STOP);
    for step in ["use", "retire"] {
        shell.run(&format!("certificates {step} -c c")).succeeds();
    }
    monitor.signal(Signal::CONT);
    wait_for_line("the certificate has changed");
}
