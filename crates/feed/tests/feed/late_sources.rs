//! A follower that reads more than one stream: beside a late source, or to catch up.

use std::time::Duration;

use rootbook_feed::*;
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;
use tokio::time::Instant;

use crate::following::{expect_batches, follow, worst_delay};
use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_source_that_hangs_or_slows_delays_no_batch_by_more_than_the_hedge() {
    let chain = Chain::new(BatchNumber(60));
    for (failure, hedge_ms) in [("hangs", 100), ("slows", 100), ("hangs", 0), ("slows", 0)] {
        let mut cluster = Cluster::new(2, 0);
        cluster.settings.client.hedge_ms = hedge_ms;
        let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
        let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
        let mut follower = follow(&cluster, &chain, BatchNumber(0));
        worst_delay([&home, &other], &mut follower, &chain, BatchNumber(1)..=BatchNumber(20)).await;
        assert_eq!(other.calls_to("stream"), 0, "nothing is fetched twice while all is well");

        if failure == "hangs" {
            home.conduct.lock().hang_at = Some(chain.batch(BatchNumber(21)).slices[2].clone());
        } else {
            home.conduct.lock().delay_per_chunk = Duration::from_millis(300);
        }
        let worst =
            worst_delay([&home, &other], &mut follower, &chain, BatchNumber(21)..=BatchNumber(60))
                .await;
        assert_eq!(worst <= Duration::from_millis(110), hedge_ms > 0, "it {failure}: {worst:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_second_stream_ends_once_the_first_is_on_time() {
    let (cluster, chain) = (Cluster::new(2, 0), Chain::new(BatchNumber(30)));
    let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(1)..=BatchNumber(20)).await;
    home.conduct.lock().delay_per_chunk = Duration::from_millis(30);
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(21)..=BatchNumber(21)).await;
    home.conduct.lock().delay_per_chunk = Duration::ZERO;
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(22)..=BatchNumber(24)).await;
    assert_eq!([&home, &other].map(|feed_server| feed_server.calls_to("stream")), [1, 1]);

    other.conduct.lock().hang_at = Some(chain.batch(BatchNumber(30)).slices[3].clone());
    let sent = [&home, &other].map(|feed_server| feed_server.conduct.lock().sent_bytes);
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(25)..=BatchNumber(30)).await;
    let [from_home, from_other] =
        [&home, &other].map(|feed_server| feed_server.conduct.lock().sent_bytes);
    // It is still probed for its head, which is under half of such a batch.
    assert!(from_other - sent[1] < (from_home - sent[0]) * 2 / 3);
    assert_eq!(follower.source().unwrap(), "ledger-1");
}

#[tokio::test(start_paused = true)]
async fn two_streams_never_make_one_batch_out_of_two_headers() {
    let (cluster, chain) = (Cluster::new(2, 0), Chain::new(BatchNumber(21)));
    let fork = chain.branch(BatchNumber(20), |header| header.id.0 += 1);
    let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(1)..=BatchNumber(20)).await;
    home.conduct.lock().hang_at = Some(chain.batch(BatchNumber(21)).slices[2].clone());
    home.kept.add(&chain, BatchNumber(21)..=BatchNumber(21)).await;
    other.kept.add(&fork, BatchNumber(21)..=BatchNumber(21)).await;
    let ended = soon(follower.next()).await;
    assert!(matches!(ended, Err(FeedError::Contradiction(Evidence::Fork(_)))));
}

