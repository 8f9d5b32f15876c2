//! Most ledger nodes are lost while the store is away. The anchor is elsewhere, so roots had gone on.

use std::fs;

use rootbook_objects::{EtcdCluster, S3Server};
use rustix::process::Signal;

use crate::anchor::{gate, own_address};
use crate::lost_majority::kill;
use crate::shell::{Shell, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};
use crate::stores::{last_slot, wait_for_checkpoints};

/// With this a tree's segments soon hold the early batches, so that a restart does not replay those.
const QUICK_FOLDS: &str = "replica.store = { retained_versions = 3, fold_cycle_batches = 2 }";

fn founded(variables: Vec<(String, String)>, places: &str) -> Shell {
    let mut shell = Shell::new();
    shell.set_variables(variables);
    let init = format!("init c --genesis books.csv {SMALL} {places} --base-port {}", own_ports());
    shell.run(&init).succeeds();
    shell
}

/// Batch 1 is stored and 2 to 12 are not. Gives the address at which the store is expected.
fn in_an_outage(server: &S3Server, etcd: &EtcdCluster, settings: &str) -> (Site, String) {
    let way = own_address();
    let open = gate(&way, &server.address().to_string());
    let places = format!("--store {} --anchor {}", server.location("main"), etcd.location("books"));
    let shell = founded(S3Server::variables_through(way.parse().unwrap()), &places);
    shell.configure("ledger-1", &format!("[settings]\n{settings}"));
    let site = Site::run_by(THIS_BUILD, shell);
    site.pay(1);
    site.wait_until_stored();
    drop(open);
    site.pay(11);
    site.wait_until_level();
    (site, way)
}

fn lose_the_others(site: &Site) {
    for name in &LEDGERS[1..] {
        kill(site, &[name]);
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    }
}

#[test]
fn a_survivor_goes_on_without_the_store_on_the_operators_word() {
    let (server, etcd) = (S3Server::start(), EtcdCluster::start());
    let (site, way) = in_an_outage(&server, &etcd, QUICK_FOLDS);
    lose_the_others(&site);
    site.shell.run("restore -c c --timeout 1").fails_with("--absent store");
    let restored = site.shell.run("restore -c c --absent store --json").json(0);
    assert_eq!(restored["way"], "same_log");
    site.assert_sound();
    let _open = gate(&way, &server.address().to_string());
    site.wait_until_stored();
}

#[test]
fn a_survivor_stores_a_delta_that_only_a_relay_has() {
    restore_without_a_delta(QUICK_FOLDS);
}

/// Its segments are all of genesis, so its tree needs the delta, and no ledger node is left to ask.
#[test]
fn a_survivor_replays_a_delta_that_its_archive_regains() {
    restore_without_a_delta("");
}

fn restore_without_a_delta(settings: &str) {
    let (server, etcd) = (S3Server::start(), EtcdCluster::start());
    let (site, way) = in_an_outage(&server, &etcd, settings);
    // Or its log would give the delta again.
    wait_for_checkpoints(&site, last_slot(&site.shell, "c").number);
    lose_the_others(&site);
    site.stop("ledger-1", Signal::TERM);
    fs::remove_file(site.shell.path("c/ledger-1/data/archive/000000000002.batch")).unwrap();
    site.start("ledger-1");
    site.shell.wait_for_node("ledger-1", "joining", None);
    let _open = gate(&way, &server.address().to_string());
    site.shell.run("restore -c c").succeeds();
    site.assert_sound();
    site.wait_until_stored();
}

/// The advice was to give up the anchor.
#[test]
fn a_drill_whose_keys_are_refused_advises_the_right_ones() {
    let server = S3Server::start();
    let mut shell = founded(server.variables(), &format!("--store {}", server.location("main")));
    let wrong = ("AWS_SECRET_ACCESS_KEY".to_owned(), "not-the-secret".to_owned());
    shell.set_variables([server.variables(), vec![wrong]].concat());
    let drill = shell.run("restore -c c --drill");
    drill.fails_with("the ledger nodes' variables");
    assert!(!drill.stderr.contains("--lost"), "{drill:?}");
}
