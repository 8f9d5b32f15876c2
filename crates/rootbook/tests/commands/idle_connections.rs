//! More callers than a node may have open files connect to its ports, and say nothing.

use std::net::TcpStream;

use rootbook_protocol::{BatchId, BatchNumber};

use crate::shell::{Shell, eventually, own_ports};

const FILES: usize = 1024;

fn hold(port: u16) -> Vec<TcpStream> {
    rootbook_node::raise_file_limit();
    (0..FILES + 100).map(|_| TcpStream::connect(("127.0.0.1", port)).unwrap()).collect()
}

/// A ledger node once exited with "a sync failed: Too many open files".
#[test]
fn they_leave_room_for_the_disk_for_members_and_for_users() {
    let port = own_ports();
    let flags = format!("--ledgers 1 --provers 1 --relays 0 --auditors 0 --base-port {port}");
    let shell = Shell::with_cluster(&flags);
    let (ledger, prover, users, probes) = (port, port + 1, port + 2, port + 10);
    shell.configure("prover-1", &format!("monitor.listen = '127.0.0.1:{probes}'"));
    let start = |name| shell.start_with_file_limit(FILES, &format!("node c/{name}"));
    let mut nodes = ["ledger-1", "prover-1"].map(start);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(0)));

    let _idle = [ledger, prover, users, probes].map(hold);
    for id in 1..=3 {
        assert_eq!(shell.submit(BatchId(id), "1001,BTC,1").json(0)["batch"], id);
    }
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(3)));
    eventually("a user gets a proof", || shell.run("prove -c c 1001 BTC").code == Some(0));
    assert!(nodes.iter_mut().all(|node| node.is_running()));
}
