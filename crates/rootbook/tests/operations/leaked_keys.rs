//! After the runbook for a leaked key, that key counts for nothing.

use std::io::Write;
use std::net::TcpListener;

use rustix::process::Signal;
use serde_json::Value;

use crate::backup::{back_up, restore, resume};
use crate::rosters::copy_without_nodes;
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site};

pub fn hand_over(site: &Site) {
    site.shell.run("signing-key add -c c").succeeds();
    for name in LEDGERS {
        site.stop(name, Signal::TERM);
        site.start(name);
        site.wait_until_level();
    }
    eventually("the change is taken", || site.shell.run("signing-key use -c c").code == Some(0));
    site.pay(1);
    site.wait_until_level();
}

fn certifying(site: &Site) -> Vec<Value> {
    let trust: Value = serde_json::from_str(&site.shell.read("c/trust.json")).unwrap();
    let keys = trust["ledger_keys"].as_array().unwrap().iter();
    keys.filter(|key| key["certifies"] != false).map(|key| key["key"].clone()).collect()
}

#[test]
fn a_key_that_signs_already_is_not_passed_off_as_the_next() {
    let site = Site::running(SMALL);
    hand_over(&site);
    site.shell.run("signing-key add -c c").fails_with("`signing-key retire` first");
    assert!(site.shell.run("signing-key use -c c").succeeds().contains("signs already"));
    site.shell.run("signing-key retire -c c").fails_with("no proof would verify");
    site.pay(1);
    site.shell.run("signing-key retire -c c").succeeds();
    assert_eq!(site.shell.run("signing-key add -c c --json").json(0)["file"], "signing-key-3.pem");
}

#[test]
fn each_retirement_of_stolen_keys_withdraws_the_issuers() {
    let site = Site::running(SMALL);
    hand_over(&site);
    site.shell.run("signing-key retire -c c --stolen").succeeds();
    let before = certifying(&site);
    site.shell.run("signing-key retire -c c --stolen").succeeds();
    // Only the signing key in force is left.
    assert_eq!(certifying(&site).iter().filter(|key| before.contains(key)).count(), 1);
    site.shell.run("key -c c kim").succeeds();
}

#[test]
fn a_ledger_that_ends_at_a_stolen_keys_handover_is_restored_from_the_relays() {
    let site = Site::running(SMALL);
    back_up(&site);
    site.pay(2);
    hand_over(&site);
    site.shell.run("signing-key retire -c c --stolen").succeeds();
    site.lose_ledger("old");
    site.unstore_after(0);
    resume(&site, "");
}

#[test]
fn a_restore_at_a_stolen_keys_handover_asks_for_seen() {
    let site = Site::running(SMALL);
    back_up(&site);
    site.pay(2);
    hand_over(&site);
    site.shell.run("signing-key retire -c c --stolen").succeeds();
    site.lose_ledger("old");
    site.unstore_after(0);
    site.stop("prover-1", Signal::TERM);
    site.lose_last_batches();
    site.rename("c/exchange/seen", "seen");
    site.shell
        .run("restore -c c b --timeout 10 --absent prover-1")
        .fails_with("only with the exchange's `seen`");
    site.start("prover-1");
    site.rename("seen", "c/exchange/seen");
    resume(&site, "");
}

#[test]
fn an_old_copy_of_the_folder_does_not_trust_a_stolen_key_again() {
    let site = Site::running(SMALL);
    copy_without_nodes(&site);
    hand_over(&site);
    site.shell.run("signing-key retire -c c --stolen").succeeds();
    let add = format!("relay add -c copy --at 127.0.0.1:{}", own_ports());
    let files = || ["c/trust.json", "c/relay-1/trust.json"].map(|it| site.shell.read(it));
    let withdrawn = files();
    site.shell.run(&add).succeeds();
    assert_eq!(files(), withdrawn);
    assert_eq!(site.shell.read("copy/trust.json"), withdrawn[0]);
}

