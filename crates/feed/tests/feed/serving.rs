//! Rights, refusals and limits of the feed server.

use rootbook_feed::calls::{Report, Reported, post_evidence, post_report};
use rootbook_feed::*;
use rootbook_protocol::{BatchNumber, Encoded, Evidence, Form};
use rootbook_rpc::{Body, Call, State};

use crate::support::*;

async fn status(call: Call) -> u16 {
    call.send_unchecked().await.unwrap().status().as_u16()
}

#[tokio::test(start_paused = true)]
async fn a_blind_key_reads_nothing_open() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(2)));
    let _feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(2)).await;
    let [open, blind] = ["auditor-1", "auditor-2"].map(|name| cluster.peer(name, "ledger-1"));
    for path in ["batches/1/FORM/0", "stream/FORM?from=1", "pieces/FORM/0"] {
        let path = |form| format!("/v1/{path}").replace("FORM", form);
        assert_eq!(status(blind.get(&path("open"))).await, 403);
        assert_eq!(status(blind.get(&path("blind"))).await, 200);
        assert_eq!(status(open.get(&path("open"))).await, 200);
    }
    assert_eq!(status(blind.get("/v1/assets/1")).await, 403);
    assert_eq!(status(open.get("/v1/assets/1")).await, 200);
    assert_eq!(status(open.get("/v1/evidence")).await, 403);
    assert_eq!(status(blind.get("/v1/evidence/any")).await, 403);

    let mut stream = blind.get("/v1/stream/blind?from=1").send().await.unwrap();
    let mut sent = Vec::new();
    while let Ok(Some(chunk)) = stream.chunk(std::time::Duration::from_millis(500)).await {
        sent.extend(chunk);
    }
    let was_sent = |part: &[u8]| sent.windows(part.len()).any(|window| window == part);
    let open_slice = &chain.batch(BatchNumber(2)).slices[3];
    let (blinder, tag) = (&open_slice[21..53], &open_slice[53..69]);
    assert!(was_sent(&chain.signed(BatchNumber(2)).encode()));
    assert!(!was_sent(b"COIN") && !was_sent(blinder) && !was_sent(tag));
}

#[tokio::test(start_paused = true)]
async fn bad_requests_get_the_right_refusal() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(5)));
    let _feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(3)..=BatchNumber(5)).await;
    let peer = cluster.peer("auditor-1", "ledger-1");
    for (path, wanted) in [
        ("batches/6", 404),
        ("batches/18446744073709551615/open/0", 404),
        ("batches/2", 410),
        ("batches/x", 400),
        ("batches/4/open/4", 400),
        ("batches/4/open/256", 400),
        ("batches/4/OPEN/0", 400),
        ("headers?from=3&count=4097", 400),
        ("headers?from=3&count=4096", 200),
        ("headers?from=18446744073709551615&count=9", 404),
        ("headers?from=1", 410),
        ("headers", 400),
        ("assets/3", 404),
        ("stream/open?from=0", 400),
        ("stream/open?from=2", 410),
        ("stream/open?from=18446744073709551615", 200),
        ("stream/open?from=4&slices=0-4", 400),
        ("stream/open?from=4&slices=2-1", 400),
        ("pieces/open/4", 400),
        ("nothing", 404),
    ] {
        assert_eq!(status(peer.get(&format!("/v1/{path}"))).await, wanted, "{path}");
    }
    let exchange = cluster.peer("exchange-1", "ledger-1");
    for path in ["/v1/cosignatures", "/v1/reports", "/v1/evidence"] {
        assert_eq!(status(peer.post(path, "nonsense")).await, 400, "{path}");
        assert_eq!(status(exchange.post(path, "")).await, 403, "{path}");
    }
    assert_eq!(status(peer.post("/v1/reports", vec![b' '; 1 << 20])).await, 413);
}

#[tokio::test(start_paused = true)]
async fn a_stuck_reader_delays_nobody_and_pins_one_batch_at_most() {
    let (mut cluster, chain) = (Cluster::new(1, 0), Chain::sized(BatchNumber(30), 2, 1000));
    cluster.settings.archive.cache_bytes = 0;
    // Then nothing but the stuck reader could make the other wait.
    cluster.settings.server.pace_bytes_per_s = 0;
    let feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let stuck = cluster.peer("auditor-2", "ledger-1").get("/v1/stream/blind?from=1");
    let _stuck = stuck.send().await.unwrap();
    let client = cluster.client("auditor-3", Sources::FeedServers);
    let mut follower = client.follow(chain.signed(BatchNumber(0)), Form::Blind, None);

    let start = tokio::time::Instant::now();
    for batch in (1..=30).map(BatchNumber) {
        feed_server.kept.add(&chain, batch..=batch).await;
        chain.assert_has(batch, &follower.next().await.unwrap());
    }
    assert!(start.elapsed().is_zero(), "the paused clock moves only when every task waits");
    pass_seconds(1).await;
    let pinned = chain.batches[1..].iter().filter(|batch| !batch.slices[3].is_unique());
    assert!(pinned.count() <= 2, "the newest batch, and the stuck reader's");
}

