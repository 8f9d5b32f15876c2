//! Stopping nodes one at a time.

use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use rustix::process::Signal;

use crate::released;
use crate::shell::{Shell, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

#[test]
fn every_node_is_upgraded_in_turn_and_no_batch_or_proof_fails() {
    let shell = Shell::new();
    let flags = "--provers 2 --relays 2 --auditors 6 --slice-bits 2 --compute-threads 2";
    let init = format!("init c --genesis books.csv {flags} --base-port {}", own_ports());
    released::run(&shell, &init).succeeds();
    let site = Site::run_by(released::command(), shell);

    let receipts = site.under_load(|| {
        for name in site.nodes() {
            site.shell.run(&format!("can-stop -c c {name} --wait 60")).succeeds();
            assert_eq!(site.stop(&name, Signal::TERM), Some(0));
            site.start(&name);
            site.shell.wait_for_node(&name, "ready", None);
        }
    });
    site.assert_sound();
    site.shell.pipe(&receipts[0], "verify - --trust c/trust.json").succeeds();
}

/// The upgraded nodes once waited for ever for an answer that the third had no way to give.
#[test]
fn a_ledger_that_loses_power_in_mid_upgrade_goes_on_by_itself() {
    let shell = Shell::new();
    let init = format!("init c --genesis books.csv {SMALL} --base-port {}", own_ports());
    released::run(&shell, &init).succeeds();
    let site = Site::run_by(released::command(), shell);
    site.assert_sound();
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    ["ledger-1", "ledger-2"].iter().for_each(|name| site.start(name));
    site.start_with(released::command(), "ledger-3", |_| {});
    site.assert_sound();
}

#[test]
fn a_node_may_stop_only_if_the_others_can_do_its_job() {
    let site =
        Site::running("--provers 1 --relays 1 --auditors 3 --slice-bits 2 --compute-threads 2");
    let refusal = |name: &str| {
        let answer = site.shell.run(&format!("can-stop -c c {name} --json")).json(1);
        answer["reason"].as_str().unwrap().to_owned()
    };
    site.shell.run("can-stop -c c ledger-2 --wait 60").succeeds();
    site.shell.run("can-stop -c c auditor-2 --wait 60").succeeds();
    site.stop("ledger-1", Signal::TERM);
    assert!(refusal("ledger-2").contains("not ready: ledger-1"));
    assert!(refusal("relay-1").contains("another relay"));
    assert!(refusal("prover-1").contains("slices 0-3"));
    // It is the only open one.
    assert!(refusal("auditor-1").contains("trust file"));
    site.shell.run("can-stop -c c nobody").fails_with("no node named");
}

/// With elections this slow, only a hand-over can give the ledger a leader before `submit` gives up.
#[test]
fn a_leader_that_is_stopped_hands_over_and_needs_no_election() {
    let site = Site::running("--provers 0 --relays 0 --auditors 0 --slice-bits 2");
    let leader = || {
        let leading = site.status().into_iter().find(|node| node["leader"] == true);
        leading.map(|node| node["name"].as_str().unwrap().to_owned())
    };
    site.pay(1);
    let first = leader().unwrap();
    for name in site.nodes().iter().filter(|name| **name != first) {
        site.stop(name, Signal::TERM);
        let file = format!("c/{name}/node.toml");
        let slow = "\n[settings.consensus]\nelection_min_ms = 100000\nelection_max_ms = 200000\n";
        site.shell.write(&file, site.shell.read(&file) + slow);
        site.start(name);
        site.wait_until_level();
    }
    site.pay(1);
    site.wait_until_level();
    assert_eq!(site.stop(&first, Signal::TERM), Some(0));
    site.pay(1);
    assert!(leader().is_some_and(|second| second != first));
}

#[test]
fn the_service_manager_hears_that_a_node_has_started_while_it_waits_for_its_peers() {
    let site = Site::running("--provers 0 --relays 0 --auditors 0 --slice-bits 2");
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    let path = site.shell.path("notify");
    let manager = UnixDatagram::bind(&path).unwrap();
    manager.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    site.start_with(THIS_BUILD, "ledger-1", |node| _ = node.env("NOTIFY_SOCKET", &path));
    let mut news = [0; 1024];
    let length = manager.recv(&mut news).unwrap();
    let news = String::from_utf8_lossy(&news[..length]);
    assert!(news.starts_with("READY=1\nSTATUS=joining"), "{news}");
}
