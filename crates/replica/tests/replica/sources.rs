//! A proof server's follower, with sources that lag or cannot read the store.

use rootbook_io::{Disk, MemoryDisk};
use rootbook_protocol::BatchNumber;
use rootbook_replica::{Follower, Reader};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::prove_everything;
use crate::support::*;

fn start(world: &World, disk: &MemoryDisk) -> (Reader, DropGuard) {
    let host = host(disk);
    let shutdown = CancellationToken::new();
    let follower = Follower::new(host.clone(), world.feed(&host), settings(4));
    let reader = follower.reader();
    tokio::spawn(follower.run(drop, shutdown.clone()));
    (reader, shutdown.drop_guard())
}

async fn proves(reader: &Reader, chain: &Chain) {
    until("it caught up", || reader.window().is_some_and(|it| *it.end() == chain.head())).await;
    prove_everything(reader, chain, chain.head());
}

#[tokio::test(start_paused = true)]
async fn it_takes_new_pieces_if_its_next_batches_are_only_in_a_store_that_is_away() {
    for restarts in [true, false] {
        let world = World::new(Chain::new(2, 200), 1).await;
        let disk = MemoryDisk::new();
        let mut running = start(&world, &disk);
        world.grow(5);
        proves(&running.0, &world.chain()).await;

        let head = world.grow(40);
        world.feed_server().pieces = vec![head - 5; 4];
        world.feed_server().kept_from = head - 10;
        world.feed_server().is_store_away = true;
        if restarts {
            running = start(&world, &disk.power_cut(1));
        }
        proves(&running.0, &world.chain()).await;
    }
}

/// A restore can leave the ledger's segments there, and no further batch need come.
#[tokio::test(start_paused = true)]
async fn pieces_that_are_too_new_to_give_every_root_serve_only_if_the_store_does_not() {
    for is_store_away in [false, true] {
        let world = World::new(Chain::new(2, 200), 1).await;
        let head = world.grow(10);
        world.feed_server().pieces = vec![head - 2; 4];
        world.feed_server().has_store = true;
        world.feed_server().is_store_away = is_store_away;
        let (reader, _running) = start(&world, &MemoryDisk::new());
        proves(&reader, &world.chain()).await;
        assert_eq!(reader.holds_full_window(), !is_store_away);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_ends_at_its_last_batch_does_not_keep_it_from_joining() {
    let world = World::new(Chain::new(2, 200), 2).await;
    let disk = MemoryDisk::new();
    let running = start(&world, &disk);
    world.grow(5);
    let mut chain = world.chain();
    proves(&running.0, &chain).await;
    drop(running);

    chain.grow(40);
    world.feed_server().refusal = Some(("/v1/pieces", rootbook_rpc::StatusCode::NOT_FOUND));
    {
        let mut other = world.feed_servers[1].lock();
        other.chain = chain.clone();
        other.pieces = vec![BatchNumber(40); 4];
        other.kept_from = BatchNumber(35);
    }
    let disk = disk.power_cut(1);
    let segments = disk.folder("segments").unwrap();
    segments.list().unwrap().iter().for_each(|name| segments.remove(name).unwrap());
    proves(&start(&world, &disk).0, &chain).await;
}
