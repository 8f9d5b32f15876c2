//! Adding and removing ledger nodes and relays, under load and with kills.

use std::time::Duration;

use rustix::process::Signal;

use crate::rosters::send_far;
use crate::shell::{eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site};
use crate::upgrade::{run_by_the_release, upgrade_servers};

fn add(site: &Site, kind: &str) -> String {
    let line = format!("{kind} add -c c --at 127.0.0.1:{} --json", own_ports());
    let added = site.shell.run(&line).json(0);
    assert_eq!(site.shell.run(&line).json(0), added, "a repeat adds no other");
    added["name"].as_str().unwrap().to_owned()
}

fn add_and_start(site: &Site, kind: &str) -> String {
    let name = add(site, kind);
    site.start(&name);
    site.shell.wait_for_node(&name, "ready", None);
    name
}

fn ledgers(site: &Site) -> Vec<String> {
    site.nodes().into_iter().filter(|name| name.starts_with("ledger-")).collect()
}

fn leader(site: &Site) -> String {
    let mut found = None;
    eventually("a node leads", || {
        found = site.status().into_iter().find(|node| node["leader"] == true);
        found.is_some()
    });
    found.unwrap()["name"].as_str().unwrap().to_owned()
}

fn restart(site: &Site, names: &[String]) {
    names.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    names.iter().for_each(|name| site.start(name));
}

#[test]
fn every_ledger_node_and_relay_is_replaced_under_load() {
    let site = Site::running(SMALL);
    ["prover-1", "auditor-1"].iter().for_each(|name| send_far(&site, name));
    site.under_load(|| {
        let remove = |kind: &str, name: &str| {
            site.shell.run(&format!("{kind} remove -c c {name}")).succeeds();
            site.stop(name, Signal::KILL);
        };
        add_and_start(&site, "ledger");
        add_and_start(&site, "ledger");
        add_and_start(&site, "relay");
        remove("relay", "relay-1");
        remove("ledger", "ledger-1");
        remove("ledger", "ledger-2");
        add_and_start(&site, "ledger");
        remove("ledger", "ledger-3");
    });
    assert_eq!(ledgers(&site), ["ledger-4", "ledger-5", "ledger-6"]);
    site.stop(&leader(&site), Signal::KILL);
    site.assert_sound();
    eventually("proofs are fresh", || {
        site.shell.run("prove -c c kim BTC").json(0)["stale"] == false
    });
}

#[test]
fn a_folder_and_an_auditor_of_the_release_carry_on_from_three_to_five_and_back() {
    let site = run_by_the_release(SMALL);
    upgrade_servers(&site, "");
    site.assert_sound();
    site.under_load(|| {
        add_and_start(&site, "ledger");
        add_and_start(&site, "ledger");
        add_and_start(&site, "relay");
        for name in &LEDGERS[..2] {
            site.shell.run(&format!("ledger remove -c c {name}")).succeeds();
            site.stop(name, Signal::KILL);
        }
    });
    site.assert_sound();
    eventually("proofs are fresh", || {
        site.proving_command()(&site.shell, "prove -c c kim BTC").json(0)["stale"] == false
    });
}

/// The whole change takes under a second, so the kills fall all through it.
#[test]
fn a_change_is_finished_after_kills_of_the_command_and_of_any_nodes() {
    let site = Site::running(SMALL);
    for (round, delay_ms) in [0, 40, 80, 130, 200, 300, 450, 700].into_iter().enumerate() {
        let strike = |changing: &String| {
            std::thread::sleep(Duration::from_millis(delay_ms));
            match round % 3 {
                0 => vec![changing.clone()],
                1 => vec![leader(&site)],
                _ => Vec::new(),
            }
        };
        let line = format!("ledger add -c c --at 127.0.0.1:{} --json", own_ports());
        let adding = site.shell.start(&line);
        std::thread::sleep(Duration::from_millis(delay_ms / 4));
        drop(adding);
        let new = site.shell.run(&line).json(0)["name"].as_str().unwrap().to_owned();
        let all = ledgers(&site);
        assert_eq!((all.len(), &new), (4, &format!("ledger-{}", round + 4)));
        let or_all = |struck: Vec<String>| if struck.is_empty() { all.clone() } else { struck };
        site.start(&new);
        restart(&site, &or_all(strike(&new)));
        site.assert_sound();

        let old = if round % 2 == 0 { leader(&site) } else { all[0].clone() };
        let line = format!("ledger remove -c c {old}");
        let removing = site.shell.start(&line);
        let struck = or_all(strike(&old));
        drop(removing);
        restart(&site, &struck);
        site.shell.run(&line).succeeds();
        site.stop(&old, Signal::KILL);
        assert_eq!(ledgers(&site).len(), 3);
        site.assert_sound();
    }
}

