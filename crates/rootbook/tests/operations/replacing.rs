//! Replacing every feed server in turn, as the runbook says, loses nothing.

use std::fs;
use std::path::PathBuf;

use rootbook_admin::Cluster;
use rootbook_io::OsDisk;
use rootbook_protocol::{BatchNumber, Digest, Encoded, Evidence, Slicing};
use rootbook_replica::oldest_segment;
use rootbook_store::Name;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::shell::{Shell, eventually};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};
use crate::upgrade::{FORGETFUL, pay_until_forgotten};

const RELAYS: [&str; 2] = ["relay-1", "relay-2"];

/// Nodes need only their last few batches, and their caches keep no more.
fn forgetful_site() -> Site {
    let shell = Shell::with_cluster(
        "--provers 1 --relays 2 --auditors 1 --slice-bits 2 --compute-threads 2",
    );
    let store = "replica.store = { retained_versions = 3, fold_cycle_batches = 2 }";
    for name in LEDGERS {
        let log = "checkpoint_ms = 20\nlog_kept_entries = 2\nfeed.archive.keep_bytes = 0";
        shell.configure(name, &format!("[settings]\n{store}\n{log}"));
    }
    Site::run_by(THIS_BUILD, shell)
}

fn replace(site: &Site, name: &str) {
    site.shell.run(&format!("can-stop -c c {name} --wait 60")).succeeds();
    site.stop(name, Signal::KILL);
    fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    site.start(name);
}

/// No object can be written where a folder stands, so `stored` stays before this batch.
fn block_in_the_store(site: &Site, batch: u64) -> PathBuf {
    let path = site.shell.path(&format!("c/store/{}", Name::Batch(BatchNumber(batch))));
    fs::create_dir_all(&path).unwrap();
    path
}

fn wait_until_stored(site: &Site, batch: u64) {
    let stored = || site.shell.run("status -c c --json").json(0)["stored"].clone();
    eventually("it is stored", || stored() == batch);
}

