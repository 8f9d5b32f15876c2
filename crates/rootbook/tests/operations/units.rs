//! A process does its job with no more of the cluster folder than its packaged unit lets it see.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use rootbook_store::Document;
use rustix::process::Signal;

use crate::shell::{eventually, own_ports};
use crate::site::{SMALL, Site};

/// Copies all that `units` bind into the folder `seen`.
fn copy_as_seen(site: &Site, units: &[&str], instance: &str) {
    let packaged = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/systemd");
    let text =
        String::from_iter(units.iter().map(|it| fs::read_to_string(packaged.join(it)).unwrap()));
    let words =
        text.lines().filter(|line| line.starts_with("Bind")).flat_map(str::split_whitespace);
    for (_, path) in words.filter_map(|word| word.split_once("/var/lib/rootbook/")) {
        let [from, to] = ["c", "seen"].map(|top| format!("{top}/{}", path.replace("%i", instance)));
        if site.shell.path(&from).exists() {
            fs::create_dir_all(site.shell.path(&to).parent().unwrap()).unwrap();
            site.copy(&from, &to);
        }
    }
}

/// Without its metrics, no alert on the reserves can fire.
#[test]
fn the_monitor_lists_an_auditor_for_prometheus() {
    let shell =
        crate::shell::Shell::with_cluster(&format!("{SMALL} --monitor-port {}", own_ports()));
    let (site, address) = (Site::stopped(shell), format!("127.0.0.1:{}", own_ports()));
    copy_as_seen(&site, &["rootbook-monitor.service"], "");
    let monitor = site.shell.start(&format!("monitor -c seen --listen {address}"));
    assert!(monitor.next_line().starts_with("ready"));
    let mut call = TcpStream::connect(&address).unwrap();
    write!(call, "GET /targets HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n\r\n").unwrap();
    let mut targets = String::new();
    call.read_to_string(&mut targets).unwrap();
    assert!(targets.contains("auditor-1"), "{targets}");
}

#[test]
fn a_ledger_node_stores_the_earlier_trust_files() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_stored();
    let made = shell.run("auditor keygen outside --name maker --json").json(0);
    let key = made["key"].as_str().unwrap();
    shell.run(&format!("auditor enrol -c c --name maker --key {key} --require 2")).succeeds();
    site.stop("ledger-1", Signal::TERM);
    copy_as_seen(&site, &["rootbook-node@.service", "store.conf"], "ledger-1");
    let sample = rootbook_store::Name::Document(
        Document::EarlierTrust,
        Default::default(),
        Default::default(),
    );
    let stored = shell.path(&format!("seen/store/{}", sample.folder()));
    let _perhaps_none_yet = fs::remove_dir_all(&stored);
    site.start("../seen/ledger-1");
    eventually("the store has the file", || stored.exists());
}
