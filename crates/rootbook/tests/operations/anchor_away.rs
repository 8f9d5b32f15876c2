//! A key is shut out while the anchor is away, and no rival record lets it in again.

use std::fs;

use rootbook_admin::Cluster;
use rootbook_client::folder::member::Folder;
use rootbook_objects::{EtcdCluster, S3Server};
use rootbook_rpc::{DESK, Route, StatusCode};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::out_of_reach::running_out_of_reach;
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, Site};
use crate::two_people::{propose, require_two, run_as};

const FLAGS: &str = "--provers 1 --relays 1 --auditors 3 --slice-bits 2 --compute-threads 2";
const SERVERS: [&str; 5] = ["ledger-1", "ledger-2", "ledger-3", "relay-1", "prover-1"];
const REVOKE: &str = "auditor revoke --name auditor-3 --last-batch 1 --stolen";

/// With one batch, and with `old`, a copy of the cluster folder.
fn running() -> (EtcdCluster, Site) {
    let etcd = EtcdCluster::start();
    let flags = format!("{FLAGS} --anchor {}", etcd.location("books"));
    let site = running_out_of_reach(Shell::with_cluster(&flags));
    site.pay(1);
    site.wait_until_level();
    site.copy_cluster("old");
    (etcd, site)
}

fn machine(site: &Site, name: &str) -> Folder {
    Folder::at(site.shell.path(&format!("machines/{name}")))
}

/// `folder` has the key of the member `name`.
fn is_refused(site: &Site, (folder, name): (&str, &str), server: &str) -> bool {
    Runtime::new().unwrap().block_on(async {
        let cluster = Cluster::open(&site.shell.path(folder)).unwrap();
        let call = cluster.transport_of(name).unwrap().peer(server).get(Route::Status.path());
        call.send().await.is_err_and(|error| error.status() == Some(StatusCode::FORBIDDEN))
    })
}

fn wait_until_revoked(site: &Site, servers: &[&str]) {
    for name in servers {
        eventually(&format!("{name} has the revocation"), || {
            let folder = machine(site, name);
            folder.trust().unwrap().auditors[2].is_withdrawn()
                && folder.roster().unwrap().named("auditor-3").is_none()
        });
    }
}

fn wait_until_desk_is_refused(site: &Site) {
    for name in SERVERS {
        eventually(&format!("{name} refuses the desk"), || is_refused(site, ("old", DESK), name));
    }
}

/// Until every server has `records` records, and keeps nothing beside them.
fn wait_until_recorded(site: &Site, records: u64) {
    for name in SERVERS {
        eventually(&format!("{name} has the records"), || {
            let held = machine(site, name).records();
            held.due().unwrap() == records && held.file_names().unwrap().len() as u64 == records
        });
    }
}

/// Both the auditor and the desk are out, and the next change from either copy records that.
fn assert_both_hold(site: &Site, next_from: &str) {
    wait_until_revoked(site, &SERVERS);
    wait_until_desk_is_refused(site);
    site.stop("auditor-3", Signal::KILL);
    site.assert_sound();

    let add = format!("relay add -c {next_from} --invite --at 127.0.0.1:{}", own_ports());
    site.shell.run(&add).succeeds();
    wait_until_recorded(site, 3);
    let newest = machine(site, "prover-1").records().newest().unwrap().unwrap();
    assert!(newest.record().trust.auditors[2].is_withdrawn());
    assert!(["auditor-3", DESK].iter().all(|name| newest.roster().named(name).is_none()));
    let published = site.shell.read(&format!("{next_from}/trust.json"));
    assert_eq!(published, site.shell.read("machines/prover-1/trust.json"));
}

#[test]
fn keys_are_shut_out_at_once_and_recorded_when_the_anchor_is_back() {
    let (mut etcd, site) = running();
    let shell = &site.shell;
    site.stop("prover-1", Signal::KILL);
    (0..3).for_each(|member| etcd.kill_member(member));
    shell.run(&format!("{REVOKE} --require 1 -c c")).succeeds();
    let removed = shell.run("desk remove -c old --stolen");
    assert!(removed.stderr.contains("the anchor is away"), "{removed:?}");
    removed.succeeds();
    assert!(LEDGERS.iter().all(|name| is_refused(&site, ("old", DESK), name)));
    assert!(shell.read("c/trust.json").contains("\"last_batch\": 1"));
    site.start("prover-1");
    wait_until_revoked(&site, &SERVERS);
    wait_until_desk_is_refused(&site);

    (0..3).for_each(|member| etcd.start_member(member));
    wait_until_recorded(&site, 2);
    assert_eq!(machine(&site, "prover-1").trust().unwrap().demand(), Some(1));
    assert_eq!(shell.read("old/trust.json"), shell.read("machines/prover-1/trust.json"));
    site.stop("auditor-3", Signal::KILL);
    site.assert_sound();
}

