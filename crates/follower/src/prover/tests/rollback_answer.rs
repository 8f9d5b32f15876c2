//! What a proof server tells a ledger node that doubts its own disk.

use rootbook_feed::calls::newest_seen;
use rootbook_replica::ACCEPTED_FILE;
use rootbook_rpc::StatusCode;

use super::*;

/// "No header" would let a ledger on old disks go on, and sign batch 5 again.
#[tokio::test]
async fn a_server_that_has_not_read_its_headers_does_not_say_that_it_has_none() {
    let (mut ledger, disk) = (Ledger::start().await, MemoryDisk::new());
    ledger.publish(5).await;
    let first = Running::spawn(&ledger, disk.clone(), patient());
    eventually(async || first.server.ready().await.ok()).await;
    first.stop().await;

    // Both copies of the newest.
    disk.set_unreadable(ACCEPTED_FILE, Some(5 * 512));
    disk.flip_bit(ACCEPTED_FILE, 8 * (128 + 5) * 512);
    let rolled_back = Ledger::start().await;
    let _running = Running::spawn(&rolled_back, disk.clone(), patient());
    let witness = transport(&rolled_back.network, "ledger-1").peer("prover-1");
    eventually(async || witness.get("/v1/status").send().await.ok()).await;
    let early = newest_seen(&witness, PATIENCE).await.map_err(|error| error.status());
    assert_eq!(early.unwrap_err(), Some(StatusCode::SERVICE_UNAVAILABLE));

    disk.set_unreadable(ACCEPTED_FILE, None);
    let seen = eventually(async || newest_seen(&witness, PATIENCE).await.ok()).await;
    assert_eq!(seen.newest.map(|signed| signed.header), Some(ledger.headers[5]));
}
