//! The tree grows deeper and shallower with the slice, under its readers and staged batches.

use rootbook_protocol::BlindRecord;

use crate::rig::*;

const VERSIONS: u64 = 5;

fn cells(rig: &Rig<BlindRecord>) -> u64 {
    rig.slices[0].usage().index / 8 - 1
}

fn filled(keys: &[[u8; 32]], value: u64) -> impl Iterator<Item = BlindRecord> {
    keys.iter().map(move |&key| BlindRecord::new(key, value))
}

#[test]
fn a_large_slice_is_resized_by_the_folder_and_keeps_its_window() {
    let keys = keys(&mut rng(1), 24_000);
    let mut setup = Setup::new(0, 4, VERSIONS as usize);
    setup.settings.fold_cycle_batches = 10;
    let mut rig = Rig::new(&setup, filled(&keys[..8000], 1));
    let mut sizes = vec![cells(&rig)];
    let inserts = keys[8000..].chunks(1000).map(|keys| (keys, 1));
    for (keys, value) in inserts.chain(keys[2000..].chunks(1000).map(|keys| (keys, 0))) {
        rig.stage(filled(&keys[..500], value));
        rig.fold_step();
        rig.amend(filled(&keys[500..], value));
        rig.publish(rig.batch() - 1);
        let oldest = rig.batch().saturating_sub(VERSIONS);
        assert_eq!(rig.readers()[0].retained(), oldest..=rig.batch() - 1);
        rig.assert_readable(oldest, &keys[..1]);
        sizes.push(cells(&rig));
    }
    sizes.dedup();
    assert_eq!(sizes[..5], [4096, 8192, 16_384, 8192, 4096]);
    rig.scrub().unwrap();
    rig.discard_after(rig.batch() - 1);
    rig.reopen();
}

#[test]
fn a_small_batch_never_waits_for_a_large_slice_to_be_resized() {
    let keys = keys(&mut rng(2), 16_000);
    let mut rig = Rig::new(&Setup::new(0, 4, 2), filled(&keys[..8000], 1));
    keys[8000..].chunks(1000).for_each(|keys| rig.commit(filled(keys, 1)));
    assert_eq!(cells(&rig), 4096);
    rig.fold_step();
    rig.commit([]);
    assert_eq!(cells(&rig), 8192);
}

#[test]
fn a_huge_batch_gets_its_tree_at_once_and_a_mass_delete_gives_the_memory_back() {
    let keys = keys(&mut rng(3), 30_000);
    let mut rig = Rig::new(&Setup::new(0, 4, 2), []);
    rig.commit(filled(&keys, 1));
    assert_eq!(cells(&rig), 16_384);
    rig.commit(filled(&keys[3..], 0));
    (1..=2).for_each(|batch| rig.assert_readable(batch, &keys[..6]));
    for _ in 0..4 {
        rig.commit([]);
        rig.fold_all();
    }
    assert_eq!(cells(&rig), 4);
    assert!(rig.slices[0].usage().tree + rig.store.overlay_bytes() < 200_000);
    rig.assert_readable(rig.batch(), &keys[..6]);
}
