//! A window that memory has no room for. Its oldest versions were once refused, and compacted away.

use std::io::ErrorKind;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use rootbook_engine::Error;
use rootbook_io::{Aftermath, Disk, DiskFault, MemoryDisk};
use rootbook_protocol::{BatchNumber, BlindRecord, OpenRecord};

use crate::rig::*;

const WINDOW: u64 = 12;

/// The changes of a window of a few thousand each are more than all of the memory.
fn pressed(slice_bits: u8) -> Setup {
    let mut setup = Setup::new(slice_bits, 4, WINDOW as usize);
    (setup.settings.memory_mib, setup.settings.fold_cycle_batches) = (1, 2);
    setup
}

fn assert_window<R: Sample>(rig: &Rig<R>) -> u64 {
    let oldest = (rig.batch() + 1).saturating_sub(WINDOW);
    for reader in rig.readers() {
        assert_eq!(reader.retained(), oldest..=rig.batch());
        assert!(reader.segment_batch() <= oldest && reader.piece().batch() <= oldest);
    }
    oldest.0
}

#[test]
fn the_whole_window_is_provable_whatever_is_spilled_and_after_a_restart() {
    let (rng, disk) = (&mut rng(1), Arc::new(MemoryDisk::new()));
    let keys = keys(rng, 4000);
    let mut rig = Rig::<OpenRecord>::on(disk.clone(), &pressed(1), updates(rng, &keys, 3000, 0.0));
    for batch in 1..=40 {
        rig.commit(updates(rng, &keys, 5000, 0.3));
        rig.compact_step();
        assert!(rig.store.overlay_bytes() < 1 << 20, "{}", rig.store.overlay_bytes());
        let oldest = assert_window(&rig);
        rig.assert_readable(BatchNumber(oldest), &keys[..3]);
        if batch % 20 == 0 {
            let reader = &rig.readers()[0];
            assert!(reader.segment_batch() + 2 >= oldest, "the disk falls behind");
            assert!(matches!(reader.pin(BatchNumber(oldest - 1)), Err(Error::NotRetained { .. })));
            (oldest..=batch).for_each(|old| rig.assert_readable(BatchNumber(old), &keys[..3]));
            rig.reopen();
            rig.assert_readable(BatchNumber(assert_window(&rig)), &keys[..3]);
        }
        assert!(disk.list().unwrap().len() <= 2 + 2, "{:?}", disk.list());
    }

    for _ in 0..2 * WINDOW {
        rig.commit([]);
        rig.compact_step();
    }
    rig.compact_all();
    assert_eq!(rig.readers()[0].segment_batch(), assert_window(&rig));
    assert_eq!(disk.list().unwrap().len(), 2);
}

/// Nearly all cells are empty after the first batch, or have one leaf.
#[test]
fn lone_leaves_empty_cells_and_overflow_cells_give_the_plain_proofs() {
    for memory_mib in [0, 1] {
        let (rng, mut setup) = (&mut rng(2), pressed(0));
        setup.settings.memory_mib = memory_mib;
        let (crowd, all) = (crafted_keys(rng, 40), keys(rng, 9000));
        let mut rig = Rig::new(&setup, all.iter().map(|&key| BlindRecord::new(key, 1)));
        let asked = [&all[..30], &crowd[..]].concat();
        rig.commit(all[12..].iter().map(|&key| BlindRecord::new(key, 0)));
        rig.commit(crowd[..30].iter().map(|&key| BlindRecord::new(key, 1)));
        rig.commit(asked[1..].iter().map(|&key| BlindRecord::new(key, 0)));
        rig.commit([BlindRecord::new(all[0], 0)]);
        (1..=4).for_each(|batch| rig.assert_readable(BatchNumber(batch), &asked));
    }
}

#[test]
fn no_failed_call_to_the_disk_costs_a_version() {
    let rng = &mut rng(3);
    let keys = keys(rng, 2500);
    let disk = Arc::new(MemoryDisk::new());
    let mut rig = Rig::<BlindRecord>::on(disk.clone(), &pressed(0), []);
    let mut failures = 0;
    for batch in 1..=90 {
        rig.commit(updates(rng, &keys, 4000, 0.3));
        let aftermath = [Aftermath::Lost, Aftermath::Landed, Aftermath::Short][batch as usize % 3];
        disk.fail_after(batch % 23, DiskFault::Error(ErrorKind::StorageFull, aftermath));
        failures += usize::from(rig.compactor.step(&rig.readers(), BatchNumber::MAX).is_err());
        disk.fail_after(u64::MAX / 2, DiskFault::PowerOff);
        let oldest = assert_window(&rig);
        rig.assert_readable(BatchNumber(oldest), &keys[..1]);
        assert!(rig.store.piece::<BlindRecord>(0).unwrap().batch() <= oldest);
    }
    assert!(failures > 10, "{failures}");
}

