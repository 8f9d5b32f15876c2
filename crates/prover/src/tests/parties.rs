//! Requests that are answered together each get their own answer, or their own refusal.

use futures::future::join_all;

use super::*;

#[tokio::test]
async fn a_mixed_crowd_is_answered_as_each_would_be_alone() {
    let mut ledger = Ledger::start().await;
    ledger.publish(110).await;
    let Running { server, .. } = Running::start_alone(&ledger).await;
    let ask = async |number: u64| {
        let batch = (!number.is_multiple_of(3)).then_some(number % 111);
        let accounts = number..number + [1, 1, 2, 16, 17][number as usize % 5];
        match server.fetch(&request(batch, accounts.clone())).await {
            Ok(answer) => {
                assert_eq!((answer.batch, answer.stale), (batch.unwrap_or(110), false));
                check(&ledger, &answer, accounts);
            }
            Err(FetchError::TooOld(_)) => assert!(batch.unwrap() <= 10),
            Err(error) => panic!("{error}"),
        }
    };
    join_all((0..300).map(ask)).await;
}

#[tokio::test]
async fn a_flipped_bit_spoils_only_the_proofs_that_it_would_spoil_alone() {
    let mut ledger = Ledger::start().await;
    ledger.publish(3).await;
    let reader = bare_follower(&ledger);
    let pinned = eventually(async || reader.pin(3).ok()).await;

    reader.flip_bit(&tag(7).path(), 1, 77);
    let tags = request(None, 0..ACCOUNTS).tags;
    let wanted: Vec<_> = tags.chunks(1).chain(tags.chunks(3)).map(|tags| (&pinned, tags)).collect();
    let together = proving::prove_together(&wanted);
    assert!(together.contains(&None) && together.iter().any(Option::is_some));
    for (answer, (_, tags)) in together.into_iter().zip(wanted) {
        assert_eq!(answer, proving::prove(&reader, &pinned, tags).ok().map(|alone| alone.answer));
    }
}

#[test]
fn rounds_slow_down_only_for_a_busy_server() {
    let period_us = |requests| RoundSettings::default().period(1, requests).as_micros();
    assert_eq!([1, 5, 25, 50, u32::MAX].map(period_us), [100, 100, 500, 1_000, 1_000]);
}
