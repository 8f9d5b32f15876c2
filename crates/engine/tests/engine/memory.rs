//! What a store really takes, against the memory that it is given.

use rand::Rng;
use rootbook_protocol::{BatchNumber, BlindRecord};

use crate::rig::*;

const LARGEST_BATCH: usize = 1000;

/// After a full window of the largest batches and more than a cycle of compaction, with its peak in
/// MiB.
fn loaded(memory_mib: u64) -> (Rig<BlindRecord>, u64) {
    let (rng, mut setup, mut peak) = (&mut rng(1), Setup::new(3, 4, 100), 0);
    setup.settings.fold_cycle_batches = 250;
    (setup.settings.memory_mib, setup.settings.largest_batch) = (memory_mib, LARGEST_BATCH as u64);
    let keys = keys(rng, 200_000);
    let mut rig = Rig::new(&setup, keys.iter().map(|&key| BlindRecord::new(key, 1)));
    for batch in 1..=400 {
        let mut update = |_| BlindRecord::new(keys[rng.random_range(0..keys.len())], batch + 1);
        let updates = by_path((0..LARGEST_BATCH).map(&mut update));
        for (index, slice) in rig.slices.iter_mut().enumerate() {
            slice
                .apply_records(BatchNumber(batch), &ASSETS, &share(rig.slicing, index, &updates))
                .unwrap();
            slice.publish(BatchNumber(batch)).unwrap();
        }
        let trees = rig.slices.iter().map(|slice| slice.usage().tree + slice.usage().index);
        peak = u64::max(peak, trees.sum::<u64>() + rig.store.overlay_bytes());
        rig.compact_step();
    }
    assert!(
        rig.readers()
            .iter()
            .all(|reader| reader.retained() == (BatchNumber(301)..=BatchNumber(400)))
    );
    for reader in rig.readers() {
        let pinned = reader.pin(BatchNumber(301)).unwrap();
        let path = rig.slicing.first_path(reader.slice());
        assert_eq!(pinned.prove(&path, &ASSETS).unwrap().0.hash(&path, 3), pinned.subtree().hash);
    }
    (rig, peak >> 20)
}

/// Retained versions once came on top of the memory that was set.
#[test]
fn a_full_window_stays_within_three_quarters_of_the_memory() {
    let [unlimited, limited] = [0, 48].map(|memory_mib| {
        let (rig, peak_mib) = loaded(memory_mib);
        assert_eq!(rig.readers()[0].needed_mib(), None);
        peak_mib
    });
    assert!(limited < 36 && unlimited > 40, "{limited} and {unlimited} MiB");
}

#[test]
fn a_window_that_fits_only_with_few_old_hashes_stays_within_three_quarters_too() {
    let peak_mib = loaded(24).1;
    assert!(peak_mib < 18, "{peak_mib} MiB");
}

/// Such a store once logged a warning, and took all that it needed.
#[test]
fn a_window_whose_changes_cannot_fit_is_partly_on_disk() {
    let (pressed, peak_mib) = loaded(6);
    assert!(peak_mib < 6 && pressed.readers()[0].needed_mib().is_some(), "{peak_mib} MiB");
    assert_eq!(pressed.root(), loaded(0).0.root());
}