#[test]
fn the_second_person_shuts_a_key_out_while_the_anchor_is_away() {
    let (mut etcd, mut site) = running();
    require_two(&mut site);
    (0..3).for_each(|member| etcd.kill_member(member));
    let proposal = propose(&mut site, &format!("{REVOKE} --require 1"));
    run_as(&mut site, "bo", &format!("control sign {proposal}")).succeeds();
    wait_until_revoked(&site, &SERVERS);
}

/// The nodes once kept their own record for good, and took no later one.
#[test]
fn a_revocation_outlasts_a_rival_that_an_old_copy_puts_in_the_anchor() {
    let (mut etcd, site) = running();
    // It hears of the revocation only once the rival is in force.
    site.stop("prover-1", Signal::KILL);
    (0..3).for_each(|member| etcd.kill_member(member));
    site.shell.run(&format!("{REVOKE} -c c")).succeeds();
    SERVERS[..4].iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    (0..3).for_each(|member| etcd.start_member(member));
    site.shell.run("desk remove -c old").succeeds();
    SERVERS[..4].iter().for_each(|name| site.start(name));
    for name in &SERVERS[..4] {
        eventually("it has the rival", || machine(&site, name).records().due().unwrap() == 2);
    }
    site.start("prover-1");
    assert_both_hold(&site, "old");
}

/// The nodes once took the old copy's record for the next, and went on trusting the stolen key.
#[test]
fn a_revocation_that_only_the_anchor_has_outlasts_a_rival_that_the_nodes_took() {
    let (mut etcd, site) = running();
    SERVERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    site.shell.run(&format!("{REVOKE} -c c")).succeeds();
    (0..3).for_each(|member| etcd.kill_member(member));
    SERVERS.iter().for_each(|name| site.start(name));
    LEDGERS.iter().for_each(|name| site.shell.wait_for_node(name, "joining", None));
    site.shell.run("desk remove -c old").succeeds();
    wait_until_desk_is_refused(&site);
    (0..3).for_each(|member| etcd.start_member(member));
    assert_both_hold(&site, "c");
}

/// It once signed and published the old trust file, since the store had only the chain.
#[test]
fn a_restore_from_an_old_copy_keeps_out_the_keys_that_only_the_store_knows_of() {
    let (mut etcd, server) = (EtcdCluster::start(), S3Server::start());
    let mut shell = Shell::new();
    shell.set_variables(server.variables());
    let places = format!("--store {} --anchor {}", server.location("main"), etcd.location("books"));
    let init = format!("init c --genesis books.csv {FLAGS} {places} --base-port {}", own_ports());
    shell.run(&init).succeeds();
    let site = running_out_of_reach(shell);
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_stored();
    site.copy_cluster("old");
    let objects = server.location("main").objects(&server.access()).unwrap();
    let runtime = Runtime::new().unwrap();
    (0..3).for_each(|member| etcd.kill_member(member));
    shell.run(&format!("{REVOKE} -c c")).succeeds();
    shell.run("desk remove -c c --stolen").succeeds();
    eventually("the store has the first record and both shut-outs", || {
        runtime.block_on(objects.list("forever/control/", None, 100)).unwrap().len() == 3
    });
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    (0..3).for_each(|member| etcd.start_member(member));
    etcd.control("endpoint health");

    assert_ne!(shell.read("old/trust.json"), shell.read("c/trust.json"));
    shell.run("restore -c old --drill").succeeds();
    shell.run("restore -c old").succeeds();
    assert_eq!(shell.read("old/trust.json"), shell.read("c/trust.json"));
    let newest = Folder::at(shell.path("old/exchange")).records().newest().unwrap().unwrap();
    assert!(newest.record().trust.auditors[2].is_withdrawn());
    assert!(["auditor-3", DESK].iter().all(|name| newest.roster().named(name).is_none()));
}

/// It once refused every later roster, since none was derived from the shut-out's.
#[test]
fn an_auditor_with_no_records_takes_the_next_roster_after_a_rival() {
    let (mut etcd, site) = running();
    site.stop("auditor-2", Signal::KILL);
    fs::remove_file(site.shell.path("machines/auditor-2/control-0.json")).unwrap();
    site.start("auditor-2");
    let roster = |name| machine(&site, name).signed_roster().unwrap();
    (0..3).for_each(|member| etcd.kill_member(member));
    site.shell.run(&format!("{REVOKE} -c c")).succeeds();
    wait_until_revoked(&site, &SERVERS);
    eventually("it has the shut-out's", || roster("auditor-2").text == roster("relay-1").text);
    SERVERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    (0..3).for_each(|member| etcd.start_member(member));
    site.shell.run("desk remove -c old").succeeds();
    SERVERS.iter().for_each(|name| site.start(name));
    assert_both_hold(&site, "old");
    eventually("it has the newest", || roster("auditor-2").text == roster("relay-1").text);
    assert_eq!(machine(&site, "auditor-2").records().due().unwrap(), 0);
}
