//! A follower against sources that fail, lag and lie. `auditor-1` starts on the first of them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rootbook_feed::*;
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;
use tokio::time::{Instant, sleep_until, timeout};

use crate::support::*;

pub async fn expect_batches(
    follower: &mut Follower,
    chain: &Chain,
    batches: impl Iterator<Item = BatchNumber>,
) {
    for batch in batches {
        chain.assert_has(batch, &soon(follower.next()).await.unwrap());
    }
}

async fn expect_fault(cluster: &Cluster, follower: &mut Follower) -> Finding {
    let Err(FeedError::Contradiction(evidence)) = soon(follower.next()).await else {
        panic!("the contradiction went unnoticed");
    };
    evidence.check(&cluster.trust.borrow().keyring()).unwrap()
}

pub fn follow(cluster: &Cluster, chain: &Chain, after: BatchNumber) -> Follower {
    cluster.client("auditor-1", Sources::FeedServers).follow(chain.signed(after), Form::Open, None)
}

#[tokio::test(start_paused = true)]
async fn old_and_new_batches_arrive_in_each_form_and_range_and_show_what_was_seen() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(9)));
    let feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(4)).await;
    let mut followers = Vec::new();
    for form in [Form::Open, Form::Blind] {
        for range in [None, SliceRange::new(2, 3).ok()] {
            let client = cluster.client("auditor-1", Sources::FeedServers);
            followers.push(client.follow(chain.signed(BatchNumber(1)), form, range));
        }
    }
    pass_seconds(30).await;
    feed_server.kept.add(&chain, BatchNumber(5)..=BatchNumber(9)).await;
    for follower in &mut followers {
        expect_batches(follower, &chain, (2..=9).map(BatchNumber)).await;
    }
    let shown = Vec::from_iter(feed_server.conduct.lock().calls.iter().map(|(_, seen)| *seen));
    assert_eq!(shown, [Some(chain.signed(BatchNumber(1))); 4]);
}

#[tokio::test(start_paused = true)]
async fn each_part_of_a_batch_is_corrupted_in_turn_and_fetched_elsewhere() {
    // Large enough that the first slices are passed on before the last are read.
    let chain = Chain::sized(BatchNumber(3), 2, 3000);
    for form in [Form::Open, Form::Blind] {
        let honest = Cluster::new(1, 0)
            .feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(3))
            .await;
        let batch = honest.kept.archive.batch(BatchNumber(3), form, None).await.unwrap();
        let mut parts = batch.slices.clone();
        parts.push(batch.published.encode().into());
        parts.extend((form == Form::Open).then(|| batch.assets.encode().into()));

        for part in parts {
            let cluster = Cluster::new(2, 0);
            let liar =
                cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(3)).await;
            let other =
                cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(3)).await;
            let mut bad = part.to_vec();
            bad[part.len() / 3] ^= 1;
            liar.conduct.lock().swap = Some((part, Bytes::from(bad)));

            let client = cluster.client("auditor-1", Sources::FeedServers);
            expect_batches(
                &mut client.follow(chain.signed(BatchNumber(0)), form, None),
                &chain,
                (1..=3).map(BatchNumber),
            )
            .await;
            assert_eq!(other.calls_to("stream"), 1);
            let client = cluster.client("auditor-1", Sources::FeedServers);
            chain.assert_has(
                BatchNumber(3),
                &client.batch(BatchNumber(3), form, None).await.unwrap(),
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn another_ledger_or_key_is_never_believed_and_is_no_evidence() {
    let chain = Chain::new(BatchNumber(4));
    let other_ledger = chain.branch(BatchNumber(2), |header| header.ledger = LedgerId([8; 32]));
    let mut stranger = chain.clone();
    stranger.signer = 66;
    let mut stranger = stranger.branch(BatchNumber(2), |_| {});
    stranger.hand_over(67);
    for false_chain in [other_ledger.grown_to(BatchNumber(4)), stranger] {
        let cluster = Cluster::new(2, 0);
        let _liar =
            cluster.feed_server("ledger-1", &false_chain, BatchNumber(0)..=BatchNumber(4)).await;
        let client = cluster.client("auditor-1", Sources::FeedServers);
        assert!(matches!(client.published(BatchNumber(3)).await, Err(FeedError::Unavailable(_))));
        assert!(matches!(client.headers(BatchNumber(0), 5).await, Err(FeedError::Unavailable(_))));

        let mut follower = client.follow(chain.signed(BatchNumber(2)), Form::Open, None);
        assert!(tokio::time::timeout(Duration::from_secs(20), follower.next()).await.is_err());
        let _honest =
            cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(4)).await;
        expect_batches(&mut follower, &chain, (3..=4).map(BatchNumber)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_swapped_middle_header_is_caught() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(6)));
    let feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(2)).await;
    feed_server
        .kept
        .add(
            &chain.branch(BatchNumber(2), |header| header.id.0 += 1),
            BatchNumber(3)..=BatchNumber(3),
        )
        .await;
    feed_server.kept.add(&chain, BatchNumber(4)..=BatchNumber(6)).await;
    let headers =
        cluster.client("auditor-1", Sources::FeedServers).headers(BatchNumber(0), 7).await;
    assert!(matches!(headers, Err(FeedError::Contradiction(Evidence::BrokenLink(_)))));

    let mut follower = follow(&cluster, &chain, BatchNumber(2));
    soon(follower.next()).await.unwrap();
    let fault = Fault::BrokenLink(LinkError::Previous);
    assert_eq!(
        expect_fault(&cluster, &mut follower).await,
        Finding { batch: Some(BatchNumber(4)), fault }
    );
}

