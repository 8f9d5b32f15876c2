//! Changing keys, certificates and auditors under load.

use std::fs;

use rootbook_client::folder::member::Folder;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Authority, NodeKey};
use rustix::process::Signal;

use crate::control_record::{refuse_records, take_records_again};
use crate::seen::run_under;
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

fn step(site: &Site, line: &str) -> serde_json::Value {
    site.shell.run(&format!("{line} -c c --json")).json(0)
}

#[test]
fn every_key_and_the_authority_change_with_no_restart() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    fs::create_dir(shell.path("old")).unwrap();
    site.copy("c/exchange", "old/exchange");
    site.copy("c/trust.json", "old/trust.json");
    site.under_load(|| {
        shell.run("certificates use -c c").fails_with("`certificates add`");
        assert_eq!(step(&site, "certificates add --authority"), step(&site, "certificates add"));
        shell.run("certificates retire -c c").fails_with("`certificates use`");
        // Another change to the roster must not undo the overlap.
        let key = shell.run("auditor keygen outside --name maker --json").json(0)["key"].clone();
        step(
            &site,
            &format!("auditor enrol --name maker --require 1 --key {}", key.as_str().unwrap()),
        );
        assert_eq!(step(&site, "certificates use")["members"].as_array().unwrap().len(), 11);
        assert_eq!(step(&site, "certificates retire")["unchecked"], serde_json::json!([]));
    });
    site.assert_sound();
    assert_eq!(shell.read("c/auditor-1/ca.pem").matches("BEGIN").count(), 1);
    assert_ne!(shell.read("c/auditor-1/ca.pem"), shell.read("old/exchange/ca.pem"));
    assert!(!shell.read("c/relay-1/roster.toml").contains("second_keys"));

    // The old key is refused, even with the new roster and authority in hand.
    for file in ["roster.toml", "ca.pem"] {
        site.copy(&format!("c/exchange/{file}"), &format!("old/exchange/{file}"));
    }
    eventually("the old key is shut out", || {
        shell.run("status -c old --json").json(0)["batch"].is_null()
    });
    site.stop("ledger-2", Signal::TERM);
    site.start("ledger-2");
    site.assert_sound();
}

/// `use` once named only the `*.pem` files. With those alone, a backup timer knew no node's key.
#[test]
fn jobs_that_did_not_run_during_a_change_work_with_the_files_that_it_names() {
    let site = Site::running(SMALL);
    let (shell, jobs) = (&site.shell, ["exchange", "backup"]);
    fs::create_dir(shell.path("far")).unwrap();
    for name in jobs.into_iter().chain(["trust.json"]) {
        site.copy(&format!("c/{name}"), &format!("far/{name}"));
    }
    step(&site, "certificates add");
    let advice = shell.run("certificates use -c c").succeeds();
    for job in jobs {
        let files = shell.list(&format!("c/{job}"));
        for file in files.iter().filter(|file| advice.contains(&format!(" {file}"))) {
            site.copy(&format!("c/{job}/{file}"), &format!("far/{job}/{file}"));
        }
    }
    step(&site, "certificates retire");
    shell.write("empty.csv", "account,asset,change\n");
    shell.run(&format!("submit -c far empty.csv --id {}", site.saved() + 1)).succeeds();
    shell.run("backup -c far copy").succeeds();
}

#[test]
fn no_next_key_is_used_before_a_distant_node_has_the_roster_that_lists_it() {
    let site = Site::running(SMALL);
    site.stop("relay-1", Signal::TERM);
    site.copy("c/relay-1", "far");
    site.start("../far");
    site.shell.wait_for_node("relay-1", "ready", Some(BatchNumber(0)));
    let deliver = |file: &str| site.copy(&format!("c/relay-1/{file}"), &format!("far/{file}"));
    site.under_load(|| {
        // With neither, it can check no new roster.
        site.rename("far/control-0.json", "first-record");
        site.shell.write("far/ca.pem", "");
        step(&site, "certificates add relay-1 ledger-1");
        site.shell.run("certificates use -c c").fails_with("relay-1");
        ["control-0.json", "ca.pem"].into_iter().for_each(deliver);
        step(&site, "certificates use");
        step(&site, "certificates retire");
    });
    site.assert_sound();
}

