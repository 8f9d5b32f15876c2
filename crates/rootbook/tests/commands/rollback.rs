//! Every ledger node is put back to an old copy of its disk.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::shell::Shell;

const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];

/// Each `submit` is a new process, and once had no header to show.
#[test]
fn the_command_is_a_witness_when_no_follower_is_running() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 1");
    let data = |name| shell.path(&format!("c/{name}/data"));
    for name in LEDGERS {
        let copied = Command::new("cp").arg("-R").args([data(name), shell.path(name)]).status();
        assert!(copied.unwrap().success());
    }
    let up = shell.up();
    assert_eq!(shell.submit(1, "1001,BTC,1").json(0)["batch"], 1);
    up.stop(Signal::TERM);

    for name in LEDGERS {
        fs::remove_dir_all(data(name)).unwrap();
        fs::rename(shell.path(name), data(name)).unwrap();
    }
    let _nodes = LEDGERS.map(|name| shell.start(&format!("node c/{name}")));
    LEDGERS.iter().for_each(|name| shell.wait_for_node(name, "ready", Some(0)));
    let rows = "account,asset,change\n1002,BTC,1\n";
    let second = shell.pipe(rows, "submit -c c - --id 2 --timeout 5 --json");
    assert_eq!(second.json(2)["outcome"], "unknown");
}
