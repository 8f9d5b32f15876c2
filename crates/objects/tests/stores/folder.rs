//! The folder, on a real disk and on one that fails.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use rootbook_io::{Aftermath, Disk, DiskFault, Inline, MemoryDisk, SystemEntropy};
use rootbook_objects::StoreErrorKind::{Damaged, Full, Unreachable};
use rootbook_objects::{Claim, Creation, Folder, FolderSlots, Objects, Slots};

use crate::contract::{self, noise, text};

const LOG: &str = "anchor/000000000000.log";

fn at(path: &Path) -> Folder {
    Folder::at(path.into(), Arc::new(Inline))
}

fn on(disk: &MemoryDisk) -> Folder {
    Folder::on(Arc::new(disk.clone()), Arc::new(Inline), Arc::new(SystemEntropy))
}

pub fn anchor(disk: &MemoryDisk) -> FolderSlots {
    FolderSlots::with_segments_of(on(disk), 3)
}

async fn made() -> MemoryDisk {
    let disk = MemoryDisk::new();
    on(&disk).make().await.unwrap();
    disk
}

fn faults() -> [DiskFault; 4] {
    let error = |aftermath| DiskFault::Error(ErrorKind::Other, aftermath);
    [DiskFault::PowerOff, error(Aftermath::Lost), error(Aftermath::Landed), error(Aftermath::Short)]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn it_keeps_the_contract_on_either_disk() {
    let real = tempfile::tempdir().unwrap();
    for folder in [at(&real.path().join("new/store")), on(&MemoryDisk::new())] {
        folder.make().await.unwrap();
        contract::objects(|| Arc::new(folder.clone())).await;
        contract::slots(|| Arc::new(FolderSlots::new(folder.clone()))).await;
    }
}

/// Handles share nothing but the files, so threads race just as processes do.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racers_agree_across_the_ends_of_segments() {
    let real = tempfile::tempdir().unwrap();
    at(real.path()).make().await.unwrap();
    contract::race(|| Arc::new(FolderSlots::with_segments_of(at(real.path()), 3)), 0..100).await;
}

#[tokio::test]
async fn a_missing_volume_is_unknown_and_nothing_is_made_in_its_place() {
    let real = tempfile::tempdir().unwrap();
    for folder in [at(real.path()), at(&real.path().join("store"))] {
        let anchor = FolderSlots::new(folder.clone());
        let errors = [
            folder.create("a/b", text(1)).await.err(),
            folder.read("a/b").await.err(),
            folder.list("", None, 9).await.err(),
            folder.remove("a/b").await.err(),
            anchor.claim(0, text(0)).await.err(),
            anchor.claim(1, text(1)).await.err(),
            anchor.read(0).await.err(),
            anchor.last(0).await.err(),
        ];
        assert_eq!(errors.map(|error| error.unwrap().kind), [Unreachable; 8]);
    }
    assert_eq!(real.path().read_dir().unwrap().count(), 0);
}

/// A writer meets a fault at each call in turn, and stops. Then a rival may claim or read that slot,
/// and then the power goes.
#[tokio::test]
async fn whatever_anybody_was_told_of_a_slot_outlasts_a_power_cut() {
    for (fault, seed) in
        faults().into_iter().flat_map(|fault| (0..24).map(move |seed| (fault, seed)))
    {
        for calls in 0.. {
            let disk = made().await;
            disk.fail_after(calls, fault);
            let mut told = Vec::new();
            for slot in 0..5 {
                let Ok(claim) = anchor(&disk).claim(slot, noise(slot, 1300)).await else { break };
                assert_eq!(claim, Claim::Won);
                told.push(noise(slot, 1300));
            }
            let next = told.len() as u64;
            told.extend(match seed % 3 {
                0 => None,
                1 => anchor(&disk).read(next).await.ok().flatten(),
                _ => match anchor(&disk).claim(next, text("rival")).await {
                    Ok(Claim::Won) => Some(text("rival")),
                    Ok(Claim::Held(bytes)) => Some(bytes),
                    // Once the writer needs fewer calls, the rival meets the fault.
                    Err(_) if next == 5 || matches!(fault, DiskFault::PowerOff) => None,
                    other => panic!("{other:?} after {fault:?} at {calls}"),
                },
            });
            let after = anchor(&disk.power_cut(seed * 1000 + calls));
            for slot in 0..8 {
                let claim = after.claim(slot, text("after")).await.unwrap();
                let is_right = match told.get(slot as usize) {
                    Some(bytes) => claim == Claim::Held(bytes.clone()),
                    None => {
                        [Claim::Won, Claim::Held(noise(slot, 1300)), Claim::Held(text("rival"))]
                            .contains(&claim)
                    }
                };
                assert!(is_right, "slot {slot} after {fault:?} at {calls}, seed {seed}");
            }
            assert_eq!(after.last(0).await, Ok(Some(7)));
            if next == 5 {
                break;
            }
        }
    }
}

