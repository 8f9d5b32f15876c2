//! The pace of compaction, its limits, and snapshot pieces.

use std::sync::Arc;
use std::time::Duration;

use rootbook_engine::{Backlog, Compactor, Room};
use rootbook_io::{Disk, MemoryDisk, Threads};
use rootbook_protocol::{BatchNumber, BlindRecord, OpenRecord, Record};

use crate::rig::*;

fn filled<R: Sample>(keys: &[[u8; 32]], value: u64) -> impl Iterator<Item = R> {
    keys.iter().map(move |&key| R::new(key, value))
}

#[test]
fn an_idle_ledger_is_rewritten_evenly_once_a_cycle() {
    let mut setup = Setup::new(2, 12, 2);
    setup.settings.fold_cycle_batches = 20;
    let rig = &mut Rig::<BlindRecord>::new(&setup, filled(&keys(&mut rng(1), 40_000), 1));
    for batch in 1..=70 {
        for slice in &mut rig.slices {
            slice.apply_records(BatchNumber(batch), &ASSETS, &[]).unwrap();
            slice.publish(BatchNumber(batch)).unwrap();
        }
        let compacted = rig.compactor.step(&rig.readers(), BatchNumber::MAX).unwrap();
        assert!(compacted.bytes_written <= 64 * (40_000 / 20 + 2 * 1024), "{compacted:?}");
        let oldest = rig.readers().iter().map(|reader| reader.segment_batch()).min().unwrap();
        assert!(batch - oldest.0 <= 2 + 20 + 20 / 4 + 1, "batch {batch} has a segment at {oldest}");
    }
}

/// The step between two batches once counted its time on top of them, so auditors wrote half as much again.
#[test]
fn time_brings_nothing_more_due_while_batches_come() {
    let mut setup = Setup::new(6, 12, 1);
    setup.settings.fold_cycle_batches = 32;
    let mut rig = Rig::<BlindRecord>::new(&setup, filled(&keys(&mut rng(1), 100), 1));
    let mut segments = 0;
    for step in 0..128 {
        if step % 2 == 0 {
            rig.commit([]);
        }
        rig.compactor.age(Duration::from_millis(250));
        segments += rig.compactor.step(&rig.readers(), BatchNumber::MAX).unwrap().segments;
    }
    assert!((126..=130).contains(&segments), "{segments} in two cycles of 64 slices");
}

#[test]
fn arrears_are_made_up_with_as_many_threads_as_slices_are_due() {
    let mut setup = Setup::new(4, 12, 1);
    setup.settings.fold_cycle_batches = 16;
    let keys = keys(&mut rng(7), 100);
    let mut rig = Rig::<OpenRecord>::new(&setup, filled(&keys, 1));
    let workers = Threads::new(8).unwrap();
    rig.compact_step();
    for (batches, segments, is_in_arrears) in [(2, 2, false), (7, 4, true), (0, 3, false)] {
        (0..batches).for_each(|value| rig.commit(filled(&keys, value + 2)));
        let compacted = rig.compactor.keep_up(&rig.readers(), BatchNumber::MAX, &workers).unwrap();
        assert_eq!((compacted.segments, rig.compactor.is_in_arrears()), (segments, is_in_arrears));
    }
    rig.reopen();
    rig.assert_readable(rig.batch(), &keys);
}

#[test]
fn many_changes_shorten_the_cycle() {
    let mut setup = Setup::new(1, 12, 1);
    (setup.settings.fold_cycle_batches, setup.settings.fold_cycle_changes) = (600, 400);
    let keys = keys(&mut rng(2), 100);
    let mut rig = Rig::<BlindRecord>::new(&setup, []);
    for value in 1..=20 {
        rig.commit(filled(&keys, value));
        rig.compact_step();
    }
    assert!(rig.readers().iter().all(|reader| reader.segment_batch() >= 14));
}

#[test]
fn a_cycle_is_fitted_to_the_room_in_memory_and_on_the_disk() {
    let [memory, disk] = [Some(1000 * 64), Some(1000 * 50)];
    let rooms = [(None, None), (memory, None), (None, disk)];
    let [planned, in_memory, on_disk] = rooms.map(|(memory_bytes, delta_bytes)| {
        let mut setup = Setup::new(4, 12, 1);
        (setup.settings.fold_cycle_batches, setup.settings.fold_cycle_changes) = (600, 6000);
        let keys = keys(&mut rng(2), 100);
        let mut rig = Rig::<OpenRecord>::new(&setup, []);
        let (mut most_bytes, mut most_batches) = (0, 0);
        for value in 1..=100 {
            rig.commit(filled(&keys, value));
            let readers = rig.readers();
            let mut backlog = Backlog::of(&readers, BatchNumber::MAX).unwrap();
            backlog.fit(&readers, Room { memory_bytes, delta_bytes });
            rig.compact_step();
            let oldest = readers.iter().map(|reader| reader.segment_batch()).min().unwrap();
            most_bytes = backlog.ready_bytes.max(most_bytes);
            most_batches = (rig.batch() - oldest).max(most_batches);
        }
        (most_bytes, most_batches)
    });
    assert!(planned.0 > 2500 * 64 && planned.1 > 50, "{planned:?}");
    assert!((600 * 64..=1000 * 64).contains(&in_memory.0), "{in_memory:?}");
    assert!((8..=12).contains(&on_disk.1), "{on_disk:?}");
}