/// Its folder is read-only, so that it can be sent no key.
#[test]
fn no_step_is_taken_before_a_distant_node_has_the_files_of_the_last() {
    let site = Site::running(SMALL);
    site.stop("relay-1", Signal::TERM);
    site.copy("c/relay-1", "far");
    site.rename("far/data", "far-data");
    refuse_records(&site, "far");
    let data = site.shell.path("far-data");
    site.start_with(THIS_BUILD, "../far", |node| _ = node.arg("--data").arg(data));
    site.shell.wait_for_node("relay-1", "ready", Some(BatchNumber(0)));
    site.under_load(|| {
        step(&site, "certificates add --authority");
        site.shell.run("certificates use -c c").fails_with("relay-1");
        take_records_again(&site, "far");
        step(&site, "certificates use");
        site.shell.run("certificates retire -c c").fails_with("relay-1");
        for file in ["key.pem", "cert.pem"] {
            site.copy(&format!("c/relay-1/{file}"), &format!("far/{file}"));
        }
        step(&site, "certificates retire");
        let has_retired = || !site.shell.read("far-data/roster.toml").contains("second_keys");
        eventually("the roster needs no copying", has_retired);
    });
    site.assert_sound();
}

#[test]
fn a_distant_node_is_sent_the_key_that_its_folder_here_gets() {
    let site = Site::running(SMALL);
    site.stop("relay-1", Signal::TERM);
    site.copy("c/relay-1", "far");
    site.start("../far");
    site.shell.wait_for_node("relay-1", "ready", Some(BatchNumber(0)));
    site.under_load(|| {
        for line in ["certificates add --authority", "certificates use", "certificates retire"] {
            step(&site, line);
        }
    });
    for file in ["key.pem", "cert.pem", "ca.pem", "roster.toml"] {
        let [here, there] = ["c/relay-1", "far"].map(|it| site.shell.read(&format!("{it}/{file}")));
        assert_eq!(here, there);
    }
    site.assert_sound();
}

#[test]
fn a_restore_says_that_a_distant_node_lacks_the_new_authority() {
    let site = Site::running(SMALL);
    site.stop("relay-1", Signal::TERM);
    site.copy("c/relay-1", "far");
    refuse_records(&site, "far");
    site.start("../far");
    site.shell.wait_for_node("relay-1", "ready", Some(BatchNumber(0)));
    site.shell.run("backup -c c b").succeeds();
    step(&site, "certificates add --authority");
    site.lose_ledger("lost");
    site.shell.run("restore -c c b --timeout 5").fails_with("Copy ca.pem and each control-N.json");
    for file in site.shell.list("c/exchange") {
        if file == "ca.pem" || file.starts_with("control-") {
            site.copy(&format!("c/exchange/{file}"), &format!("far/{file}"));
        }
    }
    site.shell.run("restore -c c b").succeeds();
}

#[test]
fn a_restore_in_the_middle_of_a_change_of_authority_needs_no_file_copied() {
    let site = Site::running(SMALL);
    site.stop("relay-1", Signal::TERM);
    site.copy("c/relay-1", "far");
    site.start("../far");
    site.shell.wait_for_node("relay-1", "ready", Some(BatchNumber(0)));
    site.shell.run("backup -c c b").succeeds();
    step(&site, "certificates add --authority");
    site.lose_ledger("lost");
    site.shell.run("restore -c c b").succeeds();
}

#[test]
fn a_member_whose_certificate_has_changed_and_whose_key_file_has_not_yet_still_works() {
    let site = Site::running(SMALL);
    step(&site, "certificates add exchange");
    let files = ["key.pem", "next-key.pem"];
    files.iter().for_each(|file| site.copy(&format!("c/exchange/{file}"), file));
    step(&site, "certificates use");
    files.iter().for_each(|file| site.copy(file, &format!("c/exchange/{file}")));
    site.pay(1);
    step(&site, "certificates use");
    step(&site, "certificates retire");
    site.assert_sound();
}

