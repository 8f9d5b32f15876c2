//! Evidence that one auditor posts reaches the others. Feed servers once only stored it, so the other
//! auditors went on cosigning a proven fork.

use std::sync::Arc;
use std::time::Duration;

use rootbook_feed::calls::post_evidence;
use rootbook_feed::*;
use rootbook_io::MemoryDisk;
use rootbook_protocol::*;
use rootbook_rpc::NodeStatus;
use tokio::time::timeout;

use crate::support::*;

const OPEN: &str = "auditor-6";
const BLIND: &str = "auditor-2";
const NEWEST: BatchNumber = BatchNumber(8);

struct Site {
    cluster: Cluster,
    chain: Chain,
    server: &'static str,
    disk: MemoryDisk,
    relay: Option<Relay>,
}

impl Site {
    async fn new(chain: Chain, relays: u8) -> Self {
        let cluster = Cluster::new(1, relays);
        let genesis = BatchNumber::GENESIS;
        let ledger = cluster.feed_server("ledger-1", &chain, genesis..=genesis).await;
        let disk = MemoryDisk::new();
        let relay = (relays > 0).then(|| cluster.relay("relay-1", &disk));
        pass_seconds(1).await;
        ledger.kept.add(&chain, genesis + 1..=chain.newest()).await;
        pass_seconds(1).await;
        let server = if relays > 0 { "relay-1" } else { "ledger-1" };
        Self { cluster, chain, server, disk, relay }
    }

    async fn post(&self, accuser: &str, evidence: &Evidence) {
        post_evidence(&self.cluster.peer(accuser, self.server), evidence).await.unwrap();
        pass_seconds(1).await;
    }

    async fn shown_to(&self, auditor: &str) -> Vec<Evidence> {
        self.cluster.client(auditor, Sources::FeedServers).contradictions().await
    }

    async fn last_streamed_to(&self, reader: &str) -> BatchNumber {
        let client = self.cluster.client(reader, Sources::FeedServers);
        let mut last = BatchNumber::GENESIS;
        let mut follower = client.follow(self.chain.signed(last), Form::Blind, None);
        while let Ok(batch) = timeout(Duration::from_secs(20), follower.next()).await {
            last = batch.unwrap().number();
        }
        last
    }

    fn fork_at(&self, batch: u64, signer: u8) -> Evidence {
        let real = self.chain.signed(BatchNumber(batch));
        Evidence::Fork(Box::new([real, twin(real, signer)]))
    }
}

fn twin(real: SignedHeader, signer: u8) -> SignedHeader {
    let key = key(signer);
    Header { time_ms: real.header.time_ms + 1, key_id: key.public().id(), ..real.header }.sign(&key)
}

#[tokio::test(start_paused = true)]
async fn a_fork_reaches_every_auditor_and_none_is_fed_past_it() {
    for relays in [0, 1] {
        let site = Site::new(Chain::new(NEWEST), relays).await;
        let fork = site.fork_at(3, 0);
        site.post("auditor-3", &fork).await;
        for auditor in [OPEN, BLIND] {
            assert_eq!(site.shown_to(auditor).await, std::slice::from_ref(&fork));
            assert_eq!(site.last_streamed_to(auditor).await, 3);
        }
        assert_eq!(site.last_streamed_to("prover-1").await, NEWEST);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_says_so_and_goes_on_passing_it_after_a_power_cut() {
    let mut site = Site::new(Chain::new(NEWEST), 1).await;
    let fork = site.fork_at(3, 0);
    site.post("auditor-3", &fork).await;
    let relay = site.relay.take().unwrap();
    relay.stop.cancel();
    soon(relay.task).await.unwrap().unwrap();
    let _relay = site.cluster.relay("relay-1", &site.disk.power_cut(0));
    pass_seconds(5).await;
    assert_eq!(site.shown_to(BLIND).await, [fork]);
    let status = site.cluster.peer("exchange-1", "relay-1").get("/v1/status");
    let detail = status.json::<NodeStatus>().await.unwrap().detail.unwrap();
    assert!(detail.contains("batch 3") && detail.contains("data/evidence/auditor-3."), "{detail}");
}

#[tokio::test(start_paused = true)]
async fn unfounded_evidence_goes_no_further_and_hides_none_that_holds() {
    let site = Site::new(Chain::new(NEWEST), 1).await;
    let real = [1, 2].map(|batch| site.chain.signed(BatchNumber(batch)));
    for unfounded in [site.fork_at(1, 9), Evidence::BrokenLink(Box::new(real))] {
        site.post("auditor-1", &unfounded).await;
    }
    assert_eq!(site.shown_to(OPEN).await, []);
    assert_eq!(site.last_streamed_to(OPEN).await, NEWEST);

    let fork = site.fork_at(5, 0);
    site.post("auditor-3", &fork).await;
    for _ in 0..3 {
        assert_eq!(site.shown_to(OPEN).await, std::slice::from_ref(&fork));
    }
}

#[tokio::test(start_paused = true)]
async fn evidence_in_the_open_form_reaches_only_open_auditors() {
    let site = Site::new(Chain::new(NEWEST), 1).await;
    let list = b"no list of assets".to_vec();
    let bad = site.chain.branch(BatchNumber(2), |header| header.assets = Digest::of(&list));
    let headers = Box::new([2, 3].map(|batch| bad.signed(BatchNumber(batch))));
    let evidence = Evidence::BadAssets { headers, list };
    site.post("auditor-1", &evidence).await;
    assert_eq!(site.shown_to(OPEN).await, [evidence]);
    assert_eq!(site.shown_to(BLIND).await, []);
    assert_eq!(site.last_streamed_to(BLIND).await, NEWEST);
}

/// Keys 0, 1 and 2 sign batches up to 2, up to 5, and the rest.
fn with_two_handovers() -> Chain {
    let mut chain = Chain::new(BatchNumber(1));
    chain.hand_over(1);
    let mut chain = chain.grown_to(BatchNumber(4));
    chain.hand_over(2);
    chain.grown_to(NEWEST)
}

#[tokio::test(start_paused = true)]
async fn a_thiefs_evidence_stops_nobody_once_the_key_is_declared_stolen() {
    let site = Site::new(with_two_handovers(), 1).await;
    let [handover, next] = [5, 6].map(|batch| site.chain.signed(BatchNumber(batch)));
    // Each of the last two has a true header under a key that never leaked.
    let thiefs = [
        site.fork_at(4, 1),
        site.fork_at(1, 1),
        Evidence::BrokenLink(Box::new([twin(handover, 1), next])),
    ];
    for evidence in &thiefs {
        site.post("auditor-3", evidence).await;
    }
    let mut shown = Vec::new();
    for _ in &thiefs {
        shown.extend(site.shown_to(BLIND).await);
    }
    assert!(thiefs.iter().all(|evidence| shown.contains(evidence)), "they take turns");

    site.cluster.trust.send_modify(|trust| {
        let [first, stolen, last] = [0, 1, 2].map(|it| LedgerKey::new(key(it).public()));
        Arc::make_mut(trust).ledger_keys = vec![
            LedgerKey { last_batch: Some(BatchNumber(2)), ..first },
            LedgerKey { last_batch: Some(BatchNumber(5)), certifies: false, ..stolen },
            last,
        ];
    });
    pass_seconds(1).await;
    assert_eq!(site.shown_to(BLIND).await, []);
    assert_eq!(site.last_streamed_to(BLIND).await, NEWEST);
}
