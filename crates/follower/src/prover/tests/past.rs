//! Batches that have left the latest roots, proved from the store.

use std::num::NonZero;

use rootbook_objects::{Faults, Reach};
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, Name};

use super::*;

async fn ledger_at(head: usize) -> Ledger {
    let mut ledger = Ledger::start().await;
    ledger.publish(head).await;
    ledger
}

/// Of a request for proofs, and of one for the header.
async fn statuses(running: &Running, batch: u64) -> [u16; 2] {
    let asked = request(Some(BatchNumber(batch)), 0..20);
    let proofs = running.raw.post_json("/v1/proofs", &asked).timeout(PATIENCE).send().await;
    let root = running.raw.get(&format!("/v1/roots/{batch}")).timeout(PATIENCE).send().await;
    [proofs, root].map(|answer| answer.map_or_else(|it| it.status().unwrap().as_u16(), |_| 200))
}

async fn hold(ledger: &Ledger, batch: u64) {
    ledger.command(Command::Hold { batch: BatchNumber(batch), term: None }).await;
}

async fn held(running: &Running) -> Vec<u64> {
    let shown: Value = running.raw.get("/v1/pins").json().await.unwrap();
    shown["pins"].as_array().unwrap().iter().map(|pin| pin["batch"].as_u64().unwrap()).collect()
}

#[tokio::test]
async fn a_past_answer_has_the_bytes_that_it_had_while_it_was_recent() {
    let mut ledger = ledger_at(3).await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    let lists = [vec![2], vec![9, 2, 1, 9, 0], (0..1000).collect()];
    let mut answers = Vec::new();
    for batch in (0..=3).map(BatchNumber) {
        for asked in lists.clone().map(|accounts| request(Some(batch), accounts)) {
            answers.push((server.fetch(&asked).await.unwrap().encode(), asked));
        }
    }
    ledger.publish(110).await;
    eventually(async || server.fetch(&request(Some(BatchNumber(113)), [1])).await.ok()).await;
    for (recent, asked) in answers {
        assert_eq!(server.fetch(&asked).await.unwrap().encode(), recent);
    }
}

#[tokio::test]
async fn a_past_check_waits_for_cosignatures_and_takes_no_damage_for_their_absence() {
    let ledger = ledger_at(110).await;
    let running = Running::start(&ledger, patient()).await;
    let store = ledger.history.unfounded(slicing());
    let cosign = |batch: usize, seed| {
        Cosignature::new(
            &ledger.headers[batch],
            Form::Open,
            slicing().all(),
            BatchNumber(0),
            &key(seed),
        )
    };
    let forged = Cosignature { since: BatchNumber(1), ..cosign(5, 100) };
    store.put_cosignatures(&[forged, cosign(5, 77), cosign(6, 100)]).await.unwrap();
    let bare = running.server.root(Some(BatchNumber(5)), 0, Duration::ZERO).await.unwrap();
    assert_eq!(bare.cosignatures, []);

    store.put_cosignatures(&[cosign(5, 100)]).await.unwrap();
    let call = running.raw.post("/v1/checks", request(Some(BatchNumber(5)), 0..4).encode());
    let AttestedAnswer { answer, attested } =
        AttestedAnswer::decode(&call.bytes(1 << 20).await.unwrap()).unwrap();
    check(&ledger, &answer, 0..4);
    assert_eq!(ledger.trust.borrow().check(&attested).unwrap().header, ledger.headers[5]);

    let packs =
        ledger.store.contents().into_keys().filter(|it| it.starts_with("kept/cosignatures/"));
    packs.for_each(|name| ledger.store.overwrite(&name, "rot".into()));
    assert_eq!(statuses(&running, 6).await, [200, 503]);
}

/// Revoking one auditor can postpone another, whose cosignatures were then no longer given.
#[tokio::test]
async fn a_postponed_auditors_cosignatures_are_given_for_an_earlier_trust_file() {
    let ledger = ledger_at(110).await;
    let earlier = ledger.trust.borrow().clone();
    let old = Cosignature::new(
        &ledger.headers[5],
        Form::Open,
        slicing().all(),
        BatchNumber(0),
        &key(100),
    );
    ledger.history.unfounded(slicing()).put_cosignatures(&[old]).await.unwrap();
    ledger.cosign(110).await;
    ledger.trust_file.send_modify(|trust| {
        let groups = ["from-batch-111", "counted-0-to-110-toward-1,1-open"];
        Arc::make_mut(trust).auditors[0].groups = groups.map(Into::into).into();
    });
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    for batch in [5, 110].map(BatchNumber) {
        let given = async || server.root(Some(batch), 0, Duration::ZERO).await.unwrap();
        eventually(async || earlier.check(&given().await).ok()).await;
    }
}

/// The two other proof servers of the roster never run.
#[tokio::test]
async fn only_the_policy_ends_a_batch_and_dead_proof_servers_change_nothing() {
    let ledger = ledger_at(120).await;
    let running = Running::start(&ledger, patient()).await;
    assert_eq!(statuses(&running, 3).await, [200; 2]);
    hold(&ledger, 2).await;
    ledger.keep_from(10).await;
    assert_eq!(held(&running).await, [2]);
    for (batch, status) in [(2, 200), (3, 410), (9, 410), (10, 200), (11, 200)] {
        assert_eq!(statuses(&running, batch).await, [status; 2], "batch {batch}");
    }
    ledger.store.lose(&Name::Batch(BatchNumber(15)).to_string());
    assert_eq!(statuses(&running, 15).await, [503; 2]);

    ledger.command(Command::Release(BatchNumber(2))).await;
    eventually(async || (statuses(&running, 2).await == [410; 2]).then_some(())).await;
    assert!(held(&running).await.is_empty());
}

