//! Real relays between ledger nodes and auditors.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use rootbook_feed::*;
use rootbook_io::MemoryDisk;
use rootbook_protocol::{
    BatchNumber, BlindRecord, Cosignature, Encoded, Evidence, Form, LedgerKey, Root,
};
use rootbook_rpc::{NodeStatus, State};

use crate::support::*;

async fn status_of(cluster: &Cluster) -> (State, Option<BatchNumber>) {
    pass_seconds(5).await;
    let call = cluster.peer("exchange-1", "relay-1").get("/v1/status");
    let status: NodeStatus = call.json().await.unwrap();
    (status.state, status.batch)
}

#[tokio::test(start_paused = true)]
async fn the_ledger_sends_the_same_for_thirty_auditors_as_for_one() {
    let chain = Chain::new(BatchNumber(12));
    let mut sent = Vec::new();
    for auditors in [1, AUDITORS] {
        let cluster = Cluster::new(1, 1);
        let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(6)).await;
        let _relay = cluster.relay("relay-1", &MemoryDisk::new());
        pass_seconds(1).await;
        // They start from before the relay did, so it must fetch older batches too.
        let follow = |number| {
            let client = cluster.client(&format!("auditor-{number}"), Sources::FeedServers);
            client.follow(chain.signed(BatchNumber(0)), Form::Blind, None)
        };
        let mut followers = Vec::from_iter((1..=auditors).map(follow));
        ledger.kept.add(&chain, BatchNumber(7)..=BatchNumber(12)).await;
        for follower in &mut followers {
            for batch in (1..=12).map(BatchNumber) {
                chain.assert_has(batch, &soon(follower.next()).await.unwrap());
            }
        }
        sent.push(ledger.conduct.lock().sent_bytes);
    }
    assert_eq!(sent[0], sent[1]);
}