/// Large batches keep only the upper levels of their old hashes, and small ones keep all. Every
/// version is checked with a batch staged.
fn follow_the_model<R: Sample>(keys: &[[u8; 32]]) {
    let (rng, mut setup) = (&mut rng(1), pressed(0));
    let settings = &mut setup.settings;
    (settings.usual_batch, settings.largest_batch, settings.memory_mib) = (20, 600, 3);
    let mut rig = Rig::new(&setup, keys[..8000].iter().map(|&key| R::new(key, 1)));
    let bare_tree = rig.slices[0].usage().tree;
    for batch in 1..=3 * WINDOW {
        if rng.random_bool(0.2) {
            rig.stage(updates(rng, keys, 600, 0.5));
            rig.discard_after(BatchNumber(batch - 1));
        }
        let count = *[5, 600, 1500].choose(rng).unwrap();
        rig.stage(updates(rng, keys, count, 0.1));
        if batch > WINDOW && batch % 4 == 0 {
            for old in BatchNumber::each(rig.readers()[0].retained()) {
                rig.assert_readable(old, &Vec::from_iter(keys.choose_multiple(rng, 3).copied()));
            }
            let kept = rig.slices[0].usage().tree - bare_tree;
            assert!((WINDOW * 5000..WINDOW * 50_000).contains(&kept), "{kept} at batch {batch}");
        }
        rig.publish(if batch % 3 == 0 { BatchNumber(batch - 1) } else { BatchNumber(batch) });
        rig.compact_step();
    }
    rig.scrub().unwrap();
}

#[test]
fn versions_with_few_old_hashes_give_the_records_and_proofs_of_the_model() {
    follow_the_model::<OpenRecord>(&keys(&mut rng(2), 10_000));
}

#[test]
fn the_same_holds_where_paths_crowd_together() {
    let rng = &mut rng(3);
    follow_the_model::<BlindRecord>(&[crafted_keys(rng, 900), keys(rng, 9100)].concat());
}

#[test]
fn with_no_old_hashes_old_versions_are_slow_and_right() {
    let (rng, mut setup) = (&mut rng(4), Setup::new(0, 4, 3));
    setup.settings.serves_proofs = false;
    let keys = [crafted_keys(rng, 900), keys(rng, 9100)].concat();
    let mut rig = Rig::new(&setup, keys.iter().map(|&key| BlindRecord::new(key, 1)));
    (0..2).for_each(|_| rig.commit(updates(rng, &keys, 600, 0.2)));
    for batch in 0..=2 {
        assert_eq!(rig.readers()[0].pin(BatchNumber(batch)).unwrap().is_slow(), batch < 2);
        rig.assert_readable(BatchNumber(batch), &keys[895..905]);
    }
}

/// At this size a proof is quick with five levels of old hashes, of which a gap leaves out three.
#[test]
fn large_batches_keep_their_old_hashes_with_a_gap_and_stay_quick_to_prove() {
    let (rng, mut setup) = (&mut rng(5), pressed(0));
    setup.settings.memory_mib = 2;
    let keys = keys(rng, 40_000);
    let mut rig = Rig::new(&setup, keys.iter().map(|&key| BlindRecord::new(key, 1)));
    let bare_tree = rig.slices[0].usage().tree;
    rig.commit(updates(rng, &keys, 600, 0.1));
    let kept = rig.slices[0].usage().tree - bare_tree;
    // Four whole levels would take 1,300 bytes, and five 2,500.
    assert!((1500..1800).contains(&kept), "{kept}");

    for count in [2, 600, 12, 25, 0, 600] {
        rig.commit(updates(rng, &keys, count, 0.1));
    }
    // Two nodes below the gap are left with one leaf between them, and then fill again.
    let crowd = Vec::from_iter(keys.iter().copied().filter(|key| key[0] < 16));
    for value in [0, 2] {
        rig.commit(crowd[1..].iter().map(|&key| BlindRecord::new(key, value)));
    }
    rig.stage(updates(rng, &keys, 600, 0.1));
    let asked = [0, 20, 40, 100, 250].map(|first| *keys.iter().find(|it| it[0] == first).unwrap());
    for old in BatchNumber::each(rig.readers()[0].retained()) {
        assert!(!rig.readers()[0].pin(old).unwrap().is_slow(), "batch {old}");
        rig.assert_readable(old, &asked);
    }
}
