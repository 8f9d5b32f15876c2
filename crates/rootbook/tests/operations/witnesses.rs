//! A ledger that has been wholly stopped cannot know that its disks are its newest.

use std::fs;

use rootbook_admin::Cluster;
use rootbook_protocol::{BatchNumber, Encoded, Published};
use rustix::process::Signal;
use serde_json::Value;

use crate::shell::eventually;
use crate::site::{LEDGERS, SMALL, Site};

const FOLLOWERS: [&str; 3] = ["relay-1", "prover-1", "auditor-1"];

/// At batch 1, with each ledger node aware that it is followed.
fn followed() -> Site {
    follow(Site::running(SMALL))
}

fn follow(site: Site) -> Site {
    site.pay(1);
    site.wait_until_audited();
    site
}

fn forget_seen(site: &Site) {
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
}

/// Everything is stopped, batch 2 was published, and the ledger's disks are back at batch 1.
fn rolled_back() -> Site {
    rolled_back_with(&[])
}

/// The same, and so are the disks of `followers`.
fn rolled_back_with(followers: &[&str]) -> Site {
    roll_back(followed(), followers)
}

fn roll_back(site: Site, followers: &[&str]) -> Site {
    let old = [&LEDGERS, followers].concat();
    for name in &old {
        site.stop(name, Signal::TERM);
        site.copy(&format!("c/{name}/data"), name);
    }
    site.snapshot_store();
    old.iter().for_each(|name| site.start(name));
    site.assert_sound();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    for name in old {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
        site.rename(name, &format!("c/{name}/data"));
    }
    site.put_store_back();
    forget_seen(&site);
    site
}

fn awaits_witnesses(text: &Value) -> bool {
    text.as_str().is_some_and(|it| it.contains("waits for witnesses"))
}

/// Returns once they have a leader and their trees, and lack only a witness.
fn start_at_batch_1(site: &Site, names: &[&str]) {
    names.iter().for_each(|name| site.start(name));
    for name in names {
        let waits = |node: &Value| {
            node["name"] == *name && node["batch"] == 1 && awaits_witnesses(&node["detail"])
        };
        eventually("the node waits for a witness", || site.status().iter().any(waits));
    }
}

#[track_caller]
fn assert_signs_nothing(site: &Site) {
    let line = "submit -c c - --id 9 --timeout 3 --json";
    site.shell.pipe("account,asset,change\neve,BTC,9\n", line).json(2);
}

/// As any command that follows the feed would, with the exchange's key.
fn read_the_feed_and_show_it_back(site: &Site) {
    site.shell.run("backup -c c backup --timeout 1").fails_with("the newest batch is not known");
    let transport = Cluster::open(&site.shell.path("c")).unwrap().transport().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let head = transport.peer("ledger-1").get("/v1/head").bytes(1 << 20).await.unwrap();
        let seen = Published::decode(&head).unwrap().signed.to_string();
        for feed_server in LEDGERS.iter().chain(&["relay-1"]) {
            let call =
                transport.peer(feed_server).get("/v1/head").header("rootbook-seen", seen.clone());
            assert!(call.send().await.is_ok() || *feed_server == "relay-1");
        }
    });
}

fn wait_for_a_halt(site: &Site) {
    let has_halted = |node: &Value| node["role"] == "ledger" && node["state"] == "halted";
    eventually("the ledger halts", || site.status().iter().any(has_halted));
}

/// It once joined at the old disks' newest header, and showed that back.
#[test]
fn an_emptied_relay_is_no_witness() {
    let site = rolled_back();
    site.rename("c/relay-1/data", "forgotten");
    site.start("relay-1");
    start_at_batch_1(&site, &LEDGERS);
    read_the_feed_and_show_it_back(&site);
    assert_signs_nothing(&site);
}

/// A node at genesis opened a stream to it, and went on feeding that as it copied the old disks.
#[test]
fn an_emptied_relay_learns_nothing_through_a_node_that_starts_at_genesis() {
    let site = Site::running(SMALL);
    site.stop("ledger-3", Signal::TERM);
    site.copy("c/ledger-3/data", "genesis");
    site.start("ledger-3");
    let site = roll_back(follow(site), &[]);
    site.rename("c/relay-1/data", "forgotten");
    site.rename("c/ledger-3/data", "newer");
    site.rename("genesis", "c/ledger-3/data");
    ["ledger-3", "relay-1"].iter().for_each(|name| site.start(name));
    site.shell.wait_for_node("ledger-3", "joining", Some(BatchNumber(0)));
    // The relay calls meanwhile.
    assert_signs_nothing(&site);
    start_at_batch_1(&site, &["ledger-1", "ledger-2"]);
    assert_signs_nothing(&site);
}

/// The relay answered first, and the ledger once went on without hearing anybody else.
#[test]
fn a_relay_that_is_rolled_back_too_does_not_speak_for_other_followers() {
    for other in ["prover-1", "auditor-1"] {
        let site = rolled_back_with(&["relay-1"]);
        site.start(other);
        LEDGERS.iter().for_each(|name| site.start(name));
        site.start("relay-1");
        assert_signs_nothing(&site);
        wait_for_a_halt(&site);
    }
}

