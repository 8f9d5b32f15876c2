//! A proof and its attested header, in one call.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::reply;

use super::*;

#[tokio::test]
async fn a_check_is_the_proof_and_the_root_and_waits_for_what_the_trust_file_demands() {
    let mut ledger = Ledger::start().await;
    ledger.publish(3).await;
    let Running { raw, .. } = Running::start(&ledger, patient()).await;
    for (named, batch) in [(None, 3), (Some(BatchNumber(1)), 1)] {
        let request = request(named, 0..4);
        let check = raw.post("/v1/checks", request.encode()).timeout(PATIENCE).bytes(1 << 20);
        let (check, ()) = tokio::join!(check, async {
            sleep(Duration::from_millis(50)).await;
            ledger.cosign(batch).await;
        });
        let root = || raw.get(&format!("/v1/roots/{batch}?cosigners=1&wait_ms=10000"));
        let proof = raw.post("/v1/proofs", request.encode()).bytes(1 << 20).await.unwrap();
        let attested = root().header(header::ACCEPT, reply::BINARY).bytes(1 << 20).await.unwrap();
        ledger.trust.borrow().check(&Attested::decode(&attested).unwrap()).unwrap();
        assert_eq!(check.unwrap(), [proof, attested].concat());

        type Fields = serde_json::Map<String, Value>;
        let mut both: Fields = raw.post_json("/v1/proofs", &request).json().await.unwrap();
        both.extend(root().json::<Fields>().await.unwrap());
        assert_eq!(raw.post_json("/v1/checks", &request).json::<Fields>().await.unwrap(), both);
    }
}

#[tokio::test]
async fn a_stale_server_sends_a_check_of_a_later_batch_to_another() {
    let ledger = Ledger::start().await;
    let Running { server, .. } =
        Running::start(&ledger, Settings { rounds: giving_up_after(100), ..patient() }).await;
    let later = request(Some(BatchNumber(50)), [1]);
    let refusal = async || server.fetch_attested(&later, 0, Duration::ZERO).await.unwrap_err();
    eventually(async || matches!(refusal().await, FetchError::NotYet(_)).then_some(())).await;
    ledger.switches.seals_are_down.store(true, SeqCst);
    assert!(matches!(refusal().await, FetchError::Unavailable(why) if why.contains("is stale")));
}

#[tokio::test]
async fn checks_that_await_auditors_have_a_limit_and_keep_nobody_from_a_cosigned_root() {
    let mut ledger = Ledger::start().await;
    ledger.publish(1).await;
    ledger.cosign(0).await;
    let Running { server, .. } =
        Running::start(&ledger, Settings { root_waits_at_once: 2, ..patient() }).await;
    let older = request(Some(BatchNumber(0)), [1]);
    let cosigned = server.fetch_attested(&older, 1, PATIENCE).await.unwrap();

    let newest = request(None, [1]);
    let mut waits: FuturesUnordered<_> =
        (0..3).map(|_| server.fetch_attested(&newest, 1, PATIENCE)).collect();
    assert!(matches!(waits.next().await.unwrap(), Err(FetchError::Unavailable(_))));
    assert_eq!(server.fetch_attested(&older, 1, PATIENCE).await.unwrap(), cosigned);
    assert_eq!(server.root(older.batch, 1, PATIENCE).await.unwrap(), cosigned.attested);
}

/// A stop once cut such a request. It needs the follower and the cosignatures to go on too.
#[tokio::test(start_paused = true)]
async fn a_check_that_is_under_way_at_a_stop_gets_its_batch_and_cosignatures() {
    let mut ledger = Ledger::start().await;
    let running = Running::start(&ledger, patient()).await;
    let next = request(Some(BatchNumber(1)), [1]);
    let (checked, ()) = tokio::join!(running.server.fetch_attested(&next, 1, PATIENCE), async {
        sleep(Duration::from_millis(100)).await;
        running.shutdown.cancel();
        sleep(Duration::from_millis(100)).await;
        ledger.publish(1).await;
        ledger.cosign(1).await;
    });
    let AttestedAnswer { answer, attested } = checked.unwrap();
    check(&ledger, &answer, [1]);
    ledger.trust.borrow().check(&attested).unwrap();
    running.stop().await;
}

#[tokio::test(start_paused = true)]
async fn large_checks_that_await_auditors_have_a_limit_and_keep_no_large_request_out() {
    let mut ledger = Ledger::start().await;
    ledger.publish(1).await;
    ledger.cosign(0).await;
    let Running { server, .. } =
        Running::start(&ledger, Settings { large_requests_at_once: 1, ..patient() }).await;
    let older = request(Some(BatchNumber(0)), 0..1000);
    let cosigned = server.fetch_attested(&older, 1, PATIENCE).await.unwrap();

    let newest = request(None, 0..1000);
    let (awaited, ()) = tokio::join!(server.fetch_attested(&newest, 1, PATIENCE), async {
        sleep(Duration::from_secs(2)).await;
        check(&ledger, &server.fetch(&newest).await.unwrap(), 0..1000);
        assert_eq!(server.fetch_attested(&older, 1, PATIENCE).await.unwrap(), cosigned);
        let one_more = server.fetch_attested(&newest, 1, PATIENCE).await;
        assert!(matches!(one_more, Err(FetchError::Unavailable(_))));
        ledger.cosign(1).await;
    });
    ledger.trust.borrow().check(&awaited.unwrap().attested).unwrap();
}
