//! A folder store whose writer fails or dies at each call in turn. The work is repeated until it
//! succeeds, and then the power is cut. All that was confirmed, or even seen, must remain.

use std::io::ErrorKind;
use std::sync::Arc;

use rootbook_io::{Aftermath, DiskFault, DiskImage, Inline, MemoryDisk, SystemEntropy};
use rootbook_model::LEDGER;
use rootbook_objects::{Folder, MemoryStore, Objects};
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, Copier, History, Policy};

use crate::ledger::Ledger;
use crate::tended::Tended;

const FAULTS: [DiskFault; 2] = [
    DiskFault::Error(ErrorKind::Other, Aftermath::Lost),
    DiskFault::Error(ErrorKind::Other, Aftermath::Landed),
];
const HOLD: Command = Command::Hold { batch: BatchNumber(62), term: None };

fn folder(disk: &MemoryDisk) -> Arc<Folder> {
    Arc::new(Folder::on(Arc::new(disk.clone()), Arc::new(Inline), Arc::new(SystemEntropy)))
}

fn open(disk: &MemoryDisk) -> History {
    History::new(folder(disk), LEDGER)
}

async fn made() -> MemoryDisk {
    let disk = MemoryDisk::new();
    folder(&disk).make().await.unwrap();
    disk
}

async fn filled(objects: Arc<dyn Objects>) -> Tended {
    let ledger = Arc::new(Ledger::new(1, 1, 5, BatchNumber(61), BatchNumber(65)));
    let tended = Tended::found(&ledger, objects, Policy::DEFAULT_KEEP_MS).await;
    tended.store_through(ledger.last()).await;
    tended
}

/// `work` says whether it succeeded.
async fn outlasts_every_fault(before: DiskImage, work: impl AsyncFn(&MemoryDisk) -> bool) {
    let sound = MemoryDisk::new().restore(before.clone());
    assert!(work(&sound).await);
    let is_object = |name: &String| !name.contains(".draft-");
    for (fault, calls) in FAULTS.iter().flat_map(|it| (0..sound.calls()).map(move |at| (*it, at))) {
        for seed in 0..6 {
            let disk = MemoryDisk::new().restore(before.clone());
            disk.fail_after(calls, fault);
            assert!(work(&disk).await || work(&disk.kill()).await);
            let mut confirmed = disk.image().0;
            confirmed.retain(|name, _| is_object(name) && !name.ends_with(".1"));
            let left = disk.power_cut(seed).image().0;
            for (name, bytes) in confirmed {
                assert!(left.get(&name) == Some(&bytes), "{name} after {fault:?} at call {calls}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_pin_or_retention_outlasts_a_power_cut() {
    let disk = made().await;
    filled(folder(&disk)).await;
    for command in [HOLD, Command::Keep { ms: Policy::KEEP_ALL_MS }] {
        let obey = async |disk: &_| matches!(open(disk).change_since(0, &command).await, Ok(Ok(_)));
        outlasts_every_fault(disk.image(), obey).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_finished_copy_outlasts_a_power_cut() {
    let source = filled(MemoryStore::new(0).objects()).await;
    source.catch_up().await;
    source.change(HOLD).await;
    let copy =
        async |disk: &_| Copier::new(source.history.clone(), open(disk)).pass().await.is_ok();
    outlasts_every_fault(made().await.image(), copy).await;
}

/// The store once gave that edition's number to another, and the backup then refused for good.
#[tokio::test(start_paused = true)]
async fn a_backup_takes_no_edition_that_a_power_cut_can_undo() {
    let sound = made().await;
    filled(folder(&sound)).await;
    for (calls, seed) in (0..12).flat_map(|calls| (0..6).map(move |seed| (calls, seed))) {
        let disk = MemoryDisk::new().restore(sound.image());
        let backup = History::new(MemoryStore::new(0).objects(), LEDGER);
        disk.fail_after(calls, FAULTS[0]);
        let _unconfirmed = open(&disk).change(&HOLD).await;
        Copier::new(open(&disk), backup.clone()).pass().await.unwrap();
        let pass = Copier::new(open(&disk.power_cut(seed)), backup).pass().await;
        assert_eq!(pass.err(), None, "at call {calls}");
    }
}
