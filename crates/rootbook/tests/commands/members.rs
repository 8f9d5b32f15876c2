//! Changing a running cluster.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

use crate::shell::{Shell, eventually, own_ports};

#[test]
fn an_outside_auditor_is_enrolled_and_revoked_with_no_restart() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    let _up = shell.up();
    let made = shell.run("auditor keygen outside --name maker --json").json(0);
    let key = made["key"].as_str().unwrap();
    shell.run("node outside").fails_with("enrolment");
    let enrol = |flags: &str| shell.run(&format!("auditor enrol -c c --key {key} {flags}"));
    enrol("--name auditor-1").fails_with("is a member already");
    enrol("--name ../maker").fails_with("the name");
    enrol("--name maker --require 3").fails_with("no proof would verify");
    enrol("--name maker --require 2").succeeds();
    assert_eq!(shell.list("c/maker"), ["ca.pem", "roster.toml", "trust.json"]);
    for file in shell.list("c/maker") {
        fs::copy(shell.path(&format!("c/maker/{file}")), shell.path(&format!("outside/{file}")))
            .unwrap();
    }

    let _outside = shell.start("node outside");
    shell.wait_for_node("maker", "ready", Some(BatchNumber(0)));
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    shell.write("receipt.json", shell.run("prove -c c kim BTC").succeeds());
    let cosigners = || {
        shell.run("verify receipt.json --trust c/trust.json --json").json(0)["cosigners"].clone()
    };
    assert_eq!(cosigners(), 2);

    shell.run("auditor revoke -c c --name maker").fails_with("--require");
    shell.run("auditor revoke -c c --name auditor-1 --require 1").fails_with("open auditors");
    shell.run("auditor revoke -c c --name maker --require 1").succeeds();
    assert_eq!(cosigners(), 2);
    assert!(!shell.run("status -c c").succeeds().contains("maker"));
    enrol("--name maker --open").fails_with("must make a new one");
    shell.submit(BatchId(2), "kim,BTC,1").json(0);
    shell.write("receipt.json", shell.run("prove -c c kim BTC").succeeds());
    assert_eq!(cosigners(), 1);
}

#[test]
fn a_dead_ledger_node_is_replaced_by_an_empty_one_at_a_new_address() {
    let shell = Shell::with_cluster("--provers 0 --relays 0 --auditors 0");
    let [first, _second, third] = [1, 2, 3].map(|n| shell.start(&format!("node c/ledger-{n}")));
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    shell.wait_for_node("ledger-1", "ready", Some(BatchNumber(1)));
    shell.wait_for_node("ledger-2", "ready", Some(BatchNumber(1)));
    third.stop(Signal::KILL);
    shell.submit(BatchId(2), "kim,BTC,1").json(0);

    let address = format!("127.0.0.1:{}", own_ports());
    shell.run(&format!("move -c c ledger-3 --to {address}")).succeeds();
    fs::remove_dir_all(shell.path("c/ledger-3/data")).unwrap();
    let _third = shell.start("node c/ledger-3");
    shell.wait_for_node("ledger-3", "ready", Some(BatchNumber(2)));
    assert_eq!(first.stop(Signal::TERM), Some(0));
    assert_eq!(shell.submit(BatchId(3), "kim,BTC,-2").json(0)["batch"], 3);
}

#[test]
fn the_override_starts_a_cluster_whose_third_ledger_node_is_gone() {
    let shell = Shell::with_cluster("--provers 0 --relays 0 --auditors 0");
    let _two = [1, 2].map(|n| shell.start(&format!("node c/ledger-{n} --absent ledger-3")));
    assert_eq!(shell.submit(BatchId(1), "kim,BTC,1").json(0)["batch"], 1);
}

#[test]
fn a_broken_roster_leaves_the_last_good_one_in_force() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let _up = shell.up();
    shell.write("c/ledger-1/roster.toml", "members = 7");
    eventually("the node complains", || shell.read("c/ledger-1/node.log").contains("roster.toml"));
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
}

/// Only Linux lists a process's children.
#[cfg(target_os = "linux")]
#[test]
fn a_killed_node_does_not_take_the_others_down() {
    let shell = Shell::with_cluster("--provers 0 --relays 0 --auditors 0");
    let mut up = shell.up();
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", up.id())).unwrap();
    let child = children.split_whitespace().next().unwrap().parse().unwrap();
    let child = rustix::process::Pid::from_raw(child).unwrap();
    rustix::process::kill_process(child, Signal::KILL).unwrap();
    shell.wait_for_node("ledger-1", "down", None);
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    assert!(up.is_running());
    let _again = shell.start("node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", Some(BatchNumber(1)));
}