#[test]
fn a_renewed_https_certificate_is_served_and_a_faulty_one_is_not() {
    let shell = Shell::with_cluster(SMALL);
    let issue = |shell: &Shell, name: &str| {
        let authority = Authority::new(NodeKey::generate());
        let issued =
            authority.issue("proofs", &["127.0.0.1".into()], &NodeKey::generate()).unwrap();
        shell.write(&format!("{name}-ca.pem"), &issued.authority_pem);
        issued
    };
    let (first, second) = (issue(&shell, "first"), issue(&shell, "second"));
    shell.write("c/prover-1/chain.pem", first.certificate_pem);
    shell.write("c/prover-1/site-key.pem", first.key_pem);
    let with_https = "[public]\ncertificate = \"chain.pem\"\nkey = \"site-key.pem\"";
    shell.write(
        "c/prover-1/node.toml",
        shell.read("c/prover-1/node.toml").replace("[public]", with_https),
    );
    let roster = shell.read("c/exchange/roster.toml");
    let address = roster.split("http://").nth(1).unwrap().split('"').next().unwrap().to_owned();
    let site = Site::run_by(crate::site::THIS_BUILD, shell);
    let shell = &site.shell;
    shell.write("key", shell.run("key -c c 1001").succeeds());
    let is_served = |name: &str| {
        let user = "prove 1001 BTC --trust c/trust.json --proof-key key";
        shell.run(&format!("{user} --url https://{address} --ca {name}-ca.pem")).code == Some(0)
    };
    assert!(is_served("first"));

    shell.write("c/prover-1/chain.pem", second.certificate_pem);
    eventually("the odd pair is noticed", || shell.read("prover-1.log").contains("is ignored"));
    assert!(is_served("first"));
    shell.write("c/prover-1/site-key.pem", second.key_pem);
    eventually("the new certificate is served", || is_served("second"));
    assert!(!is_served("first"));

    // Many renewal hooks write one file, with the key first. It was served at a start, and then
    // refused as a renewal until the old certificate ran out.
    let third = issue(shell, "third");
    let both = format!("subject=CN = proofs\n{}{}", third.key_pem, third.certificate_pem);
    shell.write("c/prover-1/chain.pem", &both);
    shell.write("c/prover-1/site-key.pem", &both);
    eventually("a certificate that follows its key is served", || is_served("third"));
}

#[test]
fn an_auditor_and_the_signing_key_are_replaced_and_every_receipt_holds() {
    let site =
        Site::running("--provers 1 --relays 1 --auditors 3 --slice-bits 2 --compute-threads 2");
    let shell = &site.shell;
    site.copy("c/trust.json", "old-trust.json");
    let mut receipts = site.under_load(|| {
        let key = shell.run("auditor keygen outside --name maker --json").json(0)["key"].clone();
        step(
            &site,
            &format!("auditor enrol --name maker --require 2 --key {}", key.as_str().unwrap()),
        );
        site.copy("c/maker/.", "outside");
        site.start("../outside");
        shell.wait_for_node("maker", "ready", None);
        step(&site, "auditor revoke --name auditor-3");
        site.stop("auditor-3", Signal::TERM);
    });
    receipts.extend(site.under_load(|| {
        step(&site, "signing-key add");
        for name in LEDGERS {
            shell.run(&format!("can-stop -c c {name} --wait 60")).succeeds();
            site.stop(name, Signal::TERM);
            site.start(name);
        }
        shell.wait_for_node("ledger-3", "ready", None);
        step(&site, "signing-key use");
        eventually("a batch hands over", || shell.run("signing-key retire -c c").code == Some(0));
    }));
    site.assert_sound();
    shell.pipe(&receipts[0], "verify - --trust old-trust.json").succeeds();
    let end_of =
        |file: &String| file.trim_matches(|it: char| !it.is_ascii_digit()).parse::<u64>().unwrap();
    let ends = Vec::from_iter(shell.list("c/earlier-trust").iter().map(end_of));
    for receipt in &receipts {
        let batch =
            serde_json::from_str::<serde_json::Value>(receipt).unwrap()["batch"].as_u64().unwrap();
        let trust = match ends.iter().filter(|end| **end >= batch).min() {
            Some(end) => format!("c/earlier-trust/up-to-batch-{end}.json"),
            None => "c/trust.json".into(),
        };
        shell.pipe(receipt, &format!("verify - --trust {trust}")).succeeds();
    }
}

#[test]
fn a_copy_that_lacks_the_next_key_does_not_retire_it_for_the_old() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    step(&site, "certificates add relay-1");
    let leaked = shell.read("c/relay-1/key.pem");
    fs::remove_file(shell.path("c/relay-1/next-key.pem")).unwrap();
    for line in ["certificates use -c c", "certificates retire -c c"] {
        shell.run(line).fails_with("lacks the next key of relay-1");
    }
    for line in ["certificates add relay-1", "certificates use", "certificates retire"] {
        step(&site, line);
    }
    let leaked = hex::encode(NodeKey::from_pem(&leaked).unwrap().public());
    assert!(!shell.read("c/ledger-1/roster.toml").contains(&leaked));
}

