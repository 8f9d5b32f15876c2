//! What a relay owes an auditor: to keep what it took until the store has it, and to say what is lacking.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rootbook_feed::calls::{
    Cosigner, cosignatures_of, post_cosignatures, post_evidence, uncosigned,
};
use rootbook_feed::{Beside, CosignatureStore, FeedServer, relay};
use rootbook_io::{Disk, Host, MemoryDisk, Metrics};
use rootbook_objects::{Faults, MemoryStore, Reach, StoreErrorKind};
use rootbook_protocol::{
    BatchId, BatchNumber, Cosignature, Digest, Encoded, Evidence, Form, Header,
};
use rootbook_rpc::{CallError, NodeStatus, State, StatusCode};
use rootbook_store::{Command, Coverage, History, Kept as Founded, Policy, Run};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::support::*;

/// A relay that holds four of an auditor's in its window, and may only read the store.
struct Site {
    cluster: Cluster,
    chain: Chain,
    store: MemoryStore,
    founded: Founded,
    disk: MemoryDisk,
    metrics: Metrics,
    relay: Option<AbortOnDropHandle<Result<(), relay::RelayError>>>,
    ledger: TestServer,
}

impl Site {
    async fn new(batches: BatchNumber) -> Self {
        let mut cluster = Cluster::new(3, 1);
        let chain = Chain::new(BatchNumber(200));
        cluster.settings.cosignature_store.keep_batches = 4;
        let store = MemoryStore::new(0);
        let policy = Policy::new(vec![Run::new(BatchNumber(0), None)], 0);
        let slicing = chain.signed(BatchNumber(0)).header.slicing;
        let founded = History::new(store.objects(), LEDGER).found(slicing, policy).await.unwrap();
        let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
        let (disk, metrics) = (MemoryDisk::new(), Metrics::default());
        let mut site = Self { cluster, chain, store, founded, disk, metrics, relay: None, ledger };
        site.collect_for_a_while().await;
        site.restart_after_a_power_cut().await;
        site.ledger.kept.add(&site.chain, BatchNumber(1)..=batches).await;
        pass_seconds(3).await;
        site
    }

    /// What the ledger node of this number does, until the result is dropped.
    async fn collect(&self, number: u8, is_in_charge: bool) -> AbortOnDropHandle<()> {
        let server = self.ledger_node(number).await;
        AbortOnDropHandle::new(tokio::spawn(async move {
            match server.collect(|| is_in_charge).await {}
        }))
    }

    async fn ledger_node(&self, number: u8) -> FeedServer {
        let host = Host::inline(MemoryDisk::new());
        let archive = self.ledger.kept.archive.clone();
        let beside = Beside {
            archive: archive.clone(),
            history: History::new(self.store.objects(), LEDGER),
            transport: self.cluster.transport(&format!("ledger-{number}")),
        };
        let trust = self.cluster.trust.subscribe();
        let own = CosignatureStore::open_beside(beside, &host, trust, Default::default()).await;
        let pieces = Arc::new(NamedPieces(String::new()));
        FeedServer::new(&host, archive, own.unwrap(), pieces, Default::default())
    }

    async fn collect_for_a_while(&self) {
        let _leader = self.collect(1, true).await;
        pass_seconds(12).await;
    }

    fn stored(&self, folder: &str) -> Vec<String> {
        self.store.contents().into_keys().filter(|name| name.starts_with(folder)).collect()
    }

    fn packs(&self) -> Vec<String> {
        self.stored("kept/cosignatures/")
    }

    fn put_back(&self, earlier: &MemoryStore) {
        self.store.empty();
        earlier.contents().into_iter().for_each(|(name, bytes)| self.store.overwrite(&name, bytes));
    }

    fn fork(&self) -> Evidence {
        Evidence::Fork(Box::new([1, 2].map(|it| self.chain.signed(BatchNumber(it)))))
    }

    fn set_reach(&self, reach: Reach) {
        self.store.set_store_faults(Faults { reach, ..Faults::default() });
    }

