//! The control record reaches every member by itself, and outlasts the ledger's disks.

use rootbook_client::folder::member::Folder;
use rootbook_control::Control;
use rootbook_protocol::Digest;
use rootbook_rpc::{BatchRules, ControlRecord, Role, Route, SignedRecord};
use rustix::process::Signal;

use crate::out_of_reach::running_out_of_reach;
use crate::released;
use crate::rosters::{copy_without_nodes, send_far};
use crate::shell::{Shell, eventually};
use crate::site::{LEDGERS, SMALL, Site};
use crate::upgrade::{run_by_the_release, upgrade_servers};

fn newest_in(site: &Site, folder: &str) -> Option<SignedRecord> {
    let folder = Folder::at(site.shell.path(folder));
    folder.records().newest().unwrap()
}

/// For a server that has only record 0, which is then swapped for one that no other follows.
pub fn refuse_records(site: &Site, folder: &str) {
    let cluster = Control::open(&site.shell.path("c")).unwrap();
    let own = cluster.records().get(0).unwrap();
    let record = ControlRecord { time_ms: 0, ..own.record().clone() };
    let other = SignedRecord::new(record, BatchRules::default(), Digest::ZERO).unwrap();
    site.shell.write(&format!("{folder}/control-0.json"), other.encode());
}

pub fn take_records_again(site: &Site, folder: &str) {
    site.copy("c/exchange/control-0.json", &format!("{folder}/control-0.json"));
}

async fn logged_record(cluster: &Control) -> Option<u64> {
    for node in cluster.transport().unwrap().peers(Role::Ledger) {
        if let Ok(logged) = node.post_json(Route::LogRules.path(), &()).json().await {
            return logged;
        }
    }
    None
}

#[tokio::test]
async fn a_record_reaches_far_nodes_the_log_and_the_store_and_outlasts_a_restore_from_an_old_copy()
{
    let site = Site::running(SMALL);
    let shell = &site.shell;
    copy_without_nodes(&site);
    ["relay-1", "prover-1"].iter().for_each(|name| send_far(&site, name));
    site.stop("../far-prover-1", Signal::KILL);
    let cluster = Control::open(&shell.path("c")).unwrap();
    shell.run("desk remove -c c").succeeds();
    cluster.set_rules(|_| Ok(())).await.unwrap();
    let record = cluster.records().newest().unwrap().unwrap();
    assert_eq!(logged_record(&cluster).await, Some(record.number()));
    assert_eq!(newest_in(&site, "far-relay-1").as_ref(), Some(&record));
    assert_eq!(newest_in(&site, "c/auditor-1"), Some(record.clone().for_auditors()));
    site.start("../far-prover-1");
    eventually("it has the record", || newest_in(&site, "far-prover-1").as_ref() == Some(&record));
    eventually("it is stored", || shell.path("c/store/forever/control").exists());
    let log = shell.run("control log -c c --json").json(0);
    assert_eq!(log["records"][1]["by"][0], "admin");
    assert_eq!(log["records"][1]["what"][0], "removes desk");

    site.pay(1);
    site.wait_until_level();
    site.wait_until_stored();
    site.lose_ledger("old");
    ["../far-relay-1", "../far-prover-1"].iter().for_each(|it| _ = site.stop(it, Signal::KILL));
    shell.run("restore -c copy --absent relay-1,prover-1,auditor-1").succeeds();
    for name in LEDGERS {
        let held = Folder::at(shell.path(&format!("copy/{name}")));
        assert_eq!(held.records().get(record.number()).as_ref(), Some(&record));
    }
}

/// It once listed the records before the damaged one, and exited 0.
#[test]
fn the_log_is_not_cut_short_by_a_damaged_record() {
    let site = Site::running(&format!("{SMALL} --ledgers 1"));
    let shell = &site.shell;
    for verb in ["remove", "add"] {
        shell.run(&format!("desk {verb} -c c")).succeeds();
    }
    let file = "c/exchange/control-1.json";
    shell.write(file, shell.read(file).replacen("ledger-1", "ledger-3", 1));
    shell.run("control log -c c").fails_with("control-1.json is missing or damaged");
    site.copy("c/relay-1/control-1.json", file);
    let log = shell.run("control log -c c --json").json(0);
    assert_eq!(log["records"].as_array().unwrap().len(), 3);
}

/// It was `ready` with no word of that, and the command said that it would fetch the record.
#[test]
fn a_server_that_refuses_a_record_is_named_by_the_command_and_by_status() {
    let site = running_out_of_reach(Shell::with_cluster(SMALL));
    let shell = &site.shell;
    let detail =
        || site.status().iter().find(|it| it["name"] == "relay-1").unwrap()["detail"].to_string();
    refuse_records(&site, "machines/relay-1");
    let removed = shell.run("desk remove -c c");
    assert!(removed.stderr.contains("relay-1 refuses the control record"), "{removed:?}");
    assert!(detail().contains("it refuses control record 1"), "{}", detail());

    take_records_again(&site, "machines/relay-1");
    eventually("it has the record", || !detail().contains("refuses"));
    assert!(shell.path("machines/relay-1/control-1.json").exists());
}

/// Only an edit of every node's trust file could say so, and only before the first record.
#[test]
fn a_key_that_an_earlier_release_revoked_can_be_called_not_stolen_at_any_time() {
    for changes_first in [true, false] {
        let site = run_by_the_release(&SMALL.replace("--auditors 1", "--auditors 6"));
        let shell = &site.shell;
        site.pay(1);
        site.wait_until_level();
        let totals = "totals --auditor c/auditor-1 --batch 1 --out totals.json";
        eventually("it states them", || released::run(shell, totals).code == Some(0));
        for name in ["auditor-1", "auditor-2"] {
            released::run(shell, &format!("auditor revoke -c c --name {name} --last-batch 1"))
                .succeeds();
            site.stop(name, Signal::KILL);
        }
        upgrade_servers(&site, "");
        site.wait_until_level();
        if changes_first {
            shell.run("split-keys -c c").succeeds();
        }
        let revoke = |name, word| {
            shell
                .run(&format!("auditor revoke -c c --name {name} --last-batch 1 {word}"))
                .succeeds();
            let trust = Folder::at(shell.path("c/prover-1")).trust().unwrap();
            trust.auditors.iter().find(|it| it.name == name).unwrap().is_withdrawn()
        };
        shell.run("verify totals.json --trust c").fails_with("endorsements");
        assert!(!revoke("auditor-1", "--not-stolen"));
        shell.run("verify totals.json --trust c").succeeds();

        // Once a theft is said, it stays.
        for name in ["auditor-1", "auditor-2"] {
            assert!(revoke(name, "--stolen") && revoke(name, "--not-stolen"));
        }
        shell.run("verify totals.json --trust c").fails_with("endorsements");
    }
}
