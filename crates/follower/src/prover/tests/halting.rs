//! A proof server whose ledger has signed a contradiction.

use rootbook_protocol::BatchNumber;

use super::*;

#[tokio::test]
async fn a_halted_server_proves_its_last_sound_root_as_stale_and_stays_halted() {
    let (mut ledger, disk) = (Ledger::start().await, MemoryDisk::new());
    ledger.publish(3).await;
    let running = Running::spawn(&ledger, disk.clone(), patient());
    eventually(async || running.server.ready().await.ok()).await;
    let operator = transport(&ledger.network, "ledger-1").peer("prover-1");
    let halted = async || {
        let status: NodeStatus = operator.get("/v1/status").json().await.ok()?;
        (status.state == State::Halted).then_some(status)
    };

    // One batch behind would be fresh, so only the halt can make these answers stale.
    ledger.publish_false_totals().await;
    let status = eventually(halted).await;
    assert!(status.batch == Some(BatchNumber(3)) && status.detail.unwrap().starts_with("batch 4"));
    for batch in [None, Some(2)] {
        let answer = running.server.fetch(&request(batch.map(BatchNumber), 0..4)).await.unwrap();
        assert_eq!((answer.batch, answer.stale), (BatchNumber(batch.unwrap_or(3)), true));
        check(&ledger, &answer, 0..4);
    }
    let forged = running.server.fetch(&request(Some(BatchNumber(4)), [1])).await;
    assert!(matches!(forged, Err(FetchError::Unavailable(it)) if it.contains("not here yet")));
    assert!(running.server.ready().await.unwrap_err().to_string().contains("halted"));
    running.stop().await;

    let Running { server, .. } = Running::spawn(&ledger, disk.power_cut(1), patient());
    eventually(halted).await;
    for batch in [None, Some(2), Some(0)] {
        let request = request(batch.map(BatchNumber), 0..4);
        let answer = eventually(async || server.fetch(&request).await.ok()).await;
        assert_eq!((answer.batch, answer.stale), (BatchNumber(batch.unwrap_or(3)), true));
        check(&ledger, &answer, 0..4);
    }
    assert_eq!(
        server.root(None, 0, Duration::ZERO).await.unwrap().header.header,
        ledger.headers[3]
    );
    let forged = server.fetch(&request(Some(BatchNumber(4)), [1])).await;
    assert!(matches!(forged, Err(FetchError::Unavailable(it)) if it.contains("not here yet")));
    assert!(server.ready().await.unwrap_err().to_string().contains("halted"));
}