/// Following the runbook once left a trust file that asked for 2 cosigners of 30, and later for 2 of 4.
#[test]
fn no_default_leaves_two_separate_sets_of_auditors_enough_to_cosign() {
    for founders in 1..=6 {
        let flags = format!("--ledgers 1 --provers 0 --relays 0 --auditors {founders}");
        let shell = Shell::with_cluster(&flags);
        let demanded = || {
            let trust = rootbook_admin::read_trust(&shell.path("c/trust.json")).unwrap();
            let serving = trust.auditors.iter().filter(|one| one.last_batch.is_none()).count();
            assert!(2 * trust.require[0].at_least > serving, "{trust:?}");
            trust.require[0].at_least
        };
        let at_first = demanded();
        for count in founders + 1..=2 * at_first {
            let made = shell.run(&format!("auditor keygen a{count} --name a{count} --json"));
            let key = made.json(0)["key"].as_str().unwrap().to_owned();
            let enrol = format!("auditor enrol -c c --name a{count} --key {key}");
            if count == 2 * at_first {
                shell.run(&enrol).fails_with(&format!("only {at_first} of {count} auditors"));
                assert!(!shell.read("c/trust.json").contains(&key));
                shell.run(&format!("{enrol} --require {}", at_first + 1)).succeeds();
            } else {
                shell.run(&enrol).succeeds();
            }
            demanded();
        }
        let revoked =
            shell.run(&format!("auditor revoke -c c --name a{} --last-batch 0", 2 * at_first));
        assert_eq!(revoked.code == Some(0), at_first > 1, "{revoked:?}");
        assert_eq!(demanded(), at_first + 1);
    }
}

#[test]
fn a_node_dumps_no_core_whatever_its_parent_allows() {
    let maximum = getrlimit(Resource::Core).maximum;
    setrlimit(Resource::Core, Rlimit { current: maximum, maximum }).unwrap();
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let node = shell.start("node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", None);
    let limits = fs::read_to_string(format!("/proc/{}/limits", node.id())).unwrap();
    let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size"));
    assert_eq!(core.unwrap().split_whitespace().next(), Some("0"));
}

#[test]
fn a_ledger_nodes_memory_is_kept_by_a_process_that_holds_no_socket_and_ends_with_it() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let node = shell.start("node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", None);
    let child = fs::read_to_string(format!("/proc/{0}/task/{0}/children", node.id())).unwrap();
    let path = |file| format!("/proc/{}/{file}", child.trim());
    let read = |file| fs::read_to_string(path(file)).unwrap_or_default();
    assert_eq!(read("comm"), "keep-memory\n");
    assert!(read("maps").contains("ledger-1/data"));
    assert_eq!(fs::read_dir(path("fd")).unwrap().count(), 1);
    node.stop(Signal::KILL);
    eventually("the memory is freed", || read("maps").is_empty());
}

#[test]
fn a_member_that_comes_later_has_as_private_a_folder_as_the_founders() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 0 --auditors 0");
    shell.run(&format!("prover add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
    shell.run("auditor keygen outside --name maker").succeeds();
    for folder in ["c/prover-1", "c/prover-2", "outside"] {
        let mode = shell.path(folder).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o700, "{folder}");
    }
}

#[test]
fn an_old_trust_file_or_roster_undoes_no_change() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 6");
    let made = shell.run("auditor keygen outside --name maker --json").json(0);
    let enrol = format!("enrol --name maker --require 4 --key {}", made["key"].as_str().unwrap());
    let (trust, roster) = ("c/trust.json", "c/exchange/roster.toml");
    let handed_out = || ["c/relay-1/trust.json", "c/relay-1/roster.toml"].map(|it| shell.read(it));
    for (change, stale) in [
        ("revoke --name auditor-6 --last-batch 9 --stolen", &[trust, roster][..]),
        ("revoke --name auditor-6 --last-batch 5 --stolen", &[trust]),
        ("revoke --name auditor-6 --last-batch 5 --stolen --same-as auditor-2", &[trust]),
        ("revoke --name auditor-5 --last-batch 9", &[roster]),
        (&enrol, &[trust]),
    ] {
        let old = Vec::from_iter(stale.iter().map(|file| (*file, shell.read(file))));
        let put_back = || old.iter().for_each(|(file, text)| shell.write(file, text));
        shell.run(&format!("auditor {change} -c c")).succeeds();
        let (newest, own) = (handed_out(), [trust, roster].map(|it| shell.read(it)));
        put_back();
        shell.run("split-keys -c c").succeeds();
        assert_eq!([trust, roster].map(|it| shell.read(it)), own, "{change}");
        assert_eq!(handed_out(), newest, "{change}");
        // That is also what a change leaves when it is cut short, and a repeat finishes it.
        shell.run(&format!("auditor {} -c c", change.replace("batch 9", "batch 10"))).succeeds();
        assert_eq!(handed_out(), newest, "{change}");
    }
}

#[test]
fn a_change_of_keys_puts_an_old_trust_file_right_and_hands_it_to_nobody() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 6");
    let old = shell.read("c/trust.json");
    shell.run("auditor revoke -c c --name auditor-6 --last-batch 0 --stolen").succeeds();
    shell.run("certificates add -c c").succeeds();
    let state = || ["c/trust.json", "c/relay-1/trust.json"].map(|it| shell.read(it));
    let before = state();
    for change in [
        "move -c c relay-1 --to 127.0.0.1:1",
        "prover add -c c --at 127.0.0.1:2",
        "certificates use -c c",
    ] {
        shell.write("c/trust.json", &old);
        shell.run(change).succeeds();
        assert_eq!(state(), before, "{change}");
    }
}
