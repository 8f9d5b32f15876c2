//! Staging, publishing, serving pieces, and restoring from the node's own archive.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use rootbook_feed::{Batch, DeltaCache, Pieces as _, shorten};
use rootbook_io::{Host, Job, Lane, MemoryDisk, Threads, Workers};
use rootbook_protocol::{BatchNumber, Form, OpenRecord, decode_slice};
use rootbook_replica::{GenesisSlice, Pieces, PinError, Replica, StageError, Staged};
use rootbook_submit::{Kind, Reason, Row, Sign};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::prove_everything;
use crate::support::*;

const WINDOW: usize = 4;

pub struct Node {
    host: Host,
    pub replica: Replica,
    archive: DeltaCache,
    compaction_limit: watch::Sender<BatchNumber>,
    _running: DropGuard,
}

/// Loops run on real threads. Jobs run at once, or the paused clock would jump while they did.
struct ThreadedLoops(Threads);

impl Workers for ThreadedLoops {
    fn spawn(&self, _: Lane, job: Job) {
        job();
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        self.0.for_each(count, task);
    }

    fn compute_threads(&self) -> usize {
        self.0.compute_threads()
    }
}

pub fn found(chain: &Chain) -> MemoryDisk {
    let (disk, genesis) = (MemoryDisk::new(), chain.at(BatchNumber(0)));
    for slice in 0..chain.slicing.count() {
        let assets = Arc::new(genesis.assets.clone());
        let mut writer = GenesisSlice::create(&disk, chain.slicing, slice, assets).unwrap();
        for record in chain.entries(BatchNumber(0), slice) {
            writer.push(&[(record.tag.path(), record)]).unwrap();
        }
        let summary = writer.finish(&SECRET.blinder(&LEDGER, BatchNumber(0), slice)).unwrap();
        assert_eq!(summary, genesis.published.table[slice]);
    }
    DeltaCache::found(&disk, genesis.published.clone(), genesis.assets.clone()).unwrap();
    disk
}

impl Node {
    pub async fn start(world: &World, disk: &MemoryDisk, at_least: BatchNumber) -> Self {
        let workers = Arc::new(ThreadedLoops(Threads::new(3).unwrap()));
        let (host, shutdown) = (Host { workers, ..host(disk) }, CancellationToken::new());
        let archive = DeltaCache::open(&host, Default::default()).await.unwrap();
        let (writing, stop) = (archive.clone(), shutdown.clone());
        tokio::spawn(async move { writing.run(stop).await });
        let mut replica = Replica::new(host.clone(), settings(WINDOW));
        let (compaction_limit, limit) = watch::channel(BatchNumber::GENESIS);
        tokio::spawn(replica.upkeep(Some(limit), shutdown.clone()));
        replica.restore(&world.feed(&host), Some(&archive), at_least).await.unwrap();
        Self { host, replica, archive, compaction_limit, _running: shutdown.drop_guard() }
    }

    pub async fn repair(&mut self, world: &World) {
        self.replica
            .restore(&world.feed(&self.host), Some(&self.archive), BatchNumber(0))
            .await
            .unwrap();
    }

    /// Stages the chain's batch from its new balances, with the first `repeated` rows given twice.
    fn stage(
        &mut self,
        chain: &Chain,
        batch: BatchNumber,
        repeated: usize,
    ) -> Result<Staged, StageError> {
        let made = chain.at(batch);
        let of_slice = |slice: usize| {
            let mut records = Vec::from_iter(decode_slice(&made.open[slice]).unwrap().1);
            // Balances that stay as they are, which must not reach the delta.
            records.extend(chain.entries(batch, slice).into_iter().take(3));
            records.sort_by_key(|record: &OpenRecord| record.tag.path());
            records.dedup();
            records
        };
        let row = |OpenRecord { tag, asset, amount }| {
            let asset = *made.assets.get(asset).unwrap();
            Row { account: &chain.accounts[&tag], asset, sign: Sign::Plus, amount: amount.0 }
        };
        let rows = Vec::from_iter((0..made.open.len()).flat_map(of_slice).map(row));
        self.replica.open(&SECRET, Kind::Balances);
        self.replica.apply(&[&rows[..repeated], &rows[..]], |rows, tagger| {
            tagger.push(rows);
            Ok(())
        })?;
        self.replica.close()
    }

    async fn commit(&mut self, chain: &Chain, batch: BatchNumber) {
        let staged = self.stage(chain, batch, 0).unwrap();
        for (slice, (open, inserts)) in staged.open.iter().zip(&staged.inserts).enumerate() {
            assert_eq!(shorten::<OpenRecord>(open, inserts), chain.short(batch, Form::Open, slice));
        }
        let pinned = self.replica.publish(chain.signed(batch));
        let whole = Batch::whole(pinned.published().clone(), pinned.assets().clone(), staged.open);
        self.archive.append(whole).await.unwrap();
        self.archive.flush().await.unwrap();
        settle().await;
    }
}

pub async fn lone_world(chain: &Chain) -> World {
    let world = World::new(chain.clone(), 1).await;
    world.feed_server().is_down = true;
    world
}