    fn longest_wait(&self) -> f64 {
        let text = Metrics::encode(&[&self.metrics]);
        let line =
            text.lines().find_map(|it| it.strip_prefix("rootbook_cosignature_unstored_seconds "));
        line.unwrap().parse().unwrap()
    }

    async fn lose_the_disk(&mut self) {
        self.disk = MemoryDisk::new();
        self.restart_after_a_power_cut().await;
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
        self.relay = None;
        damage(&self.disk);
        pass_seconds(1).await;
        let store = self.store.handle();
        store.set_faults(Faults {
            refuses_creates: Some(StoreErrorKind::Locked),
            ..Faults::default()
        });
        let host = Host::inline(self.disk.clone());
        self.metrics = host.metrics.clone();
        self.relay = Some(AbortOnDropHandle::new(tokio::spawn(relay::run(
            host,
            self.cluster.transport("relay-1"),
            History::new(store.objects(), LEDGER),
            self.cluster.trust.subscribe(),
            self.cluster.settings,
            CancellationToken::new(),
        ))));
        pass_seconds(3).await;
    }

    async fn assert_keeps(&self, batches: RangeInclusive<BatchNumber>) {
        let relay = self.cluster.peer("prover-1", "relay-1");
        for batch in BatchNumber::each(batches) {
            assert_eq!(cosignatures_of(&relay, batch).await.unwrap(), [self.cosign(batch)]);
        }
    }

