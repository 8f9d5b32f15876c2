//! Signed lists of changes.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_objects::{Faults, Reach};

use super::*;

async fn ask(running: &Running, body: Value) -> Result<Value, u16> {
    let call = running.raw.post_json("/v1/changes", &body).timeout(PATIENCE);
    call.json().await.map_err(|error| error.status().unwrap().as_u16())
}

#[tokio::test]
async fn a_list_has_every_change_between_its_ends_and_is_signed_for_them() {
    let mut ledger = Ledger::start().await;
    ledger.publish(130).await;
    let running = Running::start(&ledger, patient()).await;
    let tags = [tag(7), tag(2)];
    for (mut asked, first, last) in [
        (json!({ "from_ms": time_ms(4), "to_ms": time_ms(120) + 1 }), 3, 121),
        (json!({ "from_batch": 0, "to_batch": 9 }), 0, 9),
        (json!({ "from_batch": 126 }), 126, 130),
        (json!({ "from_batch": 130 }), 130, 130),
    ] {
        let change = |batch| Change {
            batch: BatchNumber(batch),
            id: BatchId(batch),
            time_ms: time_ms(batch),
            asset: asset(),
            balance: balance(2, BatchNumber(batch)),
        };
        let changes = Vec::from_iter((first + 1..=last).map(change));
        let opening = [7, 2].map(|account| balance(account, BatchNumber(first)));
        let mut list = ChangeList::default();
        changes.iter().for_each(|change| list.push(change).unwrap());
        let period = Period {
            opening: ledger.headers[first as usize],
            closing: ledger.headers[last as usize],
            from_ms: asked["from_ms"].as_u64(),
            to_ms: asked["to_ms"].as_u64(),
        };

        asked["tags"] = json!(tags);
        let answer = ask(&running, asked).await.unwrap();
        assert_eq!([&answer["from_batch"], &answer["to_batch"]], [first, last]);
        assert_eq!([&answer["balances"], &answer["changes"]], [&json!(opening), &json!(changes)]);
        let signature: ListSignature = answer["signature"].as_str().unwrap().parse().unwrap();
        assert_eq!(signature.subject, period.subject(tags.into_iter().zip(opening), &list));
    }
}

#[tokio::test]
async fn what_cannot_be_listed_or_signed_is_refused() {
    let mut ledger = Ledger::start().await;
    ledger.publish(130).await;
    ledger.keep_from(10).await;
    let running = Running::start(&ledger, patient()).await;
    let tags = [tag(1)];
    ledger.switches.seals_are_down.store(true, SeqCst);
    assert_eq!(ask(&running, json!({ "tags": tags, "from_batch": 20 })).await, Err(503));
    ledger.switches.seals_are_down.store(false, SeqCst);
    for (asked, status) in [
        (json!({ "tags": tags }), 400),
        (json!({ "tags": [], "from_batch": 20 }), 400),
        (json!({ "tags": [tag(1), tag(1)], "from_batch": 20 }), 400),
        (json!({ "tags": [tag(1), tag(2)], "from_batch": 20 }), 400),
        (json!({ "tags": tags, "from_batch": 20, "from_ms": time_ms(20) }), 400),
        (json!({ "tags": tags, "from_batch": 20, "to_batch": 19 }), 400),
        (json!({ "tags": tags, "from_ms": time_ms(20) + 2, "to_ms": time_ms(20) + 1 }), 400),
        (json!({ "tags": tags, "from_batch": 9 }), 410),
        (json!({ "tags": tags, "from_ms": time_ms(4) }), 410),
        (json!({ "tags": request(None, 0..257).tags, "from_batch": 20 }), 413),
    ] {
        assert_eq!(ask(&running, asked.clone()).await, Err(status), "{asked}");
    }
}

/// A server that was resumed once ended the list at its own newest batch.
#[tokio::test]
async fn a_server_that_is_behind_lists_only_a_period_whose_end_is_named() {
    let mut ledger = Ledger::start().await;
    ledger.publish(9).await;
    let settings = Settings { rounds: giving_up_after(100), batch_wait_ms: 50, ..patient() };
    let running = Running::start(&ledger, settings).await;
    ledger.switches.seals_ahead.store(3, SeqCst);
    let mut asked = json!({ "tags": [tag(1)], "from_batch": 2 });
    assert_eq!(ask(&running, asked.clone()).await, Err(503));
    asked["to_batch"] = json!(9);
    assert_eq!(ask(&running, asked).await.unwrap()["to_batch"], 9);
}

#[tokio::test]
async fn a_crowd_that_waits_for_lists_is_limited_and_keeps_no_recent_proof_waiting() {
    let mut ledger = Ledger::start().await;
    ledger.publish(110).await;
    let mut settings = patient();
    settings.past.wait_ms = 600_000;
    let running = Running::start(&ledger, settings).await;
    let reach = Reach::Away(Duration::from_secs(600));
    ledger.store.set_store_faults(Faults { reach, ..Faults::default() });
    let asked = json!({ "tags": [tag(1)], "from_ms": time_ms(4) });
    let mut crowd = FuturesUnordered::from_iter((0..40).map(|_| ask(&running, asked.clone())));
    for _beyond_the_limit in 0..8 {
        assert_eq!(crowd.next().await.unwrap(), Err(503));
    }
    check(&ledger, &running.server.fetch(&request(None, 0..99)).await.unwrap(), 0..99);
}