#[test]
fn a_next_key_file_that_outlived_its_use_is_not_taken_for_a_new_key() {
    let shell = Shell::with_cluster(SMALL);
    let step = |line: &str| shell.run(&format!("certificates {line} -c c"));
    step("add ledger-1").succeeds();
    let next = shell.read("c/ledger-1/next-key.pem");
    step("use").succeeds();
    shell.write("c/ledger-1/next-key.pem", &next);
    step("add ledger-1").fails_with("has an old key still");
    ["use", "retire"].iter().for_each(|line| _ = step(line).succeeds());

    shell.write("c/ledger-1/next-key.pem", &next);
    ["add ledger-1", "use", "retire"].iter().for_each(|line| _ = step(line).succeeds());
    assert_ne!(shell.read("c/ledger-1/key.pem"), next);
    assert!(shell.read("c/exchange/roster.toml").contains("name = \"ledger-1\""));
}

/// A cluster in which `certificates use` has failed just after it changed the key of `ledger-1`.
fn with_a_key_half_changed() -> Shell {
    let no_sync_after_a_removal = r#"
        #include <errno.h>
        #include <fcntl.h>
        #include <string.h>
        #include <unistd.h>
        static int is_removed;
        int unlink(const char *path) {
            is_removed |= strstr(path, "next-key.pem") != 0;
            return unlinkat(AT_FDCWD, path, 0);
        }
        int fsync(int file) { return is_removed ? (errno = EIO, -1) : fdatasync(file); }"#;
    let shell = Shell::with_cluster(SMALL);
    shell.run("certificates add -c c ledger-1").succeeds();
    let ran = run_under(&shell, no_sync_after_a_removal, "certificates use -c c");
    assert!(String::from_utf8_lossy(&ran.stderr).contains("cannot remove"), "{ran:?}");
    shell
}

/// Otherwise a power cut brings the file back, and `retire` is refused.
#[test]
fn the_next_keys_are_not_in_use_until_their_files_are_durably_gone() {
    let shell = with_a_key_half_changed();
    shell.run("certificates use -c c").succeeds();
    shell.run("certificates retire -c c").succeeds();
}

/// It once listed another next key in place of the one in use, and the node stopped for good.
#[test]
fn beginning_again_after_use_was_cut_short_shuts_no_node_out() {
    let shell = with_a_key_half_changed();
    let folder = Folder::at(shell.path("c/ledger-1"));
    let in_use = folder.key("key.pem").unwrap().public();
    for step in ["add", "use", "retire"] {
        shell.run(&format!("certificates {step} -c c")).succeeds();
        assert!(folder.roster().unwrap().admit(&in_use).is_some(), "after {step}");
    }
}

#[test]
fn a_public_certificate_whose_key_could_not_be_written_is_issued_again() {
    let shell = Shell::with_cluster(SMALL);
    // This address leads to loopback, but is not known as that, so the server gets HTTPS.
    shell.run(&format!("prover add -c c --at 0.0.0.0:{}", own_ports())).succeeds();
    shell.run("certificates add -c c --authority").succeeds();
    let key = shell.path("c/prover-2/public-key.pem");
    fs::remove_file(&key).and_then(|()| fs::create_dir(&key)).unwrap();
    shell.run("certificates use -c c").fails_with("public-key.pem");
    fs::remove_dir(&key).unwrap();
    shell.run("certificates use -c c").succeeds();
    assert!(key.is_file());
}

/// The trust file lacks the new key until the old one is retired.
#[test]
fn check_passes_a_sound_store_in_the_middle_of_a_change_of_signing_key() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    site.pay(1);
    step(&site, "signing-key add");
    site.stop("ledger-1", Signal::TERM);
    site.start("ledger-1");
    site.wait_until_level();
    step(&site, "signing-key use");
    site.pay(3);
    site.wait_until_stored();
    site.shell.run("check c --store").succeeds();

    site.stop("ledger-1", Signal::TERM);
    let handover = "recent/batches/000000/000/002";
    site.shell.write(&format!("c/store/{handover}"), "damaged");
    let found = site.shell.run("check c --store --json").json(1).to_string();
    assert!(found.contains(handover) && !found.contains("another header"), "{found}");
}