#[tokio::test(start_paused = true)]
async fn an_auditor_far_behind_shares_its_slices_among_streams_until_it_is_level() {
    let chain = Chain::sized(BatchNumber(64), 5, 3);
    let mut times = Vec::new();
    for streams in [1, 8] {
        let mut cluster = Cluster::new(1, 0);
        (cluster.settings.client.catch_up_streams, cluster.settings.client.check_bytes) =
            (streams, 500);
        let feed_server =
            cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(60)).await;
        feed_server.conduct.lock().delay_per_chunk = Duration::from_millis(2);
        let (began, mut follower) = (Instant::now(), follow(&cluster, &chain, BatchNumber(0)));
        expect_batches(&mut follower, &chain, (1..=60).map(BatchNumber)).await;
        times.push(began.elapsed());

        feed_server.kept.add(&chain, BatchNumber(61)..=BatchNumber(64)).await;
        expect_batches(&mut follower, &chain, (61..=64).map(BatchNumber)).await;
        let calls = [feed_server.calls_to("slices=0-31"), feed_server.calls_to("stream")];
        assert_eq!(calls, if streams == 1 { [1, 1] } else { [2, 10] });
    }
    assert!(times[1] < times[0] / 3, "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn a_bad_slice_in_one_of_several_streams_is_fetched_elsewhere() {
    let (mut cluster, chain) = (Cluster::new(2, 0), Chain::sized(BatchNumber(60), 5, 3));
    cluster.settings.client.check_bytes = 500;
    let liar = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(60)).await;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(60)).await;
    let slices = chain.batch(BatchNumber(40)).slices;
    liar.conduct.lock().swap = Some((slices[14].clone(), slices[15].clone()));
    liar.conduct.lock().delay_per_chunk = Duration::from_millis(2);
    expect_batches(
        &mut follow(&cluster, &chain, BatchNumber(0)),
        &chain,
        (1..=60).map(BatchNumber),
    )
    .await;
    assert_eq!(other.calls_to("slices=12-15"), 1);
}

/// The first batch on a new connection took half a second over a round trip of 100 ms.
#[tokio::test(start_paused = true)]
async fn going_back_to_its_own_source_delays_no_batch() {
    let (mut cluster, chain) = (Cluster::new(2, 0), Chain::new(BatchNumber(40)));
    cluster.settings.client.hedge_ms = 0;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    pass_seconds(1).await;
    let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    home.conduct.lock().delay_per_chunk = Duration::from_millis(20);

    let mut batch = 1;
    while home.calls_to("stream") == 0 {
        let delay = worst_delay(
            [&home, &other],
            &mut follower,
            &chain,
            BatchNumber(batch)..=BatchNumber(batch),
        )
        .await;
        assert!(delay < Duration::from_millis(10), "batch {batch}: {delay:?}");
        batch += 1;
    }
    let mut next =
        async |batch| worst_delay([&home, &other], &mut follower, &chain, batch..=batch).await;
    assert!(
        next(BatchNumber(batch)).await < Duration::from_millis(10),
        "the old stream still brings it"
    );
    assert!(
        next(BatchNumber(batch + 1)).await > Duration::from_millis(100),
        "and then it is closed"
    );
}

/// One connection carried 33 MB a second over 100 ms. So at 700,000 changes a second an auditor fell 16
/// batches behind, caught up, and fell behind again.
#[tokio::test(start_paused = true)]
async fn an_auditor_keeps_several_streams_while_its_batches_are_too_large_for_one() {
    let (mut cluster, mut chain) = (Cluster::new(1, 0), Chain::sized(BatchNumber(40), 5, 3));
    chain.records_per_slice = 1;
    let chain = chain.grown_to(BatchNumber(110));
    cluster.settings.client.check_bytes = 300;
    let source = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    // One stream then takes 700 ms over a batch.
    source.conduct.lock().delay_per_chunk = Duration::from_millis(10);
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    let mut worst = async |batches: std::ops::RangeInclusive<u64>| {
        let batches = BatchNumber(*batches.start())..=BatchNumber(*batches.end());
        worst_delay([&source, &source], &mut follower, &chain, batches).await
    };
    assert!(worst(1..=10).await > Duration::from_millis(700));
    let later = worst(11..=40).await;
    assert!(later < Duration::from_millis(150), "{later:?}");
    assert_eq!(source.calls_to("stream"), 1 + 8);

    source.conduct.lock().delay_per_chunk = Duration::ZERO;
    worst(41..=100).await;
    assert_eq!(source.calls_to("slices=0-31"), 1);
    worst(101..=110).await;
    assert_eq!(source.calls_to("slices=0-31"), 2, "small batches have lasted");
}