#[tokio::test(start_paused = true)]
async fn a_fork_is_surfaced_whether_it_is_streamed_or_only_probed() {
    let chain = Chain::new(BatchNumber(3));
    let other = chain.branch(BatchNumber(2), |header| header.id.0 += 1).grown_to(BatchNumber(5));
    let fork = Finding { batch: Some(BatchNumber(3)), fault: Fault::Fork };

    let cluster = Cluster::new(1, 0);
    let _feed_server =
        cluster.feed_server("ledger-1", &other, BatchNumber(0)..=BatchNumber(5)).await;
    assert_eq!(expect_fault(&cluster, &mut follow(&cluster, &chain, BatchNumber(3))).await, fork);

    let cluster = Cluster::new(2, 0);
    let _ours = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(3)).await;
    let _theirs = cluster.feed_server("ledger-2", &other, BatchNumber(0)..=BatchNumber(3)).await;
    assert_eq!(expect_fault(&cluster, &mut follow(&cluster, &chain, BatchNumber(3))).await, fork);
}

#[tokio::test(start_paused = true)]
async fn a_stolen_keys_fork_is_passed_over_only_by_a_follower_that_has_left_that_key_behind() {
    let mut chain = Chain::new(BatchNumber(2));
    let thiefs = chain.branch(BatchNumber(2), |header| header.id.0 += 1);
    chain.hand_over(1);
    let chain = chain.grown_to(BatchNumber(6));
    for (is_stolen, held, halts) in
        [(true, &chain, false), (false, &chain, true), (true, &thiefs, true)]
    {
        let cluster = Cluster::new(2, 0);
        cluster.trust.send_modify(|trust| {
            let keys = &mut Arc::make_mut(trust).ledger_keys;
            (keys[0].last_batch, keys[0].certifies) = (Some(BatchNumber(3)), !is_stolen);
            keys.push(LedgerKey::new(key(1).public()));
        });
        let _true = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(6)).await;
        let _misled =
            cluster.feed_server("ledger-2", &thiefs, BatchNumber(0)..=BatchNumber(3)).await;
        let client = cluster.client("auditor-1", Sources::FeedServers);
        held.batches.iter().for_each(|batch| client.remember(&batch.published.signed).unwrap());
        let newest = client.newest_seen().unwrap();
        let mut follower = client.follow(newest, Form::Open, None);
        let ended = timeout(Duration::from_secs(30), follower.next()).await;
        assert_eq!(matches!(ended, Ok(Err(FeedError::Contradiction(_)))), halts);
        assert_eq!(ended.is_ok(), halts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_signed_asset_list_that_belies_its_header_is_evidence() {
    let cluster = Cluster::new(1, 0);
    let chain = Chain::new(BatchNumber(2)).branch(BatchNumber(2), |header| header.asset_count += 1);
    let _feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(3)).await;
    let finding = expect_fault(&cluster, &mut follow(&cluster, &chain, BatchNumber(2))).await;
    assert_eq!(finding, Finding { batch: Some(BatchNumber(3)), fault: Fault::BadAssets });
}

#[tokio::test(start_paused = true)]
async fn an_old_trust_file_follows_changes_of_key() {
    let (cluster, mut chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(2)));
    chain.hand_over(1);
    chain.hand_over(2);
    let chain = chain.grown_to(BatchNumber(8));
    let feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(8)).await;

    expect_batches(&mut follow(&cluster, &chain, BatchNumber(0)), &chain, (1..=8).map(BatchNumber))
        .await;
    assert_eq!(feed_server.calls_to("handovers"), 0);
    let newcomer = cluster.client("auditor-2", Sources::FeedServers);
    assert_eq!(newcomer.head().await.unwrap().signed, chain.signed(BatchNumber(8)));
    assert_eq!(
        newcomer.handovers().await.unwrap(),
        [chain.signed(BatchNumber(3)), chain.signed(BatchNumber(4))]
    );
}

