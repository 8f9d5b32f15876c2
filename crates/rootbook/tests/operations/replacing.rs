//! Replacing every feed server in turn, as the runbook says, loses nothing.

use std::fs;

use rustix::process::Signal;

use crate::shell::{Shell, eventually};
use crate::site::{LEDGERS, Site, THIS_BUILD};

const RELAYS: [&str; 2] = ["relay-1", "relay-2"];

/// Nodes need only their last few batches, so all before those is kept for history's sake alone.
fn forgetful_site() -> Site {
    let shell = Shell::with_cluster(
        "--provers 1 --relays 2 --auditors 1 --slice-bits 2 --compute-threads 2",
    );
    let store = "replica.store = { retained_versions = 3, fold_cycle_batches = 2 }";
    for name in LEDGERS {
        let log = "checkpoint_ms = 20\nlog_kept_entries = 2";
        shell.configure(name, &format!("[settings]\n{store}\n{log}"));
    }
    for name in RELAYS {
        shell.configure(name, "settings.board.keep_batches = 3");
    }
    let pins = "pins = { sync_ms = 200, tend_ms = 20, leave_free_bytes = 0 }";
    shell.configure("prover-1", &format!("[settings]\n{store}\nboard.keep_batches = 3\n{pins}"));
    Site::run_by(THIS_BUILD, shell)
}

fn replace(site: &Site, name: &str) {
    site.shell.run(&format!("can-stop -c c {name} --wait 60")).succeeds();
    site.stop(name, Signal::KILL);
    fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    site.start(name);
}

/// A new disk once took only the headers, and the deltas that somebody happened to ask for.
#[test]
fn an_older_backup_is_restored_and_an_old_batch_pinned_after_every_feed_server_was_replaced() {
    let site = forgetful_site();
    site.pay(1);
    site.shell.run("backup -c c b").succeeds();
    site.pay(20);
    site.assert_sound();
    site.stop("auditor-1", Signal::TERM);
    for name in LEDGERS.iter().chain(&RELAYS) {
        replace(&site, name);
    }
    site.shell.run("can-stop -c c relay-1 --wait 60").succeeds();
    site.wait_until_level();
    assert_eq!(site.shell.run("pin -c c --batch 5 --json").json(0)["cosigners"], 1);
    assert_eq!(site.shell.run("prove -c c kim BTC --batch 5").json(0)["balance"], "5");

    site.start("auditor-1");
    site.wait_until_level();
    site.lose_ledger("lost");
    assert_eq!(site.shell.run("restore -c c b --json").json(0)["batch"], site.saved());
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

#[test]
fn a_relay_that_has_not_finished_copying_or_cannot_tell_is_no_spare() {
    let site = forgetful_site();
    site.pay(3);
    site.shell.configure("relay-2", "settings.archive.backfill_bytes_per_s = 1");
    replace(&site, "relay-2");
    site.wait_until_level();
    let refusal = || {
        let answer = site.shell.run("can-stop -c c relay-1 --json").json(1);
        let reason = answer["reason"].as_str().unwrap().to_owned();
        let blames_the_spare = ["history could be lost: relay-2 ", "auditors need another relay"];
        assert!(blames_the_spare.iter().any(|it| reason.starts_with(it)), "{reason}");
        reason
    };
    // It must refuse every time, but a slow relay-2 may first show another lack, or miss a status.
    let refuses_since = |cause| eventually(cause, || refusal().contains(cause));
    refuses_since("relay-2 is still copying older batches");

    site.stop("relay-1", Signal::TERM);
    site.stop("relay-2", Signal::TERM);
    site.shell.configure("relay-2", "settings.archive.backfill_bytes_per_s = 1000000");
    site.start("relay-2");
    site.wait_until_level();
    refuses_since("relay-2 cannot tell what relay-1 holds");
    site.start("relay-1");
    site.shell.run("can-stop -c c relay-1 --wait 60").succeeds();
}