#[tokio::test(start_paused = true)]
async fn stacked_batches_are_the_models_to_the_byte_whatever_was_discarded_or_refused() {
    for (slice_bits, entries) in [(0, 50), (2, 200), (6, 1), (8, 0)] {
        let mut chain = Chain::new(slice_bits, entries);
        chain.grow(4);
        let mut other = chain.fork_after(BatchNumber(1));
        other.grow(2);
        let mut node = Node::start(&lone_world(&chain).await, &found(&chain), BatchNumber(0)).await;

        (1..=3).for_each(|batch| drop(node.stage(&other, BatchNumber(batch), 0).unwrap()));
        node.replica.discard_after(BatchNumber(1));
        let duplicate = Reason::Duplicate { row: 5, first_row: 0 };
        assert_eq!(
            node.stage(&chain, BatchNumber(2), 5).err(),
            Some(StageError::Refused(duplicate.into()))
        );
        for batch in (2..=4).map(BatchNumber) {
            let (staged, made) = (node.stage(&chain, batch, 0).unwrap(), chain.at(batch));
            assert_eq!((staged.batch, staged.root), (batch, made.published.header().post_root));
            assert_eq!(staged.table, made.published.table);
            assert!(staged.open == made.open);
        }
        let reader = node.replica.reader();
        assert_eq!(
            reader.pin(BatchNumber(1)).err(),
            Some(PinError::NotYet { newest: BatchNumber(0) })
        );
        (1..=4).for_each(|batch| drop(node.replica.publish(chain.signed(BatchNumber(batch)))));
        assert_eq!(
            reader.pin(BatchNumber(0)).err(),
            Some(PinError::TooOld { oldest: BatchNumber(1) })
        );
        (1..=4).for_each(|batch| prove_everything(&reader, &chain, BatchNumber(batch)));
    }
}

