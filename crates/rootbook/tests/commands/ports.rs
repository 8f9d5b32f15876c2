//! Ports that no other test takes.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tokio::net::TcpSocket;

/// Above the ports that `init` picks, as it does for the clients' tests beside these, and below
/// those that outgoing connections get.
const FIRST: u16 = 20_000;
const RUNS: u32 = 600;
const RUN: u16 = 20;

/// The first of a run of free ports that no other test here gets. Left to `init`, two tests can
/// pick the same ports before either has started a node, or while a node is down.
pub fn own_ports() -> u16 {
    static TAKEN: AtomicU32 = AtomicU32::new(0);
    let next = || {
        let taken = TAKEN.fetch_add(1, Relaxed);
        assert!(taken < RUNS, "every run of ports has been given out");
        FIRST + ((std::process::id() * 97 + taken) % RUNS) as u16 * RUN
    };
    // It never listens, since a child that another test is starting would then hold the port.
    let is_free = |port| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], port).into()).is_ok()
    };
    std::iter::repeat_with(next).find(|&first| (first..first + RUN).all(is_free)).unwrap()
}