/// A header that had been accepted once vouched for its own signer, even after a restart.
#[tokio::test(start_paused = true)]
async fn a_key_that_only_a_retired_key_named_is_followed_no_further() {
    let (cluster, mut chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(2)));
    chain.hand_over(1);
    chain.hand_over(2);
    let chain = chain.grown_to(BatchNumber(8));
    let feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(6)).await;
    let mut running = follow(&cluster, &chain, BatchNumber(0));
    expect_batches(&mut running, &chain, (1..=6).map(BatchNumber)).await;

    cluster
        .trust
        .send_modify(|trust| Arc::make_mut(trust).ledger_keys[0].last_batch = Some(BatchNumber(3)));
    feed_server.kept.add(&chain, BatchNumber(7)..=BatchNumber(8)).await;
    let mut restarted = follow(&cluster, &chain, BatchNumber(6));
    for follower in [&mut running, &mut restarted] {
        assert!(timeout(Duration::from_secs(30), follower.next()).await.is_err());
    }
    let client = cluster.client("auditor-2", Sources::FeedServers);
    client.remember(&chain.signed(BatchNumber(6))).unwrap();
    assert!(client.headers(BatchNumber(6), 3).await.is_err());

    // An honest `retire` lists the next key, which leads to those after it.
    let next = LedgerKey::new(key(1).public());
    cluster.trust.send_modify(|trust| Arc::make_mut(trust).ledger_keys.push(next));
    expect_batches(&mut running, &chain, (7..=8).map(BatchNumber)).await;
    expect_batches(&mut restarted, &chain, (7..=8).map(BatchNumber)).await;
    assert_eq!(client.headers(BatchNumber(6), 3).await.unwrap().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_follower_moves_when_its_source_dies_stalls_or_lags() {
    let chain = Chain::new(BatchNumber(6));
    for failure in ["dies", "stalls", "lags"] {
        let cluster = Cluster::new(2, 0);
        let first = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(3)).await;
        let second = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(3)).await;
        let mut follower = follow(&cluster, &chain, BatchNumber(0));
        expect_batches(&mut follower, &chain, (1..=3).map(BatchNumber)).await;
        assert_eq!(follower.source().unwrap(), "ledger-1");

        if failure == "dies" {
            first.stop.cancel();
        } else if failure == "stalls" {
            first.conduct.lock().hang_at = Some(chain.batch(BatchNumber(4)).slices[2].clone());
            first.kept.add(&chain, BatchNumber(4)..=BatchNumber(6)).await;
        }
        second.kept.add(&chain, BatchNumber(4)..=BatchNumber(6)).await;
        expect_batches(&mut follower, &chain, (4..=6).map(BatchNumber)).await;
        assert_eq!(follower.source().unwrap(), "ledger-2", "when it {failure}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_source_is_left_but_a_slow_consumer_blames_nobody() {
    let chain = Chain::new(BatchNumber(60));
    for (delay_ms, ends_on) in [(100, "ledger-2"), (0, "ledger-1")] {
        let cluster = Cluster::new(2, 0);
        let first = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
        let second = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
        first.conduct.lock().delay_per_chunk = Duration::from_millis(delay_ms);
        let mut follower = follow(&cluster, &chain, BatchNumber(0));
        let publish = async {
            for batch in (1..=60).map(BatchNumber) {
                first.kept.add(&chain, batch..=batch).await;
                second.kept.add(&chain, batch..=batch).await;
                tokio::time::sleep(Duration::from_millis(250)).await;
            }
        };
        let consume = async {
            pass_seconds(if delay_ms == 0 { 14 } else { 0 }).await;
            expect_batches(&mut follower, &chain, (1..=30).map(BatchNumber)).await;
            follower.source().unwrap()
        };
        assert_eq!(tokio::join!(biased; publish, consume).1, ends_on);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pruned_batch_is_sought_elsewhere_and_given_up_only_on_good_word() {
    let (cluster, chain) = (Cluster::new(3, 0), Chain::new(BatchNumber(9)));
    let _first = cluster.feed_server("ledger-1", &chain, BatchNumber(7)..=BatchNumber(9)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(4));
    assert!(tokio::time::timeout(Duration::from_secs(20), follower.next()).await.is_err());

    let _second = cluster.feed_server("ledger-2", &chain, BatchNumber(5)..=BatchNumber(9)).await;
    expect_batches(&mut follower, &chain, (5..=9).map(BatchNumber)).await;
    // The third may only be restarting, but a dead one must not block an auditor for ever.
    let mut follower = follow(&cluster, &chain, BatchNumber(2));
    assert!(tokio::time::timeout(Duration::from_secs(590), follower.next()).await.is_err());
    assert!(matches!(soon(follower.next()).await, Err(FeedError::Gone)));

    let _third = cluster.feed_server("ledger-3", &chain, BatchNumber(5)..=BatchNumber(9)).await;
    assert!(matches!(
        soon(follow(&cluster, &chain, BatchNumber(2)).next()).await,
        Err(FeedError::Gone)
    ));
    let client = cluster.client("auditor-1", Sources::FeedServers);
    assert!(matches!(client.published(BatchNumber(2)).await, Err(FeedError::Gone)));
    assert!(matches!(client.published(BatchNumber(10)).await, Err(FeedError::NotYet)));
}

#[tokio::test(start_paused = true)]
async fn a_proof_server_falls_back_to_the_ledger_while_all_relays_lag_and_then_returns() {
    let (cluster, chain) = (Cluster::new(1, 4), Chain::new(BatchNumber(5)));
    let _ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(5)).await;
    let mut relays = Vec::new();
    for number in 1..=4 {
        relays.push(
            cluster
                .feed_server(&format!("relay-{number}"), &chain, BatchNumber(0)..=BatchNumber(2))
                .await,
        );
    }
    let client = cluster.client("prover-1", Sources::RelaysThenLedgers);
    let mut follower = client.follow(chain.signed(BatchNumber(0)), Form::Open, None);
    expect_batches(&mut follower, &chain, (1..=5).map(BatchNumber)).await;
    pass_seconds(30).await;
    assert_eq!(follower.source().unwrap(), "ledger-1");

    for relay in &relays {
        relay.kept.add(&chain, BatchNumber(3)..=BatchNumber(5)).await;
    }
    pass_seconds(30).await;
    assert_eq!(follower.source().unwrap(), "relay-1");
}

/// The follower idled on a source as far behind as itself, was advised to move to one that had
/// pruned the batch, and began a new round each time. So it never heard "gone" from enough of them.
#[tokio::test(start_paused = true)]
async fn sources_that_lag_do_not_hide_that_a_batch_is_gone() {
    let (cluster, chain) = (Cluster::new(4, 0), Chain::new(BatchNumber(9)));
    let _feed_servers = [
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(2)).await,
        cluster.feed_server("ledger-2", &chain, BatchNumber(7)..=BatchNumber(9)).await,
        cluster.feed_server("ledger-3", &chain, BatchNumber(0)..=BatchNumber(2)).await,
        cluster.feed_server("ledger-4", &chain, BatchNumber(7)..=BatchNumber(9)).await,
    ];
    assert!(matches!(
        soon(follow(&cluster, &chain, BatchNumber(2)).next()).await,
        Err(FeedError::Gone)
    ));
}

/// Publishes `batches` on both feed servers, two a second, and gives the longest that one took to
/// arrive.
pub async fn worst_delay(
    feed_servers: [&TestServer; 2],
    follower: &mut Follower,
    chain: &Chain,
    batches: std::ops::RangeInclusive<BatchNumber>,
) -> Duration {
    let start = Instant::now();
    let due = |batch: BatchNumber| start + Duration::from_millis(500 * (batch - *batches.start()));
    let publish = async {
        for batch in BatchNumber::each(batches.clone()) {
            for feed_server in feed_servers {
                feed_server.kept.add(chain, batch..=batch).await;
            }
            sleep_until(due(batch + 1)).await;
        }
    };
    let consume = async {
        let mut worst = Duration::ZERO;
        for batch in BatchNumber::each(batches.clone()) {
            expect_batches(follower, chain, batch.through(batch)).await;
            worst = worst.max(due(batch).elapsed());
        }
        worst
    };
    tokio::join!(biased; publish, consume).1
}

/// A relay's link was throttled. Its followers gave it the ten probes that a new connection gets,
/// waited out the batch in hand, and did it all again each time that they went home.
#[tokio::test(start_paused = true)]
async fn a_source_that_turns_slow_is_left_soon_and_tried_again_ever_more_rarely() {
    // One that hears the others' heads sees that its source is still slow, and need not try it.
    for (hedge_ms, streams) in [(0, 4), (100, 1)] {
        leaves_a_slow_source(hedge_ms, streams).await;
    }
}

async fn leaves_a_slow_source(hedge_ms: u64, streams: usize) {
    let (mut cluster, chain) = (Cluster::new(2, 0), Chain::new(BatchNumber(330)));
    cluster.settings.client.hedge_ms = hedge_ms;
    let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(1)..=BatchNumber(10)).await;

    home.conduct.lock().delay_per_chunk = Duration::from_millis(300);
    let worst =
        worst_delay([&home, &other], &mut follower, &chain, BatchNumber(11)..=BatchNumber(200))
            .await;
    assert!(worst <= Duration::from_secs(2), "a batch took {worst:?}");
    assert_eq!(home.calls_to("stream"), streams, "a try comes after 10, 20 and 40 s");

    home.conduct.lock().delay_per_chunk = Duration::ZERO;
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(201)..=BatchNumber(330)).await;
    assert_eq!(follower.source().unwrap(), "ledger-1");
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_finds_every_source_slow_hurries_only_once() {
    let (cluster, chain) = (Cluster::new(2, 0), Chain::new(BatchNumber(20)));
    let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(1)..=BatchNumber(10)).await;

    for feed_server in [&home, &other] {
        feed_server.conduct.lock().delay_per_chunk = Duration::from_millis(100);
    }
    let began = Instant::now();
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(11)..=BatchNumber(20)).await;
    let moves = home.calls_to("stream") + other.calls_to("stream") - 1;
    assert!(moves as u64 <= 1 + began.elapsed().as_secs() / 5, "it moved {moves} times");
}