/// Two of its three ledger nodes answer, and have heard of no later batch.
#[test]
fn a_proof_server_that_counts_the_founders_calls_nothing_fresh_on_their_word() {
    let site =
        Site::running("--provers 1 --relays 0 --auditors 0 --slice-bits 2 --compute-threads 2");
    let shell = &site.shell;
    send_far(&site, "prover-1");
    // So that it takes no roster, as one of 0.3.0 takes none.
    let stubborn = shell.read("far-prover-1/roster.toml").replace("# edition ", "# edition 99");
    shell.write("far-prover-1/roster.toml", stubborn);
    site.stop("../far-prover-1", Signal::TERM);
    site.start("../far-prover-1");
    let newcomers = [add_and_start(&site, "ledger"), add_and_start(&site, "ledger")];
    site.assert_sound();
    let is_stale = || shell.run("prove -c c kim BTC").json(0)["stale"] == true;
    eventually("it is fresh, by the leader's word", || !is_stale());

    // The proof server is left with ledger-1 and ledger-2, and those with nobody.
    let nowhere = |names: &[&str]| {
        String::from_iter(
            names.iter().map(|name| format!("{name} = \"127.0.0.1:{}\"\n", own_ports())),
        )
    };
    let rest = ["ledger-3", &newcomers[0], &newcomers[1]];
    shell.write("far-prover-1/addresses.toml", nowhere(&rest));
    LEDGERS[..2]
        .iter()
        .for_each(|name| shell.write(&format!("c/{name}/addresses.toml"), nowhere(&rest)));
    for name in rest {
        shell.write(&format!("c/{name}/addresses.toml"), nowhere(&LEDGERS[..2]));
    }
    // Connections that are open outlast an address, so they are ended.
    std::thread::sleep(Duration::from_secs(2));
    for name in rest {
        site.stop(name, Signal::KILL);
        site.start_with(crate::site::THIS_BUILD, name, |node| {
            _ = node.args(["--absent", "ledger-1,ledger-2"])
        });
    }
    site.pay(4);
    assert!(is_stale());

    // A proof server of 0.3.0 does not read who votes from the answer, so it must get none.
    let cluster = rootbook_admin::Cluster::open(&shell.path("c")).unwrap();
    let answer = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let call = cluster.transport().unwrap().peer(LEDGERS[0]).get("/v1/seal");
        call.timeout(Duration::from_secs(3)).bytes(8).await
    });
    assert!(answer.is_err(), "a node that is cut off told its newest seal");
}

/// Two of the five that are listed answer, and those are most of the voters.
#[test]
fn nodes_that_have_no_vote_yet_make_no_proof_stale() {
    let site = Site::running(SMALL);
    add(&site, "ledger");
    add(&site, "ledger");
    site.stop("ledger-3", Signal::KILL);
    site.assert_sound();
    eventually("proofs are fresh", || {
        site.shell.run("prove -c c kim BTC").json(0)["stale"] == false
    });
}

#[test]
fn what_the_cluster_cannot_do_without_is_not_removed() {
    let site = Site::running(SMALL);
    let refused =
        |line: &str, why| site.shell.run(&format!("{line} -c c --timeout 1")).fails_with(why);
    refused("relay remove relay-1", "auditors need another relay");
    refused("relay remove ledger-1", "no relay node named");
    refused("ledger remove ledger-9", "no ledger node named");
    site.stop("ledger-3", Signal::KILL);
    refused("ledger remove ledger-2", "roots need 2 other ledger nodes");
    let taken = site.shell.read("c/relay-1/node.toml");
    let taken = taken.split('"').find(|text| text.starts_with("127.0.0.1:")).unwrap();
    site.shell
        .run(&format!("ledger add -c c --at {taken}"))
        .fails_with("is the address of relay-1");

    // The way to replace one that is lost, with no override.
    let unborn = add(&site, "ledger");
    for name in [&unborn, "ledger-3"] {
        let said = site.shell.run(&format!("ledger remove -c c {name}")).succeeds();
        assert!(said.contains("keep its data/"), "{said}");
    }
    add_and_start(&site, "ledger");
    site.assert_sound();
}

#[test]
fn followers_that_restart_before_the_first_relay_runs_still_give_receipts() {
    let site = Site::running(&SMALL.replace("--relays 1", "--relays 0"));
    let followers = ["auditor-1", "prover-1"].map(String::from);
    site.wait_until_level();
    let relay = add(&site, "relay");
    restart(&site, &followers);
    site.pay(1);
    site.wait_until_level();
    site.assert_sound();

    site.start(&relay);
    for name in followers {
        let note = site.shell.path(&format!("c/{name}/data/no-relay-yet"));
        eventually("it keeps to the relay from now on", || !note.exists());
    }
}
