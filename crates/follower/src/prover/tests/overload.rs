//! More than the limits allow is refused at once, and delays no batch.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_io::Network;
use rootbook_protocol::BatchNumber;
use tokio::io::AsyncWriteExt;

use super::*;

#[tokio::test]
async fn a_flood_is_refused_past_the_limit_while_batches_go_on() {
    let mut ledger = Ledger::start().await;
    let Running { server, .. } =
        Running::start(&ledger, Settings { requests_at_once: 10, ..patient() }).await;
    // Nothing is answered until batch 3 comes, so exactly the limit gets in.
    let request = request(Some(BatchNumber(3)), [1]);
    let mut flood: FuturesUnordered<_> = (0..100).map(|_| server.fetch(&request)).collect();
    for _ in 0..90 {
        let refused = flood.next().await.unwrap().unwrap_err();
        assert!(matches!(&refused, FetchError::Unavailable(why) if why.contains("limit of 10")));
    }
    ledger.publish(3).await;
    while let Some(answer) = flood.next().await {
        check(&ledger, &answer.unwrap(), [1]);
    }
    server.fetch(&request).await.unwrap();
}

#[tokio::test]
async fn those_who_wait_for_a_slow_anchor_leave_half_of_the_places_to_others() {
    let ledger = Ledger::start().await;
    let rounds = giving_up_after(6_000);
    let Running { server, .. } =
        Running::start(&ledger, Settings { requests_at_once: 10, rounds, ..patient() }).await;
    ledger.switches.anchor_is_slow.send_replace(true);
    let waiting = Vec::from_iter((0..5).map(|_| {
        let server = server.clone();
        tokio::spawn(async move { server.fetch(&request(None, [1])).await.unwrap() })
    }));
    let request = request(None, [1]);
    eventually(async || {
        timeout(Duration::from_millis(300), server.fetch(&request)).await.ok()?.ok()
    })
    .await;
    for _ in 0..20 {
        let answer = server.fetch(&request).await.unwrap();
        check(&ledger, &answer, [1]);
        assert!(answer.stale);
    }
    ledger.switches.anchor_is_slow.send_replace(false);
    for answer in waiting {
        assert!(!answer.await.unwrap().stale);
    }
}

#[tokio::test]
async fn waits_for_roots_have_a_limit_of_their_own_and_end_with_their_callers() {
    let ledger = Ledger::start().await;
    let Running { server, .. } =
        Running::start(&ledger, Settings { root_waits_at_once: 2, ..patient() }).await;
    let mut waits: FuturesUnordered<_> = (0..3).map(|_| server.root(None, 1, PATIENCE)).collect();
    assert!(matches!(waits.next().await.unwrap(), Err(FetchError::Unavailable(_))));
    server.fetch(&request(None, [1])).await.unwrap();
    server.root(None, 0, Duration::ZERO).await.unwrap();
    drop(waits);
    eventually(async || server.root(None, 0, PATIENCE).await.ok()).await;
}

#[tokio::test]
async fn a_user_who_stops_reading_blocks_nobody_and_is_dropped() {
    let mut ledger = Ledger::start().await;
    let mut settings = Settings { large_requests_at_once: 1, ..patient() };
    settings.limits.stall_timeout_ms = 500;
    let Running { server, .. } = Running::start(&ledger, settings).await;
    let large = request(None, 0..1000);
    let body = serde_json::to_string(&large).unwrap();
    let message =
        format!("POST /v1/proofs HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let mut deaf = ledger.network.connect("localhost:80").await.unwrap();
    let sending =
        tokio::spawn(async move { while deaf.write_all(message.as_bytes()).await.is_ok() {} });

    ledger.publish(1).await;
    check(&ledger, &server.fetch(&request(Some(BatchNumber(1)), [1])).await.unwrap(), [1]);
    timeout(PATIENCE, sending).await.unwrap().unwrap();
    check(&ledger, &eventually(async || server.fetch(&large).await.ok()).await, 0..1000);
}

/// Every request of over 30 assets once took as much room as one of a thousand.
#[tokio::test]
async fn large_requests_are_limited_by_their_size() {
    let mut ledger = Ledger::start().await;
    let Running { server, .. } =
        Running::start(&ledger, Settings { large_requests_at_once: 2, ..patient() }).await;
    let request = request(Some(BatchNumber(1)), 0..100);
    let mut flood: FuturesUnordered<_> = (0..25).map(|_| server.fetch(&request)).collect();
    for _ in 0..5 {
        assert!(matches!(flood.next().await.unwrap(), Err(FetchError::Unavailable(_))));
    }
    ledger.publish(1).await;
    while let Some(answer) = flood.next().await {
        check(&ledger, &answer.unwrap(), 0..100);
    }
}
