//! What the archive keeps, and how it gets back what it lacks.

use rootbook_feed::*;
use rootbook_io::{Disk, Host, MemoryDisk};
use rootbook_protocol::{BatchId, BatchNumber, Form, SliceRange};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_batch_is_readable_before_it_is_written() {
    let (chain, disk) = (Chain::new(BatchNumber(1)), MemoryDisk::new());
    let genesis = chain.batch(BatchNumber(0));
    DeltaCache::found(&disk, (*genesis.published).clone(), (*genesis.assets).clone()).unwrap();
    let archive = DeltaCache::open(&Host::inline(disk.clone()), Default::default()).await.unwrap();

    let calls = disk.calls();
    archive.append(chain.batch(BatchNumber(1))).await.unwrap();
    chain.assert_has(
        BatchNumber(1),
        &archive.batch(BatchNumber(1), Form::Blind, None).await.unwrap(),
    );
    assert_eq!(
        archive.headers(BatchNumber(0), 9).await.unwrap(),
        [chain.signed(BatchNumber(0)), chain.signed(BatchNumber(1))]
    );
    assert_eq!((disk.calls(), *archive.durable().borrow()), (calls, Some(BatchNumber(0))));
}

#[tokio::test(start_paused = true)]
async fn every_batch_comes_back_from_disk_in_both_forms() {
    let (chain, disk) = (Chain::new(BatchNumber(7)), MemoryDisk::new());
    Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(7)).await;
    let kept = Kept::uncached(&disk.power_cut(0)).await;
    for batch in (0..=7).map(BatchNumber) {
        for form in [Form::Open, Form::Blind] {
            for range in [None, SliceRange::new(1, 2).ok()] {
                chain.assert_has(batch, &kept.archive.batch(batch, form, range).await.unwrap());
            }
        }
    }
    assert_eq!(
        kept.archive.slice(BatchNumber(3), Form::Open, 2).await.unwrap(),
        chain.batch(BatchNumber(3)).slices[2]
    );
    assert_eq!(
        kept.archive.published(BatchNumber(8)).await,
        Err(ReadError::NotYet(BatchNumber(8)))
    );
    for (batch, slice) in [(0, 0), (3, 4), (3, 256)] {
        let missing = kept.archive.slice(BatchNumber(batch), Form::Open, slice).await;
        assert_eq!(missing, Err(ReadError::NoSuchSlice { batch: BatchNumber(batch), slice }));
    }
}

