//! What a store really takes, against the memory that it is given.

use rand::Rng;
use rootbook_protocol::BlindRecord;

use crate::rig::*;

const LARGEST_BATCH: usize = 1000;

/// After a full window of the largest batches and more than a cycle of folding, then `empty` batches.
fn loaded(memory_mib: u64, empty: u64) -> Rig<BlindRecord> {
    loaded_on(Setup::new(3, 4, 100), memory_mib, empty)
}

fn loaded_on(mut setup: Setup, memory_mib: u64, empty: u64) -> Rig<BlindRecord> {
    let rng = &mut rng(1);
    setup.settings.fold_cycle_batches = 250;
    (setup.settings.memory_mib, setup.settings.largest_batch) = (memory_mib, LARGEST_BATCH as u64);
    let keys = keys(rng, 200_000);
    let mut rig = Rig::new(&setup, keys.iter().map(|&key| BlindRecord::new(key, 1)));
    for batch in 1..=400 + empty {
        let mut update = |_| BlindRecord::new(keys[rng.random_range(0..keys.len())], batch + 1);
        let updates = by_path((0..if batch <= 400 { LARGEST_BATCH } else { 0 }).map(&mut update));
        for (index, slice) in rig.slices.iter_mut().enumerate() {
            slice.apply_records(batch, &ASSETS, &share(rig.slicing, index, &updates)).unwrap();
            slice.publish(batch).unwrap();
        }
        rig.fold_step();
    }
    rig
}

fn peak_mib(rig: &Rig<BlindRecord>) -> u64 {
    let trees = rig.slices.iter().map(|slice| slice.usage().tree + slice.usage().index);
    (trees.sum::<u64>() + rig.store.overlay_bytes()) >> 20
}

/// Retained versions once came on top of the memory that was set.
#[test]
fn a_full_window_stays_within_three_quarters_of_the_memory() {
    let [unlimited, limited] = [0, 48].map(|memory_mib| {
        let rig = loaded(memory_mib, 0);
        assert_eq!(rig.readers()[0].needed_mib(), None);
        assert_eq!(rig.readers()[0].retained(), 301..=400);
        peak_mib(&rig)
    });
    assert!(limited < 36 && unlimited > 40, "{limited} and {unlimited} MiB");
}

#[test]
fn a_window_that_fits_only_in_outline_is_whole_and_stays_within_three_quarters_too() {
    let mut setup = Setup::new(3, 4, 100);
    assert!(loaded_on(setup.clone(), 24, 0).readers()[0].needed_mib().is_some());
    setup.settings.usual_batch = LARGEST_BATCH as u64 / 10;
    let rig = loaded_on(setup, 24, 0);
    for reader in rig.readers() {
        assert_eq!((reader.needed_mib(), reader.retained()), (None, 301..=400));
        assert!(reader.pin(301).unwrap().is_outline() && !reader.pin(396).unwrap().is_outline());
    }
    assert!(peak_mib(&rig) < 18, "{} MiB", peak_mib(&rig));
}

/// Such a store once logged a warning, and took all that it needed.
#[test]
fn a_window_that_cannot_fit_is_partly_on_disk_until_batches_are_smaller() {
    let (pressed, relieved) = (loaded(16, 0), loaded(16, 100));
    assert!(peak_mib(&pressed) < 16, "{} MiB", peak_mib(&pressed));
    let oldest = *pressed.readers()[0].retained().start();
    assert!((302..390).contains(&oldest), "from {oldest}");
    assert_eq!(pressed.readers()[0].provable(), 301..=400);
    assert_eq!(relieved.readers()[0].retained(), 401..=500);
    assert_eq!(pressed.slices[0].subtree(), loaded(0, 0).slices[0].subtree());
}
