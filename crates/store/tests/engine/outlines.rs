//! Windows of batches so large that the older versions keep only the top of their tree.

use rand::Rng;
use rand::seq::IndexedRandom;
use rootbook_protocol::{BlindRecord, OpenRecord};

use crate::rig::*;

const VERSIONS: u64 = 16;
const LARGEST_BATCH: usize = 600;

/// Room for a window of the largest batches in outline, and not in full.
fn setup() -> Setup {
    let mut setup = Setup::new(0, 4, VERSIONS as usize);
    let settings = &mut setup.settings;
    (settings.usual_batch, settings.largest_batch) = (20, LARGEST_BATCH as u64);
    (settings.memory_mib, settings.fold_cycle_batches) = (3, 3);
    setup
}

/// Checks every version of a whole window against the model, and counts the outlines.
fn check_window<R: Sample>(rig: &Rig<R>, keys: &[[u8; 32]]) -> usize {
    let (reader, rng) = (&rig.readers()[0], &mut rng(rig.batch()));
    assert_eq!(reader.retained().count() as u64, VERSIONS);
    let versions = reader.retained().map(|batch| reader.pin(batch).unwrap());
    let checked = versions.inspect(|pinned| {
        rig.assert_pinned(0, pinned, &Vec::from_iter(keys.choose_multiple(rng, 3).copied()));
    });
    checked.filter(|pinned| pinned.is_outline()).count()
}

/// Every version is checked with a batch staged, which writes over whatever was last freed.
fn follow_the_model<R: Sample>(keys: &[[u8; 32]]) {
    let rng = &mut rng(1);
    let mut rig = Rig::new(&setup(), keys[..8000].iter().map(|&key| R::new(key, 1)));
    for batch in 1..=3 * VERSIONS {
        if rng.random_bool(0.2) {
            rig.stage(updates(rng, keys, LARGEST_BATCH, 0.5));
            rig.discard_after(batch - 1);
        }
        rig.stage(updates(rng, keys, LARGEST_BATCH, 0.1));
        if batch > VERSIONS && batch % 4 == 0 {
            assert!(check_window(&rig, keys) > 0, "no outline at batch {batch}");
        }
        rig.publish(if batch % 3 == 0 { batch - 1 } else { batch });
        rig.fold_step();
    }
    rig.scrub().unwrap();
    rig.reopen();
    assert!(check_window(&rig, keys) > 0);
}

#[test]
fn outlines_give_the_records_and_proofs_of_the_model() {
    follow_the_model::<OpenRecord>(&keys(&mut rng(2), 10_000));
}

#[test]
fn outlines_hold_where_paths_crowd_together() {
    let rng = &mut rng(3);
    follow_the_model::<BlindRecord>(&[crafted_keys(rng, 400), keys(rng, 9600)].concat());
}

/// An outline has one level more from 8,192 entries up. The version before the delete shares that
/// level with the smaller one after it.
#[test]
fn an_outline_keeps_its_lowest_level_when_the_ledger_shrinks() {
    let rng = &mut rng(5);
    let keys = keys(rng, 8192);
    let mut rig = Rig::new(&setup(), keys.iter().map(|&key| BlindRecord::new(key, 1)));
    rig.commit([BlindRecord::new(keys[0], 0)]);
    (2..VERSIONS).for_each(|_| rig.commit(updates(rng, &keys[1..], LARGEST_BATCH, 0.0)));
    assert!(check_window(&rig, &keys) > 3);
}

#[test]
fn pins_keep_what_they_had_and_usual_batches_bring_back_whole_versions() {
    let rng = &mut rng(4);
    let keys = keys(rng, 9000);
    let mut rig = Rig::new(&setup(), keys.iter().map(|&key| BlindRecord::new(key, 1)));
    let mut churn = |rig: &mut Rig<_>, changes| {
        for _ in 0..2 * VERSIONS {
            rig.commit(updates(rng, &keys, changes, 0.02));
            rig.fold_step();
        }
    };
    churn(&mut rig, LARGEST_BATCH);
    for (age, is_outline) in [(0, false), (VERSIONS - 1, true)] {
        let pinned = rig.readers()[0].pin(rig.batch() - age).unwrap();
        churn(&mut rig, LARGEST_BATCH);
        assert_eq!(pinned.is_outline(), is_outline);
        rig.assert_pinned(0, &pinned, &keys[..10]);
    }
    churn(&mut rig, 20);
    assert_eq!(check_window(&rig, &keys), 0);
}
