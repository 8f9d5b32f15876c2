//! A follower's restart from its caches.

use rootbook_io::{Disk, MemoryDisk};
use rootbook_protocol::BatchNumber;
use rootbook_replica::{SEGMENTS_FOLDER, Settings};

use crate::follow::start;
use crate::prove_everything;
use crate::support::*;

/// With next to no compaction.
fn caching() -> Settings {
    let mut settings = settings(5);
    settings.store.cache_from_records = 0;
    settings.store.fold_cycle_batches = 1 << 40;
    settings
}

#[tokio::test(start_paused = true)]
async fn a_restart_needs_no_delta_and_proves_its_whole_window() {
    for is_clean_stop in [false, true] {
        let world = World::new(Chain::new(2, 6000), 1).await;
        let disk = MemoryDisk::new();
        let running = start(&world, &disk, caching());
        running.reaches(world.grow(10)).await;
        settle().await;
        let head = world.grow(2);
        running.reaches(head).await;
        let disk = if is_clean_stop {
            drop(running);
            settle().await;
            disk.power_cut(1)
        } else {
            settle().await;
            disk.kill()
        };
        assert_eq!(rootbook_replica::check(&disk).unwrap(), []);

        world.feed_server().tamper = Some(Box::new(|name, bytes| {
            bytes[0] ^= u8::from(name.starts_with("slice ") || name.starts_with("piece"));
        }));
        let restarted = start(&world, &disk, caching());
        restarted.reaches(head).await;
        assert_eq!(restarted.reader.window(), Some(head - 4..=head));
        prove_everything(&restarted.reader, &world.chain(), head - 4);
    }
}

/// It has the same segment, and every checksum in it is right.
#[tokio::test(start_paused = true)]
async fn the_cache_of_another_history_is_not_believed() {
    let mut chain = Chain::new(0, 200);
    chain.grow(2);
    let mut runs = Vec::new();
    for chain in [chain.fork_after(BatchNumber(2)), chain] {
        let world = World::new(chain, 1).await;
        let disk = MemoryDisk::new();
        start(&world, &disk, caching()).reaches(world.grow(2)).await;
        settle().await;
        runs.push((world, disk.kill()));
    }
    let [other, own] = [0, 1].map(|run| runs[run].1.folder(SEGMENTS_FOLDER).unwrap());
    let name = "slice-000.cache";
    assert_ne!(other.read(name).unwrap(), own.read(name).unwrap());
    own.replace(name, &other.read(name).unwrap().unwrap()).unwrap();

    let (world, disk) = &runs[1];
    let restarted = start(world, disk, caching());
    restarted.reaches(BatchNumber(4)).await;
    prove_everything(&restarted.reader, &world.chain(), BatchNumber(4));
}
