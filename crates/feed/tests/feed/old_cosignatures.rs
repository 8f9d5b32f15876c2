//! What a relay owes an auditor: to keep what it took, and to say what it lacks.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rootbook_feed::calls::{Cosigner, cosignatures_of, post_cosignatures, uncosigned};
use rootbook_io::{Disk, MemoryDisk};
use rootbook_protocol::{BatchId, BatchNumber, Cosignature, Form, Header};
use rootbook_rpc::{CallError, StatusCode};

use crate::support::*;

/// A relay that has followed batches 0 to 200, and holds four of an auditor's in memory.
struct Site {
    cluster: Cluster,
    chain: Chain,
    disk: MemoryDisk,
    relay: Relay,
    _ledger: TestServer,
}

impl Site {
    async fn new(batches: BatchNumber) -> Self {
        let (mut cluster, chain, disk) =
            (Cluster::new(1, 1), Chain::new(BatchNumber(200)), MemoryDisk::new());
        cluster.settings.cosignature_store.keep_batches = 4;
        let (ledger, relay) = (
            cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await,
            cluster.relay("relay-1", &disk),
        );
        pass_seconds(3).await;
        ledger.kept.add(&chain, BatchNumber(1)..=batches).await;
        pass_seconds(3).await;
        Self { cluster, chain, disk, relay, _ledger: ledger }
    }

    fn cosign(&self, batch: BatchNumber) -> Cosignature {
        let header = self.chain.signed(batch).header;
        Cosignature::new(
            &header,
            Form::Blind,
            header.slicing.all(),
            BatchNumber(0),
            &auditor_key(1),
        )
    }

    async fn post(&self, batches: RangeInclusive<BatchNumber>) -> Result<(), CallError> {
        let signed = Vec::from_iter(BatchNumber::each(batches).map(|batch| self.cosign(batch)));
        post_cosignatures(&self.cluster.peer("auditor-1", "relay-1"), &signed).await
    }

    async fn restart_after_a_power_cut(&mut self) {
        self.restart_with(|_| ()).await;
    }

    async fn restart_with(&mut self, damage: impl FnOnce(&MemoryDisk)) {
        self.disk = self.disk.power_cut(0);
        self.relay.task.abort();
        damage(&self.disk);
        pass_seconds(1).await;
        self.relay = self.cluster.relay("relay-1", &self.disk);
        pass_seconds(3).await;
    }

    async fn assert_keeps(&self, batches: RangeInclusive<BatchNumber>) {
        let relay = self.cluster.peer("prover-1", "relay-1");
        for batch in BatchNumber::each(batches) {
            assert_eq!(cosignatures_of(&relay, batch).await.unwrap(), [self.cosign(batch)]);
        }
    }

    async fn gaps(&self) -> Vec<RangeInclusive<BatchNumber>> {
        let relay = self.cluster.peer("auditor-1", "relay-1");
        uncosigned(
            &relay,
            Cosigner::of(&self.cosign(BatchNumber(0))),
            BatchNumber(0)..=BatchNumber::MAX,
        )
        .await
        .unwrap()
    }
}

/// They were written up to a second after the answer.
#[tokio::test(start_paused = true)]
async fn a_power_cut_just_after_the_answer_loses_none() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.post(BatchNumber(0)..=BatchNumber(99)).await.unwrap();
    site.post(BatchNumber(100)..=BatchNumber(200)).await.unwrap();
    site.restart_after_a_power_cut().await;
    site.assert_keeps(BatchNumber(0)..=BatchNumber(200)).await;
}

#[tokio::test(start_paused = true)]
async fn those_older_than_the_window_are_kept_once_however_often_they_come() {
    let site = Site::new(BatchNumber(200)).await;
    site.post(BatchNumber(190)..=BatchNumber(200)).await.unwrap();
    for _ in 0..3 {
        site.post(BatchNumber(0)..=BatchNumber(189)).await.unwrap();
    }
    pass_seconds(3).await;
    site.assert_keeps(BatchNumber(0)..=BatchNumber(200)).await;
}

