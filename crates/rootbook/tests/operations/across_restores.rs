//! What was begun before a restore, or left by an earlier one, and turns up after it.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Barrier;

use rootbook_admin::{Cluster, SeenKeeper};
use rootbook_client::submit::{Batch, Kind, Outcome, RowsBuilder};
use rootbook_exchange::Exchange;
use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::time::Instant;

use crate::shell::eventually;
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

const FOLLOWERS: [&str; 3] = ["relay-1", "prover-1", "auditor-1"];

/// Raises the term, and leaves ledger-2 making no checkpoints.
fn restart_ledger(site: &Site) {
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.shell.write(
        "c/ledger-2/node.toml",
        site.shell.read("node.toml") + "\n[settings]\ncheckpoint_ms = 3_600_000\n",
    );
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
}

/// Saves `rows` as id 1 after some `restarts`, and loses all that knows of it but the log in
/// `c/ledger-2`. Returns what the exchange was told.
fn save_in_one_log(site: &Site, restarts: u32, rows: &str) -> Value {
    let stop = |names: [&str; 3]| names.map(|name| site.stop(name, Signal::TERM));
    (0..restarts).for_each(|_| restart_ledger(site));
    site.copy("c/ledger-2/data/archive", "archive");
    site.snapshot_store();
    stop(FOLLOWERS);
    let told = site.shell.submit(BatchId(1), rows).json(0);
    site.shell.wait_for_node("ledger-2", "ready", Some(BatchNumber(1)));
    stop(LEDGERS);
    for lost in ["c/ledger-1", "c/ledger-3", "c/ledger-2/data/archive"] {
        fs::remove_dir_all(site.shell.path(lost)).unwrap();
    }
    site.rename("archive", "c/ledger-2/data/archive");
    site.put_store_back();
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    FOLLOWERS.iter().for_each(|name| site.start(name));
    told
}

/// Restores from `backup`, on the word that id 1 was saved as `told`.
fn restore_line(backup: &str, told: &Value) -> String {
    let root = told["root"].as_str().unwrap();
    format!("restore -c c {backup} --last-saved-id 1 --last-saved-root {root}")
}

/// `c/ledger-1/data` is from before a restore that dropped its batch 1, and saw more elections.
/// Only `c/ledger-2/data` has the batch 1 that was saved since.
fn with_logs_from_before_and_after_a_restore() -> (Site, Value) {
    let site = Site::running(SMALL);
    site.shell.run("backup -c c b").succeeds();
    site.copy("c/ledger-2/node.toml", "node.toml");
    save_in_one_log(&site, 5, "eve,BTC,9");
    site.rename("c/ledger-2", "first");
    site.shell.run("restore -c c b").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    let told = save_in_one_log(&site, 1, "kim,BTC,1");
    site.rename("first", "c/ledger-1");
    (site, told)
}

#[test]
fn a_disk_from_before_an_earlier_restore_excuses_no_damaged_log() {
    let (site, _) = with_logs_from_before_and_after_a_restore();
    site.shell.write("c/ledger-2/data/raft/checkpoint", "damaged");
    site.shell.run("restore -c c b --last-saved-id 1").fails_with("ledger-2's log is damaged");
}

#[test]
fn a_restore_does_not_choose_between_two_logs_that_sealed_one_batch_differently() {
    let (site, told) = with_logs_from_before_and_after_a_restore();
    let line = &restore_line("b", &told);
    site.shell.run(line).fails_with("sealed batch 1 differently");
    site.rename("c/ledger-1", "first");
    site.shell.run(line).succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    assert_eq!(site.shell.submit(BatchId(1), "kim,BTC,1").json(0)["batch"], 1);
}

#[test]
fn a_submit_that_was_called_rejected_while_it_read_its_rows_does_not_apply_after_a_restore() {
    let site = Site::running(SMALL);
    site.shell.run("backup -c c b").succeeds();
    let mut submit = Command::new(THIS_BUILD);
    submit.args("submit -c c - --id 1 --json".split(' ')).current_dir(site.shell.path(""));
    let mut submit = submit.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut rows = submit.stdin.take().unwrap();
    rows.write_all(b"account,asset,change\neve,BTC,9\n").unwrap();
    eventually("it reads", || rustix::io::ioctl_fionread(&rows).unwrap() == 0);
    assert_eq!(site.shell.run("outcome -c c --id 1 --json").json(1)["outcome"], "rejected");

    site.lose_ledger("lost");
    site.shell.run("restore -c c b").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    drop(rows);
    let said = String::from_utf8(submit.wait_with_output().unwrap().stdout).unwrap();
    assert!(said.contains("unknown") && said.contains("restore"), "{said}");
    site.assert_sound();
}

