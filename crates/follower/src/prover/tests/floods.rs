//! A restart after batches that were too large for the restart caches.

use rootbook_io::Disk;

use super::*;
use crate::LAST_BATCHES_FOLDER;

const BATCHES: u64 = 130;

fn flooded() -> Settings {
    let mut settings = patient();
    settings.replica.store.cache_up_to_batch = 0;
    settings
}

/// With its segments still at genesis.
async fn stopped_server() -> (Ledger, MemoryDisk) {
    let (mut ledger, disk) = (Ledger::start().await, MemoryDisk::new());
    let mut settings = flooded();
    settings.replica.upkeep_ms = 3_600_000;
    let running = Running::spawn(&ledger, disk.clone(), settings);
    eventually(async || running.server.ready().await.ok()).await;
    ledger.publish(BATCHES as usize).await;
    let saved = || LastBatches::on(Arc::new(disk.clone())).batches().unwrap().len() as u64;
    eventually(async || (saved() == BATCHES).then_some(())).await;
    running.stop().await;
    (ledger, disk)
}

async fn expect_whole_window(ledger: &Ledger, disk: MemoryDisk) {
    let Running { server, .. } = Running::spawn(ledger, disk, flooded());
    eventually(async || server.ready().await.ok()).await;
    for batch in (BATCHES - 99..=BATCHES).map(BatchNumber) {
        check(ledger, &server.fetch(&request(Some(batch), 0..4)).await.unwrap(), 0..4);
    }
}

/// It once waited for all of them to be sent again, while the ledger made more.
#[tokio::test]
async fn a_start_replays_the_deltas_on_its_own_disk() {
    let (ledger, disk) = stopped_server().await;
    ledger.switches.streams_from.store(BATCHES + 1, SeqCst);
    expect_whole_window(&ledger, disk).await;
}

#[tokio::test]
async fn one_that_is_damaged_misplaced_or_missing_comes_from_the_feed() {
    let (ledger, disk) = stopped_server().await;
    let folder = disk.folder(LAST_BATCHES_FOLDER).unwrap();
    let read = |batch: u64| folder.read(&batch.to_string()).unwrap().unwrap();
    for batch in (2..BATCHES).step_by(2) {
        let mut file = read(batch);
        let place = file.len() * batch as usize / BATCHES as usize;
        file[place] ^= 1;
        folder.replace(&batch.to_string(), &file).unwrap();
    }
    folder.replace("41", &read(43)).unwrap();
    folder.replace("45", &read(45)[..100]).unwrap();
    folder.remove("47").unwrap();
    expect_whole_window(&ledger, disk).await;
}
