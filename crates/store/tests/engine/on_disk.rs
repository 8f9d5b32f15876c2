//! A window that memory has no room for. Its oldest versions were once refused, and folded away.

use std::io::ErrorKind;
use std::sync::Arc;

use rootbook_host::{Aftermath, Disk, DiskFault, MemoryDisk};
use rootbook_protocol::{BlindRecord, OpenRecord};
use rootbook_store::Error;

use crate::rig::*;

const WINDOW: u64 = 12;

/// Batches of a few thousand changes leave only the newest few versions in memory.
fn pressed(slice_bits: u8) -> Setup {
    let mut setup = Setup::new(slice_bits, 4, WINDOW as usize);
    (setup.settings.memory_mib, setup.settings.fold_cycle_batches) = (1, 2);
    setup
}

fn assert_window<R: Sample>(rig: &Rig<R>) -> u64 {
    let oldest = (rig.batch() + 1).saturating_sub(WINDOW);
    for reader in rig.readers() {
        assert_eq!(reader.provable(), oldest..=rig.batch());
        assert!(reader.segment_batch() <= oldest && reader.piece().batch() <= oldest);
    }
    oldest
}

#[test]
fn the_whole_window_is_provable_whatever_is_folded_and_after_a_restart() {
    let (rng, disk) = (&mut rng(1), Arc::new(MemoryDisk::new()));
    let keys = keys(rng, 4000);
    let mut rig = Rig::<OpenRecord>::on(disk.clone(), &pressed(1), updates(rng, &keys, 3000, 0.0));
    for batch in 1..=40 {
        rig.commit(updates(rng, &keys, 3000, 0.3));
        rig.fold_step();
        let oldest = assert_window(&rig);
        rig.assert_provable_from_disk(oldest, &keys[..3]);
        if batch % 20 == 0 {
            let reader = &rig.readers()[0];
            assert!(
                *reader.retained().start() > oldest + 4,
                "memory holds {:?}",
                reader.retained()
            );
            assert!(reader.segment_batch() + 3 * WINDOW / 2 >= oldest, "the disk falls behind");
            let too_old = reader.prove_from_disk(oldest - 1, &[], &ASSETS);
            assert!(matches!(too_old, Err(Error::NotRetained { .. })));
            (oldest..=batch).for_each(|old| rig.assert_provable_from_disk(old, &keys[..3]));
            rig.reopen();
            rig.assert_provable_from_disk(assert_window(&rig), &keys[..3]);
        }
        assert!(disk.list().unwrap().len() <= 2 * 2 + 2, "{:?}", disk.list());
    }

    for _ in 0..2 * WINDOW {
        rig.commit([]);
        rig.fold_step();
    }
    rig.fold_all();
    assert_eq!(rig.readers()[0].segment_batch(), assert_window(&rig));
    assert_eq!(disk.list().unwrap().len(), 2);
}

/// Many changes make many cells, and nearly all of those are then empty or have one leaf.
#[test]
fn lone_leaves_empty_cells_and_crowds_give_the_plain_proofs() {
    let rng = &mut rng(2);
    let (crowd, all) = (crafted_keys(rng, 40), keys(rng, 9000));
    let mut rig = Rig::new(&pressed(0), all.iter().map(|&key| BlindRecord::new(key, 1)));
    let asked = [&all[..30], &crowd[..]].concat();
    rig.commit(all[12..].iter().map(|&key| BlindRecord::new(key, 0)));
    rig.commit(crowd[..30].iter().map(|&key| BlindRecord::new(key, 1)));
    rig.commit(asked[1..].iter().map(|&key| BlindRecord::new(key, 0)));
    rig.commit([BlindRecord::new(all[0], 0)]);
    (1..=4).for_each(|batch| rig.assert_provable_from_disk(batch, &asked));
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
        failures += usize::from(rig.folder.step(&rig.readers(), u64::MAX).is_err());
        disk.fail_after(u64::MAX / 2, DiskFault::PowerOff);
        let oldest = assert_window(&rig);
        rig.assert_provable_from_disk(oldest, &keys[..1]);
        assert!(rig.store.piece::<BlindRecord>(0).unwrap().batch() <= oldest);
    }
    assert!(failures > 10, "{failures}");
}
