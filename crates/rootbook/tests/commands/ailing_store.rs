//! A folder store that is damaged, put back or full, under a ledger node that runs on.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rootbook_protocol::BatchId;
use rustix::process::Signal;

use crate::past_proofs::stream;
use crate::shell::{Running, Shell, eventually};

const ALONE: &str = "--ledgers 1 --provers 0 --relays 0 --auditors 0 --slice-bits 2";

fn deposit(shell: &Shell, accounts: u32) {
    let rows = Vec::from_iter((0..accounts).map(|account| format!("holder-{account},BTC,1")));
    shell.submit(BatchId(1), &rows.join("\n")).json(0);
}

/// Every later snapshot is made from it, so no new batch could be restored, and nothing expired.
#[test]
fn a_ledger_node_makes_up_for_the_only_snapshot_from_its_tree() {
    let shell = Shell::with_cluster(ALONE);
    let sooner = "[settings]\ncheckpoint_ms = 100\nreplica.store.fold_cycle_batches = 8";
    shell.configure("ledger-1", sooner);
    let _node = shell.start("node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", None);
    deposit(&shell, 100);
    stream(&shell, 2..=260);
    let part = "c/store/kept/snapshots/000000/000/000/part-000000";
    shell.write(part, "rubbish");
    shell.run("retention -c c --keep 2s --drop-older").succeeds();
    let mut last = 260;
    eventually("the damaged snapshot expires", || {
        stream(&shell, last + 1..=last + 5);
        last += 5;
        !shell.path(part).exists()
    });
    shell.run("retention -c c --keep 1year").succeeds();
    eventually("a drill passes", || {
        shell.run("restore -c c --drill").stdout.contains("would reach")
    });
}

fn papers_in(shell: &Shell) -> Vec<String> {
    let mut find = Command::new("find");
    find.args(["rosters", "trust", "-type", "f", "-not", "-name", ".*"]);
    let found = find.current_dir(shell.path("c/store/forever")).output().unwrap().stdout;
    String::from_utf8(found).unwrap().lines().map(str::to_owned).collect()
}

fn enrol(shell: &Shell, name: &str) {
    let made = shell.run(&format!("auditor keygen {name} --name {name} --json")).json(0);
    let key = made["key"].as_str().unwrap();
    shell.run(&format!("auditor enrol -c c --key {key} --name {name} --require 1")).succeeds();
}

#[test]
fn files_that_are_replaced_while_the_store_is_away_reach_it_after_a_restart() {
    let shell = Shell::with_cluster(&format!("{ALONE} --anchor anchor"));
    let node = shell.start("node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", None);
    eventually("the first files are stored", || papers_in(&shell).len() == 2);
    fs::rename(shell.path("c/store"), shell.path("away")).unwrap();
    for (name, count) in [("first", 4), ("second", 6)] {
        enrol(&shell, name);
        eventually("the node has seen its files", || {
            let files = fs::read_dir(shell.path("c/ledger-1/data/papers")).unwrap().flatten();
            files.filter(|file| file.path().extension().is_none()).count() >= count
        });
    }
    node.stop(Signal::TERM);
    fs::rename(shell.path("away"), shell.path("c/store")).unwrap();
    let _node = shell.start("node c/ledger-1");
    eventually("all are stored", || papers_in(&shell).len() >= 6);
}

#[test]
fn a_store_that_was_put_back_gets_each_roster_and_trust_file_again() {
    let shell = Shell::with_cluster(ALONE);
    let node = shell.start("node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", None);
    let papers = || papers_in(&shell);
    eventually("the first files are stored", || papers().len() == 2);
    for (name, count) in [("first", 4), ("second", 6)] {
        enrol(&shell, name);
        eventually("its files are stored", || papers().len() >= count);
    }
    node.stop(Signal::TERM);
    let before = papers();
    let mut lose = Command::new("find");
    lose.args([".", "-type", "f", "(", "-path", "*rosters/*", "-o", "-path", "*trust/*", ")"]);
    assert!(lose.arg("-delete").current_dir(shell.path("c/store")).status().unwrap().success());
    let _node = shell.start("node c/ledger-1");
    eventually("they are all back", || before.iter().all(|name| papers().contains(name)));
}

fn on_a_small_disk(accounts: u32) -> (Shell, Running, PathBuf) {
    let shell = Shell::with_cluster(ALONE);
    let node = shell.start_on_small_disk("node c/ledger-1", "c/store", 32 << 20);
    shell.wait_for_node("ledger-1", "ready", None);
    let store =
        PathBuf::from(format!("/proc/{}/root{}", node.id(), shell.path("c/store").display()));
    deposit(&shell, accounts);
    stream(&shell, 2..=260);
    let last_block = store.join("recent/small-blocks/000000/000/193/manifest");
    eventually("it is packed", || last_block.exists());
    (shell, node, store)
}

fn fill(store: &Path) {
    fs::write(store.join("Other"), vec![0; 32 << 20]).unwrap_err();
}

