//! A level server once said `stale` whenever a look at the anchor outlasted a round's 500 ms.

use super::*;

const BATCH: BatchNumber = BatchNumber(5);
const MS: Duration = Duration::from_millis(1);
const ROUND: Duration = Duration::from_millis(500);

async fn started(exposure: Exposure) -> Fixture {
    let (pipes, nodes) = (Arc::new(Pipes::default()), [(5, Answering); 3]);
    Fixture::exposed(&exposure, pipes, BATCH, &nodes, ROUND, WARM_EVERY).await
}

/// The nodes have measured `read`, and each look takes `look`.
fn set_anchor(fixture: &Fixture, read: Duration, look: Duration) {
    let allowance = Some(LookAllowance::for_reads_of(read));
    fixture.nodes.iter().for_each(|node| *node.anchor.lock() = (look, allowance));
}

/// Of a request every 10 ms for 20 s: each one's answer, and how long it took.
async fn answers(fixture: &Fixture) -> Vec<(Freshness, Duration)> {
    let ask = async |turn: u32| {
        sleep(turn * 10 * MS).await;
        let arrived = Instant::now();
        (fixture.checker.check().await, arrived.elapsed())
    };
    FuturesOrdered::from_iter((0..2_000).map(ask)).collect().await
}

#[tokio::test(start_paused = true)]
async fn a_server_that_has_given_up_learns_how_slow_the_anchor_is_and_is_fresh_again() {
    for (exposure, read) in [(Exposure::Loopback, 2000 * MS), (Exposure::BehindProxy, 1000 * MS)] {
        let fixture = started(exposure).await;
        set_anchor(&fixture, MS, read);
        assert!(answers(&fixture).await.iter().all(|(it, _)| *it == Freshness::Stale));
        set_anchor(&fixture, read, read);
        sleep(5000 * MS).await;
        assert!(answers(&fixture).await.iter().skip(500).all(|(it, _)| *it == fresh(BATCH)));
        assert!(fixture.checker.is_anchor_slow());
    }
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_as_long_as_a_balancer_or_a_client_would() {
    for (exposure, limit) in [(Exposure::BehindProxy, 1500 * MS), (Exposure::Loopback, 3000 * MS)] {
        for look in (600..4000).step_by(600).map(Duration::from_millis) {
            let fixture = started(exposure.clone()).await;
            set_anchor(&fixture, look, look);
            sleep(2 * WARM_EVERY).await;
            let longest = answers(&fixture).await.into_iter().map(|(_, took)| took).max();
            assert!(longest < Some(limit), "{longest:?}, with looks of {look:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_wait_is_longer_once_the_anchor_has_been_quick_or_the_look_is_in() {
    let stale_after = async |fixture: &Fixture| {
        let arrived = Instant::now();
        assert!(!fixture.checker.next_round().await.is_fresh());
        arrived.elapsed()
    };
    let fixture = started(Exposure::Loopback).await;
    set_anchor(&fixture, 1000 * MS, 100 * MS);
    fixture.set_all(BATCH + 9, Answering);
    sleep(2 * WARM_EVERY).await;
    assert!(stale_after(&fixture).await < ROUND + 200 * MS);

    let fixture = started(Exposure::Loopback).await;
    set_anchor(&fixture, 1000 * MS, 1000 * MS);
    sleep(2 * WARM_EVERY).await;
    set_anchor(&fixture, MS, LONG);
    sleep(5 * WARM_EVERY).await;
    assert!(stale_after(&fixture).await < ROUND + 100 * MS);
    assert!(!fixture.checker.is_anchor_slow());
}
