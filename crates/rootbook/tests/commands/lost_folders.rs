//! A running node's files stop being where its next start would look for them.

use std::fs;
use std::path::Path;
use std::process::Command;

use rootbook_protocol::{BatchId, BatchNumber};

use crate::shell::{Running, Shell, eventually};

/// An open file can still be written and synced once it has no name, so batches went on being
/// `saved` into a log that no restart would find.
fn nothing_is_saved_after(lose: impl Fn(&Path)) {
    nothing_is_saved(Shell::start, |data, _| lose(data));
}

fn nothing_is_saved(start: fn(&Shell, &str) -> Running, lose: impl Fn(&Path, &Running)) {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let mut node = start(&shell, "node c/ledger-1");
    shell.wait_for_node("ledger-1", "ready", Some(BatchNumber(0)));
    shell.submit(BatchId(1), "1001,BTC,1").json(0);

    lose(&shell.path("c/ledger-1/data"), &node);
    let rows = "account,asset,change\n1002,BTC,1\n";
    let second = shell.pipe(rows, "submit -c c - --id 2 --timeout 2 --json");
    assert_eq!(second.json(2)["outcome"], "unknown");
    eventually("the node stops or halts", || {
        let state = || shell.run("status -c c --json").json(0)["nodes"][0]["state"].clone();
        !node.is_running() || state() == "halted"
    });
}

#[test]
fn nothing_is_saved_once_the_data_folder_is_removed() {
    // The node may add a file while the folder is being emptied.
    nothing_is_saved_after(|data| eventually("it is gone", || fs::remove_dir_all(data).is_ok()));
}

#[test]
fn nothing_is_saved_once_a_disk_is_mounted_over_the_folder() {
    nothing_is_saved(Shell::start_with_own_mounts, |data, node| {
        let mut mount = Command::new("nsenter");
        mount.args(["--user", "--mount", "--preserve-credentials", "--target"]);
        mount.arg(node.id().to_string()).args(["mount", "-t", "tmpfs", "tmpfs"]).arg(data);
        assert!(mount.status().unwrap().success());
    });
}

#[test]
fn nothing_is_saved_once_another_folder_has_taken_its_place() {
    nothing_is_saved_after(|data| {
        fs::rename(data, data.with_file_name("hidden")).unwrap();
        for folder in ["raft", "archive", "board"] {
            fs::create_dir_all(data.join(folder)).unwrap();
        }
    });
}

#[test]
fn nothing_is_saved_once_the_log_file_is_removed() {
    nothing_is_saved_after(|data| {
        for entry in fs::read_dir(data.join("raft")).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().starts_with("log-") {
                fs::remove_file(entry.path()).unwrap();
            }
        }
    });
}

#[test]
fn an_auditor_cosigns_nothing_while_its_folder_is_away() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 1 --auditors 1");
    let _nodes =
        ["ledger-1", "relay-1", "auditor-1"].map(|name| shell.start(&format!("node c/{name}")));
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(1)));

    let (data, away) = (shell.path("c/auditor-1/data"), shell.path("away"));
    fs::rename(&data, &away).unwrap();
    shell.submit(BatchId(2), "1001,BTC,1").json(0);
    eventually("the auditor says what it waits for", || {
        let status = shell.run("status -c c --json").json(0);
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        let auditor = nodes.find(|node| node["name"] == "auditor-1").unwrap();
        assert_eq!(auditor["batch"], 1);
        auditor["detail"].as_str().is_some_and(|detail| detail.contains("waiting for its disk"))
    });
    fs::rename(&away, &data).unwrap();
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(2)));
}

/// Followers waited for ever for a folder that could not come back, and so were never restarted.
#[test]
fn a_follower_stops_once_a_folder_is_removed_and_then_rejoins() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    let start = |name: &str| shell.start(&format!("node c/{name}"));
    let _ledger = start("ledger-1");
    let losses = [("relay-1", "data/archive"), ("prover-1", "data"), ("auditor-1", "data")];
    let mut nodes = losses.map(|(name, _)| start(name));
    shell.submit(BatchId(1), "1001,BTC,1").json(0);

    for (((name, folder), node), id) in losses.into_iter().zip(&mut nodes).zip(2..) {
        shell.wait_for_node(name, "ready", Some(BatchNumber(id - 1)));
        let folder = shell.path(&format!("c/{name}/{folder}"));
        eventually("it is gone", || fs::remove_dir_all(&folder).is_ok());
        shell.submit(BatchId(id), "1001,BTC,1").json(0);
        eventually(&format!("{name} stops"), || !node.is_running());
        assert_eq!(std::mem::replace(node, start(name)).wait(), Some(1));
        shell.wait_for_node(name, "ready", Some(BatchNumber(id)));
    }
}

#[test]
fn check_takes_a_store_that_cannot_be_read_for_neither_sound_nor_damaged() {
    let shell = Shell::with_cluster("--ledgers 1 --relays 0 --provers 0 --auditors 0");
    fs::rename(shell.path("c/store"), shell.path("unmounted")).unwrap();
    let answer = shell.run("check c --store --json").json(1);
    assert_eq!(answer["damage"], serde_json::json!([]));
    assert!(answer["unread"][0].to_string().contains("cannot be reached"), "{answer}");
}
