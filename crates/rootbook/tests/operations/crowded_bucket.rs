//! Users' proofs beside roots, on a bucket as it runs in production.

use rootbook_objects::S3Server;

use crate::shell::{Shell, own_ports};

/// Each proof once had every ledger node read the slot that the leader was creating. A MinIO of several
/// servers then let no write through for as long as users asked, which one server does not show.
#[test]
fn roots_go_on_beside_proofs_on_a_minio_of_four() {
    let Some(server) = S3Server::start_four_in_own_network() else { return };
    let mut shell = Shell::new();
    shell.set_variables(server.variables());
    let cluster = "--entries 3000 --ledgers 5 --provers 2 --relays 1 --auditors 1";
    let place = format!("--store {} --base-port {}", server.location("books"), own_ports());
    let load = "--seconds 12 --changes 100 --proof-rate 1000";
    let report = shell.run(&format!("bench cluster --json {cluster} {place} {load}")).json(0);

    let number = |field: &str| report[field].as_f64().unwrap_or_else(|| panic!("{report}"));
    assert_eq!([number("batches"), number("wrong")], [24.0, 0.0], "{report}");
    // Roots that wait for the users to leave take half of the run.
    assert!(number("published_p50_ms") < 3000.0, "{report}");
    assert!(number("stale_proofs") < number("proofs") / 2.0, "{report}");
}
