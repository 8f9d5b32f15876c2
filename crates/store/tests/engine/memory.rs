//! What a store really takes, against the memory that it is given.

use rand::Rng;
use rootbook_protocol::BlindRecord;

use crate::rig::*;

const LARGEST_BATCH: usize = 1000;

/// The peak over a full window of the largest batches and more than a cycle of folding.
fn peak_mib(memory_mib: u64) -> u64 {
    let (rng, mut setup) = (&mut rng(1), Setup::new(3, 4, 100));
    setup.settings.fold_cycle_batches = 250;
    (setup.settings.memory_mib, setup.settings.largest_batch) = (memory_mib, LARGEST_BATCH as u64);
    let keys = keys(rng, 200_000);
    let mut rig = Rig::new(&setup, keys.iter().map(|&key| BlindRecord::new(key, 1)));
    assert_eq!(rig.readers()[0].needed_mib(), None);
    for batch in 1..=400 {
        let mut update = |_| BlindRecord::new(keys[rng.random_range(0..keys.len())], batch + 1);
        let updates = by_path((0..LARGEST_BATCH).map(&mut update));
        for (index, slice) in rig.slices.iter_mut().enumerate() {
            slice.apply_records(batch, &ASSETS, &share(rig.slicing, index, &updates)).unwrap();
            slice.publish(batch).unwrap();
        }
        rig.fold_step();
    }
    assert_eq!(rig.readers()[0].retained(), 301..=400);
    let trees = rig.slices.iter().map(|slice| slice.usage().tree + slice.usage().index);
    (trees.sum::<u64>() + rig.store.overlay_bytes()) >> 20
}

/// Retained versions once came on top of the memory that was set.
#[test]
fn a_full_window_stays_within_three_quarters_of_the_memory() {
    let (unlimited, limited) = (peak_mib(0), peak_mib(48));
    assert!(limited < 36 && unlimited > 40, "{limited} and {unlimited} MiB");
}
