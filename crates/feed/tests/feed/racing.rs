//! Followers whose source gets its batches later than others do.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use rootbook_feed::*;
use rootbook_io::MemoryDisk;
use rootbook_protocol::{BatchNumber, Cosignature, Form, FrameKind};
use tokio::time::{Instant, sleep_until};

use crate::following::expect_batches;
use crate::support::*;

const MS: Duration = Duration::from_millis(1);
const GENESIS: RangeInclusive<BatchNumber> = BatchNumber(0)..=BatchNumber(0);

/// Three sources of one role, of which the first is the follower's own.
struct Rig {
    cluster: Cluster,
    chain: Chain,
    sources: Vec<TestServer>,
    newest: BatchNumber,
}

impl Rig {
    async fn new(role: &str, relays: u8, batches: u64) -> Self {
        let cluster = Cluster::new(3, relays);
        let chain = Chain::sized(BatchNumber(batches), 2, 150);
        let mut sources = Vec::new();
        for number in 1..=3 {
            sources.push(cluster.feed_server(&format!("{role}-{number}"), &chain, GENESIS).await);
        }
        Self { cluster, chain, sources, newest: BatchNumber(0) }
    }

    async fn follow(&self, name: &str, sources: Sources) -> Follower {
        let client = self.cluster.client(name, sources);
        let follower = client.follow(self.chain.signed(BatchNumber(0)), Form::Open, None);
        pass_seconds(2).await;
        follower
    }

    /// Publishes a batch each half second, at the first source that many ms after the others. Gives
    /// how long each took to arrive.
    async fn publish(
        &mut self,
        follower: &mut Follower,
        late_ms: impl IntoIterator<Item = u32>,
    ) -> Vec<Duration> {
        let mut times = Vec::new();
        for late_ms in late_ms {
            self.newest += 1;
            let (batch, began) = (self.newest, Instant::now());
            let chain = &self.chain;
            let publish = async |(source, late_ms): (&TestServer, u32)| {
                sleep_until(began + late_ms * MS).await;
                source.kept.archive.append(chain.batch(batch)).await.unwrap();
            };
            let take = async {
                expect_batches(follower, chain, batch.through(batch)).await;
                began.elapsed()
            };
            let publishing = join_all(self.sources.iter().zip([late_ms, 0, 0]).map(publish));
            times.push(tokio::join!(publishing, take).1);
            sleep_until(began + 500 * MS).await;
        }
        times
    }

    /// What the sources have sent, of every kind, in batches.
    fn sent_batches(&self) -> f64 {
        let sent: usize = self.sources.iter().map(|it| it.conduct.lock().sent_bytes).sum();
        sent as f64 / self.chain.batch(BatchNumber(1)).bytes() as f64
    }
}

/// A relay once stayed with a ledger node that published every batch 100 ms after the others.
#[tokio::test(start_paused = true)]
async fn a_relay_takes_each_batch_from_a_node_that_has_it_and_goes_back_once_its_own_is_well() {
    let mut rig = Rig::new("ledger", 1, 110).await;
    let _relay = rig.cluster.relay("relay-1", &MemoryDisk::new());
    let mut auditor = rig.follow("auditor-1", Sources::FeedServers).await;
    rig.publish(&mut auditor, [0; 10]).await;
    let before = rig.sent_batches();

    let times = rig.publish(&mut auditor, [100; 60]).await;
    assert!(times.iter().all(|&took| took <= 6 * MS), "{times:?}");
    assert_eq!(rig.sources[0].calls_to("stream"), 1, "it does not try the slow one again");
    let for_each = (rig.sent_batches() - before) / 60.;
    assert!(for_each < before / 10. * 1.02, "no batch is sent twice, and each took {for_each}");

    rig.publish(&mut auditor, [0; 40]).await;
    assert_eq!(rig.sources[0].calls_to("stream"), 2);
}

#[tokio::test(start_paused = true)]
async fn a_source_that_is_late_now_and_then_delays_nothing_and_costs_few_bytes() {
    let mut rig = Rig::new("relay", 3, 120).await;
    let mut prover = rig.follow("prover-1", Sources::RelaysThenLedgers).await;
    rig.publish(&mut prover, [0; 10]).await;
    let before = rig.sent_batches();
    let times = rig.publish(&mut prover, [0, 0, 0, 0, 80].repeat(20)).await;
    assert!(times.iter().all(|&took| took <= 6 * MS), "{times:?}");
    let for_each = (rig.sent_batches() - before) / 100.;
    assert!(for_each < before / 10. * 1.06, "each took {for_each}");
}

