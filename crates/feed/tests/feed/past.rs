//! Batches that have left every cache, and come from the store.

use std::time::Duration;

use futures::future::try_join_all;
use rootbook_feed::*;
use rootbook_io::{Disk, MemoryDisk};
use rootbook_objects::{Faults, Reach};
use rootbook_protocol::{BatchNumber, Blinder, Encoded, Form, Reader, SliceHead};
use rootbook_rpc::{CallError, NodeStatus, State, StatusCode};
use rootbook_store::{Layer, Level, Life, Name, Policy, Run};
use tokio::time::{Instant, timeout};

use crate::support::*;

const GENESIS: BatchNumber = BatchNumber::GENESIS;
const AT_ONCE: Duration = Duration::from_millis(1);
const NEVER: Duration = Duration::from_secs(1_000_000);

/// A ledger node and a relay that cache only their newest batch. The store has all of `chain`.
async fn forgetful(cluster: &mut Cluster, chain: &Chain) -> (TestServer, MemoryDisk) {
    cluster.settings.archive.keep_bytes = 0;
    cluster.fill_store(chain).await;
    let ledger = cluster.feed_server("ledger-1", chain, GENESIS..=chain.newest()).await;
    ledger.kept.archive.set_floor(BatchNumber::MAX);
    let disk = MemoryDisk::new();
    cluster.relay("relay-1", &disk);
    pass_seconds(5).await;
    assert_eq!(ledger.kept.archive.oldest(), Some(chain.newest()));
    (ledger, disk)
}

/// Leaves the batches up to `last` in blocks of these levels alone.
async fn pack(cluster: &Cluster, chain: &Chain, last: u64, levels: &[Level]) {
    let store = cluster.history().current().await.unwrap().store;
    for &level in levels {
        let whole = BatchNumber(1)..=BatchNumber(last).round_down(level.batches());
        for span in Run::FROM_GENESIS.spans(level, whole) {
            store.pack(span, &chain.signed(span.last).header).await.unwrap();
        }
    }
    (1..=last).for_each(|batch| cluster.store.lose(&own_object(batch)));
}

fn own_object(batch: u64) -> String {
    Name::Batch(BatchNumber(batch)).to_string()
}

fn send_away(cluster: &Cluster, fails_after: Duration) {
    cluster.store.set_store_faults(Faults { reach: Reach::Away(fails_after), ..Faults::default() });
}

fn slow_down(cluster: &Cluster, ms: u64) {
    let delay = Duration::from_millis(ms);
    cluster.store.set_store_faults(Faults { delay, ..Faults::default() });
}

fn follow(cluster: &Cluster, chain: &Chain, auditor: u8) -> Follower {
    let form = if auditor % 5 == 1 { Form::Open } else { Form::Blind };
    let client = cluster.client(&format!("auditor-{auditor}"), Sources::FeedServers);
    client.follow(chain.signed(GENESIS), form, None)
}

async fn assert_follows(follower: &mut Follower, chain: &Chain, first: u64, last: u64) {
    for batch in (first..=last).map(BatchNumber) {
        chain.assert_has(batch, &soon(follower.next()).await.unwrap());
    }
}

/// What each of a batch's routes answers.
async fn statuses(cluster: &Cluster, server: &str, batch: u64) -> Vec<u16> {
    let mut statuses = Vec::new();
    for path in ["/v1/batches/N", "/v1/batches/N/open/1", "/v1/stream/open?from=N"] {
        let call = cluster.peer("prover-1", server).get(&path.replace('N', &batch.to_string()));
        let answer = call.timeout(Duration::from_secs(10)).send().await;
        statuses.push(answer.map_or_else(|error| error.status().unwrap().as_u16(), |_| 200));
    }
    statuses
}

async fn status_of_relay(cluster: &Cluster) -> NodeStatus {
    pass_seconds(10).await;
    cluster.peer("exchange-1", "relay-1").get("/v1/status").json().await.unwrap()
}

fn cached(disk: &MemoryDisk) -> Vec<u64> {
    let number = |name: &str| name.strip_prefix("archive/")?.strip_suffix(".batch")?.parse().ok();
    disk.files().iter().filter_map(|(name, _)| number(name)).collect()
}

