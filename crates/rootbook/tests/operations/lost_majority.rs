//! Three ledger nodes of five are lost for good, while the other two and the followers run on.

use std::fs;

use rootbook_objects::S3Server;
use rootbook_protocol::BatchId;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::from_the_store::stream;
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{SMALL, Site};

pub const SURVIVORS: [&str; 2] = ["ledger-1", "ledger-2"];
pub const LOST: [&str; 3] = ["ledger-3", "ledger-4", "ledger-5"];

/// Each node runs from a copy of its folder in `machines/`, and `c` has no data.
pub fn on_machines(server: &S3Server, flags: &str) -> Site {
    let mut shell = Shell::new();
    shell.set_variables(server.variables());
    let place = format!("--store {} --base-port {}", server.location("main"), own_ports());
    shell.run(&format!("init c --genesis books.csv {SMALL} {place} {flags}")).succeeds();
    let site = Site::stopped(shell);
    for name in site.nodes() {
        site.copy_out(&name);
        site.start(&name);
    }
    site.wait_until_level();
    site
}

pub fn kill(site: &Site, names: &[&str]) {
    names.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
}

fn restore(site: &Site, flags: &str) -> Value {
    let restored = site.shell.run(&format!("restore -c c --json {flags}")).json(0);
    assert_eq!(restored["batch"], site.saved());
    restored
}