#[tokio::test(start_paused = true)]
async fn deltas_go_by_size_but_never_past_the_floor_and_headers_stay() {
    let chain = Chain::new(BatchNumber(20));
    let each = chain.batch(BatchNumber(20)).bytes();
    for (keep_bytes, oldest) in [(each * 11 / 2, 16), (1, 20)] {
        let settings = DeltaCacheSettings { keep_bytes, cache_bytes: 0, ..Default::default() };
        let disk = MemoryDisk::new();
        let kept = Kept::open(&disk, settings).await.unwrap();
        kept.add(&chain, BatchNumber(0)..=BatchNumber(20)).await;
        for (floor, oldest) in [(None, 0), (Some(7), 7), (Some(BatchNumber::MAX.0), oldest)] {
            floor.inspect(|&floor| kept.archive.set_floor(BatchNumber(floor)));
            pass_seconds(1).await;
            assert_eq!(kept.archive.oldest(), Some(BatchNumber(oldest)));
            let files = disk.files().into_iter().filter(|(name, _)| name.ends_with(".batch"));
            assert_eq!(files.count() as u64, 21 - oldest);
        }
        assert_eq!(
            kept.archive.published(BatchNumber(3)).await,
            Err(ReadError::Gone(BatchNumber(3)))
        );
        assert_eq!(kept.archive.headers(BatchNumber(0), 100).await.unwrap().len(), 21);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pruned_batch_is_not_served_from_the_cache() {
    let chain = Chain::new(BatchNumber(9));
    let settings = DeltaCacheSettings { keep_bytes: 1, ..Default::default() };
    let kept = Kept::open(&MemoryDisk::new(), settings).await.unwrap();
    kept.add(&chain, BatchNumber(0)..=BatchNumber(9)).await;
    kept.archive.set_floor(BatchNumber(5));
    pass_seconds(1).await;
    for batch in (0..5).map(BatchNumber) {
        assert_eq!(kept.archive.published(batch).await, Err(ReadError::Gone(batch)));
    }
    chain.assert_has(
        BatchNumber(5),
        &kept.archive.batch(BatchNumber(5), Form::Open, None).await.unwrap(),
    );
}

#[tokio::test(start_paused = true)]
async fn headers_are_found_by_id_and_a_gap_is_never_taken_for_absence() {
    let chain = Chain::new(BatchNumber(40));
    let whole = Kept::uncached(&MemoryDisk::new()).await;
    whole.add(&chain, BatchNumber(0)..=BatchNumber(40)).await;
    let gapped = Kept::uncached(&MemoryDisk::new()).await;
    gapped.add(&chain, BatchNumber(0)..=BatchNumber(9)).await;
    gapped.add(&chain, BatchNumber(30)..=BatchNumber(40)).await;

    for id in 0..=420 {
        let wanted =
            (0..=40).map(|batch| chain.signed(BatchNumber(batch))).find(|one| one.header.id == id);
        assert_eq!(whole.archive.header_by_id(BatchId(id)).await, Ok(wanted));
        if let Ok(found) = gapped.archive.header_by_id(BatchId(id)).await {
            assert_eq!(found, wanted);
        }
    }
    assert!(gapped.archive.header_by_id(BatchId(205)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_second_header_for_a_batch_is_refused_and_a_repeat_changes_nothing() {
    let (chain, disk) = (Chain::new(BatchNumber(5)), MemoryDisk::new());
    let kept = Kept::uncached(&disk).await;
    kept.add(&chain, BatchNumber(0)..=BatchNumber(5)).await;

    let calls = disk.calls();
    kept.add(&chain, BatchNumber(0)..=BatchNumber(5)).await;
    for batch in [2, 5] {
        let other = chain.branch(BatchNumber(batch - 1), |header| header.id.0 += 1);
        let Err(WriteError::Fork(both)) =
            kept.archive.append(other.batch(BatchNumber(batch))).await
        else {
            panic!("batch {batch} was taken twice");
        };
        assert_eq!(*both, [chain.signed(BatchNumber(batch)), other.signed(BatchNumber(batch))]);
    }
    assert_eq!(disk.calls(), calls);
}

#[tokio::test(start_paused = true)]
async fn changes_of_key_are_found_after_a_restart_even_back_to_an_old_key() {
    let mut chain = Chain::new(BatchNumber(4));
    for (signer, newest) in [(1, 5), (2, 20), (1, 30), (2, 35)] {
        chain.hand_over(signer);
        chain = chain.grown_to(BatchNumber(newest));
    }
    let handovers = [5, 6, 21, 31].map(|batch| chain.signed(BatchNumber(batch)));
    let disk = MemoryDisk::new();
    Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(15)).await;

    let disk = disk.kill();
    let kept = Kept::uncached(&disk).await;
    assert_eq!(kept.archive.handovers().await.unwrap(), handovers[..2]);
    kept.add(&chain, BatchNumber(16)..=BatchNumber(35)).await;
    assert_eq!(kept.archive.handovers().await.unwrap(), handovers);

    let kept = Kept::uncached(&disk.kill()).await;
    let peers = Cluster::new(1, 0).client("ledger-1", Sources::Ledgers);
    tokio::select! { biased; _ = kept.archive.mend(&peers) => {}, () = pass_seconds(5) => {} }
    assert_eq!(kept.archive.handovers().await.unwrap(), handovers);
}

#[tokio::test(start_paused = true)]
async fn gaps_and_damage_are_mended_from_a_peer() {
    let (cluster, chain, disk) =
        (Cluster::new(2, 0), Chain::new(BatchNumber(30)), MemoryDisk::new());
    let kept = Kept::uncached(&disk).await;
    kept.add(&chain, BatchNumber(0)..=BatchNumber(9)).await;
    kept.add(&chain, BatchNumber(20)..=BatchNumber(30)).await;
    kept.archive.set_floor(BatchNumber(15));
    disk.flip_bit("archive/000000000024.batch", 8 * 1500);
    disk.flip_bit("archive/000000000000.headers", 8 * 365 * 25 + 100);
    assert_eq!(check(&disk).unwrap().len(), 3);

    let (archive, peers) = (kept.archive.clone(), cluster.client("ledger-1", Sources::Ledgers));
    tokio::spawn(async move { archive.mend(&peers).await });
    // The peer comes up late, so the first tries fail.
    pass_seconds(5).await;
    let _peer = cluster.feed_server("ledger-2", &chain, BatchNumber(0)..=BatchNumber(30)).await;
    pass_seconds(20).await;

    let disk = disk.power_cut(0);
    assert_eq!(check(&disk).unwrap(), []);
    let kept = Kept::uncached(&disk).await;
    assert_eq!(kept.archive.headers(BatchNumber(0), 100).await.unwrap().len(), 31);
    for batch in [15, 19, 24].map(BatchNumber) {
        chain.assert_has(batch, &kept.archive.batch(batch, Form::Open, None).await.unwrap());
    }
    assert_eq!(
        kept.archive.published(BatchNumber(14)).await,
        Err(ReadError::Gone(BatchNumber(14)))
    );
}

#[tokio::test(start_paused = true)]
async fn a_gap_is_not_filled_with_headers_from_another_branch() {
    let (cluster, chain) = (Cluster::new(2, 0), Chain::new(BatchNumber(9)));
    let other = chain.branch(BatchNumber(4), |header| header.id.0 += 1).grown_to(BatchNumber(9));
    let _peer = cluster.feed_server("ledger-2", &other, BatchNumber(0)..=BatchNumber(9)).await;
    let kept = Kept::uncached(&MemoryDisk::new()).await;
    kept.add(&chain, BatchNumber(0)..=BatchNumber(2)).await;
    kept.add(&chain, BatchNumber(8)..=BatchNumber(9)).await;

    let peers = cluster.client("ledger-1", Sources::Ledgers);
    tokio::select! { biased; _ = kept.archive.mend(&peers) => {}, () = pass_seconds(20) => {} }
    assert_eq!(kept.archive.header(BatchNumber(5)).await, Err(ReadError::Gone(BatchNumber(5))));
}

#[tokio::test(start_paused = true)]
async fn a_newest_batch_that_could_not_be_read_at_the_start_is_read_again() {
    let (chain, disk) = (Chain::new(BatchNumber(5)), MemoryDisk::new());
    Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(5)).await;
    let (disk, file) = (disk.kill(), "archive/000000000005.batch");
    disk.set_unreadable(file, Some(0));
    let kept = Kept::uncached(&disk).await;
    let (archive, peers) =
        (kept.archive.clone(), Cluster::new(1, 0).client("ledger-1", Sources::Ledgers));
    tokio::spawn(async move { archive.mend(&peers).await });
    pass_seconds(5).await;
    assert_eq!(kept.archive.head().unwrap().batch(), BatchNumber(4));

    disk.set_unreadable(file, None);
    pass_seconds(20).await;
    assert_eq!(kept.archive.head().unwrap().batch(), BatchNumber(5));
}

/// The batches up to `newest` whose headers the archive cannot give.
async fn lacking_headers(archive: &DeltaCache, newest: BatchNumber) -> Vec<u64> {
    let mut lacking = Vec::new();
    for batch in BatchNumber::GENESIS.through(newest) {
        lacking.extend(archive.header(batch).await.is_err().then_some(batch.0));
    }
    lacking
}

/// One such header once kept out every older one, and its neighbours on both sides.
#[tokio::test(start_paused = true)]
async fn headers_that_no_peer_has_keep_no_other_out_and_cost_few_calls() {
    let newest = BatchNumber(MAX_HEADERS as u64 + 20);
    let (mut cluster, chain) = (Cluster::new(3, 0), Chain::sized(newest, 1, 1));
    cluster.settings.archive.cache_bytes = 0;
    let lost = Vec::from_iter([5, 7].into_iter().chain(100..600).chain([4095, 4096, 4100]));
    let mut servers = Vec::new();
    for (name, lost_here) in [("ledger-2", [6, 600]), ("ledger-3", [8, 99])] {
        let server = cluster.feed_server(name, &chain, BatchNumber(0)..=BatchNumber(0)).await;
        let kept = (1..=newest.0).filter(|it| !lost.contains(it) && !lost_here.contains(it));
        for batch in kept.map(BatchNumber) {
            server.kept.add(&chain, batch..=batch).await;
        }
        servers.push(server);
    }
    let kept = Kept::uncached(&MemoryDisk::new()).await;
    kept.add(&chain, newest..=newest).await;
    kept.archive.set_floor(newest);

    let (archive, peers) = (kept.archive.clone(), cluster.client("ledger-1", Sources::Ledgers));
    tokio::spawn(async move { archive.mend(&peers).await });
    pass_seconds(1).await;
    assert_eq!(kept.archive.uncopied(), None);
    let calls: usize = servers.iter().map(|it| it.calls_to("/v1/headers")).sum();
    assert!(calls < 100, "{calls} calls");
    assert_eq!(lacking_headers(&kept.archive, newest).await, lost);

    servers[0].kept.add(&chain, BatchNumber(5)..=BatchNumber(5)).await;
    pass_seconds(20).await;
    assert_eq!(lacking_headers(&kept.archive, newest).await, lost[1..]);
}

#[tokio::test(start_paused = true)]
async fn behind_a_lost_header_only_ledger_nodes_are_believed_about_a_stolen_key() {
    let mut chain = Chain::new(BatchNumber(5));
    let thiefs = chain.branch(BatchNumber(2), |header| header.id.0 += 1);
    chain.hand_over(1);
    let (cluster, newest) = (Cluster::new(2, 1), BatchNumber(6));
    cluster.trust.send_modify(|trust| {
        let keys = &mut std::sync::Arc::make_mut(trust).ledger_keys;
        (keys[0].last_batch, keys[0].certifies) = (Some(newest), false);
        keys.push(rootbook_protocol::LedgerKey::new(key(1).public()));
    });
    let kept = Kept::uncached(&MemoryDisk::new()).await;
    kept.add(&chain, BatchNumber(5)..=newest).await;

    for (name, its, sources, lacking) in [
        ("relay-1", &thiefs, Sources::FeedServers, &[0, 1, 2, 3, 4][..]),
        ("ledger-2", &chain, Sources::Ledgers, &[4]),
    ] {
        let peer = cluster.feed_server(name, its, BatchNumber(0)..=BatchNumber(3)).await;
        peer.kept.add(&chain, BatchNumber(5)..=newest).await;
        let peers = cluster.client("ledger-1", sources);
        tokio::select! { biased; _ = kept.archive.mend(&peers) => {}, () = pass_seconds(20) => {} }
        assert_eq!(lacking_headers(&kept.archive, newest).await, lacking);
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_names_a_whole_batch_file_from_another_branch() {
    let (chain, [disk, other_disk]) =
        (Chain::new(BatchNumber(4)), [(); 2].map(|()| MemoryDisk::new()));
    let other = chain.branch(BatchNumber(2), |header| header.id.0 += 1);
    Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(4)).await;
    Kept::uncached(&other_disk).await.add(&other, BatchNumber(0)..=BatchNumber(3)).await;
    let name = "000000000003.batch";
    let file = other_disk.folder("archive").unwrap().read(name).unwrap().unwrap();
    disk.folder("archive").unwrap().replace(name, &file).unwrap();
    let found = Vec::from_iter(check(&disk).unwrap().into_iter().map(|damage| damage.file));
    assert_eq!(found, [format!("archive/{name}")]);
}

#[tokio::test(start_paused = true)]
async fn tiny_batches_do_not_fill_the_folder() {
    let (chain, disk) = (Chain::sized(BatchNumber(4200), 0, 0), MemoryDisk::new());
    let kept = Kept::uncached(&disk).await;
    kept.add(&chain, BatchNumber(0)..=chain.newest()).await;
    for (floor, oldest) in [(BatchNumber(50), 50), (BatchNumber::MAX, 4200 - 4095)] {
        kept.archive.set_floor(floor);
        pass_seconds(1).await;
        assert_eq!(kept.archive.oldest(), Some(BatchNumber(oldest)));
    }
    assert_eq!(disk.files().iter().filter(|(name, _)| name.ends_with(".batch")).count(), 4096);
}