#[tokio::test(start_paused = true)]
async fn auditors_catch_up_through_blocks_and_own_objects_and_leave_the_cache_alone() {
    let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(2300)));
    cluster.settings.archive.unpack_bytes = 2 << 20;
    let (ledger, disk) = forgetful(&mut cluster, &chain).await;
    pack(&cluster, &chain, 2176, &[Level::Small, Level::Medium]).await;
    for first in (1..2048).step_by(64).map(BatchNumber) {
        cluster.store.lose(&Name::Manifest(Layer::Block(Level::Small, first)).to_string());
    }
    let chain = chain.grown_to(BatchNumber(2301));
    let mut followers = [1, 2].map(|auditor| follow(&cluster, &chain, auditor));
    for follower in &mut followers {
        assert_follows(follower, &chain, 1, 2300).await;
    }
    assert_eq!(cached(&disk), [2300]);
    ledger.kept.add(&chain, chain.newest()..=chain.newest()).await;
    assert_follows(&mut followers[0], &chain, 2301, 2301).await;
}

#[tokio::test(start_paused = true)]
async fn relays_and_ledger_nodes_give_any_kept_batch_on_each_route() {
    let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(140)));
    let _servers = forgetful(&mut cluster, &chain).await;
    pack(&cluster, &chain, 128, &[Level::Small]).await;
    for sources in [Sources::FeedServers, Sources::Ledgers] {
        let client = cluster.client("prover-1", sources);
        for batch in [130, 100, 64, 1, 129].map(BatchNumber) {
            for (form, range) in [(Form::Open, None), (Form::Blind, "1-2".parse().ok())] {
                pass_seconds(10).await;
                chain.assert_has(batch, &client.batch(batch, form, range).await.unwrap());
                let mut follower = client.follow(chain.signed(batch - 1), form, range);
                assert_follows(&mut follower, &chain, batch.0, batch.0 + 1).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn thirty_auditors_ask_no_more_of_the_store_than_one_and_its_round_trips_overlap() {
    let chain = Chain::new(BatchNumber(400));
    let mut requests = Vec::new();
    for auditors in [1, AUDITORS] {
        let mut cluster = Cluster::new(1, 1);
        let _servers = forgetful(&mut cluster, &chain).await;
        pack(&cluster, &chain, 128, &[Level::Small]).await;
        slow_down(&cluster, 30);
        let (before, began) = (cluster.store.requests(), Instant::now());
        for mut follower in Vec::from_iter((1..=auditors).map(|it| follow(&cluster, &chain, it))) {
            assert_follows(&mut follower, &chain, 1, 400).await;
        }
        assert!(began.elapsed() < 400 * Duration::from_millis(30) / 3, "{:?}", began.elapsed());
        requests.push(cluster.store.requests() - before);
    }
    assert_eq!(requests[0], requests[1]);
}

#[tokio::test(start_paused = true)]
async fn a_stream_stays_alive_while_a_block_takes_longer_than_its_reader_would_wait() {
    let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(130)));
    let _servers = forgetful(&mut cluster, &chain).await;
    pack(&cluster, &chain, 128, &[Level::Small]).await;
    assert_eq!(statuses(&cluster, "relay-1", 129).await, [200; 3]);
    slow_down(&cluster, 450);
    let call = cluster.peer("auditor-1", "relay-1").get("/v1/stream/open?from=1");
    let mut stream = call.timeout(Duration::from_secs(3)).send().await.unwrap();
    slow_down(&cluster, 5000);
    let (began, last) = (Instant::now(), chain.batch(BatchNumber(128)).slices[3].clone());
    let mut received = Vec::new();
    while !received.windows(last.len()).any(|bytes| bytes == last) {
        received = stream.chunk(Duration::from_millis(1100)).await.unwrap().unwrap().to_vec();
        assert!(began.elapsed().as_secs() < 600);
    }
    assert!(began.elapsed().as_secs() > 30);
}

#[tokio::test(start_paused = true)]
async fn readers_at_more_places_than_there_is_memory_for_all_get_their_turn() {
    let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(330)));
    let _servers = forgetful(&mut cluster, &chain).await;
    pack(&cluster, &chain, 320, &[Level::Small]).await;
    slow_down(&cluster, 100);
    let read = async |after: u64| {
        let client = cluster.client("auditor-1", Sources::FeedServers);
        let mut follower = client.follow(chain.signed(BatchNumber(after)), Form::Open, None);
        assert_follows(&mut follower, &chain, after + 1, 330).await;
    };
    futures::future::join_all([280, 210, 140, 70, 0].map(read)).await;
}