/// A source that was shunned for long came after the dead ones, so no probe ever asked it.
#[tokio::test(start_paused = true)]
async fn dead_sources_do_not_hide_one_that_lagged_earlier() {
    let (cluster, chain) = (Cluster::new(4, 0), Chain::new(BatchNumber(110)));
    let home = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let other = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let mut follower = follow(&cluster, &chain, BatchNumber(0));
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(1)..=BatchNumber(10)).await;
    home.conduct.lock().delay_per_chunk = Duration::from_millis(300);
    worst_delay([&home, &other], &mut follower, &chain, BatchNumber(11)..=BatchNumber(100)).await;
    assert_eq!(follower.source().unwrap(), "ledger-2");

    home.conduct.lock().delay_per_chunk = Duration::ZERO;
    home.kept.add(&chain, BatchNumber(101)..=BatchNumber(110)).await;
    let began = Instant::now();
    expect_batches(&mut follower, &chain, (101..=110).map(BatchNumber)).await;
    assert!(began.elapsed() <= Duration::from_secs(3), "it took {:?}", began.elapsed());
}

/// A relay that has an old trust file does not know that it must keep silent.
#[tokio::test(start_paused = true)]
async fn a_stolen_keys_header_is_taken_only_from_a_relay_that_has_left_that_key_behind() {
    let mut chain = Chain::new(BatchNumber(2));
    let thiefs = chain.branch(BatchNumber(2), |header| header.id.0 += 1);
    chain.hand_over(1);
    let (chain, batch) = (chain.grown_to(BatchNumber(4)), BatchNumber(3));
    let cluster = Cluster::new(1, 2);
    cluster.trust.send_modify(|trust| {
        let keys = &mut Arc::make_mut(trust).ledger_keys;
        (keys[0].last_batch, keys[0].certifies) = (Some(batch), false);
        keys.push(LedgerKey::new(key(1).public()));
    });
    let shown = async |sources| {
        let client = || cluster.client("auditor-1", sources);
        let header = client().headers(batch, 1).await.ok().map(|run| run[0]);
        assert_eq!(client().published(batch).await.ok().map(|it| it.signed), header);
        header
    };
    let true_one = Some(chain.batch(batch).published.signed);

    let _ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=batch).await;
    let _misled = cluster.feed_server("relay-1", &thiefs, BatchNumber(0)..=batch).await;
    assert_eq!(shown(Sources::FeedServers).await, None);
    assert_eq!(shown(Sources::RelaysThenLedgers).await, true_one);
    let _sound = cluster.feed_server("relay-2", &chain, BatchNumber(0)..=BatchNumber(4)).await;
    assert_eq!(shown(Sources::FeedServers).await, true_one);
}
