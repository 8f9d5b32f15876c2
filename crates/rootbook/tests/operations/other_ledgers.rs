//! A secret or a disk that a trial, or an earlier ledger, left behind.

use std::fs;

use rustix::process::Signal;

use crate::shell::{Shell, eventually};
use crate::site::{SMALL, Site};

pub fn assert_refuses(site: &Site, name: &str, cause: &str) {
    let mut node = site.shell.start_with_errors(&format!("node c/{name}"));
    eventually("the node ends", || !node.is_running());
    while !node.next_line().contains(cause) {}
    assert_eq!(node.wait(), Some(1));
}

/// Both files agree with each other, and `--secret-file` is not given.
fn give_another_secret(shell: &Shell, folder: &str) {
    shell.run("init other --genesis books.csv --ledgers 1").succeeds();
    for file in ["secret", "secret-check"] {
        shell.write(&format!("c/{folder}/{file}"), shell.read(&format!("other/issuer/{file}")));
    }
}

fn only_the_history_shows_a_wrong_secret(flags: &str) {
    let site = Site::running(&format!("{SMALL} {flags}"));
    site.pay(1);
    site.wait_until_level();
    site.stop("ledger-1", Signal::TERM);
    give_another_secret(&site.shell, "ledger-1");
    assert_refuses(&site, "ledger-1", "is not this ledger's secret");

    // As in a folder of an earlier release, whose disk is then replaced.
    fs::remove_file(site.shell.path("c/ledger-1/secret-ledger")).unwrap();
    fs::remove_dir_all(site.shell.path("c/ledger-1/data")).unwrap();
    assert_refuses(&site, "ledger-1", "its secret is not this ledger's");
    assert_refuses(&site, "ledger-1", "its secret is not this ledger's");
    for file in ["secret", "secret-check"] {
        site.copy(&format!("c/ledger-2/{file}"), "c/ledger-1");
    }
    site.start("ledger-1");
    site.assert_sound();
}

#[test]
fn a_ledger_node_refuses_another_ledgers_secret() {
    only_the_history_shows_a_wrong_secret("");
}

#[test]
fn a_head_refuses_another_ledgers_secret() {
    only_the_history_shows_a_wrong_secret("--ledger-ranges 2");
}

#[test]
fn another_ledgers_secret_issues_no_key() {
    let shell = Shell::with_cluster(SMALL);
    give_another_secret(&shell, "issuer");
    shell.run("key -c c 1001").fails_with("is not this ledger's secret");
    shell.write("c/issuer/secret-ledger", shell.read("other/issuer/secret-ledger"));
    shell.run("key -c c 1001").fails_with("is not this ledger's secret");
}

#[test]
fn another_ledgers_disk_is_refused_by_nodes_and_by_check_and_restore() {
    let (trial, site) = (Site::running(SMALL), Site::running(SMALL));
    site.shell.run("backup -c c b").succeeds();
    for site in [&trial, &site] {
        site.nodes().iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    }
    let bring = |part: &str| {
        site.rename(&format!("c/{part}"), &part.replace('/', "-"));
        site.copy(trial.shell.path(&format!("c/{part}")).to_str().unwrap(), &format!("c/{part}"));
    };
    for part in ["ledger-1/data/archive", "relay-1/data", "auditor-1/data"] {
        bring(part);
        let name = part.split('/').next().unwrap();
        let checked = site.shell.run(&format!("check c/{name} --json")).json(1).to_string();
        assert!(checked.contains("belongs to another ledger"), "{checked}");
        if name != "auditor-1" {
            assert_refuses(&site, name, "belongs to another ledger");
        }
    }
    let line = "restore -c c b --absent relay-1,prover-1,auditor-1";
    site.shell.run(line).fails_with("ledger-1's data/: it belongs to another ledger");
}
