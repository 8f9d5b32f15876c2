//! The control record reaches every member by itself, and outlasts the ledger's disks.

use rootbook_control::Control;
use rootbook_rpc::{Role, Route, SignedRecord};
use rustix::process::Signal;

use crate::rosters::{copy_without_nodes, send_far};
use crate::shell::eventually;
use crate::site::{LEDGERS, SMALL, Site};

fn newest_in(site: &Site, folder: &str) -> Option<SignedRecord> {
    let folder = rootbook_client::folder::member::Folder::at(site.shell.path(folder));
    folder.records().newest().unwrap()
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
    site.lose_ledger("old");
    ["../far-relay-1", "../far-prover-1"].iter().for_each(|it| _ = site.stop(it, Signal::KILL));
    shell.run("restore -c copy --absent relay-1,prover-1,auditor-1").succeeds();
    for name in LEDGERS {
        let held = rootbook_client::folder::member::Folder::at(shell.path(&format!("copy/{name}")));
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