#[test]
fn the_ledger_is_restored_and_an_old_batch_pinned_after_every_feed_server_was_replaced() {
    let site = forgetful_site();
    site.pay(1);
    site.shell.run("backup -c c b").succeeds();
    site.pay(20);
    site.assert_sound();
    site.stop("auditor-1", Signal::TERM);
    for name in RELAYS.iter().chain(&LEDGERS) {
        replace(&site, name);
    }
    site.shell.run("can-stop -c c relay-1 --wait 60").succeeds();
    site.wait_until_level();
    assert_eq!(site.shell.run("pin -c c --batch 5 --json").json(0)["cosigners"], 1);
    assert_eq!(site.shell.run("prove -c c kim BTC --batch 5").json(0)["balance"], "5");

    site.start("auditor-1");
    site.wait_until_level();
    site.lose_ledger("lost");
    assert_eq!(site.shell.run("restore -c c b --json").json(0)["batch"], site.saved());
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

#[test]
fn the_last_relay_with_cosignatures_that_are_not_stored_is_no_spare() {
    let site = forgetful_site();
    let packs = site.shell.path("c/store/kept/cosignatures");
    eventually("those of genesis are stored", || {
        site.shell.run("prove -c c kim BTC --batch 0 --offline").code == Some(0)
    });
    site.rename("c/store/kept/cosignatures", "packs");
    fs::write(&packs, "").unwrap();
    site.pay(3);
    site.assert_sound();
    site.stop("auditor-1", Signal::TERM);
    site.stop("relay-1", Signal::TERM);
    fs::remove_dir_all(site.shell.path("c/relay-1/data")).unwrap();
    site.start("relay-1");
    site.wait_until_level();
    eventually("it is refused", || {
        let refusal = site.shell.run("can-stop -c c relay-2 --json").json(1);
        refusal["reason"].to_string().contains("is not stored yet, and only relay-2 has it")
    });

    fs::remove_file(&packs).unwrap();
    replace(&site, "relay-2");
    assert_eq!(site.shell.run("prove -c c kim BTC --batch 2 --offline").json(0)["balance"], "2");
}

#[test]
fn a_relay_with_evidence_that_is_not_stored_is_no_spare() {
    let site = forgetful_site();
    site.pay(1);
    wait_until_stored(&site, 1);
    site.shell.write("c/store/forever/evidence", "");
    let encoded = Runtime::new().unwrap().block_on(async {
        let history = Cluster::open(&site.shell.path("c")).unwrap().history().unwrap();
        let first = history.current().await.unwrap().claimed_header(BatchNumber(1)).await;
        Evidence::Fork(Box::new([first.unwrap().unwrap(); 2])).encode()
    });
    let name = format!("auditor-1.{:.16}.evidence", Digest::of(&encoded));
    site.shell.write(&format!("c/relay-1/data/evidence/{name}"), encoded);
    eventually("it is refused", || {
        site.shell.run("can-stop -c c relay-1 --json").json(1)["reason"].to_string().contains(&name)
    });
    fs::remove_file(site.shell.path("c/store/forever/evidence")).unwrap();
    site.shell.run("can-stop -c c relay-1 --wait 60").succeeds();
}

#[test]
fn batches_that_wait_for_the_store_outlast_every_feed_servers_disk() {
    let site = forgetful_site();
    let blocked = [2, 3, 4, 5].map(|batch| block_in_the_store(&site, batch));
    site.pay(20);
    site.wait_until_level();
    for name in LEDGERS.iter().chain(&RELAYS) {
        replace(&site, name);
    }
    wait_until_stored(&site, 1);
    assert!(site.shell.run("status -c c").succeeds().contains("stored up to batch 1, id 1"));

    blocked.iter().for_each(|path| fs::remove_dir(path).unwrap());
    wait_until_stored(&site, 20);
    site.assert_sound();
}

/// A delta that had failed to be read for ten minutes once counted as one that nobody would miss.
#[test]
fn a_node_that_cannot_read_the_only_copy_of_a_batch_is_no_spare() {
    let site = forgetful_site();
    let blocked = block_in_the_store(&site, 1);
    let has_folded = |name: &&str| {
        let data = OsDisk::shared(&site.shell.path(&format!("c/{name}/data"))).unwrap();
        oldest_segment(&data, Slicing::new(2).unwrap()).is_ok_and(|batch| batch > 2)
    };
    eventually("no restart needs batch 2", || {
        site.pay(1);
        LEDGERS.iter().all(has_folded)
    });
    site.wait_until_level();
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    let delta = |name: &str| site.shell.path(&format!("c/{name}/data/archive/000000000002.batch"));
    let sound = fs::read(delta("ledger-1")).unwrap();
    LEDGERS.iter().for_each(|name| fs::remove_file(delta(name)).unwrap());
    fs::create_dir(delta("ledger-1")).unwrap();
    LEDGERS.iter().for_each(|name| site.start(name));
    eventually("it is refused", || {
        let refusal = site.shell.run("can-stop -c c ledger-1 --json").json(1);
        refusal["reason"]
            .to_string()
            .contains("batch 2 is not stored yet, and only ledger-1 may have it")
    });

    site.stop("ledger-1", Signal::TERM);
    fs::remove_dir(delta("ledger-1")).unwrap();
    fs::write(delta("ledger-1"), sound).unwrap();
    fs::remove_dir(blocked).unwrap();
    site.start("ledger-1");
    wait_until_stored(&site, site.saved());
    site.shell.run("can-stop -c c ledger-1 --wait 60").succeeds();
}

/// After the second loss in a day, the rest of that day once could not be rebuilt.
#[test]
fn every_batch_is_rebuilt_though_the_only_relay_loses_its_disk_twice() {
    let shell = Shell::with_cluster(SMALL);
    LEDGERS.iter().for_each(|name| shell.configure(name, FORGETFUL));
    let site = Site::run_by(THIS_BUILD, shell);
    let pay = || pay_until_forgotten(&site, &LEDGERS, site.saved() + 1);
    pay();
    for _ in 0..2 {
        site.stop("relay-1", Signal::KILL);
        fs::remove_dir_all(site.shell.path("c/relay-1/data")).unwrap();
        site.start("relay-1");
        pay();
    }
    for batch in 1..=site.saved() {
        let books = site.shell.run(&format!("totals -c c --json --batch {batch}")).json(0);
        assert_eq!(books["totals"][0]["total"], format!("{}.5", batch + 2));
    }
}