#[tokio::test(start_paused = true)]
async fn while_the_store_is_away_an_auditor_waits_and_new_batches_get_through() {
    for fails_after in [AT_ONCE, NEVER] {
        let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(20)));
        let (ledger, _) = forgetful(&mut cluster, &chain).await;
        send_away(&cluster, fails_after);
        let mut behind = follow(&cluster, &chain, 1);
        assert!(timeout(Duration::from_secs(700), behind.next()).await.is_err());
        for server in ["relay-1", "ledger-1"] {
            assert_eq!(statuses(&cluster, server, 5).await, [503; 3]);
        }

        let chain = chain.grown_to(BatchNumber(30));
        ledger.kept.archive.set_floor(BatchNumber(21));
        ledger.kept.add(&chain, BatchNumber(21)..=chain.newest()).await;
        pass_seconds(5).await;
        let client = cluster.client("auditor-2", Sources::FeedServers);
        let mut level = client.follow(chain.signed(BatchNumber(20)), Form::Blind, None);
        assert_follows(&mut level, &chain, 21, 30).await;

        slow_down(&cluster, 0);
        assert_follows(&mut behind, &chain, 1, 30).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_the_store_has_damaged_or_lost_is_not_gone() {
    let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(140)));
    let _servers = forgetful(&mut cluster, &chain).await;
    pack(&cluster, &chain, 128, &[Level::Small]).await;
    cluster.store.overwrite(&own_object(70), "damaged, but in a block too".into());
    cluster.store.damage(&Name::Part(Layer::Block(Level::Small, BatchNumber(1)), 0).to_string());
    cluster.store.overwrite(&own_object(130), "damaged".into());
    cluster.store.lose(&own_object(131));
    let mut elsewhere = Cluster::new(1, 0);
    let other = chain.branch(BatchNumber(131), |header| header.id.0 += 1);
    elsewhere.fill_store(&other).await;
    cluster.store.overwrite(&own_object(132), elsewhere.store.contents()[&own_object(132)].clone());
    for server in ["relay-1", "ledger-1"] {
        assert_eq!(statuses(&cluster, server, 70).await, [200; 3]);
        assert_eq!(statuses(&cluster, server, 5).await, [200, 503, 503]);
        for batch in 130..=132 {
            assert_eq!(statuses(&cluster, server, batch).await, [503; 3], "{batch}");
        }
    }
    cluster.store.empty();
    assert_eq!(statuses(&cluster, "relay-1", 6).await, [503; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_gone_once_the_policy_and_every_ledger_node_have_let_it_go() {
    let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(20)));
    let policy = Policy::new(vec![Run::new(BatchNumber(10), None)], Policy::DEFAULT_KEEP_MS);
    let bare = vec![BatchNumber(4)..=BatchNumber(5)];
    cluster.fill_store_under(&chain, policy.with_bare_deltas(bare)).await;
    cluster.settings.archive.keep_bytes = 0;
    let ledger = cluster.feed_server("ledger-1", &chain, GENESIS..=chain.newest()).await;
    cluster.relay("relay-1", &MemoryDisk::new());
    ledger.kept.archive.set_floor(BatchNumber(8));
    pass_seconds(5).await;
    for (batch, status) in [(3, 410), (4, 200), (7, 410), (8, 200), (11, 200)] {
        assert_eq!(statuses(&cluster, "relay-1", batch).await, [status; 3], "{batch}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_was_down_for_long_resumes_at_the_head_with_or_without_the_store() {
    for is_away in [false, true] {
        let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(50)));
        cluster.fill_store(&chain).await;
        let roomy = std::mem::replace(&mut cluster.settings.archive.keep_bytes, 0);
        let ledger = cluster.feed_server("ledger-1", &chain, GENESIS..=chain.newest()).await;
        ledger.kept.archive.set_floor(BatchNumber(40));
        let disk = MemoryDisk::new();
        Kept::uncached(&disk).await.add(&chain, GENESIS..=BatchNumber(2)).await;
        pass_seconds(1).await;
        if is_away {
            send_away(&cluster, NEVER);
        }
        cluster.settings.archive.keep_bytes = roomy;
        cluster.relay("relay-1", &disk);
        assert_eq!(status_of_relay(&cluster).await.state, State::Ready);
        assert_eq!((cached(&disk), check(&disk).unwrap()), (vec![0, 1, 2, 50], vec![]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_without_room_or_inodes_loses_no_history_and_says_when_it_cannot_go_on() {
    let shortages: [fn(&MemoryDisk); 2] =
        [|disk| disk.set_capacity(Some(0)), |disk| disk.set_file_capacity(Some(0))];
    for make_short in shortages {
        let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(60)));
        cluster.fill_store(&chain).await;
        cluster.settings.archive.backlog_bytes = 20_000;
        let ledger = cluster.feed_server("ledger-1", &chain, GENESIS..=GENESIS).await;
        let disk = MemoryDisk::new();
        cluster.relay("relay-1", &disk);
        pass_seconds(1).await;
        ledger.kept.add(&chain, BatchNumber(1)..=BatchNumber(20)).await;
        pass_seconds(660).await;

        make_short(&disk);
        ledger.kept.add(&chain, BatchNumber(21)..=BatchNumber(24)).await;
        let status = status_of_relay(&cluster).await;
        assert!(!status.detail.unwrap().contains("following"));
        assert_eq!((status.batch, cached(&disk)), (Some(BatchNumber(24)), vec![20]));
        let asked = ledger.calls_to("/v1/batches");
        let mut follower = follow(&cluster, &chain, 1);
        assert_follows(&mut follower, &chain, 1, 24).await;
        assert_eq!(ledger.calls_to("/v1/batches"), asked);

        ledger.kept.add(&chain, BatchNumber(25)..=chain.newest()).await;
        assert_eq!(status_of_relay(&cluster).await.state, State::Stale);
        disk.set_capacity(None);
        disk.set_file_capacity(None);
        assert_follows(&mut follower, &chain, 25, 60).await;
        assert_eq!(status_of_relay(&cluster).await.state, State::Ready);
    }
}

/// A ledger node with no peer, which mends its archive.
async fn alone(cluster: &Cluster, disk: &MemoryDisk) -> Kept {
    let kept = cluster.kept(disk).await;
    let (archive, peers) = (kept.archive.clone(), cluster.client("ledger-1", Sources::Ledgers));
    tokio::spawn(async move { archive.mend(&peers).await });
    kept
}

#[tokio::test(start_paused = true)]
async fn a_needed_delta_comes_back_from_the_store_and_any_other_damaged_one_is_dropped() {
    let (mut cluster, chain) = (Cluster::new(1, 0), Chain::new(BatchNumber(8)));
    cluster.fill_store(&chain).await;
    let disk = MemoryDisk::new();
    Kept::uncached(&disk).await.add(&chain, GENESIS..=chain.newest()).await;
    for batch in [2, 5] {
        disk.flip_bit(&format!("archive/{batch:012}.batch"), 8 * 1500);
        disk.folder("archive").unwrap().remove(&format!("{:012}.batch", batch + 1)).unwrap();
    }
    send_away(&cluster, AT_ONCE);
    let kept = alone(&cluster, &disk).await;
    kept.archive.set_floor(BatchNumber(5));
    pass_seconds(30).await;
    assert!(kept.archive.uncopied().is_some());
    slow_down(&cluster, 0);
    pass_seconds(30).await;
    assert_eq!((cached(&disk), check(&disk).unwrap()), (vec![0, 1, 4, 5, 6, 7, 8], vec![]));
    assert_eq!(kept.archive.uncopied(), None);
}

/// The next try once found the newest run filled, and called the copy done.
#[tokio::test(start_paused = true)]
async fn headers_that_no_peer_has_come_from_the_store_even_if_it_fails_midway() {
    let newest = BatchNumber(MAX_HEADERS as u64 + 20);
    let (mut cluster, chain) = (Cluster::new(1, 0), Chain::sized(newest, 0, 0));
    cluster.fill_store(&chain).await;
    let older = Vec::from_iter((0..MAX_HEADERS as u64).map(|it| chain.signed(BatchNumber(it))));
    cluster.history().current().await.unwrap().store.put_headers(&older).await.unwrap();
    // So that the scrub does not come to the older ones.
    cluster.settings.archive.scrub_header_bytes = 1;
    slow_down(&cluster, 2000);
    let disk = MemoryDisk::new();
    let kept = alone(&cluster, &disk).await;
    kept.add(&chain, GENESIS..=GENESIS).await;
    pass_seconds(1).await;
    kept.add(&chain, newest..=newest).await;
    let written = disk.calls();
    while disk.calls() == written {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    send_away(&cluster, AT_ONCE);
    pass_seconds(60).await;
    assert_eq!(kept.archive.uncopied(), Some("older headers"));
    slow_down(&cluster, 0);
    pass_seconds(30).await;
    assert_eq!((kept.archive.uncopied(), check(&disk).unwrap()), (None, vec![]));
}

#[tokio::test(start_paused = true)]
async fn one_bad_bit_in_a_stored_group_loses_none_of_its_headers() {
    let newest = BatchNumber(Name::HEADER_BATCHES);
    let (cluster, chain) = (Cluster::new(1, 0), Chain::sized(newest, 0, 0));
    let policy = Policy::new(vec![Run::new(newest, None)], Policy::DEFAULT_KEEP_MS);
    let kept = cluster.history().found(chain.signed(newest).header.slicing, policy).await.unwrap();
    let group = Vec::from_iter(BatchNumber::each(GENESIS..newest).map(|it| chain.signed(it)));
    kept.store.put_headers(&group).await.unwrap();
    let name = Name::Headers(GENESIS).to_string();
    let mut bytes = cluster.store.contents()[&name].to_vec();
    bytes[100] ^= 4;
    cluster.store.overwrite(&name, bytes.into());

    let kept = alone(&cluster, &MemoryDisk::new()).await;
    kept.add(&chain, newest..=newest).await;
    pass_seconds(30).await;
    assert_eq!(kept.archive.handovers().await, Ok(vec![]));
    assert!(kept.archive.headers(GENESIS, group.len()).await == Ok(group));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "it measures, for journal/delta-cache.md"]
async fn speed_of_catching_up() {
    let medium = [Level::Small, Level::Medium];
    for (batches, changes, levels, unpack_mib) in [
        (256, 50_000, &[][..], 1024),
        (256, 50_000, &[Level::Small], 1024),
        (2048, 5000, &medium, 1024),
        (2048, 5000, &medium, 64),
    ] {
        let chain = Chain::sized(BatchNumber(batches + 1), 2, changes / 4);
        let mut cluster = Cluster::new(1, 1);
        cluster.settings.archive.unpack_bytes = unpack_mib << 20;
        cluster.fill_store(&chain).await;
        pack(&cluster, &chain, if levels.is_empty() { 0 } else { batches }, levels).await;
        cluster.settings.archive.keep_bytes = 0;
        let ledger = cluster.feed_server("ledger-1", &chain, GENESIS..=chain.newest()).await;
        ledger.kept.archive.set_floor(BatchNumber::MAX);
        let workers = std::sync::Arc::new(rootbook_io::Threads::new(8).unwrap());
        let host = rootbook_io::Host { workers, ..rootbook_io::Host::inline(MemoryDisk::new()) };
        let relay = cluster.relay_on("relay-1", host);
        pass_seconds(3).await;
        slow_down(&cluster, 30);
        let (mut follower, began) = (follow(&cluster, &chain, 1), Instant::now());
        for batch in 1..=batches {
            assert_eq!(soon(follower.next()).await.unwrap().number(), batch);
        }
        let rate = batches as f64 / began.elapsed().as_secs_f64();
        println!("{changes} changes, {levels:?}, {unpack_mib} MiB: {rate:.0} batches a second");
        relay.stop.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_gives_a_batch_whose_own_object_is_unreadable() {
    let (mut cluster, chain) = (Cluster::new(1, 1), Chain::new(BatchNumber(70)));
    let _servers = forgetful(&mut cluster, &chain).await;
    pack(&cluster, &chain, 64, &[Level::Small]).await;
    cluster.store.overwrite(&own_object(5), "not yet swept".into());
    cluster.store.make_unreadable(&own_object(5));
    assert_eq!(statuses(&cluster, "relay-1", 5).await, [200; 3]);
}

async fn with_snapshot_and_blocks() -> (Cluster, TestServer) {
    given_snapshot_and_blocks(Cluster::new(1, 1)).await
}

async fn given_snapshot_and_blocks(mut cluster: Cluster) -> (Cluster, TestServer) {
    let chain = Chain::from_no_entries(BatchNumber(200));
    let (ledger, _) = forgetful(&mut cluster, &chain).await;
    pack(&cluster, &chain, 192, &[Level::Small]).await;
    let store = cluster.history().current().await.unwrap().store;
    for each in &chain.batches {
        store.put_assets(each.header(), &each.assets).await.unwrap();
    }
    let published = (*chain.batch(GENESIS).published).clone();
    let snapshot =
        store.begin_snapshot(Life::Lasting, published, &[Blinder::ZERO; 4]).await.unwrap();
    let parts = try_join_all(snapshot.parts().map(|part| snapshot.put_part(part, &[]))).await;
    snapshot.finish(parts.unwrap()).await.unwrap();
    (cluster, ledger)
}

/// The batch of the piece that a relay gives for `near` to one that may skip, or `None` for the ledger's newest piece.
async fn piece_near(cluster: &Cluster, near: u64) -> Result<Option<u64>, CallError> {
    piece_for(cluster, &format!("near={near}&skip=true")).await
}

async fn piece_for(cluster: &Cluster, query: &str) -> Result<Option<u64>, CallError> {
    let path = format!("/v1/pieces/blind/0?{query}");
    let bytes = cluster.peer("auditor-2", "relay-1").get(&path).bytes(1 << 20).await?;
    Ok(SliceHead::read(&mut Reader::new(&bytes)).ok().map(|head| head.batch.0))
}

/// The seconds until a piece is given, and its batch.
async fn first_piece_near(cluster: &Cluster, near: u64) -> (u64, Option<u64>) {
    for seconds in 0..120 {
        if let Ok(batch) = piece_near(cluster, near).await {
            return (seconds, batch);
        }
        pass_seconds(1).await;
    }
    panic!("no piece near batch {near}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_object_is_waited_for_and_then_costs_a_piece_only_the_batches_that_need_it() {
    let (cluster, _ledger) = with_snapshot_and_blocks().await;
    let fronts = Name::Fronts(BatchNumber(65)).to_string();
    let bytes = cluster.store.contents()[&fronts].clone();
    cluster.store.lose(&fronts);
    let (seconds, batch) = first_piece_near(&cluster, 105).await;
    assert!(seconds >= 25 && batch == Some(129), "batch {batch:?} after {seconds} s");

    send_away(&cluster, AT_ONCE);
    assert!(piece_near(&cluster, 105).await.is_err(), "silence passed for a loss");
    cluster.store.set_store_faults(Faults::default());
    cluster.store.overwrite(&fronts, bytes);
    assert_eq!(first_piece_near(&cluster, 105).await.1, Some(105));
}

#[tokio::test(start_paused = true)]
async fn an_auditor_is_never_led_past_a_lost_or_damaged_object() {
    let fronts = Name::Fronts(BatchNumber(65));
    let part = Name::Part(Layer::Block(Level::Small, BatchNumber(1)), 0);
    for (name, is_lost) in [(fronts.to_string(), true), (part.to_string(), false)] {
        let (cluster, _ledger) = with_snapshot_and_blocks().await;
        let bytes = cluster.store.contents()[&name].clone();
        match is_lost {
            true => cluster.store.lose(&name),
            false => cluster.store.overwrite(&name, bytes.iter().map(|byte| byte ^ 1).collect()),
        }
        for _ in 0..30 {
            let given = piece_for(&cluster, "near=105").await;
            assert!(given.is_err(), "without {name} it gave {given:?}");
            pass_seconds(30).await;
        }
        let refusal = piece_for(&cluster, "near=105").await.unwrap_err();
        assert_eq!(refusal.status(), Some(StatusCode::SERVICE_UNAVAILABLE));
        cluster.store.overwrite(&name, bytes);
        assert_eq!(piece_for(&cluster, "near=105").await.unwrap(), Some(105));
    }
}

#[tokio::test(start_paused = true)]
async fn the_operator_can_let_auditors_past_a_lost_object() {
    let mut cluster = Cluster::new(1, 1);
    cluster.settings.server.auditors_may_skip = true;
    let (cluster, _ledger) = given_snapshot_and_blocks(cluster).await;
    cluster.store.lose(&Name::Fronts(BatchNumber(65)).to_string());
    assert!(piece_for(&cluster, "near=105&skip=false").await.is_err());
    pass_seconds(31).await;
    assert_eq!(piece_for(&cluster, "near=105&skip=false").await.unwrap(), Some(129));
}

#[tokio::test(start_paused = true)]
async fn the_newest_piece_stands_in_once_damage_has_lasted_under_every_stored_one() {
    let (cluster, _ledger) = with_snapshot_and_blocks().await;
    assert_eq!(piece_near(&cluster, 70).await.unwrap(), Some(70));
    let part = Name::Part(Layer::Block(Level::Small, BatchNumber(1)), 0).to_string();
    let mut bytes = cluster.store.contents()[&part].to_vec();
    bytes.iter_mut().for_each(|byte| *byte ^= 1);
    cluster.store.overwrite(&part, bytes.into());
    let (seconds, batch) = first_piece_near(&cluster, 70).await;
    assert!(seconds >= 25 && batch.is_none(), "batch {batch:?} after {seconds} s");
}