#[test]
fn of_two_who_write_seen_at_once_the_later_header_stays() {
    let site = Site::running(SMALL);
    let open = || Cluster::open(&site.shell.path("c")).unwrap();
    let headers = [(); 2].map(|()| {
        site.pay(1);
        open().seen().unwrap().unwrap()
    });
    for _ in 0..50 {
        fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
        let together = &Barrier::new(2);
        std::thread::scope(|scope| {
            for (cluster, header) in headers.map(|header| (open(), header)) {
                scope.spawn(move || {
                    together.wait();
                    cluster.keep_seen(header).unwrap();
                });
            }
        });
        assert_eq!(open().seen().unwrap().unwrap().header.batch, 2);
    }
}

/// A power cut can undo the rename of a draft that was synced.
#[test]
fn a_header_that_a_crash_left_in_the_draft_of_seen_counts_and_half_of_one_does_not() {
    let site = Site::running(SMALL);
    let cluster = Cluster::open(&site.shell.path("c")).unwrap();
    let batch_seen = || cluster.seen().unwrap().unwrap().header.batch;
    let [first, second, third] = [(); 3].map(|()| {
        site.pay(1);
        site.shell.read("c/exchange/seen")
    });
    site.shell.write("c/exchange/seen", &first);
    site.shell.write("c/exchange/.seen.next", format!("{:722}\n", &second[..512]));
    assert_eq!(batch_seen(), 1);
    site.shell.write("c/exchange/.seen.next", &second);
    assert_eq!(batch_seen(), 2);

    let [one, other] = [(); 2].map(|()| SeenKeeper::new(cluster.clone()));
    one.keep(first.trim().parse().unwrap()).unwrap();
    assert_eq!(site.shell.read("c/exchange/seen"), second);
    one.keep(third.trim().parse().unwrap()).unwrap();
    other.keep(second.trim().parse().unwrap()).unwrap();
    assert_eq!(site.shell.read("c/exchange/seen"), third);
}

#[test]
fn an_exchange_that_had_made_no_call_does_not_carry_a_rejected_submit_across_a_restore() {
    let site = Site::running(SMALL);
    site.shell.run("backup -c c b").succeeds();
    let (exchange, began) = (Exchange::open(site.shell.path("c")).unwrap(), Instant::now());
    assert_eq!(site.shell.run("outcome -c c --id 1 --json").json(1)["outcome"], "rejected");
    site.lose_ledger("lost");
    site.shell.run("restore -c c b").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();

    let batch = || Batch { id: 1, after: None, rows: RowsBuilder::new(Kind::Changes).finish() };
    Runtime::new().unwrap().block_on(async {
        // The second is no longer the first call.
        for _ in 0..2 {
            let outcome = exchange.submit_since(began, batch()).await;
            let is_ended =
                matches!(&outcome, Outcome::Unknown { cause } if cause.contains("restore"));
            assert!(is_ended, "{outcome:?}");
        }
        let outcome = exchange.submit(batch()).await;
        assert!(matches!(outcome, Outcome::Saved { batch: 1, .. }), "{outcome:?}");
    });
}

/// A restore loses the fence, so the close would pass.
#[test]
fn a_stream_ends_as_unknown_rather_than_carry_a_rejected_batch_across_a_restore() {
    let site = Site::running(SMALL);
    let (stream, mut input) = site.shell.start_piped("stream -c c --after 0 --json");
    let row = r#"{"account": "kim", "asset": "BTC", "change": "1"}"#;
    let close = |id: BatchId| json!({ "close": id, "rows": 1 });
    writeln!(input, "{{\"open\": 1}}\n{row}\n{}\n{{\"open\": 2}}\n{row}", close(BatchId(1)))
        .unwrap();
    assert!(stream.next_line().contains("saved"));
    site.shell.run("backup -c c b").succeeds();
    assert_eq!(site.shell.run("outcome -c c --id 2 --json").json(1)["outcome"], "rejected");
    site.lose_ledger("lost");
    site.shell.run("restore -c c b").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));

    writeln!(input, "{}", close(BatchId(2))).unwrap();
    assert_eq!(stream.wait(), Some(2));
    assert_eq!(site.shell.submit(BatchId(2), "kim,BTC,2").json(0)["batch"], 2);
}

