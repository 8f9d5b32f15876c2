//! A ledger whose anchor is in etcd.

use std::fs;

use rootbook_objects::EtcdCluster;
use rustix::process::Signal;

use crate::nginx::Proxy;
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};
use crate::stores::{start_ledger, stop_ledger, wait_until_ledger_says};

#[test]
fn roots_outlast_any_one_member_and_wait_for_two() {
    let mut etcd = EtcdCluster::start();
    let site = Site::running(&format!("{SMALL} --anchor {}", etcd.location("books")));
    for member in 0..3 {
        etcd.kill_member(member);
        site.pay(2);
        etcd.start_member(member);
    }
    (0..2).for_each(|member| etcd.kill_member(member));
    wait_until_ledger_says(&site, "etcd");
    etcd.start_member(0);
    site.assert_sound();

    site.wait_until_stored();
    site.lose_ledger("old");
    site.shell.run("restore -c c").succeeds();
    start_ledger(&site);
    site.assert_sound();
}

#[test]
fn a_node_that_needs_slots_which_etcd_has_dropped_catches_up_from_its_peers() {
    let etcd = EtcdCluster::start();
    let shell = Shell::with_cluster(&format!("{SMALL} --anchor {}", etcd.location("books")));
    LEDGERS.iter().for_each(|name| shell.configure(name, "settings.log_kept_entries = 4"));
    let site = Site::run_by(THIS_BUILD, shell);
    site.pay(3);
    site.stop("ledger-3", Signal::KILL);
    site.pay(30);
    let last: u64 = etcd.control("get books/last --print-value-only").trim().parse().unwrap();
    etcd.control(&format!("del books/slots/{:020} books/slots/{:020}", 2, last - 15));
    site.start("ledger-3");
    site.wait_until_level();
    site.stop("ledger-1", Signal::KILL);
    site.pay(1);
}

/// Some versions give it only to `root`. Nothing once said so until a cold start stood waiting.
#[test]
fn a_denial_of_status_is_told_by_init_and_status() {
    const WARNING: &str = "does not give its Status";
    let etcd = EtcdCluster::start();
    let shell = Shell::new();
    let port = own_ports();
    let member = &etcd.addresses()[0];
    let server = format!(
        "server {{
            listen 127.0.0.1:{port} http2;
            location / {{ grpc_pass {member}; }}
            location /etcdserverpb.Maintenance/Status {{
                add_header grpc-status 7;
                add_header grpc-message 'etcdserver: permission denied';
                return 204;
            }}
        }}"
    );
    let _newer_etcd = Proxy::nginx_with(&shell, port, &server);
    let init = |folder: &str, anchor: String| {
        let ports = own_ports();
        shell.run(&format!(
            "init {folder} --genesis books.csv {SMALL} --base-port {ports} --anchor {anchor}"
        ))
    };
    let ran = init("control", etcd.location("control").to_string());
    assert!(ran.code == Some(0) && !ran.stderr.contains(WARNING), "{ran:?}");
    let ran = init("c", format!("etcd://127.0.0.1:{port}/books"));
    assert!(ran.code == Some(0) && ran.stderr.contains(WARNING), "{ran:?}");
    let _nodes = shell.up();
    eventually("status warns", || shell.run("status -c c").stdout.contains(WARNING));
}

#[test]
fn an_anchor_moves_to_etcd_but_history_does_not() {
    let (etcd, site) = (EtcdCluster::start(), Site::running(SMALL));
    let place = etcd.location("books");
    site.pay(1);
    stop_ledger(&site);
    for command in ["anchor found -c c --store", "backup -c c"] {
        let ran = site.shell.run(&format!("{command} {place}"));
        assert!(ran.code == Some(64) && ran.stderr.contains("only --anchor"), "{ran:?}");
    }
    site.shell.run(&format!("anchor found -c c --anchor {place}")).succeeds();
    fs::remove_dir_all(site.shell.path("c/store/anchor")).unwrap();
    start_ledger(&site);
    site.assert_sound();
}

#[test]
fn an_etcd_that_is_gone_for_good_is_given_up_by_name() {
    let (lost, next) = (EtcdCluster::start(), EtcdCluster::start());
    let [gone, place] = [&lost, &next].map(|etcd| etcd.location("books"));
    let site = Site::running(&format!("{SMALL} --anchor {gone}"));
    site.pay(1);
    stop_ledger(&site);
    drop(lost);
    site.shell.run(&format!("anchor found -c c --lost --gone {gone} --anchor {place}")).succeeds();
    start_ledger(&site);
    site.assert_sound();
}
