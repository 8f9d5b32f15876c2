//! Upgrading a running cluster, and stopping nodes one at a time.

use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use rootbook_admin::Cluster;
use rootbook_client::submit::api::{Ticket, TicketQuery};
use rootbook_client::submit::request::{Attempt, Request};
use rootbook_client::submit::{Kind, RowsBuilder};
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_rpc::Route;
use rustix::process::Signal;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::released;
use crate::shell::{Ran, Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

pub const FORGETFUL: &str = "[settings]\ncheckpoint_ms = 20\nlog_kept_entries = 2\n\
    replica.store = { retained_versions = 3, fold_cycle_batches = 2 }\n\
    feed.archive.keep_bytes = 1";

pub fn pay_until_forgotten(site: &Site, nodes: &[&str], batch: u64) {
    let file = |name| site.shell.path(&format!("c/{name}/data/archive/{batch:012}.batch"));
    eventually("their disks no longer have the batch", || {
        site.pay(1);
        site.wait_until_level();
        site.saved() > batch + 1 && nodes.iter().all(|name| !file(name).exists())
    });
}

fn servers(site: &Site) -> Vec<String> {
    site.nodes().into_iter().filter(|name| !name.starts_with("auditor")).collect()
}

/// The auditors are left running.
pub fn upgrade_servers(site: &Site, flags: &str) {
    servers(site).iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    site.shell.run(&format!("upgrade -c c {flags}")).succeeds();
    servers(site).iter().for_each(|name| site.start(name));
}

pub fn founded_by_the_release(flags: &str) -> Shell {
    let shell = Shell::new();
    let init = format!("init c --genesis books.csv {flags} --base-port {}", own_ports());
    released::run(&shell, &init).succeeds();
    shell
}

pub fn run_by_the_release(flags: &str) -> Site {
    Site::run_by(released::command(), founded_by_the_release(flags))
}

fn submit_by_the_release(site: &Site, id: BatchId, change: i32) -> Ran {
    site.shell.write("batch.csv", format!("account,asset,change\nkim,BTC,{change}\n"));
    released::run(&site.shell, &format!("submit -c c batch.csv --id {id} --json"))
}

#[test]
fn a_cluster_under_load_is_upgraded_and_its_auditors_run_on() {
    let site = run_by_the_release(
        "--provers 2 --relays 2 --auditors 6 --slice-bits 2 --compute-threads 2",
    );
    let shell = &site.shell;
    let saved = [1, 2].map(|id| submit_by_the_release(&site, BatchId(id), 1).json(0));
    let rejected = submit_by_the_release(&site, BatchId(9000), -5).json(1);
    site.pay(2);
    let mut receipts = site.under_load(|| {
        shell.run("upgrade -c c").fails_with("first stop ledger-1, ledger-2, ledger-3, ");
        assert!(!shell.path("c/store").exists());
        (0..3).for_each(|_| _ = shell.run("upgrade -c c --ahead").succeeds());
    });
    // One batch is on its way through the stop.
    let next = format!("submit -c c payment.csv --id {} --timeout 120", site.saved() + 1);
    std::thread::scope(|scope| {
        scope.spawn(|| released::run(shell, &next).succeeds());
        upgrade_servers(&site, "");
    });
    site.pay(1);

    // Its programs go on working too.
    assert_eq!([1, 2].map(|id| submit_by_the_release(&site, BatchId(id), 1).json(0)), saved);
    assert_eq!(shell.run("outcome -c c --id 9000 --json").json(1)["code"], rejected["code"]);
    let id = site.saved() + 1;
    assert_eq!(submit_by_the_release(&site, BatchId(id), 1).json(0)["batch"], id);
    site.assert_sound();

    receipts.extend(site.under_load(|| {
        for name in site.nodes() {
            shell.run(&format!("can-stop -c c {name} --wait 60")).succeeds();
            assert_eq!(site.stop(&name, Signal::TERM), Some(0));
            site.start(&name);
            shell.wait_for_node(&name, "ready", None);
        }
    }));
    site.assert_sound();
    shell.pipe(&receipts[0], "verify - --trust c/trust.json").succeeds();
    for batch in 1..=id {
        let receipt = shell.run(&format!("prove -c c kim BTC --batch {batch}")).json(0);
        assert_eq!(receipt["balance"], batch.to_string());
    }
}

/// It once said that the pin would stay for the batches after it, and these nodes then deleted it.
#[test]
fn unpin_is_refused_until_the_upgrade_and_then_costs_no_batch() {
    let site = run_by_the_release(SMALL);
    let shell = &site.shell;
    site.pay(3);
    released::run(shell, "pin -c c --batch 1").succeeds();
    shell.run("unpin -c c --batch 1").fails_with("no node could read it");

    upgrade_servers(&site, "");
    site.assert_sound();
    shell.run("unpin -c c --batch 1").succeeds();
    for batch in 1..=3 {
        let books = shell.run(&format!("totals -c c --json --batch {batch}")).json(0);
        assert_eq!(books["totals"][0]["total"], format!("{}.5", batch + 2));
    }
}

#[test]
fn a_lagging_auditor_replays_deltas_that_no_snapshot_precedes() {
    let shell = founded_by_the_release(&SMALL.replace("--provers 1", "--provers 0"));
    LEDGERS.iter().for_each(|name| shell.configure(name, FORGETFUL));
    let site = Site::run_by(released::command(), shell);
    site.pay(1);
    site.wait_until_level();
    site.stop("auditor-1", Signal::TERM);
    pay_until_forgotten(&site, &LEDGERS, 5);
    servers(&site).iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    let said = site.shell.run("upgrade -c c --without auditor-1 --json").json(0);
    assert!(said["runs"][0]["from"].as_u64() > Some(2), "{said}");

    std::fs::remove_dir_all(site.shell.path("c/relay-1/data")).unwrap();
    servers(&site).iter().for_each(|name| site.start(name));
    site.start_with(released::command(), "auditor-1", |_| {});
    site.pay(1);
    site.wait_until_level();
    let history = Cluster::open(&site.shell.path("c")).unwrap().history().unwrap();
    let runtime = Runtime::new().unwrap();
    let store = runtime.block_on(history.current()).unwrap().store;
    let cosigned = || runtime.block_on(store.cosignatures(BatchNumber(site.saved()))).found;
    eventually("its cosignature is stored", || !cosigned().is_empty());
    assert_eq!(cosigned()[0].since, 0);
}

#[test]
fn the_release_does_not_start_on_moved_data_and_if_it_is_forced_to_the_data_is_old_again() {
    let site = run_by_the_release(SMALL);
    let stop = || servers(&site).iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.pay(1);
    site.wait_until_level();
    stop();
    site.copy_cluster("old");
    site.shell.run("upgrade -c c").succeeds();
    site.copy_cluster("new");
    for name in servers(&site) {
        site.start_with(released::command(), &name, |_| {});
        assert_eq!(site.wait_for_exit(&name), Some(1));
        site.copy(&format!("old/{name}/node.toml"), &format!("c/{name}"));
        site.start_with(released::command(), &name, |_| {});
    }
    site.pay(2);
    site.wait_until_level();
    stop();
    for name in servers(&site) {
        site.copy(&format!("new/{name}/node.toml"), &format!("c/{name}"));
        site.start(&name);
        assert_eq!(site.wait_for_exit(&name), Some(1));
    }
    site.shell.run("upgrade -c c").succeeds();
    site.shell.run("totals -c c --offline --batch 3").succeeds();
    servers(&site).iter().for_each(|name| site.start(name));
    site.assert_sound();
}

/// With no checkpoint, this build reads all of that log, and must pass over the same batch.
#[test]
fn a_batch_that_the_release_voided_at_a_change_of_leader_stays_void() {
    let shell = founded_by_the_release(SMALL);
    // A leader goes on taking batches for that long without its followers.
    let settings = "settings = { checkpoint_ms = 3600000, consensus.election_max_ms = 2000 }";
    LEDGERS.iter().for_each(|name| shell.configure(name, settings));
    let site = Site::run_by(released::command(), shell);
    submit_by_the_release(&site, BatchId(1), 1).succeeds();
    let leader = site.status().into_iter().find(|node| node["leader"] == true).unwrap();
    let leader = leader["name"].as_str().unwrap();
    Runtime::new().unwrap().block_on(async {
        let peer = Cluster::open(&site.shell.path("c")).unwrap().transport().unwrap().peer(leader);
        let call =
            peer.post_json(Route::Ticket.path(), &TicketQuery { id: BatchId(2), term: None });
        let Ticket { ticket, term, .. } = call.json().await.unwrap();
        LEDGERS.iter().filter(|it| **it != leader).for_each(|it| _ = site.stop(it, Signal::KILL));
        let (attempt, rows) = (Attempt { ticket, term }, RowsBuilder::new(Kind::Changes).finish());
        let request = Request { id: BatchId(2), attempt, after: None, rows }.encode().concat();
        let _logged = peer.post(Route::Submit.path(), request).send().await.unwrap();
    });
    site.stop(leader, Signal::TERM);
    LEDGERS.iter().for_each(|name| site.start_with(released::command(), name, |_| {}));
    assert_eq!(submit_by_the_release(&site, BatchId(2), 1).json(0)["batch"], 2);

    upgrade_servers(&site, "");
    site.pay(2);
    site.assert_sound();
}

#[test]
fn a_ledger_that_is_half_upgraded_names_the_rest_and_goes_on_once_they_follow() {
    let site = run_by_the_release(SMALL);
    submit_by_the_release(&site, BatchId(1), 1).succeeds();
    servers(&site).iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    site.copy("c/ledger-3/node.toml", "old.toml");
    site.shell.run("upgrade -c c --without ledger-3").succeeds();
    site.rename("old.toml", "c/ledger-3/node.toml");
    ["ledger-1", "ledger-2", "relay-1", "prover-1"].iter().for_each(|name| site.start(name));
    site.start_with(released::command(), "ledger-3", |_| {});
    let names_it =
        |node: &&Value| node["detail"].as_str().is_some_and(|it| it.ends_with("are not: ledger-3"));
    eventually("both say what is wrong", || site.status().iter().filter(names_it).count() == 2);

    site.stop("ledger-3", Signal::TERM);
    site.shell.run("upgrade -c c").succeeds();
    site.start("ledger-3");
    site.pay(1);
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
