//! Honest auditors have cosigned two histories, and the published trust file passes only one.

use std::fs;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::released;
use crate::shell::{Ran, Shell, eventually};
use crate::site::Site;

const OWN: [&str; 3] = ["ledger-1", "relay-1", "prover-1"];

fn with_auditors(count: usize) -> Site {
    Site::running(&format!("--ledgers 1 --provers 1 --relays 1 --auditors {count} --slice-bits 2"))
}

/// By today's verifier, and by that of 0.3.0.
fn verdicts(shell: &Shell, receipt: &str, trust: &str) -> [Ran; 2] {
    let line = format!("verify {receipt} --trust {trust}");
    [shell.run(&line), released::run(shell, &line)]
}

fn assert_holds(shell: &Shell, receipt: &str, trust: &str) {
    verdicts(shell, receipt, trust).into_iter().for_each(|verdict| _ = verdict.succeeds());
}

fn assert_fails(shell: &Shell, receipt: &str, trust: &str, why: &str) {
    verdicts(shell, receipt, trust).into_iter().for_each(|verdict| verdict.fails_with(why));
}

fn save_and_prove(shell: &Shell, batch: u64, change: u64, receipt: &str) {
    assert_eq!(shell.submit(BatchId(batch), &format!("kim,BTC,{change}")).json(0)["batch"], batch);
    prove(shell, batch, "", receipt);
}

fn prove(shell: &Shell, batch: u64, flags: &str, receipt: &str) {
    eventually("there is a receipt", || {
        let proved = shell.run(&format!("prove -c c kim BTC --batch {batch} {flags}"));
        shell.write(receipt, &proved.stdout);
        proved.code == Some(0)
    });
}

/// Batch 1 hands over, and batch 2 is under the new key. Their receipts are `NAME-1` and `NAME-2`.
fn change_signing_key(site: &Site, name: &str) {
    let shell = &site.shell;
    shell.wait_for_node("ledger-1", "ready", None);
    shell.run("signing-key add -c c").succeeds();
    site.stop("ledger-1", Signal::TERM);
    site.start("ledger-1");
    eventually("the change is taken", || shell.run("signing-key use -c c").code == Some(0));
    for batch in [1, 2] {
        save_and_prove(shell, batch, 1, &format!("{name}-{batch}"));
    }
}

/// Enrols an open auditor whose node is in `new`, twice over, as after a kill.
fn enrol(site: &Site, flags: &str) {
    let shell = &site.shell;
    let made = shell.run("auditor keygen new --name new --open --json").json(0);
    let key = made["key"].as_str().unwrap();
    for _ in 0..2 {
        shell.run(&format!("auditor enrol -c c --name new --open --key {key} {flags}")).succeeds();
    }
}

fn hand_out_files(site: &Site) {
    for file in ["ca.pem", "roster.toml", "trust.json"] {
        site.copy(&format!("c/new/{file}"), "new");
    }
}

#[test]
fn a_thiefs_receipts_fail_once_the_key_is_retired_and_honest_ones_have_their_own_file() {
    let site = with_auditors(1);
    let shell = &site.shell;
    let nodes = site.nodes();
    let stop_all = || nodes.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    let start_all = || nodes.iter().for_each(|name| site.start(name));
    shell.write("old-key", shell.run("key -c c kim").succeeds());
    stop_all();
    site.copy("c", "true");
    site.pass_for_a_snapshot("true/store");
    start_all();
    change_signing_key(&site, "thiefs");
    stop_all();
    site.rename("c", "stolen");
    site.rename("true", "c");
    start_all();
    shell.wait_for_node("ledger-1", "ready", None);
    shell.run("backup -c c b").succeeds();
    change_signing_key(&site, "honest");

    let earlier = "c/earlier-trust/up-to-batch-1.json";
    for flags in ["", "--stolen"] {
        shell.run(&format!("signing-key retire -c c {flags}")).succeeds();
        assert_fails(shell, "thiefs-2", "c/trust.json", "not signed by a trusted");
        assert_fails(shell, "thiefs-1", "c/trust.json", "not signed by a trusted");
        assert_fails(shell, "thiefs-2", earlier, "not signed by a trusted");
        assert_holds(shell, "honest-1", earlier);
        assert_holds(shell, "honest-2", "c/trust.json");
        if flags.is_empty() {
            shell.run("prove -c c kim BTC ETH --proof-key old-key --trust c/trust.json").succeeds();
            shell.write("absence", shell.run("prove -c c kim ETH --batch 1").succeeds());
            assert_holds(shell, "absence", earlier);
        }
    }
    assert_fails(shell, "absence", earlier, "withdrawn");

    // Whoever is given the published file in place of their own still reads the past.
    shell.run("backup b --verify --trust c/trust.json").succeeds();
    enrol(&site, "--require 2");
    hand_out_files(&site);
    site.start_with(released::command(), "../new", |_| {});
    stop_all();
    nodes.iter().for_each(|name| site.copy("c/trust.json", &format!("c/{name}")));
    shell.run("check c/relay-1").succeeds();
    start_all();
    shell.wait_for_node("ledger-1", "ready", None);
    save_and_prove(shell, 3, 1, "honest-3");
    assert_holds(shell, "honest-3", "c/trust.json");
    // From before the demand rose.
    assert_holds(shell, "honest-2", "c/earlier-trust/up-to-batch-2.json");
}

