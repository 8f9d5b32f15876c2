//! Requests that are made together each get their own answer, or their own refusal.

use futures::future::join_all;
use rootbook_protocol::BatchNumber;

use super::*;

#[tokio::test]
async fn a_mixed_crowd_is_answered_as_each_would_be_alone() {
    let mut ledger = Ledger::start().await;
    ledger.publish(110).await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    let ask = async |number: u64| {
        let batch = (!number.is_multiple_of(3)).then_some(number % 111);
        let accounts = number..number + [1, 1, 2, 16, 17][number as usize % 5];
        match server.fetch(&request(batch.map(BatchNumber), accounts.clone())).await {
            Ok(answer) => {
                assert_eq!(
                    (answer.batch, answer.stale),
                    (BatchNumber(batch.unwrap_or(110)), false)
                );
                check(&ledger, &answer, accounts);
            }
            Err(FetchError::TooOld(_)) => assert!(batch.unwrap() <= 10),
            Err(error) => panic!("{error}"),
        }
    };
    join_all((0..300).map(ask)).await;
}

#[tokio::test]
async fn a_flipped_bit_spoils_a_list_only_if_it_spoils_one_of_its_tags_alone() {
    let mut ledger = Ledger::start().await;
    ledger.publish(3).await;
    let reader = bare_follower(&ledger);
    let pinned = eventually(async || reader.pin(BatchNumber(3)).ok()).await;

    reader.flip_bit(&tag(7).path(), 1, 77);
    let tags = request(None, 0..ACCOUNTS).tags;
    let holds = |list: &[Tag]| {
        let numbers = list.iter().map(|it| tags.iter().position(|tag| tag == it).unwrap() as u64);
        proving::prove(&pinned, list).map(|proved| check(&ledger, &proved.answer, numbers)).is_ok()
    };
    assert!(tags.chunks(1).any(holds) && !tags.chunks(1).all(holds));
    for list in tags.chunks(3).chain(tags.chunks(50)) {
        assert!(holds(list) || !list.chunks(1).all(holds));
    }
}

#[test]
fn rounds_slow_down_only_for_a_busy_server() {
    let period_us = |requests| RoundSettings::default().period(1, requests).as_micros();
    assert_eq!([1, 2, 3, u32::MAX].map(period_us), [100, 2_000, 4_000, 4_000]);
}