#[tokio::test(start_paused = true)]
async fn a_source_that_is_only_just_behind_is_kept() {
    let mut rig = Rig::new("relay", 3, 40).await;
    let mut prover = rig.follow("prover-1", Sources::RelaysThenLedgers).await;
    rig.publish(&mut prover, [2; 40]).await;
    assert_eq!(Vec::from_iter(rig.sources.iter().map(|it| it.calls_to("stream"))), [1, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn an_auditor_leaves_a_relay_that_is_always_a_little_late() {
    let mut rig = Rig::new("relay", 3, 40).await;
    let mut auditor = rig.follow("auditor-1", Sources::FeedServers).await;
    let times = rig.publish(&mut auditor, [60; 40]).await;
    assert!(times[5..].iter().all(|&took| took <= MS), "{times:?}");
}

/// Those of the first level have every batch sooner, and would get all the auditors.
#[tokio::test(start_paused = true)]
async fn an_auditor_stays_with_a_relay_whose_level_is_later() {
    let mut rig = Rig::new("relay", 6, 20).await;
    rig.sources[0] = rig.cluster.feed_server("relay-5", &rig.chain, GENESIS).await;
    let mut auditor = rig.follow("auditor-21", Sources::FeedServers).await;
    rig.publish(&mut auditor, [60; 20]).await;
    assert_eq!(auditor.source().unwrap(), "relay-5");
}

#[tokio::test(start_paused = true)]
async fn a_source_that_claims_batches_which_it_lacks_is_shunned() {
    let mut rig = Rig::new("relay", 3, 20).await;
    let mut prover = rig.follow("prover-1", Sources::RelaysThenLedgers).await;
    let liar = rig.sources.remove(1);
    let number = |batch: u64| bytes::Bytes::from(batch.to_be_bytes().to_vec());
    liar.conduct.lock().swap = Some((number(0), number(1 << 40)));
    pass_seconds(2).await;
    let times = rig.publish(&mut prover, [0; 20]).await;
    assert!(times.iter().filter(|&&took| took > 6 * MS).count() <= 1, "{times:?}");
    assert!((1..=2).contains(&liar.calls_to("stream")), "it is tried only as its shun ends");
}

/// An auditor that holds leaves reads plain slices, and its connection went cold between batches.
#[tokio::test(start_paused = true)]
async fn a_follower_of_plain_slices_is_never_left_in_silence_for_long() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(0)));
    let source = cluster.feed_server("ledger-1", &chain, GENESIS).await;
    let client = cluster.client("auditor-2", Sources::FeedServers);
    let _follower = client.follow(chain.signed(BatchNumber(0)), Form::Blind, None);
    pass_seconds(3).await;
    let heartbeats = source.conduct.lock().sent_bytes / (FrameKind::PREFIX_BYTES + 8);
    assert!(heartbeats >= 15, "{heartbeats}");
}

/// If a batch's last packet is lost, only a later one shows that before a time-out.
#[tokio::test(start_paused = true)]
async fn a_heartbeat_follows_each_batch_closely() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(1)));
    let source = cluster.feed_server("ledger-1", &chain, GENESIS).await;
    let client = cluster.client("auditor-2", Sources::FeedServers);
    let mut follower = client.follow(chain.signed(BatchNumber(0)), Form::Blind, None);
    pass_seconds(1).await;
    source.kept.archive.append(chain.batch(BatchNumber(1))).await.unwrap();
    follower.next().await.unwrap();
    assert_eq!(follower.source_head(), 0);
    sleep_until(Instant::now() + 15 * MS).await;
    assert_eq!(follower.source_head(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_auditors_that_cosign_soonest_get_a_batch_first_and_the_rest_hardly_later() {
    let mut cluster = Cluster::new(1, 1);
    let chain = Chain::sized(BatchNumber(2), 5, 20);
    // A blind batch then takes 60 ms.
    cluster.settings.server.pace_bytes_per_s = 32 * 20 * 64 * 1000 / 60;
    let relay = cluster.feed_server("relay-1", &chain, GENESIS).await;
    let mut auditors = [2, 3, 4, 5, 7, 8].map(|number| {
        let client = cluster.client(&format!("auditor-{number}"), Sources::FeedServers);
        (number, client.follow(chain.signed(BatchNumber(0)), Form::Blind, None))
    });
    pass_seconds(1).await;

    let mut times = Vec::new();
    for batch in [1, 2].map(BatchNumber) {
        let began = Instant::now();
        relay.kept.archive.append(chain.batch(batch)).await.unwrap();
        let audit = async |(number, follower): &mut (u8, Follower)| {
            let header = *follower.next().await.unwrap().header();
            let took = began.elapsed().as_millis();
            sleep_until(began + if [3, 7].contains(number) { 300 * MS } else { 100 * MS }).await;
            let (slices, key) = (header.slicing.all(), auditor_key(*number));
            let cosignature = Cosignature::new(&header, Form::Blind, slices, BatchNumber(0), &key);
            relay.cosignature_store.add(vec![cosignature]).await.unwrap();
            took
        };
        times = join_all(auditors.iter_mut().map(audit)).await;
        sleep_until(began + 500 * MS).await;
    }
    let is_first = |took: &u128| *took <= 42;
    let firsts = Vec::from_iter(times.iter().map(is_first));
    assert_eq!(firsts, [true, false, true, true, false, true], "{times:?}");
    assert!(times.iter().all(|&took| took <= 72), "{times:?}");
}
