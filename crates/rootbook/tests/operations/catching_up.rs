//! Auditors that were away for longer than any cache reaches.

use std::fs;
use std::time::Duration;

use rootbook_admin::Cluster;
use rootbook_protocol::{BatchNumber, Cosignature};
use rootbook_store::{Layer, Level, Name};
use rustix::process::Signal;

use crate::released;
use crate::shell::{Shell, eventually};
use crate::site::Site;

/// Only so that a few batches outrun the caches.
const LEDGER: &str = "[settings]
checkpoint_ms = 100
replica.store.fold_cycle_batches = 2
feed.archive = { keep_bytes = 0, cache_bytes = 0 }";
const RELAY: &str = "settings.archive = { keep_bytes = 0, cache_bytes = 0 }";
const AUDITORS: [&str; 4] = ["auditor-1", "auditor-2", "auditor-3", "auditor-4"];

#[test]
fn auditors_of_this_and_the_first_release_wait_for_the_store_and_skip_nothing() {
    let shell = Shell::with_cluster(
        "--ledgers 1 --provers 0 --relays 1 --auditors 4 --slice-bits 2 --compute-threads 2",
    );
    shell.configure("ledger-1", LEDGER);
    shell.configure("relay-1", RELAY);
    let site = Site::stopped(shell);
    let shell = &site.shell;
    let start_auditors = || {
        AUDITORS[..2].iter().for_each(|name| site.start_with(released::command(), name, |_| {}));
        AUDITORS[2..].iter().for_each(|name| site.start(name));
    };
    site.start("ledger-1");
    site.start("relay-1");
    start_auditors();
    site.wait_until_level();
    site.pay(2);
    site.wait_until_level();
    for name in AUDITORS {
        assert_eq!(site.stop(name, Signal::TERM), Some(0));
    }

    let in_store = |name: Name| shell.path(&format!("c/store/{name}"));
    let is_cached =
        |node| shell.path(&format!("c/{node}/data/archive/000000000080.batch")).exists();
    site.pay(180);
    eventually("the first block is made, and the caches are past it", || {
        site.pay(1);
        in_store(Name::Manifest(Layer::Block(Level::Small, BatchNumber(1)))).exists()
            && !["ledger-1", "relay-1"].into_iter().any(is_cached)
    });
    for batch in (1..=64).map(BatchNumber) {
        fs::remove_file(in_store(Name::Batch(batch))).unwrap();
    }

    site.rename("c/store", "away");
    start_auditors();
    eventually("the relay has turned them away", || {
        shell.read("relay-1.log").contains("cannot read a batch from the store")
    });
    std::thread::sleep(Duration::from_secs(3));
    for auditor in site.status().iter().filter(|node| AUDITORS.iter().any(|it| node["name"] == *it))
    {
        assert!(auditor["batch"].as_u64() <= Some(2), "{auditor}");
    }

    site.rename("away", "c/store");
    site.wait_until_level();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let relay = Cluster::open(&shell.path("c")).unwrap().transport().unwrap().peer("relay-1");
    for batch in (1..=site.saved()).map(BatchNumber) {
        eventually(&format!("all have cosigned batch {batch}"), || {
            let call = relay.get(&format!("/v1/cosignatures/{batch}"));
            let joined = runtime.block_on(call.bytes(1 << 20));
            joined.is_ok_and(|bytes| bytes.len() == AUDITORS.len() * Cosignature::BYTES)
        });
    }
}

#[test]
fn check_names_a_damaged_object_in_the_store_and_takes_no_gap_in_a_cache_for_damage() {
    let site = Site::running("--ledgers 1 --provers 0 --relays 1 --auditors 0 --slice-bits 2");
    let shell = &site.shell;
    site.pay(4);
    eventually("all is stored", || shell.run("status -c c --json").json(0)["stored"] == 4);
    assert_eq!(shell.run("check c --store").succeeds(), "No damage in the store, up to batch 4.\n");
    site.wait_until_level();
    for name in site.nodes() {
        assert_eq!(site.stop(&name, Signal::TERM), Some(0));
    }
    fs::remove_file(shell.path("c/relay-1/data/archive/000000000002.batch")).unwrap();
    assert_eq!(shell.run("check c").succeeds(), "No damage in 2 nodes and the store.\n");

    let object = format!("store/{}", Name::Batch(BatchNumber(3)));
    shell.write(&format!("c/{object}"), "damaged");
    for line in ["check c --json", "check c --store --json"] {
        let found = shell.run(line).json(1);
        let [spot] = &found["damage"].as_array().unwrap()[..] else { panic!("{found}") };
        assert!(spot["node"] == "store" && spot["file"].as_str().unwrap().ends_with(&object));
    }
}