#[tokio::test]
async fn a_silent_store_costs_past_requests_a_503_and_recent_ones_nothing() {
    let ledger = ledger_at(110).await;
    ledger.store.set_store_faults(Faults {
        reach: Reach::Away(Duration::from_secs(600)),
        ..Faults::default()
    });
    let mut settings = Settings { pinned_requests_at_once: 4, ..patient() };
    settings.past.wait_ms = 600_000;
    let running = Running::start(&ledger, settings.clone()).await;
    let old = request(Some(BatchNumber(5)), [1]);
    let mut crowd =
        futures::stream::FuturesUnordered::from_iter((0..12).map(|_| running.server.fetch(&old)));
    for _beyond_the_queue in 0..8 {
        let refusal = futures::StreamExt::next(&mut crowd).await.unwrap().unwrap_err();
        assert!(refusal.to_string().contains("limit of 4 requests about past"), "{refusal}");
    }
    for batch in [None, Some(BatchNumber(11))] {
        check(&ledger, &running.server.fetch(&request(batch, 0..99)).await.unwrap(), 0..99);
    }
    drop(crowd);
    running.stop().await;

    settings.past.wait_ms = 200;
    let running = Running::start(&ledger, settings).await;
    assert_eq!(statuses(&running, 5).await, [503; 2]);
    ledger.store.set_store_faults(Faults::default());
    eventually(async || (statuses(&running, 5).await == [200; 2]).then_some(())).await;
}

#[tokio::test]
async fn a_request_gets_few_cells_unless_its_batch_is_held_and_each_is_rebuilt_once() {
    let ledger = ledger_at(110).await;
    let mut settings = patient();
    settings.past.cells_per_request = NonZero::<usize>::MIN;
    let host = Host::inline(MemoryDisk::new());
    let transport = transport(&ledger.network, "prover-1");
    let running = Running::spawn_on(&ledger, transport, host.clone(), settings);
    eventually(async || running.server.ready().await.ok()).await;
    assert_eq!(statuses(&running, 5).await, [413, 200]);
    hold(&ledger, 5).await;
    assert_eq!(held(&running).await, [5]);
    for _ in 0..3 {
        assert_eq!(statuses(&running, 5).await, [200; 2]);
    }
    assert!(rootbook_io::Metrics::encode(&[&host.metrics]).contains("rebuilt_cells_total 2\n"));
}

#[tokio::test]
async fn the_batch_that_it_halted_on_is_served_neither_from_the_store_nor_as_a_handover() {
    let mut ledger = ledger_at(110).await;
    ledger.next_key = 1;
    ledger.publish_false_totals().await;
    let running = Running::spawn(&ledger, MemoryDisk::new(), patient());
    let newest = eventually(async || running.server.root(None, 0, Duration::ZERO).await.ok()).await;
    for batch in [2, 111] {
        hold(&ledger, batch).await;
    }
    assert_eq!(held(&running).await, [2]);
    assert_eq!(statuses(&running, 2).await, [200; 2]);
    assert_eq!(statuses(&running, 111).await, [503; 2]);
    assert_eq!(newest.handovers, []);
}

#[tokio::test]
async fn a_store_of_another_history_is_refused_and_one_that_only_lags_is_used() {
    let ledger = ledger_at(130).await;
    for (is_other, head) in [(true, 130), (true, 20), (false, 20)] {
        let mut second = ledger_at(1).await;
        second.next_key = is_other.into();
        second.publish(1).await;
        second.next_key = 0;
        second.publish(head - 2).await;
        let running = Running::start(&ledger, patient()).await;
        ledger.store.empty();
        for (name, bytes) in second.store.contents() {
            ledger.store.overwrite(&name, bytes);
        }
        assert_eq!(statuses(&running, 5).await, [if is_other { 503 } else { 200 }; 2]);
        running.stop().await;
    }
}

#[tokio::test]
async fn an_empty_server_whose_feed_has_no_live_pieces_gets_every_root_from_stored_ones() {
    for head in [5, 130] {
        let ledger = ledger_at(head).await;
        ledger.switches.has_no_pieces.store(true, SeqCst);
        let Running { server, .. } = Running::start(&ledger, patient()).await;
        ledger.store.empty();
        for batch in [head.saturating_sub(99), head] {
            let asked = request(Some(BatchNumber(batch as u64)), 0..ACCOUNTS);
            check(&ledger, &server.fetch(&asked).await.unwrap(), 0..ACCOUNTS);
        }
    }
}

/// A request that was made just in time once cost a rebuild, and a crowd of them jammed the past.
#[tokio::test]
async fn a_root_that_has_just_left_the_latest_hundred_needs_no_store() {
    let mut ledger = ledger_at(3).await;
    let spare_roots = Settings::default().spare_roots;
    let running = Running::start(&ledger, Settings { spare_roots, ..patient() }).await;
    ledger.publish(127).await;
    eventually(async || running.server.root(Some(BatchNumber(130)), 0, PATIENCE).await.ok()).await;
    ledger.store.empty();
    let oldest = 31 - u64::from(spare_roots);
    let asked = request(Some(BatchNumber(oldest)), 0..4);
    check(&ledger, &running.server.fetch(&asked).await.unwrap(), 0..4);
    assert_eq!(statuses(&running, oldest - 1).await, [503; 2]);
}
