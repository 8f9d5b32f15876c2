//! `can-stop` counts no relay that has little room left.

use crate::shell::{Shell, eventually};

/// While the ledger is idle, no write fails, and such a relay is ready.
#[test]
fn a_relay_whose_disk_is_nearly_full_is_no_spare() {
    let shell =
        Shell::with_cluster("--ledgers 1 --provers 1 --relays 2 --auditors 1 --slice-bits 2");
    let _roomy =
        ["ledger-1", "prover-1", "relay-1"].map(|name| shell.start(&format!("node c/{name}")));
    std::fs::create_dir_all(shell.path("c/relay-2/data")).unwrap();
    let _cramped = shell.start_on_small_disk("node c/relay-2", "c/relay-2/data", 64 << 20);
    eventually("it is refused", || {
        shell.run("can-stop -c c relay-1").stdout.contains("the disk of relay-2 is nearly full")
    });
    shell.run("can-stop -c c relay-2 --wait 60").succeeds();
}