#[tokio::test(start_paused = true)]
async fn slices_are_forwarded_before_the_batch_is_whole_and_finished_from_another_node() {
    let (cluster, chain) = (Cluster::new(2, 1), Chain::sized(BatchNumber(1), 2, 6000));
    let first = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let _relay = cluster.relay("relay-1", &MemoryDisk::new());
    assert_eq!(status_of(&cluster).await, (State::Ready, Some(BatchNumber(0))));
    let client = cluster.client("auditor-2", Sources::FeedServers);
    let mut early = client.follow(chain.signed(BatchNumber(0)), Form::Blind, "0-1".parse().ok());
    let mut whole = client.follow(chain.signed(BatchNumber(0)), Form::Blind, None);

    first.conduct.lock().hang_at = Some(chain.batch(BatchNumber(1)).slices[2].clone());
    first.kept.add(&chain, BatchNumber(1)..=BatchNumber(1)).await;
    chain.assert_has(BatchNumber(1), &soon(early.next()).await.unwrap());
    assert_eq!(client.head().await.unwrap().batch(), 0);

    let _second = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(1)).await;
    chain.assert_has(BatchNumber(1), &soon(whole.next()).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_relay_starts_empty_resumes_and_skips_what_is_gone() {
    let (cluster, chain, disk) =
        (Cluster::new(1, 1), Chain::new(BatchNumber(20)), MemoryDisk::new());
    let relay = cluster.relay("relay-1", &disk);
    assert_eq!(status_of(&cluster).await, (State::Joining, None));
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(5)).await;
    assert_eq!(status_of(&cluster).await, (State::Ready, Some(BatchNumber(5))));
    relay.stop.cancel();
    soon(relay.task).await.unwrap().unwrap();

    ledger.kept.add(&chain, BatchNumber(6)..=BatchNumber(9)).await;
    let disk = disk.power_cut(0);
    let _relay = cluster.relay("relay-1", &disk);
    assert_eq!(status_of(&cluster).await, (State::Ready, Some(BatchNumber(9))));
    ledger.stop.cancel();
    assert_eq!(status_of(&cluster).await, (State::Stale, Some(BatchNumber(9))));

    let _forgetful =
        cluster.feed_server("ledger-1", &chain, BatchNumber(18)..=BatchNumber(20)).await;
    assert_eq!(status_of(&cluster).await, (State::Ready, Some(BatchNumber(20))));
    let client = cluster.client("auditor-1", Sources::FeedServers);
    assert_eq!(client.headers(BatchNumber(0), 100).await.unwrap().len(), 10);
    chain
        .assert_has(BatchNumber(7), &client.batch(BatchNumber(7), Form::Open, None).await.unwrap());
    assert!(matches!(client.published(BatchNumber(12)).await, Err(FeedError::Gone)));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_is_never_served_and_is_dropped() {
    let (mut cluster, chain, disk) =
        (Cluster::new(1, 1), Chain::new(BatchNumber(4)), MemoryDisk::new());
    cluster.settings.archive.cache_bytes = 0;
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let _relay = cluster.relay("relay-1", &disk);
    pass_seconds(1).await;
    ledger.kept.add(&chain, BatchNumber(1)..=BatchNumber(4)).await;
    pass_seconds(1).await;

    disk.flip_bit("archive/000000000002.batch", 8 * 1500);
    let client = cluster.client("auditor-2", Sources::FeedServers);
    chain.assert_has(
        BatchNumber(2),
        &client.batch(BatchNumber(2), Form::Blind, None).await.unwrap(),
    );
    pass_seconds(1).await;
    assert_eq!(check(&disk).unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn asking_again_for_a_piece_reaches_another_ledger_node() {
    let (cluster, chain) = (Cluster::new(2, 1), Chain::new(BatchNumber(0)));
    let _first = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let _second = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let _relay = cluster.relay("relay-1", &MemoryDisk::new());
    pass_seconds(1).await;
    let (client, mut pieces) = (cluster.client("auditor-2", Sources::FeedServers), BTreeSet::new());
    for attempt in 0..2 {
        let piece = client.piece(Form::Blind, 3, attempt).await.unwrap();
        let chunks: Vec<_> = piece.chunks.try_collect().await.unwrap();
        pieces.insert(String::from_utf8(chunks.concat()).unwrap());
    }
    assert_eq!(Vec::from_iter(pieces), ["ledger-1 blind 3", "ledger-2 blind 3"]);
    assert!(client.piece(Form::Open, 3, 0).await.is_err(), "a relay lends nobody its rights");
}

#[tokio::test(start_paused = true)]
async fn a_broken_link_halts_the_relay_and_still_reaches_its_auditors() {
    let (cluster, disk) = (Cluster::new(1, 1), MemoryDisk::new());
    let chain =
        Chain::new(BatchNumber(2)).branch(BatchNumber(2), |header| header.pre_root = Root::ZERO);
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(2)).await;
    let _relay = cluster.relay("relay-1", &disk);
    pass_seconds(1).await;
    ledger.kept.add(&chain, BatchNumber(3)..=BatchNumber(3)).await;
    assert_eq!(status_of(&cluster).await, (State::Halted, Some(BatchNumber(2))));
    assert!(disk.files().iter().any(|(name, _)| name.starts_with("evidence/relay-1.")));

    let client = cluster.client("auditor-1", Sources::FeedServers);
    let ended = soon(client.follow(chain.signed(BatchNumber(2)), Form::Open, None).next()).await;
    assert!(matches!(ended, Err(FeedError::Contradiction(Evidence::BrokenLink(_)))));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_halts_on_a_full_disk_keeps_its_evidence_once_there_is_room() {
    let (cluster, disk) = (Cluster::new(1, 1), MemoryDisk::new());
    let chain =
        Chain::new(BatchNumber(2)).branch(BatchNumber(2), |header| header.pre_root = Root::ZERO);
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(2)).await;
    let _relay = cluster.relay("relay-1", &disk);
    pass_seconds(5).await;
    disk.set_capacity(Some(0));
    ledger.kept.add(&chain, BatchNumber(3)..=BatchNumber(3)).await;
    assert_eq!(status_of(&cluster).await.0, State::Halted);
    let is_kept = || disk.files().iter().any(|(name, _)| name.ends_with(".evidence"));
    assert!(!is_kept());
    disk.set_capacity(None);
    pass_seconds(5).await;
    assert!(is_kept());
}

#[tokio::test(start_paused = true)]
async fn a_halted_relay_stays_halted_after_a_restart() {
    let (cluster, disk, chain) =
        (Cluster::new(1, 1), MemoryDisk::new(), Chain::new(BatchNumber(3)));
    let broken = chain.branch(BatchNumber(2), |header| header.pre_root = Root::ZERO);
    let ledger = cluster.feed_server("ledger-1", &broken, BatchNumber(0)..=BatchNumber(2)).await;
    let relay = cluster.relay("relay-1", &disk);
    pass_seconds(1).await;
    ledger.kept.add(&broken, BatchNumber(3)..=BatchNumber(3)).await;
    assert_eq!(status_of(&cluster).await, (State::Halted, Some(BatchNumber(2))));
    relay.stop.cancel();
    soon(relay.task).await.unwrap().unwrap();
    ledger.stop.cancel();
    pass_seconds(1).await;

    // This batch 3 follows batch 2, and is a second header for its number.
    let _ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(3)).await;
    let _relay = cluster.relay("relay-1", &disk.power_cut(0));
    assert_eq!(status_of(&cluster).await, (State::Halted, Some(BatchNumber(2))));
    let shown = cluster.peer("auditor-2", "relay-1").get("/v1/contradiction").bytes(4096).await;
    assert!(matches!(Evidence::decode(&shown.unwrap()), Ok(Evidence::BrokenLink(_))));
}

#[tokio::test(start_paused = true)]
async fn a_relay_halts_once_the_trust_file_retires_the_key_of_batches_that_it_holds() {
    let (cluster, disk, chain) =
        (Cluster::new(1, 1), MemoryDisk::new(), Chain::new(BatchNumber(5)));
    let _thief = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(5)).await;
    let relay = cluster.relay("relay-1", &disk);
    assert_eq!(status_of(&cluster).await.0, State::Ready);
    for (last, state) in [(5, State::Ready), (4, State::Halted)] {
        cluster.trust.send_modify(|trust| {
            std::sync::Arc::make_mut(trust).ledger_keys[0].last_batch = Some(BatchNumber(last));
        });
        assert_eq!(status_of(&cluster).await.0, state);
    }
    relay.stop.cancel();
    soon(relay.task).await.unwrap().unwrap();
    let _relay = cluster.relay("relay-1", &disk.power_cut(0));
    assert_eq!(status_of(&cluster).await.0, State::Halted);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_ends_under_a_stolen_key_shows_no_header_until_it_holds_the_handover() {
    let mut chain = Chain::new(BatchNumber(2));
    let thiefs = chain.branch(BatchNumber(2), |header| header.id.0 += 1);
    chain.hand_over(1);
    for (first_followed, last, is_misled) in [(&chain, 2, false), (&thiefs, 3, true)] {
        let cluster = Cluster::new(1, 1);
        let batches = BatchNumber(0)..=BatchNumber(last);
        let first = cluster.feed_server("ledger-1", first_followed, batches).await;
        let _relay = cluster.relay("relay-1", &MemoryDisk::new());
        let shown = async || {
            pass_seconds(5).await;
            let mut shown = Vec::new();
            for path in ["/v1/head", "/v1/batches/2", "/v1/headers?from=2"] {
                shown.push(cluster.peer("auditor-1", "relay-1").get(path).send().await.is_ok());
            }
            shown
        };
        assert_eq!(shown().await, [true; 3]);
        cluster.trust.send_modify(|trust| {
            let keys = &mut std::sync::Arc::make_mut(trust).ledger_keys;
            (keys[0].last_batch, keys[0].certifies) = (Some(BatchNumber(3)), false);
            keys.push(LedgerKey::new(key(1).public()));
        });
        assert_eq!(shown().await, [false; 3]);
        if !is_misled {
            first.kept.add(&chain, BatchNumber(3)..=BatchNumber(3)).await;
        }
        assert_eq!(shown().await, [!is_misled; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn evidence_leaves_the_disks_reserve_alone_and_no_draft_behind() {
    let (cluster, disk, chain) =
        (Cluster::new(1, 1), MemoryDisk::new(), Chain::new(BatchNumber(1)));
    let _ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(1)).await;
    let folder = rootbook_io::Disk::folder(&disk, "evidence").unwrap();
    folder.create("auditor-9.00.evidence.draft").unwrap();
    let _relay = cluster.relay("relay-1", &disk);
    pass_seconds(5).await;
    let headers = Box::new([chain.signed(BatchNumber(0)), chain.signed(BatchNumber(1))]);
    let auditor = cluster.peer("auditor-1", "relay-1");
    let (reserve, large) = (LEAVE_FREE_BYTES, 2 << 20);
    for (room, bytes, is_taken, files) in [
        (reserve + (1 << 20), large, false, 0),
        (1000, 2000, false, 0),
        (4000, 2000, true, 1),
        (reserve + (3 << 20), large, true, 2),
    ] {
        disk.set_capacity(Some(disk.used_bytes() + room));
        let evidence = Evidence::BadAssets { headers: headers.clone(), list: vec![0; bytes] };
        assert_eq!(calls::post_evidence(&auditor, &evidence).await.is_ok(), is_taken, "{room}");
        assert_eq!(folder.list().unwrap().len(), files, "{room}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_shows_the_ledger_what_its_auditors_have_seen_if_it_is_signed() {
    let (cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(9)));
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(2)).await;
    let _relay = cluster.relay("relay-1", &MemoryDisk::new());
    pass_seconds(1).await;
    let mut forged = chain.signed(BatchNumber(9));
    forged.header.batch += 1;
    for seen in [chain.signed(BatchNumber(5)), forged] {
        let call = cluster.peer("auditor-2", "relay-1").get("/v1/head");
        call.header(SEEN, seen.to_string()).send().await.unwrap();
    }
    pass_seconds(5).await;
    let shown = ledger.conduct.lock().calls.iter().rev().find_map(|(_, seen)| *seen);
    assert_eq!(shown, Some(chain.signed(BatchNumber(5))));
}

#[tokio::test(start_paused = true)]
async fn the_scrub_reads_a_bounded_share_of_the_headers_and_gets_round_to_all() {
    let newest = MAX_HEADERS as u64 + 1;
    let (mut cluster, chain) = (Cluster::new(1, 1), Chain::sized(BatchNumber(newest), 0, 0));
    let archive = &mut cluster.settings.archive;
    (archive.scrub_header_bytes, archive.scrub_pause_ms) = (1, 20_000);
    let _ledger =
        cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(newest)).await;
    let disk = MemoryDisk::new();
    let _relay = cluster.relay("relay-1", &disk);
    // Stints take the newer and the older headers in turn.
    pass_seconds(30).await;
    disk.flip_bit("archive/000000000000.headers", 800);
    pass_seconds(20).await;
    assert_eq!(check(&disk).unwrap().len(), 1);
    pass_seconds(20).await;
    assert_eq!(check(&disk).unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn more_relays_ask_no_more_of_the_ledger_and_pass_on_what_makes_short_slices() {
    let (cluster, chain) = (Cluster::new(1, 14), Chain::new(BatchNumber(40)));
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let start = |number| cluster.relay(&format!("relay-{number}"), &MemoryDisk::new());
    let relays = Vec::from_iter((1..=14).map(start));
    pass_seconds(30).await;
    ledger.conduct.lock().calls.clear();
    // The 13th blind auditor's relay is on the third level: 13 reads 9, which reads 1.
    let client = cluster.client("auditor-17", Sources::FeedServers);
    let mut short = client.follow_short(
        chain.signed(BatchNumber(0)),
        Form::Blind,
        chain.batch(BatchNumber(0)).range,
    );
    let mut plain = client.follow(chain.signed(BatchNumber(0)), Form::Blind, None);
    let inserts = Inserts::of([false, true, false].into_iter());

    for number in 1..=40 {
        if number == 30 {
            relays[0].stop.cancel();
        }
        let began = tokio::time::Instant::now();
        let batch = Batch { inserts: vec![inserts.clone(); 4], ..chain.batch(BatchNumber(number)) };
        ledger.kept.archive.append(batch).await.unwrap();
        let (short, plain) = (soon(short.next()).await.unwrap(), soon(plain.next()).await.unwrap());
        assert!(began.elapsed().as_millis() <= 110, "batch {number} took {:?}", began.elapsed());
        chain.assert_has(BatchNumber(number), &plain);
        assert_eq!((short.short.len(), plain.short.len()), (4, 0));
        for (short, plain) in short.slices.iter().zip(&plain.slices) {
            assert_eq!(*short, shorten::<BlindRecord>(plain, &inserts).unwrap());
        }
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
    assert_eq!(plain.source().unwrap(), "relay-13");
    assert_eq!(ledger.calls_to("stream"), 0, "the first four were reading already");
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_a_relay_will_not_keep_is_fetched_once_for_all_its_slices() {
    let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(9)));
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(9)).await;
    cluster.settings.archive.keep_bytes = 1;
    let _relay = cluster.relay("relay-1", &MemoryDisk::new());
    pass_seconds(3).await;
    let client = cluster.client("auditor-1", Sources::FeedServers);
    let calls = ledger.calls_to("/3");
    chain
        .assert_has(BatchNumber(3), &client.batch(BatchNumber(3), Form::Open, None).await.unwrap());
    pass_seconds(1).await;
    let fetched = ledger.calls_to("/3");
    assert!(fetched > calls);
    chain
        .assert_has(BatchNumber(3), &client.batch(BatchNumber(3), Form::Open, None).await.unwrap());
    assert_eq!(ledger.calls_to("/3"), fetched);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_another_feeds_is_stale_while_no_ledger_node_runs() {
    let (cluster, chain) = (Cluster::new(1, 5), Chain::new(BatchNumber(3)));
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(3)).await;
    let start = |number| cluster.relay(&format!("relay-{number}"), &MemoryDisk::new());
    let _relays = [1, 2, 3, 4, 5].map(start);
    let fifth = async || {
        pass_seconds(20).await;
        let relay = cluster.peer("exchange-1", "relay-5");
        relay.get("/v1/status").json::<NodeStatus>().await.unwrap().state
    };
    assert_eq!(fifth().await, State::Ready);
    ledger.stop.cancel();
    assert_eq!(fifth().await, State::Stale);
    let _ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(3)).await;
    assert_eq!(fifth().await, State::Ready);
}

#[tokio::test(start_paused = true)]
async fn a_delta_that_is_missing_after_a_given_batch_is_named() {
    let (disk, chain) = (MemoryDisk::new(), Chain::new(BatchNumber(6)));
    let kept = Kept::uncached(&disk).await;
    kept.add(&chain, BatchNumber(0)..=BatchNumber(2)).await;
    kept.add(&chain, BatchNumber(5)..=BatchNumber(6)).await;
    let missing = |after| {
        let found = missing_deltas(&disk, Some(BatchNumber(after))).unwrap();
        Vec::from_iter(found.into_iter().map(|damage| damage.file))
    };
    assert_eq!(missing(1), ["archive/000000000003.batch"]);
    assert!(missing(4).is_empty());
}

/// `can-stop` once counted such a relay, since it is ready until a write fails.
#[tokio::test(start_paused = true)]
async fn an_idle_relay_says_so_when_its_disk_is_full() {
    let (cluster, chain, disk) =
        (Cluster::new(1, 1), Chain::new(BatchNumber(1)), MemoryDisk::new());
    let _ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(1)).await;
    let _relay = cluster.relay("relay-1", &disk);
    assert_eq!(status_of(&cluster).await, (State::Ready, Some(BatchNumber(1))));
    let has_room =
        async || Standby::of(&cluster.peer("exchange-1", "relay-1")).await.unwrap().has_room;
    assert!(has_room().await);
    disk.set_capacity(Some(disk.used_bytes()));
    assert!(!has_room().await);
    disk.set_capacity(None);
    disk.set_file_capacity(Some(disk.files().len()));
    assert!(!has_room().await);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_was_not_posted_a_cosignature_answers_for_it_before_it_is_stored() {
    let (mut cluster, chain) = (Cluster::new(1, 4), Chain::new(BatchNumber(1)));
    cluster.fill_store(&chain).await;
    let _ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(1)).await;
    let relays = [1, 2, 3, 4].map(|it| cluster.relay(&format!("relay-{it}"), &MemoryDisk::new()));
    pass_seconds(2).await;
    let header = chain.signed(BatchNumber(1)).header;
    let slices = header.slicing.all();
    let posted = [Cosignature::new(&header, Form::Blind, slices, BatchNumber(0), &auditor_key(2))];
    for relay in ["relay-1", "relay-2"] {
        calls::post_cosignatures(&cluster.peer("auditor-2", relay), &posted).await.unwrap();
    }
    let asked = cluster.peer("prover-1", "relay-4");
    assert_eq!(calls::cosignatures_of(&asked, header.batch).await.unwrap(), posted);
    relays[0].stop.cancel();
    assert_eq!(calls::cosignatures_of(&asked, header.batch).await.unwrap(), posted);
}

/// It counted as an emptied witness. A restarted ledger then waited for it, and it for the ledger.
#[tokio::test(start_paused = true)]
async fn a_relay_whose_only_batch_is_damaged_still_shows_its_header() {
    let (cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(0)));
    let ledger = cluster.feed_server("ledger-1", &chain, BatchNumber(0)..=BatchNumber(0)).await;
    let disk = MemoryDisk::new();
    let relay = cluster.relay("relay-1", &disk);
    assert_eq!(status_of(&cluster).await, (State::Ready, Some(BatchNumber(0))));
    ledger.stop.cancel();
    relay.stop.cancel();
    relay.task.await.unwrap().unwrap();

    disk.flip_bit("archive/000000000000.batch", 800);
    let _relay = cluster.relay("relay-1", &disk);
    assert_eq!(status_of(&cluster).await.1, None, "the damage went unseen");
    let relay = cluster.peer("ledger-1", "relay-1");
    let seen = calls::newest_seen(&relay, std::time::Duration::from_secs(1)).await.unwrap();
    assert_eq!((seen.newest, seen.is_unconfirmed), (Some(chain.signed(BatchNumber(0))), false));
}