#[tokio::test(start_paused = true)]
async fn streams_are_limited_for_each_follower_and_freed_when_dropped() {
    let (mut cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(1)));
    cluster.settings.server.streams_per_follower = 2;
    let _feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(1)).await;
    let stream = |name| cluster.peer(name, "ledger-1").get("/v1/stream/blind?from=1");
    let held =
        [stream("auditor-2").send().await.unwrap(), stream("auditor-2").send().await.unwrap()];
    assert_eq!(status(stream("auditor-2")).await, 503);
    assert_eq!(status(stream("auditor-3")).await, 200);
    drop(held);
    pass_seconds(3).await;
    assert_eq!(status(stream("auditor-2")).await, 200);
}

#[tokio::test(start_paused = true)]
async fn reports_and_evidence_reach_the_operator() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(1)));
    let _feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(1)).await;
    let [auditor, operator] =
        ["auditor-2", "exchange-1"].map(|name| cluster.peer(name, "ledger-1"));

    let (header, detail) = (Some(chain.signed(BatchNumber(1))), Some("two\nlines".into()));
    let report = Report {
        state: State::Halted,
        batch: Some(BatchNumber(1)),
        root: None,
        header,
        detail,
        is_unconfirmed: Some(true),
        version: Some("0.4.0".into()),
    };
    post_report(&auditor, &report).await.unwrap();
    pass_seconds(2).await;
    let report = Report { detail: Some("two lines".into()), ..report };
    let rows: Vec<Reported> = operator.get("/v1/reports").json().await.unwrap();
    assert_eq!(rows, [Reported { name: "auditor-2".into(), age_ms: 2000, report }]);

    let fork = |shift| {
        let other = chain.branch(BatchNumber(0), |header| header.id.0 += shift);
        Evidence::Fork(Box::new([chain.signed(BatchNumber(1)), other.signed(BatchNumber(1))]))
    };
    for shift in [1, 1, 2, 3, 4, 1] {
        post_evidence(&auditor, &fork(shift)).await.unwrap();
    }
    assert!(post_evidence(&auditor, &fork(5)).await.is_err());
    let names: Vec<String> = operator.get("/v1/evidence").json().await.unwrap();
    assert_eq!(names.len(), 4);
    let kept = operator.get(&format!("/v1/evidence/{}", names[0])).bytes(4096).await.unwrap();
    assert!((1..=4).any(|shift| kept == fork(shift).encode()));
    assert_eq!(status(operator.get("/v1/evidence/..")).await, 404);
}

/// Every auditor could once have a feed server hold 256 MiB for it, all at the same time.
#[tokio::test(start_paused = true)]
async fn large_evidence_is_taken_from_two_at_once_and_shuts_out_no_small_one() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(1)));
    let _feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(1)).await;
    let endless = |name| {
        let start = futures::stream::iter([Ok("RBE".into())]);
        let body = Body::stream(futures::StreamExt::chain(start, futures::stream::pending()));
        cluster.peer(name, "ledger-1").post("/v1/evidence", body)
    };
    let _held = ["auditor-1", "auditor-2"].map(|name| tokio::spawn(endless(name).send()));
    pass_seconds(1).await;
    assert_eq!(status(endless("auditor-3")).await, 503);
    let small =
        Evidence::Fork(Box::new([chain.signed(BatchNumber(1)), chain.signed(BatchNumber(1))]));
    post_evidence(&cluster.peer("auditor-3", "ledger-1"), &small).await.unwrap();
}

/// Linux halves the window of a connection that is silent for 200 ms and a round trip.
#[tokio::test(start_paused = true)]
async fn only_a_stream_that_asked_for_extras_is_kept_warm() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(2)));
    let _feed_server =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(2)).await;
    let peer = cluster.peer("auditor-1", "ledger-1");
    for (extra, silence_ms) in [("", 1000), ("&extra=short", 150), ("&extra=inserts", 150)] {
        let call = peer.get(&format!("/v1/stream/open?from=3{extra}"));
        let (mut stream, mut longest) = (call.send().await.unwrap(), 0);
        for _ in 0..10 {
            let began = tokio::time::Instant::now();
            stream.chunk(std::time::Duration::from_secs(2)).await.unwrap().unwrap();
            longest = longest.max(began.elapsed().as_millis());
        }
        assert_eq!(longest, silence_ms, "{extra}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_read_from_disk_still_comes_short_unless_its_slices_are_huge() {
    for (rows, short_slices) in [(3, 4), (30_000, 0)] {
        let (mut cluster, chain) = (Cluster::new(1, 0), Chain::sized(BatchNumber(2), 2, rows));
        cluster.settings.archive.cache_bytes = 0;
        let feed_server =
            cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
        for number in (1..=2).map(BatchNumber) {
            let inserts = vec![Inserts::of([false].into_iter()); 4];
            feed_server
                .kept
                .archive
                .append(Batch { inserts, ..chain.batch(number) })
                .await
                .unwrap();
        }
        pass_seconds(1).await;
        let client = cluster.client("auditor-2", Sources::FeedServers);
        let mut follower = client.follow_short(
            chain.signed(BatchNumber(0)),
            Form::Blind,
            chain.batch(BatchNumber(1)).range,
        );
        assert_eq!(soon(follower.next()).await.unwrap().short.len(), short_slices);
    }
}
