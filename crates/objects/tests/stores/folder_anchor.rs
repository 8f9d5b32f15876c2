//! One fault of a folder's anchor leaves it able to bear the next.

use std::fs;
use std::sync::Arc;

use rootbook_io::{Disk, DiskFault, Inline, MemoryDisk};
use rootbook_objects::StoreErrorKind::Damaged;
use rootbook_objects::{Claim, Folder, FolderSlots, Slots};

use crate::contract::text;
use crate::folder::{anchor, contested};

const NEWEST: &str = "anchor/000000000003";

#[tokio::test]
async fn a_start_after_a_power_cut_fills_the_spare_again() {
    for seed in 0..16 {
        let disk = contested().await.power_cut(seed);
        assert_eq!(anchor(&disk).read(5).await, Ok(None));
        let mut image = disk.image();
        image.0.retain(|name, _| !name.ends_with(".log"));
        let anchor = anchor(&MemoryDisk::new().restore(image));
        for slot in 0..5 {
            assert_eq!(anchor.read(slot).await, Ok(Some(text(slot))), "seed {seed}");
        }
    }
}

/// On a slow disk a peer saw each slot first, so every leader took itself for overtaken, and handed over.
#[tokio::test]
async fn a_handle_knows_which_slot_it_made_and_not_one_that_it_lost_or_could_not_sync() {
    let disk = contested().await;
    let (leader, peer) = (anchor(&disk), anchor(&disk));
    assert_eq!(leader.claim(5, text(5)).await, Ok(Claim::Won));
    assert_eq!(peer.claim(5, text("late")).await, Ok(Claim::Held(text(5))));
    assert!(leader.has_made_unsynced(5) && !peer.has_made_unsynced(5));
    assert!(!leader.has_made_unsynced(6));

    for calls in 0.. {
        let disk = contested().await;
        let leader = anchor(&disk);
        assert_eq!(leader.read(5).await, Ok(None));
        disk.fail_after(calls, DiskFault::PowerOff);
        let is_won = leader.claim(5, text(5)).await == Ok(Claim::Won);
        assert_eq!(leader.has_made_unsynced(5), is_won, "after {calls} calls");
        if is_won {
            break;
        }
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_entry_of_a_free_slot_leaves_it_free() {
    for bit in 2 * 128..3 * 128 {
        let disk = contested().await;
        let log = format!("{NEWEST}.log");
        // As if each earlier slot had had a late loser.
        disk.append(&log, &disk.image().0[&log]).unwrap();
        disk.flip_bit(&format!("{NEWEST}.index"), bit);
        assert_eq!(anchor(&disk).last(0).await, Ok(Some(4)));
        assert_eq!(anchor(&disk).claim(5, text(5)).await, Ok(Claim::Won));
        assert_eq!(anchor(&disk).claim(5, text("fork")).await, Ok(Claim::Held(text(5))));
    }
}

#[tokio::test]
async fn a_damaged_entry_frees_no_slot_of_which_either_file_has_a_trace() {
    for (damaged, cut) in [("log", "spare"), ("spare", "log")] {
        let mut image = contested().await.image();
        let mut harm = |kind, harm: fn(&mut Vec<u8>)| {
            harm(image.0.get_mut(&format!("{NEWEST}.{kind}")).unwrap());
        };
        harm("index", |bytes| bytes[20] ^= 1);
        harm(damaged, |bytes| *bytes.last_mut().unwrap() ^= 1);
        harm(cut, |bytes| bytes.truncate(bytes.iter().rposition(|&it| it == 0xf6).unwrap()));
        let claim = anchor(&MemoryDisk::new().restore(image)).claim(4, text("fork")).await;
        assert_eq!(claim.unwrap_err().kind, Damaged);
    }
}

/// A new index has entries only for the slots that were read since.
#[tokio::test]
async fn a_winner_that_only_the_spare_still_has_keeps_its_slot() {
    let mut image = contested().await.image();
    image.0.retain(|name, _| !name.ends_with(".index"));
    let disk = MemoryDisk::new().restore(image);
    assert_eq!(anchor(&disk).claim(5, text(5)).await, Ok(Claim::Won));
    let mut image = disk.image();
    image.0.retain(|name, _| !name.ends_with(".log"));
    for slot in 0..6 {
        let anchor = anchor(&MemoryDisk::new().restore(image.clone()));
        assert_eq!(anchor.claim(slot, text("fork")).await, Ok(Claim::Held(text(slot))));
        assert_eq!(anchor.last(0).await, Ok(Some(5)));
    }
}

#[tokio::test]
async fn files_that_are_lost_in_turn_are_filled_again_by_a_start_or_by_a_leader() {
    const SLOTS: u64 = 20;
    let orders = [["index", "spare", "log"], ["log", "spare", "index"], ["spare", "index", "log"]];
    for (order, restarts) in orders.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let home = tempfile::tempdir().unwrap();
        let folder = Folder::at(home.path().into(), Arc::new(Inline));
        folder.make().await.unwrap();
        let start = || FolderSlots::with_segments_of(folder.clone(), 12);
        let running = start();
        for slot in 0..SLOTS {
            assert_eq!(running.claim(slot, text(slot)).await, Ok(Claim::Won));
        }
        for kind in order {
            for first in [0, 12] {
                fs::remove_file(home.path().join(format!("anchor/{first:012}.{kind}"))).unwrap();
            }
            if restarts {
                assert_eq!(start().read(SLOTS).await, Ok(None));
            } else {
                running.note_servers(SLOTS - 1).await.unwrap();
            }
        }
        for slot in 0..SLOTS {
            assert_eq!(running.read(slot).await, Ok(Some(text(slot))), "{order:?} {restarts}");
        }
    }
}

#[tokio::test]
async fn a_leader_notices_a_loss_of_only_a_segments_first_few_slots() {
    let home = tempfile::tempdir().unwrap();
    let folder = Folder::at(home.path().into(), Arc::new(Inline));
    folder.make().await.unwrap();
    let anchor = FolderSlots::with_segments_of(folder, 100);
    let lose = |kind| fs::remove_file(home.path().join(format!("anchor/000000000000.{kind}")));
    for slot in 0..42 {
        assert_eq!(anchor.claim(slot, text(slot)).await, Ok(Claim::Won));
        if slot == 4 {
            lose("log").unwrap();
        }
    }
    anchor.note_servers(41).await.unwrap();
    lose("spare").unwrap();
    for slot in 0..42 {
        assert_eq!(anchor.read(slot).await, Ok(Some(text(slot))));
    }
}