#[tokio::test(start_paused = true)]
async fn pieces_pass_neither_the_compaction_limit_nor_the_window() {
    let mut chain = Chain::new(2, 200);
    chain.grow(24);
    let mut node = Node::start(&lone_world(&chain).await, &found(&chain), BatchNumber(0)).await;
    let pieces = Pieces::new(&node.host, node.replica.reader(), SECRET);
    for batch in 1..=24 {
        let limit = if batch <= 14 { 3 } else { batch };
        node.compaction_limit.send_replace(BatchNumber(limit));
        node.commit(&chain, BatchNumber(batch)).await;
        for (slice, form) in (0..4).flat_map(|slice| [(slice, Form::Open), (slice, Form::Blind)]) {
            let chunks: Vec<_> =
                pieces.piece(form, slice).await.unwrap().try_collect().await.unwrap();
            let piece = chunks.concat();
            let at = u64::from_be_bytes(piece[4..12].try_into().unwrap());
            assert!(at <= limit.min((batch + 1).saturating_sub(WINDOW as u64)));
            assert_eq!(piece, chain.piece(BatchNumber(at), form, slice));
        }
    }
    assert!(node.replica.reader().oldest_segment() > Some(BatchNumber(14)), "compaction went on");
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_the_window_comes_back_with_no_peer() {
    let mut chain = Chain::new(2, 200);
    chain.grow(15);
    let (world, disk) = (lone_world(&chain).await, found(&chain));
    let mut node = Node::start(&world, &disk, BatchNumber(0)).await;
    for batch in 1..=14 {
        node.compaction_limit.send_replace(BatchNumber(batch - 1));
        node.commit(&chain, BatchNumber(batch)).await;
    }
    drop(node);

    let mut node = Node::start(&world, &disk.power_cut(1), BatchNumber(14)).await;
    assert_eq!(node.replica.reader().window(), Some(BatchNumber(11)..=BatchNumber(14)));
    node.commit(&chain, BatchNumber(15)).await;
    (12..=15)
        .for_each(|batch| prove_everything(&node.replica.reader(), &chain, BatchNumber(batch)));
}

/// The archive once began after the oldest piece's batch, whose table checks that segment.
#[tokio::test(start_paused = true)]
async fn an_empty_disk_is_filled_from_peers_and_then_needs_none() {
    let mut chain = Chain::new(2, 200);
    chain.grow(12);
    let (world, disk) = (World::new(chain.clone(), 1).await, MemoryDisk::new());
    world.feed_server().pieces =
        vec![BatchNumber(5), BatchNumber(8), BatchNumber(6), BatchNumber(5)];
    let node = Node::start(&world, &disk, BatchNumber(12)).await;
    node.archive.flush().await.unwrap();
    drop(node);

    world.feed_server().is_down = true;
    let restarted = disk.power_cut(1);
    let node = tokio::time::timeout(
        Duration::from_secs(60),
        Node::start(&world, &restarted, BatchNumber(12)),
    );
    let reader = node.await.expect("it waited for a peer").replica.reader();
    (9..=12).for_each(|batch| prove_everything(&reader, &chain, BatchNumber(batch)));
}

#[tokio::test(start_paused = true)]
async fn a_node_far_behind_catches_up_from_pieces() {
    let mut chain = Chain::new(2, 200);
    chain.grow(20);
    let world = World::new(chain.clone(), 1).await;
    let mut node = Node::start(&world, &found(&chain), BatchNumber(2)).await;
    node.stage(&chain, BatchNumber(3), 0).unwrap();
    world.feed_server().pieces =
        vec![BatchNumber(15), BatchNumber(14), BatchNumber(16), BatchNumber(17)];
    world.feed_server().kept_from = BatchNumber(12);

    let feed = world.feed(&node.host);
    node.replica.restore(&feed, Some(&node.archive), BatchNumber(20)).await.unwrap();
    (17..=20)
        .for_each(|batch| prove_everything(&node.replica.reader(), &chain, BatchNumber(batch)));
}

/// Found by the simulator: the restore asked for ever for the pruned batch that its pieces were at.
#[tokio::test(start_paused = true)]
async fn pieces_whose_batch_is_pruned_during_the_restore_are_replaced() {
    let mut chain = Chain::new(2, 200);
    chain.grow(20);
    let (world, disk) = (World::new(chain.clone(), 1).await, MemoryDisk::new());
    world.feed_server().pieces = vec![BatchNumber(5); 4];
    world.feed_server().tamper = Some(Box::new(|name, bytes| {
        if name.starts_with("slice 5 ") {
            bytes.clear();
        }
    }));
    let prune = async {
        settle().await;
        world.feed_server().pieces = vec![BatchNumber(16); 4];
        world.feed_server().kept_from = BatchNumber(12);
    };
    let start =
        tokio::time::timeout(Duration::from_secs(60), Node::start(&world, &disk, BatchNumber(5)));
    let (node, ()) = tokio::join!(start, prune);
    assert_eq!(
        node.expect("it never ended").replica.reader().window(),
        Some(BatchNumber(16)..=BatchNumber(16))
    );
}

#[tokio::test(start_paused = true)]
async fn no_segment_is_written_for_a_batch_that_a_merged_replay_skipped() {
    let mut chain = Chain::new(2, 200);
    chain.grow(20);
    let (disk, world) = (found(&chain), World::new(chain.clone(), 1).await);
    let mut node = Node::start(&world, &disk, BatchNumber(20)).await;
    let pieces = Pieces::new(&node.host, node.replica.reader(), SECRET);
    for (limit, expected) in [(10, 0), (17, 17)] {
        node.compaction_limit.send_replace(BatchNumber(limit));
        for _ in 0..2 * WINDOW {
            let head = world.grow(1);
            let chain = world.chain();
            node.stage(&chain, head, 0).unwrap();
            node.replica.publish(chain.signed(head));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let piece: Vec<_> = pieces.piece(Form::Open, 0).await.unwrap().try_collect().await.unwrap();
        assert_eq!(piece.concat(), chain.piece(BatchNumber(expected), Form::Open, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_could_not_be_read_is_read_again_while_no_peer_has_its_slice() {
    let chain = Chain::new(2, 200);
    let (world, disk) = (lone_world(&chain).await, found(&chain));
    let (file, _) = disk.files().into_iter().find(|it| it.0.starts_with("segments/")).unwrap();
    disk.set_unreadable(&file, Some(0));
    let mut starting = std::pin::pin!(Node::start(&world, &disk, BatchNumber(0)));
    assert!(tokio::time::timeout(Duration::from_secs(5), &mut starting).await.is_err());

    disk.set_unreadable(&file, None);
    let node = tokio::time::timeout(Duration::from_secs(120), starting).await.unwrap();
    prove_everything(&node.replica.reader(), &chain, BatchNumber(0));
}

/// The caches had dropped the pieces' deltas by the time that the last piece had come, and so again
/// after each new download.
#[tokio::test(start_paused = true)]
async fn the_deltas_of_fetched_pieces_come_from_the_store_and_no_older_ones() {
    let mut chain = Chain::new(2, 200);
    chain.grow(30);
    let mut world = World::new(chain.clone(), 2).await;
    // As a ledger node does, a relay asks only caches.
    world.caller = "relay-2";
    let mut node = Node::start(&world, &found(&chain), BatchNumber(2)).await;
    world.feed_server().cached_from = BatchNumber(13);
    world.feed_server().pieces = [15, 14, 13, 13].map(BatchNumber).into();
    let (feed, server) = (world.feed(&node.host), world.feed_servers[0].clone());
    let drop_deltas = async {
        while server.lock().pieces_served.len() < 4 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        server.lock().cached_from = BatchNumber(28);
    };
    let restore = async {
        for goal in [20, 30].map(BatchNumber) {
            node.replica.restore(&feed, Some(&node.archive), goal).await.unwrap();
        }
    };
    let both = async { tokio::join!(restore, drop_deltas) };
    tokio::time::timeout(Duration::from_secs(60), both).await.expect("it never ended");
    assert_eq!(world.feed_server().pieces_served.len(), 4, "each slice is fetched once");
    prove_everything(&node.replica.reader(), &chain, BatchNumber(30));
}
