//! Every build once called itself 0.3.0.

use std::process::Command;

use rootbook_protocol::BatchNumber;
use serde_json::Value;

use crate::shell::Shell;

#[test]
fn the_command_and_each_running_node_name_their_release_and_commit() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 2");
    let printed = shell.run("--version").succeeds();
    let version = printed.trim().strip_prefix("rootbook ").unwrap();
    assert!(version.starts_with(concat!(env!("CARGO_PKG_VERSION"), " (")), "{version}");
    let head = Command::new("git").args(["--git-dir", "../../.git", "rev-parse", "HEAD"]).output();
    if let Some(head) = head.ok().filter(|head| head.status.success()) {
        assert!(version.contains(str::from_utf8(&head.stdout[..8]).unwrap()), "{version}");
    }

    let running = ["ledger-1", "relay-1", "prover-1", "auditor-1"];
    let _nodes = running.map(|name| shell.start(&format!("node c/{name}")));
    for name in running {
        shell.wait_for_node(name, "ready", Some(BatchNumber(0)));
    }
    for node in shell.run("status -c c --json").json(0)["nodes"].as_array().unwrap() {
        let is_running = running.iter().any(|name| node["name"] == *name);
        assert_eq!(node["version"], Value::from(is_running.then_some(version)), "{node}");
    }
    assert_eq!(shell.run("status -c c").succeeds().matches(version).count(), running.len());
}
