//! A ledger node is restarted again and again, with few batches in between.

use std::fs;

use rootbook_protocol::BatchId;
use rustix::process::Signal;

use crate::shell::{Shell, eventually};

const FILE_BYTES: u64 = 1 << 20;

/// Each start once left a file at its full size, and began anew to count what the log keeps.
#[test]
fn the_log_stays_within_its_settings() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let log = format!("log_kept_entries = 20\nconsensus.file_bytes = {FILE_BYTES}");
    shell.configure("ledger-1", &format!("[settings]\ncheckpoint_ms = 20\n{log}"));
    let sizes = || {
        let entries = fs::read_dir(shell.path("c/ledger-1/data/raft")).unwrap();
        Vec::from_iter(entries.flat_map(|entry| entry?.metadata()).map(|file| file.len()))
    };
    let mut ids = 1..;
    for _ in 0..20 {
        let node = shell.start("node c/ledger-1 --log warn");
        shell.wait_for_node("ledger-1", "ready", None);
        ids.by_ref().take(2).for_each(|id| drop(shell.submit(BatchId(id), "1001,BTC,1").json(0)));
        node.stop(Signal::TERM);
        // The file being written, the next, and a little for each earlier start.
        assert!(sizes().iter().sum::<u64>() < 3 * FILE_BYTES, "{:?}", sizes());
    }
    let _node = shell.start("node c/ledger-1 --log warn");
    eventually("the files of early starts are gone", || sizes().len() < 16);
}