#[test]
fn an_old_copy_of_the_folder_makes_no_key_to_replace_the_one_in_force() {
    let site = Site::running(SMALL);
    copy_without_nodes(&site);
    hand_over(&site);
    site.shell.run("signing-key add -c copy").fails_with("a signing key that this folder lacks");
    site.pay(1);
    site.shell.run("signing-key retire -c c").succeeds();
    site.shell.run("signing-key add -c copy").fails_with("the signing key in force is not here");
    assert!(!site.shell.path("copy/offline/signing-key-2.pem").exists());

    // It can change members, but not write a ledger node's folder.
    let moved = format!("move -c copy ledger-1 --to 127.0.0.1:{}", own_ports());
    site.shell.run(&moved).fails_with("the signing key in force is not here");
}

#[test]
fn a_copy_that_the_servers_refuse_does_not_pass_for_a_cluster_that_has_never_started() {
    let site = Site::running(SMALL);
    copy_without_nodes(&site);
    std::fs::create_dir(site.shell.path("copy/ledger-1")).unwrap();
    site.shell.write("copy/ledger-1/genesis.json", "{}");
    for step in ["add exchange", "use", "retire"] {
        site.shell.run(&format!("certificates {step} -c c")).succeeds();
    }
    let add = format!("relay add -c copy --at 127.0.0.1:{}", own_ports());
    site.shell.run(&add).fails_with("no word from ledger-1");
}

#[test]
fn a_ledger_node_that_lacks_the_key_in_force_says_so_and_is_no_spare() {
    let site = Site::running(SMALL);
    hand_over(&site);
    site.stop("ledger-1", Signal::TERM);
    site.rename("c/ledger-1/signing-key-2.pem", "key-in-force.pem");
    site.start("ledger-1");
    site.pay(1);
    eventually("it says so", || {
        let node = site.status().into_iter().find(|node| node["name"] == "ledger-1").unwrap();
        assert_ne!(node["state"], "ready");
        node["detail"].to_string().contains("lacks the signing key in force")
    });
    let refusal = site.shell.run("can-stop -c c ledger-2 --json").json(1);
    assert!(refusal["reason"].to_string().contains("ledger-1"), "{refusal}");
}

#[test]
fn two_ledger_nodes_that_lack_the_key_in_force_can_be_stopped_in_turn_but_not_the_third() {
    let site = Site::running(SMALL);
    hand_over(&site);
    let until_it_says_so = |name: &str| {
        eventually("it says so", || {
            let node = site.status().into_iter().find(|node| node["name"] == name).unwrap();
            node["detail"].to_string().contains("lacks the signing key in force")
        });
    };
    for name in ["ledger-1", "ledger-2"] {
        site.stop(name, Signal::TERM);
        site.rename(&format!("c/{name}/signing-key-2.pem"), "key-in-force.pem");
        site.start(name);
        until_it_says_so(name);
    }
    site.pay(1);
    site.shell.run("can-stop -c c ledger-3 --json").json(1);
    site.shell.run("can-stop -c c ledger-1 --wait 60").succeeds();
    site.stop("ledger-1", Signal::TERM);
    site.pay(1);
    site.shell.run("can-stop -c c ledger-2 --json").json(1);
}

#[test]
fn a_restore_does_not_end_before_a_handover_that_only_the_trust_file_shows() {
    let site = Site::running(SMALL);
    back_up(&site);
    site.snapshot_store();
    hand_over(&site);
    site.pay(1);
    site.shell.run("signing-key retire -c c").succeeds();
    for name in ["relay-1", "prover-1", "auditor-1"] {
        site.stop(name, Signal::KILL);
    }
    site.lose_ledger("old");
    site.put_store_back();
    std::fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    for name in ["relay-1", "prover-1", "auditor-1"] {
        site.rename(&format!("c/{name}/data"), name);
    }
    restore(&site, "--absent relay-1 --absent prover-1 --absent auditor-1")
        .fails_with("the trust file knows of batch 1");
}

#[test]
fn another_program_on_a_nodes_port_does_not_pass_for_a_cluster_that_has_started() {
    let shell = Shell::with_cluster(&format!("{SMALL} --no-data"));
    let web_server = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = web_server.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut caller in web_server.incoming().flatten() {
            _ = caller.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n");
            _ = std::io::copy(&mut caller, &mut std::io::sink());
        }
    });
    shell.write("c/exchange/addresses.toml", format!("ledger-1 = \"{address}\"\n"));
    shell.run(&format!("move -c c ledger-1 --to 127.0.0.1:{}", own_ports())).succeeds();
}