/// It once said that nothing at hand had the id, and asked for a disk that was there.
#[test]
fn a_restore_names_the_log_that_stands_in_the_way_of_the_last_saved_id() {
    let site = Site::running(SMALL);
    site.copy("c/ledger-2/node.toml", "node.toml");
    site.shell.run("backup -c c b").succeeds();
    let told = save_in_one_log(&site, 1, "kim,BTC,1");
    site.rename("c/ledger-2", "holder");
    site.shell.run("restore -c c b").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    site.lose_ledger("first");
    site.rename("holder", "c/ledger-2");

    let line = &restore_line("first/ledger-1", &told);
    site.shell.run(line).fails_with("ledger-2's log holds id 1, but that of first/ledger-1");
    site.shell.run(line).fails_with("or from after one that lacked ledger-2's log");
    site.rename("first/ledger-1/data/raft", "raft");
    site.shell.run(line).succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    assert_eq!(site.shell.submit(BatchId(1), "kim,BTC,1").json(0)["batch"], 1);
}

#[test]
fn a_log_from_before_an_earlier_restore_does_not_stand_in_the_way_of_the_last_saved_id() {
    let site = Site::running(SMALL);
    site.copy("c/ledger-2/node.toml", "node.toml");
    (0..5).for_each(|_| restart_ledger(&site));
    site.lose_ledger("first");
    site.shell.run("restore -c c first/ledger-1").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    site.wait_until_level();
    let told = save_in_one_log(&site, 1, "kim,BTC,1");

    site.shell.run(&restore_line("first/ledger-1", &told)).succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    assert_eq!(site.shell.submit(BatchId(1), "kim,BTC,1").json(0)["batch"], 1);
}

/// Nothing on the disks tells its rows from those that were saved.
#[test]
fn rows_from_before_an_earlier_restore_do_not_pass_for_the_last_saved_id() {
    let (site, told) = with_logs_from_before_and_after_a_restore();
    site.rename("c/ledger-2", "lost");
    // It is another node's, and `restore` writes one that is missing.
    fs::remove_file(site.shell.path("c/ledger-1/node.toml")).unwrap();
    site.shell.run("restore -c c b --last-saved-id 1").fails_with("with --last-saved-root");
    site.shell.run(&restore_line("b", &told)).fails_with("gives id 1 the root");
    assert!(!site.shell.path("c/ledger-2/data").exists());

    site.rename("c/ledger-1/data", "first");
    assert_eq!(site.shell.run("restore -c c b --json").json(0)["batch"], 0);
    LEDGERS.iter().for_each(|name| site.start(name));
    assert_eq!(site.shell.submit(BatchId(1), "kim,BTC,1").json(0)["root"], told["root"]);
    FOLLOWERS.iter().for_each(|name| site.shell.wait_for_node(name, "ready", Some(BatchNumber(1))));
}

/// Its cosignatures still count, and starting it does not help.
#[test]
fn a_restore_that_awaits_a_revoked_auditor_says_that_it_cannot_answer() {
    let site = Site::running(&SMALL.replace("--auditors 1", "--auditors 2"));
    site.shell.run("backup -c c b").succeeds();
    site.shell.run("auditor revoke -c c --name auditor-2 --last-batch 9 --require 1").succeeds();
    site.stop("auditor-2", Signal::KILL);
    site.lose_ledger("lost");
    site.shell.run("restore -c c b --timeout 1").fails_with("A revoked auditor");
    site.shell.run("restore -c c b --absent auditor-2").succeeds();
}

/// Its submit has no deadline, and was begun with a key that the restore replaces.
#[test]
fn a_spool_that_waits_for_a_lost_ledger_goes_on_after_the_restore() {
    let site = Site::running(SMALL);
    let add = |id| {
        let rows = "account,asset,change\nkim,BTC,1\n";
        site.shell.pipe(rows, &format!("spool add s - --id {id}")).succeeds();
    };
    add(1);
    let submitter = site.shell.start("spool follow -c c s");
    assert!(submitter.next_line().starts_with("saved: id 1"));
    site.shell.run("backup -c c b").succeeds();
    site.lose_ledger("lost");
    add(2);
    site.shell.run("restore -c c b").succeeds();
    LEDGERS.iter().for_each(|name| site.start(name));
    assert!(submitter.next_line().starts_with("saved: id 2"));
}