#[tokio::test]
async fn an_object_is_whole_or_absent_after_a_power_cut_and_leaves_no_draft() {
    for (fault, seed) in
        faults().into_iter().flat_map(|fault| (0..24).map(move |seed| (fault, seed)))
    {
        for calls in 0..8 {
            let disk = made().await;
            disk.fail_after(calls, fault);
            let bytes = noise(0, 1300);
            let mut is_told = false;
            for _ in 0..=seed % 2 {
                is_told |= on(&disk).create("a/b", bytes.clone()).await.is_ok();
            }
            assert!(is_told || calls < 7);
            let disk = disk.power_cut(seed * 1000 + calls);
            let creation = on(&disk).create("a/b", bytes.clone()).await.unwrap();
            assert!(creation == Creation::Taken || !is_told, "{fault:?} at {calls}, seed {seed}");
            assert_eq!(on(&disk).read("a/b").await, Ok(Some(bytes)));
            assert_eq!(disk.folder("a").unwrap().list().unwrap(), ["b"]);
        }
    }
}

#[tokio::test]
async fn what_a_read_only_disk_cannot_sync_can_be_copied_but_not_confirmed() {
    for confirms in [false, true] {
        let disk = made().await;
        disk.append(".draft-0-a", b"1").unwrap();
        disk.link(".draft-0-a", "a").unwrap();
        let read_only = DiskFault::Error(ErrorKind::ReadOnlyFilesystem, Aftermath::Lost);
        let folder = on(&disk).confirming(confirms);
        disk.fail_after(0, read_only);
        assert_eq!(folder.read("a").await.is_err(), confirms);
        disk.fail_after(0, read_only);
        assert_eq!(folder.list("", None, 9).await.is_err(), confirms);
    }
}

/// Five slots, and a loser's record after the winner of slot 0.
pub async fn contested() -> MemoryDisk {
    let elsewhere = made().await;
    assert_eq!(anchor(&elsewhere).claim(0, text("loser")).await, Ok(Claim::Won));
    let disk = made().await;
    for slot in 0..5 {
        assert_eq!(anchor(&disk).claim(slot, text(slot)).await, Ok(Claim::Won));
        if slot == 0 {
            disk.append(LOG, &elsewhere.image().0[LOG]).unwrap();
        }
    }
    disk
}

#[tokio::test]
async fn damage_to_any_one_file_gives_the_winner() {
    damage_each_file(true).await;
}

#[tokio::test]
async fn with_no_spare_a_damaged_log_gives_the_winner_or_an_error() {
    damage_each_file(false).await;
}

async fn damage_each_file(has_spare: bool) {
    let without_spare = |disk: &MemoryDisk| {
        let mut image = disk.image();
        image.0.retain(|name, _| !name.ends_with(".spare"));
        image
    };
    // Also after a power cut, since that takes nothing from the index.
    for seed in 0..16 {
        let disk = contested().await;
        assert!(without_spare(&disk).0 == without_spare(&disk.power_cut(seed)).0);
    }
    let disk = contested().await;
    let sound = if has_spare { disk.image() } else { without_spare(&disk) };
    for (name, bytes) in sound.0.iter().filter(|(name, _)| name.starts_with("anchor/")) {
        let mut versions = vec![None];
        for place in 0..bytes.len() {
            let (head, tail) = bytes.split_at(place);
            versions.push(Some(head.to_vec()));
            versions.push(Some([head, &vec![0; tail.len()]].concat()));
            versions.extend(
                (0..8).map(|bit| Some([head, &[tail[0] ^ (1 << bit)], &tail[1..]].concat())),
            );
        }
        for version in versions {
            let mut image = sound.clone();
            image.0.remove(name);
            image.0.extend(version.map(|bytes| (name.clone(), bytes)));
            let anchor = anchor(&MemoryDisk::new().restore(image));
            let may_fail = name.ends_with(".log") && !has_spare;
            let last = anchor.last(0).await.map_err(|error| error.kind);
            let is_excused = may_fail && last == Err(Damaged);
            assert!(last == Ok(Some(4)) || is_excused, "{name}: {last:?}");
            for slot in 0..5 {
                let claim = anchor.claim(slot, text("fork")).await.map_err(|error| error.kind);
                let is_right = claim == Ok(Claim::Held(text(slot)));
                assert!(is_right || (may_fail && claim == Err(Damaged)), "{name}: {claim:?}");
            }
        }
    }
}