fn expect_room_from_a_shorter_retention(shell: &Shell, store: &Path) {
    shell.run("retention -c c --keep 2s --drop-older").succeeds();
    eventually("the first batches go", || !store.join("recent/batches/000000/000/128").exists());
}

#[test]
fn a_full_store_has_room_for_a_snapshot_of_a_megabyte() {
    let (shell, _node, store) = on_a_small_disk(25_000);
    fill(&store);
    expect_room_from_a_shorter_retention(&shell, &store);
}

#[test]
fn a_full_store_has_room_for_a_snapshot_that_outgrows_a_folders_own_reserve() {
    let (shell, _node, store) = on_a_small_disk(100_000);
    eventually("room is held back", || {
        let pieces = fs::read_dir(store.join("recent/reserve")).into_iter().flatten().flatten();
        pieces.filter_map(|piece| Some(piece.metadata().ok()?.len())).sum::<u64>() > 6 << 20
    });
    fill(&store);
    expect_room_from_a_shorter_retention(&shell, &store);
}

#[test]
fn a_full_store_whose_pins_do_not_fit_passes_some_and_still_takes_commands() {
    let (shell, _node, store) = on_a_small_disk(5000);
    (1..=30).for_each(|batch| drop(shell.run(&format!("pin -c c --batch {batch}")).succeeds()));
    fill(&store);
    shell.run("retention -c c --keep 2s --drop-older").succeeds();
    eventually("the floor rises", || shell.run("retention -c c --json").json(0)["from"] != 0);
    shell.run("unpin -c c --batch 1").succeeds();
}

#[test]
fn a_store_with_no_inodes_left_takes_a_shorter_retention() {
    let (shell, node, store) = on_a_small_disk(10);
    let mut limit = Command::new("nsenter");
    limit.args(["--user", "--mount", "--preserve-credentials", "--target", &node.id().to_string()]);
    limit.args(["mount", "-o", "remount,nr_inodes=1500", "tmpfs"]).arg(shell.path("c/store"));
    assert!(limit.status().unwrap().success());
    shell.run("retention -c c --keep 10years").succeeds();
    assert!((0..1500).any(|name| fs::write(store.join(format!("Other-{name}")), "").is_err()));
    expect_room_from_a_shorter_retention(&shell, &store);
}

/// A restore once sent only the files that had reached the store before.
#[test]
fn a_restore_gives_the_store_the_files_that_were_still_waiting_for_it() {
    let shell = Shell::with_cluster(&format!("{ALONE} --anchor anchor"));
    let node = shell.start("node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", None);
    eventually("the first files are stored", || papers_in(&shell).len() == 2);
    fs::rename(shell.path("c/store"), shell.path("away")).unwrap();
    enrol(&shell, "first");
    let waiting = || {
        let files = shell.list("c/ledger-1/data/papers").into_iter();
        let trust = files.filter(|it| it.starts_with("waiting-forever+trust") && !it.contains('.'));
        Vec::from_iter(trust.map(|file| file.rsplit('+').next().unwrap().to_owned()))
    };
    let stored = || {
        let files = fs::read_dir(shell.path("away/forever/trust/000000/000/000")).unwrap();
        Vec::from_iter(files.map(|file| file.unwrap().file_name().into_string().unwrap()))
    };
    eventually("a new one waits", || waiting().iter().any(|digest| !stored().contains(digest)));
    node.stop(Signal::TERM);
    let digests = waiting();
    fs::rename(shell.path("away"), shell.path("c/store")).unwrap();
    shell.run("restore -c c --absent first").succeeds();
    let found = papers_in(&shell);
    assert!(digests.iter().all(|it| found.iter().any(|paper| paper.ends_with(it))), "{found:?}");
}

#[test]
fn a_refill_and_a_restore_give_the_store_the_files_that_only_a_disk_has() {
    for command in ["anchor found -c c --lost", "restore -c c --absent first"] {
        let shell = Shell::with_cluster(&format!("{ALONE} --anchor anchor"));
        let node = shell.start("node c/ledger-1");
        shell.wait_for_node("ledger-1", "ready", None);
        shell.submit(BatchId(1), "kim,BTC,1").succeeds();
        enrol(&shell, "first");
        eventually("the node has filed them", || {
            let files = shell.list("c/ledger-1/data/papers");
            files.iter().filter(|file| file.starts_with("forever+")).count() >= 4
        });
        node.stop(Signal::TERM);
        let papers = papers_in(&shell);
        for paper in &papers {
            fs::remove_file(shell.path("c/store/forever").join(paper)).unwrap();
        }
        if command.starts_with("anchor") {
            fs::remove_dir_all(shell.path("c/store")).unwrap();
        }
        shell.run(command).succeeds();
        let found = papers_in(&shell);
        assert!(papers.iter().all(|paper| found.contains(paper)), "{command}: {found:?}");
    }
}
