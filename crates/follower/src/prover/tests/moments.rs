//! The batch that was in force at a time.

use rootbook_objects::{Faults, Reach};
use rootbook_store::{Command, Life, Run};

use super::*;

async fn moment(server: &ProofServer, time_ms: u64) -> Moment {
    server.moment(time_ms, Duration::ZERO).await.unwrap()
}

async fn next_header(server: &ProofServer, time_ms: u64) -> Header {
    match moment(server, time_ms).await {
        Moment::Settled { next } => next.header.header,
        other => panic!("{time_ms} is {other:?}"),
    }
}

#[tokio::test]
async fn every_time_gets_the_first_header_from_then_on_whether_recent_or_stored() {
    let mut ledger = Ledger::start().await;
    ledger.publish(140).await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    for asked in (time_ms(0) + 1..=time_ms(140)).filter(|ms| matches!(ms % 10, 9 | 0 | 1)) {
        let expected = ledger.headers.iter().find(|header| header.time_ms >= asked).unwrap();
        assert_eq!(next_header(&server, asked).await, *expected);
    }
    for early in [0, time_ms(0)] {
        let genesis = ledger.headers[0].into();
        assert_eq!(moment(&server, early).await, Moment::BeforeGenesis { genesis });
    }
    for late in [time_ms(140) + 1, u64::MAX] {
        let newest = ledger.headers[140].into();
        assert_eq!(moment(&server, late).await, Moment::Unsettled { newest });
    }
}

#[tokio::test]
async fn below_the_floor_only_a_held_batchs_time_is_settled() {
    let mut ledger = Ledger::start().await;
    ledger.publish(130).await;
    let signed = Vec::from_iter(ledger.headers[..20].iter().map(|header| header.sign(&key(0))));
    ledger.history.unfounded(slicing()).put_headers(&signed).await.unwrap();
    ledger.command(Command::Hold { batch: BatchNumber(5), term: None }).await;
    ledger.keep_from(20).await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    for (asked, next_kept) in [(time_ms(5), 5), (time_ms(6) + 1, 20), (time_ms(20), 20)] {
        let next_kept = ledger.headers[next_kept].into();
        assert_eq!(moment(&server, asked).await, Moment::Expired { next_kept });
    }
    for next in [6, 22] {
        assert_eq!(next_header(&server, time_ms(next)).await.batch, next);
    }
}

#[tokio::test]
async fn a_time_in_a_gap_is_called_that_and_no_list_reaches_over_it() {
    let mut ledger = Ledger::start().await;
    ledger.publish(130).await;
    let store = ledger.history.unfounded(slicing());
    store.derive_snapshot(Run::FROM_GENESIS, Life::Lasting, &ledger.headers[20]).await.unwrap();
    ledger.command(Command::NewRun { last: BatchNumber(8), base: BatchNumber(20) }).await;
    let Running { server, raw, .. } = Running::start(&ledger, patient()).await;
    let next_kept = ledger.headers[20].into();
    for lost in [time_ms(8) + 1, time_ms(20)] {
        assert_eq!(moment(&server, lost).await, Moment::InGap { next_kept });
    }
    for next in [8, 22] {
        assert_eq!(next_header(&server, time_ms(next)).await.batch, next);
    }
    let across = raw.post_json("/v1/changes", &json!({ "tags": [tag(1)], "from_batch": 4 }));
    assert_eq!(across.timeout(PATIENCE).bytes(0).await.unwrap_err().status().unwrap(), 410);
}

#[tokio::test]
async fn a_stale_server_calls_no_time_unsettled_and_a_silent_store_hides_only_old_ones() {
    let mut ledger = Ledger::start().await;
    ledger.publish(120).await;
    let mut settings = Settings { rounds: giving_up_after(100), ..patient() };
    settings.past.wait_ms = 200;
    let Running { server, .. } = Running::start(&ledger, settings).await;
    let reach = Reach::Away(Duration::from_secs(600));
    ledger.store.set_store_faults(Faults { reach, ..Faults::default() });
    ledger.switches.seals_are_down.store(true, SeqCst);
    for unknown in [time_ms(4), time_ms(200)] {
        let answer = server.moment(unknown, Duration::ZERO).await;
        assert!(matches!(answer, Err(FetchError::Unavailable(_))), "{answer:?}");
    }
    assert_eq!(next_header(&server, time_ms(100)).await.batch, 100);
}