#[test]
fn compaction_stops_at_the_limit_and_at_the_oldest_retained_version() {
    let keys = keys(&mut rng(3), 50);
    let mut rig = Rig::<BlindRecord>::new(&Setup::new(0, 4, 4), []);
    (1..=10).for_each(|value| rig.commit(filled(&keys, value)));
    for (limit, expected) in [(3, 3), (2, 3), (10, 7)] {
        rig.compactor.compact_all(&rig.readers(), BatchNumber(limit)).unwrap();
        assert_eq!(rig.readers()[0].segment_batch(), expected);
    }
    rig.reopen();
    assert_eq!(rig.readers()[0].retained(), BatchNumber(7)..=BatchNumber(10));
}

#[test]
fn a_piece_stays_readable_once_replaced_and_deletes_give_the_disk_back() {
    let (keys, disk) = (keys(&mut rng(4), 3000), MemoryDisk::new());
    let mut rig =
        Rig::<OpenRecord>::on(Arc::new(disk.clone()), &Setup::new(0, 12, 1), filled(&keys, 1));
    let piece = rig.readers()[0].piece();
    assert!(disk.used_bytes() < 3000 * 51);
    rig.commit(filled(&keys, 0));
    rig.compact_all();
    assert!(disk.used_bytes() < 100);

    let parts = (0..piece.count()).step_by(700).map(|first| piece.encoded(first, 700).unwrap());
    let bytes = parts.collect::<Vec<_>>().concat();
    let records = bytes.chunks(OpenRecord::BYTES).map(OpenRecord::read);
    assert!(records.eq(rig.models[piece.batch().0 as usize].values().copied()));
}

#[test]
fn a_replay_of_a_whole_cycle_does_not_end_in_a_burst() {
    let mut setup = Setup::new(4, 12, 1);
    setup.settings.fold_cycle_batches = 200;
    let mut rig = Rig::<BlindRecord>::new(&setup, filled(&keys(&mut rng(5), 100), 1));
    rig.compact_step();
    (0..200).for_each(|_| rig.commit([]));
    assert_eq!(rig.compactor.step(&rig.readers(), BatchNumber::MAX).unwrap().segments, 1);
}

/// Rounds on several threads take turns with lone steps, which leave compactions under way and
/// spare files.
#[test]
fn a_folder_that_is_behind_catches_up_on_several_threads() {
    let (rng, disk, mut setup) = (&mut rng(6), Arc::new(MemoryDisk::new()), Setup::new(2, 4, 2));
    (setup.settings.fold_cycle_batches, setup.settings.fold_cycle_changes) = (600, 1);
    let (keys, workers) = (keys(rng, 9000), Threads::new(6).unwrap());
    let mut rig = Rig::<OpenRecord>::on(disk.clone(), &setup, filled(&keys, 1));
    let is_behind = |rig: &Rig<_>, limit| Compactor::is_behind(&rig.readers(), limit);
    rig.compact_step();
    for value in 2..40 {
        rig.commit(filled(&keys[..2000], value));
        rig.compact_step();
        assert!(!is_behind(&rig, BatchNumber::MAX), "an even pace is not behind");
    }
    for rounds in 2..5 {
        let before = rig.batch();
        (0..4).for_each(|value| rig.commit(filled(&keys, 100 + value)));
        assert!(is_behind(&rig, BatchNumber::MAX) && !is_behind(&rig, before));
        for _ in 0..rounds {
            let compacted =
                rig.compactor.catch_up(&rig.readers(), BatchNumber::MAX, &workers).unwrap();
            assert_eq!(compacted.segments, 3);
            rig.commit(updates(rng, &keys, 50, 0.3));
        }
        assert!(!is_behind(&rig, BatchNumber::MAX));
        rig.compact_step();
        assert!(disk.list().unwrap().len() <= 4 + 1, "{:?}", disk.list());
        rig.assert_readable(rig.batch(), &keys[..20]);
    }
    rig.reopen();
    rig.assert_readable(rig.batch(), &keys[..20]);
}
