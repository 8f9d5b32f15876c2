//! Flipped bits, on disk and in memory.

use std::sync::Arc;

use rand::Rng;
use rootbook_engine::{Damage, Error, check};
use rootbook_io::{Disk, MemoryDisk, OsDisk};
use rootbook_protocol::{BatchNumber, BlindRecord, OpenRecord, Path};

use crate::rig::*;

const FILE: &str = "slice-000.segment";

fn covers(damage: &Damage, byte: u64) -> bool {
    matches!(damage, Damage::Segment { file, offset, length, .. }
        if file == FILE && (*offset..offset + length).contains(&byte))
}

#[test]
fn every_flipped_bit_and_every_cut_of_a_segment_is_refused() {
    let (rng, disk) = (&mut rng(1), MemoryDisk::new());
    let keys = keys(rng, 3);
    let rig = Rig::<OpenRecord>::on(
        Arc::new(disk.clone()),
        &Setup::new(0, 4, 1),
        updates(rng, &keys, 9, 0.0),
    );
    let is_refused =
        || matches!(rig.store.open::<OpenRecord>(0, &ASSETS, |_| {}), Err(Error::Damaged(_)));
    let size = disk.used_bytes();
    for bit in 0..8 * size {
        disk.flip_bit(FILE, bit);
        let found = check(&disk).unwrap();
        assert!(is_refused() && found.len() == 1, "bit {bit}");
        assert!(bit / 8 < 16 || covers(&found[0], bit / 8), "bit {bit}: {found:?}");
        disk.flip_bit(FILE, bit);
    }
    assert!(!is_refused());
    assert!(matches!(rig.store.piece::<BlindRecord>(0), Err(Error::Damaged(_))));
    assert!(matches!(rig.store.piece::<OpenRecord>(1), Err(Error::NoSegment { slice: 1 })));
    for length in (0..size).rev() {
        disk.open(FILE).unwrap().resize(length).unwrap();
        assert!(is_refused(), "cut to {length}");
    }
}

#[test]
fn a_segment_that_rots_while_open_gives_errors_and_never_a_wrong_answer() {
    rot_a_segment(0);
}

#[test]
fn the_same_holds_for_a_segment_that_is_too_large_for_the_memory() {
    rot_a_segment(1);
}

fn rot_a_segment(memory_mib: u64) {
    let mut setup = Setup::new(0, 12, 1);
    setup.settings.memory_mib = memory_mib;
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(OsDisk::lock(folder.path()).unwrap());
    let genesis = by_path(keys(&mut rng(2), 15_000).into_iter().map(|key| OpenRecord::new(key, 4)));
    let mut rig = Rig::on(disk.clone(), &setup, genesis.values().copied());
    rig.commit([]);
    let (path, victim) = genesis.iter().nth(1500).unwrap();
    let amount_byte = 16 + 1500 * 50 + 49;
    disk.open(FILE).unwrap().write_at(amount_byte, &[5]).unwrap();

    let names_it = |error| matches!(error, Error::Damaged(damage) if covers(&damage, amount_byte));
    let pinned = rig.readers()[0].pin_newest();
    assert!(names_it(pinned.get(path).unwrap_err()));
    assert!(names_it(pinned.prove(path, &ASSETS).unwrap_err()));
    assert!(pinned.records().any(|records| records.is_err()));
    assert!(rig.readers()[0].piece().encoded(1024, 1024).is_err());
    assert!(names_it(
        rig.slices[0].apply_records(BatchNumber(2), &ASSETS, &[*victim]).unwrap_err()
    ));
    assert!(names_it(rig.scrub().unwrap_err().1));
    assert!(names_it(rig.compactor.compact_all(&rig.readers(), BatchNumber(1)).unwrap_err().1));
    assert!(covers(&check(&*disk).unwrap()[0], amount_byte));
    let right = genesis.iter().filter(|&(path, record)| match pinned.get(path) {
        Ok(found) => {
            assert_eq!(found, Some(*record));
            true
        }
        Err(_) => false,
    });
    assert!(right.count() > 14_900);
}

#[test]
fn a_flipped_bit_in_the_tree_is_scrubbed_out_or_harmless_and_never_panics() {
    let rng = &mut rng(3);
    let keys = keys(rng, 120);
    for trial in 0..600 {
        let mut rig = Rig::<BlindRecord>::new(&Setup::new(0, 4, 2), updates(rng, &keys, 150, 0.0));
        (0..2).for_each(|_| rig.commit(updates(rng, &keys, 40, 0.2)));
        let path: Path = *rig.model().keys().nth(rng.random_range(0..20)).unwrap();
        let bit = if trial < 50 { rng.random_range(0..256) } else { rng.random_range(256..384) };
        rig.readers()[0].flip_bit(&path, rng.random_range(0..10), bit);

        match rig.scrub() {
            Err((_, Error::Damaged(Damage::Memory { .. }))) => {}
            // Some bits of a head only change how long ago it says that its chain was compacted.
            Ok(()) if bit >= 256 => rig.assert_readable(BatchNumber(2), &[path.0]),
            other => panic!("trial {trial}, bit {bit}: {other:?}"),
        }
        let pinned = rig.readers()[0].pin_newest();
        keys.iter().for_each(|&key| drop(pinned.prove(&Path(key), &ASSETS)));
        let batch = share(rig.slicing, 0, &by_path(updates(rng, &keys, 200, 0.7)));
        drop(rig.slices[0].apply_records(BatchNumber(3), &ASSETS, &batch));
    }
}

/// A mapped page past the end of its file raises the same signal as one on a bad sector.
#[test]
fn pages_that_cannot_be_read_under_a_running_store_are_damage_and_not_a_crash() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(OsDisk::lock(folder.path()).unwrap());
    let genesis = by_path(keys(&mut rng(8), 5000).into_iter().map(|key| OpenRecord::new(key, 4)));
    let mut rig = Rig::on(disk.clone(), &Setup::new(0, 4, 1), genesis.values().copied());
    disk.open(FILE).unwrap().resize(40_960).unwrap();

    let (kept, lost) = (genesis.first_key_value().unwrap(), genesis.iter().nth(4000).unwrap());
    let names_it =
        |error| matches!(error, Error::Damaged(damage) if covers(&damage, 16 + 4000 * 50));
    let pinned = rig.readers()[0].pin_newest();
    assert!(names_it(pinned.prove(lost.0, &ASSETS).unwrap_err()));
    assert!(names_it(
        rig.slices[0].apply_records(BatchNumber(1), &ASSETS, &[*lost.1]).unwrap_err()
    ));
    assert!(matches!(rig.scrub(), Err((0, Error::Damaged(_)))));
    assert_eq!(pinned.get(kept.0).unwrap(), Some(*kept.1));
}

#[test]
fn opening_reports_an_unreadable_sector_anywhere_in_a_segment() {
    let (rng, disk) = (&mut rng(7), MemoryDisk::new());
    let keys = keys(rng, 3000);
    let records = updates(rng, &keys, 6000, 0.0);
    let rig = Rig::<OpenRecord>::on(Arc::new(disk.clone()), &Setup::new(0, 4, 1), records);
    let size = disk.used_bytes();
    for byte in (0..size).step_by(4096).chain(size - 40..size) {
        disk.set_unreadable(FILE, Some(byte));
        assert!(rig.store.open::<OpenRecord>(0, &ASSETS, |_| {}).is_err(), "byte {byte}");
    }
    disk.set_unreadable(FILE, None);
    rig.store.open::<OpenRecord>(0, &ASSETS, |_| {}).unwrap();
}