#[test]
fn followers_that_are_behind_count_only_once_all_have_answered() {
    let site = followed();
    FOLLOWERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.pay(6);
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    forget_seen(&site);
    LEDGERS.iter().chain(&["relay-1", "auditor-1"]).for_each(|name| site.start(name));
    let awaits_it =
        |node: &Value| node["detail"].as_str().is_some_and(|it| it.ends_with("from prover-1"));
    eventually("the ledger says whom it awaits", || site.status().iter().any(awaits_it));
    assert_signs_nothing(&site);

    site.start("prover-1");
    site.pay(1);
    site.wait_until_level();
}

/// It once said only who the leader was.
#[test]
fn a_submit_that_gives_up_says_whom_the_ledger_awaits() {
    let site = rolled_back();
    start_at_batch_1(&site, &LEDGERS);
    // Any of the three may have been the last to refuse.
    for _ in 0..3 {
        let line = "submit -c c - --id 9 --timeout 1 --json";
        let unknown = site.shell.pipe("account,asset,change\n", line).json(2);
        assert!(awaits_witnesses(&unknown["reason"]), "{unknown}");
    }
}

/// Such nodes were once `ready`, so no health check noticed. The spool, which is the only witness
/// left here, calls nobody until some node says that it leads.
#[test]
fn nodes_that_wait_for_a_witness_are_not_ready_until_one_comes() {
    let site = followed();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    for name in ["relay-1", "prover-1"] {
        site.rename(&format!("c/{name}/data"), name);
        site.start(name);
        // As on the disks of an earlier release. Otherwise only the operator speaks for the emptied.
        for mark in LEDGERS.iter().flat_map(|ledger| site.witness_marks(ledger, name)) {
            fs::remove_file(mark).unwrap();
        }
    }
    start_at_batch_1(&site, &LEDGERS);
    for node in site.status().iter().filter(|node| node["role"] == "ledger") {
        assert!(node["state"] == "joining", "{node}");
    }
    assert!(site.shell.run("status -c c").succeeds().contains("leads but takes no batch yet"));
    site.shell.run("can-stop -c c ledger-1 --json").json(1);
    site.shell.run("dismiss -c c auditor-1").succeeds();

    site.shell
        .pipe("account,asset,change\nkim,BTC,1\n", "spool add s - --id 2 --after 1")
        .succeeds();
    let _submitter = site.shell.start("spool follow -c c s");
    LEDGERS.iter().for_each(|name| site.shell.wait_for_node(name, "ready", Some(BatchNumber(2))));
}

/// Users may hold receipts that they cosigned, so only the operator can end this wait.
#[test]
fn emptied_followers_are_awaited_until_they_are_dismissed() {
    let site = followed();
    site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    FOLLOWERS.iter().for_each(|name| site.rename(&format!("c/{name}/data"), name));
    forget_seen(&site);
    ["relay-1", "prover-1"].iter().for_each(|name| site.start(name));
    start_at_batch_1(&site, &LEDGERS);
    assert_signs_nothing(&site);

    site.start("auditor-1");
    assert_signs_nothing(&site);
    site.shell.run("dismiss -c c relay-1,prover-1,auditor-1").succeeds();
    site.assert_sound();
}

/// A backup read the old disks' newest header and showed it back, which once passed for a witness.
#[test]
fn a_command_that_reads_the_feed_is_no_witness() {
    let site = rolled_back();
    start_at_batch_1(&site, &LEDGERS);
    read_the_feed_and_show_it_back(&site);
    assert_signs_nothing(&site);
}

/// It knew of no relay that had followed, and once vouched for the others on that ground.
#[test]
fn a_node_with_an_empty_disk_or_one_from_before_any_relay_is_no_witness() {
    for forgotten in [&["data"][..], &["data/relayed", "data/audited"]] {
        let site = rolled_back();
        for (number, name) in forgotten.iter().enumerate() {
            site.rename(&format!("c/ledger-3/{name}"), &format!("forgotten-{number}"));
        }
        start_at_batch_1(&site, &LEDGERS);
        assert_signs_nothing(&site);
    }
}

/// It once signed a second header for batch 2 here.
#[test]
fn rolled_back_disks_sign_nothing_while_no_witness_answers() {
    let site = rolled_back();
    start_at_batch_1(&site, &LEDGERS);
    assert_signs_nothing(&site);

    site.start("relay-1");
    wait_for_a_halt(&site);
    // The way out: any of the old disks serves as a backup.
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    ["prover-1", "auditor-1"].iter().for_each(|name| site.start(name));
    assert_eq!(site.shell.run("restore -c c c/ledger-1 --json").json(0)["batch"], 2);
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

#[test]
fn with_no_follower_running_peers_are_witness_enough_but_the_exchange_is_not() {
    let site = followed();
    FOLLOWERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    for name in LEDGERS {
        site.stop(name, Signal::TERM);
        site.start(name);
        site.wait_until_level();
        forget_seen(&site);
        site.pay(1);
    }
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
    LEDGERS.iter().for_each(|name| site.start(name));
    assert_signs_nothing(&site);
    let all = ": no answer from auditor-1,prover-1,relay-1";
    let awaits_them = |node: &&Value| node["detail"].as_str().is_some_and(|it| it.ends_with(all));
    eventually("they await every follower", || {
        site.status().iter().filter(awaits_them).count() == 3
    });
    site.shell.run("dismiss -c c auditor-1,prover-1,relay-1").succeeds();
    site.pay(1);
}
