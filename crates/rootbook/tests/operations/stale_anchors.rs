//! An anchor that is gone or has gone back, where nothing in it shows that.

use std::fs;

use rootbook_objects::EtcdCluster;
use rustix::process::Signal;

use crate::shell::{Shell, eventually};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};
use crate::stores::{start_ledger, stop_ledger, wait_until_ledger_says};

/// At batch 4, with every disk lost. The last member of etcd has missed two batches.
fn lost_with_a_lagging_member() -> (EtcdCluster, Site) {
    let mut etcd = EtcdCluster::start();
    let site = Site::running(&format!("{SMALL} --anchor {}", etcd.location("books")));
    site.pay(1);
    etcd.kill_member(0);
    site.pay(1);
    etcd.start_member(0);
    etcd.kill_member(2);
    site.pay(2);
    site.wait_until_stored();
    for name in site.nodes() {
        site.stop(&name, Signal::KILL);
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    }
    (etcd, site)
}

/// The doubt about its members once excused the batches that it lacked, so it was called sound.
#[test]
fn a_rebuilt_etcd_that_lacks_stored_batches_can_be_called_lost() {
    let (mut etcd, site) = lost_with_a_lagging_member();
    etcd.rebuild_from(2);
    site.shell.run("anchor found -c c --lost").succeeds();
}

#[test]
fn an_etcd_that_is_rebuilt_from_one_member_stands_in_for_no_witness() {
    let (mut etcd, site) = lost_with_a_lagging_member();
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    site.unstore_after(1);
    etcd.rebuild_from(2);

    site.shell.write("pay.csv", "account,asset,change\nkim,BTC,1\n");
    let mut ran = None;
    eventually("etcd answers", || {
        let restore = ran.insert(site.shell.run("restore -c c --batch pay.csv --timeout 2"));
        !restore.stderr.contains("a restore needs the anchor")
    });
    ran.unwrap().fails_with("--absent");
}

#[test]
fn a_relay_that_restarts_still_knows_of_a_rejection_that_the_ledger_has_lost() {
    let site = Site::running(SMALL);
    site.pay(1);
    site.wait_until_audited();
    stop_ledger(&site);
    site.snapshot_store();
    LEDGERS.iter().for_each(|name| site.copy(&format!("c/{name}"), &format!("old-{name}")));
    start_ledger(&site);
    assert_eq!(site.shell.run("outcome -c c --id 2 --json").json(1)["outcome"], "rejected");
    eventually("the relay keeps it", || site.shell.path("c/relay-1/data/newest-fence").exists());

    stop_ledger(&site);
    site.stop("relay-1", Signal::KILL);
    site.put_store_back();
    for name in LEDGERS {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}"))).unwrap();
        site.rename(&format!("old-{name}"), &format!("c/{name}"));
    }
    site.start("relay-1");
    start_ledger(&site);
    eventually("the ledger waits for a restore", || {
        let status = &site.status()[0];
        assert_ne!(status["state"], "ready");
        status["detail"].to_string().contains("a rejection known to relay-1")
    });
}

/// Its checkpoint is at the founding slot, which etcd keeps, and its peers have the whole log.
#[test]
fn a_node_that_has_the_log_and_lacks_its_slots_takes_a_peers_checkpoint() {
    let etcd = EtcdCluster::start();
    let shell = Shell::with_cluster(&format!("{SMALL} --anchor {}", etcd.location("books")));
    shell.configure("ledger-3", "settings.checkpoint_ms = 600000");
    let site = Site::run_by(THIS_BUILD, shell);
    site.stop("ledger-3", Signal::KILL);
    site.pay(70);
    etcd.control(&format!("del books/slots/{:020} books/slots/{:020}", 2, 6));
    site.start("ledger-3");
    site.wait_until_level();
}

/// Every witness is in the copy too, so it once signed the next batch a second time, unasked.
#[test]
fn a_cluster_folder_that_is_put_back_from_a_copy_waits_for_the_operators_word() {
    let site = Site::running(SMALL);
    let stop_all = || site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    let start_all = || site.nodes().iter().for_each(|name| site.start(name));
    site.pay(1);
    stop_all();
    site.rename("c", "original");
    site.copy("original", "c");
    start_all();
    wait_until_ledger_says(&site, "files that are copies");
    site.shell.run("dismiss -c c anchor").succeeds();
    site.pay(1);

    stop_all();
    start_all();
    site.assert_sound();
}

/// The next anchor is no copy, so the nodes once started on it unasked.
#[test]
fn a_copied_anchor_is_replaced_only_after_the_operators_word() {
    let site = Site::running(SMALL);
    let stop_all = || site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    let start_all = || site.nodes().iter().for_each(|name| site.start(name));
    site.pay(1);
    stop_all();
    site.rename("c", "original");
    site.copy("original", "c");
    for line in ["anchor found -c c", "anchor found -c c --store elsewhere"] {
        site.shell.run(line).fails_with("the anchor's files are copies");
    }
    start_all();
    wait_until_ledger_says(&site, "files that are copies");
    site.shell.run("dismiss -c c anchor").succeeds();
    site.wait_until_level();

    stop_all();
    site.shell.run("anchor found -c c --store elsewhere").succeeds();
    start_all();
    site.assert_sound();
}