#[tokio::test]
async fn a_lost_segment_is_not_free() {
    let mut image = contested().await.image();
    image.0.retain(|name, _| !name.starts_with("anchor/000000000000."));
    let anchor = anchor(&MemoryDisk::new().restore(image));
    assert_eq!(anchor.claim(0, text("fork")).await.unwrap_err().kind, Damaged);
    assert_eq!(anchor.last(0).await.unwrap_err().kind, Damaged);
}

#[tokio::test]
async fn a_record_inside_the_contents_of_a_torn_one_does_not_win() {
    let inner = contested().await.image().0[LOG].clone();
    let disk = made().await;
    disk.set_capacity(Some(1000));
    let contents = Bytes::from([inner, vec![0; 2000]].concat());
    assert_eq!(anchor(&disk).claim(0, contents.clone()).await.unwrap_err().kind, Full);
    assert_eq!(anchor(&disk).read(0).await, Ok(None));
    disk.set_capacity(None);
    assert_eq!(anchor(&disk).claim(0, contents).await, Ok(Claim::Won));
}

/// One removal takes the emptied folder away under the others.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn removals_at_once_all_succeed_and_leave_no_folder() {
    let real = tempfile::tempdir().unwrap();
    let folder = at(real.path());
    folder.make().await.unwrap();
    for _ in 0..50 {
        let names = ["a/b/0", "a/b/1", "a/b/2", "a/b/3"];
        for name in names {
            assert_eq!(folder.create(name, text(name)).await, Ok(Creation::Created));
        }
        let removals = names.map(|name| {
            let folder = folder.clone();
            tokio::spawn(async move {
                folder.remove(name).await?;
                folder.list("", None, 9).await?;
                folder.read(name).await
            })
        });
        for removal in removals {
            assert_eq!(removal.await.unwrap(), Ok(None));
        }
        assert_eq!(real.path().read_dir().unwrap().count(), 1);
    }
}

/// These bytes were worked out from the layout's description, apart from the code.
#[tokio::test]
async fn a_segment_of_the_first_format_still_reads() {
    let disk = made().await;
    let record = b"\xf6\0\0\0\0\0\x01\x86\xa0\0\0\0\0\0\0\0\x07\x01\xf5\x01\x8c\x80\x16\x6d\xf7";
    let entry = b"\0\0\0\0\0\0\0\0\0\0\0\x19\xba\xe0\x22\x13";
    disk.append("anchor/000000100000.log", record).unwrap();
    assert_eq!(FolderSlots::new(on(&disk)).read(100_000).await, Ok(Some(vec![1, 0xf6].into())));
    assert!(disk.image().0["anchor/000000100000.index"].starts_with(entry));
}

#[tokio::test]
async fn a_copy_of_the_newest_segment_alone_is_noticed_and_a_new_segment_is_no_copy() {
    let real = tempfile::tempdir().unwrap();
    at(real.path()).make().await.unwrap();
    let open = || FolderSlots::with_segments_of(at(real.path()), 3);
    for slot in 0..5 {
        let _won = open().claim(slot, text(0)).await.unwrap();
        assert_eq!(open().was_rebuilt().await, Ok(false));
        open().note_servers(slot).await.unwrap();
    }
    // A file's birth is only as fine as the kernel's tick.
    std::thread::sleep(std::time::Duration::from_millis(50));
    for ending in ["log", "index"] {
        let own = real.path().join(format!("anchor/000000000003.{ending}"));
        std::fs::copy(&own, real.path().join("draft")).unwrap();
        std::fs::rename(real.path().join("draft"), own).unwrap();
    }
    let has_births = real.path().metadata().unwrap().created().is_ok();
    assert_eq!(open().was_rebuilt().await, Ok(has_births));
}