#[tokio::test(start_paused = true)]
async fn those_that_come_before_their_batches_are_kept() {
    let site = Site::new(BatchNumber(10)).await;
    site.post(BatchNumber(0)..=BatchNumber(200)).await.unwrap();
    pass_seconds(3).await;
    site.assert_keeps(BatchNumber(0)..=BatchNumber(200)).await;
}

#[tokio::test(start_paused = true)]
async fn none_is_acknowledged_while_the_disk_is_full() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.disk.set_capacity(Some(site.disk.used_bytes()));
    let refused = site.post(BatchNumber(0)..=BatchNumber(200)).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::SERVICE_UNAVAILABLE));
    site.assert_keeps(BatchNumber(0)..=BatchNumber(200)).await;

    site.disk.set_capacity(None);
    pass_seconds(3).await;
    site.post(BatchNumber(0)..=BatchNumber(200)).await.unwrap();
    site.restart_after_a_power_cut().await;
    site.assert_keeps(BatchNumber(0)..=BatchNumber(200)).await;
}

#[tokio::test(start_paused = true)]
async fn a_relay_says_which_it_lacks_and_counts_a_damaged_one() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.post(BatchNumber(5)..=BatchNumber(70)).await.unwrap();
    site.post(BatchNumber(150)..=BatchNumber(198)).await.unwrap();
    assert_eq!(site.gaps().await, [0..=4, 71..=149, 199..=200].map(batches));

    pass_seconds(3).await;
    site.post(BatchNumber(199)..=BatchNumber(200)).await.unwrap();
    site.disk.flip_bit("board/000000000064.cosignatures", 9);
    site.restart_after_a_power_cut().await;
    assert_eq!(site.gaps().await, [0..=4, 64..=64, 71..=149].map(batches));

    site.post(BatchNumber(0)..=BatchNumber(200)).await.unwrap();
    assert_eq!(site.gaps().await, []);
}

/// One bad sector once failed every later post, and no later cosignature was filed.
#[tokio::test(start_paused = true)]
async fn a_bad_sector_among_old_ones_costs_only_those_until_they_are_sent_again() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.post(BatchNumber(0)..=BatchNumber(99)).await.unwrap();
    pass_seconds(3).await;
    site.post(BatchNumber(100)..=BatchNumber(100)).await.unwrap();
    let damage =
        |disk: &MemoryDisk| disk.set_unreadable("board/000000000000.cosignatures", Some(5000));
    site.restart_with(damage).await;
    let gaps = site.gaps().await;

    site.post(BatchNumber(0)..=BatchNumber(100)).await.unwrap();
    pass_seconds(3).await;
    site.post(BatchNumber(101)..=BatchNumber(200)).await.unwrap();
    site.assert_keeps(BatchNumber(0)..=BatchNumber(200)).await;
    assert_eq!(gaps, [26..=52, 101..=200].map(batches));
}

/// The relay once could not start.
#[tokio::test(start_paused = true)]
async fn a_bad_sector_among_the_newest_does_not_stop_a_relay() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.post(BatchNumber(197)..=BatchNumber(200)).await.unwrap();
    site.restart_with(|disk| disk.set_unreadable("board/cosignatures", Some(0))).await;
    assert_eq!(site.gaps().await, [batches(0..=200)]);
    site.post(BatchNumber(0)..=BatchNumber(200)).await.unwrap();
    site.assert_keeps(BatchNumber(0)..=BatchNumber(200)).await;
}