#[tokio::test(start_paused = true)]
async fn one_of_several_streams_that_hangs_is_hedged_alone() {
    let (mut cluster, chain) = (Cluster::new(2, 0), Chain::sized(BatchNumber(30), 5, 3));
    cluster.settings.client.check_bytes = 200;
    let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(1)..=BatchNumber(25)).await;
    assert_eq!([home.calls_to("stream"), other.calls_to("stream")], [1 + 8, 0]);

    home.conduct.lock().hang_at = Some(chain.batch(BatchNumber(26)).slices[13].clone());
    let batches = BatchNumber(26)..=BatchNumber(26);
    let worst = worst_delay([&home, &other], &mut follower, &chain, batches).await;
    assert!(worst <= Duration::from_millis(110), "{worst:?}");
    assert_eq!([other.calls_to("slices=12-15"), other.calls_to("stream")], [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_follower_reads_ahead_by_bytes_and_blames_no_source_for_its_own_pause() {
    let (mut cluster, chain) = (Cluster::new(2, 0), Chain::sized(BatchNumber(60), 0, 1000));
    cluster.settings.client.check_bytes = 5000;
    let batches = BatchNumber(0)..=BatchNumber(60);
    let home = cluster.feed_server("ledger-1", &chain, batches.clone()).await;
    let other = cluster.feed_server("ledger-2", &chain, batches).await;
    let client = cluster.client("auditor-2", Sources::FeedServers);
    let mut follower = client.follow(chain.signed(BatchNumber(0)), Form::Blind, None);
    // A server hangs up after half a minute.
    pass_seconds(40).await;
    // It has room for 192 groups, and the connection's buffers take some more.
    let sent_kb = home.conduct.lock().sent_bytes / 1000;
    assert!((800..2000).contains(&sent_kb), "{sent_kb}");
    expect_batches(&mut follower, &chain, (1..=60).map(BatchNumber)).await;
    assert_eq!([home.calls_to("stream"), other.calls_to("stream")], [2, 0]);
}

/// One batch of half a second once passed for usual, and the next stall was hedged only after a second.
#[tokio::test(start_paused = true)]
async fn a_stall_does_not_put_off_the_hedge_against_the_next() {
    let (cluster, chain) = (Cluster::new(2, 0), Chain::new(BatchNumber(23)));
    let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    let mut worst = async |first, last| {
        let batches = BatchNumber(first)..=BatchNumber(last);
        worst_delay([&home, &other], &mut follower, &chain, batches).await
    };
    let slow_down = |ms| {
        for source in [&home, &other] {
            source.conduct.lock().delay_per_chunk = Duration::from_millis(ms);
        }
    };
    worst(1, 20).await;
    slow_down(40);
    assert!(worst(21, 21).await >= Duration::from_millis(400));
    slow_down(0);
    worst(22, 22).await;
    home.conduct.lock().hang_at = Some(chain.batch(BatchNumber(23)).slices[2].clone());
    let took = worst(23, 23).await;
    assert!(took <= Duration::from_millis(110), "{took:?}");
}

/// With every relay's link full, hedges and moves once had auditors receive twice what they replayed.
#[tokio::test(start_paused = true)]
async fn several_streams_that_are_all_too_slow_fetch_little_twice() {
    let (mut cluster, chain) = (Cluster::new(2, 0), Chain::sized(BatchNumber(70), 5, 40));
    cluster.settings.client.check_bytes = 2000;
    let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    let sent = || home.conduct.lock().sent_bytes + other.conduct.lock().sent_bytes;
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(1)..=BatchNumber(10)).await;
    let before = sent();
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(11)..=BatchNumber(20)).await;
    let usual = (sent() - before) / 10;

    // A stream then takes 600 ms over its share.
    for source in [&home, &other] {
        source.conduct.lock().delay_per_chunk = Duration::from_millis(60);
    }
    let before = sent();
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(21)..=BatchNumber(70)).await;
    let each = (sent() - before) / 50;
    assert!(each < usual * 5 / 4, "{each} against {usual}");
}