/// Its log had seen more elections, so it was elected, and the sound nodes stopped.
#[test]
fn one_disk_from_before_a_restore_catches_up_with_the_others() {
    for batches_since in [0, 2] {
        let site = Site::running(SMALL);
        site.copy("c/ledger-2/node.toml", "node.toml");
        site.pay(1);
        site.shell.run("backup -c c b").succeeds();
        (0..5).for_each(|_| restart_ledger(&site));
        site.lose_ledger("old");
        site.shell.run("restore -c c b").succeeds();
        LEDGERS.iter().for_each(|name| site.start(name));
        site.pay(batches_since);
        site.wait_until_level();

        site.stop("ledger-3", Signal::KILL);
        site.rename("c/ledger-3/data", "new");
        site.rename("old/ledger-3/data", "c/ledger-3/data");
        site.start("ledger-3");
        site.wait_until_level();
        site.assert_sound();
        site.stop("ledger-3", Signal::TERM);
        site.shell.run("check c/ledger-3").succeeds();
        site.start("ledger-3");
        site.assert_sound();
    }
}

#[test]
fn a_restore_that_is_resumed_before_its_roster_does_not_believe_its_clock() {
    let site = Site::running(SMALL);
    site.shell.run("backup -c c b").succeeds();
    site.lose_ledger("old");
    let edition = || {
        let cluster = Cluster::open(&site.shell.path("c")).unwrap();
        cluster.folder("exchange").signed_roster().unwrap().number
    };
    let before = edition();
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "calls", "-e", "inject=/^unlink:signal=KILL", "-P"]);
    strace.arg(site.shell.path("c/exchange/next-key.pem")).args([THIS_BUILD, "restore", "-c"]);
    strace.args(["c", "b"].map(|name| site.shell.path(name))).current_dir(site.shell.path(""));
    assert!(!strace.output().expect("this test needs strace").status.success());
    assert!(site.shell.path("c/exchange/next-key.pem").exists());
    assert_eq!(edition(), before);

    site.shell.run("restore -c c b").succeeds();
    assert!(edition() >= before + 86_400_000);
    LEDGERS.iter().for_each(|name| site.start(name));
    site.assert_sound();
}

/// A log's tickets and terms begin at the roster's edition.
#[test]
fn a_cluster_folder_that_was_copied_during_a_restore_does_not_begin_the_same_log_again() {
    let site = Site::running(SMALL);
    site.shell.run("backup -c c b").succeeds();
    let restore = |old| {
        site.lose_ledger(old);
        site.shell.run("restore -c c b").succeeds();
        LEDGERS.iter().for_each(|name| site.start(name));
        site.assert_sound();
        let cluster = Cluster::open(&site.shell.path("c")).unwrap();
        cluster.folder("exchange").signed_roster().unwrap().number
    };
    let first = restore("old");
    // As the folder was in that restore's last round.
    fs::create_dir_all(site.shell.path("c/.restoring/keys")).unwrap();
    for name in LEDGERS.into_iter().chain(["exchange"]) {
        site.copy(&format!("c/{name}/key.pem"), &format!("c/.restoring/keys/{name}"));
    }
    assert!(restore("older") > first);
}

/// A copy of the folder from a restore's last round took itself for that restore's second run, and
/// gave out the keys of the ledger that it was to shut out.
#[test]
fn a_cluster_folder_that_was_copied_during_a_restore_gives_out_new_keys_once_the_ledger_is_lost() {
    let site = Site::running(SMALL);
    let names = || LEDGERS.into_iter().chain(["exchange"]);
    site.shell.run("backup -c c b").succeeds();
    let restore = |old| {
        site.lose_ledger(old);
        site.shell.run("restore -c c b").succeeds();
        LEDGERS.iter().for_each(|name| site.start(name));
        site.assert_sound();
        Vec::from_iter(names().map(|name| site.shell.read(&format!("c/{name}/key.pem"))))
    };
    let first = restore("old");
    fs::create_dir_all(site.shell.path("c/.restoring/keys")).unwrap();
    for name in names() {
        site.copy(&format!("c/{name}/key.pem"), &format!("c/.restoring/keys/{name}"));
    }
    let roster = site.shell.read("c/exchange/roster.toml");
    site.shell.run("restore -c c b").fails_with("running");
    let roster_after_refusal = site.shell.read("c/exchange/roster.toml");

    assert!(restore("older").iter().all(|key| !first.contains(key)));
    assert_eq!(roster_after_refusal, roster);
}
