//! Checks while the auditors or the ledger are silent.

use super::*;

async fn cosigned(raw: &Peer, query: &str) -> Value {
    let call = raw.post_json(&format!("/v1/checks?cosigned=true&{query}"), &request(None, 0..4));
    call.timeout(PATIENCE).json().await.unwrap()
}

fn place(answer: &Value) -> Value {
    json!([answer["batch"], answer["behind"], answer["stale"]])
}

#[tokio::test]
async fn the_newest_cosigned_root_says_how_far_behind_it_is() {
    let mut ledger = Ledger::start().await;
    ledger.publish(5).await;
    let Running { raw, server, .. } = Running::start(&ledger, patient()).await;
    let bare = cosigned(&raw, "").await;
    assert_eq!((place(&bare), &bare["cosignatures"]), (json!([5, 0, false]), &json!([])));

    for (batch, expected) in [(1, json!([1, 4, true])), (4, json!([4, 1, true])), (5, place(&bare))]
    {
        ledger.cosign(batch).await;
        server.root(Some(BatchNumber(batch as u64)), 1, PATIENCE).await.unwrap();
        for query in ["", "wait_ms=50", "cosigners=1"] {
            assert_eq!(place(&cosigned(&raw, query).await), expected, "{query}");
        }
        let found = server.fetch_cosigned(&request(None, 0..4), None).await.unwrap();
        assert_eq!(found.behind, 5 - batch as u64);
        check(&ledger, &found.checked.answer, 0..4);
        ledger.trust.borrow().check(&found.checked.attested).unwrap();
    }
    let both = raw.post_json("/v1/checks?cosigned=true", &request(Some(BatchNumber(1)), [1]));
    assert_eq!(both.bytes(0).await.unwrap_err().status().unwrap(), 400);
}

/// It once went by the ordinary rule, which allows two batches, and counted none after a wait.
#[tokio::test]
async fn it_is_stale_whenever_a_later_root_exists() {
    let mut ledger = Ledger::start().await;
    ledger.cosign(0).await;
    let settings = Settings { root_waits_at_once: 1, ..patient() };
    let Running { raw, server, .. } = Running::start(&ledger, settings).await;
    server.root(Some(BatchNumber(0)), 1, PATIENCE).await.unwrap();
    ledger.switches.seals_ahead.store(1, SeqCst);
    let answer = cosigned(&raw, "").await;
    assert_eq!((place(&answer), &answer["was_newest"]), (json!([0, 0, true]), &json!(false)));

    ledger.switches.seals_ahead.store(0, SeqCst);
    ledger.publish(1).await;
    // Once one of them has found no room to wait, the other is waiting.
    let asking = (0..2).map(|_| cosigned(&raw, "catch_up=true&wait_ms=10000"));
    eventually(async || server.root(Some(BatchNumber(1)), 0, Duration::ZERO).await.ok()).await;
    let mut answers = futures::stream::FuturesUnordered::from_iter(asking);
    futures::StreamExt::next(&mut answers).await;
    ledger.publish(3).await;
    eventually(async || server.fetch(&request(Some(BatchNumber(4)), [1])).await.ok()).await;
    ledger.cosign(1).await;
    let answer = futures::StreamExt::next(&mut answers).await.unwrap();
    assert_eq!((place(&answer), &answer["was_newest"]), (json!([1, 3, true]), &json!(true)));
}

/// Once that root had left the latest, there was no balance to be had, or only an old pin's.
#[tokio::test]
async fn the_newest_cosigned_root_is_given_however_long_the_auditors_are_away() {
    let mut ledger = Ledger::start().await;
    ledger.publish(130).await;
    let header = &ledger.headers[7];
    let last = Cosignature::new(header, Form::Open, slicing().all(), BatchNumber(0), &key(100));
    ledger.history.unfounded(slicing()).put_cosignatures(&[last]).await.unwrap();
    *ledger.switches.uncosigned.lock() = vec![2, 4, 8, 30];
    let Running { raw, server, .. } = Running::start(&ledger, patient()).await;
    for query in ["", "cosigners=1", "wait_ms=600"] {
        assert_eq!(place(&cosigned(&raw, query).await), json!([7, 123, true]), "{query}");
    }
    let found = server.fetch_cosigned(&request(None, 0..4), None).await.unwrap();
    check(&ledger, &found.checked.answer, 0..4);
    ledger.trust.borrow().check(&found.checked.attested).unwrap();
}

#[tokio::test]
async fn it_waits_for_the_newest_root_unless_there_is_no_room_to_wait() {
    let mut ledger = Ledger::start().await;
    ledger.publish(1).await;
    ledger.cosign(0).await;
    let Running { raw, server, .. } =
        Running::start(&ledger, Settings { root_waits_at_once: 1, ..patient() }).await;
    eventually(async || server.root(Some(BatchNumber(0)), 1, PATIENCE).await.ok()).await;
    let asking = (0..2).map(|_| cosigned(&raw, "wait_ms=10000"));
    let mut answers = futures::stream::FuturesUnordered::from_iter(asking);
    let mut next = async || place(&futures::StreamExt::next(&mut answers).await.unwrap());
    assert_eq!(next().await, json!([0, 1, true]));
    ledger.cosign(1).await;
    assert_eq!(next().await, json!([1, 0, false]));
}

#[tokio::test]
async fn a_client_falls_back_after_its_wait_and_says_so() {
    let mut ledger = Ledger::start().await;
    ledger.publish(3).await;
    ledger.cosign(2).await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    server.root(Some(BatchNumber(2)), 1, PATIENCE).await.unwrap();
    let trust = Trust::clone(&ledger.trust.borrow());
    let client = ProofClient::new(vec![server], trust).with_patience(Duration::from_millis(50));
    let credential = Credential::issue(LEDGER, &SECRET, account(1), &key(0));
    let (proven, behind) = client.prove_newest(&credential, &[asset()]).await.unwrap();
    assert_eq!((proven.receipt.batch, proven.receipt.stale), (BatchNumber(2), true));
    assert_eq!(proven.statements[0].holding, balance(1, BatchNumber(2)).into());
    assert_eq!(behind.unwrap().batches, 1);
    client.prove(&credential, asset(), Some(BatchNumber(3))).await.unwrap_err();
}

/// Each once waited out a failing round, and a crowd of them filled the server.
#[tokio::test]
async fn once_the_ledger_is_known_to_be_silent_no_check_waits_for_a_round() {
    let ledger = Ledger::start().await;
    let Running { server, .. } =
        Running::start(&ledger, Settings { rounds: giving_up_after(1_000), ..patient() }).await;
    ledger.switches.seals_are_down.store(true, SeqCst);
    let newest = request(None, [1]);
    let mut quick_in_a_row = 0;
    eventually(async || {
        let asked = tokio::time::Instant::now();
        assert!(server.fetch_caught_up(&newest).await.unwrap().stale);
        let is_quick = asked.elapsed() < Duration::from_millis(500);
        quick_in_a_row = if is_quick { quick_in_a_row + 1 } else { 0 };
        (quick_in_a_row == 5).then_some(())
    })
    .await;
    ledger.switches.seals_are_down.store(false, SeqCst);
    eventually(async || (!server.fetch_caught_up(&newest).await.unwrap().stale).then_some(()))
        .await;
}