#[test]
fn one_command_brings_roots_back_with_the_same_keys_and_the_lost_can_return_harmlessly() {
    let server = S3Server::start();
    let site = on_machines(&server, "--ledgers 5");
    let shell = &site.shell;
    site.pay(3);
    site.wait_until_level();
    site.copy_cluster("submitter");
    let root = shell.run("status -c c --json").json(0)["root"].clone();
    kill(&site, &LOST);

    shell.write("pay.csv", "account,asset,change\nkim,BTC,1\n");
    let waiting = shell.start("submit -c submitter pay.csv --id 4 --timeout 300");
    let restored = restore(&site, "");
    assert_eq!([&restored["root"], &restored["given_up"]], [&root, &json!(LOST)]);
    assert!(waiting.next_line().starts_with("saved: id 4 is batch 4"));
    site.set_saved(4);
    site.assert_sound();

    // They are a majority of the voters that they know, and have the store's keys.
    LOST.iter().for_each(|name| site.start(name));
    eventually("they find that the ledger has gone on", || {
        LOST.iter()
            .all(|name| shell.read(&format!("{name}.log")).contains("up to batch 5 with id 5"))
    });
    site.assert_sound();
    kill(&site, &LOST);

    shell.run(&format!("ledger add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
    site.copy_out("ledger-6");
    site.start("ledger-6");
    site.assert_sound();
    kill(&site, &["ledger-1"]);
    site.assert_sound();
}

/// The store has batches 2 and 3, a relay batch 4, and only the exchange has the rows of batch 5.
#[test]
fn survivors_that_missed_the_last_batches_get_them_through_the_store() {
    let site = Site::running(&format!("{SMALL} --ledgers 5 --ledger-ranges 2"));
    let shell = &site.shell;
    site.pay(1);
    site.wait_until_level();
    kill(&site, &SURVIVORS);
    site.pay(3);
    eventually("the relay has them", || {
        site.status().iter().any(|node| node["name"] == "relay-1" && node["batch"] == 4)
    });
    let holders = ["relay-1", "prover-1"];
    holders.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.pay(1);
    site.wait_until_stored();
    for name in LOST {
        kill(&site, &[name]);
        fs::remove_dir_all(shell.path(&format!("c/{name}/data"))).unwrap();
    }
    site.unstore_after(3);
    SURVIVORS.iter().chain(&holders).for_each(|name| site.start(name));
    SURVIVORS.iter().for_each(|name| shell.wait_for_node(name, "joining", None));

    let roster = shell.read("c/exchange/roster.toml");
    shell.run("restore -c c").fails_with("the rows of the last batch (id 5)");
    assert_eq!(shell.read("c/exchange/roster.toml"), roster);
    shell.write("pay.csv", "account,asset,change\nkim,BTC,1\n");
    assert_eq!(restore(&site, "--batch pay.csv")["way"], "new_log");
    assert_eq!(shell.submit(BatchId(5), "kim,BTC,1").json(0)["batch"], 5);
    site.assert_sound();
}

/// `ledger-1` has missed every batch after the first. The other two do `meanwhile`, and are then lost.
fn with_survivor_far_behind(meanwhile: impl FnOnce(&Shell)) -> Site {
    let site = Site::running(SMALL);
    site.pay(1);
    site.wait_until_level();
    site.stop("ledger-1", Signal::TERM);
    stream(&site, 2..=170);
    site.wait_until_stored();
    meanwhile(&site.shell);
    site.wait_until_level();
    for name in ["ledger-2", "ledger-3"] {
        kill(&site, &[name]);
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    }
    site.start("ledger-1");
    site.shell.wait_for_node("ledger-1", "joining", None);
    site
}

#[test]
fn a_survivor_takes_from_a_block_the_batch_whose_own_object_is_gone() {
    let blocks = "c/store/recent/small-blocks/000000/000";
    let site = with_survivor_far_behind(|shell| {
        eventually("the first block is made", || {
            shell.path(&format!("{blocks}/001/manifest")).exists()
        });
    });
    fs::remove_file(site.shell.path("c/store/recent/batches/000000/000/010")).unwrap();

    // The repeat names nodes that the first run has taken off the roster.
    let absent = "--absent ledger-2,ledger-3";
    let part = format!("{blocks}/001/part-000000");
    site.rename(&part, "aside");
    site.shell.run(&format!("restore -c c {absent}")).fails_with("ledger-1 cannot go on yet");
    site.rename("aside", &part);
    assert_eq!(restore(&site, absent)["way"], "new_log");
    site.assert_sound();
}

#[test]
fn a_survivor_that_is_behind_the_retention_is_not_handed_the_ledger() {
    let site = with_survivor_far_behind(|shell| {
        shell.run("retention -c c --keep 1s --drop-older").succeeds();
        eventually("batch 2 expires", || {
            shell.run("retention -c c --json").json(0)["from"].as_u64() > Some(2)
        });
    });
    let shell = &site.shell;
    let roster = shell.read("c/exchange/roster.toml");
    shell.run("restore -c c").fails_with("the store no longer keeps");
    assert_eq!(shell.read("c/exchange/roster.toml"), roster);
    kill(&site, &["ledger-1"]);
    assert_eq!(restore(&site, "")["way"], "new_nodes");
}

/// Its worker could get its slices from no one, so it would never compute a root.
#[test]
fn a_lone_survivor_whose_worker_is_empty_is_not_handed_the_ledger() {
    let server = S3Server::start();
    let site = on_machines(&server, "--ledger-ranges 2");
    let (shell, emptied) = (&site.shell, "ledger-1-worker-2");
    site.pay(2);
    site.wait_until_stored();
    let (left, lost): (Vec<_>, Vec<_>) = (site.nodes().into_iter())
        .filter(|name| name.starts_with("ledger-"))
        .partition(|name| name.starts_with("ledger-1"));
    lost.iter().for_each(|name| kill(&site, &[name]));
    kill(&site, &[emptied]);
    fs::remove_dir_all(shell.path(&format!("machines/{emptied}/data"))).unwrap();
    site.start(emptied);
    shell.wait_for_node(emptied, "joining", None);
    shell.wait_for_node("ledger-1", "joining", None);

    let roster = shell.read("c/exchange/roster.toml");
    shell.run("restore -c c").fails_with("still running");
    assert_eq!(shell.read("c/exchange/roster.toml"), roster);
    left.iter().for_each(|name| kill(&site, &[name]));
    assert_eq!(restore(&site, "")["way"], "new_nodes");
}

/// The next run once asked with a key that the survivors had not heard of, and said to stop them.
#[test]
fn a_run_that_ends_while_it_changes_the_exchanges_key_can_be_repeated() {
    let server = S3Server::start();
    let site = on_machines(&server, "");
    let shell = &site.shell;
    kill(&site, &["ledger-1"]);
    site.pay(2);
    site.wait_until_stored();
    kill(&site, &["ledger-2", "ledger-3"]);
    site.start("ledger-1");
    shell.wait_for_node("ledger-1", "joining", None);

    // A folder in a file's place ends the run at that write.
    for (file, refusal) in [
        ("c/ledger-1/ca.pem", "ca.pem"),
        ("c/ledger-1/roster.toml", "roster.toml"),
        ("machines/ledger-1/roster.toml", "ledger-1 did not take the new roster"),
        ("c/ledger-1/ca.pem", "ca.pem"),
    ] {
        site.rename(file, "aside");
        fs::create_dir(shell.path(file)).unwrap();
        shell.run("restore -c c").fails_with(refusal);
        fs::remove_dir(shell.path(file)).unwrap();
        site.rename("aside", file);
    }
    let began = std::time::Instant::now();
    let restored = restore(&site, "");
    // The roster no longer says where the lost nodes were, so they may be running.
    assert!(began.elapsed() > rootbook_ledger::LEASE);
    assert_eq!(restored["way"], "new_log");
    assert_eq!(restored["given_up"], json!(["ledger-2", "ledger-3"]));
    site.assert_sound();
}

/// With a folder, survivors that have restarted wait for every follower.
#[test]
fn a_follower_that_is_named_absent_need_not_be_dismissed_too() {
    let site = Site::running(&format!("{SMALL} --ledgers 5").replace("--relays 1", "--relays 2"));
    let shell = &site.shell;
    site.pay(2);
    site.wait_until_level();
    kill(&site, &[&SURVIVORS[..], &LOST, &["relay-2"]].concat());
    for name in LOST {
        fs::remove_dir_all(shell.path(&format!("c/{name}/data"))).unwrap();
    }
    // One of the lost has a new machine already, and so stays a member.
    for name in ["ledger-1", "ledger-2", "ledger-3"] {
        site.start(name);
        shell.wait_for_node(name, "joining", None);
    }
    shell.run("restore -c c --timeout 1").fails_with("relay-2");
    assert_eq!(restore(&site, "--absent relay-2")["given_up"], json!(LOST[1..]));
    site.assert_sound();
    kill(&site, &["ledger-1"]);
    site.assert_sound();
}

/// Behind a cut they would vouch for their last root until then.
#[test]
fn the_survivors_go_on_only_once_the_leases_of_silent_nodes_have_ended() {
    let server = S3Server::start();
    let site = on_machines(&server, "");
    site.pay(1);
    site.wait_until_level();
    ["ledger-2", "ledger-3"].iter().for_each(|name| site.signal(name, Signal::STOP));
    restore(&site, "");
    // The marker follows the roster.
    let roster = fs::metadata(site.shell.path("c/exchange/roster.toml")).unwrap();
    assert!(roster.modified().unwrap().elapsed().unwrap() > rootbook_ledger::LEASE);
    site.assert_sound();
}

#[test]
fn a_majority_that_is_only_out_of_reach_is_not_given_up_in_a_lull() {
    let server = S3Server::start();
    let site = on_machines(&server, "");
    site.pay(1);
    site.wait_until_level();
    kill(&site, &["ledger-3"]);
    let nowhere = format!("\"127.0.0.1:{}\"", own_ports());
    let cut = format!("ledger-1 = {nowhere}\nledger-2 = {nowhere}\n");
    let files = ["c/exchange/addresses.toml", "machines/ledger-3/addresses.toml"];
    files.iter().for_each(|file| site.shell.write(file, &cut));
    site.start("ledger-3");
    site.shell.wait_for_node("ledger-3", "joining", None);
    site.shell.run("restore -c c").fails_with("the old ledger is still saving batches");
    files.iter().for_each(|file| fs::remove_file(site.shell.path(file)).unwrap());
    site.assert_sound();
}