/// Auditors 1 and 2 have cosigned the batch 1 of the receipt `first`, and auditor 3 another.
fn forked() -> Site {
    let site = with_auditors(3);
    let shell = &site.shell;
    // A disk from before it knew of auditors would await none, and there would be nobody to dismiss.
    eventually("the auditors are known of", || shell.path("c/ledger-1/data/audited").exists());
    let own_folders = || OWN.into_iter().chain(["exchange", "store"]);
    OWN.iter().chain(&["auditor-3"]).for_each(|name| _ = site.stop(name, Signal::TERM));
    own_folders().for_each(|name| site.copy(&format!("c/{name}"), name));
    site.pass_for_a_snapshot("store");
    OWN.iter().for_each(|name| site.start(name));
    shell.wait_for_node("ledger-1", "ready", None);
    save_and_prove(shell, 1, 500, "first");

    let misled = ["auditor-1", "auditor-2"];
    OWN.iter().chain(&misled).for_each(|name| _ = site.stop(name, Signal::TERM));
    for name in own_folders() {
        fs::remove_dir_all(shell.path(&format!("c/{name}"))).unwrap();
        site.rename(name, &format!("c/{name}"));
    }
    OWN.iter().chain(&["auditor-3"]).for_each(|name| site.start(name));
    eventually("they are dismissed", || {
        shell.run("dismiss -c c auditor-1,auditor-2").code == Some(0)
    });
    shell.wait_for_node("ledger-1", "ready", None);
    assert_eq!(shell.submit(BatchId(1), "kim,BTC,7").json(0)["batch"], 1);
    site
}

/// The exchange lies, so its servers would pass on whatever the newcomer signed.
fn assert_only_the_first_history_verifies(site: &Site) {
    let shell = &site.shell;
    hand_out_files(site);
    let mut lax: Value = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    lax["auditors"][3]["groups"] = json!([]);
    lax["require"] = json!([{ "at_least": 1 }]);
    shell.write("lax.json", lax.to_string());
    for name in ["relay-1", "prover-1"] {
        site.stop(name, Signal::TERM);
        site.copy("lax.json", &format!("c/{name}/trust.json"));
        site.start(name);
    }
    site.start("../new");
    shell.wait_for_node("new", "ready", Some(BatchNumber(1)));
    save_and_prove(shell, 2, 1, "later");
    assert_holds(shell, "later", "c/trust.json");

    prove(shell, 1, "--trust lax.json", "second");
    assert_fails(shell, "second", "c/trust.json", "1 of the 2 cosignatures");
    assert_holds(shell, "first", "c/trust.json");
}

#[test]
fn an_auditor_that_replaces_another_cosigns_nothing_that_the_other_counts_for() {
    let site = forked();
    enrol(&site, "--replaces auditor-1 --last-batch 1 --not-stolen");
    assert!(!site.shell.read("c/relay-1/roster.toml").contains("auditor-1"));
    assert_only_the_first_history_verifies(&site);
}

#[test]
fn nor_does_one_that_is_enrolled_before_the_other_is_revoked() {
    let site = forked();
    enrol(&site, "--require 3");
    let revoke = "auditor revoke -c c --name auditor-1 --require 2";
    site.shell
        .run(&format!("{revoke} --last-batch 900 --stolen"))
        .fails_with("--last-batch 1 or less");
    site.shell.run(revoke).fails_with("has cosigned no batch after 0");
    site.shell.run(&format!("{revoke} --last-batch 1 --not-stolen")).succeeds();
    assert_only_the_first_history_verifies(&site);
}

/// It knows of no first batch, so the relays drop what it signs too early, and go on hearing it.
#[test]
fn an_auditor_of_the_release_that_is_enrolled_after_a_revocation_counts_from_the_next_batch() {
    let site = forked();
    let shell = &site.shell;
    shell.run("auditor revoke -c c --name auditor-2").succeeds();
    enrol(&site, "");
    hand_out_files(&site);
    site.start_with(released::command(), "../new", |_| {});
    shell.wait_for_node("new", "ready", Some(BatchNumber(1)));
    save_and_prove(shell, 2, 1, "later");
    assert_holds(shell, "later", "c/trust.json");
    assert_ne!(shell.run("prove -c c kim BTC --batch 1").code, Some(0));
}

#[test]
fn whatever_is_from_before_a_change_of_key_points_to_an_earlier_file_that_passes_it() {
    let site = with_auditors(1);
    let shell = &site.shell;
    change_signing_key(&site, "honest");
    shell.run("totals --auditor c/auditor-1 --batch 1 --out statement").succeeds();
    shell.run("signing-key retire -c c").succeeds();
    let earlier = "c/earlier-trust/up-to-batch-1.json";
    for line in ["verify statement", "verify honest-1", "prove -c c kim BTC --batch 1"] {
        shell.run(&format!("{line} --trust {earlier}")).succeeds();
        shell.run(&format!("{line} --trust c/trust.json")).fails_with("earlier trust file");
    }

    enrol(&site, "--replaces auditor-1 --stolen");
    shell.run(&format!("verify statement --trust {earlier}")).fails_with("endorsements");
}