    /// To a proof server that has just started.
    async fn assert_streams(&self, batch: BatchNumber) {
        let own = self.cluster.cosignature_store(&MemoryDisk::new()).await;
        let transport = self.cluster.transport("prover-1");
        let header = self.chain.signed(batch).header;
        tokio::select! {
            biased;
            found = soon(own.wait_for(&header, |all| !all.is_empty())) => assert_eq!(found, [self.cosign(batch)]),
            never = own.follow_feed_servers(&transport, Default::default(), move || batch) => match never {},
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

    site.post(batches(199..=200)).await.unwrap();
    site.collect_for_a_while().await;
    site.lose_the_disk().await;
    assert_eq!(site.gaps().await, [0..=4, 71..=149].map(batches));

    let pack = &site.packs()[1];
    let mut bytes = site.store.contents()[pack].to_vec();
    bytes[40] ^= 1;
    site.store.overwrite(pack, bytes.into());
    site.cluster.trust.send_modify(|trust| {
        Arc::make_mut(trust).require.truncate(1);
        Arc::make_mut(trust).require[0].at_least = 1;
    });
    site.assert_keeps(batches(65..=70)).await;
    let relay = site.cluster.peer("prover-1", "relay-1");
    assert!(is_unavailable(cosignatures_of(&relay, BatchNumber(64)).await));
    assert_eq!(site.gaps().await, [0..=4, 64..=64, 71..=149].map(batches));

    site.post(batches(0..=200)).await.unwrap();
    assert_eq!(site.gaps().await, []);
    site.collect_for_a_while().await;
    assert_eq!(site.gaps().await, []);
    site.lose_the_disk().await;
    assert_eq!(site.gaps().await, []);
    site.assert_keeps(batches(0..=200)).await;
}

#[tokio::test(start_paused = true)]
async fn a_busy_ledger_gets_one_pack_a_group_and_a_quiet_one_waits_seconds() {
    let site = Site::new(BatchNumber(0)).await;
    let _nodes =
        [site.collect(1, true).await, site.collect(2, false).await, site.collect(3, false).await];
    let publish = async |batch| {
        site.ledger.kept.add(&site.chain, batches(batch..=batch)).await;
        let header = site.chain.signed(BatchNumber(batch)).header;
        for auditor in 2..=6 {
            let key = auditor_key(auditor);
            let one =
                Cosignature::new(&header, Form::Blind, header.slicing.all(), BatchNumber(0), &key);
            let relay = site.cluster.peer(&format!("auditor-{auditor}"), "relay-1");
            let one = [one];
            let (posted, ()) =
                tokio::join!(post_cosignatures(&relay, &one), sleep(Duration::from_millis(100)));
            posted.unwrap();
        }
    };
    for batch in 1..192 {
        publish(batch).await;
    }
    pass_seconds(6).await;
    assert_eq!((site.packs().len(), site.longest_wait()), (3, 0.0));
    for batch in 192..195 {
        publish(batch).await;
        pass_seconds(4).await;
        assert_eq!(site.founded.store.cosignatures(BatchNumber(batch)).await.found.len(), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn another_ledger_node_packs_what_is_overdue() {
    let site = Site::new(BatchNumber(200)).await;
    let _stand_in = site.collect(2, false).await;
    site.post(batches(0..=200)).await.unwrap();
    pass_seconds(50).await;
    assert!(site.packs().is_empty() && site.longest_wait() > 48.0);
    pass_seconds(50).await;
    assert_eq!((site.packs().len(), site.longest_wait()), (4, 0.0));
}

#[tokio::test(start_paused = true)]
async fn while_the_store_is_silent_a_full_outbox_refuses_and_loses_none() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.cluster.settings.cosignature_store.max_unstored = 150 * AUDITORS as usize;
    site.set_reach(Reach::Away(Duration::from_secs(5)));
    site.restart_after_a_power_cut().await;
    site.post(batches(0..=149)).await.unwrap();
    assert!(is_unavailable(site.post(batches(150..=200)).await));
    let relay = site.cluster.peer("auditor-1", "relay-1");
    assert!(is_unavailable(cosignatures_of(&relay, BatchNumber(7)).await));
    let cosigner = Cosigner::of(&site.cosign(BatchNumber(0)));
    assert!(is_unavailable(uncosigned(&relay, cosigner, batches(0..=200)).await));
    site.assert_streams(BatchNumber(200)).await;

    site.restart_after_a_power_cut().await;
    site.set_reach(Reach::Answers);
    site.collect_for_a_while().await;
    site.post(batches(150..=200)).await.unwrap();
    site.collect_for_a_while().await;
    site.lose_the_disk().await;
    site.assert_keeps(batches(0..=200)).await;
    site.assert_streams(BatchNumber(200)).await;
}

#[tokio::test(start_paused = true)]
async fn packs_that_no_coverage_tells_of_are_read_back_to_the_floor() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.stored("kept/cosigned/").iter().for_each(|name| site.store.lose(name));
    let moved = Vec::from_iter((3..=200).map(|batch| site.cosign(BatchNumber(batch))));
    site.founded.store.put_cosignatures(&moved).await.unwrap();
    site.lose_the_disk().await;
    assert_eq!(site.gaps().await, []);
    site.collect_for_a_while().await;
    pass_seconds(60).await;
    assert_eq!(site.gaps().await, [batches(0..=2)]);
}

#[tokio::test(start_paused = true)]
async fn those_before_the_floor_are_gone_and_neither_stored_nor_waited_for() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.store.empty();
    let policy = Policy::new(vec![Run::new(BatchNumber(128), None)], 0);
    let history = History::new(site.store.objects(), LEDGER);
    history.found(site.founded.store.slicing(), policy).await.unwrap();
    site.lose_the_disk().await;
    assert_eq!(site.gaps().await, [batches(128..=200)]);
    site.post(batches(0..=200)).await.unwrap();
    site.collect_for_a_while().await;
    assert_eq!((site.packs().len(), site.longest_wait()), (2, 0.0));
    let asked = cosignatures_of(&site.cluster.peer("prover-1", "relay-1"), BatchNumber(7)).await;
    assert_eq!(asked.unwrap_err().status(), Some(StatusCode::GONE));
}

#[tokio::test(start_paused = true)]
async fn the_coverage_of_ten_million_batches_is_found_in_two_requests() {
    let mut site = Site::new(BatchNumber(0)).await;
    site.relay = None;
    let first = site.cosign(BatchNumber(0));
    let mut coverage = Coverage::default();
    for batch in (0..=10_000_000).step_by(1250).map(BatchNumber) {
        coverage.known_from = batch;
        coverage.insert(&first);
        site.founded.store.put_coverage(batch, &coverage).await.unwrap();
    }
    let before = site.store.requests();
    let newest = site.founded.store.coverage(BatchNumber(10_001_000)).await.unwrap();
    assert_eq!(
        (newest, site.store.requests() - before),
        (Some((BatchNumber(10_000_000), coverage)), 2)
    );
}

#[tokio::test(start_paused = true)]
async fn evidence_is_stored_once_and_outlasts_a_relays_damage_and_its_disk() {
    let mut site = Site::new(BatchNumber(5)).await;
    let evidence = site.fork();
    post_evidence(&site.cluster.peer("auditor-1", "relay-1"), &evidence).await.unwrap();
    site.collect_for_a_while().await;
    site.collect_for_a_while().await;
    assert_eq!(site.stored("forever/evidence/").len(), 1);
    let assert_serves = async |site: &Site| {
        let relay = site.cluster.peer("ledger-1", "relay-1");
        let [name]: [String; 1] = relay.get("/v1/evidence").json().await.unwrap();
        let served = relay.get(&format!("/v1/evidence/{name}")).bytes(1 << 20).await.unwrap();
        assert!(name.starts_with("auditor-1.") && served == evidence.encode());
        name
    };
    let name = assert_serves(&site).await;
    site.disk.flip_bit(&format!("evidence/{name}"), 900);
    assert_serves(&site).await;
    site.lose_the_disk().await;
    assert_serves(&site).await;

    site.set_reach(Reach::Away(Duration::ZERO));
    let relay = site.cluster.peer("ledger-1", "relay-1");
    assert!(is_unavailable(relay.get("/v1/evidence").send().await));
    assert!(is_unavailable(relay.get(&format!("/v1/evidence/{name}")).send().await));
}

#[tokio::test(start_paused = true)]
async fn damaged_evidence_that_is_not_stored_is_not_served_and_a_repost_mends_it() {
    let site = Site::new(BatchNumber(5)).await;
    let evidence = site.fork();
    let file = format!("evidence/auditor-1.{:.16}.evidence", Digest::of(&evidence.encode()));
    let auditor = site.cluster.peer("auditor-1", "relay-1");
    let operator = site.cluster.peer("exchange-1", "relay-1");
    let served = async || operator.get(&format!("/v1/{file}")).bytes(4096).await;
    post_evidence(&auditor, &evidence).await.unwrap();
    site.disk.flip_bit(&file, 8 * 200);
    site.collect_for_a_while().await;
    assert!(served().await.is_err() && site.stored("forever/evidence/").is_empty());
    post_evidence(&auditor, &evidence).await.unwrap();
    assert_eq!(served().await.unwrap(), evidence.encode());
}

#[tokio::test(start_paused = true)]
async fn a_relays_own_damaged_evidence_still_halts_it_and_is_served_from_the_store() {
    for is_stored in [false, true] {
        let mut site = Site::new(BatchNumber(5)).await;
        let encoded = site.fork().encode();
        let name = format!("relay-1.{:.16}.evidence", Digest::of(&encoded));
        site.disk.folder("evidence").unwrap().replace(&name, &encoded).unwrap();
        if is_stored {
            site.collect_for_a_while().await;
        }
        site.restart_with(|disk| disk.flip_bit(&format!("evidence/{name}"), 8 * 200)).await;
        site.restart_after_a_power_cut().await;
        let status = site.cluster.peer("exchange-1", "relay-1").get("/v1/status");
        assert_eq!(status.json::<NodeStatus>().await.unwrap().state, State::Halted);
        let asked = site.cluster.peer("auditor-1", "relay-1").get("/v1/contradiction");
        assert_eq!(asked.bytes(4096).await.ok(), is_stored.then(|| encoded.into()));
    }
}

/// It once answered 503, and emptied no outbox, until the editions had regained their number.
#[tokio::test(start_paused = true)]
async fn a_relay_goes_on_with_a_store_that_is_put_back_to_an_earlier_policy() {
    let site = Site::new(BatchNumber(200)).await;
    let earlier = site.store.copy();
    let history = History::new(site.store.objects(), LEDGER);
    history.change(&Command::Keep { ms: 5 }).await.unwrap().unwrap();
    site.post(batches(0..=200)).await.unwrap();
    site.assert_keeps(batches(0..=0)).await;
    site.put_back(&earlier);
    site.collect_for_a_while().await;
    assert_eq!(site.longest_wait(), 0.0);
    site.assert_keeps(batches(0..=200)).await;
}

#[tokio::test(start_paused = true)]
async fn those_that_a_store_loses_by_being_put_back_are_asked_for_again() {
    let site = Site::new(BatchNumber(200)).await;
    let earlier = site.store.copy();
    site.post(batches(0..=200)).await.unwrap();
    site.collect_for_a_while().await;
    // So that a ledger node writes a new coverage before the relay next looks.
    pass_seconds(150).await;
    site.put_back(&earlier);
    site.collect_for_a_while().await;
    pass_seconds(700).await;
    // The relay still had the newest, so those need no auditor.
    assert_eq!(site.gaps().await, [batches(0..=196)]);
    assert!(!site.stored("kept/cosignatures/000000/000/192/").is_empty());
    site.assert_keeps(batches(197..=200)).await;
}

#[tokio::test(start_paused = true)]
async fn evidence_that_a_store_loses_by_being_put_back_is_written_again() {
    let site = Site::new(BatchNumber(5)).await;
    let earlier = site.store.copy();
    let _leader = site.collect(1, true).await;
    post_evidence(&site.cluster.peer("auditor-1", "relay-1"), &site.fork()).await.unwrap();
    for _ in 0..2 {
        pass_seconds(70).await;
        assert_eq!(site.stored("forever/evidence/").len(), 1);
        site.put_back(&earlier);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_is_lost_whole_is_not_taken_for_none() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.post(batches(5..=200)).await.unwrap();
    site.collect_for_a_while().await;
    site.store.lose(&site.packs()[0]);
    site.lose_the_disk().await;
    let relay = site.cluster.peer("prover-1", "relay-1");
    assert!(is_unavailable(cosignatures_of(&relay, BatchNumber(5)).await));
    assert_eq!(cosignatures_of(&relay, BatchNumber(4)).await.unwrap(), []);
    let is_in_doubt =
        async |batch| site.founded.store.cosignatures(BatchNumber(batch)).await.doubt.is_some();
    assert_eq!([is_in_doubt(4).await, is_in_doubt(5).await], [false, true]);

    site.post(batches(5..=63)).await.unwrap();
    site.collect_for_a_while().await;
    assert!(!is_in_doubt(5).await);
    site.assert_keeps(batches(5..=200)).await;
}

#[tokio::test(start_paused = true)]
async fn what_a_lost_pack_had_comes_back_from_a_relay_or_is_asked_of_its_auditor() {
    let site = Site::new(BatchNumber(200)).await;
    site.post(batches(0..=200)).await.unwrap();
    site.collect_for_a_while().await;
    site.store.lose(site.packs().last().unwrap());
    assert_eq!(site.gaps().await, []);
    site.ledger_node(1).await.collect_again(BatchNumber(192)).await;
    site.collect_for_a_while().await;
    let stored = site.founded.store.cosignatures(BatchNumber(200)).await;
    assert_eq!(stored.found, [site.cosign(BatchNumber(200))]);
    assert_eq!(*site.gaps().await[0].start(), 192);
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_pack_is_collected_again_and_keeps_no_later_cosignature_out() {
    let site = Site::new(BatchNumber(200)).await;
    site.post(batches(0..=195)).await.unwrap();
    site.collect_for_a_while().await;
    site.store.make_unreadable(site.packs().last().unwrap());
    site.post(batches(196..=200)).await.unwrap();
    site.ledger_node(1).await.collect_again(BatchNumber(192)).await;
    site.collect_for_a_while().await;
    let stored = async |batch| site.founded.store.cosignatures(BatchNumber(batch)).await.found;
    assert_eq!(stored(200).await, [site.cosign(BatchNumber(200))]);
    assert_eq!(site.gaps().await, [batches(192..=195)]);
    site.post(batches(192..=195)).await.unwrap();
    site.collect_for_a_while().await;
    assert_eq!(stored(193).await, [site.cosign(BatchNumber(193))]);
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
    site.collect_for_a_while().await;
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
async fn one_auditors_scattered_ones_take_no_packs_and_hold_up_no_other() {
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
    site.collect_for_a_while().await;
    site.assert_keeps(batches(150..=200)).await;
    assert_eq!((site.packs().len(), site.longest_wait()), (2, 0.0));
}

fn is_unavailable<T>(answer: Result<T, CallError>) -> bool {
    answer.is_err_and(|error| error.status() == Some(StatusCode::SERVICE_UNAVAILABLE))
}

fn batches(range: RangeInclusive<u64>) -> RangeInclusive<BatchNumber> {
    BatchNumber(*range.start())..=BatchNumber(*range.end())
}

/// Only the runs were once searched for gaps, and surveyed.
#[tokio::test(start_paused = true)]
async fn auditors_are_asked_for_what_a_held_batch_below_the_floor_has_lost() {
    for is_surveyed in [true, false] {
        let mut site = Site::new(BatchNumber(200)).await;
        site.post(batches(0..=200)).await.unwrap();
        site.collect_for_a_while().await;
        let [held, floor] = [63, 192].map(BatchNumber);
        for command in [
            Command::Hold { batch: held, term: None },
            Command::Tick { running_ms: 1, stored: floor + 100 },
            Command::RaiseFloor { to: floor, snapshots: [held, floor].into() },
        ] {
            History::new(site.store.objects(), LEDGER).change(&command).await.unwrap().unwrap();
        }
        let mut lost = site.packs()[..2].to_vec();
        if !is_surveyed {
            lost.extend(site.stored("kept/cosigned/"));
        }
        for name in lost {
            site.store.objects().remove(&name).await.unwrap();
        }
        site.collect_for_a_while().await;
        site.lose_the_disk().await;
        // As a scrub would have it do.
        site.ledger_node(1).await.collect_again(held).await;
        assert_eq!(site.gaps().await, [batches(63..=64)]);

        site.post(batches(63..=64)).await.unwrap();
        site.collect_for_a_while().await;
        site.lose_the_disk().await;
        site.assert_keeps(batches(63..=64)).await;
        assert_eq!(site.gaps().await, []);
    }
}

/// A later revocation can postpone a key past batches that it has cosigned. Their receipts still need it.
#[tokio::test(start_paused = true)]
async fn a_postponed_key_is_kept_stored_and_streamed_for_the_batches_that_it_counted_for() {
    let mut site = Site::new(BatchNumber(200)).await;
    site.post(batches(10..=99)).await.unwrap();
    site.cluster.trust.send_modify(|trust| {
        let key = auditor_key(1).public();
        let listed = Arc::make_mut(trust).auditors.iter_mut().find(|it| it.key == key).unwrap();
        listed.groups = vec!["from-batch-201".into(), "counted-5-to-150-toward-1".into()];
    });
    site.restart_after_a_power_cut().await;
    site.assert_keeps(batches(10..=99)).await;
    assert_eq!(site.gaps().await, [5..=9, 100..=200].map(batches));

    site.post(batches(0..=200)).await.unwrap();
    site.collect_for_a_while().await;
    site.lose_the_disk().await;
    site.assert_keeps(batches(5..=200)).await;
    site.assert_streams(BatchNumber(200)).await;
    // Verifiers of 0.3.0 know of no first batch, and would count this one.
    let relay = site.cluster.peer("prover-1", "relay-1");
    assert_eq!(cosignatures_of(&relay, BatchNumber(4)).await.unwrap(), []);
}