/// As after it followed a thief's chain, and then joined afresh. The true ones were once dropped:
/// by a relay as repeats, and by a proof server as too old.
#[tokio::test(start_paused = true)]
async fn an_auditors_word_on_a_longer_chain_does_not_shut_out_its_true_word() {
    let site = Site::new(BatchNumber(100)).await;
    let (header, key) = (site.chain.signed(BatchNumber(1)).header, auditor_key(1));
    let astray = |batch| {
        let header = Header { batch, id: BatchId(999), ..header };
        Cosignature::new(&header, Form::Blind, header.slicing.all(), BatchNumber(0), &key)
    };
    let astray = Vec::from_iter((1..=600).map(BatchNumber).map(astray));
    let cosignature_store = site.cluster.cosignature_store(&MemoryDisk::new()).await;
    let (following, transport) = (cosignature_store.clone(), site.cluster.transport("prover-1"));
    tokio::spawn(async move {
        following.follow_feed_servers(&transport, Default::default(), || BatchNumber(98)).await
    });
    post_cosignatures(&site.cluster.peer("auditor-1", "relay-1"), &astray).await.unwrap();
    pass_seconds(3).await;
    assert!(site.gaps().await[0].contains(&BatchNumber(97)), "it asks for those that it has filed");

    site.post(BatchNumber(1)..=BatchNumber(100)).await.unwrap();
    pass_seconds(3).await;
    assert_eq!(
        cosignature_store.cosignatures(&site.chain.signed(BatchNumber(100)).header),
        [site.cosign(BatchNumber(100))]
    );
    let relay = site.cluster.peer("prover-1", "relay-1");
    for batch in (1..=100).map(BatchNumber) {
        assert!(cosignatures_of(&relay, batch).await.unwrap().contains(&site.cosign(batch)));
    }
}

/// An auditor need never sign them again, and `trust.json` is copied by hand.
#[tokio::test(start_paused = true)]
async fn those_of_an_auditor_that_only_the_roster_lists_are_kept() {
    let mut site = Site::new(BatchNumber(200)).await;
    let listing = site.cluster.trust.borrow().clone();
    site.cluster.trust.send_modify(|trust| Arc::make_mut(trust).auditors.clear());
    let (other, one) = (site.cluster.peer("auditor-2", "relay-1"), site.cosign(BatchNumber(1)));
    let refused = post_cosignatures(&other, &[one]).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::BAD_REQUEST), "only from the auditor itself");

    site.post(batches(0..=200)).await.unwrap();
    site.restart_after_a_power_cut().await;
    site.cluster.trust.send_replace(listing);
    site.assert_keeps(batches(0..=200)).await;
}

#[tokio::test(start_paused = true)]
async fn one_auditors_scattered_ones_take_few_files_and_hold_up_no_other() {
    let site = Site::new(BatchNumber(200)).await;
    let (header, key) = (site.chain.signed(BatchNumber(1)).header, auditor_key(2));
    let made_up = |number: u64| {
        let batch = BatchNumber(300 + number % 128 * 63);
        let header = Header { batch, id: BatchId(number), ..header };
        Cosignature::new(&header, Form::Blind, header.slicing.all(), BatchNumber(0), &key)
    };
    let (flood, flooder) =
        (Vec::from_iter((0..5120).map(made_up)), site.cluster.peer("auditor-2", "relay-1"));
    let posts = flood.chunks(1024).map(|some| post_cosignatures(&flooder, some));
    let honest = async {
        let mut most_calls = 0;
        for batch in 150..=200 {
            let before = site.disk.calls();
            site.post(batches(batch..=batch)).await.unwrap();
            most_calls = most_calls.max(site.disk.calls() - before);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        most_calls
    };
    let (_, most_calls) = tokio::join!(futures::future::join_all(posts), honest);
    assert!(most_calls < 60, "a post waited for {most_calls} writes and syncs");
    pass_seconds(30).await;
    site.assert_keeps(batches(150..=200)).await;
    assert!(site.disk.folder("board").unwrap().list().unwrap().len() < 70);
}

fn batches(range: RangeInclusive<u64>) -> RangeInclusive<BatchNumber> {
    BatchNumber(*range.start())..=BatchNumber(*range.end())
}
