//! The cosignature store of cosignatures.

use std::io::ErrorKind;
use std::sync::Arc;

use rootbook_feed::calls::{post_cosignatures, post_report};
use rootbook_feed::*;
use rootbook_io::{Aftermath, DiskFault, MemoryDisk};
use rootbook_protocol::{BatchId, BatchNumber, Cosignature, Form, Header};
use tokio_util::sync::CancellationToken;

use crate::support::*;

fn cosign(header: &Header, auditor: u8) -> Cosignature {
    Cosignature::new(
        header,
        Form::Blind,
        header.slicing.all(),
        BatchNumber(0),
        &auditor_key(auditor),
    )
}

#[tokio::test(start_paused = true)]
async fn only_an_enrolled_auditors_word_on_this_very_header_counts() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(1)));
    let (cosignature_store, header) =
        (cluster.cosignature_store(&MemoryDisk::new()).await, chain.signed(BatchNumber(1)).header);
    let forged = Cosignature { auditor: auditor_key(2).public(), ..cosign(&header, 1) };
    let elsewhere = cosign(&Header { id: BatchId(99), ..header }, 3);
    let good = cosign(&header, 4);

    assert_eq!(cosignature_store.add(vec![forged, good, elsewhere]).await, Err(Unaccepted::Forged));
    assert_eq!(
        cosignature_store.add(vec![cosign(&header, 77), good]).await,
        Err(Unaccepted::Stranger)
    );
    assert_eq!(cosignature_store.cosignatures(&header), [good]);

    cluster
        .trust
        .send_modify(|trust| Arc::make_mut(trust).auditors[3].last_batch = Some(BatchNumber(0)));
    assert_eq!(cosignature_store.cosignatures(&header), []);
}

#[tokio::test(start_paused = true)]
async fn a_flood_from_one_auditor_is_bounded_and_pushes_out_no_other() {
    let (mut cluster, disk) = (Cluster::new(1, 0), MemoryDisk::new());
    cluster.settings.cosignature_store.keep_batches = 4;
    let (cosignature_store, header) = (
        cluster.cosignature_store(&disk).await,
        Chain::new(BatchNumber(1)).signed(BatchNumber(1)).header,
    );
    let writing = cosignature_store.clone();
    tokio::spawn(async move { writing.run(CancellationToken::new()).await });
    cosignature_store.add(vec![cosign(&header, 1)]).await.unwrap();
    for number in 0..1000 {
        let flood =
            Header { batch: BatchNumber(5 + number.min(800)), id: BatchId(number), ..header };
        cosignature_store.add(vec![cosign(&flood, 2)]).await.unwrap();
        pass_seconds(1).await;
    }
    assert_eq!(cosignature_store.cosignatures(&header), [cosign(&header, 1)]);
    assert!(disk.used_bytes() < 100 * 155);
}

#[tokio::test(start_paused = true)]
async fn cosignatures_survive_a_failure_at_every_call_and_then_a_power_cut() {
    let (cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(4)));
    for call in 0..12 {
        for aftermath in [Aftermath::Lost, Aftermath::Landed, Aftermath::Short] {
            let disk = MemoryDisk::new();
            let cosignature_store = cluster.cosignature_store(&disk).await;
            let writing = cosignature_store.clone();
            let writer = tokio::spawn(async move { writing.run(CancellationToken::new()).await });
            disk.fail_after(call, DiskFault::Error(ErrorKind::Other, aftermath));
            for batch in &chain.batches {
                cosignature_store
                    .add(vec![cosign(batch.header(), 1), cosign(batch.header(), 2)])
                    .await
                    .unwrap();
                pass_seconds(3).await;
            }
            writer.abort();

            let disk = disk.power_cut(call);
            assert_eq!(check(&disk).unwrap(), []);
            disk.flip_bit("board/cosignatures", 900);
            assert_eq!(check(&disk).unwrap()[0].file, "board/cosignatures");
            let cosignature_store = cluster.cosignature_store(&disk).await;
            let counts = chain
                .batches
                .iter()
                .map(|batch| cosignature_store.cosignatures(batch.header()).len());
            assert_eq!(Vec::from_iter(counts), [1, 2, 2, 2, 2], "call {call}, {aftermath:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_proof_server_gathers_from_every_feed_server_and_waits_for_enough() {
    let (cluster, chain) = (Cluster::new(1, 2), Chain::new(BatchNumber(2)));
    let [old, new] = [1, 2].map(|batch| chain.signed(BatchNumber(batch)).header);
    let first = cluster.feed_server("relay-1", &chain, BatchNumber(0)..=BatchNumber(2)).await;
    first.cosignature_store.add(vec![cosign(&old, 1), cosign(&new, 1)]).await.unwrap();

    let cosignature_store = cluster.cosignature_store(&MemoryDisk::new()).await;
    let (following, transport) = (cosignature_store.clone(), cluster.transport("prover-1"));
    tokio::spawn(async move {
        following.follow_feed_servers(&transport, Default::default(), || BatchNumber(2)).await
    });
    let post = async {
        pass_seconds(10).await;
        let second = cluster.feed_server("relay-2", &chain, BatchNumber(0)..=BatchNumber(2)).await;
        for (auditor, feed_server) in [(2, "relay-1"), (2, "relay-2"), (3, "relay-2")] {
            let feed_server = cluster.peer(&format!("auditor-{auditor}"), feed_server);
            post_cosignatures(&feed_server, &[cosign(&new, auditor)]).await.unwrap();
        }
        second
    };
    let (enough, _second) =
        tokio::join!(soon(cosignature_store.wait_for(&new, |all| all.len() >= 3)), post);
    assert_eq!((enough.len(), cosignature_store.cosignatures(&old).len()), (3, 0));
    assert_eq!(first.calls_to("prover-1"), 1, "heartbeats keep an idle stream open");
}

/// An auditor posts to three relays. A proof server that reached only a fourth gave no receipts.
#[tokio::test(start_paused = true)]
async fn a_proof_server_that_has_lost_three_relays_has_the_rest_ask_for_every_cosignature() {
    let (cluster, chain) = (Cluster::new(1, 4), Chain::new(BatchNumber(0)));
    let start =
        async |name| cluster.feed_server(name, &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let relays = [start("relay-3").await, start("relay-4").await];
    let following = cluster.cosignature_store(&MemoryDisk::new()).await;
    let transport = cluster.transport("prover-1");
    tokio::spawn(async move {
        following.follow_feed_servers(&transport, Default::default(), || BatchNumber(0)).await
    });
    let is_asking = async || {
        pass_seconds(10).await;
        let report = serde_json::json!({ "state": "ready" });
        post_report(&cluster.peer("auditor-1", "relay-4"), &report).await.unwrap()
    };
    assert!(!is_asking().await);
    relays[0].stop.cancel();
    assert!(is_asking().await);
    let _first = start("relay-1").await;
    assert!(!is_asking().await);
}
