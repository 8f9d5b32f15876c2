//! Nobody reads what a command prints, as when a log collector hangs.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;

use crate::shell::{Shell, eventually};

/// Each node once hung on its next line, with its heartbeats and its signals.
#[test]
fn ledger_nodes_elect_a_new_leader_and_stop_when_told() {
    let shell = Shell::with_cluster("--provers 0 --relays 0 --auditors 0");
    let start = |number| shell.start_unread(&format!("node c/ledger-{number}"));
    let mut nodes = Vec::from_iter((1..=3).map(start));
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    (1..=3).for_each(|number| {
        shell.wait_for_node(&format!("ledger-{number}"), "ready", Some(BatchNumber(1)))
    });

    let mut leader = None;
    eventually("one leads", || {
        let status = shell.run("status -c c --json").json(0);
        leader = status["nodes"].as_array().unwrap().iter().position(|it| it["leader"] == true);
        leader.is_some()
    });
    nodes.remove(leader.unwrap()).0.stop(Signal::KILL);
    assert_eq!(shell.submit(BatchId(2), "1001,BTC,1").json(0)["batch"], 2);
    nodes.iter().for_each(|(node, _)| node.signal(Signal::TERM));
    assert!(nodes.into_iter().all(|(node, _unread)| node.wait() == Some(0)));
}

#[test]
fn commands_go_on_working_and_fail_at_the_end_if_a_result_went_unread() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let add = |id| {
        let rows = "account,asset,change\n1001,BTC,1\n";
        shell.pipe(rows, &format!("spool add s - --id {id}")).succeeds();
    };
    add(1);
    let [up, spool] = ["up c", "spool follow -c c s"].map(|line| shell.start_unread(line));
    for id in 2..=4 {
        add(id);
        shell.wait_for_node("ledger-1", "ready", Some(BatchNumber(id)));
    }
    assert_eq!(spool.0.stop(Signal::TERM), Some(1));
    // It may not have come to print that it is ready, and so either code is right.
    assert!(up.0.stop(Signal::TERM).is_some());
}

/// Nothing is ever written to the pipe, so the read is like one from a disk that hangs.
#[test]
fn a_node_that_is_stuck_exits_a_minute_after_it_is_told_to_stop() {
    const MINUTE: Duration = Duration::from_secs(60);
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let key = shell.path("c/ledger-1/key.pem");
    std::fs::remove_file(&key).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &key, 0o600.into()).unwrap();
    let mut node = shell.start("node c/ledger-1");
    let _being_read = File::options().write(true).open(key).unwrap();
    let told = Instant::now();
    node.signal(Signal::TERM);
    while node.is_running() {
        assert!(told.elapsed() < 2 * MINUTE, "it is still running");
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(told.elapsed() >= MINUTE, "it was not stuck");
    assert_eq!(node.wait(), Some(1));
}

fn command(shell: &Shell, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rootbook"));
    command.args(line.split(' ')).current_dir(shell.path(""));
    command
}

/// The writer reads nothing until its own write fails, and its socket is full and does not block.
#[test]
fn a_stream_keeps_every_line_for_a_reader_that_is_behind() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let _up = shell.up();
    let (mut output, mut unread) = UnixStream::pair().unwrap();
    output.set_nonblocking(true).unwrap();
    while output.write(b" ").is_ok() {}
    let mut stream = command(&shell, "stream -c c --after 0")
        .stdin(Stdio::piped())
        .stdout(OwnedFd::from(output))
        .spawn()
        .unwrap();
    let mut input = stream.stdin.take().unwrap();
    let batches = r#"{"open": 1}
        {"close": 1, "rows": 0}
        {"open": 2}
        {"account": "kim", "asset": "BTC", "change": "-1"}
        {"close": 2, "rows": 1}"#;
    input.write_all(batches.as_bytes()).unwrap();
    eventually("it takes no more input", || input.write_all(b"\n").is_err());
    // Longer than a command that is ending waits for its reader.
    std::thread::sleep(Duration::from_millis(2500));
    let mut said = String::new();
    unread.read_to_string(&mut said).unwrap();
    let outcomes = said.trim().lines().map(|line| line.split_once(':').unwrap().0);
    assert_eq!(Vec::from_iter(outcomes), ["saved", "rejected"]);
    assert_eq!(stream.wait().unwrap().code(), Some(1));
}

#[test]
fn an_exit_code_that_tells_an_outcome_does_so_though_nothing_can_be_printed() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let _up = shell.up();
    shell.write("input", "{\"open\": 1}\n{\"close\": 1, \"rows\": 0}\n");
    shell.pipe("account,asset,change\n", "spool add s - --id 2").succeeds();
    let code = |line| {
        let input = File::open(shell.path("input")).unwrap();
        let full = File::options().write(true).open("/dev/full").unwrap();
        command(&shell, line).stdin(input).stdout(full).status().unwrap().code().unwrap()
    };
    let lines = ["stream -c c --after 0", "spool drain -c c s", "spool drain -c c nowhere --json"];
    assert_eq!(lines.map(code), [0, 0, 2]);
}
